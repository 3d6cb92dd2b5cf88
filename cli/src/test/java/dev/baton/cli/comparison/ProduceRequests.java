package dev.baton.cli.comparison;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Producer ids and writes. What only one broker stores goes to the scratch topic. */
final class ProduceRequests {
  /** Records' timestamps lie this far after the run's start, in no order. */
  static final int TIME_SPAN_MS = 1_000;

  private static final int ATTRIBUTES_AT = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
  private static final int MAX_TIMESTAMP_AT = DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET + 12;

  /** Where an idempotent producer stands in one partition. */
  private record Stream(long id, int epoch, int sequence, int count) {
    static final Stream NONE = new Stream(-1, -1, -1, 2);

    Stream next(int count) {
      return new Stream(id, epoch, sequence + this.count, count);
    }
  }

  private final Session session;
  private final Topics topics;
  private final long startMs;
  private final Map<String, Stream> stored = new HashMap<>();
  private final Map<Stream, MemoryRecords> firstSent = new HashMap<>();

  ProduceRequests(Session session, Topics topics, long startMs) {
    this.session = session;
    this.topics = topics;
    this.startMs = startMs;
  }

  void initProducerId() {
    short version = session.nextVersion(ApiKeys.INIT_PRODUCER_ID);
    var request = new InitProducerIdRequestData().setTransactionalId(null);
    if (session.odd("transaction")) {
      request.setTransactionalId(session.name("transaction")).setTransactionTimeoutMs(60_000);
    } else if (session.odd("empty transactional id")) {
      request.setTransactionalId("");
    } else if (version >= 3 && session.oneIn(2)) {
      request.setProducerId(session.below(2) - 1).setProducerEpoch((short) (session.below(2) - 1));
    } else if (version < 2 && session.oneIn(2)) {
      request.setTransactionTimeoutMs(60_000);
    } else if (version < 2) {
      session.mark("no timeout");
    }
    session.compare(request, version, InitProducerIdResponseData.class);
  }

  void plain() {
    short version = session.nextVersion(ApiKeys.PRODUCE);
    var request = request(version, topics.any(), topics.anyPartition(), compressed(version));
    var topic = request.topicData().iterator().next();
    if (session.odd("illegal acks")) {
      request = request(version, topics.lasting(), 0, compressed(version)).setAcks((short) 2);
    } else if (session.oneIn(3)) {
      topic
          .partitionData()
          .add(new PartitionProduceData().setIndex(2).setRecords(compressed(version)));
    }
    session.compare(request, version, ProduceResponseData.class);
  }

  void idempotent() {
    short version = session.nextVersion(ApiKeys.PRODUCE);
    int partition = session.below(2);
    String key = topics.lasting() + partition;
    Stream last = stored.get(key);
    Stream next;
    if (last == null || session.oneIn(15)) {
      next = new Stream(newProducerId(), 0, 0, 1);
    } else if (session.odd("retry")) {
      next = last;
    } else if (session.odd("new epoch")) {
      next = new Stream(last.id, last.epoch + 1, 0, 1);
    } else if (last.epoch > 0 && session.odd("old epoch")) {
      next = new Stream(last.id, last.epoch - 1, 0, 1);
    } else if (session.odd("sequence gap")) {
      next = last.next(1).next(1);
    } else if (session.odd("overlapping retry")) {
      next = new Stream(last.id, last.epoch, last.sequence, last.count + 1);
    } else {
      next = last.next(1 + session.below(3));
    }
    MemoryRecords records = batch(next, Compression.NONE);
    if (!next.equals(last)) {
      firstSent.put(next, records);
    } else if (session.oneIn(2)) {
      session.mark("other records");
    } else {
      records = firstSent.get(next);
    }
    var request = request(version, topics.lasting(), partition, records);
    session
        .compare(request, version, ProduceResponseData.class)
        .map(answer -> answer.responses().iterator().next().partitionResponses().getFirst())
        .filter(answer -> answer.errorCode() == 0)
        .ifPresent(_ -> stored.put(key, next));
  }

  /** Null records are left out: Kafka 4.4 never answers them. */
  void unusual() {
    short version = session.nextVersion(ApiKeys.PRODUCE);
    var compression = session.oneIn(2) ? Compression.NONE : Compression.gzip().build();
    String name =
        session.pick(
            List.of(
                "bad checksum",
                "cut batch",
                "two batches",
                "no batch",
                "old magic",
                "wrong count",
                "base offset",
                "log append time",
                "control batch",
                "transaction",
                "future timestamp",
                "no sequence",
                "unknown producer",
                "large batch",
                "unknown codec",
                "zstd"));
    session.mark(name);
    ByteBuffer bytes = batch(Stream.NONE, compression).buffer();
    int size = bytes.remaining();
    MemoryRecords records =
        switch (name) {
          case "bad checksum" -> readable(bytes.put(size - 1, (byte) ~bytes.get(size - 1)));
          case "cut batch" -> readable(bytes.limit(size - 5));
          case "two batches" ->
              readable(ByteBuffer.allocate(2 * size).put(bytes.duplicate()).put(bytes).flip());
          case "no batch" -> MemoryRecords.EMPTY;
          case "old magic" ->
              batch(Stream.NONE, compression, RecordBatch.MAGIC_VALUE_V1, startMs, 9);
          case "wrong count" -> sealed(bytes.putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, 7));
          case "base offset" -> readable(bytes.putLong(0, 5));
          case "log append time" -> flagged(bytes, 0x08);
          case "transaction" ->
              flagged(batch(new Stream(newProducerId(), 0, 0, 1), compression).buffer(), 0x10);
          case "control batch" -> flagged(bytes, 0x20);
          case "zstd" -> batch(Stream.NONE, Compression.zstd().build());
          case "unknown codec" -> flagged(bytes, 0x07);
          case "future timestamp" ->
              batch(Stream.NONE, compression, RecordBatch.MAGIC_VALUE_V2, 2 * startMs, 9);
          case "no sequence" ->
              sealed(
                  bytes
                      .putLong(MAX_TIMESTAMP_AT + 8, 1)
                      .putShort(MAX_TIMESTAMP_AT + 16, (short) 0));
          case "unknown producer" -> batch(new Stream(newProducerId(), 0, 5, 1), compression);
          default ->
              batch(Stream.NONE, Compression.NONE, RecordBatch.MAGIC_VALUE_V2, startMs, 600_000);
        };
    session.compare(
        request(version, topics.scratch(), 0, records),
        version,
        ProduceResponseData.class,
        answer ->
            answer.responses().iterator().next().partitionResponses().stream()
                .filter(partition -> partition.errorCode() == 0)
                .forEach(partition -> partition.setBaseOffset(0)));
  }

  long newProducerId() {
    var request = new InitProducerIdRequestData().setTransactionalId(null);
    while (true) {
      var answer = session.ask(request, InitProducerIdResponseData.class);
      if (answer.errorCode() == 0) {
        return answer.producerId();
      }
    }
  }

  private ProduceRequestData request(short version, String name, int index, MemoryRecords records) {
    var topic = new TopicProduceData();
    topic.partitionData().add(new PartitionProduceData().setIndex(index).setRecords(records));
    var request =
        new ProduceRequestData().setAcks((short) (session.oneIn(2) ? 1 : -1)).setTimeoutMs(30_000);
    request
        .topicData()
        .add(version >= 13 ? topic.setTopicId(topics.id(name)) : topic.setName(name));
    return request;
  }

  private MemoryRecords compressed(short version) {
    String codec =
        session.pick(List.of("none", "gzip", "snappy", "lz4", version >= 7 ? "zstd" : "none"));
    return batch(Stream.NONE, Compression.of(codec).build());
  }

  private MemoryRecords batch(Stream stream, Compression compression) {
    return batch(stream, compression, RecordBatch.MAGIC_VALUE_V2, startMs, 1 + session.below(150));
  }

  private MemoryRecords batch(
      Stream stream, Compression compression, byte magic, long fromMs, int valueBytes) {
    var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024),
            magic,
            compression,
            TimestampType.CREATE_TIME,
            0,
            RecordBatch.NO_TIMESTAMP,
            stream.id,
            (short) stream.epoch,
            stream.sequence);
    for (int i = 0; i < stream.count; i++) {
      byte[] value = new byte[valueBytes];
      value[0] = (byte) session.below(256);
      builder.append(fromMs + session.below(TIME_SPAN_MS), null, value);
    }
    return builder.build();
  }

  private static MemoryRecords flagged(ByteBuffer batch, int attributes) {
    return sealed(
        batch.putShort(ATTRIBUTES_AT, (short) (batch.getShort(ATTRIBUTES_AT) | attributes)));
  }

  /** Gives a changed batch the right checksum again. */
  private static MemoryRecords sealed(ByteBuffer batch) {
    var checksum = new CRC32C();
    checksum.update(batch.duplicate().position(ATTRIBUTES_AT));
    return readable(batch.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue()));
  }

  private static MemoryRecords readable(ByteBuffer bytes) {
    return MemoryRecords.readableRecords(bytes);
  }
}
