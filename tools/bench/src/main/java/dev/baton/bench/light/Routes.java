package dev.baton.bench.light;

import static java.util.Objects.requireNonNull;

import dev.baton.bench.check.PartitionLedger;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One client's view of the cluster, kept by the rules of the stock client's {@code Metadata}. */
final class Routes {
  private final Map<TopicPartition, Route> byName = new LinkedHashMap<>();
  private final Map<Integer, Node> brokers = new HashMap<>();

  Routes(List<PartitionLedger> partitions) {
    partitions.forEach(partition -> byName.put(partition.name(), new Route(partition)));
  }

  Collection<Route> all() {
    return byName.values();
  }

  Route get(TopicPartition name) {
    return requireNonNull(byName.get(name), () -> "this client never asked for " + name);
  }

  Collection<Node> brokers() {
    return brokers.values();
  }

  @Nullable Node leaderOf(Route route) {
    return brokers.get(route.leader);
  }

  boolean allHaveLeaders() {
    return all().stream().allMatch(route -> leaderOf(route) != null);
  }

  List<String> topics() {
    return byName.keySet().stream().map(TopicPartition::topic).distinct().toList();
  }

  MetadataRequestData question() {
    var question = new MetadataRequestData().setAllowAutoTopicCreation(false);
    for (String topic : topics()) {
      question.topics().add(new MetadataRequestData.MetadataRequestTopic().setName(topic));
    }
    return question;
  }

  /**
   * Ignores a partition whose epoch is lower than one seen. Returns whether any epoch rose or is
   * missing, at which the stock client resets its back-off.
   */
  boolean update(MetadataResponseData answer) {
    brokers.clear();
    answer.brokers().forEach(it -> addBroker(new Node(it.nodeId(), it.host(), it.port())));
    boolean rose = false;
    for (var topic : answer.topics()) {
      if (topic.errorCode() != Errors.NONE.code()) {
        all().stream()
            .filter(route -> route.name().topic().equals(topic.name()))
            .forEach(route -> route.leader = Route.NO_LEADER);
        continue;
      }
      for (var partition : topic.partitions()) {
        Route route = byName.get(new TopicPartition(topic.name(), partition.partitionIndex()));
        int epoch = partition.leaderEpoch();
        if (route != null
            && (epoch >= route.epoch || epoch < 0 || !topic.topicId().equals(route.topicId))) {
          rose |= epoch > route.epoch || epoch < 0;
          route.topicId = topic.topicId();
          route.leader = partition.leaderId();
          route.epoch = epoch;
        }
      }
    }
    return rose;
  }

  /** For the endpoints that come with a hint. */
  void addBroker(Node node) {
    brokers.put(node.id(), node);
  }

  /** Follows the hint in a refusal only to a known broker at a higher epoch, and says if it did. */
  boolean hint(Route route, Errors refusal, Wire.Hint hint) {
    int leader = hint.leader();
    int epoch = hint.epoch();
    boolean followed =
        (refusal == Errors.NOT_LEADER_OR_FOLLOWER || refusal == Errors.FENCED_LEADER_EPOCH)
            && epoch > route.epoch
            && brokers.containsKey(leader);
    if (followed) {
      route.leader = leader;
      route.epoch = epoch;
    }
    return followed;
  }
}
