package dev.baton.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.bench.check.PartitionLedger;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.utils.Utils;

/** An application's traffic: Poisson arrivals, Zipf keys, and value sizes drawn uniformly. */
public record KeyedTraffic(
    List<Topic> topics,
    Zipf keys,
    double messagesPerSecond,
    int minValueBytes,
    int maxValueBytes,
    Delays delays,
    RandomGenerator random)
    implements Schedule {

  @Override
  public long nextGapNanos() {
    return Math.round(random.nextExponential() * 1e9 / messagesPerSecond);
  }

  @Override
  public Send nextSend() {
    return sendTo(topics.get(random.nextInt(topics.size())).partitions(), Purpose.TRAFFIC);
  }

  @Override
  public boolean delaysAny() {
    return delays.isAny();
  }

  /** Draws a message for whichever of these partitions its key falls on. */
  public Send sendTo(List<PartitionLedger> partitions, Purpose purpose) {
    // The prefix gives each topic busy partitions of its own.
    String key = partitions.getFirst().index() + "-" + keys.draw(random);
    // The stock partitioner's choice, made here because the value must name its partition.
    int number = Utils.toPositive(Utils.murmur2(key.getBytes(UTF_8))) % partitions.size();
    int valueBytes = random.nextInt(minValueBytes, maxValueBytes + 1);
    return new Send(partitions.get(number), key, valueBytes, purpose, delays.drawMs(random));
  }
}
