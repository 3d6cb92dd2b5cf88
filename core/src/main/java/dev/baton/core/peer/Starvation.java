package dev.baton.core.peer;

import dev.baton.core.model.Room;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Suspect;
import java.util.List;

/**
 * Whether this node is to hang up, since it is its cluster's slow node and gets almost no CPU or
 * network. At a twentieth of a core, handing over and answering each client takes seconds, above
 * all in code that has never run. Closing their connections takes a few milliseconds, so that comes
 * first.
 */
public final class Starvation {
  /** A loop that is this late, and yet runs less than this, is starved rather than busy. */
  private static final int LAG_MS = 30;

  private static final int CPU_PERCENT = 20;

  /** One pause, however long, makes less. */
  private static final int LASTING_LAG_MS = 40;

  /** A link that is this far behind is full, and forwarding clients' requests would keep it so. */
  private static final int CHOKED_MS = 700;

  /** Long enough for its peers to take its partitions, and for its clients to hear of that. */
  private static final long CLOSED_MS = 3_000;

  private final NodeDirectory directory;
  private final Scheduler scheduler;
  private final Observer observer;
  private Runnable listener = () -> {};
  private boolean hasHungUpAhead;
  private boolean awaitsVerdict;
  private long untilMs;

  Starvation(NodeDirectory directory, Scheduler scheduler, Observer observer) {
    this.observer = observer;
    this.directory = directory;
    this.scheduler = scheduler;
  }

  public boolean isOn() {
    return awaitsVerdict || scheduler.nowMs() < untilMs;
  }

  /** The one listener is called inside the core's own work, and must not call back into it. */
  public void onStart(Runnable listener) {
    this.listener = listener;
  }

  public static boolean isShortOfCpu(NodeState node) {
    return node.getLagMs() >= LAG_MS && node.getBusyPercent() < CPU_PERCENT;
  }

  public static boolean isLastinglyShortOfCpu(NodeState node) {
    return isShortOfCpu(node) && node.getLagMs() >= LASTING_LAG_MS;
  }

  /** Whether a node would serve a starved one's clients far better, which even a full one may. */
  public static boolean isBetterOff(NodeState node, Room room, NodeState starved) {
    return (room.loop() > 0 && node.getLagMs() < LAG_MS / 2)
        || node.getBusyPercent()
            >= Math.max(CPU_PERCENT, SlowNodes.TIMES_THE_OTHERS * starved.getBusyPercent());
  }

  /** Whether a node with this state and verdict may take seconds to tell its clients anything. */
  static boolean afflicts(NodeState node, Suspect verdict) {
    return isShortOfCpu(node)
        || (verdict.getCause() == Suspect.Cause.LINK
            && verdict.getWaitMs() >= CHOKED_MS
            && !verdict.getOnProbation());
  }

  /**
   * With almost no CPU it would read its verdict seconds late, behind all that came before. So it
   * hangs up ahead of one that is certain by all that it knows, once in each spell.
   */
  void onOwnLoad(boolean stuckInATurn) {
    NodeState own = directory.nodeState();
    boolean dire =
        isShortOfCpu(own)
            && own.getBusyPercent() < CPU_PERCENT / 2
            && (stuckInATurn || isLastinglyShortOfCpu(own));
    hasHungUpAhead &= dire;
    if (dire && !hasHungUpAhead && isAboutToBeNamed(own)) {
      hasHungUpAhead = true;
      begin();
    }
  }

  /**
   * With its port open, a node that is behind all its peers would keep clients waiting for routes
   * that are stale. Its verdict is among what it has yet to read, which can take it 20 s.
   */
  public void onProbes(boolean isBehindAllPeers) {
    NodeState own = directory.nodeState();
    if (isBehindAllPeers && directory.isSlow(directory.self().getNode())) {
      begin();
    }
    awaitsVerdict = isBehindAllPeers && isOn() && isShortOfCpu(own) && isAboutToBeNamed(own);
  }

  private boolean isAboutToBeNamed(NodeState own) {
    List<Integer> heirs = directory.nearPeers().toList();
    return heirs.size() >= SlowNodes.MIN_WITNESSES
        && !directory.slowNodes().hasOneIn(directory.selfInfo().getCluster())
        && directory.slowNodes().clientsFit(own, heirs)
        && heirs.stream()
            .map(directory::lastNodeState)
            .allMatch(heir -> isBetterOff(heir, Room.usualOf(heir), own));
  }

  void begin() {
    boolean wasOn = isOn();
    untilMs = scheduler.nowMs() + CLOSED_MS;
    if (!wasOn) {
      listener.run();
      observer.log("this node gets almost no CPU or network, so it closes its Kafka port");
    }
  }
}
