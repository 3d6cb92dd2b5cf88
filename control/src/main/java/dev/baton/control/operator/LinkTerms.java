package dev.baton.control.operator;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.peer.ClusterLink;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.MoveOrBuilder;
import dev.baton.core.proto.Reply;
import java.util.List;

/** The terms of a move that depend on the link between its clusters. */
final class LinkTerms {
  /** Heartbeats and forwarded requests never wait, and would use up any less. */
  private static final long LEAST_BYTES_PER_SECOND = 100_000;

  private final Host host;
  private final CatalogCopy catalog;

  LinkTerms(Host host, CatalogCopy catalog) {
    this.host = host;
    this.catalog = catalog;
  }

  /**
   * The link's limit passes to the next move between the same clusters, as a hold goes on using it.
   *
   * <p>Over a scarce link, history is copied first. Otherwise each lagging consumer's reads would
   * cross too, and for the hours of the copy a cut would leave partitions without their history.
   * The same move again keeps that order, whatever limit it has been given since.
   */
  void choose(MoveRequest request, Move current, boolean isRepeat, Move.Builder next) {
    List<String> ends = List.of(current.getFrom(), current.getTo());
    long inherited =
        ends.contains(next.getFrom()) && ends.contains(next.getTo())
            ? current.getLinkBytesPerSecond()
            : 0;
    next.setLinkBytesPerSecond(
        request.linkBytesPerSecond() != 0 ? request.linkBytesPerSecond() : inherited);
    ClusterLink link = host.peers().clusterLinks().between(next.getFrom(), next.getTo());
    boolean isScarce = next.getLinkBytesPerSecond() > 0 || (link != null && link.isDistant());
    boolean byDefault = isScarce && !next.getWithKafka() && (!isRepeat || current.getCopyFirst());
    next.setCopyFirst(request.copyFirst() || (byDefault && !request.copyAfter()));
  }

  Reply check(MoveOrBuilder move) {
    long limit = move.getLinkBytesPerSecond();
    if (limit == 0) {
      return Replies.OK;
    }
    if (move.getWithKafka()) {
      return Replies.refused("a move from or to Kafka takes no --link-rate; use --copy-rate");
    }
    if (limit < LEAST_BYTES_PER_SECOND) {
      return Replies.refused("--link-rate must be at least 100kB");
    }
    return catalog.content().maintenance().featureLevel() < FeatureLevel.LINK_LIMIT
        ? Replies.refused(
            "to limit the link, first raise the feature level to " + FeatureLevel.LINK_LIMIT)
        : Replies.OK;
  }
}
