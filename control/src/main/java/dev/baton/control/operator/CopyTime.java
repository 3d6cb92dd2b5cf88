package dev.baton.control.operator;

import dev.baton.control.move.MoveScope;
import dev.baton.core.model.Sizes;
import dev.baton.core.peer.ClusterLink;
import dev.baton.core.proto.Move;

/**
 * How long history takes to copy, for the plan and the status alike. It crosses the link once, and
 * every new member then stores it, so the slower of those two decides. The figures behind the
 * constants are in journal/a-plan-that-measures.md.
 */
final class CopyTime {
  // A copy keeps queues short for live writes, and so uses only this much of what a trial finds.
  private static final double LINK_USE = 0.8;
  private static final double NODE_USE = 0.75;

  /** Reading, storing and checking a byte take this many times the CPU of sending filler. */
  private static final double CPU_OF_A_COPY = 3;

  /** However much live writes take, a copy gets this much of a resource. */
  private static final double LEAST_USE = 0.05;

  /** Live writes go to the journal, and then to the store. */
  static final int WRITES_OF_A_LIVE_BYTE = 2;

  /**
   * For a copy's rate to grow, and for the last partition to be flushed, checked and handed over.
   */
  private static final double START_AND_END_SECONDS = 4;

  private static final int START_ROUND_TRIPS = 40;

  private final Measured measured;
  private final double linkRate;
  private final double nodeRate;
  private final String nodeLimit;

  /**
   * @param busiestShare of all new replicas, the part that the busiest target takes
   * @param replicas the mean number of a partition's new members
   * @param copiedBefore what a node has copied in a second in an earlier wave, or zero
   */
  CopyTime(Move move, Measured measured, double busiestShare, double replicas, long copiedBefore) {
    this.measured = measured;
    long limit = move.getLinkBytesPerSecond();
    double link =
        measured.toTarget() == 0 ? Double.POSITIVE_INFINITY : LINK_USE * measured.toTarget();
    // A trial that keeps to the limit says only that the link has at least that much.
    if (limit > 0 && (!measured.linkWasFull() || link > limit)) {
      link = ClusterLink.PAYLOAD_SHARE * limit;
    }
    linkRate = spare(link, (double) measured.writes()) / measured.compressed();

    double disk = measured.disks().values().stream().mapToDouble(it -> it).min().orElse(0);
    double node;
    String limitedBy;
    if (disk > 0) {
      // A byte is received and then stored, and the two may well wait for the same cores.
      double network =
          measured.network() == 0
              ? Double.POSITIVE_INFINITY
              : measured.network() / (measured.onOneHost() ? CPU_OF_A_COPY : 1);
      double both = 1 / (1 / disk + 1 / network);
      node =
          spare(
              NODE_USE * both, WRITES_OF_A_LIVE_BYTE * measured.writes() * replicas * busiestShare);
      limitedBy = disk < network ? "the target's disks" : "the target's network or cores";
    } else {
      node = (double) (copiedBefore > 0 ? copiedBefore : MoveScope.ASSUMED_COPY_BYTES_PER_SECOND);
      limitedBy = copiedBefore > 0 ? "the rate of the last copy" : "a rate that is only assumed";
    }
    double allowed = (double) MoveScope.copyBytesPerSecond(move);
    nodeRate = Math.min(node, allowed);
    nodeLimit = allowed < node ? "--copy-rate" : limitedBy;
  }

  /** Whether the link takes longer over the bytes that cross than the busiest node over its own. */
  boolean isLinkBound(long crossingBytes, long busiestBytes) {
    return crossingBytes / linkRate > busiestBytes / nodeRate;
  }

  /** In bytes of history a second. */
  double linkRate() {
    return linkRate;
  }

  double nodeRate() {
    return nodeRate;
  }

  long seconds(long crossingBytes, long busiestBytes) {
    double copying = Math.max(crossingBytes / linkRate, busiestBytes / nodeRate);
    double ends = START_AND_END_SECONDS + START_ROUND_TRIPS * measured.roundTripMs() / 1000.0;
    // A short copy ends before its rate matters.
    return (long) Math.ceil(copying + Math.min(ends, 10 * copying));
  }

  /** What decides that time, for people. */
  String limit(long crossingBytes, long busiestBytes) {
    return isLinkBound(crossingBytes, busiestBytes)
        ? "the link, at %s/s".formatted(Sizes.text((long) linkRate))
        : "%s, at %s/s for each node".formatted(nodeLimit, Sizes.text((long) nodeRate));
  }

  private static double spare(double capacity, double live) {
    return Math.max(capacity - live, LEAST_USE * capacity);
  }
}
