package dev.baton.core.model;

/** A partition, by its topic's number in the catalog. Ids are never used again in a realm. */
public record PartitionId(int topic, int index) implements Comparable<PartitionId> {
  public static final int CONTROL_TOPIC = 0;
  public static final int CATALOG_TOPIC = 1;
  public static final int GROUPS_TOPIC = 2;
  public static final int FIRST_USER_TOPIC = 16;
  public static final int GROUP_SHARDS = 32;

  /** How many lanes a partition's schedule has. The last takes delays of years. */
  public static final int LANES = 9;

  private static final int LANE_SHIFT = 24;
  private static final int MANIFESTS_LANE = 13;
  private static final int CLEANED_LANE = 14;

  public static final PartitionId CATALOG = new PartitionId(CATALOG_TOPIC, 0);

  /** The catalog refuses a cluster whose name would give it another's control partition. */
  public static PartitionId control(String cluster) {
    return new PartitionId(CONTROL_TOPIC, cluster.hashCode() & Integer.MAX_VALUE);
  }

  public static PartitionId shardOf(String group) {
    return new PartitionId(GROUPS_TOPIC, Math.floorMod(group.hashCode(), GROUP_SHARDS));
  }

  public static PartitionId unpack(long packed) {
    return new PartitionId((int) (packed >>> 32), (int) packed);
  }

  /** The form used in messages and files. */
  public long packed() {
    return (long) topic << 32 | index;
  }

  /** What the store knows one lane of this partition's schedule by. */
  public PartitionId lane(int lane) {
    return new PartitionId(topic, index | (lane + 1) << LANE_SHIFT);
  }

  /** What the store knows this partition's cleaned chunks by. Their offsets there are addresses. */
  public PartitionId cleaned() {
    return lane(CLEANED_LANE);
  }

  public boolean isCleaned() {
    return isData() && index >> LANE_SHIFT == CLEANED_LANE + 1;
  }

  /** What the store knows this partition's manifests by, if it is compacted. */
  public PartitionId manifests() {
    return lane(MANIFESTS_LANE);
  }

  public boolean isManifests() {
    return isData() && index >> LANE_SHIFT == MANIFESTS_LANE + 1;
  }

  public boolean isScheduleLane() {
    return !equals(owner()) && index >> LANE_SHIFT <= LANES;
  }

  /** The partition whose lane or cleaned chunks this names, or else this one. */
  public PartitionId owner() {
    return isData() ? new PartitionId(topic, index & ((1 << LANE_SHIFT) - 1)) : this;
  }

  public boolean isControl() {
    return topic == CONTROL_TOPIC;
  }

  public boolean isData() {
    return topic >= FIRST_USER_TOPIC;
  }

  @Override
  public int compareTo(PartitionId other) {
    return Long.compare(packed(), other.packed());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PartitionId id && id.topic == topic && id.index == index;
  }

  /** Topics and indexes are both small and dense, so a record's own hash would collide a lot. */
  @Override
  public int hashCode() {
    return topic * 0x9E3779B1 + index;
  }

  @Override
  public String toString() {
    return switch (topic) {
      case CONTROL_TOPIC -> "control";
      case CATALOG_TOPIC -> "catalog";
      case GROUPS_TOPIC -> "groups-" + index;
      default ->
          equals(owner())
              ? "topic" + topic + "-" + index
              : owner() + (isCleaned() ? "-cleaned" : "-lane" + ((index >> LANE_SHIFT) - 1));
    };
  }
}
