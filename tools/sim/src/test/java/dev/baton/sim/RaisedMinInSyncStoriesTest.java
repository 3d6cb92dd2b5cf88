package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A min.insync.replicas is raised for a topic whose cluster does not have the catalog. */
class RaisedMinInSyncStoriesTest extends OperatorStories {
  private ScriptedProducer producer;

  @BeforeEach
  void moveTheTopicAlone() {
    start(3, 3);
    start(new MoveRequest(OLD, NEW, List.of("orders"), 0, 0));
    awaitOpenOn(NEW);
    awaitRelease();
    producer = new ScriptedProducer(scenario, partition);
  }

  @Test
  void theRaiseIsNotAcknowledgedWhileALeaderIsOutOfReach() {
    var cut = wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    assertThat(raise().getStatus()).isEqualTo(Status.OUTCOME_UNKNOWN);

    cut.mend();
    assertThat(raise().getStatus()).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itBindsLeadersWhoseCopiesOfTheCatalogLackIt(boolean afterPowerLoss) {
    List<Integer> stale = realm.cluster(NEW).stream().map(Machine::id).toList();
    var lag =
        wires.alter(
            (_, to, message) ->
                stale.contains(to) && message.getPartition() == PartitionId.CATALOG.packed(),
            message -> message.toBuilder().clearKind().build());
    assertThat(raise().getStatus()).isEqualTo(Status.OK);
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    if (afterPowerLoss) {
      lag.mend();
      realm.cluster(NEW).forEach(Machine::powerOff);
      realm.cluster(NEW).forEach(Machine::start);
      scenario.runUntil("they serve", () -> realm.serving().size() == 6);
      scenario.runFor(3_000);
    }
    producer.store(0);

    depose(Machine::kill);

    Topic known = leader().process().broker().catalog().topic("orders");
    assertThat(TopicSetting.minInSyncReplicas(known)).isZero();
    assertThat(producer.send(1, leader()).orElseThrow().getStatus()).isEqualTo(Status.OVERLOADED);
  }

  private Reply raise() {
    Incarnation server = realm.cluster(OLD).getFirst().process();
    Topic topic = server.broker().catalog().topic("orders");
    var config = Map.of(TopicSetting.MIN_INSYNC_REPLICAS, "3");
    var replies = new ArrayList<Reply>();
    server.run(() -> server.broker().topics().configure(topic, config, List.of(), replies::add));
    scenario.runUntil("an answer", () -> !replies.isEmpty());
    return replies.getFirst();
  }
}
