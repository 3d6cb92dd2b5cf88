package dev.baton.groups;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.offsets.Committers;
import dev.baton.groups.offsets.GroupTopicIndex;
import dev.baton.groups.offsets.OffsetCleaner;
import dev.baton.groups.offsets.OffsetStore;
import dev.baton.groups.offsets.PendingOffsets;
import dev.baton.groups.proto.GroupTopics;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.request.RequestContext;
import dev.baton.groups.shard.KafkaShard;
import dev.baton.groups.shard.ShardLog;
import dev.baton.groups.shard.StartingPoints;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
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
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Which groups exist: listing, describing and deleting them, and sweeping up unused ones. */
final class GroupAdmin {
  static final long SWEEP_INTERVAL_MS = 600_000;

  private static final Logger LOG = LoggerFactory.getLogger(GroupAdmin.class);

  private final Broker broker;
  private final long sweepIntervalMs;
  private final Scheduler scheduler;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final GroupTopicIndex topicIndex;
  private final OffsetCleaner cleaner;
  private final Committers committers;
  private final OffsetStore store;
  private final StartingPoints starts;
  private final PendingOffsets pendingOffsets;

  /** The groups without members that the sweep has yet to look for offsets of, one at a time. */
  private final Queue<String> unchecked = new ArrayDeque<>();

  private Scheduler.Timer sweeper = () -> {};

  GroupAdmin(
      Broker broker,
      ShardLog log,
      KafkaShard kafka,
      GroupTopicIndex topicIndex,
      OffsetCleaner cleaner,
      Committers committers,
      OffsetStore store,
      StartingPoints starts,
      PendingOffsets pendingOffsets,
      long sweepIntervalMs) {
    this.pendingOffsets = pendingOffsets;
    this.starts = starts;
    this.sweepIntervalMs = sweepIntervalMs;
    this.store = store;
    this.broker = broker;
    this.scheduler = broker.scheduler();
    this.log = log;
    this.kafka = kafka;
    this.topicIndex = topicIndex;
    this.cleaner = cleaner;
    this.committers = committers;
  }

  /** Once the groups have loaded, and the topic index is complete. */
  void start() {
    sweeper = scheduler.after(sweepIntervalMs, this::sweep);
    dropUnwritableGroups();
    restoreGroupsWithOnlyOffsets();
    cleaner.dropAll();
  }

  /**
   * Earlier builds took commits under ids that are too long for the wire once they are decoded. No
   * request could read or delete them, and they failed every listing.
   */
  private void dropUnwritableGroups() {
    for (String group : List.copyOf(topicIndex.groups())) {
      if (Utils.utf8Length(group) > Short.MAX_VALUE) {
        GroupTopics entry = topicIndex.of(group);
        var write = KeyedWrite.newBuilder();
        cleaner.note(group, write);
        topicIndex.remove(group, write);
        log.append(write, () -> cleaner.drop(group, entry));
      }
    }
  }

  private void restoreGroupsWithOnlyOffsets() {
    var missing = new LinkedHashSet<>(topicIndex.groups());
    groupsIn(List.of()).forEach(missing::remove);
    missing.forEach(kafka::addGroupWithOnlyOffsets);
  }

  void list(PendingRequest pending, ListGroupsRequestData request) {
    var listed =
        kafka.read(
            groups ->
                groups.listGroups(
                    request.statesFilter(), request.typesFilter(), KafkaShard.LATEST));
    log.answerIfRoom(pending, new ListGroupsResponseData().setGroups(listed));
  }

  void describe(PendingRequest pending, DescribeGroupsRequestData request) {
    var described =
        kafka.read(
            groups ->
                groups.describeGroups(pending.context(), request.groups(), KafkaShard.LATEST));
    log.answerIfRoom(pending, new DescribeGroupsResponseData().setGroups(described));
  }

  void describe(PendingRequest pending, ConsumerGroupDescribeRequestData request) {
    var described =
        kafka.read(groups -> groups.consumerGroupDescribe(request.groupIds(), KafkaShard.LATEST));
    described.stream()
        .filter(group -> group.groupId().isEmpty())
        .forEach(group -> group.setErrorCode(Errors.INVALID_GROUP_ID.code()).setErrorMessage(null));
    log.answerIfRoom(pending, new ConsumerGroupDescribeResponseData().setGroups(described));
  }

  /**
   * The groups' partitions are fenced first. Otherwise a deposed coordinator could acknowledge a
   * commit after the deletion, under a creation id that is void.
   */
  void delete(PendingRequest pending, DeleteGroupsRequestData request) {
    log.stepWithCurrentCatalog(
        pending,
        () -> {
          var partitions = new LinkedHashMap<String, List<PartitionId>>();
          for (String group : request.groupsNames()) {
            partitions.put(group, topicIndex.livePartitions(topicIndex.of(group)));
          }
          committers.learn(pending, partitions, () -> deleteFenced(pending, request));
        });
  }

  private void deleteFenced(PendingRequest pending, DeleteGroupsRequestData request) {
    if (committers.canConfirm(pending)
        && request.groupsNames().stream()
            .anyMatch(group -> committers.mayBeLateFor(pending, group))) {
      committers.doubt(pending);
      return;
    }
    var response = new DeleteGroupsResponseData();
    var deleted = new LinkedHashMap<String, GroupTopics>();
    for (String group : request.groupsNames()) {
      GroupTopics entry = topicIndex.of(group);
      Errors doubt = committers.judgeDeletion(pending, group);
      var result =
          doubt == Errors.NONE
              ? deleteIfEmpty(pending, group)
              : new DeletableGroupResult().setGroupId(group).setErrorCode(doubt.code());
      response.results().add(result);
      if (result.errorCode() == Errors.NONE.code()) {
        deleted.put(group, entry);
      }
    }
    if (deleted.isEmpty()) {
      log.answerProven(pending, response);
      return;
    }
    // A committed write is proof enough. Handed back, the deletion would end in "not found".
    log.afterWrites(
        pending,
        () -> {
          deleted.forEach(cleaner::drop);
          pending.answer(response);
        });
  }

  private DeletableGroupResult deleteIfEmpty(@Nullable PendingRequest pending, String group) {
    var context =
        pending == null
            ? RequestContext.internal(new DeleteGroupsRequestData())
            : pending.context();
    var deletion = kafka.read(groups -> groups.deleteGroups(context, List.of(group)));
    var result = deletion.response().find(group).duplicate();
    if (result.errorCode() == Errors.NONE.code()) {
      var write = KeyedWrite.newBuilder();
      cleaner.note(group, write);
      committers.onDeleted(group, pending, scheduler.nowMs());
      topicIndex.remove(group, write);
      kafka.commit(deletion, write);
    }
    return result;
  }

  /** A commit to a new partition leaves no mark in the shard, so only the catalog knows of it. */
  private void sweep() {
    sweeper = scheduler.after(sweepIntervalMs, this::sweep);
    AdoptedKafka adopted = broker.catalog().adoptedKafka();
    if (Adoptions.hasGroupsOnKafka(adopted) || Adoptions.isFronted(adopted)) {
      return; // A group whose offsets are still being imported would look unused.
    }
    broker
        .topics()
        .confirm(
            reply -> {
              if (Replies.isOk(reply) && !log.isEnded() && !log.isCatalogBehind()) {
                sweepWithCurrentCatalog();
              }
            });
  }

  /** Deletes the groups that have neither members nor offsets. */
  private void sweepWithCurrentCatalog() {
    cleaner.dropAll();
    starts.sweep();
    committers.forgetDeletedTopics(broker.catalog());
    boolean idle = unchecked.isEmpty();
    for (String group : groupsIn(List.of("Empty"))) {
      if (topicIndex.liveTopics(topicIndex.of(group)).isEmpty()) {
        sweepUp(group);
      } else if (idle) {
        unchecked.add(group);
      }
    }
    if (idle) {
      checkNext();
    }
  }

  /** OffsetDelete leaves a topic in the index, so only the partitions know what is left. */
  private void checkNext() {
    String group = unchecked.peek();
    if (group == null) {
      return;
    }
    GroupTopics entry = topicIndex.of(group);
    BooleanSupplier untouched = committers.watch(group);
    Consumer<Boolean> then =
        none -> {
          if (none
              && untouched.getAsBoolean()
              && !pendingOffsets.hasAny(group)
              && !log.isEnded()
              && entry.equals(topicIndex.of(group))) {
            sweepUp(group);
          }
          unchecked.remove();
          scheduler.after(1, this::checkNext);
        };
    Iterator<PartitionId> partitions = topicIndex.livePartitions(entry).iterator();
    log.afterWrites(
        null, () -> store.afterCommits(group, () -> hasNoOffsets(group, entry, partitions, then)));
  }

  private void hasNoOffsets(
      String group, GroupTopics entry, Iterator<PartitionId> partitions, Consumer<Boolean> done) {
    if (!partitions.hasNext()) {
      done.accept(true);
      return;
    }
    store.read(
        partitions.next(),
        group,
        reply -> {
          Commit commit = reply.getCommit();
          if (!Replies.isOk(reply)
              || (commit.hasOffset() && commit.getGroupCreation() == entry.getCreation())) {
            done.accept(false);
          } else {
            scheduler.soon(() -> hasNoOffsets(group, entry, partitions, done));
          }
        });
  }

  /** Nobody is there to be refused, and one odd group must not stop the node. */
  private void sweepUp(String group) {
    GroupTopics entry = topicIndex.of(group);
    try {
      if (deleteIfEmpty(null, group).errorCode() == Errors.NONE.code()) {
        log.afterWrites(null, () -> cleaner.drop(group, entry));
      }
    } catch (ApiException refusal) {
      LOG.warn("Cannot delete an unused group: {}", refusal.getMessage());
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
