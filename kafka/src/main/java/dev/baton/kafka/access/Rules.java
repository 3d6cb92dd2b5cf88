package dev.baton.kafka.access;

import static dev.baton.core.proto.Acl.Operation.ALTER;
import static dev.baton.core.proto.Acl.Operation.ALTER_CONFIGS;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE_CONFIGS;
import static dev.baton.core.proto.Acl.Operation.READ;

import dev.baton.core.proto.Acl;
import dev.baton.kafka.produce.ProduceMessage;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** The rights that each API needs, which are those that it needs in Kafka. */
public final class Rules {
  interface Rule {
    void screen(Authorization authorization, Object request);
  }

  /** So an API that is added without a rule is closed, not open. */
  private static final Rule SUPER_USERS_ONLY =
      (auth, _) ->
          auth.require(
              auth.session().useSuperUser() ? Errors.NONE : Errors.CLUSTER_AUTHORIZATION_FAILED);

  private static final Map<ApiKeys, Rule> RULES = new EnumMap<>(ApiKeys.class);

  static {
    RULES.put(
        ApiKeys.PRODUCE, (auth, request) -> DataRules.produce(auth, (ProduceMessage) request));
    add(new InitProducerIdRequestData(), DataRules::initProducerId);
    RULES.put(ApiKeys.FETCH, Rules::fetch);
    add(new ListOffsetsRequestData(), DataRules::listOffsets);
    add(new OffsetForLeaderEpochRequestData(), DataRules::epochEnds);
    add(new MetadataRequestData(), DataRules::metadata);

    add(new DescribeClusterRequestData(), AdminRules::describeCluster);
    add(new CreateTopicsRequestData(), AdminRules::createTopics);
    add(new CreatePartitionsRequestData(), AdminRules::createPartitions);
    add(new DeleteTopicsRequestData(), AdminRules::deleteTopics);
    add(new DeleteRecordsRequestData(), AdminRules::deleteRecords);
    add(new DescribeConfigsRequestData(), AdminRules::describeConfigs);
    add(new IncrementalAlterConfigsRequestData(), AdminRules::alterConfigs);
    add(new AlterConfigsRequestData(), AdminRules::replaceConfigs);
    add(new DescribeUserScramCredentialsRequestData(), AdminRules::describeUsers);
    onCluster(ApiKeys.ALTER_USER_SCRAM_CREDENTIALS, ALTER);
    onCluster(ApiKeys.ALTER_PARTITION_REASSIGNMENTS, ALTER);
    onCluster(ApiKeys.LIST_PARTITION_REASSIGNMENTS, DESCRIBE);
    add(new DescribeProducersRequestData(), AdminRules::describeProducers);
    onCluster(ApiKeys.ELECT_LEADERS, ALTER);
    onCluster(ApiKeys.DESCRIBE_QUORUM, DESCRIBE);
    onCluster(ApiKeys.LIST_CONFIG_RESOURCES, DESCRIBE_CONFIGS);
    onCluster(ApiKeys.DESCRIBE_LOG_DIRS, DESCRIBE);
    onCluster(ApiKeys.ALTER_REPLICA_LOG_DIRS, ALTER);
    onCluster(ApiKeys.DESCRIBE_ACLS, DESCRIBE);
    onCluster(ApiKeys.CREATE_ACLS, ALTER);
    onCluster(ApiKeys.DELETE_ACLS, ALTER);
    onCluster(ApiKeys.DESCRIBE_CLIENT_QUOTAS, DESCRIBE_CONFIGS);
    onCluster(ApiKeys.ALTER_CLIENT_QUOTAS, ALTER_CONFIGS);

    asMember(new JoinGroupRequestData(), JoinGroupRequestData::groupId);
    asMember(new SyncGroupRequestData(), SyncGroupRequestData::groupId);
    asMember(new HeartbeatRequestData(), HeartbeatRequestData::groupId);
    asMember(new LeaveGroupRequestData(), LeaveGroupRequestData::groupId);
    add(new FindCoordinatorRequestData(), GroupRules::findCoordinator);
    add(new ConsumerGroupHeartbeatRequestData(), GroupRules::heartbeat);
    add(new ConsumerGroupDescribeRequestData(), GroupRules::describeConsumerGroups);
    add(new DescribeGroupsRequestData(), GroupRules::describeGroups);
    add(new ListGroupsRequestData(), GroupRules::listGroups);
    add(new DeleteGroupsRequestData(), GroupRules::deleteGroups);
    add(new OffsetCommitRequestData(), OffsetRules::commit);
    add(new OffsetFetchRequestData(), OffsetRules::fetch);
    add(new OffsetDeleteRequestData(), OffsetRules::delete);

    add(new AddPartitionsToTxnRequestData(), TransactionRules::addPartitions);
    add(new AddOffsetsToTxnRequestData(), TransactionRules::addOffsets);
    add(new TxnOffsetCommitRequestData(), TransactionRules::commitOffsets);
    add(new EndTxnRequestData(), TransactionRules::end);
    add(new DescribeTransactionsRequestData(), TransactionRules::describe);
    RULES.put(ApiKeys.LIST_TRANSACTIONS, (auth, _) -> TransactionRules.list(auth));
    onCluster(ApiKeys.WRITE_TXN_MARKERS, ALTER);
  }

  private Rules() {}

  public static boolean covers(ApiKeys key) {
    return RULES.containsKey(key);
  }

  static Rule of(ApiKeys key) {
    return RULES.getOrDefault(key, SUPER_USERS_ONLY);
  }

  /** Only the fetch of an adopted Kafka's broker comes in Kafka's own class. */
  private static void fetch(Authorization auth, Object request) {
    if (request instanceof FetchRequestData) {
      auth.require(auth.cluster(Acl.Operation.CLUSTER_ACTION));
    } else {
      auth.screenTopics(READ);
    }
  }

  /** The sample gives both the API's key and the type of its requests. */
  @SuppressWarnings("unchecked")
  private static <R extends ApiMessage> void add(R sample, BiConsumer<Authorization, R> rule) {
    RULES.put(ApiKeys.forId(sample.apiKey()), (auth, request) -> rule.accept(auth, (R) request));
  }

  private static <R extends ApiMessage> void asMember(R sample, Function<R, String> group) {
    add(sample, (auth, request) -> auth.require(auth.group(READ, group.apply(request))));
  }

  private static void onCluster(ApiKeys key, Acl.Operation operation) {
    RULES.put(key, (auth, _) -> auth.require(auth.cluster(operation)));
  }
}
