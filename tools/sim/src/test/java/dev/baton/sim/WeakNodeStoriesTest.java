package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Route;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Handoffs while one node has no room, though it is not slow enough to be named so. */
class WeakNodeStoriesTest extends MaintenanceStories {
  private static final Predicate<Route> MOVED = it -> it.getLeg().getCluster().equals(NEW);

  @Test
  void theOthersInItsZoneTakeAFullTargetsSeats() {
    start(Layout.wide(3, 6), 120);
    Machine weak = fillLoop(realm.cluster(NEW).getLast());

    scenario.startMove(OLD, NEW);
    scenario.runFor(8_000);

    assertThat(count(MOVED)).isEqualTo(120);
    assertThat(seatsOf(weak)).isZero();
  }

  @Test
  void theyTakeOnlyAsManyAsTheirHeapsHaveRoomFor() {
    start(Layout.wide(3, 6), 240);
    shrinkTarget(1_800_000);
    Machine weak = fillLoop(realm.cluster(NEW).getLast());

    var paced = new MoveRequest(OLD, NEW, List.of(), 15, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(paced, done));
    scenario.runUntil("all have moved", () -> count(MOVED) == 240);

    assertThat(seatsOf(weak)).isLessThan(seatsOf(realm.cluster(NEW).getFirst()));
  }

  @Test
  void noHandoffWaitsForAFullFollower() {
    start(3, 3, 120);
    Machine weak = fillLoop(realm.cluster(NEW).getLast());
    keepBehind(weak);

    scenario.startMove(OLD, NEW);
    scenario.runFor(10_000);

    assertThat(count(MOVED)).isEqualTo(120);
  }

  @Test
  void anotherMemberLeadsWhatWaitsForATargetThatHasFilledUp() {
    start(3, 3, 60);
    scenario.runFor(16_000);
    Machine weak = realm.cluster(NEW).getLast();
    keepBehind(weak);
    scenario.startMove(OLD, NEW);
    scenario.runFor(1_000);
    assertThat(count(it -> it.hasPlanned() && it.getPlanned().getNodes(0) == weak.id()))
        .isPositive();

    fillLoop(weak);
    scenario.runFor(5_000);

    assertThat(count(MOVED)).isEqualTo(60);
  }

  @Test
  void theWayBackGivesAFullSourceNoLeads() {
    start(3, 3, 60);
    var held = new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, 0, false, true, List.of());
    scenario.order("start move", (operator, done) -> operator.startMove(held, done));
    scenario.runFor(16_000);
    Machine weak = fillLoop(realm.cluster(OLD).getLast());

    scenario.order("move back", (operator, done) -> operator.moveBack(List.of(), done));
    scenario.runFor(8_000);

    assertThat(count(MOVED.or(Route::getUnreleased))).isZero();
    assertThat(leadsOf(weak)).isZero();
  }

  @Test
  void sourcesThatAreShortHandOverManyAtATime() {
    start(3, 6, 120);
    realm.cluster(OLD).forEach(it -> keepWorking(it, () -> 200, 1));
    scenario.runFor(5_000);
    realm.cluster(NEW).forEach(this::keepBehind);

    scenario.startMove(OLD, NEW);
    scenario.runFor(8_000);

    assertThat(count(Route::hasPlanned)).isGreaterThan(3 * 8);
  }

  @Test
  void formerMembersWithFullDisksAreNotFed() {
    start(3, 3);
    scenario.write(partition, 50);
    writeSteadily(new Producer(scenario.clients(), partition));
    moveWithoutHistory();
    writeSteadily(new Producer(scenario.clients(), scenario.createTopic("stays", 1)));
    assertThat(count(Event.LEFT_BEHIND)).isZero();

    realm.cluster(OLD).forEach(it -> it.drive().slowDownEvenly(40));
    scenario.runFor(15_000);

    assertThat(count(Event.LEFT_BEHIND)).isPositive();
  }

  @Test
  void aNodeThatWasAwayGetsSmallPartitionsBackManyAtATime() {
    start(Layout.wide(6, 0), 600);
    scenario.clients().partitions().forEach(it -> scenario.write(it, 1));
    Machine away = realm.cluster(OLD).getLast();
    away.kill();
    scenario.runFor(10_000);
    assertThat(count(it -> Routes.names(it, away.id()))).isZero();

    wires.drop((_, _, it) -> it.hasHistoryHeld() && PartitionId.unpack(it.getPartition()).isData());
    away.start();
    scenario.runFor(9_000);

    assertThat(count(Route::getUnreleased)).isGreaterThan(150);
  }

  private Machine fillLoop(Machine machine) {
    keepWorking(machine, () -> 35, 1);
    scenario.runFor(10_000);
    return machine;
  }

  /** No leader of the source hears that the node has caught up. */
  private void keepBehind(Machine target) {
    wires.drop(
        (from, _, message) ->
            from == target.id()
                && message.hasAck()
                && PartitionId.unpack(message.getPartition()).isData());
  }

  private long count(Predicate<Route> such) {
    return scenario.clients().partitions().stream().map(scenario::route).filter(such).count();
  }
}
