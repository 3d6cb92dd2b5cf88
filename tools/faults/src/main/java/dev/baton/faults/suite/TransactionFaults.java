package dev.baton.faults.suite;

import dev.baton.faults.pipeline.Pipeline;
import dev.baton.faults.rig.Broken;
import dev.baton.faults.rig.Realm;
import dev.baton.faults.trial.Setup;
import dev.baton.faults.trial.Trial;
import java.time.Duration;
import java.util.List;

/** Scenarios in which a transactional {@link Pipeline} runs beside the bench's load. */
final class TransactionFaults {
  private static final int HANDOFFS_PER_SECOND = 10;

  /** Long enough for every client to have followed. */
  private static final Duration STAY = Duration.ofSeconds(10);

  private TransactionFaults() {}

  static Scenario plannedMove() {
    return new Scenario(
        "transactions-move",
        "a transactional pipeline with zombies, moved and moved back: no other transaction may fail",
        Setup.SMALL,
        trial -> besidePipeline(trial, TransactionFaults::moveAndReturn, /* mayFail= */ false));
  }

  /** The same scenario, in which each transfer of the pipeline must be counted once as well. */
  static Scenario withPipeline(Scenario faults) {
    return new Scenario(
        faults.name(),
        faults.summary(),
        faults.setup(),
        trial -> besidePipeline(trial, faults.script(), /* mayFail= */ true));
  }

  private static void moveAndReturn(Trial trial) throws Exception {
    for (String from : List.of(Realm.OLD, Realm.NEW)) {
      trial.moveFrom(from, HANDOFFS_PER_SECOND, 0);
      trial.settle();
      trial.watch.sleep(STAY);
    }
  }

  private static void besidePipeline(Trial trial, Trial.Script script, boolean mayFail)
      throws Exception {
    try (var pipeline = new Pipeline(Realm.bootstrap(trial.realm.cluster(Realm.OLD)))) {
      pipeline.awaitWarm();
      script.play(trial);
      trial.heal();
      trial.settle();
      trial.log.note("the pipeline has " + pipeline.finish());
      List<String> errors = pipeline.errors();
      errors.forEach(error -> trial.log.note("a processor failed: " + error));
      if (!mayFail && !errors.isEmpty()) {
        throw new Broken("a planned move failed " + errors.size() + " transactions");
      }
    }
  }
}
