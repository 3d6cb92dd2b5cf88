package dev.baton.control.salvage;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Timelines;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.CatalogState;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.CatalogContent;
import java.util.Collection;
import java.util.Optional;

/**
 * How far a partition's counters leap when it goes on without disks that may have gone further.
 *
 * <p>A leap must pass every earlier one, even if all disks have gone back to before it. Only the
 * clock does not go back with them. So each leap has a time, and the counters that clients see go
 * to where they would be had they risen with the clock, faster than they ever do. A clock that is
 * well behind a leap that the disks know of is wrong or was, so the time then leaps by itself.
 *
 * <p>Legs leap by a fixed step, since earlier releases work out their gaps from the leg's number.
 *
 * <p>Every node may have forgotten a partition's last leap, so the catalog remembers the highest
 * leg and time. It does so in configs of the group shards' topic, which no client sees and every
 * release keeps.
 */
public final class RecoveryJumps {
  /** How far the next leg's number lies beyond every leg and floor that is known. */
  public static final int LEG = 1_000;

  /** At this rate offsets stay below 2^53, which JavaScript clients need, until 2082. */
  public static final long OFFSETS_PER_SECOND = 5_000_000;

  /** At the full rate, leaps would be ahead of the clock from the first. */
  private static final long OFFSETS_PER_SECOND_AHEAD = OFFSETS_PER_SECOND / 10;

  private static final long OFFSET = 1_000_000_000_000L;
  private static final long OFFSET_S = OFFSET / OFFSETS_PER_SECOND;
  private static final long INDEX = 1L << 40;
  private static final int COUNT = 1_000;

  private static final long VERSIONS_PER_SECOND = 1_000_000;

  /** The least step of a leader epoch. It can put the epoch so many seconds ahead of the clock. */
  private static final int EPOCHS = 20;

  /** An index begins with the time of its partition's last leap. */
  private static final int TIME_SHIFT = 32;

  /** Times count from 2025. A clock that is not within 50 years from then is not believed. */
  private static final long EPOCH_S = 1_735_689_600;

  private static final long MAX_TIME_S = 50L * 365 * 24 * 3_600;

  /** Clocks that agree may still differ by this much, and two leaps may come in one second. */
  private static final long CLOCK_SPREAD_S = 60;

  /** Every start of a node takes a block. */
  private static final int PRODUCER_BLOCKS = 10_000;

  /** Blocks are too few to count seconds, so ids also start by the clock within their block. */
  private static final int SECONDS_PER_BLOCK = 128;

  /** Each topic number costs every node a bit, so those only differ with the time of day. */
  private static final int TOPIC_CYCLE_S = 50_000;

  private static final String HIGHEST_LEG = "leaps.highest.leg";
  private static final String HIGHEST_TIME = "leaps.highest.time";
  private static final String FEW_UNTIMED = "leaps.few.untimed";
  private static final int FEW_LEAPS = 20;

  /** Topics below this number may have had partitions that the catalog has forgotten. */
  private static final String FORGETFUL_BELOW = "leaps.topics.below";

  private static final String REGROWN_LEG = "leaps.first.leg";

  private static final String REGROWN_TIME = "leaps.first.time";

  private RecoveryJumps() {}

  /** The time of a leap that the partition makes now. */
  public static long timeS(Route route, CatalogContent catalog, long wallClockMs) {
    long knownS = Math.max(timeOf(route), mark(catalog, HIGHEST_TIME));
    long nowS = wallClockMs / 1_000 - EPOCH_S;
    return knownS - CLOCK_SPREAD_S < nowS && nowS < MAX_TIME_S
        ? Math.max(nowS, knownS + 1)
        : knownS + OFFSET_S;
  }

  /**
   * Earlier releases have added up to n times 10^12 in their n-th leap, so it passes that too.
   * After some 25 leaps that is ahead of the clock, and must still rise with it to pass a forgotten
   * leap.
   *
   * @param fewUntimed see {@link #hasFewUntimed}
   */
  public static long resumeOffset(long endOffset, long leg, long timeS, boolean fewUntimed) {
    long leaps = fewUntimed ? Math.min(leg / LEG, FEW_LEAPS + 1) : leg / LEG;
    long byTime = timeS * OFFSETS_PER_SECOND;
    return Math.max(
        Math.multiplyExact(leaps * (leaps + 1) / 2, OFFSET) + timeS * OFFSETS_PER_SECOND_AHEAD,
        byTime > endOffset ? byTime : (endOffset / OFFSET + 1) * OFFSET);
  }

  /**
   * Whether the realm had made only a few leaps when its level shut earlier releases out. The clock
   * is then ahead of all that those can have added, however many leaps follow.
   */
  public static boolean hasFewUntimed(CatalogContent catalog) {
    long leg = Math.max(mark(catalog, HIGHEST_LEG), mark(catalog, REGROWN_LEG));
    return catalog.maintenance().featureLevel() >= FeatureLevel.TIMED_LEAPS
        && (leg / LEG <= FEW_LEAPS || mark(catalog, FEW_UNTIMED) > 0);
  }

  /** The partition's leg, or a later one that it may have leapt to and that nobody remembers. */
  public static long highestLeg(Route route, CatalogContent catalog) {
    return Math.max(
        route.getLeg().getNumber(), isEverywhere(route) ? 0 : mark(catalog, HIGHEST_LEG));
  }

  /** The change by which the catalog comes to remember these routes' leaps, unless it does. */
  public static Optional<CatalogChange.Builder> unrecorded(
      Collection<Route> routes, CatalogContent catalog) {
    long leg = 0;
    long timeS = 0;
    for (Route route : routes) {
      if (!isEverywhere(route)) {
        leg = Math.max(leg, route.getLeg().getNumber() / LEG * LEG);
        timeS = Math.max(timeS, timeOf(route));
      }
    }
    var configure = CatalogChange.Configure.newBuilder().setTopic(PartitionId.GROUPS_TOPIC);
    if (leg > mark(catalog, HIGHEST_LEG)) {
      configure.putSet(HIGHEST_LEG, Long.toString(leg));
      if (hasFewUntimed(catalog)) {
        configure.putSet(FEW_UNTIMED, "1");
      }
    }
    if (timeS > mark(catalog, HIGHEST_TIME)) {
      configure.putSet(HIGHEST_TIME, Long.toString(timeS));
    }
    return configure.getSetCount() > 0
        ? Optional.of(CatalogChange.newBuilder().setConfigureTopic(configure))
        : Optional.empty();
  }

  /**
   * The number and time of the leg in which a new partition starts. Once the catalog has leapt, any
   * name may be that of a partition which it has forgotten, and whose consumers still run.
   */
  public static Leg firstLeg(CatalogContent catalog) {
    return Leg.newBuilder()
        .setNumber(Math.max(1, mark(catalog, REGROWN_LEG)))
        .setLeapTimeS(mark(catalog, REGROWN_TIME))
        .setFewUntimedLeaps(mark(catalog, REGROWN_LEG) > 0 && hasFewUntimed(catalog))
        .build();
  }

  /** Whether a partition that is added to it may have a forgotten one's id, as well as its name. */
  public static boolean predatesLeap(Topic topic, CatalogContent catalog) {
    return topic.getNumber() < mark(catalog, FORGETFUL_BELOW);
  }

  /**
   * A linked cluster's first block of producer ids. A catalog that has gone back to a backup gives
   * it the number of one that it has forgotten, whose producers may still run.
   */
  public static long firstProducerBlock(long wallClockMs) {
    long nowS = wallClockMs / 1_000 - EPOCH_S;
    return 0 < nowS && nowS < MAX_TIME_S ? nowS / SECONDS_PER_BLOCK : 0;
  }

  static long index(long index, long leaps, long timeS) {
    return timeS << TIME_SHIFT > index ? timeS << TIME_SHIFT : index + leaps * INDEX;
  }

  /** A first leg that an earlier release has put in the catalog may have no time. */
  static int epoch(int epoch, long leaps, long timeS) {
    return Math.toIntExact(timeS == 0 ? epoch + leaps * COUNT : Math.max(epoch + EPOCHS, timeS));
  }

  static long producerBlock(long block, long leaps, long timeS) {
    return Math.max(block, timeS / SECONDS_PER_BLOCK) + leaps * PRODUCER_BLOCKS;
  }

  static long between(Route copy, long leg) {
    return Math.max(1, leg / LEG - copy.getLeg().getNumber() / LEG);
  }

  /**
   * Lost topics keep their numbers to themselves. A partition that a lost change added to an older
   * topic will be added again under the same id, so that must start with a leap.
   */
  static void leap(CatalogState.Builder catalog, long leaps, long timeS) {
    for (Topic.Builder topic : catalog.getTopicsBuilderList()) {
      if (topic.getNumber() == PartitionId.GROUPS_TOPIC) {
        long highest = Math.max(mark(topic.build(), HIGHEST_LEG), mark(topic.build(), REGROWN_LEG));
        topic.putConfigs(REGROWN_LEG, Long.toString((highest / LEG + leaps) * LEG + 1));
        topic.putConfigs(REGROWN_TIME, Long.toString(timeS));
        topic.putConfigs(FORGETFUL_BELOW, Integer.toString(catalog.getNextTopic()));
      }
    }
    int leap = Math.toIntExact(leaps * COUNT);
    catalog.setVersion(Math.max(catalog.getVersion() + leap, timeS * VERSIONS_PER_SECOND));
    catalog.setNextTopic(catalog.getNextTopic() + leap + (int) (timeS % TOPIC_CYCLE_S));
    if (catalog.getMove().getId() != 0) {
      catalog.getMoveBuilder().setId(catalog.getMove().getId() + leap);
    }
  }

  /** Marks the route of a jump. What the lost disks had committed no longer counts against it. */
  static Route.Builder timed(Route.Builder route, long timeS) {
    if (isEverywhere(route.build())) {
      route.setTimeline(Timelines.newEra(route.getLeg()));
    }
    return timeS == 0 ? route : route.setTimedLeg(route.getLeg().getNumber());
  }

  /**
   * The time to which the partition's offsets may have leapt. An earlier release adds to them
   * whatever the clock says: in its n-th leap, less than n + 1 times 10^12.
   */
  private static long timeOf(Route route) {
    long leg = route.getLeg().getNumber();
    long untimed = route.getTimedLeg() == 0 ? 0 : (leg - route.getTimedLeg()) / LEG;
    return (route.getVersion() >> TIME_SHIFT) + untimed * (leg / LEG + 1) * OFFSET_S;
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
