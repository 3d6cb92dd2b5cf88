package dev.baton.cli.endtoend;

import static dev.baton.cli.endtoend.FrontedKafka.grant;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Three applications of the user "shop". Each has a topic, its writer and a group that reads it.
 */
final class Applications implements AutoCloseable {
  static final List<String> NAMES = List.of("shop.orders", "shop.carts", "open.clicks");

  /** The topic and the group have its name. */
  record Application(
      String name, List<TopicPartition> partitions, CountingWriter writer, CountingGroup group) {
    /** A rolling restart, in which the member that is still on Kafka carries the group. */
    void repoint(String bootstrap) throws Exception {
      writer.repoint(bootstrap);
      group.repointOne(bootstrap);
      group.awaitProgress();
      group.repointOne(bootstrap);
      group.awaitProgress();
    }
  }

  final List<Application> all = new ArrayList<>();

  /** They start on Kafka. */
  Applications(FrontedKafka kafka) throws Exception {
    var ofMembers = new HashMap<>(kafka.login("shop"));
    ofMembers.put("heartbeat.interval.ms", "300");
    for (String name : NAMES) {
      List<TopicPartition> partitions = kafka.createTopic(name, 2);
      all.add(
          new Application(
              name,
              partitions,
              new CountingWriter(kafka.direct(), kafka.login("shop"), partitions),
              new CountingGroup(name, kafka.direct(), ofMembers, partitions)));
    }
    awaitProgress();
    var _ = takeWorstWait();
  }

  /** One grant is to a user and one to everyone. Each covers other topics and operations too. */
  static void grantRights(FrontedKafka kafka) throws Exception {
    kafka.create(
        grant("shop", AclOperation.ALL, ResourceType.TOPIC, "shop."),
        grant("*", AclOperation.ALL, ResourceType.TOPIC, "open."),
        grant("shop", AclOperation.READ, ResourceType.GROUP, "*"));
  }

  void awaitProgress() throws Exception {
    for (Application it : all) {
      it.writer().awaitProgress();
      it.group().awaitProgress();
    }
  }

  /** Of any write since the last call. */
  Duration takeWorstWait() {
    return all.stream()
        .map(it -> it.writer().takeWorstWait())
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Stops them, and checks every record. Returns each group's last commits. */
  Map<String, Map<TopicPartition, Long>> assertAllIsRead(String bootstrap) throws Exception {
    var commits = new HashMap<String, Map<TopicPartition, Long>>();
    for (Application it : all) {
      commits.put(it.name(), it.group().stop());
      it.writer().assertAllIsRead(bootstrap);
    }
    return commits;
  }

  @Override
  public void close() {
    for (Application it : all) {
      it.writer().close();
      it.group().close();
    }
  }
}
