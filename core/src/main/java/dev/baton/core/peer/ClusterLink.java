package dev.baton.core.peer;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.flow.Allowance;
import dev.baton.core.flow.SpareRate;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.LinkFigures;
import dev.baton.core.proto.LinkUse;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Piece;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The network between this node's cluster and another, as this node uses it. All {@link Link}s to
 * that cluster and all copies from it share it, with each other and with clients.
 *
 * <p>An operator may limit what nodes send each way. Calls and heartbeats never wait for that
 * limit. Entries get what they leave, then consumers' reads, and then copies. Entries wait at their
 * sender, and reads and copies before they are asked for, so no request times out. See
 * journal/regions.md.
 */
public final class ClusterLink {
  /** No round trip inside a region is this long. */
  public static final long DISTANT_MS = 10;

  private static final double RATES_OVER_MS = 2_000;

  /** The part of a link's bytes that the headers of full packets leave. */
  public static final double PAYLOAD_SHARE = 0.95;

  /** An envelope's frame, the headers of its last packet, and TCP's answer to one that came. */
  private static final int BYTES_AROUND_AN_ENVELOPE = 100;

  /** Of a limit, what each kind has even if those before it want all. So a move always ends. */
  private static final double LEAST_SHARE = 0.02;

  private final NodeDirectory directory;
  private final Scheduler scheduler;
  private final String cluster;
  private final LinkShare entries;
  private final LinkShare reads;
  private final LinkShare copies;

  /** For entries that nothing waits for. Their credit bears a queue that would starve clients. */
  private final Allowance background;

  private @Nullable SpareRate backgroundRate;
  private long measuredAtMs;
  private long sentBytes;
  private double otherPerSecond;
  private long leastRoundTripMs;
  private long limitBytesPerSecond;

  ClusterLink(NodeDirectory directory, Scheduler scheduler, String cluster) {
    this.directory = directory;
    this.scheduler = scheduler;
    this.cluster = cluster;
    entries = new LinkShare(scheduler);
    reads = new LinkShare(scheduler);
    copies = new LinkShare(scheduler);
    background = new Allowance(scheduler);
    measuredAtMs = scheduler.nowMs();
  }

  public boolean isDistant() {
    return leastRoundTripMs >= DISTANT_MS;
  }

  /** Whether some time or CPU is worth spending to send less over it. */
  public boolean isScarce() {
    return isDistant() || limitBytesPerSecond > 0;
  }

  /** For what this node reads from that cluster for its consumers. */
  public Allowance reads() {
    return reads.allowance;
  }

  /** For the history that this node copies from that cluster. */
  public Allowance copies() {
    return copies.allowance;
  }

  public LinkFigures figures() {
    long queueMs = WayQueue.median(links().filter(link -> link.up), link -> link.delay.queueMs());
    return LinkFigures.newBuilder()
        .setLeastRoundTripMs((int) leastRoundTripMs)
        .setRoundTripMs((int) (leastRoundTripMs + queueMs))
        .setUse(use())
        .build();
  }

  /** With no queue. Zero until it has been timed. */
  public long leastRoundTripMs() {
    return leastRoundTripMs;
  }

  Allowance entries() {
    return entries.allowance;
  }

  Allowance background() {
    return background;
  }

  void onSent(EncodedEnvelope envelope) {
    long thinnedBytes = envelope.length();
    for (Piece piece : envelope.header().getPiecesList()) {
      thinnedBytes += piece.getBytes().size();
    }
    sentBytes +=
        BYTES_AROUND_AN_ENVELOPE
            + envelope.size()
            + thinnedBytes * (scheduler.scale().traffic() - 1);
  }

  /** These bytes will be in envelopes, but count at the node that has asked for them. */
  void onAnswered(int bytes) {
    sentBytes -= (long) bytes * scheduler.scale().traffic();
  }

  LinkUse use() {
    return LinkUse.newBuilder()
        .setOtherBytesPerSecond(Math.max(0, (long) otherPerSecond))
        .setEntries(entries.use())
        .setReads(reads.use())
        .setCopies(copies.use())
        .build();
  }

  boolean hasJustAsked() {
    return entries.hasJustAsked() || reads.hasJustAsked() || copies.hasJustAsked();
  }

  /** Ends an interval of {@link SpareRate}. A limit of zero is none. */
  void onInterval(long limit) {
    long nowMs = scheduler.nowMs();
    long elapsedMs = Math.max(nowMs - measuredAtMs, 1);
    measuredAtMs = nowMs;
    long entryBytes = entries.measure(nowMs, elapsedMs);
    reads.measure(nowMs, elapsedMs);
    copies.measure(nowMs, elapsedMs);
    otherPerSecond = movingRate(otherPerSecond, sentBytes - entryBytes, elapsedMs);
    sentBytes = 0;
    leastRoundTripMs =
        links()
            .filter(link -> link.delay.isTimed())
            .mapToLong(link -> link.delay.roundTripMs())
            .min()
            .orElse(0);
    limitBytesPerSecond = limit;
    if (limit > 0) {
      divide(PAYLOAD_SHARE * limit);
    } else {
      Stream.of(entries, reads, copies)
          .forEach(share -> share.allowance.setBytesPerSecond(Double.POSITIVE_INFINITY));
    }
    paceBackground(elapsedMs);
  }

  static double movingRate(double perSecond, long bytes, long elapsedMs) {
    return (perSecond * RATES_OVER_MS + bytes * 1000.0) / (RATES_OVER_MS + (double) elapsedMs);
  }

  private void divide(double limit) {
    List<LinkUse> near = usesOfOthersIn(directory.selfInfo().getCluster());
    List<LinkUse> far = usesOfOthersIn(cluster);
    LinkUse own = use();
    double least = LEAST_SHARE * limit;
    double forEntries =
        limit - own.getOtherBytesPerSecond() - sum(near, LinkUse::getOtherBytesPerSecond);
    entries.divide(Math.max(forEntries, least), shares(near, LinkUse::getEntries));
    double forReads =
        limit - sum(far, it -> it.getOtherBytesPerSecond() + it.getEntries().getBytesPerSecond());
    reads.divide(Math.max(forReads, least), shares(near, LinkUse::getReads));
    double forCopies =
        forReads
            - own.getReads().getBytesPerSecond()
            - sum(near, it -> it.getReads().getBytesPerSecond());
    copies.divide(Math.max(forCopies, least), shares(near, LinkUse::getCopies));
  }

  private void paceBackground(long elapsedMs) {
    double usedPerSecond = background.takeSpentBytes() * 1000.0 / elapsedMs;
    boolean heldBack = background.takeHeldBack();
    if (!isDistant()) {
      background.setBytesPerSecond(Double.POSITIVE_INFINITY);
      return;
    }
    if (backgroundRate == null) {
      backgroundRate = WayQueue.newRate(leastRoundTripMs);
      backgroundRate.setGivesWayAtOnce(true);
    }
    var queue = WayQueue.of(directory, links(), false, heldBack, scheduler.nowMs());
    backgroundRate.onCarried(usedPerSecond, 0);
    backgroundRate.onInterval(queue.percent(), queue.feedbackMs(), queue.feedbackMs(), heldBack);
    background.setBytesPerSecond(backgroundRate.bytesPerSecond());
  }

  private Stream<Link> links() {
    return directory.nodesOf(cluster).stream()
        .flatMap(node -> Stream.ofNullable(directory.link(node.getId())));
  }

  private List<LinkUse> usesOfOthersIn(String side) {
    return directory.nodesOf(side).stream()
        .filter(node -> node.getId() != directory.self().getNode())
        .flatMap(node -> Stream.ofNullable(directory.nodeState(node.getId())))
        .map(NodeState::getLinkUse)
        .toList();
  }

  private static long sum(List<LinkUse> uses, ToLongFunction<LinkUse> figure) {
    return uses.stream().mapToLong(figure).sum();
  }

  private static List<LinkUse.Share> shares(
      List<LinkUse> uses, Function<LinkUse, LinkUse.Share> kind) {
    return uses.stream().map(kind).toList();
  }
}
