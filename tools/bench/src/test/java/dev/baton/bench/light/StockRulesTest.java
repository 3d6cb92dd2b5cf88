package dev.baton.bench.light;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.client.Message;
import dev.baton.bench.client.Recorder;
import dev.baton.bench.client.Schedule;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The rules that light clients take from the stock client, each on its own. */
class StockRulesTest {
  private static final short EPOCH = 0;

  private final Recorder recorder = new Recorder(Map.of("t", 1));
  private final Routes routes = new Routes(recorder.partitions);
  private final Route route = routes.get(new TopicPartition("t", 0));
  private final Lane lane = new Lane(route);

  @Test
  void metadataWithALowerEpochIsIgnored() {
    assertThat(routes.update(metadata(1, 5))).isTrue();
    assertThat(routes.update(metadata(2, 4))).isFalse();
    assertThat(route.leader).isEqualTo(1);

    assertThat(routes.update(metadata(2, 5))).isFalse();
    assertThat(route.leader).isEqualTo(2);
  }

  @Test
  void metadataWithNoEpochIsAlwaysNews() {
    routes.update(metadata(1, 5));

    assertThat(routes.update(metadata(2, -1))).isTrue();
    assertThat(route.leader).isEqualTo(2);
  }

  @Test
  void aHintNeedsAHigherEpochAKnownBrokerAndTheRightError() {
    routes.update(metadata(1, 5));
    assertThat(routes.hint(route, Errors.NOT_LEADER_OR_FOLLOWER, new Wire.Hint(2, 6))).isFalse();
    routes.addBroker(new Node(2, "localhost", 2));
    assertThat(routes.hint(route, Errors.NOT_LEADER_OR_FOLLOWER, new Wire.Hint(2, 5))).isFalse();
    assertThat(routes.hint(route, Errors.UNKNOWN_TOPIC_ID, new Wire.Hint(2, 6))).isFalse();
    assertThat(route.leader).isEqualTo(1);

    assertThat(routes.hint(route, Errors.NOT_LEADER_OR_FOLLOWER, new Wire.Hint(2, 6))).isTrue();
    assertThat(route.leader).isEqualTo(2);
  }

  @Test
  void retriesGoOneAtATimeAndHoldUpNewBatches() {
    Batch first = sent();
    Batch second = sent();
    Batch third = appended();
    first.inFlight = false;
    second.inFlight = false;

    assertThat(lane.next(0, EPOCH)).isSameAs(first);
    lane.sending(first, EPOCH);
    assertThat(lane.next(0, EPOCH)).isNull();
    lane.settled(first, true);
    lane.sending(second, EPOCH);
    assertThat(second.baseSequence).isEqualTo(1);
    assertThat(lane.next(0, EPOCH)).isSameAs(third);
  }

  @Test
  void aNewLeaderEndsTheBackOff() {
    Batch batch = sent();
    batch.inFlight = false;
    batch.retryAtNanos = 100;
    assertThat(lane.next(99, EPOCH)).isNull();

    route.epoch++;
    assertThat(lane.next(99, EPOCH)).isSameAs(batch);
  }

  @Test
  void onlyAGapBeforeTheOldestBatchRestartsTheSequence() {
    lane.settled(sent(), true);
    Batch oldest = sent();
    Batch later = sent();
    assertThat(lane.mustRestart(later, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, 0)).isFalse();
    assertThat(lane.mustRestart(oldest, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, 0)).isTrue();

    lane.restart((short) 1);
    assertThat(List.of(oldest.baseSequence, later.baseSequence)).containsExactly(0, 1);
    assertThat(lane.mustRestart(later, Errors.UNKNOWN_PRODUCER_ID, 0)).isFalse();
  }

  private Batch appended() {
    var send = new Schedule.Send(route.partition, "key", 40, Schedule.Purpose.TRAFFIC, 0);
    return lane.append(Message.sent(send, 0, 0, recorder));
  }

  private Batch sent() {
    Batch batch = appended();
    lane.sending(batch, EPOCH);
    return batch;
  }

  private static MetadataResponseData metadata(int leader, int epoch) {
    var answer = new MetadataResponseData();
    answer.brokers().add(new MetadataResponseData.MetadataResponseBroker().setNodeId(leader));
    var partition =
        new MetadataResponseData.MetadataResponsePartition()
            .setLeaderId(leader)
            .setLeaderEpoch(epoch);
    answer
        .topics()
        .add(
            new MetadataResponseData.MetadataResponseTopic()
                .setName("t")
                .setTopicId(new Uuid(1, 2))
                .setPartitions(List.of(partition)));
    return answer;
  }
}
