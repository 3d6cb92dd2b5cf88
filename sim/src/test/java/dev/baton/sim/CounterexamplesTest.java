package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Route;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.storage.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Histories that break a protocol which lacks one of the less obvious safety rules. */
class CounterexamplesTest {
  private Scenario scenario;
  private Realm realm;
  private PartitionId partition;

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
  void allMembersOfAReleasedLegComeBackOnOldDisksAndTheFloorKeepsThemOut() {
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
    for (int i = 0; i < members.size(); i++) {
      members.get(i).restore(backups.get(i));
    }
    members.forEach(Machine::start);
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

  private void start(int oldNodes, int newNodes, int partitions) {
    scenario = Scenario.start(1, oldNodes, newNodes);
    realm = scenario.realm();
    partition = scenario.createTopic("orders", partitions);
  }
}
