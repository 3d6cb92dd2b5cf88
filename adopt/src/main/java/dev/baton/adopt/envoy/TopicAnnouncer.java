package dev.baton.adopt.envoy;

import dev.baton.adopt.link.KafkaView;
import dev.baton.core.api.RealmView;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.image.TopicImage;

/** Makes the changes in a retired Kafka that {@link RetiredTopics} finds, some at a time. */
final class TopicAnnouncer {
  private static final String LANE = "topics";
  private static final int TIMEOUT_MS = 2_000;
  private static final int MAX_TOPICS = 20;
  private static final long PAUSE_MS = 250;
  private static final long REPORTED_AFTER_MS = 5_000;

  private final RealmView realm;
  private final ControllerCalls calls;
  private long dueMs;
  private long agreedAtMs;
  private String outdated = "";

  TopicAnnouncer(RealmView realm, ControllerCalls calls) {
    this.realm = realm;
    this.calls = calls;
    dueMs = realm.scheduler().nowMs();
  }

  /** Why clients that start at Kafka are misled, or nothing. */
  String obstacle() {
    return outdated.isEmpty() || realm.scheduler().nowMs() - agreedAtMs < REPORTED_AFTER_MS
        ? ""
        : "its brokers still describe topic " + outdated + " as it was";
  }

  void advance(KafkaView view, Function<List<Integer>, CompletableFuture<?>> liftCordons) {
    long nowMs = realm.scheduler().nowMs();
    if (nowMs < dueMs || !calls.isIdle(LANE)) {
      return;
    }
    dueMs = nowMs + PAUSE_MS;
    var topics = new RetiredTopics(view, realm.catalog());
    List<TopicImage> deleted = topics.toDelete().stream().limit(MAX_TOPICS).toList();
    var extended = new ArrayList<>(topics.toExtend());
    agreedAtMs = outdated.isEmpty() ? nowMs : agreedAtMs;
    outdated =
        Stream.concat(deleted.stream().map(TopicImage::name), extended.stream().map(Topic::getName))
            .findFirst()
            .orElse("");
    deleted.forEach(
        it -> calls.sendAfter(LANE, CompletableFuture.completedFuture(null), deletion(it)));
    if (!extended.isEmpty()) {
      List<Integer> nodes = List.copyOf(Brokers.of(view).baton());
      CompletableFuture<?> lifted = liftCordons.apply(nodes);
      // Those that Kafka refuses must not keep the others waiting.
      Collections.shuffle(extended);
      extended.stream()
          .limit(MAX_TOPICS)
          .forEach(it -> calls.sendAfter(LANE, lifted, extension(it, view, nodes)));
    }
  }

  private static AbstractRequest.Builder<?> deletion(TopicImage topic) {
    var byId = new DeleteTopicsRequestData.DeleteTopicState().setTopicId(topic.id());
    return new DeleteTopicsRequest.Builder(
        new DeleteTopicsRequestData().setTimeoutMs(TIMEOUT_MS).setTopics(List.of(byId)));
  }

  private AbstractRequest.Builder<?> extension(Topic ours, KafkaView view, List<Integer> nodes) {
    TopicImage theirs = view.image().topics().getTopic(ours.getName());
    if (theirs == null) {
      return creation(ours, nodes);
    }
    return new RetiredTopics(view, realm.catalog()).lacksMark(theirs)
        ? marking(theirs)
        : growth(ours, theirs, nodes);
  }

  private static AbstractRequest.Builder<?> marking(TopicImage topic) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
    var mark = new ConfigEntry(RetiredTopics.MARK.getKey(), RetiredTopics.MARK.getValue());
    return new IncrementalAlterConfigsRequest.Builder(
        List.of(resource),
        Map.of(resource, List.of(new AlterConfigOp(mark, AlterConfigOp.OpType.SET))),
        /* validateOnly= */ false);
  }

  private AbstractRequest.Builder<?> creation(Topic ours, List<Integer> nodes) {
    var topic =
        new CreateTopicsRequestData.CreatableTopic()
            .setName(ours.getName())
            .setNumPartitions(-1)
            .setReplicationFactor((short) -1);
    topic
        .configs()
        .add(
            new CreateTopicsRequestData.CreatableTopicConfig()
                .setName(RetiredTopics.MARK.getKey())
                .setValue(RetiredTopics.MARK.getValue()));
    int factor = ours.getFirstLegs(0).getMembersCount();
    for (int index = 0; index < ours.getFirstLegsCount(); index++) {
      topic
          .assignments()
          .add(
              new CreateTopicsRequestData.CreatableReplicaAssignment()
                  .setPartitionIndex(index)
                  .setBrokerIds(replicas(ours, index, factor, nodes)));
    }
    var request = new CreateTopicsRequestData().setTimeoutMs(TIMEOUT_MS);
    request.topics().add(topic);
    return new CreateTopicsRequest.Builder(request);
  }

  private AbstractRequest.Builder<?> growth(Topic ours, TopicImage theirs, List<Integer> nodes) {
    var topic =
        new CreatePartitionsRequestData.CreatePartitionsTopic()
            .setName(ours.getName())
            .setCount(ours.getFirstLegsCount());
    int factor = theirs.partitions().values().iterator().next().replicas.length;
    for (int index = theirs.partitions().size(); index < ours.getFirstLegsCount(); index++) {
      topic
          .assignments()
          .add(
              new CreatePartitionsRequestData.CreatePartitionsAssignment()
                  .setBrokerIds(replicas(ours, index, factor, nodes)));
    }
    var request = new CreatePartitionsRequestData().setTimeoutMs(TIMEOUT_MS);
    request.topics().add(topic);
    return new CreatePartitionsRequest.Builder(request);
  }

  /**
   * Kafka wants as many for each partition. Where they are not its members, steering mends that.
   */
  private List<Integer> replicas(Topic topic, int index, int factor, List<Integer> nodes) {
    Stream<Integer> members =
        Optional.ofNullable(realm.route(new PartitionId(topic.getNumber(), index))).stream()
            .flatMap(
                it -> Stream.concat(Stream.of(it.getLeader()), Routes.nodes(it.getLeg()).stream()));
    return Stream.concat(members.filter(nodes::contains), nodes.stream())
        .distinct()
        .limit(factor)
        .toList();
  }
}
