package dev.baton.sim.wide;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WideRunTest {
  /**
   * More partitions than fit in one slice of the controller's round, and more nodes than a crowd.
   */
  @Test
  void anOrdinaryNodeWatchesFewOthersAndEverythingMovesAndFailsOver() {
    var run = new WideRun(1, 24, 36, _ -> {});
    run.create(720);

    WideRun.Loads idle = run.idle();
    assertThat(idle.ordinary().linksAwake()).isBetween(1.0, 8.0);
    assertThat(idle.controller().linksAwake()).isEqualTo(59);
    assertThat(idle.ordinary().envelopes()).isLessThan(idle.controller().envelopes() / 4);

    assertThat(run.loseRelay().snapshots()).isZero();
    // The relay that has restarted greets every node, which is no part of the move.
    assertThat(run.idle().ordinary().linksAwake()).isBetween(1.0, 8.0);
    WideRun.Loads moving = run.move(400);
    assertThat(moving.ordinary().strayLinks()).isZero();
    assertThat(moving.ordinary().linksAwake())
        .as("the source, and its idle links")
        .isLessThan(24 + 8);
    Gauges.Load moved = run.idle().ordinary();
    long peers = run.medianPeers();
    assertThat(peers).isBetween(2L, 8L);
    assertThat(moved.linksAwake() - peers).as("links to other nodes").isBetween(0.0, 4.0);
    assertThat(run.failNodes()).as("simulated ms without a leader").isBetween(1L, 1_000L);
    run.check();
  }

  /** With many partitions, each node takes some from nearly every node of the source. */
  @Test
  void aNodeWatchesOnlyThatPartOfTheSourceFromWhichItTakesPartitions() {
    var run = new WideRun(1, 24, 36, _ -> {});
    run.create(36);
    run.idle();

    assertThat(run.move(400).ordinary().strayLinks()).isZero();
  }
}
