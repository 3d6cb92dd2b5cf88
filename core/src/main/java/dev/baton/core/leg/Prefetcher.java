package dev.baton.core.leg;

import dev.baton.core.model.WorkingSets;
import dev.baton.core.port.BatchSink;
import dev.baton.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Finds, loads and forgets the {@link WorkingSets working sets} of one stripe's replicas. It
 * changes no outcome.
 *
 * <p>A replica has two sets. Every append and acknowledgement uses the objects of replication. Only
 * a fold, and a leader that takes a request, use those of the state.
 */
final class Prefetcher {
  /** Finding a set costs as much as several uses without it, so a quiet replica has none. */
  private static final int USES_BEFORE_FINDING = 16;

  /**
   * A set would keep objects alive that have long been replaced, so each lasts about this many
   * sweeps. They are forgotten a few at a time, as finding all again at once would delay requests.
   */
  private static final int SWEEPS_OF_A_SET = 300;

  private static final long SWEEP_MS = 200;

  private final Scheduler scheduler;
  private final Queue<Replica> oldestFirst = new ArrayDeque<>();

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
  private int loaded;

  Prefetcher(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void loadReplication(Replica replica) {
    if (replica.replicationSet.length == 0 && ++replica.usesWithoutSets >= USES_BEFORE_FINDING) {
      find(replica);
    }
    loaded = WorkingSets.load(replica.replicationSet);
  }

  void loadState(Replica replica) {
    loaded = WorkingSets.load(replica.stateSet);
  }

  /** The state, the end of the store's buffer, and the entries up to an index. */
  void loadForFold(Replica replica, long through) {
    loadState(replica);
    loaded += replica.appender == null ? 0 : replica.appender.load();
    loaded += replica.persistent().loadUnfolded(through);
  }

  /** To be called when the replica's role or state has been replaced. */
  static void forget(Replica replica) {
    replica.replicationSet = WorkingSets.NONE;
    replica.stateSet = WorkingSets.NONE;
    replica.appender = null;
    replica.usesWithoutSets = 0;
  }

  private void find(Replica replica) {
    Leadership term = replica.leadership();
    replica.stateSet = WorkingSets.of(replica.state(), term == null ? null : term.service());
    // The last one is the store's own, which the others wrap.
    for (Object part : replica.stateSet) {
      if (part instanceof BatchSink.Appender appender) {
        replica.appender = appender;
      }
    }
    replica.replicationSet =
        term == null
            ? WorkingSets.of(replica, replica.follower(), replica.election())
            : WorkingSets.of(replica, term);
    if (!replica.awaitsSweep) {
      replica.awaitsSweep = true;
      if (oldestFirst.isEmpty()) {
        scheduler.after(SWEEP_MS, this::sweep);
      }
      oldestFirst.add(replica);
    }
  }

  private void sweep() {
    for (int due = Math.ceilDiv(oldestFirst.size(), SWEEPS_OF_A_SET); due > 0; due--) {
      Replica oldest = oldestFirst.remove();
      oldest.awaitsSweep = false;
      forget(oldest);
    }
    if (!oldestFirst.isEmpty()) {
      scheduler.after(SWEEP_MS, this::sweep);
    }
  }
}
