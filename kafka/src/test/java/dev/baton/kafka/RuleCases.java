package dev.baton.kafka;

import static dev.baton.core.proto.Acl.Operation.ALTER;
import static dev.baton.core.proto.Acl.Operation.ALTER_CONFIGS;
import static dev.baton.core.proto.Acl.Operation.CREATE;
import static dev.baton.core.proto.Acl.Operation.DELETE;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE_CONFIGS;
import static dev.baton.core.proto.Acl.Operation.IDEMPOTENT_WRITE;
import static dev.baton.core.proto.Acl.Operation.READ;
import static dev.baton.core.proto.Acl.Operation.WRITE;
import static dev.baton.core.proto.Acl.Resource.CLUSTER;
import static dev.baton.core.proto.Acl.Resource.GROUP;
import static dev.baton.core.proto.Acl.Resource.TOPIC;
import static dev.baton.core.proto.Acl.Resource.TRANSACTIONAL_ID;

import dev.baton.core.proto.Acl;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequestCollection;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/** A request of each API, and the right that Kafka demands for it. */
final class RuleCases {
  static final String GROUP_ID = "billing";
  static final String TRANSACTION = "ledger";

  /** These are never refused. Their answers leave out what is hidden. */
  static final Set<ApiKeys> FILTERED_ONLY =
      Set.of(ApiKeys.LIST_GROUPS, ApiKeys.LIST_TRANSACTIONS, ApiKeys.DESCRIBE_CLUSTER);

  private static final String ORDERS = Samples.TOPIC;
  private static final byte ANY = 1;

  record Case(
      ApiMessage request, Acl.Operation operation, Acl.Resource resource, List<Integer> versions) {
    ApiKeys key() {
      return ApiKeys.forId(request.apiKey());
    }

    String name() {
      return switch (resource) {
        case TOPIC -> ORDERS;
        case GROUP -> GROUP_ID;
        case TRANSACTIONAL_ID -> TRANSACTION;
        default -> "kafka-cluster";
      };
    }

    @Override
    public String toString() {
      return key().name + " needs " + operation + " on " + resource;
    }
  }

  private RuleCases() {}

  static Stream<Case> all() {
    return Stream.of(data(), topics(), cluster(), groups(), offsets(), transactions())
        .flatMap(cases -> cases);
  }

  private static Stream<Case> data() {
    var partition = new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(-1);
    var offsets =
        new ListOffsetsRequestData.ListOffsetsTopic()
            .setName(ORDERS)
            .setPartitions(List.of(partition));
    return Stream.of(
        of(Samples.produce(0, Samples.batch(1)), WRITE, TOPIC, 3, 12),
        of(Samples.fetch(0).setMaxWaitMs(0), READ, TOPIC, 4, 12),
        of(Samples.metadata(ORDERS), DESCRIBE, TOPIC, 0, 13),
        of(new ListOffsetsRequestData().setTopics(List.of(offsets)), DESCRIBE, TOPIC, 1, 10),
        of(Samples.epochEnd(0, 0), DESCRIBE, TOPIC, 2, 4),
        of(
            new InitProducerIdRequestData().setTransactionalId(null),
            IDEMPOTENT_WRITE,
            CLUSTER,
            0,
            5));
  }

  private static Stream<Case> topics() {
    var create = new CreateTopicsRequestData();
    create.topics().add(new CreateTopicsRequestData.CreatableTopic().setName(ORDERS));
    var grow = new CreatePartitionsRequestData();
    grow.topics()
        .add(new CreatePartitionsRequestData.CreatePartitionsTopic().setName(ORDERS).setCount(3));
    var deleted = new DeleteTopicsRequestData.DeleteTopicState().setName(ORDERS);
    var trimmed =
        new DeleteRecordsRequestData.DeleteRecordsTopic()
            .setName(ORDERS)
            .setPartitions(List.of(new DeleteRecordsRequestData.DeleteRecordsPartition()));
    byte type = ConfigResource.Type.TOPIC.id();
    var described =
        new DescribeConfigsRequestData.DescribeConfigsResource()
            .setResourceType(type)
            .setResourceName(ORDERS);
    var alter = new IncrementalAlterConfigsRequestData();
    alter
        .resources()
        .add(
            new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(type)
                .setResourceName(ORDERS));
    var replace = new AlterConfigsRequestData();
    replace
        .resources()
        .add(
            new AlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(type)
                .setResourceName(ORDERS));
    var produced =
        new DescribeProducersRequestData.TopicRequest()
            .setName(ORDERS)
            .setPartitionIndexes(List.of(0));
    return Stream.of(
        of(
            new DescribeProducersRequestData()
                .setTopics(new TopicRequestCollection(List.of(produced))),
            READ,
            TOPIC,
            0),
        of(replace, ALTER_CONFIGS, TOPIC, 0, 2),
        of(create, CREATE, TOPIC, 2, 7),
        of(grow, ALTER, TOPIC, 0, 3),
        of(new DeleteTopicsRequestData().setTopicNames(List.of(ORDERS)), DELETE, TOPIC, 1, 5),
        of(new DeleteTopicsRequestData().setTopics(List.of(deleted)), DELETE, TOPIC, 6),
        of(new DeleteRecordsRequestData().setTopics(List.of(trimmed)), DELETE, TOPIC, 0, 2),
        of(
            new DescribeConfigsRequestData().setResources(List.of(described)),
            DESCRIBE_CONFIGS,
            TOPIC,
            1,
            4),
        of(alter, ALTER_CONFIGS, TOPIC, 0, 1));
  }

  private static Stream<Case> cluster() {
    var acl =
        new CreateAclsRequestData.AclCreation()
            .setPrincipal("User:bob")
            .setHost("*")
            .setResourceType((byte) TOPIC.getNumber())
            .setResourceName(ORDERS)
            .setOperation((byte) READ.getNumber())
            .setPermissionType((byte) 3);
    var filter =
        new DeleteAclsRequestData.DeleteAclsFilter()
            .setResourceTypeFilter(ANY)
            .setOperation(ANY)
            .setPermissionType(ANY);
    var list =
        new DescribeAclsRequestData()
            .setResourceTypeFilter(ANY)
            .setOperation(ANY)
            .setPermissionType(ANY);
    var removal =
        new AlterUserScramCredentialsRequestData.ScramCredentialDeletion()
            .setName("root")
            .setMechanism((byte) 2);
    var quota = QuotasTest.setting("producer_byte_rate", 1e9, Map.of("user", "bob"));
    return Stream.of(
        of(quota, ALTER_CONFIGS, CLUSTER, 0, 1),
        of(new CreateAclsRequestData().setCreations(List.of(acl)), ALTER, CLUSTER, 1, 3),
        of(new DeleteAclsRequestData().setFilters(List.of(filter)), ALTER, CLUSTER, 1, 3),
        of(list, DESCRIBE, CLUSTER, 1, 3),
        of(
            new AlterUserScramCredentialsRequestData().setDeletions(List.of(removal)),
            ALTER,
            CLUSTER,
            0),
        of(
            new DescribeUserScramCredentialsRequestData()
                .setUsers(
                    List.of(
                        new DescribeUserScramCredentialsRequestData.UserName().setName("root"))),
            DESCRIBE,
            CLUSTER,
            0),
        of(new AlterPartitionReassignmentsRequestData(), ALTER, CLUSTER, 0, 1),
        of(new ListPartitionReassignmentsRequestData(), DESCRIBE, CLUSTER, 0),
        of(new ElectLeadersRequestData(), ALTER, CLUSTER, 1, 2),
        of(new DescribeQuorumRequestData(), DESCRIBE, CLUSTER, 0, 2),
        of(new ListConfigResourcesRequestData(), DESCRIBE_CONFIGS, CLUSTER, 0, 1),
        of(Samples.moveToFolder("data.dir", "orders"), ALTER, CLUSTER, 1, 2),
        of(new DescribeLogDirsRequestData(), DESCRIBE, CLUSTER, 3, 5),
        of(new DescribeClientQuotasRequestData(), DESCRIBE_CONFIGS, CLUSTER, 0, 1));
  }

  private static Stream<Case> groups() {
    List<String> ids = List.of(GROUP_ID);
    var beat =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP_ID)
            .setSubscribedTopicNames(List.of(ORDERS));
    return Stream.of(
        of(new FindCoordinatorRequestData().setKey(GROUP_ID), DESCRIBE, GROUP, 0, 3),
        of(new FindCoordinatorRequestData().setCoordinatorKeys(ids), DESCRIBE, GROUP, 4, 6),
        of(new JoinGroupRequestData().setGroupId(GROUP_ID), READ, GROUP, 0, 9),
        of(new SyncGroupRequestData().setGroupId(GROUP_ID), READ, GROUP, 0, 5),
        of(new HeartbeatRequestData().setGroupId(GROUP_ID), READ, GROUP, 0, 4),
        of(new LeaveGroupRequestData().setGroupId(GROUP_ID), READ, GROUP, 0, 5),
        of(beat, READ, GROUP, 0, 1),
        of(beat, DESCRIBE, TOPIC, 0, 1),
        of(new ConsumerGroupDescribeRequestData().setGroupIds(ids), DESCRIBE, GROUP, 0, 1),
        of(new DescribeGroupsRequestData().setGroups(ids), DESCRIBE, GROUP, 0, 6),
        of(new DeleteGroupsRequestData().setGroupsNames(ids), DELETE, GROUP, 0, 2));
  }

  private static Stream<Case> offsets() {
    var committed =
        new OffsetCommitRequestData.OffsetCommitRequestTopic()
            .setName(ORDERS)
            .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()));
    var commit = new OffsetCommitRequestData().setGroupId(GROUP_ID).setTopics(List.of(committed));
    var delete = new OffsetDeleteRequestData().setGroupId(GROUP_ID);
    delete
        .topics()
        .add(
            new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                .setName(ORDERS)
                .setPartitions(
                    List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));
    var asked =
        new OffsetFetchRequestData.OffsetFetchRequestTopic()
            .setName(ORDERS)
            .setPartitionIndexes(List.of(0));
    var fetchOne = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(List.of(asked));
    var group = new OffsetFetchRequestData.OffsetFetchRequestGroup().setGroupId(GROUP_ID);
    return Stream.of(
        of(commit, READ, GROUP, 2, 9),
        of(commit, READ, TOPIC, 2, 9),
        of(delete, DELETE, GROUP, 0),
        of(delete, READ, TOPIC, 0),
        of(fetchOne, DESCRIBE, GROUP, 1, 7),
        of(fetchOne, DESCRIBE, TOPIC, 1, 7),
        of(new OffsetFetchRequestData().setGroups(List.of(group)), DESCRIBE, GROUP, 8, 10));
  }

  private static Stream<Case> transactions() {
    List<String> ids = List.of(TRANSACTION);
    var find = new FindCoordinatorRequestData().setKeyType(CoordinatorType.TRANSACTION.id());
    var add = new AddPartitionsToTxnRequestData().setV3AndBelowTransactionalId(TRANSACTION);
    add.v3AndBelowTopics()
        .add(
            new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic()
                .setName(ORDERS)
                .setPartitions(List.of(0)));
    var addOffsets =
        new AddOffsetsToTxnRequestData().setTransactionalId(TRANSACTION).setGroupId(GROUP_ID);
    var committed =
        new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
            .setName(ORDERS)
            .setPartitions(
                List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition()));
    var commit =
        new TxnOffsetCommitRequestData()
            .setTransactionalId(TRANSACTION)
            .setGroupId(GROUP_ID)
            .setTopics(List.of(committed));
    var marked =
        new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
            .setName(ORDERS)
            .setPartitionIndexes(List.of(0));
    var marker = new WriteTxnMarkersRequestData.WritableTxnMarker().setTopics(List.of(marked));
    return Stream.of(
        of(find.duplicate().setKey(TRANSACTION), DESCRIBE, TRANSACTIONAL_ID, 1, 3),
        of(find.duplicate().setCoordinatorKeys(ids), DESCRIBE, TRANSACTIONAL_ID, 4, 6),
        of(
            new InitProducerIdRequestData().setTransactionalId(TRANSACTION),
            WRITE,
            TRANSACTIONAL_ID,
            0,
            5),
        of(
            Samples.produce(0, Samples.batch(1)).setTransactionalId(TRANSACTION),
            WRITE,
            TRANSACTIONAL_ID,
            3,
            12),
        of(add, WRITE, TRANSACTIONAL_ID, 0, 3),
        of(add, WRITE, TOPIC, 0, 3),
        of(addOffsets, WRITE, TRANSACTIONAL_ID, 0, 4),
        of(addOffsets, READ, GROUP, 0, 4),
        of(commit, WRITE, TRANSACTIONAL_ID, 0, 5),
        of(commit, READ, GROUP, 0, 5),
        of(commit, READ, TOPIC, 0, 5),
        of(new EndTxnRequestData().setTransactionalId(TRANSACTION), WRITE, TRANSACTIONAL_ID, 0, 5),
        of(
            new DescribeTransactionsRequestData().setTransactionalIds(ids),
            DESCRIBE,
            TRANSACTIONAL_ID,
            0),
        of(new WriteTxnMarkersRequestData().setMarkers(List.of(marker)), ALTER, CLUSTER, 1, 2));
  }

  private static Case of(
      ApiMessage request, Acl.Operation operation, Acl.Resource resource, Integer... versions) {
    return new Case(request, operation, resource, List.of(versions));
  }
}
