package dev.baton.core.leg;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.CatalogContent;
import dev.baton.core.state.ControlContent;
import dev.baton.core.state.PartitionState;
import org.jspecify.annotations.Nullable;

/**
 * Whether a replica may be deleted, now that a later route leaves its node out. That route is only
 * hearsay, and may be of another log. So a copy that a quorum or a release counts on goes only for
 * a committed fact that this node has folded itself:
 *
 * <ul>
 *   <li>the partition's own log has let it go
 *   <li>its own cluster's control has raised the floor, as every release and recovery does first
 *   <li>its own catalog is deleting the topic, or has begun the partition anew
 * </ul>
 */
record Departure(Replicas replicas, Replica replica) {
  boolean isProven(Route latest) {
    Route own = replica.route();
    Host host = replicas.host();
    if (!Routes.names(own, host.node())) {
      return true;
    }
    Topic topic = topic();
    if (latest.getDeleted()) {
      return topic != null && topic.getDeleting();
    }
    // Until the next members are seen, this may be the last copy that abandon or recover can find.
    return (!isCountedOn(own) || isBegunAnew(topic))
        && Quorum.isReached(latest.getLeg(), host.directory()::incarnation);
  }

  /** A planned node and a standby hold only what others do. So does a member with no entry. */
  private boolean isCountedOn(Route own) {
    int node = replicas.host().node();
    ControlContent control = replicas.control();
    long floor = control == null ? 0 : control.floors().of(replica.id());
    long leg = own.getLeg().getNumber();
    if (Routes.member(own.getLeg(), node) != null) {
      return floor <= leg && replica.persistent().log().lastIndex() > 0;
    }
    return floor < leg && Routes.formerNodes(own).contains(node);
  }

  /** A recovered catalog has forgotten the partition, and has since added one of the same id. */
  private boolean isBegunAnew(@Nullable Topic topic) {
    int index = replica.id().index();
    return topic != null
        && index < topic.getFirstLegsCount()
        && topic.getFirstLegs(index).getNumber() > replica.route().getLeg().getNumber();
  }

  private @Nullable Topic topic() {
    PartitionState catalog = replicas.state(PartitionId.CATALOG);
    return catalog == null
        ? null
        : ((CatalogContent) catalog.content()).topics().get(replica.id().topic());
  }
}
