package dev.baton.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.leg.RelaySettings;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Wires;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What only happens with many nodes, or with more partitions than one turn of the loop takes. */
class CrowdStoriesTest {
  @Test
  void aCrowdOfShadowsGetsEveryChangeInFarFewerMessages() {
    Scenario scenario = Scenario.start(1, Layout.wide(30, 0));
    int topicNumber = scenario.createTopic("orders", 1).topic();
    Incarnation leader = requireNonNull(scenario.leader(PartitionId.CATALOG).process());
    Topic topic = requireNonNull(leader.broker().catalog().topic(topicNumber));
    List<Integer> appendSizes = new ArrayList<>();
    scenario.runFor(100);
    scenario
        .realm()
        .addWitness(
            new Witness() {
              @Override
              public void received(int node, Envelope envelope) {
                envelope.getMessagesList().stream()
                    .filter(it -> node == 20 && it.getPartition() == PartitionId.CATALOG.packed())
                    .forEach(it -> appendSizes.add(it.getAppend().getEntriesCount()));
              }
            });

    for (int change = 0; change < 100; change++) {
      Map<String, String> set = Map.of("retention.ms", Integer.toString(100_000 + change));
      leader.run(() -> leader.broker().topics().configure(topic, set, List.of(), _ -> {}));
      scenario.runFor(3);
    }
    scenario.runFor(100);

    assertThat(appendSizes.stream().mapToInt(size -> size).sum()).isEqualTo(100);
    assertThat(appendSizes).hasSizeLessThan(25);
  }

  /** The limit is each sender's, so here one node feeds them all. */
  @Test
  void aCrowdOfShadowsGetsItsSnapshotsAFewAtATime() {
    Scenario scenario = Scenario.start(1, Layout.wide(30, 0).with(new RelaySettings(30, 0)));
    Realm realm = scenario.realm();
    scenario.createTopic("orders", 1);
    scenario.runFor(1_000);
    List<Machine> leader = List.of(scenario.leader(PartitionId.CATALOG));
    List<Machine> blank = realm.machines().subList(10, 30);
    int answerMs = 300;
    Set<Integer> served = new HashSet<>();
    realm.addWitness(
        new Witness() {
          @Override
          public void received(int node, Envelope envelope) {
            for (PeerMessage message : Wires.messagesIn(envelope)) {
              if (message.getPartition() == PartitionId.CATALOG.packed()
                  && message.getAppend().hasSnapshot()) {
                served.add(node);
                realm.wires().stall(List.of(realm.machine(node)), leader, answerMs);
              }
            }
          }
        });

    blank.forEach(Machine::kill);
    blank.forEach(Machine::wipe);
    blank.forEach(Machine::start);
    scenario.runUntil("a snapshot", () -> !served.isEmpty());
    scenario.runFor(answerMs - 50);

    assertThat(served).hasSize(8);
    scenario.runUntil("the other snapshots", () -> served.size() == blank.size());
  }

  @Test
  void aNodeThatStartsServesOnlyOnceItsLinksHaveHadTheirTurnsToBringRoutes() {
    Scenario scenario = Scenario.start(1, Layout.wide(12, 0));
    int topic = scenario.createTopic("orders", 6_000).topic();
    scenario.runFor(1_000);
    Machine machine = scenario.realm().machine(12);
    machine.kill();
    scenario.runFor(1_000);

    machine.start();
    Incarnation restarted = requireNonNull(machine.process());
    scenario.runUntil("it serves", restarted::isServing);

    // All that it knew by itself of other nodes' partitions is their first legs, not yet open.
    assertThat(
            IntStream.range(0, 6_000)
                .mapToObj(index -> restarted.broker().route(new PartitionId(topic, index)))
                .filter(route -> route.getVersion() == 0)
                .count())
        .isZero();
  }

  @Test
  void aMoveKeepsItsPaceBetweenSurveysAndAPauseStopsIt() {
    Scenario scenario = Scenario.start(1, Layout.wide(3, 3));
    scenario.createTopic("orders", 600);
    var request = new MoveRequest("old", "new", List.of(), 50, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    scenario.runFor(5_000);
    long warm = moved(scenario);
    assertThat(warm).as("the target starts gently").isLessThan(200);
    scenario.runFor(4_000);
    assertThat(moved(scenario) - warm).isBetween(170L, 215L);

    scenario.order("pause move", (operator, done) -> operator.pauseMove(done));
    scenario.runFor(200);
    long paused = moved(scenario);
    scenario.runFor(2_000);
    assertThat(moved(scenario)).isEqualTo(paused).isLessThan(warm + 260);
  }

  @Test
  void aLargeTopicIsDeletedInMidMoveAndItsFloorsGoToo() {
    Scenario scenario = Scenario.start(1, Layout.wide(3, 3));
    PartitionId first = scenario.createTopic("orders", 1_200);
    scenario.startMove("old", "new");
    scenario.runUntil("a floor", () -> scenario.route(first).getLeg().getNumber() > 1);
    scenario.runFor(500);
    Set<Integer> barring = new HashSet<>();
    scenario
        .realm()
        .addWitness(
            new Witness() {
              @Override
              public void applied(Member by, PartitionId partition, long index, Entry entry) {
                if (entry.getControlChange().getBarTopic() == first.topic()) {
                  barring.add(by.getNode());
                }
              }
            });

    Incarnation server = scenario.anyServer();
    Topic topic = requireNonNull(server.broker().catalog().topic(first.topic()));
    List<Reply> replies = new ArrayList<>();
    server.run(() -> server.broker().topics().delete(topic, replies::add));
    scenario.runFor(1_500);

    assertThat(replies).extracting(Reply::getStatus).containsExactly(Status.OK);
    assertThat(barring).containsExactlyInAnyOrder(1, 2, 3);
    assertThat(server.broker().route(first)).isNull();
  }

  private static long moved(Scenario scenario) {
    return scenario.anyServer().partitions().stream()
        .filter(partition -> partition.cluster().equals("new"))
        .count();
  }
}
