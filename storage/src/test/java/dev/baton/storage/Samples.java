package dev.baton.storage;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Digests;
import dev.baton.core.port.BatchSink;
import dev.baton.core.port.Journal;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.Records;
import java.util.Arrays;
import java.util.Collection;
import java.util.SplittableRandom;

/** Records and batches for tests. */
final class Samples {
  private Samples() {}

  static JournalRecord record(long id, int payloadBytes) {
    var records = Records.newBuilder().setPayload(payload(id, payloadBytes));
    return JournalRecord.newBuilder()
        .setPartition(id)
        .setEntries(
            JournalRecord.Entries.newBuilder().addEntries(Entry.newBuilder().setRecords(records)))
        .build();
  }

  static Batch batch(long offset, int count, long timestamp, ByteString payload) {
    return Batch.newBuilder()
        .setBaseOffset(offset)
        .setCount(count)
        .setLeaderEpoch((int) offset / 50)
        .setChecksum((int) offset * 31)
        .setMaxTimestamp(timestamp)
        .setPayload(payload)
        .build();
  }

  /** One record, whose timestamp is its offset. */
  static Batch batch(long offset, int payloadBytes) {
    return batch(offset, 1, offset, payload(offset, payloadBytes));
  }

  /** The same, with its payload's checksum. */
  static Batch intactBatch(long offset, ByteString payload) {
    return batch(offset, 1, offset, payload).toBuilder()
        .setChecksum(Digests.checksum(payload))
        .build();
  }

  /** Half of it is random, and half compresses away. */
  static ByteString payload(long seed, int bytes) {
    var noise = new byte[bytes / 2];
    new SplittableRandom(seed).nextBytes(noise);
    return ByteString.copyFrom(Arrays.copyOf(noise, bytes));
  }

  static ByteString noise(long seed, int bytes) {
    var noise = new byte[bytes];
    new SplittableRandom(seed).nextBytes(noise);
    return ByteString.copyFrom(noise);
  }

  /** Journals a batch in an entry, as a log does, and gives the entry's array. */
  static byte[] journal(Journal journal, Batch batch) {
    var records = Records.newBuilder().setPayload(batch.getPayload());
    byte[] entry = Entry.newBuilder().setTerm(1).setRecords(records).build().toByteArray();
    journal.append(
        out -> {
          int entries = out.begin(JournalRecord.ENTRIES_FIELD_NUMBER);
          out.bytes(JournalRecord.Entries.ENTRIES_FIELD_NUMBER, entry, 0, entry.length);
          out.end(entries);
        });
    return entry;
  }

  /** Stores a batch whose payload ends an array, as the fold does. */
  static void fold(BatchSink.Appender appender, Batch batch, byte[] entry) {
    int length = batch.getPayload().size();
    appender.add(
        batch.getBaseOffset(),
        batch.getCount(),
        batch.getLeaderEpoch(),
        batch.getMaxTimestamp(),
        batch.getChecksum(),
        entry,
        entry.length - length,
        length);
  }

  static long digest(Collection<Batch> batches) {
    return batches.stream()
        .mapToLong(it -> Digests.of(it, Digests.checksum(it.getPayload())))
        .sum();
  }

  static void append(BatchSink.Appender appender, Batch batch) {
    var padded = new byte[batch.getPayload().size() + 7];
    batch.getPayload().copyTo(padded, 7);
    fold(appender, batch, padded);
  }
}
