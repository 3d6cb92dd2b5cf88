package dev.baton.control.operator;

import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Survey;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.CatalogContent;
import java.util.Optional;

/** Finds the users' partitions that have too few members, as on a cluster that is too small. */
final class Replication {
  private final MoveScope scope;
  private final Placer source;
  private final boolean sourceIsRetired;

  Replication(NodeDirectory directory, CatalogContent catalog) {
    Move move = catalog.move();
    scope = new MoveScope(move);
    source = new Placer(move.getFrom(), directory);
    sourceIsRetired = catalog.isRetired(move.getFrom());
  }

  /** What it lacks, of what its topic asks for or else of what it had before the latest move. */
  Optional<String> shortfall(Survey.Item item) {
    return item.id().isData() && members(item) < wanted(item)
        ? Optional.of(
            "it has %s of the %s replicas that its topic needs"
                .formatted(members(item), wanted(item)))
        : lostByMoving(item);
  }

  /** Retiring the source takes an operator's consent to this, so it is no news after that. */
  Optional<String> lostByMoving(Survey.Item item) {
    if (!item.id().isData() || sourceIsRetired) {
      return Optional.empty();
    }
    int before = source.replicas(item.id(), item.topic().getReplicas());
    return members(item) < before && scope.selects(item) && !scope.isOnSource(item)
        ? Optional.of(
            "it has %s of the %s replicas that %s keeps"
                .formatted(members(item), before, scope.move().getFrom()))
        : Optional.empty();
  }

  private static int members(Survey.Item item) {
    return item.route().getLeg().getMembersCount();
  }

  /** A topic that left the number to Baton was promised what it got at first. */
  private static int wanted(Survey.Item item) {
    Topic topic = item.topic();
    int asked =
        topic.getReplicas() > 0
            ? topic.getReplicas()
            : topic.getFirstLegs(item.id().index()).getMembersCount();
    return Math.max(asked, TopicSetting.minInSyncReplicas(topic));
  }
}
