package dev.baton.kafka.produce;

import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.model.BatchLimit;
import dev.baton.core.model.Digests;
import dev.baton.core.model.ProducerOwners;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Request;
import dev.baton.groups.request.TransactionCalls;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.transaction.Enrolments;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedCompressionTypeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.SnappyError;

/** Checks the batches of one Produce request, so that whatever is stored can also be read. */
final class BatchChecker {
  /** The records of a compressed batch are expanded one at a time. */
  private static final int RECORD_BYTES = Limits.REQUEST_BYTES;

  /** What a smaller record counts as, since checking it takes as long. */
  private static final int MIN_RECORD_BYTES = 128;

  /** Splitting a batch makes some 200 bytes of objects for each header of a record. */
  private static final int MAX_SPLIT_HEADERS = 10_000;

  private static final short FIRST_VERSION_WITH_ZSTD = 7;

  private static final class RecordOverLimit extends InvalidRecordException {
    private static final long serialVersionUID = 1;

    RecordOverLimit(String message) {
      super(message);
    }
  }

  /** The check was given up, and says nothing of the batch. */
  static final class TooMuchWork extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final FastThreadLocal<BatchChecker> OF_LOOP =
      new FastThreadLocal<>() {
        @Override
        protected BatchChecker initialValue() {
          return new BatchChecker();
        }
      };

  private final BufferSupplier buffers = BufferSupplier.create();
  private final CRC32C crc = new CRC32C();
  private final ScheduleSplitter splitter = new ScheduleSplitter();
  private final RecordScanner scanner = new RecordScanner();
  private final Records.Builder records = Records.newBuilder();
  private final Entry.Builder entry = Entry.newBuilder();
  private final Request.Builder request = Request.newBuilder();
  private short version;
  private short acks;
  private @Nullable String transactionalId;
  private int owner;

  // Of the request's first transactional batch.
  private long transactionalProducerId;
  private short transactionalEpoch;

  private long decompressedBytes;
  private long workLeftBytes;
  private CompressionType lastCodec = CompressionType.NONE;

  private BatchChecker() {}

  /** The calling loop's checker, which is this request's until the loop begins another. */
  static BatchChecker forRequest(
      short version, short acks, @Nullable String transactionalId, LongSupplier wallClockMs) {
    BatchChecker checker = OF_LOOP.get();
    checker.version = version;
    checker.acks = acks;
    checker.owner = ProducerOwners.NONE;
    checker.decompressedBytes = 0;
    checker.workLeftBytes = Long.MAX_VALUE;
    checker.transactionalId = transactionalId;
    checker.transactionalProducerId = RecordBatch.NO_PRODUCER_ID;
    checker.splitter.startRequest(wallClockMs);
    return checker;
  }

  /** Has {@link #check} throw {@link TooMuchWork} before it expands more of this request. */
  void limitWork(long bytes) {
    workLeftBytes = bytes;
  }

  /** Names the request's sender in each of its batches that has a producer id. */
  void setOwner(int sender) {
    owner = sender;
  }

  private int ownerOf(BatchHeader batch) {
    return owner != ProducerOwners.NONE && batch.isTransactional()
        ? ProducerOwners.COORDINATOR
        : owner;
  }

  long decompressedBytes() {
    return decompressedBytes;
  }

  /** What taking scheduled records out of their batches has added to the request. */
  int splitBytes() {
    return splitter.madeBytes();
  }

  /**
   * Checks the partition's one batch. Its bytes stay unchanged, unless it has scheduled records.
   *
   * @throws ApiException the one that Kafka has for the fault
   */
  Request check(@Nullable ProtoWriter sent) {
    if (sent == null) {
      throw new InvalidRecordException("A partition must have exactly one record batch");
    }
    try {
      Records checked = check(sent.buffer());
      return request.setWrite(entry.setRecords(checked).build()).build();
    } catch (ApiException | TooMuchWork e) {
      throw e;
    } catch (IOException | RuntimeException | SnappyError e) {
      // Each codec has its own way to say that it was given nonsense.
      throw new CorruptRecordException("The record batch cannot be read: " + e.getMessage(), e);
    } finally {
      // They would keep the batch until this loop's next one.
      records.clear();
      entry.clear();
      request.clear();
    }
  }

  /** Notes what {@link TopicRules} must know of the batch that has just passed. */
  void describeLast(PartitionWrite write) {
    write.codec = lastCodec;
    write.hasKeyless = scanner.hasKeyless();
    write.minTimestamp = scanner.minTimestamp();
    write.maxTimestamp = scanner.maxTimestamp();
    write.largestRecordBytes = scanner.largestRecordBytes();
  }

  /**
   * For a batch that {@link #check} has refused, a write that has only its producer and sequences.
   * Null unless it may be a retry of one that passed, in another request or on another heap.
   */
  @Nullable Request asPossibleRetry(@Nullable ProtoWriter sent, ApiException refusal) {
    if (sent == null
        || !(refusal instanceof RecordTooLargeException || refusal instanceof RecordOverLimit)) {
      return null;
    }
    var batch = new BatchHeader(sent.buffer());
    if (!batch.hasProducerId()) {
      return null;
    }
    var header =
        Records.newBuilder()
            .setProducerId(batch.producerId())
            .setProducerEpoch(batch.producerEpoch())
            .setFirstSequence(batch.baseSequence())
            .setOwner(ownerOf(batch))
            .setCount(batch.count())
            .setMaxTimestamp(batch.maxTimestamp())
            .setAnyQuorum(acks >= 0);
    return Requests.write(Entry.newBuilder().setRecords(header));
  }

  /** Kafka's own reader, for the rarer kinds of batch. */
  private static DefaultRecordBatch inKafkasClass(ByteBuffer bytes) {
    return (DefaultRecordBatch)
        MemoryRecords.readableRecords(bytes.slice(0, bytes.limit())).firstBatch();
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps its array from the start.
  private Records check(ByteBuffer bytes) throws IOException {
    var batch = new BatchHeader(bytes);
    batch.check(crc);
    if (version < FIRST_VERSION_WITH_ZSTD && batch.codec() == CompressionType.ZSTD) {
      throw new UnsupportedCompressionTypeException("Produce v" + version + " may not use zstd");
    }
    records.clear().setCount(batch.count()).setAnyQuorum(acks >= 0);
    lastCodec = batch.codec();
    scanner.startBatch(batch.baseTimestamp());
    if (batch.codec() != CompressionType.NONE) {
      scanCompressed(bytes, batch.codec(), records.getCount());
    } else {
      scanPlain(bytes.position(BatchHeader.BYTES), records.getCount());
    }
    if (batch.hasProducerId()) {
      records
          .setProducerId(batch.producerId())
          .setProducerEpoch(batch.producerEpoch())
          .setFirstSequence(batch.baseSequence())
          .setOwner(ownerOf(batch))
          .setFingerprint(scanner.fingerprint());
    }
    if (batch.isTransactional()) {
      joinTransaction(batch);
    }
    if (scanner.hasScheduled()) {
      if (bytes.limit() > Limits.SPLIT_BYTES) {
        throw new RecordTooLargeException(BatchLimit.refusal(bytes.limit(), Limits.BATCH_BYTES));
      }
      if (scanner.mostHeaders() > MAX_SPLIT_HEADERS) {
        throw new RecordOverLimit(
            "A record has %d headers, where the limit in a batch with scheduled records is %d"
                .formatted(scanner.mostHeaders(), MAX_SPLIT_HEADERS));
      }
      RecordBatch whole = inKafkasClass(bytes);
      try (var each = whole.streamingIterator(buffers, RECORD_BYTES)) {
        splitter.split(whole, each, records);
      }
      splitter.offerPast(
          whole,
          UnsafeByteOperations.unsafeWrap(bytes.array(), 0, bytes.limit()),
          () -> whole.streamingIterator(buffers, RECORD_BYTES),
          records);
    } else {
      records
          .setMaxTimestamp(scanner.maxTimestamp())
          .setPayload(UnsafeByteOperations.unsafeWrap(bytes.array(), 0, bytes.limit()))
          .setChecksum(Digests.checksum(bytes.array(), bytes.limit()));
    }
    return records.build();
  }

  /** Rights are checked on the request's transactional id, and one call enrols all its batches. */
  private void joinTransaction(BatchHeader batch) {
    if (transactionalId == null || transactionalId.isEmpty()) {
      throw new TransactionalIdAuthorizationException(
          "A transactional batch needs a request with a transactional id");
    }
    if (Utils.utf8Length(transactionalId) > TransactionCalls.MAX_ID_BYTES) {
      throw new InvalidPidMappingException(
          "No transactional id has over " + TransactionCalls.MAX_ID_BYTES + " bytes");
    }
    if (transactionalProducerId == RecordBatch.NO_PRODUCER_ID) {
      transactionalProducerId = batch.producerId();
      transactionalEpoch = batch.producerEpoch();
    } else if (batch.producerId() != transactionalProducerId
        || batch.producerEpoch() != transactionalEpoch) {
      throw new InvalidPidMappingException(
          "A request's transactional batches must have one producer id and epoch");
    }
    records.setTransactional(
        Records.Transactional.newBuilder()
            .setId(transactionalId)
            .setOpens(version >= Enrolments.FIRST_PRODUCE_VERSION));
  }

  private void scanPlain(ByteBuffer in, int count) {
    for (int i = 0; i < count; i++) {
      if (!in.hasRemaining()) {
        throw wrongCount(count);
      }
      int bodyBytes = ByteUtils.readVarint(in);
      // It takes no more memory, and a batch that is too large is refused as such later.
      countExpanded(bodyBytes, Math.max(RECORD_BYTES, in.remaining()));
      scanner.scan(in, bodyBytes);
    }
    if (in.hasRemaining()) {
      throw wrongCount(count);
    }
  }

  private void scanCompressed(ByteBuffer bytes, CompressionType codec, int count)
      throws IOException {
    // Opening the stream may already expand a chunk.
    checkExpandedSoFar();
    if (codec == CompressionType.SNAPPY) {
      SnappyChunks.check(bytes.position(BatchHeader.BYTES), RECORD_BYTES);
    }
    boolean passed = false;
    try (InputStream in = inKafkasClass(bytes).recordInputStream(buffers)) {
      ByteBuffer record = ByteBuffer.allocate(0);
      for (int i = 0; i < count; i++) {
        int bodyBytes = readSize(in, count);
        countExpanded(bodyBytes, RECORD_BYTES);
        workLeftBytes -= Math.max(bodyBytes, MIN_RECORD_BYTES);
        if (workLeftBytes < 0) {
          throw new TooMuchWork();
        }
        if (bodyBytes > record.capacity()) {
          record =
              ByteBuffer.allocate(
                  Math.max(bodyBytes, Math.min(2 * record.capacity(), RECORD_BYTES)));
        }
        int read = in.readNBytes(record.array(), 0, bodyBytes);
        scanner.scan(record.clear().limit(read), bodyBytes);
      }
      if (in.read() >= 0) {
        throw wrongCount(count);
      }
      passed = true;
    } finally {
      // The record that failed may have been expanded in full, and so may one in each other batch.
      decompressedBytes += passed ? 0 : RECORD_BYTES;
    }
  }

  private static int readSize(InputStream in, int count) throws IOException {
    try {
      return ByteUtils.readVarint(in);
    } catch (IllegalArgumentException endOfStream) {
      throw wrongCount(count);
    }
  }

  private void checkExpandedSoFar() {
    if (decompressedBytes > Limits.DECOMPRESSED_BYTES) {
      throw new RecordTooLargeException(
          "The request's records expand to over " + Limits.DECOMPRESSED_BYTES + " bytes");
    }
  }

  private void countExpanded(int bodyBytes, int maxBytes) {
    checkExpandedSoFar();
    if (bodyBytes < 0 || bodyBytes > maxBytes) {
      throw new RecordOverLimit(
          "A record has " + bodyBytes + " bytes, where the limit is " + maxBytes);
    }
    decompressedBytes += Math.max(bodyBytes, MIN_RECORD_BYTES);
  }

  private static InvalidRecordException wrongCount(int count) {
    return new InvalidRecordException("The batch does not hold exactly " + count + " records");
  }
}
