package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Batch;
import dev.baton.core.state.History;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Fills the holes in this node's store, a few partitions at a time. It keeps no progress of its
 * own: the store knows what is missing, so after a crash the copy resumes where it stopped.
 */
final class Copier {
  private static final int READ_BYTES = 1 << 20;
  private static final int READS_AT_ONCE = 8;
  private static final long RETRY_MS = 500;

  /** How much unused allowance is kept, so that a pause between reads does not lower the rate. */
  private static final long BURST_MS = 100;

  private record Job(Replica replica, int skip, Runnable done) {}

  private final Host host;
  private final HistoryPeers peers;
  private final Verifier verifier;
  private final LongSupplier pacedBytesPerSecond;

  /** History that has too few copies goes first, and is not throttled. */
  private final Deque<Job> urgent = new ArrayDeque<>();

  private final Deque<Job> paced = new ArrayDeque<>();
  private int reading;
  private double nextPacedReadMs;
  private boolean wakeDue;

  Copier(Host host, HistoryPeers peers, Verifier verifier, LongSupplier pacedBytesPerSecond) {
    this.host = host;
    this.peers = peers;
    this.verifier = verifier;
    this.pacedBytesPerSecond = pacedBytesPerSecond;
  }

  /** Runs {@code done} when the holes are filled, or after a pause if no holder could help. */
  void copy(Replica replica, int skip, Runnable done) {
    enqueue(new Job(replica, skip, done), false);
    next();
  }

  /** Scheduled messages go ahead of records, since some may soon be due. */
  private void enqueue(Job job, boolean underWay) {
    Deque<Job> queue = isUrgent(job.replica()) ? urgent : paced;
    History holed = verifier.withHole(job.replica());
    if (underWay || (holed != null && !holed.key().equals(job.replica().id()))) {
      queue.addFirst(job);
    } else {
      queue.addLast(job);
    }
  }

  /** The history is at full strength only while all its earlier holders are there. */
  private boolean isUrgent(Replica replica) {
    List<Integer> former = Routes.formerNodes(replica.route());
    return former.isEmpty() || !former.stream().allMatch(host.directory()::isUp);
  }

  private void next() {
    while (reading < READS_AT_ONCE) {
      Job job = urgent.isEmpty() && mayReadPaced() ? paced.poll() : urgent.poll();
      if (job == null) {
        return;
      }
      History holed = job.replica().mayTakePart() ? verifier.withHole(job.replica()) : null;
      if (holed == null) {
        host.scheduler().soon(job.done());
      } else {
        reading++;
        peers.fetch(
            job.replica(),
            holed.key(),
            verifier.firstMissing(holed),
            READ_BYTES,
            job.skip(),
            batches -> store(job, holed, batches));
      }
    }
  }

  private boolean mayReadPaced() {
    long waitMs = (long) nextPacedReadMs - host.scheduler().nowMs();
    if (waitMs > 0 && !paced.isEmpty() && !wakeDue) {
      wakeDue = true;
      host.scheduler()
          .after(
              waitMs,
              () -> {
                wakeDue = false;
                next();
              });
    }
    return waitMs <= 0;
  }

  private void store(Job job, History history, List<Batch> batches) {
    long bytes = 0;
    for (Batch batch : batches) {
      if (!job.replica().isDropped() && batch.getBaseOffset() >= history.retainedFrom()) {
        host.store().add(history.key(), batch);
      }
      bytes += batch.getPayload().size();
    }
    if (!isUrgent(job.replica())) {
      double earliestMs = (double) (host.scheduler().nowMs() - BURST_MS);
      nextPacedReadMs =
          Math.max(nextPacedReadMs, earliestMs) + bytes * 1000.0 / pacedBytesPerSecond.getAsLong();
    }
    host.store()
        .whenRoom(
            () -> {
              reading--;
              if (batches.isEmpty()) {
                host.scheduler().after(RETRY_MS, job.done());
              } else {
                host.observer().on(Observer.Event.HISTORY_COPIED, job.replica().id());
                // Finishing one partition before starting another releases the source sooner.
                enqueue(job, true);
              }
              next();
            });
  }
}
