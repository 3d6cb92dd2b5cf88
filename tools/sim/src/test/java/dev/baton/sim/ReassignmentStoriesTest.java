package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Sender;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Assignment;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.sim.client.Workload;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator names a partition's nodes. Each half of the six nodes has one in every zone. */
class ReassignmentStoriesTest extends Stories {
  private static final List<Integer> CANCEL = List.of();

  @Test
  void theBalancerLeavesALopsidedTopicAloneForADay() {
    start(6, 0, 24);
    List<Integer> nodes = Routes.nodes(route().getLeg());

    assertThat(reassignAll(nodes)).hasSize(24).allMatch(Replies::isOk);
    awaitDone();
    scenario.runFor(20_000);
    assertThat(routes())
        .allMatch(
            it ->
                Routes.nodes(it.getLeg()).containsAll(nodes) && it.getLeader() == nodes.getFirst());

    realm.machines().forEach(machine -> machine.skewWallClock(25 * 3_600_000));
    scenario.createTopic("other", 1);
    scenario.runUntil(
        "leaders spread",
        () -> routes().stream().anyMatch(it -> it.getLeader() != nodes.getFirst()));
    scenario.runUntil("it is forgotten", () -> topic().getAssignmentsCount() == 0);
  }

  @Test
  void aCancelDuringTheCopyTakesThePartitionBack() {
    start(6, 0);
    scenario.write(partition, 5);
    List<Integer> before = Routes.nodes(route().getLeg());
    List<Integer> others = others();
    drop(PeerMessage::hasHistoryHeld);
    reassignAll(others);
    scenario.runUntil("they have the seats", () -> Routes.nodes(route().getLeg()).equals(others));
    scenario.write(partition, 5);

    assertThat(reassignAll(CANCEL)).allMatch(Replies::isOk);
    scenario.runUntil("it is back", () -> Routes.nodes(route().getLeg()).equals(before));

    assertThat(scenario.readAll(partition)).hasSize(10);
    scenario.recover();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void partOfAChangeOfFactorIsCancelledAtTheNewFactor(int factor) {
    start(3 + Math.max(3, factor), 0, 2);
    scenario.write(partition, 5);
    List<Integer> before = Routes.nodes(route().getLeg());
    List<Integer> asked = realm.allBut(members()).stream().map(Machine::id).limit(factor).toList();
    drop(PeerMessage::hasHistoryHeld);
    assertThat(reassignAll(asked)).allMatch(Replies::isOk);
    scenario.runUntil(
        "they have the seats", () -> Routes.nodes(route().getLeg()).containsAll(asked));

    assertThat(reassignFirst(1, CANCEL)).allMatch(Replies::isOk);

    scenario.runUntil(
        "it is back",
        () ->
            Routes.nodes(route().getLeg()).stream().filter(before::contains).count()
                >= Math.min(factor, 3));
    assertThat(topic().getReplicas()).isEqualTo(factor);
    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void itEndsUnderLoadWhicheverNodeCrashesMeanwhile(int victim) {
    start(6, 0, 3);
    var load = new Workload(scenario.clients());
    scenario.runFor(6_000);
    load.start();
    scenario.runFor(1_000);
    List<Integer> others = others();

    assertThat(reassignAll(others)).allMatch(Replies::isOk);
    scenario.runFor(20L * victim);
    realm.machines().get(victim).kill();
    scenario.runFor(5_000);
    load.stop();
    scenario.recover();
    awaitDone();

    scenario.drain(load.producers());
  }

  @Test
  void theFactorRisesAndFalls() {
    start(6, 0, 2);
    scenario.write(partition, 3);
    List<Integer> all = realm.machines().stream().map(Machine::id).toList();

    for (List<Integer> nodes : List.of(all.subList(0, 5), all.subList(5, 6))) {
      assertThat(reassignAll(nodes)).allMatch(Replies::isOk);
      awaitDone();
      assertThat(topic().getReplicas()).isEqualTo(nodes.size());
      assertThat(Routes.nodes(route().getLeg()))
          .containsAll(nodes)
          .hasSize(Math.max(nodes.size(), 3));
    }
    assertThat(scenario.readAll(partition)).hasSize(3);
  }

  @Test
  void aNodeThatIsDownIsRefused() {
    start(6, 0);
    List<Integer> others = others();
    realm.machine(others.getLast()).kill();
    scenario.runFor(5_000);

    assertThat(reassignAll(others))
        .map(Reply::getReason)
        .containsExactly("node " + others.getLast() + " is down or drained");
  }

  @Test
  void aMoveOverridesAnAssignmentAndTakesNoNewOneButAnotherOrder() {
    start(6, 6);
    scenario.write(partition, 3);
    reassignAll(others());
    awaitDone();
    drainIf(Change.HANDOFF);
    scenario.runUntil("it is forgotten", () -> topic().getAssignmentsCount() == 0);

    assertThat(reassignAll(others()))
        .singleElement()
        .matches(it -> it.getReason().contains("part of the move"));
    List<Integer> reversed = Routes.nodes(route().getLeg()).reversed();
    assertThat(reassignAll(reversed)).allMatch(Replies::isOk);
    scenario.runUntil("the first leads", () -> route().getLeader() == reversed.getFirst());
  }

  private Collection<Reply> reassignAll(List<Integer> nodes) {
    return reassignFirst(topic().getFirstLegsCount(), nodes);
  }

  private Collection<Reply> reassignFirst(int partitions, List<Integer> nodes) {
    scenario.runFor(500);
    Topic topic = topic();
    Map<Integer, List<Integer>> asked = new HashMap<>();
    IntStream.range(0, partitions).forEach(index -> asked.put(index, nodes));
    var replies = new ArrayList<Reply>();
    Incarnation server = leader().process();
    server.run(
        () ->
            server
                .broker()
                .reassignments(Sender.SELF)
                .reassign(topic, asked, it -> replies.addAll(it.values())));
    scenario.runUntil("an answer", () -> !replies.isEmpty());
    return replies;
  }

  private void awaitDone() {
    scenario.runUntil(
        "it is done",
        () ->
            topic().getAssignmentsMap().values().stream()
                    .filter(it -> it.getState() == Assignment.State.DONE)
                    .count()
                == topic().getFirstLegsCount());
  }

  /** The nodes of the partition's cluster that are not its members. */
  private List<Integer> others() {
    return realm.cluster(route().getLeg().getCluster()).stream()
        .filter(machine -> !members().contains(machine))
        .map(Machine::id)
        .toList();
  }

  private List<Route> routes() {
    return IntStream.range(0, topic().getFirstLegsCount())
        .mapToObj(index -> scenario.route(new PartitionId(partition.topic(), index)))
        .toList();
  }

  private Topic topic() {
    return realm.serving().stream()
        .map(server -> server.broker().catalog())
        .max(Comparator.comparingLong(it -> it.version()))
        .orElseThrow()
        .topic(partition.topic());
  }
}
