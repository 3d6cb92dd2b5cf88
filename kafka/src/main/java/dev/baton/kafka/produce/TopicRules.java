package dev.baton.kafka.produce;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.Adoptions;
import dev.baton.core.model.BatchLimit;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.memory.Limits;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/** What a topic's configs ask of each batch, parsed once for each version of the topic. */
final class TopicRules {
  private static final long UNBOUNDED = Long.MAX_VALUE;

  final Topic topic;
  final boolean hasAppendTimes;

  /** Whether the brokers of an adopted Kafka may have to copy the topic's batches. */
  final boolean isSharedWithKafka;

  /** Null if batches keep their producers' codecs. */
  final @Nullable Recompressor recompressor;

  private final boolean compacts;
  private final long maxBatchBytes;
  private final long segmentBytes;
  private final long maxExpandedRecordBytes;
  private final long maxBeforeMs;
  private final long maxAfterMs;

  TopicRules(Topic topic, boolean isSharedWithKafka) {
    this.topic = topic;
    this.isSharedWithKafka = isSharedWithKafka;
    segmentBytes = isSharedWithKafka ? Adoptions.segmentBytes(topic) : UNBOUNDED;
    compacts = CleanupPolicy.compacts(topic);
    maxBatchBytes = TopicSetting.MAX_MESSAGE_BYTES.of(topic);
    maxExpandedRecordBytes = number(topic, "max.decompressed.message.bytes", UNBOUNDED);
    hasAppendTimes = TopicSetting.text(topic, "message.timestamp.type", "").equals("LogAppendTime");
    // Before Kafka 3.6 one config bounded both sides.
    long eitherMs = number(topic, "message.timestamp.difference.max.ms", UNBOUNDED);
    maxBeforeMs =
        hasAppendTimes ? UNBOUNDED : number(topic, "message.timestamp.before.max.ms", eitherMs);
    maxAfterMs =
        hasAppendTimes ? UNBOUNDED : number(topic, "message.timestamp.after.max.ms", eitherMs);
    recompressor = recompressorOf(topic);
  }

  long largestBatchBytes() {
    return Math.min(Math.min(maxBatchBytes, segmentBytes), Limits.BATCH_BYTES);
  }

  boolean recompresses(PartitionWrite write) {
    return recompressor != null && recompressor.codec() != write.codec;
  }

  /** Kafka's error, if the batch as it was sent breaks a rule. */
  @Nullable ApiException objectionTo(PartitionWrite write, Scheduler clock) {
    int bytes = requireNonNull(write.sent).size();
    if (bytes > largestBatchBytes()) {
      return bytes > segmentBytes && bytes <= maxBatchBytes
          ? new RecordBatchTooLargeException(
              "The batch has %d bytes, and segment.bytes is %d".formatted(bytes, segmentBytes))
          : new RecordTooLargeException(whyTooLarge(bytes));
    }
    if (write.hasKeyless && compacts) {
      return new InvalidRecordException(
          "A record has no key, and topic " + topic.getName() + " is compacted");
    }
    if (write.codec != CompressionType.NONE && write.largestRecordBytes > maxExpandedRecordBytes) {
      return new InvalidRecordException(
          "A record expands to %d bytes, and max.decompressed.message.bytes is %d"
              .formatted(write.largestRecordBytes, maxExpandedRecordBytes));
    }
    return maxBeforeMs == UNBOUNDED && maxAfterMs == UNBOUNDED
        ? null
        : objectionToTimes(write, clock.wallClockMs());
  }

  private @Nullable ApiException objectionToTimes(PartitionWrite write, long nowMs) {
    if (maxBeforeMs != UNBOUNDED && write.minTimestamp < nowMs - maxBeforeMs) {
      return outOfRange(write.minTimestamp, "before", maxBeforeMs, nowMs);
    }
    if (write.maxTimestamp - nowMs > maxAfterMs) {
      return outOfRange(write.maxTimestamp, "after", maxAfterMs, nowMs);
    }
    return null;
  }

  private String whyTooLarge(int bytes) {
    if (bytes > maxBatchBytes) {
      return "The batch has %d bytes, and max.message.bytes is %d".formatted(bytes, maxBatchBytes);
    }
    return bytes > BatchLimit.MAX_BYTES
        ? "The batch has %d bytes, and Baton takes %d at most"
            .formatted(bytes, BatchLimit.MAX_BYTES)
        : BatchLimit.refusal(bytes, Limits.BATCH_BYTES);
  }

  private static ApiException outOfRange(long timestamp, String side, long boundMs, long nowMs) {
    return new InvalidTimestampException(
        "A record has the timestamp %d, and the topic allows at most %d ms %s the present, %d"
            .formatted(timestamp, boundMs, side, nowMs));
  }

  private static @Nullable Recompressor recompressorOf(Topic topic) {
    String name = TopicSetting.text(topic, "compression.type", "producer");
    return switch (name) {
      case "producer" -> null;
      case "uncompressed" -> new Recompressor(CompressionType.NONE, 0);
      case "snappy" -> new Recompressor(CompressionType.SNAPPY, 0);
      default -> {
        CompressionType codec = CompressionType.forName(name);
        long level = number(topic, "compression." + name + ".level", codec.defaultLevel());
        yield new Recompressor(codec, (int) level);
      }
    };
  }

  private static long number(Topic topic, String key, long otherwise) {
    return Long.parseLong(TopicSetting.text(topic, key, Long.toString(otherwise)));
  }
}
