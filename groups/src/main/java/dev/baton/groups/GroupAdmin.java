package dev.baton.groups;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.offsets.Committers;
import dev.baton.groups.offsets.Ledger;
import dev.baton.groups.offsets.Leftovers;
import dev.baton.groups.proto.LedgerEntry;
import dev.baton.groups.request.Exchange;
import dev.baton.groups.request.RequestContext;
import dev.baton.groups.shard.KafkaShard;
import dev.baton.groups.shard.ShardLog;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;

/** Which groups exist: listing, describing and deleting them, and sweeping up unused ones. */
final class GroupAdmin {
  static final long SWEEP_INTERVAL_MS = 600_000;

  private final Broker broker;
  private final Scheduler scheduler;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final Ledger ledger;
  private final Leftovers leftovers;
  private final Committers committers;
  private Scheduler.Timer sweeper;

  GroupAdmin(
      Broker broker,
      ShardLog log,
      KafkaShard kafka,
      Ledger ledger,
      Leftovers leftovers,
      Committers committers) {
    this.broker = broker;
    this.scheduler = broker.scheduler();
    this.log = log;
    this.kafka = kafka;
    this.ledger = ledger;
    this.leftovers = leftovers;
    this.committers = committers;
    sweeper = scheduler.after(SWEEP_INTERVAL_MS, this::sweep);
  }

  /** Once the groups have loaded. */
  void start() {
    restoreGroupsWithOnlyOffsets();
    leftovers.dropAll();
  }

  /**
   * Kafka logs nothing for a group that never had a member, and makes one in memory when it sees
   * its commit. An empty commit does just that.
   */
  private void restoreGroupsWithOnlyOffsets() {
    var missing = new LinkedHashSet<>(ledger.groups());
    groupsIn(List.of()).forEach(missing::remove);
    for (String group : missing) {
      var commit = new OffsetCommitRequestData().setGroupId(group);
      var context = RequestContext.internal(commit);
      kafka.read(groups -> groups.commitOffset(context, commit));
    }
  }

  void list(Exchange exchange, ListGroupsRequestData request) {
    var listed =
        kafka.read(
            groups ->
                groups.listGroups(
                    request.statesFilter(), request.typesFilter(), KafkaShard.LATEST));
    log.answerProven(exchange, new ListGroupsResponseData().setGroups(listed));
  }

  void describe(Exchange exchange, DescribeGroupsRequestData request) {
    var described =
        kafka.read(
            groups ->
                groups.describeGroups(exchange.context(), request.groups(), KafkaShard.LATEST));
    log.answerProven(exchange, new DescribeGroupsResponseData().setGroups(described));
  }

  void describe(Exchange exchange, ConsumerGroupDescribeRequestData request) {
    var described =
        kafka.read(groups -> groups.consumerGroupDescribe(request.groupIds(), KafkaShard.LATEST));
    described.stream()
        .filter(group -> group.groupId().isEmpty())
        .forEach(group -> group.setErrorCode(Errors.INVALID_GROUP_ID.code()).setErrorMessage(null));
    log.answerProven(exchange, new ConsumerGroupDescribeResponseData().setGroups(described));
  }

  /**
   * The groups' partitions are fenced first. Otherwise a deposed coordinator could acknowledge a
   * commit after the deletion, under a creation id that is void.
   */
  void delete(Exchange exchange, DeleteGroupsRequestData request) {
    log.stepWithCurrentCatalog(
        exchange,
        () -> {
          var partitions = new LinkedHashMap<String, List<PartitionId>>();
          for (String group : request.groupsNames()) {
            partitions.put(group, ledger.livePartitions(ledger.of(group)));
          }
          committers.learn(exchange, partitions, () -> deleteFenced(exchange, request));
        });
  }

  private void deleteFenced(Exchange exchange, DeleteGroupsRequestData request) {
    var response = new DeleteGroupsResponseData();
    var deleted = new LinkedHashMap<String, LedgerEntry>();
    for (String group : request.groupsNames()) {
      LedgerEntry entry = ledger.of(group);
      Errors doubt = committers.judgeDeletion(exchange, group);
      var result =
          doubt == Errors.NONE
              ? deleteIfEmpty(exchange.context(), group)
              : new DeletableGroupResult().setGroupId(group).setErrorCode(doubt.code());
      response.results().add(result);
      if (result.errorCode() == Errors.NONE.code()) {
        deleted.put(group, entry);
      }
    }
    if (deleted.isEmpty()) {
      log.answerProven(exchange, response);
      return;
    }
    // A committed write is proof enough. Handed back, the deletion would end in "not found".
    log.afterWrites(
        exchange,
        () -> {
          deleted.forEach(leftovers::drop);
          exchange.answer(response);
        });
  }

  private DeletableGroupResult deleteIfEmpty(AuthorizableRequestContext context, String group) {
    var deletion = kafka.read(groups -> groups.deleteGroups(context, List.of(group)));
    var result = deletion.response().find(group).duplicate();
    if (result.errorCode() == Errors.NONE.code()) {
      var write = KeyedWrite.newBuilder();
      leftovers.note(group, write);
      ledger.remove(group, write);
      committers.forget(group);
      kafka.commit(deletion, write);
    }
    return result;
  }

  /** Deletes the groups that have neither members nor a topic with offsets. */
  private void sweep() {
    sweeper = scheduler.after(SWEEP_INTERVAL_MS, this::sweep);
    if (log.isEnded() || log.isCatalogBehind()) {
      return;
    }
    leftovers.dropAll();
    committers.forgetDeletedTopics(broker.catalog());
    var context = RequestContext.internal(new DeleteGroupsRequestData());
    for (String group : groupsIn(List.of("Empty"))) {
      if (ledger.liveTopics(ledger.of(group)).isEmpty()) {
        deleteIfEmpty(context, group);
      }
    }
  }

  private List<String> groupsIn(List<String> states) {
    return kafka.read(groups -> groups.listGroups(states, List.of(), KafkaShard.LATEST)).stream()
        .map(ListedGroup::groupId)
        .toList();
  }

  void close() {
    sweeper.cancel();
  }
}
