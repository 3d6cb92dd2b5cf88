package dev.baton.core.leg;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the journal, and so the time that recovery takes. It writes every replica afresh, waits
 * until those records and the store are durable, and lets go of all that came before. As idle
 * partitions are rewritten too, none pins an old file.
 */
public final class Checkpointer {
  private static final int PARTITIONS_PER_TURN = 32;
  private static final long BYTES_PER_TURN = 4 << 20;

  /** Keeps checkpoints to a small share of the journal where the state is large. */
  private static final int MIN_JOURNAL_PER_STATE = 4;

  private record Waiter(long position, Runnable done) {}

  /** What a checkpoint has written, and how much of it is uncommitted entries. */
  private static final class Written {
    long bytes;
    long tailBytes;

    /** Uncommitted entries are a passing burst, but cannot commit while they hold back answers. */
    long journalBytesNeeded() {
      return Math.max((bytes - tailBytes) * MIN_JOURNAL_PER_STATE, bytes + bytes / 4);
    }
  }

  private final Host host;
  private final Replicas replicas;
  private final long intervalBytes;
  private final Deque<Waiter> waiters = new ArrayDeque<>(0);
  private Runnable onStart = () -> {};
  private boolean running;

  /** How long the latest checkpoint has let the journal grow. */
  private long allowedBytes;

  public Checkpointer(Host host, Replicas replicas, long intervalBytes) {
    this.host = host;
    this.replicas = replicas;
    this.intervalBytes = intervalBytes;
  }

  /** The action writes afresh what the journal holds besides replicas. */
  public void start(Runnable action) {
    onStart = action;
    allow(intervalBytes);
  }

  /** Runs the action once no restart would replay any record that has been appended so far. */
  public void forgetAll(Runnable done) {
    waiters.add(new Waiter(host.journal().position(), done));
    host.scheduler().soon(this::checkpoint);
  }

  private void allow(long bytes) {
    allowedBytes = bytes;
    host.journal().whenLongerThan(bytes, this::checkpoint);
  }

  private void checkpoint() {
    if (!running) {
      running = true;
      long start = host.journal().position();
      host.journal().appendCheckpoint(onStart);
      writeSome(replicas.partitions().iterator(), start, new Written());
    }
  }

  private void writeSome(Iterator<PartitionId> partitions, long start, Written written) {
    long before = host.journal().position();
    host.journal()
        .appendCheckpoint(
            () -> {
              for (int i = 0;
                  i < PARTITIONS_PER_TURN && partitions.hasNext() && !isTurnFull(before);
                  i++) {
                PartitionId partition = partitions.next();
                replicas.checkpoint(partition);
                written.tailBytes += tailBytes(replicas.get(partition));
              }
            });
    written.bytes += host.journal().position() - before;
    long bytes = Math.max(intervalBytes, written.journalBytesNeeded());
    allow(Math.max(bytes, allowedBytes));
    if (partitions.hasNext() && isTurnFull(before)) {
      // It lies in the heap until it is written. Durable actions may be waiting for this
      // checkpoint,
      // so the wait is that of a discard.
      host.journal()
          .discardBefore(
              host.journal().startPosition(), () -> writeSome(partitions, start, written));
    } else if (partitions.hasNext()) {
      host.scheduler().after(1, () -> writeSome(partitions, start, written));
    } else {
      host.store().flush(() -> host.journal().discardBefore(start, () -> finish(start, bytes)));
    }
  }

  private boolean isTurnFull(long turnStart) {
    return host.journal().position() - turnStart >= BYTES_PER_TURN;
  }

  private static long tailBytes(@Nullable Replica replica) {
    if (replica == null) {
      return 0;
    }
    Log log = replica.persistent().log();
    return log.bytes(replica.persistent().commitIndex(), log.lastIndex());
  }

  private void finish(long start, long bytes) {
    running = false;
    allow(bytes);
    host.observer().on(Observer.Event.CHECKPOINTED, PartitionId.control(host.cluster()));
    while (!waiters.isEmpty() && waiters.getFirst().position() <= start) {
      waiters.removeFirst().done().run();
    }
    if (!waiters.isEmpty()) {
      checkpoint();
    }
  }
}
