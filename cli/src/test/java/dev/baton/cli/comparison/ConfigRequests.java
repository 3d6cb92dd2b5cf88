package dev.baton.cli.comparison;

import java.util.List;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;

/** Reading and changing configs. */
record ConfigRequests(Session session, Topics topics) {
  record Config(String name, String value, boolean onlyKafkaAccepts) {}

  private static Config both(String name, String value) {
    return new Config(name, value, false);
  }

  static Config draw(Session session) {
    if (session.oneIn(5)) {
      session.mark("unsupported config");
      return session.pick(
          List.of(
              new Config("unclean.leader.election.enable", "true", true),
              new Config("min.insync.replicas", "4", true)));
    }
    if (session.oneIn(4)) {
      session.mark("invalid config");
      return session.pick(
          List.of(
              both("no.such.config", "1"),
              both("retention.ms", "soon"),
              both("retention.ms", "-2"),
              both("retention.ms", null),
              both("max.message.bytes", "-1"),
              both("segment.bytes", "1000"),
              both("min.cleanable.dirty.ratio", "2"),
              both("message.timestamp.type", "createtime"),
              both("compression.type", "none"),
              both("compression.gzip.level", "0"),
              both("compression.zstd.level", "23"),
              both("max.decompressed.message.bytes", "0"),
              both("message.timestamp.before.max.ms", "-1"),
              both("leader.replication.throttled.replicas", "0:1,*"),
              both("local.retention.ms", "-3"),
              both("remote.storage.enable", "true"),
              both("cleanup.policy", "never")));
    }
    return session.pick(
        List.of(
            both("retention.ms", "86400000"),
            both("retention.ms", "-1"),
            both("retention.bytes", "1000000000"),
            both("max.message.bytes", "300"),
            both("max.message.bytes", "100000"),
            both("min.insync.replicas", "1"),
            both("segment.bytes", "10000000"),
            both("min.cleanable.dirty.ratio", "0.25"),
            both("retention.bytes", "-5"),
            both("max.message.bytes", "134217728"),
            both("compression.type", "producer"),
            both("compression.lz4.level", " 17"),
            both("follower.replication.throttled.replicas", "0:1, 1:2"),
            both("local.retention.ms", "9999999999"),
            both("remote.log.copy.disable", "TRUE"),
            both("cleanup.policy", "delete"),
            both("unclean.leader.election.enable", "false")));
  }

  /** Whether the manual leaves this config out of those that Baton has. */
  static boolean lacks(String name) {
    return !Manual.topicConfigs().contains(name);
  }

  void describe() {
    short version = session.nextVersion(ApiKeys.DESCRIBE_CONFIGS);
    var resource = new DescribeConfigsResource().setConfigurationKeys(null);
    resource.setResourceType(anyType()).setResourceName(nameFor(resource.resourceType()));
    if (session.oneIn(3)) {
      resource.setConfigurationKeys(
          List.of("retention.ms", "no.such.config").subList(0, session.below(3)));
    }
    var request =
        new DescribeConfigsRequestData()
            .setResources(List.of(resource))
            .setIncludeSynonyms(session.odd("synonyms"))
            .setIncludeDocumentation(version >= 3 && session.odd("documentation"));
    session.compare(
        request,
        version,
        DescribeConfigsResponseData.class,
        answer ->
            answer.results().stream()
                .filter(result -> result.resourceType() == Topics.CONFIG_TYPE)
                .forEach(result -> result.configs().removeIf(config -> lacks(config.name()))));
  }

  /** An unknown operation is left out: it makes the controller of Kafka 4.4 resign. */
  void alterIncrementally() {
    short version = session.nextVersion(ApiKeys.INCREMENTAL_ALTER_CONFIGS);
    var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource();
    Config config = draw(session);
    resource.setResourceType(anyType());
    boolean onlyValidate =
        config.onlyKafkaAccepts() || resource.resourceType() != Topics.CONFIG_TYPE;
    var change =
        new IncrementalAlterConfigsRequestData.AlterableConfig()
            .setName(config.name())
            .setValue(config.value())
            .setConfigOperation((session.oneIn(3) ? OpType.DELETE : OpType.SET).id());
    var request = new IncrementalAlterConfigsRequestData();
    if (session.odd("append")) {
      change.setConfigOperation(OpType.APPEND.id());
    } else if (session.odd("subtract")) {
      change.setConfigOperation(OpType.SUBTRACT.id());
      onlyValidate = true;
    } else if (session.odd("config twice")) {
      resource.configs().add(change.duplicate());
    }
    resource.setResourceName(nameFor(resource.resourceType())).configs().add(change);
    if (session.odd("named twice")) {
      request.resources().add(resource.duplicate());
    }
    request.setValidateOnly(onlyValidate || session.oneIn(5)).resources().add(resource);
    session.compare(request, version, IncrementalAlterConfigsResponseData.class);
    topics.changed();
  }

  /** A topic is never named twice: Kafka 4.4 does not answer that. */
  void replace() {
    short version = session.nextVersion(ApiKeys.ALTER_CONFIGS);
    var resource = new AlterConfigsRequestData.AlterConfigsResource();
    resource.setResourceType(Topics.CONFIG_TYPE);
    Config config = draw(session);
    var change =
        new AlterConfigsRequestData.AlterableConfig()
            .setName(config.name())
            .setValue(config.value());
    var request = new AlterConfigsRequestData();
    if (session.odd("config twice")) {
      resource.configs().add(change.duplicate());
    }
    resource.setResourceName(nameFor(Topics.CONFIG_TYPE)).configs().add(change);
    request
        .setValidateOnly(config.onlyKafkaAccepts() || session.oneIn(5))
        .resources()
        .add(resource);
    session.compare(request, version, AlterConfigsResponseData.class);
    topics.changed();
  }

  private byte anyType() {
    if (session.odd("broker config")) {
      return ConfigResource.Type.BROKER.id();
    }
    return session.odd("group config") ? ConfigResource.Type.GROUP.id() : Topics.CONFIG_TYPE;
  }

  private String nameFor(byte type) {
    if (type == Topics.CONFIG_TYPE) {
      return session.isOdd() ? topics.lasting() : topics.any();
    }
    return type == ConfigResource.Type.BROKER.id() ? "" : session.name("group");
  }
}
