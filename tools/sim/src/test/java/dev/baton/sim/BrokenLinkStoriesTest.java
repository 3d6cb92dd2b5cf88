package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.sim.client.Committer;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One link stays down. That is a minority's fault, so everything goes on meanwhile. */
class BrokenLinkStoriesTest extends OperatorStories {
  private int groups;

  static Stream<Arguments> everyLink() {
    return Stream.of(new int[] {3, 3}, new int[] {4, 6})
        .flatMap(sizes -> linksOf(sizes[0], sizes[1]));
  }

  private static Stream<Arguments> linksOf(int oldNodes, int newNodes) {
    return IntStream.range(0, oldNodes + newNodes)
        .boxed()
        .flatMap(b -> IntStream.range(0, b).mapToObj(a -> Arguments.of(oldNodes, newNodes, a, b)));
  }

  @ParameterizedTest
  @MethodSource("everyLink")
  void writesCommitsTopicChangesAndAMoveGoOn(int oldNodes, int newNodes, int one, int other) {
    start(oldNodes, newNodes, 6);
    scenario.write(partition, 3);
    cut(realm.machines().get(one), realm.machines().get(other));
    scenario.runFor(2_000);
    demandWork("before");

    scenario.startMove(OLD, NEW);
    new Recovery(scenario).demandThatTheMoveEnds();

    demandWork("after");
    scenario.recover();
  }

  @Test
  void aLeaderThatIsCutFromAMemberGivesWayForGood() {
    start(3, 0, 30);
    Machine controller = scenario.leader(PartitionId.control(OLD));
    List<Machine> ends = realm.allBut(List.of(controller));
    cut(ends.get(0), ends.get(1));
    scenario.runFor(20_000);
    long handoffs = count(Event.SEALED) + count(Event.RENEWED);

    scenario.runFor(20_000);

    assertThat(scenario.clients().partitions()).map(scenario::leader).containsOnly(controller);
    assertThat(count(Event.SEALED) + count(Event.RENEWED)).isEqualTo(handoffs);
  }

  @Test
  void aWriteGoesRoundToALeaderThatItsNodeCannotReach() {
    start(3, 3);
    var producer = new ScriptedProducer(scenario, partition);
    Machine bystander = realm.cluster(NEW).getLast();
    cut(bystander, leader());
    scenario.runFor(8_000);

    assertThat(producer.send(0, bystander).filter(Replies::isOk)).isPresent();
  }

  @Test
  void aNodeThatIsCutFromALeaderDoesNotCallItsPartitionUnavailable() {
    start(3, 3);
    Machine bystander = realm.cluster(NEW).getLast();
    cut(bystander, leader());
    scenario.runFor(8_000);

    RealmStatus status = bystander.process().status();
    assertThat(status.unavailable()).isZero();
    assertThat(status.problems()).anyMatch(it -> it.cause().contains("has no link with"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aMoveGoesOnFromAClusterOfOneNodeThatIsCutFromANodeOfItsTarget(int place) {
    start(1, 3, 6);
    scenario.write(partition, 3);
    scenario.runFor(2_000);
    cut(leader(), realm.cluster(NEW).get(place));
    scenario.runFor(2_000);

    scenario.startMove(OLD, NEW);

    new Recovery(scenario).demandThatTheMoveEnds();
    demandWork("after");
    scenario.recover();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aMoveGoesOnThoughEverySourceIsCutFromAnotherTarget(int shift) {
    start(3, 3, 6);
    scenario.write(partition, 3);
    for (int i = 0; i < 3; i++) {
      cut(realm.cluster(OLD).get(i), realm.cluster(NEW).get((i + shift) % 3));
    }
    scenario.runFor(2_000);

    scenario.startMove(OLD, NEW);

    new Recovery(scenario).demandThatTheMoveEnds();
    demandWork("after");
    scenario.recover();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLegThatBeganWithoutAMemberOutlivesTheLossOfAnyDisk(int place) {
    start(3, 3);
    for (int i = 0; i < 3; i++) {
      cut(realm.cluster(OLD).get(i), realm.cluster(NEW).get(i));
    }
    scenario.runFor(2_000);
    Machine far = realm.cluster(NEW).get(realm.cluster(OLD).indexOf(leader()));
    wires.drop((_, to, message) -> to == far.id() && isOurs(message) && message.hasAppend());
    scenario.startMove(OLD, NEW);
    awaitOpenOn(NEW);
    scenario.write(partition, 3);
    assertThat(Routes.member(route().getLeg(), far.id()).getIncarnation()).isZero();

    List<Batch> written = readFrom(leader());
    Machine lost = members().get(place);
    lost.powerOff();
    lost.wipe();
    scenario.recover();

    assertThat(scenario.readAll(partition).subList(0, 3)).isEqualTo(written);
  }

  @ParameterizedTest
  @CsvSource({"1,0", "1,1", "1,2", "3,0", "3,1", "3,2"})
  void aMoveThatCopiesFirstGoesOnTooOnceEveryTargetHasTheHistory(int sources, int shift) {
    start(sources, 3);
    scenario.write(partition, 20);
    scenario.runFor(2_000);
    for (int i = 0; i < sources; i++) {
      cut(realm.cluster(OLD).get(i), realm.cluster(NEW).get((i + shift) % 3));
    }
    scenario.runFor(2_000);

    start(new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, 0, true, false, List.of()));

    scenario.runUntil("the seal", () -> isOn(NEW));
    long copies = count(Event.HISTORY_COPIED);
    new Recovery(scenario).demandThatTheMoveEnds();
    assertThat(count(Event.HISTORY_COPIED)).isEqualTo(copies);
    scenario.recover();
  }

  @Test
  void aMoveThatHasNoWayRoundNamesTheLink() {
    start(1, 3);
    scenario.runFor(2_000);
    Machine controller = scenario.leader(PartitionId.control(NEW));
    List<Machine> far = realm.allBut(List.of(leader(), controller));
    wires.cut(List.of(leader()), far);
    scenario.startMove(OLD, NEW);
    scenario.runFor(20_000);

    var seen = new ArrayList<Optional<MoveStatus>>();
    controller.process().run(() -> controller.process().operator().moveStatus(seen::add));
    scenario.runUntil("an answer", () -> !seen.isEmpty());
    assertThat(seen.getFirst().orElseThrow().stuck())
        .map(MoveStatus.Stuck::cause)
        .containsOnly(
            "its leader, node 1, has no link with nodes " + far.stream().map(Machine::id).toList());
  }

  private void cut(Machine one, Machine other) {
    wires.cut(List.of(one), List.of(other));
  }

  private void demandWork(String name) {
    scenario.createTopic(name, 6);
    for (PartitionId each : List.copyOf(scenario.clients().partitions())) {
      if (List.of("orders", name).contains(scenario.clients().topicName(each))) {
        scenario.write(each, 1);
        var committer = new Committer(scenario.clients(), each, groups++);
        scenario.insist("commit", committer::commit, Committer.Result::isOk);
      }
    }
    var admin = new TopicAdmin(scenario.clients());
    scenario.runFor(1_000);
    Topic topic = scenario.anyServer().broker().catalog().topic(name);
    scenario.<Reply>insist("delete", (via, next) -> admin.delete(via, topic, next), Replies::isOk);
  }
}
