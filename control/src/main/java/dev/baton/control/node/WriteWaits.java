package dev.baton.control.node;

import dev.baton.core.api.WriteDelays;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Room;
import dev.baton.core.peer.Shortage;
import dev.baton.core.proto.NodeState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Puts the worst recent {@link WriteDelays} in this node's state, for operators and moves, and
 * whether it has lacked {@link Room} for long enough to give some leaders away.
 */
final class WriteWaits {
  private static final long INTERVAL_MS = 250;

  // A wait is kept for twice its length, within these bounds, as the next slow write shows no
  // sooner.
  private static final long MIN_KEPT_MS = 1_000;
  private static final long MAX_KEPT_MS = 10_000;

  /** Younger records say nothing, and every envelope would carry their age. */
  private static final long MIN_RECORD_AGE_MS = 1_000;

  private record Sample(WriteDelays delays, long keptUntilMs) {}

  /** A full loop that keeps up has single waits of a few hundred milliseconds. */
  private static final int LONG_WAIT_MS = 1_000;

  /** A request needs several turns of so late a loop, even if none is being timed. */
  private static final int LONG_LAG_MS = 75;

  /** From here on credit returns more slowly than it has lately. */
  private static final int SLOWING_BACKLOG_PERCENT = 50;

  private static final long LASTING_MS = 3_000;

  private final Host host;
  private final LongSupplier takeLongestWriteMs;
  private final List<Sample> samples = new ArrayList<>();
  private WriteDelays noted = WriteDelays.NONE;
  private long copedAtMs;

  WriteWaits(Host host, LongSupplier takeLongestWriteMs) {
    this.host = host;
    this.takeLongestWriteMs = takeLongestWriteMs;
    this.copedAtMs = host.scheduler().nowMs();
  }

  /** Takes what the Kafka port has seen. */
  void note(WriteDelays delays) {
    noted = noted.max(delays);
  }

  void start() {
    host.scheduler().after(INTERVAL_MS, this::start);
    NodeState nodeState = host.directory().nodeState();
    // A request has waited for the loop before it is timed.
    note(new WriteDelays(takeLongestWriteMs.getAsLong() + nodeState.getLagMs(), 0));
    long nowMs = host.scheduler().nowMs();
    samples.removeIf(it -> it.keptUntilMs() <= nowMs);
    samples.add(
        new Sample(noted, nowMs + Math.clamp(2 * noted.waitMs(), MIN_KEPT_MS, MAX_KEPT_MS)));
    noted = WriteDelays.NONE;
    WriteDelays worst = samples.stream().map(Sample::delays).reduce(WriteDelays::max).orElseThrow();
    int waitMs = Math.clamp(worst.waitMs(), 0, Integer.MAX_VALUE);
    int ageMs = worst.recordAgeMs() < MIN_RECORD_AGE_MS ? 0 : (int) worst.recordAgeMs();
    if (waitMs != nodeState.getWriteWaitMs() || ageMs != nodeState.getRecordAgeMs()) {
      host.directory()
          .setNodeState(nodeState.toBuilder().setWriteWaitMs(waitMs).setRecordAgeMs(ageMs));
    }
    host.observer().measured(host.directory().nodeState());
    boolean pushesBack =
        host.directory().spareConnections(host.node()) == 0
            || nodeState.getBacklogPercent() >= SLOWING_BACKLOG_PERCENT;
    boolean waitsLong = waitMs >= LONG_WAIT_MS || nodeState.getLagMs() >= LONG_LAG_MS;
    boolean inCharge =
        !host.directory().isSlow(host.node())
            && host.directory().nearPeers().anyMatch(host.directory()::isUp);
    noteOverload(
        inCharge && (pushesBack || (Shortage.of(nodeState, Room.Resource.LOOP) && waitsLong)));
  }

  private void noteOverload(boolean struggles) {
    long nowMs = host.scheduler().nowMs();
    copedAtMs = struggles ? copedAtMs : nowMs;
    boolean overloaded = nowMs - copedAtMs >= LASTING_MS;
    NodeState nodeState = host.directory().nodeState();
    if (overloaded != nodeState.getOverloaded()) {
      host.directory().setNodeState(nodeState.toBuilder().setOverloaded(overloaded));
      host.peers().announceNodeState();
      if (overloaded) {
        host.observer()
            .warn("this node is overloaded, so others will lead what they have room for");
      }
    }
  }
}
