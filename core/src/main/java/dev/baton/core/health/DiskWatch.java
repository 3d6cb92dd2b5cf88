package dev.baton.core.health;

import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.Sizes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Peers;
import dev.baton.core.peer.SlowNodes;
import dev.baton.core.port.Journal;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeState;
import dev.baton.core.route.DiskRollback;
import java.util.List;

/**
 * Tells a node's peers how much room its disk has and how far its journal is, and takes it off its
 * links while its journal is stuck. Such a node would go on answering heartbeats, and they would
 * wait for it for ever.
 */
public final class DiskWatch {
  private static final long CHECK_MS = 500;
  private static final int CHECKS_UNTIL_STALLED = 6;

  /**
   * A disk that still syncs gets longer, as its load would go to disks that may be as busy. This is
   * half of a client's usual timeout.
   */
  private static final int MAX_CHECKS_IN_QUEUE = 30;

  private final Scheduler scheduler;
  private final Journal journal;
  private final NodeDirectory directory;
  private final Peers peers;
  private final DiskRollback turnBack;
  private final Observer observer;

  /** Counted in checks rather than time, so that a paused process does not blame its disk. */
  private int checksWaited;

  private int checksWithoutSync;
  private long durableAtLastCheck;
  private boolean aside;

  public DiskWatch(
      Scheduler scheduler,
      Journal journal,
      NodeDirectory directory,
      Peers peers,
      DiskRollback turnBack,
      Observer observer) {
    this.directory = directory;
    this.scheduler = scheduler;
    this.journal = journal;
    this.peers = peers;
    this.turnBack = turnBack;
    this.observer = observer;
  }

  public void start() {
    turnBack.setStartPosition(journal.position());
    check();
  }

  private void check() {
    boolean hasSynced = journal.durablePosition() > durableAtLastCheck;
    durableAtLastCheck = journal.durablePosition();
    checksWithoutSync = hasSynced || checksWaited == 0 ? 1 : checksWithoutSync + 1;
    if (checksWaited++ == 0) {
      long position = journal.position();
      journal.whenDurable(() -> onAnswered(position));
    } else if ((checksWithoutSync > CHECKS_UNTIL_STALLED || checksWaited > MAX_CHECKS_IN_QUEUE)
        && !aside
        && hasStalledAlone((checksWaited - 1) * CHECK_MS)) {
      aside = true;
      observer.warn("the disk has stalled, so this node stands aside until it answers");
      peers.setAside(true);
    }
    scheduler.after(CHECK_MS, this::check);
  }

  /** Storage that many share stalls for all, and their elections would gain nothing. */
  private boolean hasStalledAlone(long stalledMs) {
    // A node that has just started has yet to time a sync.
    List<NodeState> heirs =
        directory
            .nearPeers()
            .filter(node -> !directory.isSlow(node))
            .map(directory::lastNodeState)
            .filter(heir -> heir.getStage() == NodeState.Stage.SERVING)
            .toList();
    long alike =
        heirs.stream()
            .filter(heir -> (long) SlowNodes.TIMES_THE_OTHERS * heir.getSyncMs() > stalledMs)
            .count();
    // A loop that is far behind hears as late of its syncs as of its peers' replies.
    return 2 * alike <= heirs.size() && stalledMs > 2L * directory.nodeState().getRoundTripMs();
  }

  public void setSpace(DiskSpace space) {
    NodeState before = directory.nodeState();
    boolean full = space.isFull(before.getDiskFull());
    boolean low = space.isLow(before.getDiskLow());
    directory.setNodeState(
        before.toBuilder()
            .setDiskFilling(space.isFilling())
            .setDiskLow(low)
            .setDiskFull(full)
            .setWriteShare(writeShare(space)));
    if (full != before.getDiskFull()) {
      peers.announceNodeState();
      warn(space, full ? "is full, so it stores no more records" : "has room for records again");
    } else if (low != before.getDiskLow()) {
      warn(space, low ? "is nearly full, so copies wait" : "has room for copies again");
    }
  }

  /**
   * Several leaders write here, and an entry goes to the journal, to a checkpoint or two and to the
   * store before the disk is next measured. Zero if the disk has room for whatever a heap holds.
   * Zero too once something else has taken the reserve, or this one member would make its
   * partitions refuse every batch.
   */
  private static long writeShare(DiskSpace space) {
    long share = space.freeBytes() / 16;
    boolean beyondHelp = space.freeBytes() < space.reserveBytes() / 8;
    return share > 256 << 20 || beyondHelp ? 0 : Math.max(share, 1);
  }

  private void warn(DiskSpace space, String news) {
    observer.warn(
        "the disk %s: %s of %s is free"
            .formatted(news, Sizes.text(space.freeBytes()), Sizes.text(space.totalBytes())));
  }

  private void onAnswered(long position) {
    turnBack.setDurablePosition(position);
    checksWaited = 0;
    aside = false;
    peers.setAside(false);
  }
}
