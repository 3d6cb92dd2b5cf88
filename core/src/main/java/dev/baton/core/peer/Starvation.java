package dev.baton.core.peer;

import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeState;

/**
 * Whether this node gets so little CPU or network that its clients are better off without it. At a
 * twentieth of a core, handing over and answering each client takes seconds, above all in code that
 * has never run. Closing their connections takes a few milliseconds, so that comes first.
 */
public final class Starvation {
  /** A loop that is this late, and yet runs less than this, is starved rather than busy. */
  private static final int LAG_MS = 30;

  private static final int CPU_PERCENT = 20;

  /** Takes about four long pauses running, where a collector or a busy host makes one or two. */
  private static final int LASTING_LAG_MS = 65;

  /** Long enough for its peers to depose it, and for its clients to hear of that. */
  private static final long CLOSED_MS = 3_000;

  private final NodeDirectory directory;
  private final Scheduler scheduler;
  private Runnable listener = () -> {};
  private boolean dire;
  private long untilMs;

  Starvation(NodeDirectory directory, Scheduler scheduler) {
    this.directory = directory;
    this.scheduler = scheduler;
  }

  public boolean isOn() {
    return scheduler.nowMs() < untilMs;
  }

  /** The one listener is called inside the core's own work, and must not call back into it. */
  public void onStart(Runnable listener) {
    this.listener = listener;
  }

  public static boolean isShortOfCpu(NodeState node) {
    return node.getLagMs() >= LAG_MS && node.getBusyPercent() < CPU_PERCENT;
  }

  public static boolean hasAlmostNoCpu(NodeState node) {
    return node.getLagMs() >= LAG_MS && node.getBusyPercent() < CPU_PERCENT / 2;
  }

  public static boolean isLasting(NodeState node) {
    return node.getLagMs() >= LASTING_LAG_MS;
  }

  /** With almost no CPU it does not wait for accusations, which lie behind all it has to read. */
  void onOwnLoad(boolean stuckInATurn) {
    NodeState own = directory.nodeState();
    boolean wasDire = dire;
    dire = hasAlmostNoCpu(own) && (stuckInATurn || isLasting(own));
    if (dire && !wasDire && !directory.isSlow(self()) && haveClientsABetterPlace()) {
      begin();
    }
  }

  /** The accuser has already found that the heirs can take its work. */
  void onAccusations(NodeState before, NodeState after) {
    if (isShortOfCpu(directory.nodeState()) && names(after) && !names(before) && canBeFoundSlow()) {
      begin();
    }
  }

  void begin() {
    boolean wasOn = isOn();
    untilMs = scheduler.nowMs() + CLOSED_MS;
    if (!wasOn) {
      listener.run();
    }
  }

  /**
   * Such a node may take many seconds to read its peers' accusations. And if it opened its port
   * while its link is full, it would keep clients waiting for routes that are out of date.
   */
  public void onBehindAllPeers() {
    if (directory.isSlow(self())
        || (isShortOfCpu(directory.nodeState()) && haveClientsABetterPlace())) {
      begin();
    }
  }

  private boolean haveClientsABetterPlace() {
    ReactionBudget budget = directory.budget();
    return canBeFoundSlow()
        && (budget.allowsEvacuating(self())
            || (budget.allowsRescuing(self()) && isFarWorseOffThanMost()));
  }

  /** With too few heirs to accuse it, it would keep its leaders and turn their clients away. */
  private boolean canBeFoundSlow() {
    return directory.budget().heirsOf(self()).size() >= SlowNodes.MIN_ACCUSERS;
  }

  private boolean isFarWorseOffThanMost() {
    NodeState own = directory.nodeState();
    int usualPercent = directory.usualNearby(NodeState::getBusyPercent).orElse(0);
    return hasAlmostNoCpu(own)
        && usualPercent
            >= Math.max(CPU_PERCENT, ReactionBudget.TIMES_THE_USUAL * own.getBusyPercent());
  }

  private boolean names(NodeState peer) {
    return peer.getSuspectsList().stream().anyMatch(accusation -> accusation.getNode() == self());
  }

  private int self() {
    return directory.self().getNode();
  }
}
