package dev.baton.core.leg;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/**
 * Bounds the journal, and so the time that recovery takes. It writes every replica afresh, waits
 * until those records and the store are durable, and lets go of all that came before. As idle
 * partitions are rewritten too, none pins an old file.
 */
public final class Checkpointer {
  private static final long CHECK_INTERVAL_MS = 250;
  private static final int PARTITIONS_PER_TURN = 32;

  /** Keeps checkpoints to a small share of the journal where the state is large. */
  private static final int MIN_JOURNAL_PER_STATE = 4;

  private record Waiter(long position, Runnable done) {}

  private final Host host;
  private final Replicas replicas;
  private final long intervalBytes;
  private final Deque<Waiter> waiters = new ArrayDeque<>(0);
  private long lastStart;
  private long lastSize;

  public Checkpointer(Host host, Replicas replicas, long intervalBytes) {
    this.host = host;
    this.replicas = replicas;
    this.intervalBytes = intervalBytes;
  }

  public void start() {
    lastStart = host.journal().startPosition();
    checkLater();
  }

  /** Runs the action once no restart would replay any record that has been appended so far. */
  public void forgetAll(Runnable done) {
    waiters.add(new Waiter(host.journal().position(), done));
  }

  private void checkLater() {
    host.scheduler().after(CHECK_INTERVAL_MS, this::checkpointIfDue);
  }

  private void checkpointIfDue() {
    while (!waiters.isEmpty() && waiters.getFirst().position() <= host.journal().startPosition()) {
      waiters.removeFirst().done().run();
    }
    long position = host.journal().position();
    boolean wanted = !waiters.isEmpty() && waiters.getLast().position() > lastStart;
    if (!wanted
        && position - lastStart < Math.max(intervalBytes, lastSize * MIN_JOURNAL_PER_STATE)) {
      checkLater();
      return;
    }
    lastStart = position;
    lastSize = 0;
    writeSome(replicas.partitions().iterator());
  }

  private void writeSome(Iterator<PartitionId> partitions) {
    long before = host.journal().position();
    for (int i = 0; i < PARTITIONS_PER_TURN && partitions.hasNext(); i++) {
      replicas.checkpoint(partitions.next());
    }
    lastSize += host.journal().position() - before;
    if (partitions.hasNext()) {
      host.scheduler().after(1, () -> writeSome(partitions));
    } else {
      host.store().flush(() -> host.journal().whenDurable(this::finish));
    }
  }

  private void finish() {
    host.journal().discardBefore(lastStart);
    host.observer().on(Observer.Event.CHECKPOINTED, PartitionId.control(host.cluster()));
    checkLater();
  }
}
