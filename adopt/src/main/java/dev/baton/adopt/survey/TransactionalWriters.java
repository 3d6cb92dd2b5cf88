package dev.baton.adopt.survey;

import static org.apache.kafka.common.internals.Topic.GROUP_METADATA_TOPIC_NAME;

import dev.baton.adopt.link.KafkaWriter;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What Kafka's transactional producers have against a move. See {@link KafkaWriter}. */
final class TransactionalWriters {
  private static final String STOP = ", and would fail after the cut. Stop it, and wait a minute";

  private final Map<Long, String> ids;
  private final long wallClockMs;
  private final List<String> active = new ArrayList<>();
  private final List<String> idle = new ArrayList<>();
  private final List<String> committing = new ArrayList<>();

  /** The transactional ids are by producer id. */
  TransactionalWriters(Map<Long, String> ids, long wallClockMs) {
    this.ids = ids;
    this.wallClockMs = wallClockMs;
  }

  void add(String topic, KafkaWriter writer) {
    if (!writer.inTransaction() && !ids.containsKey(writer.producerId())) {
      return;
    }
    String name =
        "the transactional producer '%s'"
            .formatted(ids.getOrDefault(writer.producerId(), "" + writer.producerId()));
    boolean isActive = writer.isActiveSince(wallClockMs - KafkaWriter.IDLE_MS);
    if (topic.equals(GROUP_METADATA_TOPIC_NAME)) {
      if (isActive) {
        committing.add(name + " commits offsets" + STOP);
      }
    } else if (isActive) {
      active.add(name + " writes to " + topic + STOP);
    } else {
      idle.add(name + " has written to " + topic + ", and must be stopped until Kafka is off");
    }
  }

  /** A warning needs the operator's word. */
  Check toTopics() {
    return Check.of(
        "transactions",
        active.isEmpty() ? Result.WARNING : Result.BLOCKED,
        (active.isEmpty() ? idle : active).stream(),
        "no transactional producer writes to these partitions");
  }

  /** A warning blocks the move that takes the groups. */
  Check toGroups() {
    return Check.of(
        "pipelines",
        Result.WARNING,
        committing.stream(),
        "no offsets are committed in transactions");
  }
}
