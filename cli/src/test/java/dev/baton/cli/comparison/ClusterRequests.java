package dev.baton.cli.comparison;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListConfigResourcesResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.DescribeQuorumRequest;

/** What clients ask in order to find their way. */
record ClusterRequests(Session session, Topics topics) {
  void apiVersions() {
    short version = session.nextVersion(ApiKeys.API_VERSIONS);
    var request =
        new ApiVersionsRequestData().setClientSoftwareName("test").setClientSoftwareVersion("1.0");
    if (session.odd("illegal software name")) {
      request.setClientSoftwareName(session.pick(List.of("", "a b")));
    } else if (session.odd("another broker")) {
      request.setClusterId("elsewhere").setNodeId(7);
    } else if (session.odd("half an address")) {
      request.setClusterId("elsewhere");
    }
    session.compare(request, version, ApiVersionsResponseData.class);
    if (request.clusterId() != null) {
      session.reconnect();
    }
  }

  void metadata() {
    short version = session.nextVersion(ApiKeys.METADATA);
    var request = new MetadataRequestData();
    boolean byId = version >= 10 && session.oneIn(3);
    if (byId && version < 12) {
      session.mark("topic ids too early");
    }
    for (int count = session.below(3); count > 0; count--) {
      String name = topics.any();
      var topic = new MetadataRequestTopic();
      request.topics().add(byId ? topic.setTopicId(topics.id(name)) : topic.setName(name));
    }
    if (request.topics().stream().distinct().count() < request.topics().size()) {
      session.mark("named twice");
    }
    if (version >= 1 && session.oneIn(5)) {
      request.setTopics(null);
    }
    request
        .setAllowAutoTopicCreation(version < 4 || session.oneIn(2))
        .setIncludeTopicAuthorizedOperations(version >= 8 && session.oneIn(3))
        .setIncludeClusterAuthorizedOperations(version >= 8 && version <= 10 && session.oneIn(3));
    boolean all = request.topics() == null || request.topics().isEmpty();
    session.compare(
        request,
        version,
        MetadataResponseData.class,
        answer -> answer.topics().removeIf(topic -> all && !session.owns(topic.name())));
  }

  void describeCluster() {
    short version = session.nextVersion(ApiKeys.DESCRIBE_CLUSTER);
    var request =
        new DescribeClusterRequestData()
            .setIncludeClusterAuthorizedOperations(session.oneIn(3))
            .setIncludeFencedBrokers(version >= 2 && session.oneIn(2));
    if (version >= 1 && session.oneIn(3)) {
      request.setEndpointType((byte) session.below(4));
    }
    session.compare(request, version, DescribeClusterResponseData.class);
  }

  void describeLogDirs() {
    short version = session.nextVersion(ApiKeys.DESCRIBE_LOG_DIRS);
    var topic =
        new DescribeLogDirsRequestData.DescribableLogDirTopic()
            .setTopic(topics.lasting())
            .setPartitions(List.of(topics.anyPartition()));
    var request = new DescribeLogDirsRequestData();
    request.topics().add(topic);
    session.compare(request, version, DescribeLogDirsResponseData.class);
  }

  void alterReplicaLogDirs() {
    var folder = new AlterReplicaLogDirsRequestData.AlterReplicaLogDir().setPath("/no/such/folder");
    folder
        .topics()
        .add(
            new AlterReplicaLogDirsRequestData.AlterReplicaLogDirTopic()
                .setName(topics.lasting())
                .setPartitions(List.of(0)));
    var request = new AlterReplicaLogDirsRequestData();
    request.dirs().add(folder);
    session.compare(
        request,
        session.nextVersion(ApiKeys.ALTER_REPLICA_LOG_DIRS),
        AlterReplicaLogDirsResponseData.class);
  }

  void describeQuorum() {
    var log = new TopicPartition(session.oneIn(3) ? "other" : "__cluster_metadata", 0);
    session.compare(
        DescribeQuorumRequest.singletonRequest(log),
        session.nextVersion(ApiKeys.DESCRIBE_QUORUM),
        DescribeQuorumResponseData.class);
  }

  void listConfigResources() {
    short version = session.nextVersion(ApiKeys.LIST_CONFIG_RESOURCES);
    var request = new ListConfigResourcesRequestData();
    if (version >= 1) {
      request.resourceTypes().add(session.oneIn(4) ? (byte) 77 : Topics.CONFIG_TYPE);
    }
    session.compare(
        request,
        version,
        ListConfigResourcesResponseData.class,
        answer -> answer.configResources().removeIf(it -> !session.owns(it.resourceName())));
  }

  void findCoordinator() {
    short version = session.nextVersion(ApiKeys.FIND_COORDINATOR);
    var keys = new ArrayList<String>();
    for (int count = 1 + session.below(2); count > 0; count--) {
      keys.add(session.pick(List.of("", session.name("one"), session.name("two"))));
    }
    var request =
        version >= 4
            ? new FindCoordinatorRequestData().setCoordinatorKeys(keys)
            : new FindCoordinatorRequestData().setKey(keys.getFirst());
    if (version >= 1 && session.odd("transaction")) {
      request.setKeyType((byte) 1);
    } else if (version >= 1 && session.odd("share group")) {
      request.setKeyType((byte) 2);
    } else if (version >= 1 && session.odd("unknown key type")) {
      request.setKeyType((byte) 9);
    }
    session.compare(request, version, FindCoordinatorResponseData.class);
  }
}
