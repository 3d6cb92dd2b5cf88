package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Member;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member with 20 MB of history is replaced, which is worth a wait of 20 s. */
class StandInStoriesTest extends MaintenanceStories {
  private static final int BATCHES = 40;

  private Machine away;
  private Machine standIn;

  @BeforeEach
  void replaceAMember() {
    start(Layout.roomy(6, 0), 1);
    scenario.clients().padBatches(500_000);
    scenario.write(partition, BATCHES);
    scenario.clients().padBatches(0);
    List<Machine> before = members();
    away = follower(0);
    away.kill();
    scenario.runUntil("it is replaced", () -> !members().contains(away) && route().getOpen());
    standIn = members().stream().filter(it -> !before.contains(it)).findAny().orElseThrow();
    scenario.runFor(5_000);
  }

  @Test
  void aRestartCopiesNoHistoryButWhatItMissedAndGetsItsSeatBack() {
    long end = bounds(leader()).orElseThrow().getOffset();
    scenario.write(partition, 5);
    scenario.runFor(10_000);
    assertThat(standIn.process().store().firstMissing(partition, end)).isGreaterThan(end);
    assertThat(count(Event.HISTORY_COPIED)).isZero();

    away.start();
    scenario.runUntil("it is a member again", () -> members().contains(away));
    awaitRelease();

    assertThat(count(Event.HISTORY_COPIED)).isLessThanOrEqualTo(1);
    assertThat(readFrom(away)).hasSize(BATCHES + 5);
  }

  @Test
  void theMembersReadNoOldHistoryToLetTheStandInGo() {
    List<Integer> digested = digestsOfFirstChunk();

    away.start();
    scenario.runUntil("it is a member again", () -> members().contains(away));
    awaitRelease();

    assertThat(digested).isEmpty();
  }

  @Test
  void aMemberThatHasLostOldRecordsChecksWhatItCopies() {
    List<Integer> digested = digestsOfFirstChunk();

    away.start();
    scenario.runUntil("it serves", () -> away.process().isServing());
    away.process().run(() -> away.process().store().remove(partition, 0, Long.MAX_VALUE));
    scenario.runUntil("it is a member again", () -> members().contains(away));
    awaitRelease();

    assertThat(digested).containsOnly(away.id());
  }

  @Test
  void theCopyBeginsIfItStaysAway() {
    scenario.runFor(12_000);
    assertThat(count(Event.HISTORY_COPIED)).isZero();

    awaitRelease();
    assertThat(Routes.formerNodes(route())).isEmpty();
  }

  @Test
  void itBeginsAtOnceIfAnotherMemberGoesDown() {
    expectACopyAfter(Machine::kill);
  }

  @Test
  void itBeginsAtOnceIfAnotherMemberComesBackEmpty() {
    expectACopyAfter(
        member -> {
          member.wipe();
          member.start();
        });
  }

  @Test
  void itBeginsAtOnceIfAnotherMemberIsDrained() {
    expectACopyAfter(this::drain);
  }

  @Test
  void itBeginsAtOnceIfTheNodeIsDecommissioned() {
    expectACopyAfter(
        _ -> order((core, done) -> core.beginDecommission(ids(away), List.of(), done)));
  }

  /** The nodes that check it from now on. */
  private List<Integer> digestsOfFirstChunk() {
    var nodes = new ArrayList<Integer>();
    realm.addWitness(
        new Witness() {
          @Override
          public void digesting(Member by, PartitionId key, long fromOffset) {
            if (key.equals(partition) && fromOffset == 0) {
              nodes.add(by.getNode());
            }
          }
        });
    return nodes;
  }

  private void expectACopyAfter(Consumer<Machine> trouble) {
    assertThat(standIn.process().store().firstMissing(partition, 0)).isZero();

    trouble.accept(follower(0).equals(standIn) ? follower(1) : follower(0));
    scenario.runFor(2_500);

    assertThat(standIn.process().store().firstMissing(partition, 0)).isPositive();
  }
}
