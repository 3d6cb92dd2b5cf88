package dev.baton.groups.adopted;

import dev.baton.core.api.Broker;
import dev.baton.core.model.BarrierRequest.PromiseCommit;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.ImportPage;
import dev.baton.groups.proto.ImportedGroup;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.shard.ImportedMembers;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Stores an {@link ImportPage}: its members in the shard, and its offsets as commits.
 *
 * <p>The gate opens only when all commits are stored, and no page of that partition is written
 * beside the last or after it. So a repeated page, or one from a deposed importer, can never get a
 * later token than a client's commit, and lower its offset.
 */
public final class PageWriter {
  private static final Reply BUSY =
      Replies.of(Status.OVERLOADED, "another page of that partition is being stored");
  private static final Reply CATALOG_BEHIND =
      Replies.of(Status.OVERLOADED, "the coordinator's copy of the catalog is behind");

  private final Broker broker;
  private final ShardLog log;
  private final ImportGate gate;
  private final ImportedMembers members;
  private final ImportedCommits imported;
  private final Set<Integer> busy = new HashSet<>();

  public PageWriter(
      Broker broker,
      ShardLog log,
      ImportGate gate,
      ImportedMembers members,
      ImportedCommits imported) {
    this.broker = broker;
    this.log = log;
    this.gate = gate;
    this.members = members;
    this.imported = imported;
  }

  public static Request request(ImportPage page) {
    var call = GroupCall.newBuilder().setFormat(ClientCall.FORMAT).setImportPage(page);
    return Request.newBuilder().setGroup(call.build().toByteString()).build();
  }

  /** Has each partition set room aside for the page's offsets. It may be repeated. */
  public static void reserve(Broker broker, ImportPage page, Consumer<Reply> done) {
    var failures = new ArrayList<Reply>();
    var gather = new Gather();
    for (ImportedGroup group : page.getGroupsList()) {
      for (ImportedGroup.Offset offset : group.getOffsetsList()) {
        PartitionId partition = PartitionId.unpack(offset.getPartition());
        broker.call(
            partition,
            new PromiseCommit(commitOf(group, offset).setLeaderEpoch(-1).build()).toRequest(),
            gather.part(
                Replies.then(
                    _ -> {}, it -> failures.add(ImportedCommits.unstored(partition, it)))));
      }
    }
    gather.then(() -> done.accept(failures.isEmpty() ? Replies.OK : failures.getFirst()));
  }

  private static Commit.Builder commitOf(ImportedGroup group, ImportedGroup.Offset offset) {
    return ImportedCommits.of(group.getName())
        .setOffset(offset.getOffset())
        .setMetadata(offset.getMetadata());
  }

  /** After any reply but {@code OK}, the page must be sent again. */
  public void write(ImportPage page, Consumer<Reply> done) {
    int partition = page.getPartition();
    if (log.isEnded()) {
      done.accept(Replies.of(Status.NO_LEADER));
    } else if (broker.catalog().version() < page.getCatalogVersion() || log.isCatalogBehind()) {
      broker.topics().confirm(_ -> done.accept(CATALOG_BEHIND));
    } else if (gate.isOpen(partition)) {
      done.accept(Replies.OK);
    } else if (busy.add(partition)) {
      store(
          page,
          reply -> {
            busy.remove(partition);
            done.accept(reply);
          });
    } else {
      done.accept(BUSY);
    }
  }

  private void store(ImportPage page, Consumer<Reply> done) {
    var failures = new ArrayList<Reply>();
    var gather = new Gather();
    for (ImportedGroup group : page.getGroupsList()) {
      members.add(group);
      storeOffsets(group, gather.part(Replies.then(_ -> {}, failures::add)));
    }
    gather.then(
        () -> {
          Reply outcome = failures.isEmpty() ? Replies.OK : failures.getFirst();
          if (page.getLast() && Replies.isOk(outcome) && !log.isEnded()) {
            members.startSessions(group -> gate.partitionOf(group) == page.getPartition());
            gate.open(page.getPartition());
          }
          log.replyAfterWrites(outcome, done);
        });
  }

  private void storeOffsets(ImportedGroup group, Consumer<Reply> done) {
    var commits = new LinkedHashMap<PartitionId, Commit.Builder>();
    for (ImportedGroup.Offset offset : group.getOffsetsList()) {
      PartitionId partition = PartitionId.unpack(offset.getPartition());
      Topic topic = broker.catalog().topic(partition.topic());
      if (topic != null) {
        commits.put(
            partition,
            commitOf(group, offset)
                .setLeaderEpoch(knownEpoch(topic, partition, offset.getLeaderEpoch())));
      }
    }
    imported.store(group.getName(), commits, done);
  }

  /** Kafka stores any leader epoch, but a partition may refuse one that it never had. */
  private int knownEpoch(Topic topic, PartitionId partition, int epoch) {
    Route route = broker.route(partition);
    return route != null && epoch >= topic.getFirstEpoch() && epoch <= route.getLeaderEpoch()
        ? epoch
        : -1;
  }
}
