package dev.baton.storage.store;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.host.Workers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Gathers calls to flush into rounds, which run one at a time. A round for some partitions waits
 * for a gap after the last, as a move asks for hundreds a second. One for all does not, as the
 * journal grows meanwhile.
 */
final class Flushes {
  private final Workers workers;
  private final long gapMs;
  private final Runnable onMaybeDue;
  private List<Runnable> nextRound = new ArrayList<>();
  private Set<PartitionId> nextPartitions = new HashSet<>();
  private boolean nextIsOfAll;
  private List<Runnable> runningRound = new ArrayList<>();
  private boolean running;
  private int gapsOpen;

  /** True at first, because what a killed process wrote may still be in the page cache alone. */
  private boolean addedSinceRoundOfAll = true;

  Flushes(Workers workers, long gapMs, Runnable onMaybeDue) {
    this.workers = workers;
    this.gapMs = gapMs;
    this.onMaybeDue = onMaybeDue;
  }

  void added() {
    addedSinceRoundOfAll = true;
  }

  void requestAll(Runnable done) {
    nextIsOfAll |= addedSinceRoundOfAll;
    request(List.of(), done);
  }

  void request(List<PartitionId> partitions, Runnable done) {
    if (addedSinceRoundOfAll) {
      nextPartitions.addAll(partitions);
      nextRound.add(done);
      onMaybeDue.run();
    } else if (running) {
      runningRound.add(done);
    } else {
      workers.onLoop(done);
    }
  }

  boolean isRunning() {
    return running;
  }

  boolean isRoundDue() {
    return !running && !nextRound.isEmpty() && (nextIsOfAll || gapsOpen == 0);
  }

  boolean isNextOfAll() {
    return nextIsOfAll;
  }

  /** Gives the partitions to sync, for any thread to ask. */
  Predicate<PartitionId> beginRound() {
    Predicate<PartitionId> partitions = nextIsOfAll ? _ -> true : nextPartitions::contains;
    running = true;
    addedSinceRoundOfAll &= !nextIsOfAll;
    runningRound = nextRound;
    nextRound = new ArrayList<>();
    nextPartitions = new HashSet<>();
    nextIsOfAll = false;
    return partitions;
  }

  void endRound() {
    running = false;
    gapsOpen++;
    workers.onLoopAfter(gapMs, this::endGap);
    List<Runnable> flushed = runningRound;
    runningRound = new ArrayList<>();
    flushed.forEach(Runnable::run);
    onMaybeDue.run();
  }

  private void endGap() {
    gapsOpen--;
    onMaybeDue.run();
  }
}
