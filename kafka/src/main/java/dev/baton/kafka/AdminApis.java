package dev.baton.kafka;

import dev.baton.kafka.admin.AclsApi;
import dev.baton.kafka.admin.ConfigResourcesApi;
import dev.baton.kafka.admin.ConfigsApi;
import dev.baton.kafka.admin.DeleteRecordsApi;
import dev.baton.kafka.admin.ElectionsApi;
import dev.baton.kafka.admin.LogDirsApi;
import dev.baton.kafka.admin.ProducersApi;
import dev.baton.kafka.admin.QuorumApi;
import dev.baton.kafka.admin.QuotasApi;
import dev.baton.kafka.admin.ReassignmentsApi;
import dev.baton.kafka.admin.TopicsApi;
import dev.baton.kafka.admin.UsersApi;
import dev.baton.kafka.adopted.KafkaSide;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.stranding.Detours;
import dev.baton.kafka.wire.Api;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;

/** The part of a client loop's table of APIs that administers topics and the cluster. */
final class AdminApis {
  private AdminApis() {}

  static void addTo(
      Map<ApiKeys, Api> apis,
      Mirror mirror,
      MetadataCache metadataCache,
      Redirects redirects,
      Detours detours,
      Optional<KafkaSide> adopted) {
    var topics = new TopicsApi(mirror, metadataCache, adopted.map(kafka -> kafka::awaitTopics));
    var records = new DeleteRecordsApi(mirror, metadataCache, redirects);
    var configs = new ConfigsApi(mirror, metadataCache);
    apis.put(ApiKeys.CREATE_TOPICS, Api.of(2, 7, CreateTopicsRequestData.class, topics::create));
    apis.put(
        ApiKeys.CREATE_PARTITIONS, Api.of(0, 3, CreatePartitionsRequestData.class, topics::grow));
    apis.put(ApiKeys.DELETE_TOPICS, Api.of(1, 6, DeleteTopicsRequestData.class, topics::delete));
    apis.put(ApiKeys.DELETE_RECORDS, Api.of(0, 2, DeleteRecordsRequestData.class, records::serve));
    apis.put(
        ApiKeys.DESCRIBE_CONFIGS,
        Api.of(1, 4, DescribeConfigsRequestData.class, configs::describe));
    apis.put(
        ApiKeys.INCREMENTAL_ALTER_CONFIGS,
        Api.of(0, 1, IncrementalAlterConfigsRequestData.class, configs::alter));
    var logDirs = new LogDirsApi(mirror, metadataCache, detours);
    apis.put(
        ApiKeys.ALTER_REPLICA_LOG_DIRS,
        Api.of(1, 2, AlterReplicaLogDirsRequestData.class, logDirs::alter));
    apis.put(
        ApiKeys.DESCRIBE_LOG_DIRS, Api.of(1, 5, DescribeLogDirsRequestData.class, logDirs::serve));
    apis.put(ApiKeys.ALTER_CONFIGS, Api.of(0, 2, AlterConfigsRequestData.class, configs::replace));
    var reassignments = new ReassignmentsApi(mirror, metadataCache);
    apis.put(
        ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
        Api.of(0, 1, AlterPartitionReassignmentsRequestData.class, reassignments::alter));
    apis.put(
        ApiKeys.LIST_PARTITION_REASSIGNMENTS,
        Api.of(0, 0, ListPartitionReassignmentsRequestData.class, reassignments::list));
    apis.put(
        ApiKeys.ELECT_LEADERS,
        Api.of(
            0, 2, ElectLeadersRequestData.class, new ElectionsApi(mirror, metadataCache)::serve));
    apis.put(
        ApiKeys.DESCRIBE_PRODUCERS,
        Api.of(
            0,
            0,
            DescribeProducersRequestData.class,
            new ProducersApi(mirror, metadataCache)::serve));
    apis.put(
        ApiKeys.DESCRIBE_QUORUM,
        Api.of(0, 2, DescribeQuorumRequestData.class, new QuorumApi(mirror)::serve));
    apis.put(
        ApiKeys.LIST_CONFIG_RESOURCES,
        Api.of(0, 1, ListConfigResourcesRequestData.class, new ConfigResourcesApi(mirror)::serve));
    var quotas = new QuotasApi(mirror, metadataCache);
    apis.put(
        ApiKeys.DESCRIBE_CLIENT_QUOTAS,
        Api.of(0, 1, DescribeClientQuotasRequestData.class, quotas::describe));
    apis.put(
        ApiKeys.ALTER_CLIENT_QUOTAS,
        Api.of(0, 1, AlterClientQuotasRequestData.class, quotas::alter));
  }

  static void addUsersAndAcls(Map<ApiKeys, Api> apis, Mirror mirror) {
    var acls = new AclsApi(mirror);
    var users = new UsersApi(mirror);
    apis.put(ApiKeys.DESCRIBE_ACLS, Api.of(1, 3, DescribeAclsRequestData.class, acls::describe));
    apis.put(ApiKeys.CREATE_ACLS, Api.of(1, 3, CreateAclsRequestData.class, acls::create));
    apis.put(ApiKeys.DELETE_ACLS, Api.of(1, 3, DeleteAclsRequestData.class, acls::delete));
    apis.put(
        ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
        Api.of(0, 0, DescribeUserScramCredentialsRequestData.class, users::describe));
    apis.put(
        ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
        Api.of(0, 0, AlterUserScramCredentialsRequestData.class, users::alter));
  }
}
