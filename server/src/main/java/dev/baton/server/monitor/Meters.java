package dev.baton.server.monitor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.core.port.Observer.Event;
import dev.baton.core.port.Observer.Timing;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.NodeStats;
import dev.baton.kafka.metrics.PortCounts;
import dev.baton.storage.disk.WrittenBytes;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A node's running counts. Any thread may read them, even while the protocol loop is stuck. */
@SuppressWarnings("EnumOrdinal")
public final class Meters {
  private static final long MEASURED_WITHIN_MS = 500;

  private final AtomicLongArray events = new AtomicLongArray(Event.values().length);
  private final Map<Timing, Histogram> timings = new EnumMap<>(Timing.class);
  private final Histogram journalSyncs = new Histogram();
  private final AtomicLong copiedBytes = new AtomicLong();

  private final Map<String, LongSupplier> longestTurnNanos = new LinkedHashMap<>();
  private Supplier<PortCounts> kafkaPort = () -> PortCounts.NONE;

  private WrittenBytes written = new WrittenBytes();

  private volatile NodeState state = NodeState.getDefaultInstance();
  private volatile long measuredAtNanos;

  public Meters() {
    for (Timing timing : Timing.values()) {
      timings.put(timing, new Histogram());
    }
  }

  /** For the journal's writer. The rest is recorded on the protocol loop. */
  public void journalSynced(long nanos) {
    journalSyncs.record(nanos / 1_000);
  }

  /**
   * Call it before the metrics are set up. The supplier starts afresh each time that it is asked.
   */
  public void addLoop(String name, LongSupplier takeLongestTurnNanos) {
    longestTurnNanos.put(name, takeLongestTurnNanos);
  }

  /** Call it before the metrics are set up. */
  public void setKafkaPort(Supplier<PortCounts> counts) {
    kafkaPort = counts;
  }

  /** Call it before the metrics are set up. */
  public void setWritten(WrittenBytes counts) {
    written = counts;
  }

  long written(WrittenBytes.Kind kind) {
    return written.of(kind);
  }

  PortCounts kafkaPort() {
    return kafkaPort.get();
  }

  Map<String, LongSupplier> longestTurnNanos() {
    return longestTurnNanos;
  }

  void count(Event event) {
    events.setOpaque(event.ordinal(), events.getPlain(event.ordinal()) + 1);
  }

  void time(Timing timing, long ms) {
    of(timing).record(ms * 1_000);
  }

  void measured(NodeState own) {
    measuredAtNanos = System.nanoTime();
    state = own;
  }

  /** As the protocol loop last told it. */
  NodeState state() {
    return state;
  }

  /** A protocol loop that stands still cannot tell of the wait that it causes. */
  long writeWaitMs() {
    long stuckMs =
        measuredAtNanos == 0
            ? 0
            : NANOSECONDS.toMillis(System.nanoTime() - measuredAtNanos) - MEASURED_WITHIN_MS;
    return Math.max(state.getWriteWaitMs(), stuckMs);
  }

  void copied(long bytes) {
    copiedBytes.addAndGet(bytes);
  }

  long of(Event event) {
    return events.get(event.ordinal());
  }

  Histogram of(Timing timing) {
    return Objects.requireNonNull(timings.get(timing));
  }

  Histogram journalSyncs() {
    return journalSyncs;
  }

  long copiedBytes() {
    return copiedBytes.get();
  }

  void addTo(NodeStats.Builder stats) {
    stats.setCopiedBytes(copiedBytes()).setForwardedRequests(of(Event.WRITE_FORWARDED));
    Arrays.stream(of(Timing.WRITE).counts()).forEach(stats::addWriteWaits);
    Arrays.stream(of(Timing.SEAL_TO_OPEN).counts()).forEach(stats::addSealToOpen);
  }
}
