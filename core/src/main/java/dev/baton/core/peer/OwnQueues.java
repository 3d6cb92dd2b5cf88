package dev.baton.core.peer;

import dev.baton.core.model.Room;
import dev.baton.core.port.Journal;
import dev.baton.core.port.RecordStore;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Queues;

/**
 * Measures the queues in front of this node's resources, and publishes them as its {@link Room}.
 */
public final class OwnQueues {
  /** Longer than a storm of reconnects, or a store's write of its buffer. */
  private static final double USUAL_OVER_MS = 3_000;

  private static final long SYNC_LIMIT_MS = 25;

  private static final long SYNC_SLICE_MS = 100;

  /**
   * Syncs are late while a store writes its buffer, whatever the rate at which that was filled. So
   * it is their share of the time that tells how full the disk is.
   */
  private static final double LATE_LIMIT = 0.6;

  /** What one late sync leaves of that share after a few seconds. */
  private static final double LATELY_SHARE = 0.01;

  /** Any backlog is beyond normal work, and a little more of it slows live writes. */
  private static final double BACKLOG_LIMIT = 0.05;

  /**
   * A store that always writes falls behind. Its share of the time shows a disk that fills up long
   * before a backlog does, whoever fills it.
   */
  private static final double WRITING_LIMIT = 0.85;

  /** A store fills its buffer and writes it about once in this time, at a load that matters. */
  private static final double WRITING_OVER_MS = 4_000;

  /** The journal of a node with no producers still grows in some samples. */
  private static final double IDLE_SHARE = 0.25;

  private final NodeDirectory directory;
  private final Scheduler scheduler;
  private final Journal journal;
  private final RecordStore store;
  private final QueueDelay syncs = new QueueDelay(SYNC_SLICE_MS, SYNC_LIMIT_MS);
  private long sampledAtMs;
  private long journalPosition;
  private double liveShare;
  private double writingShare;
  private double lateShare;
  private double usualLoop;
  private double usualDisk;
  private double usualLink;

  public OwnQueues(
      NodeDirectory directory, Scheduler scheduler, Journal journal, RecordStore store) {
    this.directory = directory;
    this.scheduler = scheduler;
    this.journal = journal;
    this.store = store;
    sampledAtMs = scheduler.nowMs();
    journalPosition = journal.position();
  }

  /** To be called several times a second, when the node's state has a fresh time of a sync. */
  public void sample() {
    long nowMs = scheduler.nowMs();
    NodeState state = directory.nodeState();
    boolean hasGrown = journal.position() != journalPosition;
    journalPosition = journal.position();
    liveShare += weight(nowMs, WRITING_OVER_MS) * ((hasGrown ? 1 : 0) - liveShare);
    int loop = Room.loopPercent(state);
    int disk = diskPercent(state, nowMs);
    int link = linkPercent(nowMs);
    double weight = weight(nowMs, USUAL_OVER_MS);
    sampledAtMs = nowMs;
    // One long stall says no more of the usual room than a short queue does.
    usualLoop += weight * (Math.min(loop, 200) - usualLoop);
    usualDisk += weight * (Math.min(disk, 200) - usualDisk);
    usualLink += weight * (Math.min(link, 200) - usualLink);
    directory.setNodeState(
        state.toBuilder()
            .setQueues(queues(loop, disk, link).setIdle(isIdle()))
            .setUsualQueues(queues((int) usualLoop, (int) usualDisk, (int) usualLink)));
  }

  private int diskPercent(NodeState state, long nowMs) {
    // The loop times a sync, which adds up to two of its turns. It is late by half a turn.
    int loopPercent = 100 * 4 * state.getLagMs() / (int) SYNC_LIMIT_MS;
    syncs.add(state.getSyncMs(), nowMs);
    // With no live writes, nothing waits for a store that is always busy.
    boolean competes = store.isWriting() && !isIdle();
    writingShare += weight(nowMs, WRITING_OVER_MS) * ((competes ? 1 : 0) - writingShare);
    boolean isLate = syncs.percent() - loopPercent >= 100;
    lateShare += weight(nowMs, WRITING_OVER_MS) * ((isLate ? 1 : 0) - lateShare);
    store.setSyncsLate(lateShare > LATELY_SHARE && !isIdle());
    double busy = Math.max(writingShare / WRITING_LIMIT, lateShare / LATE_LIMIT);
    return (int) (100 * Math.max(busy, journal.backlog() / BACKLOG_LIMIT));
  }

  private boolean isIdle() {
    return liveShare < IDLE_SHARE;
  }

  /** That of the latest sample in a moving average. */
  private double weight(long nowMs, double overMs) {
    return 1 - overMs / (overMs + (double) (nowMs - sampledAtMs));
  }

  /** The queue that the ways to all peers have in common. A single one may be the peer's. */
  private int linkPercent(long nowMs) {
    int least = Integer.MAX_VALUE;
    int links = 0;
    for (Link link : directory.links()) {
      if (link.up && link.delay.isFresh(nowMs) && directory.isInOwnCluster(link)) {
        least = Math.min(least, link.delay.percent() - LinkDelay.percentOfLoop(link.nodeState));
        links++;
      }
    }
    return links > 1 ? Math.max(0, least - LinkDelay.percentOfLoop(directory.nodeState())) : 0;
  }

  private static Queues.Builder queues(int loop, int disk, int link) {
    return Queues.newBuilder().setLoopPercent(loop).setDiskPercent(disk).setLinkPercent(link);
  }
}
