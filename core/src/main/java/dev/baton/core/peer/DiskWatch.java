package dev.baton.core.peer;

import dev.baton.core.port.Journal;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;

/**
 * Takes a node off its links while its journal is stuck. Such a node would go on answering
 * heartbeats, and its peers would wait for it for ever instead of going on without it.
 */
public final class DiskWatch {
  private static final long CHECK_MS = 500;
  private static final int CHECKS_UNTIL_STALLED = 6;

  private final Scheduler scheduler;
  private final Journal journal;
  private final Peers peers;
  private final Observer observer;

  /** Counted in checks rather than time, so that a paused process does not blame its disk. */
  private int checksWaited;

  public DiskWatch(Scheduler scheduler, Journal journal, Peers peers, Observer observer) {
    this.scheduler = scheduler;
    this.journal = journal;
    this.peers = peers;
    this.observer = observer;
  }

  public void start() {
    if (checksWaited++ == 0) {
      journal.whenDurable(this::onAnswered);
    } else if (checksWaited == CHECKS_UNTIL_STALLED + 1) {
      observer.warn("the disk has stalled, so this node stands aside until it answers");
      peers.setAside(true);
    }
    scheduler.after(CHECK_MS, this::start);
  }

  private void onAnswered() {
    checksWaited = 0;
    peers.setAside(false);
  }
}
