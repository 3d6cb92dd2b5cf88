package dev.baton.storage.store;

import dev.baton.storage.host.Workers;
import dev.baton.storage.run.RecordFiles;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers calls to check the files' layout into rounds, as a move or an inspection asks once for
 * each partition. A round ends when all that it found damaged has been written anew.
 */
final class LayoutChecks {
  private final RecordFiles files;
  private final Workers workers;
  private final long gapMs;
  private final Runnable tidy;
  private List<Runnable> nextRound = new ArrayList<>();
  private Workers.Task others = () -> {};
  private boolean busy;

  LayoutChecks(RecordFiles files, Workers workers, long gapMs, Runnable tidy) {
    this.files = files;
    this.workers = workers;
    this.gapMs = gapMs;
    this.tidy = tidy;
  }

  void include(Workers.Task check) {
    others = check;
  }

  void request(Runnable done) {
    nextRound.add(done);
    if (!busy) {
      beginRound();
    }
  }

  private void beginRound() {
    busy = !nextRound.isEmpty();
    if (busy) {
      List<Runnable> round = nextRound;
      nextRound = new ArrayList<>();
      Workers.Task check = others;
      workers.onReader(
          () -> {
            check.run();
            files.checkLayout();
            workers.onLoop(() -> endOnceSound(round));
          });
    }
  }

  private void endOnceSound(List<Runnable> round) {
    if (files.hasDamagedLayout()) {
      tidy.run();
      workers.onLoopAfter(gapMs, () -> endOnceSound(round));
    } else {
      round.forEach(Runnable::run);
      workers.onLoopAfter(gapMs, this::beginRound);
    }
  }
}
