package dev.baton.adopt.standby;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Upstream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How far Kafka's brokers have fetched from this node. It belongs to the protocol loop. */
public final class Standbys {
  /** Under these epochs, a broker's log was the same as Baton's from its start up to the offset. */
  public record Position(int leaderEpoch, long brokerEpoch, long startOffset, long offset) {}

  /**
   * A broker's latest position.
   *
   * @param end Baton's, when the position was noted
   * @param levelAtMs the broker has all that had committed at this time, or -1
   */
  public record Progress(Position position, long end, long notedAtMs, long levelAtMs) {}

  private final Scheduler scheduler;
  private final Map<PartitionId, Map<Integer, Progress>> progress = new HashMap<>();
  private Consumer<PartitionId> listener = _ -> {};

  public Standbys(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Where a broker's log must end. Kafka's may have ended in empty batches, which Baton drops. */
  public static long logEnd(Upstream upstream, long recordsEnd) {
    return recordsEnd < 0 ? recordsEnd : Math.max(recordsEnd, upstream.getAdoptedOffset());
  }

  public @Nullable Progress of(PartitionId partition, int broker) {
    return progress.getOrDefault(partition, Map.of()).get(broker);
  }

  /** Under steady writes a broker is never at the end, so reaching the last one counts too. */
  public void note(PartitionId partition, int broker, Position at, long end) {
    Progress last = of(partition, broker);
    long nowMs = scheduler.nowMs();
    long levelAtMs = -1;
    if (at.offset() >= end) {
      levelAtMs = nowMs;
    } else if (last != null && at.offset() >= last.position().offset()) {
      levelAtMs = at.offset() >= last.end() ? last.notedAtMs() : last.levelAtMs();
    }
    progress
        .computeIfAbsent(partition, _ -> new HashMap<>())
        .put(broker, new Progress(at, end, nowMs, levelAtMs));
    listener.accept(partition);
  }

  public void forget(PartitionId partition) {
    progress.remove(partition);
  }

  /** There is one listener. */
  public void onProgress(Consumer<PartitionId> listener) {
    this.listener = listener;
  }
}
