package dev.baton.bench.check;

import org.jspecify.annotations.Nullable;

/** Something that a client saw happen to one partition. */
public sealed interface Event {
  /** The offset in {@link CommitAudited} of a group that has committed nothing. */
  long NO_COMMIT = -1;

  record Acknowledged(int message, long offset) implements Event {}

  /** The message was acknowledged without an offset, and must appear before the run ends. */
  record Accepted(int message) implements Event {}

  /** A consumer was given the partition, so it starts again from its group's commit. */
  record Assigned(Reader reader) implements Event {}

  /** A consumer got a record. The stamp is null if its checksum was wrong. */
  record Read(Reader reader, long offset, @Nullable Stamp stamp) implements Event {}

  /**
   * A consumer was told that its position is out of range, and went to the log's start.
   *
   * @param from its position until then
   */
  record Reset(Reader reader, long from, long start) implements Event {}

  /** A broker has said that the log starts here. */
  record StartAudited(long start) implements Event {}

  record CommitSent(String group, long offset) implements Event {}

  record CommitAcknowledged(String group, long offset) implements Event {}

  /** The group's commit is about to be asked for. The answer must reflect all before this. */
  record CommitAuditBegan(String group) implements Event {}

  record CommitAudited(String group, long offset) implements Event {}

  /** The end offset is about to be asked for. The answer must reflect all before this. */
  record EndAuditBegan() implements Event {}

  record EndAudited(long offset) implements Event {}

  /** The group subscribes to the partition, has had time to read it all, and has stopped. */
  record Finished(String group) implements Event {}
}
