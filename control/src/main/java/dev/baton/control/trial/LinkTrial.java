package dev.baton.control.trial;

import dev.baton.core.leg.Host;
import dev.baton.core.port.Scale;
import dev.baton.core.port.Transfers;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.TransferRequest;
import dev.baton.core.proto.TrialResult;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds how fast this node can fetch from a cluster, while the rest of its own cluster does the
 * same. A few fetches of filler are under way at once. They grow while their answers are prompt and
 * shrink while they are late, so the link is kept full with only a short queue.
 */
final class LinkTrial {
  /** As many as a copy has, and as large, so that the trial meets the same limit. */
  private static final int STREAMS = 12;

  private static final int MAX_FETCH_BYTES = 800 << 10;
  private static final int MIN_FETCH_BYTES = 500;

  /** For the whole cluster. */
  private static final int FIRST_ROUND_BYTES = 60_000;

  // For each round trip. A connection's own window doubles in one, and has to keep ahead.
  private static final double GROWTH = StrictMath.pow(1.6, 1.0 / STREAMS);
  private static final double SHRINKAGE = StrictMath.pow(0.8, 1.0 / STREAMS);

  private static final long LEAST_QUEUE_MS = 25;

  // Four of the first are for connecting.
  private static final int ROUNDS_TO_GROW = 18;
  private static final int ROUNDS_TO_MEASURE = 12;
  private static final long MIN_ROUND_MS = 30;
  private static final long MAX_ROUND_MS = 150;

  private final Host host;
  private final Transfers transfers;
  private final List<NodeInfo> senders;
  private final long lateMs;
  private final long beganAtMs;
  private final long measuredFromMs;
  private final long endsAtMs;
  private final double maxBytesPerMs;
  private final double firstBytes;
  private double fetchBytes;
  private long allBytes;
  private long measuredBytes;
  private int lateAnswers;
  private boolean wasShortOfCpu;

  /**
   * @param senders those of that cluster that are up
   * @param limit an operator's, in bytes a second for the whole link, or zero
   */
  LinkTrial(Host host, Transfers transfers, List<NodeInfo> senders, long roundTripMs, long limit) {
    this.host = host;
    this.transfers = transfers;
    this.senders = senders;
    int nodes = Math.max(1, host.directory().nodesOf(host.cluster()).size());
    Scale scale = host.scheduler().scale();
    lateMs = roundTripMs + Math.max(LEAST_QUEUE_MS, roundTripMs / 3);
    beganAtMs = host.scheduler().nowMs();
    measuredFromMs = beganAtMs + ROUNDS_TO_GROW * roundMs(roundTripMs);
    endsAtMs = beganAtMs + durationMs(roundTripMs);
    maxBytesPerMs = limit == 0 ? Double.POSITIVE_INFINITY : scale.ofTraffic(limit) / 1000.0 / nodes;
    firstBytes = scale.ofTraffic(Math.max(MIN_FETCH_BYTES, FIRST_ROUND_BYTES / nodes / STREAMS));
    fetchBytes = firstBytes;
  }

  static long durationMs(long roundTripMs) {
    return (ROUNDS_TO_GROW + ROUNDS_TO_MEASURE) * roundMs(roundTripMs);
  }

  void run(Consumer<TrialResult.Builder> done) {
    for (int stream = 0; stream < STREAMS && !senders.isEmpty(); stream++) {
      fetch(
          senders.get(Math.floorMod((long) host.node() * STREAMS + stream, senders.size())), true);
    }
    host.scheduler().after(endsAtMs - beganAtMs, () -> done.accept(result()));
  }

  private TrialResult.Builder result() {
    return TrialResult.newBuilder()
        .setLinkRate(measuredBytes * 1000 / (endsAtMs - measuredFromMs))
        .setLinkWasFull(lateAnswers > STREAMS && fetchBytes > firstBytes && !wasShortOfCpu);
  }

  /** The first answer of a stream may have waited for its connection, and so says nothing. */
  private void fetch(NodeInfo sender, boolean isFirst) {
    long askedAtMs = host.scheduler().nowMs();
    Member incarnation = host.directory().incarnation(sender.getId());
    if (askedAtMs >= endsAtMs || incarnation == null) {
      return;
    }
    long aheadMs = (long) (allBytes / maxBytesPerMs) - (askedAtMs - beganAtMs);
    if (aheadMs > 0) {
      host.scheduler().after(aheadMs, () -> fetch(sender, isFirst));
      return;
    }
    int bytes = (int) Math.min(fetchBytes, Math.max(firstBytes, maxBytesPerMs * lateMs / 2));
    allBytes += bytes;
    transfers.fetch(
        sender.getPeerAddress(),
        TransferRequest.newBuilder()
            .setToIncarnation(incarnation.getIncarnation())
            .setFiller(true)
            .setMaxBytes(bytes)
            .build(),
        answer -> {
          if (answer != null && !answer.isEmpty()) {
            onAnswer(sender, answer.bytes().remaining(), isFirst ? -1 : askedAtMs);
            fetch(sender, false);
          }
        });
  }

  private void onAnswer(NodeInfo sender, int bytes, long askedAtMs) {
    long nowMs = host.scheduler().nowMs();
    boolean isLate = nowMs - askedAtMs > lateMs;
    if (askedAtMs >= 0) {
      Scale scale = host.scheduler().scale();
      fetchBytes =
          Math.clamp(
              fetchBytes * (isLate ? SHRINKAGE : GROWTH),
              scale.ofTraffic(MIN_FETCH_BYTES),
              scale.ofTraffic(MAX_FETCH_BYTES));
    }
    if (nowMs >= measuredFromMs && nowMs < endsAtMs) {
      measuredBytes += bytes;
      lateAnswers += isLate ? 1 : 0;
      wasShortOfCpu |=
          host.directory().usualRoom(host.node()).loop() == 0
              || host.directory().usualRoom(sender.getId()).loop() == 0;
    }
  }

  private static long roundMs(long roundTripMs) {
    return Math.clamp(roundTripMs, MIN_ROUND_MS, MAX_ROUND_MS);
  }
}
