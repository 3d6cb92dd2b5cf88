package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a consumer is told when it validates its position. */
class LeaderEpochStoriesTest extends Stories {
  @ParameterizedTest
  @EnumSource
  void anEpochEndsWhereTheNextOnesRecordsBegin(Change change) {
    start(3, 3);
    scenario.write(partition, 3);
    changeLeader(change);
    scenario.write(partition, 3);
    scenario.runFor(10_000);

    List<Batch> batches = scenario.readAll(partition);
    Batch last = batches.getLast();
    assertThat(endOf(0).getEpochEndOffset()).isEqualTo(batches.get(3).getBaseOffset());
    assertThat(endOf(last.getLeaderEpoch()).getEpochEndOffset())
        .isEqualTo(last.getBaseOffset() + last.getCount());
    assertThat(route().hasRestart()).isFalse();
  }

  @Test
  void afterARestoreEveryForgottenEpochEndsWhereTheSnapshotsDid() {
    start(3, 0);
    scenario.write(partition, 3);
    scenario.runFor(1_000);
    long savedEnd = endOf(0).getEpochEndOffset();
    var snapshots = realm.machines().stream().map(it -> it.drive().backup()).toList();
    for (int i = 0; i < 4; i++) {
      depose(Machine::kill).start();
      scenario.runFor(5_000);
      scenario.write(partition, 3);
    }
    int lostEpoch = route().getLeaderEpoch();

    realm.machines().forEach(Machine::powerOff);
    scenario.checks().witnesses().forEach(realm::removeWitness);
    for (int i = 0; i < snapshots.size(); i++) {
      realm.machines().get(i).restore(snapshots.get(i));
    }
    realm.heal();
    scenario.runFor(10_000);

    assertThat(route().getRestart().getLeaderEpoch()).isGreaterThan(lostEpoch);
    for (int epoch = 0; epoch <= lostEpoch; epoch++) {
      assertThat(endOf(epoch).getEpochEndOffset()).isEqualTo(savedEnd);
      assertThat(endOf(epoch).getEndedEpoch()).isZero();
    }
  }

  @Test
  void afterALossOfPowerNoPositionIsPastItsEpochsEnd() {
    start(3, 0);
    scenario.write(partition, 3);
    realm.machines().forEach(Machine::powerOff);
    realm.heal();
    scenario.write(partition, 3);

    for (Batch batch : scenario.readAll(partition)) {
      assertThat(endOf(batch.getLeaderEpoch()).getEpochEndOffset())
          .isGreaterThanOrEqualTo(batch.getBaseOffset() + batch.getCount());
    }
    assertThat(route().hasRestart()).isTrue();
  }

  @Test
  void belowLevel6NothingIsLoggedThatTheLastReleaseWouldFoldDifferently() {
    start(Layout.of(3, 0), 1, it -> it.foundAt(FeatureLevel.CLUSTER_LEASES));
    scenario.write(partition, 3);
    realm.machines().forEach(Machine::powerOff);
    realm.heal();
    scenario.write(partition, 3);

    assertThat(route().hasRestart()).isFalse();
    assertThat(endOf(0).getEpochEndOffset()).isEqualTo(endOf(0).getOffset());
  }

  private Reply endOf(int epoch) {
    var question =
        Request.newBuilder().setBarrier(Request.Barrier.newBuilder().setEndOfEpoch(epoch)).build();
    return scenario.<Reply>insist(
        "the epoch's end",
        (via, next) ->
            via.ask(
                "end of epoch " + epoch,
                (server, done) -> server.broker().call(partition, question, done),
                _ -> {},
                next),
        Replies::isOk);
  }
}
