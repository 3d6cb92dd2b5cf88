package dev.baton.control.node;

import dev.baton.core.api.WriteDelays;
import dev.baton.core.leg.Host;
import dev.baton.core.proto.NodeState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Puts the worst recent {@link WriteDelays} in this node's state, for operators and moves. */
final class WriteWaits {
  private static final long INTERVAL_MS = 250;

  // A wait is kept for twice its length, within these bounds, as the next slow write shows no
  // sooner.
  private static final long MIN_KEPT_MS = 1_000;
  private static final long MAX_KEPT_MS = 10_000;

  /** Younger records say nothing, and every envelope would carry their age. */
  private static final long MIN_RECORD_AGE_MS = 1_000;

  private record Sample(WriteDelays delays, long keptUntilMs) {}

  private final Host host;
  private final LongSupplier takeLongestWriteMs;
  private final LongConsumer meanWaits;
  private final List<Sample> samples = new ArrayList<>();
  private WriteDelays noted = WriteDelays.NONE;

  WriteWaits(Host host, LongSupplier takeLongestWriteMs, LongConsumer meanWaits) {
    this.host = host;
    this.takeLongestWriteMs = takeLongestWriteMs;
    this.meanWaits = meanWaits;
  }

  /** Takes what the Kafka port has seen. */
  void note(WriteDelays delays) {
    noted = noted.max(delays);
  }

  void start() {
    host.scheduler().after(INTERVAL_MS, this::start);
    NodeState nodeState = host.directory().nodeState();
    // A request has waited for the loop before it is timed.
    note(new WriteDelays(takeLongestWriteMs.getAsLong() + nodeState.getLagMs(), 0, 0));
    long nowMs = host.scheduler().nowMs();
    samples.removeIf(it -> it.keptUntilMs() <= nowMs);
    samples.add(
        new Sample(noted, nowMs + Math.clamp(2 * noted.waitMs(), MIN_KEPT_MS, MAX_KEPT_MS)));
    long meanMs = noted.meanWaitMs();
    noted = WriteDelays.NONE;
    WriteDelays worst = samples.stream().map(Sample::delays).reduce(WriteDelays::max).orElseThrow();
    int waitMs = Math.clamp(worst.waitMs(), 0, Integer.MAX_VALUE);
    int ageMs = worst.recordAgeMs() < MIN_RECORD_AGE_MS ? 0 : (int) worst.recordAgeMs();
    if (waitMs != nodeState.getWriteWaitMs() || ageMs != nodeState.getRecordAgeMs()) {
      host.directory()
          .setNodeState(nodeState.toBuilder().setWriteWaitMs(waitMs).setRecordAgeMs(ageMs));
    }
    host.observer().measured(host.directory().nodeState());
    meanWaits.accept(meanMs);
  }
}
