package dev.baton.bench.light;

import static dev.baton.bench.light.Generated.bytesOf;
import static dev.baton.bench.light.Generated.upTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.client.Message;
import dev.baton.bench.client.Recorder;
import dev.baton.bench.client.Schedule;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

/** Seeded random messages, through the hand-written codecs and through Kafka's generated ones. */
class CodecTest {
  private static final int MESSAGES = 1_000;

  private final RandomGenerator random = new SplittableRandom(1);
  private final Recorder recorder = new Recorder(Map.of("a", 3, "b", 1, "c", 2));

  @Test
  void aProduceRequestHasTheSameBytes() {
    for (int n = 0; n < MESSAGES; n++) {
      Compression compression =
          Compression.of(oneOf("none", "none", "none", "gzip", "lz4", "snappy", "zstd")).build();
      long producerId = random.nextLong(Long.MAX_VALUE);
      List<Batch> batches =
          recorder.partitions.stream()
              .filter(each -> each.index() == 1 || random.nextInt(3) == 0)
              .map(this::batchFor)
              .toList();
      ByteBuffer written = ByteBuffer.allocateDirect(ProduceCodec.maxBytes(batches));

      ProduceCodec.write(written, batches, compression, producerId);

      assertThat(written.flip()).isEqualTo(bytesOf(request(batches, compression, producerId)));
    }
  }

  @Test
  void aProduceAnswerIsReadAlike() {
    for (int n = 0; n < MESSAGES; n++) {
      var answer = tagged(new ProduceResponseData()).setThrottleTimeMs(random.nextInt());
      List<ProduceCodec.Outcome> outcomes = new ArrayList<>();
      for (Uuid topicId : upTo(3, random, _ -> topicId())) {
        var own = upTo(3, random, _ -> outcome(topicId));
        outcomes.addAll(own);
        answer
            .responses()
            .add(
                tagged(new ProduceResponseData.TopicProduceResponse())
                    .setTopicId(topicId)
                    .setPartitionResponses(own.stream().map(this::generated).toList()));
      }
      List<Node> endpoints = endpoints();
      for (Node node : endpoints) {
        answer
            .nodeEndpoints()
            .add(
                tagged(new ProduceResponseData.NodeEndpoint())
                    .setNodeId(node.id())
                    .setHost(node.host())
                    .setPort(node.port())
                    .setRack(random.nextBoolean() ? null : text()));
      }
      ByteBuffer bytes = bytesOf(answer);

      assertThat(ProduceCodec.read(bytes)).isEqualTo(new ProduceCodec.Answer(outcomes, endpoints));
      assertThat(bytes.remaining()).isZero();
    }
  }

  @Test
  void aFetchAnswerIsReadAlike() {
    for (int n = 0; n < MESSAGES; n++) {
      var expected = new FetchAnswer(error(), random.nextInt(), new ArrayList<>(), endpoints());
      var answer =
          tagged(new FetchResponseData())
              .setThrottleTimeMs(random.nextInt())
              .setErrorCode(expected.error().code())
              .setSessionId(expected.sessionId());
      for (Uuid topicId : upTo(3, random, _ -> topicId())) {
        var own = upTo(3, random, _ -> part(topicId));
        expected.parts().addAll(own);
        answer
            .responses()
            .add(
                tagged(new FetchResponseData.FetchableTopicResponse())
                    .setTopicId(topicId)
                    .setPartitions(own.stream().map(this::generated).toList()));
      }
      for (Node node : expected.endpoints()) {
        answer
            .nodeEndpoints()
            .add(
                tagged(new FetchResponseData.NodeEndpoint())
                    .setNodeId(node.id())
                    .setHost(node.host())
                    .setPort(node.port()));
      }
      ByteBuffer bytes = bytesOf(answer);

      assertThat(FetchAnswer.read(bytes)).isEqualTo(expected);
      assertThat(bytes.remaining()).isZero();
    }
  }

  private Batch batchFor(PartitionLedger partition) {
    Route route = new Route(partition);
    route.topicId = new Uuid(1, partition.name().topic().charAt(0));
    Batch batch = new Batch(new Lane(route), 0);
    batch.baseSequence = random.nextInt(1 << 30);
    batch.sentAtProducerEpoch = (short) random.nextInt(100);
    for (int left = oneOf(1, 1, 2, 70); left > 0; left--) {
      int valueBytes = random.nextInt(32, left == 1 ? oneOf(200, 20_000) : 40);
      var send =
          new Schedule.Send(
              partition, text(), valueBytes, Schedule.Purpose.TRAFFIC, oneOf(0, 0, 5));
      Message message = Message.sent(send, 0, random.nextLong(1L << 40), recorder);
      batch.messages.add(message);
      batch.bytes += Batch.sizeOf(message);
    }
    return batch;
  }

  private static ProduceRequestData request(
      List<Batch> batches, Compression compression, long producerId) {
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    for (Batch batch : batches) {
      Route route = batch.lane.route;
      if (request.topicData().find("", route.topicId) == null) {
        request
            .topicData()
            .add(new ProduceRequestData.TopicProduceData().setTopicId(route.topicId));
      }
      request
          .topicData()
          .find("", route.topicId)
          .partitionData()
          .add(
              new ProduceRequestData.PartitionProduceData()
                  .setIndex(route.name().partition())
                  .setRecords(ProduceCodec.build(batch, compression, producerId)));
    }
    return request;
  }

  private ProduceCodec.Outcome outcome(Uuid topicId) {
    return new ProduceCodec.Outcome(
        topicId,
        random.nextInt(),
        error(),
        random.nextLong(),
        random.nextLong(),
        random.nextBoolean() ? null : text(),
        hint());
  }

  private ProduceResponseData.PartitionProduceResponse generated(ProduceCodec.Outcome outcome) {
    return tagged(new ProduceResponseData.PartitionProduceResponse())
        .setIndex(outcome.partition())
        .setErrorCode(outcome.error().code())
        .setBaseOffset(outcome.baseOffset())
        .setLogAppendTimeMs(random.nextLong())
        .setLogStartOffset(outcome.logStartOffset())
        .setRecordErrors(
            upTo(
                2,
                random,
                n ->
                    tagged(new ProduceResponseData.BatchIndexAndErrorMessage())
                        .setBatchIndexErrorMessage(n == 0 ? text() : null)))
        .setErrorMessage(outcome.message())
        .setCurrentLeader(
            new ProduceResponseData.LeaderIdAndEpoch()
                .setLeaderId(outcome.hint().leader())
                .setLeaderEpoch(outcome.hint().epoch()));
  }

  private FetchAnswer.Part part(Uuid topicId) {
    byte[] records = new byte[oneOf(0, 100, 20_000)];
    random.nextBytes(records);
    return new FetchAnswer.Part(
        new FetchAnswer.Key(topicId, random.nextInt()),
        error(),
        random.nextInt(4) == 0 ? null : ByteBuffer.wrap(records),
        hint());
  }

  private FetchResponseData.PartitionData generated(FetchAnswer.Part part) {
    ByteBuffer records = part.records();
    return tagged(new FetchResponseData.PartitionData())
        .setPartitionIndex(part.key().partition())
        .setErrorCode(part.error().code())
        .setHighWatermark(random.nextLong())
        .setDivergingEpoch(new FetchResponseData.EpochEndOffset().setEpoch(oneOf(-1, 3)))
        .setSnapshotId(new FetchResponseData.SnapshotId().setEpoch(oneOf(-1, 3)))
        .setCurrentLeader(
            new FetchResponseData.LeaderIdAndEpoch()
                .setLeaderId(part.hint().leader())
                .setLeaderEpoch(part.hint().epoch()))
        .setAbortedTransactions(
            random.nextBoolean()
                ? null
                : upTo(2, random, _ -> tagged(new FetchResponseData.AbortedTransaction())))
        .setPreferredReadReplica(random.nextInt())
        .setRecords(records == null ? null : MemoryRecords.readableRecords(records));
  }

  /** Sometimes with a field of a later version. */
  private <M extends org.apache.kafka.common.protocol.Message> M tagged(M message) {
    if (random.nextInt(4) == 0) {
      message.unknownTaggedFields().add(new RawTaggedField(200, new byte[random.nextInt(300)]));
    }
    return message;
  }

  private List<Node> endpoints() {
    return upTo(2, random, id -> new Node(id, text(), random.nextInt(65_536)));
  }

  private Wire.Hint hint() {
    return oneOf(Wire.Hint.NONE, new Wire.Hint(random.nextInt(), random.nextInt()));
  }

  private Errors error() {
    return oneOf(Errors.NONE, oneOf(Errors.values()));
  }

  private Uuid topicId() {
    return new Uuid(random.nextLong(), random.nextLong());
  }

  private String text() {
    return "é".repeat(random.nextInt(100));
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
