package dev.baton.control.inquiry;

import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.LinkFigures;
import dev.baton.core.proto.LinkUse;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * The link between a move's clusters, from its nodes' counts. What clients send over it directly is
 * not included.
 *
 * @param roundTripMs the median, with the queues that stand now
 * @param leastRoundTripMs with no queue
 */
public record LinkReport(int roundTripMs, int leastRoundTripMs, Way toTarget, Way toSource) {
  /**
   * The bytes a second that nodes have sent one way in the last seconds.
   *
   * @param entries for shadows, former members and standbys
   * @param reads for consumers
   * @param copies history, as compressed
   * @param other forwarded requests and heartbeats
   */
  public record Way(long entries, long reads, long copies, long other) {
    public long total() {
      return entries + reads + copies + other;
    }
  }

  /** Empty if no node has figures, as those of earlier builds have none. */
  public static Optional<LinkReport> of(
      NodeDirectory directory, Move move, Map<Integer, NodeCount> counts) {
    List<LinkFigures> all =
        counts.values().stream().filter(NodeCount::hasLink).map(NodeCount::getLink).toList();
    if (all.isEmpty()) {
      return Optional.empty();
    }
    List<LinkUse> source = uses(directory.nodesOf(move.getFrom()), counts);
    List<LinkUse> target = uses(directory.nodesOf(move.getTo()), counts);
    return Optional.of(
        new LinkReport(
            all.stream().mapToInt(LinkFigures::getRoundTripMs).sorted().toArray()[all.size() / 2],
            all.stream().mapToInt(LinkFigures::getLeastRoundTripMs).min().orElseThrow(),
            way(source, target),
            way(target, source)));
  }

  private static List<LinkUse> uses(List<NodeInfo> nodes, Map<Integer, NodeCount> counts) {
    return nodes.stream()
        .map(node -> counts.getOrDefault(node.getId(), NodeCount.getDefaultInstance()))
        .map(count -> count.getLink().getUse())
        .toList();
  }

  private static Way way(List<LinkUse> senders, List<LinkUse> receivers) {
    return new Way(
        sum(senders, use -> use.getEntries().getBytesPerSecond()),
        sum(receivers, use -> use.getReads().getBytesPerSecond()),
        sum(receivers, use -> use.getCopies().getBytesPerSecond()),
        sum(senders, LinkUse::getOtherBytesPerSecond));
  }

  private static long sum(List<LinkUse> uses, ToLongFunction<LinkUse> figure) {
    return uses.stream().mapToLong(figure).sum();
  }
}
