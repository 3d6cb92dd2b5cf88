package dev.baton.sim.hardware;

import dev.baton.sim.world.Timeline;

/**
 * What a node has lately been given to store. A write to its disk mixes many partitions, and is put
 * down to purposes in these proportions.
 */
final class Intake {
  private static final long HALF_LIFE_MS = 1_000;

  private final Timeline timeline;
  private Amounts journal = new Amounts();
  private Amounts store = new Amounts();
  private long halvedAtMs;

  Intake(Timeline timeline) {
    this.timeline = timeline;
  }

  void add(Purpose purpose, long bytes) {
    if (timeline.nowMs() - halvedAtMs >= HALF_LIFE_MS) {
      halvedAtMs = timeline.nowMs();
      journal = halved(journal);
      store = halved(store);
    }
    store.add(purpose, (double) bytes);
    if (purpose != Purpose.COPIES) {
      journal.add(purpose, (double) bytes);
    }
  }

  Amounts ofJournal() {
    return journal;
  }

  Amounts ofStore() {
    return store;
  }

  private static Amounts halved(Amounts amounts) {
    var half = new Amounts();
    half.add(amounts, amounts.total() / 2);
    return half;
  }
}
