package dev.baton.kafka.fetch;

import dev.baton.core.port.Scheduler;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** A consumer's place in one partition of its fetch session. */
final class Cursor {
  /** Requests name a topic by its id from v13 on. The field that is not used is empty. */
  record TopicKey(String name, Uuid id) {}

  record Key(TopicKey topic, int index) {}

  final FetchSession session;
  final Key key;
  long offset;
  int maxBytes;

  /** The leader epoch that the consumer knows, or -1. */
  int leaderEpoch;

  /** What the consumer was last told, or -1. */
  long endOffset = -1;

  long stableOffset = -1;
  long startOffset = -1;

  /** Where a batch is known to be larger than {@link #maxBytes}, or -1. */
  long oversizedAt = -1;

  /** Of a forwarded fetch: it has found no records, or the leader has not given them. */
  boolean hasWaited;

  boolean failedAtLeader;

  /** Whether the session has it in line for a look. */
  boolean queued;

  /** Its part of the answer that is being gathered, if it has one. */
  FetchAnswer.@Nullable Share share;

  /** Null while the catalog does not show the partition. */
  @Nullable Tail tail;

  // Its neighbours among the tail's cursors.
  @Nullable Cursor previous;
  @Nullable Cursor next;

  Scheduler.@Nullable Timer revisit;
  boolean removed;

  Cursor(FetchSession session, Key key) {
    this.session = session;
    this.key = key;
  }
}
