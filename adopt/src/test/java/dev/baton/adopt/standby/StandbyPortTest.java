package dev.baton.adopt.standby;

import static dev.baton.core.testing.Samples.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Catalog;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.Upstream.Phase;
import dev.baton.core.testing.ManualScheduler;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Baton's log has Kafka's epoch 4 up to offset 10, and then records of its own. */
class StandbyPortTest {
  private static final int FOLLOWER = 100;
  private static final int EPOCH = 5;
  private static final long CUT = 10;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Standbys standbys = new Standbys(scheduler);
  private Route route = route(Phase.ADOPTED, EPOCH);
  private Map<String, String> configs = Map.of();
  private int ownRecords = 1;

  @Test
  void aBrokerGetsBatonsRecordsWithTheirOffsetsAndKafkasEpoch() {
    RecordBatch batch = FetchResponse.recordsOrFail(fetch(EPOCH, CUT)).batches().iterator().next();

    assertThat(batch.baseOffset()).isEqualTo(CUT);
    assertThat(batch.partitionLeaderEpoch()).isEqualTo(EPOCH);
    assertThat(standbys.of(PARTITION, FOLLOWER))
        .extracting(Standbys.Progress::position)
        .isEqualTo(new Standbys.Position(EPOCH, 77, 0, CUT));
  }

  @Test
  void theOldLeaderIsNotToldToCutItsTailBeforeAdopt() {
    for (Route early : List.of(route(Phase.SHADOWING, EPOCH - 1), route(Phase.PROVED, EPOCH))) {
      route = early;
      PartitionData answer = fetch(EPOCH, CUT + 3);

      assertThat(answer.errorCode()).isZero();
      assertThat(FetchResponse.isDivergingEpoch(answer)).isFalse();
      assertThat(FetchResponse.recordsSize(fetch(EPOCH, CUT))).isZero();
    }
  }

  @Test
  void aBrokerWithOtherRecordsIsToldWhereToCutAndDoesNotCount() {
    PartitionData answer = fetch(EPOCH, CUT + 1);

    assertThat(answer.divergingEpoch().endOffset()).isEqualTo(CUT);
    assertThat(standbys.of(PARTITION, FOLLOWER)).isNull();
  }

  @Test
  void aFetchOfAnEarlierEpochIsFenced() {
    assertThat(fetch(EPOCH - 1, CUT).errorCode()).isEqualTo(Errors.FENCED_LEADER_EPOCH.code());
    assertThat(standbys.of(PARTITION, FOLLOWER)).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"segment.bytes", "internal.segment.bytes"})
  void anAnswerFitsOneOfTheBrokersSegments(String config) {
    ownRecords = 100;
    assertThat(FetchResponse.recordsSize(fetch(EPOCH, CUT))).isGreaterThan(5_000);

    configs = Map.of(config, "1000");
    assertThat(FetchResponse.recordsSize(fetch(EPOCH, CUT))).isBetween(900, 1_000);
  }

  private static Route route(Phase phase, int epoch) {
    return Route.newBuilder()
        .setLeaderEpoch(epoch)
        .setUpstream(Upstream.newBuilder().setPhase(phase))
        .build();
  }

  private PartitionData fetch(int leaderEpoch, long offset) {
    var wanted =
        new FetchRequestData.FetchPartition()
            .setCurrentLeaderEpoch(leaderEpoch)
            .setLastFetchedEpoch(EPOCH - 1)
            .setLogStartOffset(0)
            .setPartitionMaxBytes(1 << 20)
            .setFetchOffset(offset);
    var request = new FetchRequestData().setMaxWaitMs(500);
    request.replicaState().setReplicaId(FOLLOWER).setReplicaEpoch(77);
    request
        .topics()
        .add(
            new FetchRequestData.FetchTopic()
                .setTopicId(new Uuid(1, PARTITION.topic()))
                .setPartitions(List.of(wanted)));
    var answers = new ArrayList<FetchResponseData>();
    new StandbyPort(broker(), standbys).fetch(request, answers::add);
    scheduler.runFor(600);
    return answers.getFirst().responses().getFirst().partitions().getFirst();
  }

  private Broker broker() {
    Catalog catalog =
        fake(
            Catalog.class,
            (_, method, _) ->
                method.getName().equals("realmId")
                    ? 1L
                    : Topic.newBuilder()
                        .setNumber(PARTITION.topic())
                        .putAllConfigs(configs)
                        .addFirstLegs(route.getLeg())
                        .build());
    var payload = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    long end = CUT + ownRecords;
    Batch.Builder each =
        Batch.newBuilder()
            .setCount(1)
            .setLeaderEpoch(EPOCH)
            .setPayload(ByteString.copyFrom(payload.buffer()));
    List<Batch> own =
        LongStream.range(CUT, end).mapToObj(it -> each.setBaseOffset(it).build()).toList();
    return fake(
        Broker.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "scheduler" -> scheduler;
              case "catalog" -> catalog;
              case "route" -> route;
              case "startOffset" -> 0L;
              case "endOffset" -> end;
              case "call" ->
                  answer(
                      arguments,
                      Reply.newBuilder().setEndedEpoch(EPOCH - 1).setEpochEndOffset(CUT).build());
              case "read" -> answer(arguments, new Broker.Reading(Status.OK, own, 0, end));
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  @SuppressWarnings("unchecked")
  private static Object answer(Object[] arguments, Object answer) {
    ((Consumer<Object>) arguments[arguments.length - 1]).accept(answer);
    return answer;
  }

  private static <T> T fake(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
