package dev.baton.cli.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;

/** A session's topics, as its broker last showed them. */
final class Topics {
  static final byte CONFIG_TYPE = ConfigResource.Type.TOPIC.id();
  private static final Uuid UNKNOWN_ID = new Uuid(7, 7);

  private final Session session;
  private final boolean isKafka;
  private final Map<String, MetadataResponseTopic> known = new HashMap<>();
  private final Map<String, Set<Uuid>> everyId = new HashMap<>();
  private long marks = 1_000_000_000;

  Topics(Session session, boolean isKafka) {
    this.session = session;
    this.isKafka = isKafka;
    var request = new CreateTopicsRequestData().setTimeoutMs(30_000);
    for (String name : List.of(lasting(), scratch(), ledger(), marker(), session.name("a.b"))) {
      request
          .topics()
          .add(
              new CreatableTopic()
                  .setName(name)
                  .setNumPartitions(3)
                  .setReplicationFactor((short) 1));
    }
    session.ask(request, CreateTopicsResponseData.class);
    changed();
  }

  /** A topic that is never deleted. */
  String lasting() {
    return session.name("lasting");
  }

  /** For writes that only one of the brokers accepts. It is never read. */
  String scratch() {
    return session.name("scratch");
  }

  /** Only transactions write to it. */
  String ledger() {
    return session.name("ledger");
  }

  /** A topic that comes and goes. */
  String passing() {
    return session.name("passing" + session.below(3));
  }

  /** In such a topic epoch 0 is that of a deleted one, which Baton tells apart. */
  boolean isRecreated(String name) {
    return deletedNamesakes(name) > 0;
  }

  String any() {
    if (session.odd("illegal topic name")) {
      return session.pick(List.of("", "..", "a b", "x".repeat(250)));
    }
    return session.oneIn(2) ? lasting() : passing();
  }

  int anyPartition() {
    return session.odd("unknown partition") ? session.pick(List.of(-1, 99)) : session.below(2);
  }

  Uuid id(String name) {
    return known.containsKey(name) ? known.get(name).topicId() : UNKNOWN_ID;
  }

  int partitions(String name) {
    return known.containsKey(name) ? known.get(name).partitions().size() : 0;
  }

  /** What it must be, as no leader changes. Baton's starts one above a deleted namesake's. */
  int epoch(Uuid id) {
    return known.values().stream()
        .filter(topic -> !isKafka && topic.topicId().equals(id))
        .mapToInt(topic -> deletedNamesakes(topic.name()))
        .findAny()
        .orElse(0);
  }

  /** No epoch, the topic's own, or one of the next that it has yet to reach. */
  int anyEpoch(String name, int later) {
    int step = session.below(2 + later) - 1;
    return step < 0 ? step : epoch(id(name)) + step;
  }

  /** Call it after each request that may have changed a topic. */
  void changed() {
    if (isKafka) {
      // It answers a change before applying it, but keeps their order.
      // Once the second mark shows, all before the first is done.
      mark();
      mark();
    }
    known.clear();
    var all = new MetadataRequestData().setTopics(null);
    for (var topic : session.ask(all, MetadataResponseData.class).topics()) {
      known.put(topic.name(), topic);
      session.alias(topic.topicId(), topic.name());
      if (session.owns(topic.name())) {
        everyId.computeIfAbsent(topic.name(), _ -> new HashSet<>()).add(topic.topicId());
        assertThat(topic.partitions())
            .as("the leader epochs of %s", topic.name())
            .extracting(MetadataResponsePartition::leaderEpoch)
            .containsOnly(epoch(topic.topicId()));
      }
    }
  }

  private int deletedNamesakes(String name) {
    return known.containsKey(name) ? everyId.get(name).size() - 1 : 0;
  }

  private String marker() {
    return session.name("marker");
  }

  private void mark() {
    String value = Long.toString(++marks);
    var resource =
        new AlterConfigsResource().setResourceType(CONFIG_TYPE).setResourceName(marker());
    resource.configs().add(new AlterableConfig().setName("retention.ms").setValue(value));
    var alter = new IncrementalAlterConfigsRequestData();
    alter.resources().add(resource);
    var describe = new DescribeConfigsRequestData();
    describe
        .resources()
        .add(
            new DescribeConfigsResource()
                .setResourceType(CONFIG_TYPE)
                .setResourceName(marker())
                .setConfigurationKeys(List.of("retention.ms")));
    do {
      session.ask(alter, IncrementalAlterConfigsResponseData.class);
    } while (session
        .ask(describe, DescribeConfigsResponseData.class)
        .results()
        .getFirst()
        .configs()
        .stream()
        .noneMatch(config -> value.equals(config.value())));
  }
}
