package dev.baton.core.history;

import dev.baton.core.flow.Allowance;
import dev.baton.core.flow.SpareRate;
import dev.baton.core.leg.Host;
import dev.baton.core.peer.ClusterLink;
import dev.baton.core.peer.Link;
import dev.baton.core.peer.WayQueue;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Paces this node's copies by the {@link WayQueue} from each cluster. */
final class CopyLinks {
  /** Answers make up for the pauses between them. The next is asked for only within the limit. */
  private static final double AHEAD_OF_LIMIT = 1.1;

  private static final double MAX_ANSWER_MS = 2_000;

  /** A holder's round trips count for this long after it was last wanted. */
  private static final long WANTED_FOR_MS = 2_000;

  /** A copy whose rate has held nothing back for this long leaves it to the other nodes. */
  private static final long ENDED_AFTER_MS = 300;

  private static final class Way {
    final SpareRate rate;
    final BackgroundPacer pacer;
    final BackgroundPacer.Flow flow;
    final FellowCopiers fellows = new FellowCopiers();

    /** By holder. */
    final Map<Integer, Long> wantedAtMs = new TreeMap<>();

    Way(Scheduler scheduler, SpareRate rate, Runnable wake) {
      this.rate = rate;
      pacer = new BackgroundPacer(scheduler, rate);
      flow = pacer.flow(BackgroundPacer.Work.COPY, wake);
    }
  }

  private final Host host;
  private final Runnable wake;
  private final Allowance unlimited;
  private final Map<String, Way> ways = new HashMap<>();

  CopyLinks(Host host, Runnable wake) {
    this.host = host;
    this.wake = wake;
    unlimited = new Allowance(host.scheduler());
  }

  /** The flow for reads from a holder. It is shared with the other nodes of that cluster. */
  BackgroundPacer.Flow from(int holder) {
    return wayFrom(holder).flow;
  }

  /** A standby's copies give way as its entries do. */
  void onRead(int holder, boolean isForStandby) {
    wayFrom(holder).rate.setGivesWayAtOnce(isForStandby);
  }

  private Way wayFrom(int holder) {
    Link link = host.directory().link(holder);
    Way way =
        ways.computeIfAbsent(
            link == null ? host.cluster() : link.info.getCluster(),
            _ -> newWay(link == null ? 0 : link.delay.roundTripMs()));
    way.wantedAtMs.put(holder, host.scheduler().nowMs());
    return way;
  }

  /** This node's share of an operator's limit on the link to the holder's cluster. */
  Allowance limitFrom(int holder) {
    ClusterLink link = host.peers().clusterLinks().with(holder);
    return link == null ? unlimited : link.copies();
  }

  /** The rate at which a large answer is to be sent. */
  long bytesPerSecondFrom(int holder) {
    double limit =
        AHEAD_OF_LIMIT * limitFrom(holder).bytesPerSecond() / host.scheduler().scale().traffic();
    return (long) Math.min(from(holder).bytesIn(1_000), limit);
  }

  /** An answer from near keeps its first rate, so large ones make the feedback slower. */
  void onInterval(long answerBytes) {
    long nowMs = host.scheduler().nowMs();
    long distantRate = 0;
    for (Map.Entry<String, Way> entry : ways.entrySet()) {
      Way way = entry.getValue();
      way.wantedAtMs.values().removeIf(atMs -> nowMs - atMs > WANTED_FOR_MS);
      // Asking whether a holder is silent keeps its heartbeats coming.
      Stream<Link> links =
          way.wantedAtMs.keySet().stream()
              .filter(holder -> !host.peers().isSilent(holder))
              .flatMap(holder -> Stream.ofNullable(host.directory().link(holder)));
      var queue = WayQueue.of(host.directory(), links, true, !way.wantedAtMs.isEmpty(), nowMs);
      boolean isFar = way.wantedAtMs.keySet().stream().anyMatch(host.peers().clusterLinks()::isFar);
      long answerMs = isFar ? 0 : (long) Math.min(answerBytes / way.flow.bytesIn(1), MAX_ANSWER_MS);
      way.pacer.onInterval(queue.percent(), queue.feedbackMs() + answerMs / 2, 0);
      ClusterLink link = host.peers().clusterLinks().between(host.cluster(), entry.getKey());
      if (link != null && link.isDistant()) {
        boolean isCopying = way.pacer.wasHeldBackWithin(ENDED_AFTER_MS);
        way.rate.setBytesPerSecond(
            way.fellows.adjust(way.rate.bytesPerSecond(), isCopying, ratesOfFellows()));
        distantRate += isCopying ? (long) way.rate.bytesPerSecond() : 0;
      }
    }
    publish(distantRate);
  }

  private Map<Integer, Long> ratesOfFellows() {
    var rates = new HashMap<Integer, Long>();
    for (NodeInfo node : host.directory().nodesOf(host.cluster())) {
      NodeState state = host.directory().nodeState(node.getId());
      if (node.getId() != host.node()
          && state != null
          && state.getDistantCopyBytesPerSecond() > 0) {
        rates.put(node.getId(), state.getDistantCopyBytesPerSecond());
      }
    }
    return rates;
  }

  private void publish(long distantRate) {
    NodeState state = host.directory().nodeState();
    long before = state.getDistantCopyBytesPerSecond();
    if (distantRate != before) {
      host.directory().setNodeState(state.toBuilder().setDistantCopyBytesPerSecond(distantRate));
      if (distantRate == 0 || before == 0) {
        host.peers().announceNodeState();
      }
    }
  }

  private Way newWay(long roundTripMs) {
    return new Way(host.scheduler(), WayQueue.newRate(roundTripMs), wake);
  }
}
