package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.peer.Link;
import dev.baton.core.peer.LinkDelay;
import dev.baton.core.proto.NodeState;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Paces this node's copies by the queue on the way from each cluster. A copy has TCP connections of
 * its own, and TCP shares a link by connections, so producers would get only what is left. Their
 * waits show at no node, but the queue shows in the round trips to the holders.
 */
final class CopyLinks {
  private static final double LEAST_BYTES_PER_SECOND = 20_000;

  /** Like a new TCP connection, a copy starts with about this much in each round trip. */
  private static final double FIRST_WINDOW_BYTES = 30_000;

  /** A queue has to stand, and a heartbeat has to pass it. */
  private static final long FEEDBACK_MS = 200;

  /**
   * From this round trip on, half the queue is the limit. A sender that shapes its own traffic
   * keeps a full link's queue that short, and TCP is slow to regain its share of a long path.
   */
  private static final long DISTANT_MS = 10;

  private static final double MAX_ANSWER_MS = 2_000;

  /** A holder's round trips count for this long after it was last wanted. */
  private static final long WANTED_FOR_MS = 2_000;

  private static final class Way {
    final BackgroundPacer pacer;
    final BackgroundPacer.Flow flow;

    /** By holder. */
    final Map<Integer, Long> wantedAtMs = new TreeMap<>();

    Way(BackgroundPacer pacer, Runnable wake) {
      this.pacer = pacer;
      flow = pacer.flow(BackgroundPacer.Work.COPY, wake);
    }
  }

  private final Host host;
  private final Runnable wake;
  private final Map<String, Way> ways = new HashMap<>();

  CopyLinks(Host host, Runnable wake) {
    this.host = host;
    this.wake = wake;
  }

  /** The flow for reads from a holder. It is shared with the other nodes of that cluster. */
  BackgroundPacer.Flow from(int holder) {
    Link link = host.directory().link(holder);
    Way way =
        ways.computeIfAbsent(
            link == null ? host.cluster() : link.info.getCluster(),
            _ -> newWay(link == null ? 0 : link.delay.roundTripMs()));
    way.wantedAtMs.put(holder, host.scheduler().nowMs());
    return way.flow;
  }

  /** An answer that is under way keeps its rate, so large ones make the feedback slower. */
  void onInterval(long answerBytes) {
    long nowMs = host.scheduler().nowMs();
    for (Way way : ways.values()) {
      way.wantedAtMs.values().removeIf(atMs -> nowMs - atMs > WANTED_FOR_MS);
      // Asking whether a holder is silent keeps its heartbeats coming.
      var links =
          way.wantedAtMs.keySet().stream()
              .filter(holder -> !host.peers().isSilent(holder))
              .map(host.directory()::link)
              .filter(link -> link != null && link.up && link.delay.isFresh(nowMs))
              .toList();
      long roundTripMs =
          median(links.stream().mapToInt(it -> (int) it.delay.roundTripMs())).orElse(0);
      // With no round trips to go by, a rate that is in use neither rises nor falls.
      int queuePercent =
          median(links.stream().mapToInt(this::queuePercent))
              .orElse(way.wantedAtMs.isEmpty() ? 0 : 99);
      long answerMs = (long) Math.min(answerBytes / way.flow.bytesIn(1), MAX_ANSWER_MS);
      way.pacer.onInterval(queuePercent, FEEDBACK_MS + 2 * roundTripMs + answerMs / 2, 0);
    }
  }

  /** Each end yields by itself to the queues of its own loop and network connection. */
  private int queuePercent(Link link) {
    int atTheEnds = percentAt(host.directory().nodeState()) + percentAt(link.nodeState);
    int percent = Math.max(0, link.delay.percentFromPeer() - atTheEnds);
    return link.delay.roundTripMs() < DISTANT_MS ? percent : 2 * percent;
  }

  private static int percentAt(NodeState end) {
    return end.getQueues().getLinkPercent() + LinkDelay.percentOfLoop(end);
  }

  private Way newWay(long roundTripMs) {
    double first = FIRST_WINDOW_BYTES * 1000 / Math.max(roundTripMs, 1);
    return new Way(
        new BackgroundPacer(host.scheduler(), new SpareRate(LEAST_BYTES_PER_SECOND, first)), wake);
  }

  private static OptionalInt median(IntStream figures) {
    int[] sorted = figures.sorted().toArray();
    return sorted.length == 0 ? OptionalInt.empty() : OptionalInt.of(sorted[sorted.length / 2]);
  }
}
