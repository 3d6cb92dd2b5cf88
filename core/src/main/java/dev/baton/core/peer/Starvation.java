package dev.baton.core.peer;

import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Suspect;

/**
 * Whether this node gets so little CPU that its clients are better off without it. At a twentieth
 * of a core, handing over and answering each client takes seconds, above all in code that has never
 * run. Closing their connections takes a few milliseconds, so that comes first.
 */
public final class Starvation {
  private static final int LAG_MS = 30;

  /** A late loop that gets more than this is busy, and still serves its clients. */
  private static final int CPU_PERCENT = 20;

  /** Takes about four long pauses running, where a collector or a busy host makes one or two. */
  private static final int LASTING_LAG_MS = 65;

  private static final int DIRE_CPU_PERCENT = 10;

  // A loop that has a core to itself is this late only when it is far busier.
  private static final int NOTICEABLE_LAG_MS = 10;
  private static final int MODEST_CPU_PERCENT = 35;

  /** Long enough for its peers to depose it, and for its clients to hear of that. */
  private static final long AFTER_ACCUSATION_MS = 3_000;

  private final int self;
  private final Scheduler scheduler;
  private final Crowding crowding = new Crowding();
  private Runnable listener = () -> {};
  private boolean behind;
  private long untilMs;

  Starvation(int self, Scheduler scheduler) {
    this.self = self;
    this.scheduler = scheduler;
  }

  public boolean isOn() {
    return behind || scheduler.nowMs() < untilMs;
  }

  /** The one listener is called inside the core's own work, and must not call back into it. */
  public void onStart(Runnable listener) {
    this.listener = listener;
  }

  public Crowding crowding() {
    return crowding;
  }

  public static boolean isShortOfCpu(NodeState node) {
    return node.getLagMs() >= LAG_MS && node.getBusyPercent() < CPU_PERCENT;
  }

  /** The least sign of a shortage, which says little unless many nodes show it. */
  static boolean waitsForCpu(NodeState node) {
    return node.getLagMs() >= NOTICEABLE_LAG_MS && node.getBusyPercent() < MODEST_CPU_PERCENT;
  }

  public static boolean isLasting(NodeState node) {
    return node.getLagMs() >= LASTING_LAG_MS;
  }

  /**
   * If that lasts, the node does not wait for accusations, which lie behind all that it has to
   * read.
   */
  public static boolean isDire(NodeState node) {
    return isShortOfCpu(node) && node.getBusyPercent() < DIRE_CPU_PERCENT;
  }

  /** If a peer is as short of CPU, clients have nowhere better to go. */
  public static boolean isFarShorterOfCpu(NodeState own, NodeState peer) {
    return isShortOfCpu(own) && own.getLagMs() > 2 * peer.getLagMs();
  }

  void onAccusations(NodeState own, NodeState before, NodeState after) {
    if (isFarShorterOfCpu(own, after) && names(after) && !names(before)) {
      begin();
    }
  }

  void begin() {
    if (crowding.isOn()) {
      return;
    }
    boolean wasOn = isOn();
    untilMs = scheduler.nowMs() + AFTER_ACCUSATION_MS;
    tellUnless(wasOn);
  }

  /** A node that is far behind all its peers may take many seconds to read their accusations. */
  public void setBehind(boolean behind) {
    boolean wasOn = isOn();
    this.behind = behind && !crowding.isOn();
    tellUnless(wasOn);
  }

  private void tellUnless(boolean wasOn) {
    if (isOn() && !wasOn) {
      listener.run();
    }
  }

  private boolean names(NodeState peer) {
    for (Suspect accusation : peer.getSuspectsList()) {
      if (accusation.getNode() == self) {
        return true;
      }
    }
    return false;
  }
}
