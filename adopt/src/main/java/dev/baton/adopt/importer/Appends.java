package dev.baton.adopt.importer;

import com.google.protobuf.ByteString;
import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.api.SourceKafka.Appended;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.api.SourceKafka.OutOfSequence;
import dev.baton.core.api.SourceKafka.Rejected;
import dev.baton.core.api.SourceKafka.Stored;
import dev.baton.core.port.Scheduler;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;

/** Produces whole batches to Kafka's leaders, with all that have come meanwhile in one request. */
final class Appends {
  /** To each broker. One partition can store so many batches in a round trip. */
  private static final int CONNECTIONS = 8;

  private static final int REQUEST_BYTES = 1 << 20;
  private static final int REPLICATION_TIMEOUT_MS = 3_000;

  /** A batch that has waited longer is not sent, as a cut may have given up on it. */
  private static final long MAX_QUEUED_MS = 1_000;

  private static final Failed TOO_LATE = new Failed("Kafka's leader is slow to answer");
  private static final Set<Errors> TOO_LARGE =
      Set.of(Errors.MESSAGE_TOO_LARGE, Errors.RECORD_LIST_TOO_LARGE);
  private static final Set<Errors> UNFIT =
      Set.of(
          Errors.INVALID_RECORD,
          Errors.INVALID_TIMESTAMP,
          Errors.UNSUPPORTED_COMPRESSION_TYPE,
          Errors.UNSUPPORTED_FOR_MESSAGE_FORMAT,
          Errors.POLICY_VIOLATION);

  private static final Set<Errors> OUT_OF_SEQUENCE =
      Set.of(
          Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
          Errors.DUPLICATE_SEQUENCE_NUMBER,
          Errors.INVALID_PRODUCER_EPOCH,
          Errors.UNKNOWN_PRODUCER_ID);

  private record Append(KafkaPartition partition, MemoryRecords batch, long askedAtMs) {}

  private final Scheduler scheduler;
  private final KafkaLeaders leaders;
  private final KafkaLink link;

  private final SharedRequests<Append, Appended> requests;

  Appends(Scheduler scheduler, KafkaLeaders leaders, KafkaLink link) {
    this.scheduler = scheduler;
    this.leaders = leaders;
    this.link = link;

    requests =
        new SharedRequests<>(
            scheduler,
            it -> it.partition().name(),
            it -> (double) it.batch().sizeInBytes() / REQUEST_BYTES,
            IntStream.range(0, CONNECTIONS).mapToObj(this::senderOn).toList());
  }

  private SharedRequests.Sender<Append, Appended> senderOn(int connection) {
    return (broker, appends, done) -> sendInTime(broker, connection, appends, done);
  }

  /** The checksum covers neither the base offset, which Kafka wants zero, nor the leader epoch. */
  void send(KafkaPartition partition, ByteString batch, Consumer<Appended> done) {
    MemoryRecords records =
        MemoryRecords.readableRecords(ByteBuffer.wrap(batch.toByteArray()).putLong(0, 0));
    records
        .batches()
        .iterator()
        .next()
        .setPartitionLeaderEpoch(RecordBatch.NO_PARTITION_LEADER_EPOCH);
    requests.ask(partition.leader(), new Append(partition, records, scheduler.nowMs()), done);
  }

  private void sendInTime(
      int broker, int connection, List<Append> appends, Consumer<List<Appended>> done) {
    long oldestMs = scheduler.nowMs() - MAX_QUEUED_MS;
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(REPLICATION_TIMEOUT_MS);
    var topics = new HashMap<Uuid, TopicProduceData>();
    for (Append append : appends) {
      if (append.askedAtMs() >= oldestMs) {
        KafkaPartition to = append.partition();
        topics
            .computeIfAbsent(
                to.topicId(), id -> new TopicProduceData().setName(to.topic()).setTopicId(id))
            .partitionData()
            .add(new PartitionProduceData().setIndex(to.index()).setRecords(append.batch()));
      }
    }
    request.topicData().addAll(topics.values());
    CompletableFuture<ApiMessage> answer =
        topics.isEmpty()
            ? CompletableFuture.completedFuture(new ProduceResponseData())
            : leaders.send(link, broker, connection, ProduceRequest.builder(request));
    leaders.deliver(
        answer.thenApply(it -> read(appends, (ProduceResponseData) it)),
        appends.size(),
        it -> it,
        done);
  }

  /** An answer has topics' names before Kafka 4.1, and their ids from then on. */
  private List<Appended> read(List<Append> appends, ProduceResponseData answer) {
    var found = new HashMap<List<Object>, Appended>();
    for (var topic : answer.responses()) {
      Object key = topic.topicId().equals(Uuid.ZERO_UUID) ? topic.name() : topic.topicId();
      topic.partitionResponses().forEach(it -> found.put(List.of(key, it.index()), outcome(it)));
    }
    return appends.stream()
        .map(Append::partition)
        .map(
            it ->
                found.getOrDefault(
                    List.of(it.topicId(), it.index()),
                    found.getOrDefault(List.of(it.topic(), it.index()), TOO_LATE)))
        .toList();
  }

  private Appended outcome(PartitionProduceResponse answer) {
    Errors error = Errors.forCode(answer.errorCode());
    if (error == Errors.NONE) {
      return new Stored(answer.baseOffset());
    }
    ApiException cause = error.exception(answer.errorMessage());
    if (OUT_OF_SEQUENCE.contains(error)) {
      return new OutOfSequence(String.valueOf(cause.getMessage()));
    }
    return TOO_LARGE.contains(error) || UNFIT.contains(error)
        ? new Rejected(String.valueOf(cause.getMessage()), TOO_LARGE.contains(error))
        : leaders.failed(cause);
  }
}
