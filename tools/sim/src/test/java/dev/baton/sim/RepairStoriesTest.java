package dev.baton.sim;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.baton.core.api.Broker;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.world.Machine;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cluster does about a lost node, and what it tells its operator when it can do nothing. */
class RepairStoriesTest extends Stories {
  @ParameterizedTest
  @EnumSource
  void aDeadMemberIsReplacedWithinSecondsAndItsHistoryRestored(Change change) {
    start(6, 6);
    scenario.write(partition, 20);
    drainIf(change);
    wires.heal();
    List<Machine> before = members();
    Machine dead = follower(0);

    dead.wipe();
    scenario.runFor(5_000);

    assertThat(members()).hasSize(3).doesNotContain(dead);
    awaitRelease();
    Machine heir = members().stream().filter(it -> !before.contains(it)).findFirst().orElseThrow();
    drop(PeerMessage::hasHistoryRequest);
    assertThat(readFrom(heir)).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150, 300})
  void bothFollowersShareTheWorkOfADeadLeader(int turnOfOneMs) {
    start(3, 0, 300);
    scenario.recover();
    Machine dead = leader();
    List<PartitionId> orphans = partitions(300).filter(it -> scenario.leader(it) == dead).toList();

    follower(0).work(turnOfOneMs, () -> {});
    dead.kill();
    scenario.runFor(1_000);

    Map<Machine, Long> inherited =
        orphans.stream().collect(groupingBy(scenario::leader, counting()));
    assertThat(inherited).hasSize(2).doesNotContainKey(dead);
    assertThat(inherited.values()).allMatch(count -> count >= orphans.size() / 3);
  }

  @Test
  void aDeadNodesManySeatsAreFilledAtAPaceAndNotAllAtOnce() {
    start(6, 0, 600);
    scenario.recover();
    Machine dead = follower(0);
    int seats = seatsOf(dead);

    dead.kill();
    scenario.runUntil("the repair begins", () -> count(Event.MEMBER_REPLACED) > 0);
    scenario.runFor(100);

    assertThat(count(Event.MEMBER_REPLACED)).isLessThan(seats / 2);
    scenario.runFor(2_000);
    assertThat(seatsOf(dead)).isZero();
  }

  @Test
  void aNodeThatReturnsTakesItsSeatsBack() {
    start(6, 0, 12);
    scenario.recover();
    Machine away = follower(0);
    int seats = seatsOf(away);
    away.powerOff();
    scenario.runFor(10_000);
    assertThat(seatsOf(away)).isZero();

    away.start();
    scenario.runFor(20_000);

    assertThat(seatsOf(away)).isCloseTo(seats, withinPercentage(10));
    assertThat(count(Event.REBALANCED)).isPositive();
    scenario.recover();
  }

  @ParameterizedTest
  @EnumSource
  void aPartitionWithNoQuorumShowsItsCauseAndTheRemedyWorks(Change change) {
    start(3, 3);
    scenario.write(partition, 5);
    drainIf(change);
    Machine survivor = leader();
    Machine gone = follower(0);
    Machine restarted = follower(1);
    gone.wipe();
    restarted.kill();
    restarted.start();
    scenario.runFor(5_000);

    RealmStatus.Problem problem = problemAsSeenBy(survivor);
    assertThat(problem.cause())
        .isEqualTo(
            "no quorum: nodes [%d] are down, and [%d] restarted without them",
            gone.id(), restarted.id());
    assertThat(problem.remedy()).contains("start a node with its id and an empty data folder");
    assertThat(bounds(survivor)).map(Reply::getStatus).contains(Status.NO_LEADER);

    gone.start();
    scenario.write(partition, 1);
    assertThat(scenario.readAll(partition)).hasSize(6);
    scenario.recover();
  }

  @Test
  void mostDisksLostStopThePartitionUntilOneOfThemIsFound() {
    start(3, 0);
    scenario.write(partition, 5);
    Machine survivor = leader();
    List<Machine> wiped = scenario.followers(partition);
    MemoryDisk found = wiped.getFirst().drive().backup();
    wiped.forEach(Machine::wipe);
    realm.heal();
    scenario.runFor(5_000);

    assertThat(bounds(survivor)).map(Reply::getStatus).contains(Status.NO_LEADER);
    assertThat(problemAsSeenBy(survivor).cause()).endsWith("have lost their disks");
    assertThat(problemAsSeenBy(survivor).remedy())
        .isEqualTo("start them on the disks that they had; if those are gone, run 'baton recover'");

    wiped.getFirst().restore(found);
    scenario.recover();
    assertThat(scenario.readAll(partition)).hasSize(6);
  }

  private RealmStatus.Problem problemAsSeenBy(Machine machine) {
    return machine.process().status().problems().stream()
        .filter(problem -> problem.partition().equals("orders-0"))
        .findFirst()
        .orElseThrow();
  }

  private Stream<PartitionId> partitions(int count) {
    return IntStream.range(0, count).mapToObj(index -> new PartitionId(partition.topic(), index));
  }

  private int seatsOf(Machine machine) {
    return leader().process().status().clusters().getFirst().nodes().stream()
        .filter(node -> node.id() == machine.id())
        .mapToInt(RealmStatus.NodeStatus::seats)
        .sum();
  }

  @Test
  void theRealmHearsOfADeletionThoughItsLeaderDiesBeforeItCanTell() {
    start(5, 3);
    Machine leader = leader();
    Machine follower = follower(0);
    Broker outsider = realm.machine(11).process().broker();
    wires.drop((from, _, message) -> from == leader.id() && message.hasRoute());
    List<Integer> heard = new ArrayList<>();
    wires.drop(
        (from, to, message) -> {
          if (to == 11 && from != leader.id() && message.getRoute().getDeleted()) {
            heard.add(from);
          }
          return false;
        });
    outsider.topics().delete(outsider.catalog().topic(partition.topic()), _ -> {});
    scenario.runUntil(
        "the final seal", () -> follower.process().broker().route(partition).getDeleted());

    leader.powerOff();

    scenario.runUntil("a node that is no member hears of the seal", () -> !heard.isEmpty());
  }
}
