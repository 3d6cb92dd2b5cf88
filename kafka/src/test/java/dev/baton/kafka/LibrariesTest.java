package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.epochEnd;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.hello;
import static dev.baton.kafka.Samples.idempotentBatch;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.only;
import static dev.baton.kafka.Samples.partitions;
import static dev.baton.kafka.Samples.produce;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Records;
import dev.baton.core.proto.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.LeaderIdAndEpoch;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What single libraries need, spelled out in their requests. */
class LibrariesTest extends OnFakeRealm {
  @ParameterizedTest
  @CsvSource({"kgo", "apache-kafka-java", "librdkafka", "kafka-python"})
  void offersEpochValidation(String software) throws IOException {
    var versions = client.call(hello(software), 3, ApiVersionsResponseData.class);

    assertThat(versions.apiKeys().find(ApiKeys.OFFSET_FOR_LEADER_EPOCH.id)).isNotNull();
  }

  @Test
  void anEpochThatThePartitionHasNeverHadHasNoEnd() throws IOException {
    realm.reroute(TOPIC, 0, route -> route.setLeaderEpoch(2));
    realm.reroute(TOPIC, 1, route -> route.setLeaderEpoch(2).setLeader(2));

    assertThat(validate(client, 0, 2).endOffset()).isZero();
    assertThat(validate(client, 0, 3))
        .isEqualTo(new EpochEndOffset().setLeaderEpoch(-1).setEndOffset(-1));
    realm.run(() -> realm.unheardChanges = 1);
    assertThat(validate(client, 1, 3).errorCode())
        .as("only a node with the latest route can tell")
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void librdkafkaHasAWayOnFromTheEpochOfADeletedTopic(int leader) throws IOException {
    write(client, 0, batch(1));
    write(client, 0, batch(1));
    realm.reroute(TOPIC, 0, route -> route.setLeaderEpoch(2).setLeader(leader));
    try (var consumer = new RawClient(realm.old)) {
      consumer.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
      realm.skipMs(2_100);

      assertThat(hintFor(consumer, 9)).as("it forgets its epoch").isEqualTo(hint(1, -1));
      assertThat(hintFor(consumer, 0)).as("it validates").isEqualTo(hint(leader, 2));
    }
  }

  @Test
  void aLibrdkafkaProducerThatKeepsToTheWrongLeaderIsMadeToForgetItsEpoch() throws IOException {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
    realm.stopClock();
    realm.move(TOPIC, 0);
    var request = produce(0, idempotentBatch(0));

    for (int epoch : new int[] {5, -1}) {
      realm.skipMs(6_000);
      var answer = only(client.call(request, 10, ProduceResponseData.class));
      assertThat(answer.currentLeader().leaderId()).isEqualTo(2);
      assertThat(answer.currentLeader().leaderEpoch()).isEqualTo(epoch);
    }
  }

  @Test
  void librdkafkaSeeksToTheStartOfARecreatedTopic() throws IOException {
    write(client, 0, batch(1));
    try (var consumer = new RawClient(realm.old)) {
      consumer.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);

      assertThat(validate(consumer, 0, 9))
          .isEqualTo(new EpochEndOffset().setLeaderEpoch(0).setEndOffset(0));
    }
  }

  @Test
  void anEpochBelowTheTopicsFirstGetsNoRecordsAndEndsAtTheStart() throws IOException {
    write(client, 0, batch(1));
    write(client, 0, batch(1));
    realm.run(() -> realm.publish(realm.topic(TOPIC).toBuilder().setFirstEpoch(3).build()));
    realm.reroute(TOPIC, 0, route -> route.setLeaderEpoch(4));
    var request = fetch(1);
    request.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(2);

    assertThat(partitions(client.call(request, 12, FetchResponseData.class)).getFirst().errorCode())
        .isEqualTo(Errors.FENCED_LEADER_EPOCH.code());
    assertThat(validate(client, 0, 2))
        .isEqualTo(new EpochEndOffset().setLeaderEpoch(3).setEndOffset(0));
    assertThat(validate(client, 0, 3).endOffset()).isEqualTo(2);
  }

  @Test
  void aFollowerDoesNotReadOnFromAPositionInADeletedTopic() throws IOException {
    write(client, 0, batch(1));
    write(client, 0, batch(1));
    realm.stopClock();
    realm.reroute(TOPIC, 0, route -> route.setLeader(2));
    var request = fetch(1).setMaxWaitMs(700);
    request.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(9);

    var answer = partitions(client.call(request, 12, FetchResponseData.class));

    assertThat(answer).allMatch(partition -> partition.records().sizeInBytes() == 0);
  }

  @Test
  void javaIsToldTheTrueEndOfThePresentEpoch() throws IOException {
    write(client, 0, batch(1));
    try (var java = new RawClient(realm.old)) {
      java.call(hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);

      assertThat(validate(java, 0).endOffset()).isOne();
    }
  }

  /** It knows no epoch's end, and may have shown offset 1 under epoch 0. */
  @Test
  void aLeaderOfAnEarlierReleaseTellsNobodyOfTruncation() throws IOException {
    write(client, 0, batch(1));
    realm.move(TOPIC, 0);
    try (var franz = new RawClient(realm.fresh)) {
      write(franz, 0, batch(1));
      realm.run(() -> realm.fresh.hasReplicas = false);

      assertThat(validate(franz, 0))
          .isEqualTo(new EpochEndOffset().setLeaderEpoch(0).setEndOffset(2));
    }
  }

  @Test
  void validationGivesNoOffsetThatItIsNotSureOf() throws IOException {
    assertThat(validate(client, 2).errorCode()).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    realm.run(() -> realm.old.callStatus = Status.NO_LEADER);
    assertThat(validate(client, 0).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void aiokafkaIsNotTakenForAnOldSarama() throws IOException {
    realm.stopClock();
    client.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
    client.call(metadata(TOPIC), 13, MetadataResponseData.class);
    realm.move(TOPIC, 0);
    realm.skipMs(2_100);

    var answer =
        client.call(produce(0, withZeroSequence((short) -1)), 7, ProduceResponseData.class);

    assertThat(only(answer).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @ParameterizedTest
  @CsvSource({
    "Sarama 1.50, sarama, app, 6, idempotent, 6",
    "idempotent Sarama 1.45 with Version set, sarama, app, 7, idempotent, 0",
    "idempotent Sarama 1.45, '', sarama, 7, idempotent, 0",
    "franz-go, kgo, app, 12, -1, 6",
    "kafkajs, '', app, 7, 0, 0",
    "either, '', app, 7, idempotent, 0",
  })
  void refusesOnlyProducersThatRetryInOrder(
      String library, String software, String id, int version, String epoch, short code)
      throws IOException {
    realm.stopClock();
    client.call(metadata(TOPIC), 13, MetadataResponseData.class);
    realm.move(TOPIC, 0);
    try (var producer = new RawClient(realm.old, id)) {
      if (!software.isEmpty()) {
        producer.call(hello(software), 3, ApiVersionsResponseData.class);
      }
      realm.skipMs(2_100);
      var records =
          epoch.equals("idempotent")
              ? idempotentBatch(0)
              : withZeroSequence(Short.parseShort(epoch));

      var response = producer.call(produce(0, records), version, ProduceResponseData.class);

      assertThat(only(response).errorCode()).as(library).isEqualTo(code);
      assertThat(response.throttleTimeMs()).isZero();
      assertThat(endOffset(0)).isEqualTo(code == 0 ? 1 : 0);
    }
  }

  @Test
  void aSaramaMemberIsSentOnByItsCommitAndNotByItsHeartbeat() throws IOException {
    client.call(hello("sarama"), 3, ApiVersionsResponseData.class);
    realm.run(() -> realm.old.vacating = true);
    realm.moveGroups();
    realm.answerGroupsWith(new HeartbeatResponseData(), 4);
    for (int beat = 0; beat < 3; beat++) {
      assertThat(client.call(new HeartbeatRequestData(), 4, HeartbeatResponseData.class))
          .isEqualTo(new HeartbeatResponseData());
      realm.skipMs(10_000);
    }
    var stored =
        new OffsetCommitResponseTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new OffsetCommitResponsePartition()));
    realm.answerGroupsWith(new OffsetCommitResponseData().setTopics(List.of(stored)), 8);
    var commit = new OffsetCommitRequestData().setGenerationIdOrMemberEpoch(1);

    var answer = client.call(commit, 8, OffsetCommitResponseData.class);

    assertThat(answer.topics().getFirst().partitions().getFirst().errorCode())
        .isEqualTo(Errors.NOT_COORDINATOR.code());
  }

  @Test
  void aCommitOfFranzGoThatMustBeRepeatedFailsForItsFirstPartitionToo() throws IOException {
    client.call(hello("kgo"), 3, ApiVersionsResponseData.class);
    short loading = Errors.COORDINATOR_LOAD_IN_PROGRESS.code();
    var refused = new OffsetCommitResponsePartition().setPartitionIndex(1).setErrorCode(loading);
    var mixed =
        new OffsetCommitResponseTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new OffsetCommitResponsePartition(), refused));
    realm.answerGroupsWith(new OffsetCommitResponseData().setTopics(List.of(mixed)), 8);

    var answer = client.call(new OffsetCommitRequestData(), 8, OffsetCommitResponseData.class);

    assertThat(answer.topics().getFirst().partitions())
        .extracting(OffsetCommitResponsePartition::errorCode)
        .containsExactly(loading, loading);
  }

  @Test
  void offersSaramaALowerProduceAndStillTakesItsZstd() throws IOException {
    var versions = client.call(hello("sarama"), 3, ApiVersionsResponseData.class);
    var zstd = MemoryRecords.withRecords(Compression.zstd().build(), new SimpleRecord(new byte[9]));

    assertThat(versions.apiKeys().find(ApiKeys.PRODUCE.id).maxVersion()).isEqualTo((short) 6);
    assertThat(only(client.call(produce(0, zstd), 6, ProduceResponseData.class)).errorCode())
        .isZero();
  }

  @Test
  void doesNotListANodeThatLeadsNothingForKafkajs() throws IOException {
    try (var kafkajs = new RawClient(realm.fresh)) {
      assertThat(kafkajs.call(metadata(TOPIC), 6, MetadataResponseData.class).brokers()).hasSize(2);
      realm.move(TOPIC, 0);
      realm.move(TOPIC, 1);
      realm.moveGroups();
      kafkajs.call(produce(0, withZeroSequence((short) 0)), 7, ProduceResponseData.class);

      assertThat(kafkajs.call(metadata(TOPIC), 6, MetadataResponseData.class).brokers())
          .extracting(broker -> broker.nodeId())
          .containsExactly(2);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, false, 45",
    "librdkafka, true, 6",
    "apache-kafka-java, false, 45",
    "apache-kafka-java, true, 6"
  })
  void tellsAtOnceOfAGapThatNothingCanFill(String library, boolean afterRefusal, short code)
      throws IOException {
    client.call(hello(library), 3, ApiVersionsResponseData.class);
    if (afterRefusal) {
      realm.run(() -> realm.old.callStatus = Status.OVERLOADED);
      write(client, 0, inSecondEpoch(1));
    }
    realm.run(() -> realm.old.callStatus = Status.OK);

    assertThat(write(client, 0, inSecondEpoch(2)).errorCode()).isEqualTo(code);
  }

  @ParameterizedTest
  @CsvSource({"apache-kafka-java, 6", "librdkafka, 47"})
  void javaRetriesACopyFromAnEpochThatItHasLeft(String library, short code) throws IOException {
    client.call(hello(library), 3, ApiVersionsResponseData.class);
    realm.run(() -> realm.old.callStatus = Status.STALE_PRODUCER_EPOCH);

    assertThat(write(client, 0, inSecondEpoch(2)).errorCode()).isEqualTo(code);
  }

  @Test
  void alsoJustAfterAChangeOfLeaderOnceThatHasBarredTheBatch() throws IOException {
    realm.stopClock();
    realm.move(TOPIC, 0);
    try (var direct = new RawClient(realm.fresh)) {
      direct.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);

      assertThat(write(direct, 0, inSecondEpoch(2)).errorCode())
          .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
      assertThat(realm.get(() -> realm.fresh.lastRequest.getForGap())).isTrue();
    }
  }

  @Test
  void alsoOfTheGapBehindABatchThatWasTooLarge() throws IOException {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
    var large = new SimpleRecord(new byte[2 << 20]);
    write(client, 0, MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 1, 0, large));

    assertThat(write(client, 0, inSecondEpoch(1)).errorCode())
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
  }

  @Test
  void takesAProduceRequestOfOver32MiBAsSaramaSendsIt() throws IOException {
    var request = produce(0, batch(1));
    var batch = new PartitionProduceData().setRecords(batch(1_000_000));
    request.topicData().iterator().next().setPartitionData(Collections.nCopies(40, batch));

    client.call(request, 7, ProduceResponseData.class);

    assertThat(endOffset(0)).isEqualTo(40);
  }

  @Test
  void answersWhatItHasStoredBeforeItClosesForARequestThatIsTooLarge() throws Exception {
    var replies = new ArrayList<Runnable>();
    realm.run(() -> realm.old.heldReplies = replies);
    client.send(produce(0, batch(1)), 7);
    realm.await(() -> replies.size() == 1);
    client.sendBytes(ByteBuffer.allocate(1_000).putInt(Integer.MAX_VALUE).array());
    Thread.sleep(200);
    realm.run(() -> replies.forEach(Runnable::run));

    assertThat(only(client.receive(ProduceResponseData.class)).errorCode()).isZero();
    assertThat(client.isClosedByBroker()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"PRODUCER_FORGOTTEN, NONE", "STALE_PRODUCER_EPOCH, UNKNOWN"})
  void startsANewEpochForAForgottenKafkajs(Status verdict, Records.Predecessor predecessor)
      throws Exception {
    var replies = new ArrayList<Runnable>();
    realm.run(
        () -> {
          realm.old.callStatus = verdict;
          realm.old.wasForgotten = verdict == Status.STALE_PRODUCER_EPOCH;
          realm.old.heldReplies = replies;
        });
    client.send(produce(0, idempotentBatch(0)), 7);
    realm.await(() -> replies.size() == 1);
    realm.run(
        () -> {
          realm.old.callStatus = Status.OK;
          realm.old.heldReplies = null;
          replies.getFirst().run();
        });

    assertThat(only(client.receive(ProduceResponseData.class)).errorCode()).isZero();
    Records stored = realm.get(() -> realm.old.lastRequest).getWrite().getRecords();
    assertThat(stored.getProducerEpoch()).isOne();
    assertThat(stored.getPredecessor()).isEqualTo(predecessor);
  }

  static MemoryRecords inSecondEpoch(int sequence) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE, 7, (short) 1, sequence, new SimpleRecord(new byte[10]));
  }

  @Test
  void servesAClientThatExpectsARetiredNodeOfThisRealm() throws IOException {
    var response = client.call(expecting(clusterId(), 1001), 5, ApiVersionsResponseData.class);

    assertThat(response.errorCode()).isZero();
    assertThat(response.apiKeys()).isNotEmpty();
  }

  @Test
  void servesAndThenClosesAClientThatHasALiveNodesAddressWrong() throws IOException {
    var response = client.call(expecting(clusterId(), 2), 5, ApiVersionsResponseData.class);

    assertThat(response.errorCode()).isZero();
    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void sendsAClientOfAnotherRealmAwayAndCloses() throws IOException {
    var response = client.call(expecting("elsewhere", 1), 5, ApiVersionsResponseData.class);

    assertThat(response.errorCode()).isEqualTo(Errors.REBOOTSTRAP_REQUIRED.code());
    assertThat(client.isClosedByBroker()).isTrue();
  }

  private String clusterId() throws IOException {
    return client.call(metadata(), 13, MetadataResponseData.class).clusterId();
  }

  private static ApiVersionsRequestData expecting(String cluster, int node) {
    return hello("apache-kafka-java").setClusterId(cluster).setNodeId(node);
  }

  private static LeaderIdAndEpoch hintFor(RawClient consumer, int epoch) throws IOException {
    var topics = consumer.call(metadata(TOPIC), 13, MetadataResponseData.class).topics();
    var request = fetch(1);
    var topic = request.topics().getFirst().setTopicId(topics.find(TOPIC).topicId());
    topic.partitions().getFirst().setCurrentLeaderEpoch(epoch);
    var answer = partitions(consumer.call(request, 16, FetchResponseData.class)).getFirst();
    assertThat(answer.records().sizeInBytes()).isZero();
    return answer.currentLeader();
  }

  private static LeaderIdAndEpoch hint(int leader, int epoch) {
    return new LeaderIdAndEpoch().setLeaderId(leader).setLeaderEpoch(epoch);
  }

  private static EpochEndOffset validate(RawClient consumer, int partition) throws IOException {
    return validate(consumer, partition, 0);
  }

  private static EpochEndOffset validate(RawClient consumer, int partition, int epoch)
      throws IOException {
    var response =
        consumer.call(epochEnd(partition, epoch), 4, OffsetForLeaderEpochResponseData.class);
    return response.topics().find(TOPIC).partitions().getFirst();
  }

  /** As Sarama, with epoch -1, and kafkajs, with epoch 0, write a batch without a producer id. */
  static MemoryRecords withZeroSequence(short epoch) {
    ByteBuffer bytes = batch(1).buffer().putShort(51, epoch).putInt(53, 0);
    bytes.putInt(17, (int) Crc32C.compute(bytes, 21, bytes.limit() - 21));
    return MemoryRecords.readableRecords(bytes);
  }
}
