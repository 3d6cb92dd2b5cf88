package dev.baton.kafka.produce;

import static dev.baton.core.model.ScheduleHorizon.HEADER;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Digests;
import dev.baton.core.model.ScheduleHorizon;
import dev.baton.core.model.SplitBatches;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Scheduled;
import dev.baton.kafka.memory.Limits;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/** Takes the scheduled records out of one Produce request's batches. */
final class ScheduleSplitter {
  /** Eighteen digits always fit a long. */
  private static final Pattern MILLISECONDS = Pattern.compile("[0-9]{1,18}");

  private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");
  private static final int SHOWN_BYTES = 40;

  /** Alone in a batch, a smaller record gains too little to pay for starting a codec. */
  private static final int MIN_COMPRESSED_BYTES = 1 << 10;

  private int madeBytes;
  private LongSupplier wallClockMs = () -> 0;

  private static boolean isScheduled(Record record) {
    for (Header header : record.headers()) {
      if (header.key().equals(HEADER)) {
        return true;
      }
    }
    return false;
  }

  void startRequest(LongSupplier wallClockMs) {
    this.wallClockMs = wallClockMs;
    madeBytes = 0;
  }

  /** The size of all the batches that were built. */
  int madeBytes() {
    return madeBytes;
  }

  /** Gives each scheduled record a batch of its own, and the others one batch between them. */
  void split(RecordBatch batch, Iterator<Record> records, Records.Builder entry) {
    Compression codec = Compression.of(batch.compressionType()).build();
    entry.setMaxTimestamp(RecordBatch.NO_TIMESTAMP);
    try (MemoryRecordsBuilder others = restBuilder(codec, batch, entry)) {
      while (records.hasNext()) {
        Record record = records.next();
        if (isScheduled(record)) {
          long dueMs = dueMs(record);
          ByteString payload = alone(record, codec);
          entry
              .addScheduledBuilder()
              .setDueMs(dueMs)
              .setTimestamp(record.timestamp())
              .setPayload(payload)
              .setChecksum(Digests.checksum(payload));
        } else {
          append(others, record);
          entry.setMaxTimestamp(Math.max(entry.getMaxTimestamp(), record.timestamp()));
        }
      }
      ByteString payload = bytesOf(others);
      entry.setPayload(payload).setChecksum(Digests.checksum(payload));
    }
    // A leader of feature level 9 refuses only what is marked.
    ScheduleHorizon.markIfTooFar(entry, wallClockMs.getAsLong());
  }

  /**
   * Offers the leader a payload in which the records whose time is past keep their places, as when
   * a producer relays them. This node's clock may be wrong, so the leader decides.
   *
   * @param sent the batch as it came
   * @param records reads it once more
   */
  void offerPast(
      RecordBatch batch,
      ByteString sent,
      Supplier<CloseableIterator<Record>> records,
      Records.Builder entry) {
    long nowMs = wallClockMs.getAsLong();
    List<Scheduled> past =
        entry.getScheduledList().stream().filter(it -> it.getDueMs() <= nowMs).toList();
    if (past.isEmpty()) {
      return;
    }
    ByteString payload = sent;
    if (past.size() < entry.getScheduledCount()) {
      Iterator<Scheduled> times = entry.getScheduledList().iterator();
      Compression codec = Compression.of(batch.compressionType()).build();
      try (var each = records.get();
          MemoryRecordsBuilder kept = restBuilder(codec, batch, entry)) {
        while (each.hasNext()) {
          Record record = each.next();
          if (!isScheduled(record) || times.next().getDueMs() <= nowMs) {
            append(kept, record);
          }
        }
        payload = bytesOf(kept);
      }
    }
    entry
        .getPastBuilder()
        .setDueMs(past.stream().mapToLong(Scheduled::getDueMs).max().orElseThrow())
        .setMaxTimestamp(
            past.stream()
                .mapToLong(Scheduled::getTimestamp)
                .reduce(entry.getMaxTimestamp(), Math::max))
        .setPayload(payload)
        .setChecksum(Digests.checksum(payload));
  }

  /** Whether all of a batch's records can keep their places, so that one offset gives them all. */
  static boolean mayStayWhole(Records batch) {
    return batch.getScheduledCount() == 0
        || (batch.hasPast()
            && batch.getScheduledList().stream()
                .allMatch(it -> it.getDueMs() <= batch.getPast().getDueMs()));
  }

  private ByteString alone(Record record, Compression codec) {
    int size = record.sizeInBytes();
    try (var batch = builder(size < MIN_COMPRESSED_BYTES ? Compression.NONE : codec, size)) {
      append(batch, record);
      return bytesOf(batch);
    }
  }

  /**
   * See {@link SplitBatches}. In a transaction the rest keeps its producer, by which consumers skip
   * it after an abort.
   */
  private static MemoryRecordsBuilder restBuilder(
      Compression codec, RecordBatch batch, Records.Builder entry) {
    MemoryRecordsBuilder rest = builder(codec, batch.sizeInBytes());
    if (entry.hasTransactional()) {
      rest.setProducerState(batch.producerId(), batch.producerEpoch(), batch.baseSequence(), true);
    } else if (entry.hasProducerId()) {
      rest.setProducerState(SplitBatches.name(entry), (short) 0, 0, false);
    }
    return rest;
  }

  /** The buffer grows if the guess is too small. */
  private static MemoryRecordsBuilder builder(Compression codec, int guessedBytes) {
    var buffer = ByteBuffer.allocate(guessedBytes + 128);
    return MemoryRecords.builder(buffer, codec, TimestampType.CREATE_TIME, 0);
  }

  private static void append(MemoryRecordsBuilder batch, Record record) {
    if (record.timestamp() < RecordBatch.NO_TIMESTAMP) {
      throw new InvalidRecordException("A record has the timestamp " + record.timestamp());
    }
    batch.append(record.timestamp(), record.key(), record.value(), record.headers());
  }

  private ByteString bytesOf(MemoryRecordsBuilder batch) {
    ByteBuffer bytes = batch.build().buffer();
    if (bytes.hasRemaining() && batch.compression().type() == CompressionType.ZSTD) {
      bytes = ZstdFrames.withSize(bytes, batch.uncompressedBytesWritten() - BatchHeader.BYTES);
    }
    if (bytes.remaining() > Limits.SPLIT_BYTES - madeBytes) {
      throw new RecordTooLargeException(
          "With each scheduled record in a batch of its own, the request has over "
              + Limits.SPLIT_BYTES
              + " bytes");
    }
    madeBytes += bytes.remaining();
    return ByteString.copyFrom(bytes);
  }

  private static long dueMs(Record record) {
    long dueMs = -1;
    for (Header header : record.headers()) {
      if (!header.key().equals(HEADER)) {
        continue;
      }
      String text = shown(header.value());
      if (dueMs >= 0) {
        throw refusal(text, "is the second on its record, after \"" + dueMs + "\"");
      }
      if (!MILLISECONDS.matcher(text).matches()) {
        throw refusal(text, "must be a time in epoch milliseconds, as decimal digits");
      }
      dueMs = Long.parseLong(text);
    }
    return dueMs;
  }

  /**
   * A value as short, printable text. One that is a time is unchanged, and no other becomes one.
   */
  private static String shown(byte @Nullable [] value) {
    if (value == null) {
      return "";
    }
    String start = new String(value, 0, Math.min(value.length, SHOWN_BYTES), US_ASCII);
    return UNPRINTABLE.matcher(start).replaceAll("?") + (value.length > SHOWN_BYTES ? "..." : "");
  }

  private static InvalidRecordException refusal(String value, String fault) {
    return new InvalidRecordException(ScheduleHorizon.complaint(value, fault));
  }
}
