package dev.baton.bench.check;

import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** The record of one partition. Every event passes every check as it arrives. Thread-safe. */
public final class PartitionLedger {
  private final List<Check> checks;
  private final TopicPartition name;
  private final int index;
  private final Violations violations;
  private final History history;

  public PartitionLedger(TopicPartition name, int index, Violations violations, int clockSkewMs) {
    this.name = name;
    this.index = index;
    this.violations = violations;
    this.history = new History(index);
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
            new GroupsReachTheEnd());
  }

  public TopicPartition name() {
    return name;
  }

  /** Its place among all the run's partitions. */
  public int index() {
    return index;
  }

  /** Records a send, and returns the message's number. */
  public synchronized int nextMessage() {
    return history.nextMessage();
  }

  public synchronized void record(Event event) {
    for (Check check : checks) {
      String breach = check.inspect(event, history);
      if (breach != null) {
        violations.add(check.getClass().getSimpleName(), name + ": " + breach);
      }
    }
    history.apply(event);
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
    return Math.max(0, history.end() - readEnd(group)) + history.awaited();
  }

  /** Whether an acknowledgement or a reader has given the message an offset. */
  public synchronized boolean isPlaced(int message) {
    return history.offsetOf(message) != NearIndexTable.ABSENT;
  }
}
