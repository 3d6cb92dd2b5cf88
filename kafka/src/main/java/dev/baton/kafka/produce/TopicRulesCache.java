package dev.baton.kafka.produce;

import dev.baton.core.model.Adoptions;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import org.agrona.collections.Int2ObjectHashMap;

/** The rules of the topics that one client loop writes to. */
final class TopicRulesCache {
  private final Mirror mirror;
  private final Int2ObjectHashMap<TopicRules> byNumber = new Int2ObjectHashMap<>();
  private long sweptAtVersion;

  TopicRulesCache(Mirror mirror) {
    this.mirror = mirror;
  }

  @SuppressWarnings("ReferenceEquality") // The catalog keeps a topic's object until it changes.
  TopicRules of(Topic topic) {
    TopicRules rules = byNumber.get(topic.getNumber());
    if (rules == null || rules.topic != topic || (rules.isSharedWithKafka && !isAdopting())) {
      forgetDeletedTopics();
      rules = new TopicRules(topic, isAdopting());
      byNumber.put(topic.getNumber(), rules);
    }
    return rules;
  }

  private boolean isAdopting() {
    return Adoptions.isUnderWay(mirror.catalog().adoptedKafka());
  }

  private void forgetDeletedTopics() {
    if (sweptAtVersion != mirror.catalog().version()) {
      sweptAtVersion = mirror.catalog().version();
      byNumber.values().removeIf(it -> mirror.catalog().topic(it.topic.getNumber()) == null);
    }
  }
}
