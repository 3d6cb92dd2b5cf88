package dev.baton.core.history;

import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeState;
import java.util.HashMap;
import java.util.Map;

/**
 * Slows the copies that can wait to a trickle, while the node at either end is congested.
 *
 * <p>{@link BackgroundRate} keeps a minimum that suits repairs. On a move's source whose network is
 * already full, that minimum nearly doubles what it sends. Handoffs need no history and relieve the
 * source, so they go first. The reader holds back, as a queue at the holder would time its reads
 * out. See journal/background-pace.md.
 */
final class CongestedCopies {
  private static final int LONG_WAIT_MS = 500;

  /** A congested node's traffic, if it copies with every other node at once. */
  private static final double BYTES_PER_MS = 10_000;

  private final NodeDirectory directory;
  private final Scheduler scheduler;

  /** By holder. */
  private final Map<Integer, Double> nextReadAtMs = new HashMap<>();

  CongestedCopies(NodeDirectory directory, Scheduler scheduler) {
    this.directory = directory;
    this.scheduler = scheduler;
  }

  boolean mayReadFrom(int holder) {
    return nextReadAtMs.getOrDefault(holder, Double.NEGATIVE_INFINITY) <= scheduler.nowMs()
        || !isCongestedTowards(holder);
  }

  /** A negative number returns an advance. */
  void spend(int holder, long bytes) {
    if (isCongestedTowards(holder)) {
      double nowMs = (double) scheduler.nowMs();
      double fromMs = Math.max(nowMs, nextReadAtMs.getOrDefault(holder, nowMs));
      double bytesPerMs = BYTES_PER_MS / scheduler.scale().traffic();
      nextReadAtMs.put(holder, fromMs + bytes * directory.nodes().size() / bytesPerMs);
    } else {
      nextReadAtMs.remove(holder);
    }
  }

  /** A holder whose disk is filling up needs the copy, as it frees nothing before. */
  private boolean isCongestedTowards(int holder) {
    NodeState state = directory.nodeState(holder);
    return state != null
        && !state.getDiskFilling()
        && (isCongested(holder) || isCongested(directory.self().getNode()));
  }

  private boolean isCongested(int node) {
    NodeState state = directory.nodeState(node);
    return state != null
        && state.getWriteWaitMs() >= LONG_WAIT_MS
        && directory.budget().isNearlyFull(node);
  }
}
