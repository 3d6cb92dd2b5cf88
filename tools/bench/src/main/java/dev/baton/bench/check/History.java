package dev.baton.bench.check;

import static dev.baton.bench.check.NearIndexTable.ABSENT;

import dev.baton.bench.check.Event.Acknowledged;
import dev.baton.bench.check.Event.CommitAcknowledged;
import dev.baton.bench.check.Event.CommitSent;
import dev.baton.bench.check.Event.EndAudited;
import dev.baton.bench.check.Event.Read;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All that clients have seen of one partition, in a little over two bytes a message. */
final class History {
  /** An acknowledgement's or a reader's word that a message is at an offset. */
  record Placement(int message, int offset) {}

  private final int partition;
  private final Retention retention;
  private final NearIndexTable messageByOffset = new NearIndexTable();
  private final NearIndexTable offsetByMessage = new NearIndexTable();
  private final BitSet acknowledged = new BitSet();
  private final BitSet accepted = new BitSet();
  private final Map<String, GroupHistory> groups = new HashMap<>();
  private int sent;
  private int awaited;
  private long start;
  private long end;

  History(int partition, Retention retention) {
    this.retention = retention;
    this.partition = partition;
  }

  /** If so, readers may skip records, and {@link LatestIsRead} judges which. */
  boolean isCompacted() {
    return retention.compacts();
  }

  int nextMessage() {
    int message = sent;
    sent = Math.incrementExact(sent);
    return message;
  }

  int sent() {
    return sent;
  }

  boolean wasSent(Stamp stamp) {
    return stamp.partition() == partition && stamp.message() >= 0 && stamp.message() < sent;
  }

  /** The highest end offset that any acknowledgement, read or audit has shown. */
  long end() {
    return end;
  }

  /** The highest start offset that an audit has shown. */
  long start() {
    return start;
  }

  /** The message read at the offset, or else the one acknowledged there, or else ABSENT. */
  int messageAt(int offset) {
    return messageByOffset.get(offset);
  }

  /** Where the message was acknowledged, or else first read, or else ABSENT. */
  int offsetOf(int message) {
    return offsetByMessage.get(message);
  }

  IntStream acknowledgedMessages() {
    return acknowledged.stream();
  }

  IntStream acceptedMessages() {
    return accepted.stream();
  }

  /** How many accepted messages nobody has read yet. */
  int awaited() {
    return awaited;
  }

  GroupHistory group(String name) {
    return groups.computeIfAbsent(name, _ -> new GroupHistory());
  }

  /** Null for other events, and for damaged or unsent messages and impossible offsets. */
  @Nullable Placement placement(Event event) {
    return switch (event) {
      case Acknowledged(int message, long offset) when NearIndexTable.fits(offset) ->
          new Placement(message, (int) offset);
      case Read(var _, long offset, var stamp)
          when stamp != null && wasSent(stamp) && NearIndexTable.fits(offset) ->
          new Placement(stamp.message(), (int) offset);
      default -> null;
    };
  }

  void apply(Event event) {
    Placement placement = placement(event);
    if (placement != null) {
      place(placement.message(), placement.offset(), event instanceof Acknowledged);
    }
    switch (event) {
      case Event.Accepted(int message) -> {
        accepted.set(message);
        awaited += offsetOf(message) == ABSENT ? 1 : 0;
      }
      case Read read -> group(read.reader().group()).read(read.offset());
      case CommitSent(String group, long offset) -> group(group).commitSent(offset);
      case CommitAcknowledged(String group, long offset) -> group(group).commitAcknowledged(offset);
      case EndAudited(long offset) -> end = Math.max(end, offset);
      case Event.StartAudited audit -> start = Math.max(start, audit.start());
      case Event.Reset reset -> expire(group(reset.reader().group()), reset.start());
      default -> {}
    }
  }

  /** A start beyond every message that was sent is false, and excuses nothing. */
  private void expire(GroupHistory group, long until) {
    if (until > group.readEnd() && until <= sent) {
      var offsets = IntStream.range((int) group.readEnd(), (int) until);
      group.expireUntil(until, (int) offsets.filter(offset -> messageAt(offset) == ABSENT).count());
    }
  }

  private void place(int message, int offset, boolean byAcknowledgement) {
    if (accepted.get(message) && offsetOf(message) == ABSENT) {
      awaited--;
    }
    if (byAcknowledgement) {
      acknowledged.set(message);
    }
    if (byAcknowledgement || offsetOf(message) == ABSENT) {
      offsetByMessage.put(message, offset);
    }
    if (!byAcknowledgement || messageAt(offset) == ABSENT) {
      messageByOffset.put(offset, message);
    }
    end = Math.max(end, offset + 1L);
  }
}
