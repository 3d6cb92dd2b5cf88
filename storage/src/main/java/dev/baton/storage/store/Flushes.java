package dev.baton.storage.store;

import dev.baton.storage.host.Workers;
import java.util.ArrayList;
import java.util.List;

/** Gathers calls to flush into rounds. One round runs at a time, and a gap follows each. */
final class Flushes {
  private enum State {
    IDLE,
    RUNNING,
    IN_GAP
  }

  private final Workers workers;
  private final long gapMs;
  private final Runnable onMaybeDue;
  private List<Runnable> nextRound = new ArrayList<>();
  private List<Runnable> runningRound = new ArrayList<>();
  private State state = State.IDLE;

  /** True at first, because what a killed process wrote may still be in the page cache alone. */
  private boolean addedSinceRoundBegan = true;

  Flushes(Workers workers, long gapMs, Runnable onMaybeDue) {
    this.workers = workers;
    this.gapMs = gapMs;
    this.onMaybeDue = onMaybeDue;
  }

  void added() {
    addedSinceRoundBegan = true;
  }

  void request(Runnable done) {
    if (addedSinceRoundBegan) {
      nextRound.add(done);
      onMaybeDue.run();
    } else if (state == State.RUNNING) {
      runningRound.add(done);
    } else {
      workers.onLoop(done);
    }
  }

  boolean isRoundDue() {
    return state == State.IDLE && !nextRound.isEmpty();
  }

  void beginRound() {
    state = State.RUNNING;
    addedSinceRoundBegan = false;
    runningRound = nextRound;
    nextRound = new ArrayList<>();
  }

  void endRound() {
    state = State.IN_GAP;
    workers.onLoopAfter(gapMs, this::endGap);
    List<Runnable> flushed = runningRound;
    runningRound = new ArrayList<>();
    flushed.forEach(Runnable::run);
  }

  private void endGap() {
    state = State.IDLE;
    onMaybeDue.run();
  }
}
