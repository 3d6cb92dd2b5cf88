package dev.baton.sim;

import static dev.baton.core.model.CleanupPolicy.CLEANUP_POLICY;
import static dev.baton.core.model.CleanupPolicy.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.baton.core.model.CleanupPolicy.SEGMENT_MS;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Reply;
import dev.baton.sim.client.Producer;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.KeyedPayload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A scenario's verbs for compacted topics. */
record KeyedTopics(Scenario scenario) {
  /** Has a topic compacted as soon as can be, unless the given configs say otherwise. */
  void compact(PartitionId partition, Map<String, String> configs) {
    var all =
        new HashMap<>(
            Map.of(CLEANUP_POLICY, "compact", SEGMENT_MS, "100", MIN_CLEANABLE_DIRTY_RATIO, "0"));
    all.putAll(configs);
    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist(
        "configure compaction",
        (via, next) -> admin.configure(via, partition.topic(), all, next),
        Replies::isOk);
  }

  /**
   * Writes a batch for each text. "a,-b," has key a, a tombstone for b, and a record with no key.
   */
  void write(PartitionId partition, String... batches) {
    var producer = new Producer(scenario.clients(), partition);
    for (String keys : batches) {
      producer.produce(List.of(keys.split(",", -1)));
      scenario.drain(List.of(producer));
    }
  }

  /** The records of some batches, as in "a@0" and "-b@1". */
  static List<String> records(List<Batch> batches) {
    return batches.stream()
        .flatMap(batch -> KeyedPayload.of(batch).items().stream())
        .map(item -> (item.isTombstone() ? "-" : "") + item.key() + "@" + item.offset())
        .toList();
  }
}
