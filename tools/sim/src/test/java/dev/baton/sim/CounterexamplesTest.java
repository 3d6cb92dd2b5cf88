package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveLimits;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories that break a protocol which lacks one of the less obvious safety rules. */
class CounterexamplesTest extends Stories {
  @Test
  void aRetryIsNotAcknowledgedBeforeItsOriginalHasCommitted() {
    start(3, 0, 1);
    var producer = new Producer(scenario.clients(), partition);
    producer.produce(1);
    scenario.drain(List.of(producer));
    realm
        .wires()
        .drop(
            (_, _, message) ->
                message.getAppend().getEntriesList().stream().anyMatch(Entry::hasRecords));

    producer.produce(1);
    scenario.runFor(12_000);

    assertThat(producer.isDrained()).isFalse();
    realm.heal();
    scenario.drain(List.of(producer));
    assertThat(scenario.readAll(partition)).hasSize(2);
  }

  @Test
  void aRestartedNodeKeepsATailThatItDoesNotKnowToBeCommitted() {
    start(3, 0, 1);
    scenario.write(partition, 1);
    Machine leader = scenario.leader(partition);
    List<Machine> followers = scenario.followers(partition);
    followers.get(1).pause();
    scenario.write(partition, 1);

    // The commit point has not reached the follower, which now holds the only copy.
    followers.forEach(Machine::powerOff);
    leader.wipe();
    scenario.recover();

    assertThat(scenario.readAll(partition)).hasSize(3);
  }

  @Test
  void aFirstLeaderThatRestartsMustBeElectedAndGetsALaterEpoch() {
    start(3, 3, 1);
    scenario.write(partition, 1);
    scenario.startMove(OLD, NEW);
    scenario.runUntil(
        "the seal", () -> scenario.route(partition).getLeg().getCluster().equals(NEW));
    Route sealed = scenario.route(partition);
    assertThat(sealed.getOpen()).isFalse();

    scenario.leader(partition).powerOff();
    realm.heal();
    scenario.runUntil("the leg opens", () -> scenario.route(partition).getOpen());

    assertThat(scenario.route(partition).getLeaderEpoch()).isGreaterThan(sealed.getLeaderEpoch());
    scenario.recover();
  }

  @Test
  void aFirstLeaderThatHearsOfItsLegFromAnElectedOneDoesNotLeadBesideIt() {
    start(3, 3);
    scenario.write(partition, 1);
    scenario.startMove(OLD, NEW);
    scenario.runUntil("the seal is sent", sent(appending(Entry::hasSeal)));
    Machine first = realm.machine(route().getPlanned().getNodes(0));
    Wires.Mend isolation = isolate(first);
    // So the elected leader's facts end with the seal, and its Open comes in the same message.
    drop(message -> message.getAck().getTerm() > 1 && !message.getAck().getRefused());
    scenario.runFor(3_000);
    long steppedDown = count(Event.STEPPED_DOWN);

    isolation.mend();
    scenario.runFor(1_000);

    assertThat(count(Event.STEPPED_DOWN)).isGreaterThan(steppedDown);
    scenario.recover();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allMembersOfAReleasedLegComeBackOnOldDisksAndTheFloorKeepsThemOut(boolean allRestart) {
    start(7, 3, 14);
    scenario.recover();
    List<Integer> control = Routes.nodes(scenario.route(PartitionId.control(OLD)).getLeg());
    partition =
        scenario.clients().partitions().stream()
            .filter(
                candidate -> !control.containsAll(Routes.nodes(scenario.route(candidate).getLeg())))
            .findFirst()
            .orElseThrow();
    List<Machine> members =
        Routes.nodes(scenario.route(partition).getLeg()).stream().map(realm::machine).toList();
    List<MemoryDisk> backups = members.stream().map(member -> member.drive().backup()).toList();
    scenario.startMove(OLD, NEW);
    scenario.recover();

    realm.wires().cut(realm.cluster(OLD), realm.cluster(NEW));
    // Or their neighbours would tell them of the new leg, and the floor would not be needed.
    realm.wires().drop((_, _, message) -> message.hasRouteRequest());
    // A neighbour that has seen their disks further on keeps them out too, until it restarts.
    List<Machine> restarted = allRestart ? realm.cluster(OLD) : members;
    restarted.forEach(Machine::powerOff);
    for (int i = 0; i < members.size(); i++) {
      members.get(i).restore(backups.get(i));
    }
    restarted.forEach(Machine::start);
    scenario.runFor(10_000);

    // They all have the old leg. Had they elected a leader, its Open would have forked the log.
    assertThat(members).allMatch(member -> member.process().broker().endOffset(partition) >= 0);
    scenario.recover();
    assertThat(scenario.readAll(partition)).hasSize(3);
  }

  @Test
  void theSourceIsKeptUntilEveryTargetMemberHoldsTheHistory() {
    start(3, 3, 1);
    scenario.write(partition, 10);
    scenario.runFor(1_000);
    realm.wires().drop((_, to, message) -> to == 13 && message.hasHistoryReply());
    scenario.startMove(OLD, NEW);
    scenario.runFor(10_000);

    assertThat(scenario.route(partition).getLeg().getCluster()).isEqualTo(NEW);
    assertThat(Routes.hasHistoryOn(scenario.route(partition), OLD)).isTrue();
    scenario.recover();
    assertThat(Routes.hasHistoryOn(scenario.route(partition), OLD)).isFalse();
  }

  @Test
  void theSourceIsKeptUntilEveryTargetMemberHoldsThePendingPayloads() {
    start(3, 3);
    scenario.schedule(partition, List.of(86_400_000L));
    wires.drop((from, _, message) -> from == 13 && message.hasHistoryRequest());
    scenario.startMove(OLD, NEW);
    scenario.runFor(10_000);

    assertThat(isOn(NEW)).isTrue();
    assertThat(Routes.hasHistoryOn(route(), OLD)).isTrue();
    wires.heal();
    retireTheOldCluster();
    scenario.skipAhead();
    assertThat(scenario.readAll(partition)).isNotEmpty();
  }

  @Test
  void controlChangesMembersAndStillRestartsThoughNoNodeKnowsItsFloorsYet() {
    start(7, 0);
    scenario.write(partition, 1);
    PartitionId control = PartitionId.control(OLD);
    Machine replaced = scenario.followers(control).getFirst();
    replaced.powerOff();
    scenario.runUntil(
        "control lets a member go", () -> !Routes.names(scenario.route(control), replaced.id()));

    // Floors are read through control's quorum, so control cannot wait for them.
    realm.machines().forEach(Machine::powerOff);
    scenario.recover();

    assertThat(scenario.readAll(partition)).hasSize(2);
  }

  @Test
  void theLateNewsOfAnEarlierReleaseDropsNothingThatALaterLegKeeps() {
    start(3, 3);
    scenario.write(partition, 10);
    changeLeader(Change.HANDOFF);
    awaitRelease();
    var earlierRelease = PeerMessage.newBuilder().setRoute(route()).build();
    scenario.order("move back", MoveAdmin.BACK);
    awaitOpenOn(OLD);
    awaitRelease();
    scenario.runFor(3_000);
    long dropped = count(Event.REPLICA_DROPPED);

    members().forEach(member -> wires.slipIn(realm.machine(11), member, earlierRelease));
    scenario.runFor(1_000);

    assertThat(count(Event.REPLICA_DROPPED)).isEqualTo(dropped);
    assertThat(members()).allSatisfy(member -> assertThat(readFrom(member)).hasSize(10));
  }

  @Test
  void historyThatOnlyASealedLegHoldsOutlivesALostDiskAndItsLastCopyIsNotThrottled() {
    start(3, 3, 3);
    scenario.clients().partitions().forEach(each -> scenario.write(each, 50));
    Machine source = leader();
    Machine second = follower(0);
    var crawl = new MoveRequest(OLD, NEW, List.of(), 0, 10);
    scenario.order("start move", (operator, done) -> operator.startMove(crawl, done));
    scenario.runFor(10_000);
    assertThat(Routes.hasHistoryOn(route(), OLD)).isTrue();

    // The sealed leg is still within its fault bound, but has no disk to spare.
    source.wipe();
    scenario.runFor(10_000);
    assertThat(Routes.hasHistoryOn(route(), OLD)).isTrue();

    second.pause();
    scenario.runUntil(
        "the history has a second copy",
        () -> leader().process().store().firstMissing(partition, 0) >= route().getSealOffset());
    assertThat(readFrom(leader())).hasSize(50);

    second.resume();
    scenario.order(
        "limit", (operator, done) -> operator.limitMove(new MoveLimits(0, 1_000_000, 0), done));
    awaitRelease();

    assertThat(members()).allSatisfy(member -> assertThat(readFrom(member)).hasSize(50));
  }
}
