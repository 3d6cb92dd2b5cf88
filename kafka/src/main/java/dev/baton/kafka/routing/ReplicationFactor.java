package dev.baton.kafka.routing;

import dev.baton.core.api.RealmView;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;

/**
 * What clients are shown of a partition's members: as many as its topic asked for.
 *
 * <p>Baton keeps three copies where fewer were asked for, and seats stand-ins beside them. Tools
 * such as Terraform read the replication factor from the length of Metadata's list of replicas, and
 * would take any other length for a drift that they must undo.
 */
public final class ReplicationFactor {
  private static final int DEFAULT = 3;

  private ReplicationFactor() {}

  /** {@code asked} is below 1 for a topic that left the factor to Baton. */
  public static int shown(int asked, int nodes) {
    return Math.min(asked < 1 ? DEFAULT : asked, nodes);
  }

  public static int of(Topic topic, RealmView realm) {
    return shown(topic.getReplicas(), members(topic, realm));
  }

  /** How many its first partition has. */
  public static int members(Topic topic, RealmView realm) {
    Route route = realm.route(new PartitionId(topic.getNumber(), 0));
    return (route == null ? topic.getFirstLegs(0) : route.getLeg()).getMembersCount();
  }

  /** How many copies there are, without stand-ins. */
  public static int kept(int asked, int nodes) {
    return Math.min(Math.max(asked, DEFAULT), nodes);
  }
}
