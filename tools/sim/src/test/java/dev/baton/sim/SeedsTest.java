package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sim.Simulation.Outcome;
import dev.baton.sim.world.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SeedsTest {
  @Test
  void theQuickSetKeepsEveryPromiseAndReachesTheMainSteps() {
    // Twelve of these seeds run transactions, which leaves a hundred for the other invariants.
    var outcomes = new ArrayList<>(run(1, 112));
    // One seed in forty finds damage, so any change of timing could leave a hundred without.
    while (outcomes.size() < 300
        && outcomes.stream().noneMatch(it -> it.counts().containsKey("DAMAGE_FOUND"))) {
      outcomes.addAll(run(outcomes.size() + 1, outcomes.size() + 20));
    }

    assertThat(outcomes)
        .filteredOn(outcome -> outcome.violation() != null)
        .map(outcome -> "scripts/simulate --seed " + outcome.seed() + ": " + outcome.violation())
        .isEmpty();
    assertThat(outcomes)
        .flatMap(outcome -> outcome.counts().keySet())
        .contains(
            "ELECTED",
            "ELECTED_BY_ALL_MEMBERS",
            "SEALED",
            "RENEWED",
            "RELEASED",
            "TAIL_REPLACED",
            "SNAPSHOT_INSTALLED",
            "RELAY_BRANCHED",
            "RELAY_BYPASSED",
            "HISTORY_COPIED",
            "CHECKPOINTED",
            "DELIVERED",
            "DIGEST_MISMATCH",
            "DAMAGE_FOUND",
            "SCRUBBED",
            "REFUSED_FOR_DISK",
            "REBALANCED",
            "client: batches found by time",
            "client: commits acknowledged",
            "client: aborted records dropped",
            "client: deletions among transactions",
            "transaction: offsets committed",
            "transaction: ABORT by timeout or fence",
            "COORDINATOR_ASKED",
            "operator: retire",
            "run: disks go back to backups",
            "run: a cluster is abandoned");
  }

  /** A former relay's last report once hid a planned member's progress, so control never sealed. */
  @Test
  void controlGrowsOntoANodeThatWasFedThroughAnother() {
    assertThat(Simulation.run(1_390_477, null).violation()).isNull();
  }

  /** The best copy follows a leader that has no quorum, so its tail never commits. */
  @Test
  void aRecoveryGoesOnFromAFollowerOfAFencedLeg() {
    assertThat(Simulation.run(3_381_038, null).violation()).isNull();
  }

  @Test
  void aRecoveryWaitsWhileNoNodeCanTakeAPartition() {
    assertThat(Simulation.run(4_261_185, null).violation()).isNull();
  }

  @Test
  void aSeedAlwaysGivesTheSameRunWhetherOrNotItIsLogged() {
    for (long seed = 1; seed <= 3; seed++) {
      List<String> lines = new ArrayList<>();
      Outcome logged =
          Simulation.run(
              seed, new Trace.Log(lines::add, Set.of(1), Set.of("topic16-0"), true, false));
      Outcome silent = Simulation.run(seed, null);

      assertThat(lines).anyMatch(line -> line.contains("heal"));
      assertThat(silent.traceHash()).isEqualTo(logged.traceHash());
      assertThat(silent.counts()).isEqualTo(logged.counts());
      assertThat(Simulation.run(seed + 100, null).traceHash()).isNotEqualTo(silent.traceHash());
    }
  }

  @Test
  void aRunThroughTheKafkaPortsRepeatsToo() {
    Outcome first = Simulation.run(1, Simulation.Kind.TRANSACTIONS, null);

    assertThat(Simulation.run(1, Simulation.Kind.TRANSACTIONS, null)).isEqualTo(first);
  }

  @Test
  void transactionsMeetALoss() {
    assertThat(Simulation.run(1, Simulation.Kind.TORN, null).violation()).isNull();
  }

  private static List<Outcome> run(long firstSeed, long lastSeed) {
    return LongStream.rangeClosed(firstSeed, lastSeed)
        .parallel()
        .mapToObj(seed -> Simulation.run(seed, null))
        .toList();
  }
}
