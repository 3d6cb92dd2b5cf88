package dev.baton.bench.check;

import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The record of one partition. Every event passes every check as it arrives. Thread-safe. */
public final class PartitionLedger {
  private final List<Check> checks;
  private final TopicPartition name;
  private final int index;
  private final Violations violations;
  private final History history;
  private final RetentionIsKept ages;
  private final LatestIsRead table;

  public PartitionLedger(
      TopicPartition name, int index, Violations violations, int clockSkewMs, Retention retention) {
    this.name = name;
    this.index = index;
    this.violations = violations;
    this.history = new History(index, retention);
    this.ages = new RetentionIsKept(retention);
    this.table = new LatestIsRead(retention);
    this.checks =
        List.of(
            new IntactPayloads(),
            new NothingUnsent(),
            new OneValuePerOffset(),
            new NoDuplicates(),
            new NoGaps(),
            new ProducerOrder(),
            new AcknowledgedIsRead(),
            new AcceptedIsRead(),
            new NeverEarly(clockSkewMs),
            new SteadyPositions(),
            new CommitsKept(),
            new EndNeverFalls(),
            new GroupsReachTheEnd(),
            ages,
            table,
            new OutOfRangeIsTrue(),
            new ReadBeforeExpiry());
  }

  public TopicPartition name() {
    return name;
  }

  /** Its place among all the run's partitions. */
  public int index() {
    return index;
  }

  /** Records a send, and returns the message's number. */
  public synchronized int nextMessage(String key) {
    int message = history.nextMessage();
    table.sent(message, key);
    return message;
  }

  public synchronized void sentAsTombstone(int message, long epochMs) {
    table.sentAsTombstone(message, epochMs);
  }

  public synchronized long skippedOffsets(String group) {
    return history.group(group).skippedOffsets();
  }

  public synchronized void record(Event event) {
    for (Check check : checks) {
      String breach = check.inspect(event, history);
      if (breach != null) {
        violations.add(
            check.getClass().getSimpleName(),
            name + ": " + breach,
            disputeOver(event),
            check.lastMissMs());
      }
    }
    history.apply(event);
  }

  /** Records the acknowledgement of a message that was sent no earlier than that time. */
  public synchronized void acknowledged(int message, long offset, long sentEpochMs) {
    record(new Event.Acknowledged(message, offset));
    ages.sent(offset, sentEpochMs);
  }

  /** The highest start offset that any client has seen. */
  public synchronized long start() {
    return history.start();
  }

  /** The lowest offset that retention will not soon delete. */
  public synchronized long safeOffset() {
    return ages.safeOffset();
  }

  public synchronized int sent() {
    return history.sent();
  }

  /** The highest end offset that any client has seen. */
  public synchronized long end() {
    return history.end();
  }

  /** One past the highest offset that the group has read. */
  public synchronized long readEnd(String group) {
    return history.group(group).readEnd();
  }

  /** How many messages, known to exist or still to appear, lie beyond what the group has read. */
  public synchronized long lag(String group) {
    return Math.max(0, history.end() - readEnd(group))
        + Math.max(0, history.awaited() - history.group(group).expiredUnknown());
  }

  /** Whether an acknowledgement or a reader has given the message an offset. */
  public synchronized boolean isPlaced(int message) {
    return history.offsetOf(message) != NearIndexTable.ABSENT;
  }

  /** The offsets that an event names, and those that the record had in their place. */
  private Violations.Dispute disputeOver(Event event) {
    return switch (event) {
      case Event.Read(Reader reader, long offset, var _) ->
          dispute(reader.group(), offset, earlierOffset(event), firstUnread(reader.group()));
      case Event.Acknowledged(int _, long offset) -> dispute(null, offset, earlierOffset(event));
      case Event.Reset(Reader reader, long from, long start) ->
          dispute(reader.group(), from, start);
      case Event.CommitAudited(String group, long offset) -> dispute(group, offset);
      case Event.Finished(String group) -> dispute(group, firstUnread(group));
      case Event.StartAudited(long start) -> dispute(null, start - 1);
      default -> dispute(null, history.end() - 1);
    };
  }

  private long firstUnread(String group) {
    return history.group(group).firstUnread();
  }

  private long earlierOffset(Event event) {
    History.Placement claim = history.placement(event);
    return claim == null ? NearIndexTable.ABSENT : history.offsetOf(claim.message());
  }

  private Violations.Dispute dispute(@Nullable String group, long... offsets) {
    return new Violations.Dispute(
        name,
        group,
        LongStream.of(offsets).filter(it -> it >= 0).distinct().sorted().boxed().toList());
  }
}
