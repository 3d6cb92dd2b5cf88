package dev.baton.bench.light;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.bench.client.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** Version 13 of Produce, laid out by hand. CodecTest holds it to Kafka's generated classes. */
final class ProduceCodec {
  private static final short ACKS_FROM_ALL = -1;
  private static final Header[] NO_HEADERS = {};

  /**
   * More than a batch's header, a topic's and a partition's take, or a record's with its header.
   */
  private static final int SLACK_BYTES = 256;

  record Outcome(
      Uuid topicId,
      int partition,
      Errors error,
      long baseOffset,
      long logStartOffset,
      @Nullable String message,
      Wire.Hint hint) {}

  record Answer(List<Outcome> outcomes, List<Node> endpoints) {
    Outcome outcomeOf(Route route) {
      int partition = route.name().partition();
      for (Outcome outcome : outcomes) {
        if (outcome.partition == partition && outcome.topicId.equals(route.topicId)) {
          return outcome;
        }
      }
      String why = "the answer left this partition out";
      return new Outcome(
          route.topicId, partition, Errors.UNKNOWN_SERVER_ERROR, -1, -1, why, Wire.Hint.NONE);
    }
  }

  private ProduceCodec() {}

  /** Compression may make random bytes a little longer. */
  static int maxBytes(List<Batch> batches) {
    int bytes = 0;
    for (Batch batch : batches) {
      bytes += batch.bytes + batch.bytes / 4 + SLACK_BYTES * (1 + batch.messages.size());
    }
    return bytes;
  }

  /** A topic's batches must be neighbours. */
  static void write(ByteBuffer out, List<Batch> batches, Compression compression, long producerId) {
    Wire.putLength(out, -1); // No transaction.
    out.putShort(ACKS_FROM_ALL).putInt(Stock.REQUEST_TIMEOUT_MS);
    Wire.putByTopic(
        out,
        batches,
        batch -> batch.lane.route.topicId,
        batch -> {
          out.putInt(batch.lane.route.name().partition());
          if (compression.type() == CompressionType.NONE) {
            writePlain(out, batch, producerId);
          } else {
            ByteBuffer records = build(batch, compression, producerId).buffer();
            Wire.putLength(out, records.remaining());
            out.put(records);
          }
          out.put(Wire.NO_TAGS);
        });
    out.put(Wire.NO_TAGS);
  }

  static Answer read(ByteBuffer in) {
    List<Outcome> outcomes = new ArrayList<>(1);
    for (int topics = Wire.getLength(in); topics > 0; topics--) {
      Uuid topicId = Wire.getUuid(in);
      for (int partitions = Wire.getLength(in); partitions > 0; partitions--) {
        outcomes.add(readOutcome(in, topicId));
      }
      Wire.skipTags(in);
    }
    Wire.skip(in, Integer.BYTES); // The throttle time.
    return new Answer(outcomes, Wire.getEndpoints(in));
  }

  /** The batch as the stock client builds it. */
  static MemoryRecords build(Batch batch, Compression compression, long producerId) {
    SimpleRecord[] records =
        batch.messages.stream()
            .map(it -> new SimpleRecord(it.dueEpochMs(), it.key(), it.value(), headersOf(it)))
            .toArray(SimpleRecord[]::new);
    return MemoryRecords.withIdempotentRecords(
        compression, producerId, batch.sentAtProducerEpoch, batch.baseSequence, records);
  }

  private static Outcome readOutcome(ByteBuffer in, Uuid topicId) {
    int partition = in.getInt();
    Errors error = Wire.getError(in);
    long baseOffset = in.getLong();
    Wire.skip(in, Long.BYTES); // The time of the append.
    long logStartOffset = in.getLong();
    for (int recordErrors = Wire.getLength(in); recordErrors > 0; recordErrors--) {
      Wire.skip(in, Integer.BYTES);
      Wire.getBytes(in);
      Wire.skipTags(in);
    }
    String message = Wire.getString(in);
    return new Outcome(
        topicId, partition, error, baseOffset, logStartOffset, message, Wire.getHint(in, 0));
  }

  private static void writePlain(ByteBuffer out, Batch batch, long producerId) {
    List<Message> messages = batch.messages;
    long firstMs = messages.getFirst().dueEpochMs();
    long latestMs = firstMs;
    int bytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    for (int n = 0; n < messages.size(); n++) {
      int body = bodyBytes(messages.get(n), n, firstMs);
      bytes += ByteUtils.sizeOfVarint(body) + body;
      latestMs = Math.max(latestMs, messages.get(n).dueEpochMs());
    }
    Wire.putLength(out, bytes);
    int start = out.position();
    Wire.skip(out, DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    for (int n = 0; n < messages.size(); n++) {
      writeRecord(out, messages.get(n), n, firstMs);
    }
    DefaultRecordBatch.writeHeader(
        out.position(start),
        /* baseOffset= */ 0,
        messages.size() - 1,
        bytes,
        RecordBatch.CURRENT_MAGIC_VALUE,
        CompressionType.NONE,
        TimestampType.CREATE_TIME,
        firstMs,
        latestMs,
        producerId,
        batch.sentAtProducerEpoch,
        batch.baseSequence,
        /* isTransactional= */ false,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        messages.size());
    out.position(start + bytes);
  }

  private static int bodyBytes(Message message, int number, long firstMs) {
    return DefaultRecord.sizeOfBodyInBytes(
        number,
        message.dueEpochMs() - firstMs,
        message.key().length,
        message.valueBytes(),
        headersOf(message));
  }

  private static void writeRecord(ByteBuffer out, Message message, int number, long firstMs) {
    ByteUtils.writeVarint(bodyBytes(message, number, firstMs), out);
    out.put((byte) 0); // Attributes.
    ByteUtils.writeVarlong(message.dueEpochMs() - firstMs, out);
    ByteUtils.writeVarint(number, out);
    writeField(out, message.key());
    ByteUtils.writeVarint(message.valueBytes(), out);
    message.writeValue(out);
    Header[] headers = headersOf(message);
    ByteUtils.writeVarint(headers.length, out);
    for (Header header : headers) {
      writeField(out, header.key().getBytes(UTF_8));
      writeField(out, header.value());
    }
  }

  private static void writeField(ByteBuffer out, byte[] bytes) {
    ByteUtils.writeVarint(bytes.length, out);
    out.put(bytes);
  }

  private static Header[] headersOf(Message message) {
    return message.headers().toArray(NO_HEADERS);
  }
}
