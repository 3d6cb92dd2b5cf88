package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Batch;
import dev.baton.core.state.DataContent;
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
  private static final int READS_AT_ONCE = 4;
  private static final long RETRY_MS = 500;

  /** Work that takes one slot until it calls {@link #next}. */
  private record Job(Replica replica, int skip, Runnable done) {}

  private final Host host;
  private final HistoryPeers peers;
  private final LongSupplier moveBytesPerSecond;

  /** History that has too few copies goes first, and is not throttled. */
  private final Deque<Job> repairs = new ArrayDeque<>();

  private final Deque<Job> moves = new ArrayDeque<>();
  private int reading;
  private double nextMoveReadMs;
  private boolean wakeDue;

  Copier(Host host, HistoryPeers peers, LongSupplier moveBytesPerSecond) {
    this.host = host;
    this.peers = peers;
    this.moveBytesPerSecond = moveBytesPerSecond;
  }

  /** The first retained offset that the store lacks, or the end offset. */
  long firstMissing(Replica replica) {
    DataContent data = replica.state().data();
    return Math.min(host.store().firstMissing(replica.id(), data.retainedFrom()), data.endOffset());
  }

  boolean hasHole(Replica replica) {
    return replica.id().isData() && firstMissing(replica) < replica.state().data().endOffset();
  }

  /** Runs {@code done} when the holes are filled, or after a pause if no holder could help. */
  void copy(Replica replica, int skip, Runnable done) {
    queueOf(replica).addLast(new Job(replica, skip, done));
    next();
  }

  private Deque<Job> queueOf(Replica replica) {
    boolean fromOtherCluster =
        replica.route().getFormerList().stream()
            .anyMatch(s -> !s.getCluster().equals(host.cluster()));
    return fromOtherCluster ? moves : repairs;
  }

  private void next() {
    while (reading < READS_AT_ONCE) {
      Job job = repairs.isEmpty() && mayReadForMove() ? moves.poll() : repairs.poll();
      if (job == null) {
        return;
      }
      if (job.replica().mayTakePart() && hasHole(job.replica())) {
        reading++;
        peers.fetch(
            job.replica(),
            firstMissing(job.replica()),
            READ_BYTES,
            job.skip(),
            batches -> store(job, batches));
      } else {
        host.scheduler().soon(job.done());
      }
    }
  }

  private boolean mayReadForMove() {
    long waitMs = (long) nextMoveReadMs - host.scheduler().nowMs();
    if (waitMs > 0 && !moves.isEmpty() && !wakeDue) {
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

  private void store(Job job, List<Batch> batches) {
    Replica replica = job.replica();
    long bytes = 0;
    for (Batch batch : batches) {
      if (!replica.isDropped() && batch.getBaseOffset() >= replica.state().data().retainedFrom()) {
        host.store().add(replica.id(), batch);
      }
      bytes += batch.getPayload().size();
    }
    Deque<Job> queue = queueOf(replica);
    long bytesPerSecond = moveBytesPerSecond.getAsLong();
    if (queue.equals(moves) && bytesPerSecond > 0) {
      nextMoveReadMs =
          Math.max(nextMoveReadMs, (double) host.scheduler().nowMs())
              + bytes * 1000.0 / bytesPerSecond;
    }
    // The journal answers late while the store is behind, which keeps the copy from outrunning it.
    host.journal()
        .whenDurable(
            () -> {
              reading--;
              if (batches.isEmpty()) {
                host.scheduler().after(RETRY_MS, job.done());
              } else {
                host.observer().on(Observer.Event.HISTORY_COPIED, replica.id());
                // Finishing one partition before starting another releases the source sooner.
                queue.addFirst(job);
              }
              next();
            });
  }
}
