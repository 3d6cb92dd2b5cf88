package dev.baton.cli.comparison;

import java.util.List;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsAssignment;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequestCollection;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;

/** Creating, growing and deleting topics. What only one broker accepts is only validated. */
record TopicRequests(Session session, Topics topics) {
  private static final int TIMEOUT_MS = 30_000;

  void create() {
    short version = session.nextVersion(ApiKeys.CREATE_TOPICS);
    var request =
        new CreateTopicsRequestData().setTimeoutMs(TIMEOUT_MS).setValidateOnly(session.oneIn(6));
    var topic =
        new CreatableTopic()
            .setName(topics.any())
            .setNumPartitions(session.pick(List.of(-1, 2, 3)))
            .setReplicationFactor(session.pick(List.of(-1, 1)).shortValue());
    if (session.odd("no partitions")) {
      topic.setNumPartitions(session.pick(List.of(0, -2)));
    } else if (session.odd("too many partitions")) {
      topic.setName(session.name("huge")).setNumPartitions(10_001);
    } else if (session.odd("impossible replication factor")) {
      topic.setReplicationFactor(session.pick(List.of(0, -2, 3, 4)).shortValue());
    } else if (session.odd("replica assignment")) {
      request.setValidateOnly(true);
      topic.setNumPartitions(-1).setReplicationFactor((short) -1);
      topic.assignments().add(new CreatableReplicaAssignment().setBrokerIds(List.of(0)));
    } else if (session.odd("colliding name")) {
      request.setValidateOnly(true);
      topic.setName(session.name("a_b"));
    } else if (session.odd("named twice")) {
      request.topics().add(topic.setName(topics.passing()).duplicate());
    } else if (session.oneIn(2)) {
      var config = ConfigRequests.draw(session);
      request.setValidateOnly(request.validateOnly() || config.onlyKafkaAccepts());
      topic
          .configs()
          .add(new CreatableTopicConfig().setName(config.name()).setValue(config.value()));
    }
    if (request.validateOnly()) {
      session.mark("validate only");
    }
    request.topics().add(topic);
    session.compare(
        request,
        version,
        CreateTopicsResponseData.class,
        answer -> {
          topics.changed();
          answer.topics().stream()
              .filter(result -> result.configs() != null)
              .forEach(result -> result.configs().removeIf(c -> ConfigRequests.lacks(c.name())));
        });
  }

  void reassign() {
    short version = session.nextVersion(ApiKeys.ALTER_PARTITION_REASSIGNMENTS);
    // Null cancels a reassignment, and Kafka's only broker is 0.
    List<Integer> replicas =
        session.odd("replica assignment") ? List.of(0) : session.oneIn(2) ? List.of(77) : null;
    var partition =
        new ReassignablePartition().setPartitionIndex(topics.anyPartition()).setReplicas(replicas);
    var request = new AlterPartitionReassignmentsRequestData().setTimeoutMs(TIMEOUT_MS);
    request
        .topics()
        .add(new ReassignableTopic().setName(topics.any()).setPartitions(List.of(partition)));
    session.compare(request, version, AlterPartitionReassignmentsResponseData.class);
  }

  void elect() {
    short version = session.nextVersion(ApiKeys.ELECT_LEADERS);
    var request =
        new ElectLeadersRequestData().setElectionType((byte) (version >= 1 ? session.below(2) : 0));
    var asked = new ElectLeadersRequestData.TopicPartitions().setTopic(topics.any());
    request.topicPartitions().add(asked.setPartitions(List.of(topics.anyPartition())));
    session.compare(request, version, ElectLeadersResponseData.class);
  }

  /** Each broker hands out its own ids, so it asks about topics that have no producers. */
  void describeProducers() {
    var asked =
        new DescribeProducersRequestData.TopicRequest()
            .setName(session.oneIn(8) ? "a b" : topics.passing())
            .setPartitionIndexes(List.of(topics.anyPartition()));
    session.compare(
        new DescribeProducersRequestData().setTopics(new TopicRequestCollection(List.of(asked))),
        session.nextVersion(ApiKeys.DESCRIBE_PRODUCERS),
        DescribeProducersResponseData.class);
  }

  void listReassignments() {
    session.compare(
        new ListPartitionReassignmentsRequestData().setTimeoutMs(TIMEOUT_MS),
        session.nextVersion(ApiKeys.LIST_PARTITION_REASSIGNMENTS),
        ListPartitionReassignmentsResponseData.class);
  }

  void grow() {
    short version = session.nextVersion(ApiKeys.CREATE_PARTITIONS);
    var request =
        new CreatePartitionsRequestData()
            .setTimeoutMs(TIMEOUT_MS)
            .setValidateOnly(session.oneIn(4));
    String name = session.oneIn(8) ? "a b" : topics.passing();
    var topic =
        new CreatePartitionsTopic()
            .setName(name)
            .setCount(topics.partitions(name) + session.pick(List.of(-1, 0, 1, 1, 2)))
            .setAssignments(null);
    if (session.odd("replica assignment")) {
      request.setValidateOnly(true);
      topic.setCount(topics.partitions(name) + 1);
      topic.setAssignments(List.of(new CreatePartitionsAssignment().setBrokerIds(List.of(0))));
    } else if (session.odd("empty assignment")) {
      request.setValidateOnly(true);
      topic.setAssignments(List.of());
    } else if (session.odd("named twice")) {
      request.topics().add(topic.duplicate());
    }
    request.topics().add(topic);
    session.compare(request, version, CreatePartitionsResponseData.class);
    topics.changed();
  }

  void delete() {
    short version = session.nextVersion(ApiKeys.DELETE_TOPICS);
    var request = new DeleteTopicsRequestData().setTimeoutMs(TIMEOUT_MS);
    String name = session.odd("illegal topic name") ? "a b" : topics.passing();
    var byName = new DeleteTopicState().setName(name);
    var byId = new DeleteTopicState().setName(null).setTopicId(topics.id(name));
    if (version < 6) {
      request.setTopicNames(session.odd("named twice") ? List.of(name, name) : List.of(name));
    } else if (session.oneIn(2)) {
      request.setTopics(List.of(session.pick(List.of(byName, byId))));
    } else {
      session.mark("ambiguous topic");
      request.setTopics(
          session.pick(
              List.of(
                  List.of(byName, byName),
                  List.of(byId, byId),
                  List.of(byName, byId),
                  List.of(byId.duplicate().setName(name)),
                  List.of(new DeleteTopicState().setName(null)))));
    }
    session.compare(request, version, DeleteTopicsResponseData.class);
    topics.changed();
  }
}
