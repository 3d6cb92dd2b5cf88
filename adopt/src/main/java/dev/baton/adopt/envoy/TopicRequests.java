package dev.baton.adopt.envoy;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
import org.jspecify.annotations.Nullable;

/** The requests for the changes that {@link RetiredTopics} finds, with replicas on these nodes. */
record TopicRequests(
    RetiredTopics topics, Function<PartitionId, @Nullable Route> routes, List<Integer> nodes) {
  private static final int TIMEOUT_MS = 2_000;
  private static final int MAX_TOPICS = 20;

  /**
   * Those of one turn, in order. A topic's successor comes straight behind its deletion, or any
   * client's Metadata request would have Kafka create it, with the wrong number of partitions.
   */
  List<AbstractRequest.Builder<?>> of(List<TopicImage> toDelete, List<Topic> toExtend) {
    var requests = new ArrayList<AbstractRequest.Builder<?>>();
    var extended = new ArrayList<>(toExtend);
    for (TopicImage theirs : toDelete.subList(0, Math.min(toDelete.size(), MAX_TOPICS))) {
      requests.add(deletion(theirs));
      Topic successor = topics.catalog().topic(theirs.name());
      if (successor != null) {
        requests.add(creation(successor));
        extended.remove(successor);
      }
    }
    // Those that Kafka refuses must not keep the others waiting.
    Collections.shuffle(extended);
    extended.stream().limit(MAX_TOPICS).forEach(it -> requests.add(extension(it)));
    return requests;
  }

  private static AbstractRequest.Builder<?> deletion(TopicImage topic) {
    var byId = new DeleteTopicsRequestData.DeleteTopicState().setTopicId(topic.id());
    return new DeleteTopicsRequest.Builder(
        new DeleteTopicsRequestData().setTimeoutMs(TIMEOUT_MS).setTopics(List.of(byId)));
  }

  private AbstractRequest.Builder<?> extension(Topic ours) {
    TopicImage theirs = topics.view().image().topics().getTopic(ours.getName());
    if (theirs == null) {
      return creation(ours);
    }
    return topics.lacksMark(theirs) ? marking(theirs) : growth(ours, theirs);
  }

  private static AbstractRequest.Builder<?> marking(TopicImage topic) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
    var mark = new ConfigEntry(RetiredTopics.MARK.getKey(), RetiredTopics.MARK.getValue());
    return new IncrementalAlterConfigsRequest.Builder(
        List.of(resource),
        Map.of(resource, List.of(new AlterConfigOp(mark, AlterConfigOp.OpType.SET))),
        /* validateOnly= */ false);
  }

  private AbstractRequest.Builder<?> creation(Topic ours) {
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
                  .setBrokerIds(replicas(ours, index, factor)));
    }
    var request = new CreateTopicsRequestData().setTimeoutMs(TIMEOUT_MS);
    request.topics().add(topic);
    return new CreateTopicsRequest.Builder(request);
  }

  private AbstractRequest.Builder<?> growth(Topic ours, TopicImage theirs) {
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
                  .setBrokerIds(replicas(ours, index, factor)));
    }
    var request = new CreatePartitionsRequestData().setTimeoutMs(TIMEOUT_MS);
    request.topics().add(topic);
    return new CreatePartitionsRequest.Builder(request);
  }

  /**
   * Kafka wants as many for each partition. Where they are not its members, steering mends that.
   */
  private List<Integer> replicas(Topic topic, int index, int factor) {
    Stream<Integer> members =
        Optional.ofNullable(routes.apply(new PartitionId(topic.getNumber(), index))).stream()
            .flatMap(
                it -> Stream.concat(Stream.of(it.getLeader()), Routes.nodes(it.getLeg()).stream()));
    return Stream.concat(members.filter(nodes::contains), nodes.stream())
        .distinct()
        .limit(factor)
        .toList();
  }
}
