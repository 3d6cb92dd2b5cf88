package dev.baton.control.salvage;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.CatalogState;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.CatalogContent;
import java.util.Collection;
import java.util.Optional;

/**
 * How far a partition's counters leap when it goes on without disks that may have gone further.
 *
 * <p>All of them leap in step with the leg's number, so a later leap passes an earlier one of which
 * no copy is left. Every node may have forgotten that leg too, so the catalog remembers the
 * highest. It does so in configs of the group shards' topic, which no client sees and every release
 * keeps.
 */
public final class Leaps {
  /** How far the next leg's number lies beyond every leg and floor that is known. */
  public static final int LEG = 1_000;

  static final long INDEX = 1L << 40;
  static final int COUNT = 1_000;

  private static final long OFFSET = 1_000_000_000_000L;

  private static final String HIGHEST_LEG = "leaps.highest.leg";

  /** Topics below this number may have had partitions that the catalog has forgotten. */
  private static final String FORGETFUL_BELOW = "leaps.topics.below";

  private static final String REGROWN_LEG = "leaps.first.leg";

  private Leaps() {}

  /** The n-th leap adds n times 10^12, the most that any release has added. */
  public static long resumeOffset(long endOffset, long leg) {
    long leaps = leg / LEG;
    return Math.multiplyExact(Math.max(leaps * (leaps + 1) / 2, endOffset / OFFSET + 1), OFFSET);
  }

  /** The partition's leg, or a later one that it may have leapt to and that nobody remembers. */
  public static long highestLeg(Route route, CatalogContent catalog) {
    return Math.max(
        route.getLeg().getNumber(), isEverywhere(route) ? 0 : mark(catalog, HIGHEST_LEG));
  }

  /** The change by which the catalog comes to remember these routes' leaps, unless it does. */
  public static Optional<CatalogChange.Builder> unrecorded(
      Collection<Route> routes, CatalogContent catalog) {
    long highest =
        routes.stream()
            .filter(it -> !isEverywhere(it))
            .mapToLong(it -> it.getLeg().getNumber() / LEG * LEG)
            .max()
            .orElse(0);
    var configure =
        CatalogChange.Configure.newBuilder()
            .setTopic(PartitionId.GROUPS_TOPIC)
            .putSet(HIGHEST_LEG, Long.toString(highest));
    return highest > mark(catalog, HIGHEST_LEG)
        ? Optional.of(CatalogChange.newBuilder().setConfigureTopic(configure))
        : Optional.empty();
  }

  /** The leg in which a partition starts that is added to this topic. */
  public static long firstLeg(Topic topic, CatalogContent catalog) {
    return topic.getNumber() < mark(catalog, FORGETFUL_BELOW) ? mark(catalog, REGROWN_LEG) : 1;
  }

  static long between(Route copy, long leg) {
    return Math.max(1, leg / LEG - copy.getLeg().getNumber() / LEG);
  }

  /**
   * Lost topics keep their numbers to themselves. A partition that a lost change added to an older
   * topic will be added again under the same id, so that must start with a leap.
   */
  static void leap(CatalogState.Builder catalog, long leaps) {
    for (Topic.Builder topic : catalog.getTopicsBuilderList()) {
      if (topic.getNumber() == PartitionId.GROUPS_TOPIC) {
        long highest = Math.max(mark(topic.build(), HIGHEST_LEG), mark(topic.build(), REGROWN_LEG));
        topic.putConfigs(REGROWN_LEG, Long.toString((highest / LEG + leaps) * LEG + 1));
        topic.putConfigs(FORGETFUL_BELOW, Integer.toString(catalog.getNextTopic()));
      }
    }
    int leap = Math.toIntExact(leaps * COUNT);
    catalog.setVersion(catalog.getVersion() + leap).setNextTopic(catalog.getNextTopic() + leap);
    if (catalog.getMove().getId() != 0) {
      catalog.getMoveBuilder().setId(catalog.getMove().getId() + leap);
    }
  }

  /** Every survivor has a copy of these, so their legs are never forgotten. */
  private static boolean isEverywhere(Route route) {
    PartitionId partition = PartitionId.unpack(route.getPartition());
    return partition.isControl() || partition.equals(PartitionId.CATALOG);
  }

  private static long mark(CatalogContent catalog, String key) {
    Topic groups = catalog.topics().get(PartitionId.GROUPS_TOPIC);
    return groups == null ? 0 : mark(groups, key);
  }

  private static long mark(Topic groups, String key) {
    return Long.parseLong(groups.getConfigsOrDefault(key, "0"));
  }
}
