package dev.baton.faults.trial;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.DELETE_RETENTION_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MIN_CLEANABLE_DIRTY_RATIO_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.SEGMENT_MS_CONFIG;

import dev.baton.bench.load.Load;
import dev.baton.bench.load.Preset;
import java.time.Duration;
import java.util.Map;

/** The realm and the load of a trial. */
public record Setup(int oldNodes, int newNodes, int zones, Load load, Storage storage) {
  public static final Setup SMALL = new Setup(3, 3, 3, Preset.SMALL.load(), Storage.DEFAULT);

  /** How the nodes keep their data. */
  public enum Storage {
    DEFAULT,
    /**
     * A checkpoint every few seconds, so that a short run has store files and reuses its journal.
     */
    BUSY,
    /** As {@link #BUSY}, on disks that can be filled. */
    FILLABLE
  }

  public Setup with(Storage storage) {
    return new Setup(oldNodes, newNodes, zones, load, storage);
  }

  public Setup with(Load load) {
    return new Setup(oldNodes, newNodes, zones, load, storage);
  }

  /** Leaves out the lagging groups, which retention would overtake. */
  public Setup withRetention(Duration retention) {
    Load.Topics topics = load.topics();
    Load.Groups groups = load.groups();
    var configs = Map.of(RETENTION_MS_CONFIG, String.valueOf(retention.toMillis()));
    return with(
        load.with(new Load.Topics(topics.count(), topics.partitions(), topics.replicas(), configs))
            .with(
                new Load.Groups(
                    groups.count(),
                    groups.members(),
                    /* lagging= */ 0,
                    groups.protocol(),
                    groups.commitStyle(),
                    groups.commitIntervalMs())));
  }

  /** Few keys, cleaned every second or so, with tombstones that go while a node is away. */
  public Setup withCompaction(Duration tombstones) {
    Load.Topics topics = load.topics();
    var configs =
        Map.of(
            CLEANUP_POLICY_CONFIG,
            CLEANUP_POLICY_COMPACT,
            SEGMENT_MS_CONFIG,
            "1000",
            MIN_CLEANABLE_DIRTY_RATIO_CONFIG,
            "0.01",
            DELETE_RETENTION_MS_CONFIG,
            String.valueOf(tombstones.toMillis()));
    return with(
        load.with(new Load.Topics(topics.count(), topics.partitions(), topics.replicas(), configs))
            .with(new Load.Keys(5_000, 1, load.keys().probeIntervalMs())));
  }

  boolean compacts() {
    return load.topics().configs().containsKey(CLEANUP_POLICY_CONFIG);
  }

  boolean keepsAllRecords() {
    return !load.topics().configs().containsKey(RETENTION_MS_CONFIG);
  }

  public Setup withNodes(int oldNodes, int newNodes) {
    return new Setup(oldNodes, newNodes, zones, load, storage);
  }

  public Setup withZones(int zones) {
    return new Setup(oldNodes, newNodes, zones, load, storage);
  }

  @Override
  public String toString() {
    return "%d + %d nodes in %d zones, %s storage, %d partitions, %d messages a second"
        .formatted(
            oldNodes,
            newNodes,
            zones,
            storage,
            load.topics().partitions(),
            load.producers().messagesPerSecond());
  }
}
