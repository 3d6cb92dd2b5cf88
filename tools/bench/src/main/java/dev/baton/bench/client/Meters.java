package dev.baton.bench.client;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;

/** Running totals, of which a report gives what they gained while the run was timed. */
public final class Meters {
  private record Meter(Count count, LongSupplier total) {}

  private final List<Meter> meters = new CopyOnWriteArrayList<>();
  private volatile Map<Count, Long> atStart = Map.of();

  /** Any thread may read the total. */
  public void add(Count count, LongSupplier total) {
    meters.add(new Meter(count, total));
  }

  /** Adds the total that a stock client keeps under that name, over all its nodes and topics. */
  public void add(Count count, Map<MetricName, ? extends Metric> metrics, String name) {
    for (Metric metric : metrics.values()) {
      if (metric.metricName().name().equals(name) && metric.metricName().tags().size() == 1) {
        add(count, () -> ((Number) metric.metricValue()).longValue());
      }
    }
  }

  public void start() {
    atStart = totals();
  }

  /** Gives nothing if timing never started. */
  public void stop(ObjLongConsumer<Count> gained) {
    Map<Count, Long> now = totals();
    atStart.forEach((count, before) -> gained.accept(count, now.getOrDefault(count, 0L) - before));
  }

  private Map<Count, Long> totals() {
    Map<Count, Long> totals = new EnumMap<>(Count.class);
    meters.forEach(meter -> totals.merge(meter.count(), meter.total().getAsLong(), Long::sum));
    return totals;
  }
}
