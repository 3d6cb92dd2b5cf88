package dev.baton.groups.offsets;

import dev.baton.core.api.Catalog;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.CommitOrBuilder;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
import dev.baton.groups.proto.GroupTopics;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.Moment;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.shard.Sequencer;
import dev.baton.groups.shard.ShardLog;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The fence against late requests: an offset is changed only by one that is known not to be older
 * than its last change. Tokens cannot see to that, since a late request gets a late token:
 *
 * <ol>
 *   <li>A client sends commit 100 to its coordinator, which is paused and does not read it.
 *   <li>The client gives the connection up, and the next coordinator acknowledges its commit 500.
 *   <li>The old node wakes, and forwards commit 100.
 * </ol>
 *
 * So every stored commit names its connection and generation, and another replaces it only if it:
 *
 * <ul>
 *   <li>comes by the same connection, whose queue keeps the order;
 *   <li>is of a later generation;
 *   <li>was sent after the stored one got its token, as its node knew of a later one when the
 *       connection opened, or as it is the retry after a later refusal; or
 *   <li>came straight to this node, and was sent in this term after the last committer connected.
 *       So clients that share an offset take turns at it, as in Kafka.
 * </ul>
 *
 * A reset or deletion also passes once its node has seen that its client still waits. Any other
 * request is refused with an error that makes a living client try again. Memory holds only what the
 * partitions say and what this term has sent them since, and the read shuts earlier terms out.
 */
public final class Committers {
  /** The last committers of one group. */
  final class Group {
    private final String name;

    /** The topics on which the group may have offsets that this object has not seen written. */
    private final GroupTopics inherited;

    private final Map<PartitionId, Committer> partitions = new HashMap<>();

    /** The connection that last took over any of its offsets. */
    long lastAdmitted;

    /** How many offsets of transactions this term has taken or stored. */
    private long transactionalCommits;

    private Group(String name) {
      this.name = name;
      inherited = topicIndex.of(name);
    }

    /** Null if the partition must be asked. */
    @Nullable Committer last(PartitionId partition) {
      Committer last = partitions.get(partition);
      if (last != null || GroupTopicIndex.has(inherited, partition.topic())) {
        return last;
      }
      return new Committer(Commit.getDefaultInstance());
    }

    /** Call it before the group's entry in the topic index changes for the write. */
    void keep(PartitionId partition, Committer committer) {
      if (partitions.put(partition, committer) == null) {
        groups.put(name, this);
      }
    }

    /** Keeps memory to what is stored, which the partitions bound. */
    void dropIfUnwritten(PartitionId partition) {
      partitions.computeIfPresent(partition, (_, last) -> last.counter == 0 ? null : last);
    }

    /** The first write to the partition has been refused, so it still has nothing. */
    void dropIfLatest(PartitionId partition, long counter) {
      partitions.computeIfPresent(partition, (_, last) -> last.counter == counter ? null : last);
    }
  }

  private final ShardLog log;
  private final GroupTopicIndex topicIndex;
  private final OffsetStore store;
  private final Sequencer sequencer;
  private final Map<String, Group> groups = new HashMap<>();
  private final Deletions deletions = new Deletions();

  public Committers(
      ShardLog log, GroupTopicIndex topicIndex, OffsetStore store, Sequencer sequencer) {
    this.log = log;
    this.topicIndex = topicIndex;
    this.store = store;
    this.sequencer = sequencer;
  }

  /** The object is good for one step. */
  Group of(String name) {
    Group group = groups.get(name);
    return group == null ? new Group(name) : group;
  }

  /**
   * Runs a step once the partitions have said who committed last, or failed to. It also has the
   * term proven, or a deposed coordinator could admit a connection that its successor never sees.
   */
  public void learn(PendingRequest pending, Map<String, List<PartitionId>> wanted, Runnable step) {
    var gather = new Gather();
    Set<Status> outcomes = EnumSet.noneOf(Status.class);
    wanted.forEach(
        (name, partitions) -> {
          Group group = of(name);
          for (PartitionId partition : partitions) {
            if (group.last(partition) == null) {
              groups.put(name, group);
              read(group, partition, gather.part(outcomes::add));
            }
          }
        });
    log.prove(gather.part(current -> outcomes.add(current ? Status.OK : Status.FENCED)));
    gather.then(
        () -> {
          if (outcomes.contains(Status.FENCED)) {
            pending.fail(Status.NO_LEADER);
          } else {
            log.step(pending, step);
            wanted.forEach((name, partitions) -> partitions.forEach(of(name)::dropIfUnwritten));
          }
        });
  }

  /** Whether the request is known not to be older than the last change. */
  boolean mayReplace(
      String group, Committer last, PendingRequest pending, int generation, long identity) {
    if (last.counter == 0 && generation == 0) {
      return followsDeletion(group, pending);
    }
    Origin origin = pending.origin();
    return last.connection == origin.getConnection()
        || generation > last.generation
        || sequencer.wasSentHereSince(pending, last.since)
        || Sequencer.wasSentAfter(pending, last.epoch, last.counter)
        // An upgrade must not refuse everybody whose last commit a coordinator of 0.1.0 stamped.
        || (last.connection == 0 && last.identity == identity && identity != 0);
  }

  /** Where a group has no offset, a deletion of its namesake may have been the last change. */
  private boolean followsDeletion(String group, PendingRequest pending) {
    Deletions.Deletion recent = deletions.of(group);
    Token token = deletedBy(group);
    return recent.connection() == pending.origin().getConnection()
        || sequencer.wasSentHereSince(pending, recent.since())
        || Sequencer.wasSentAfter(pending, token.getShardEpoch(), token.getCounter())
        || of(group).lastAdmitted == pending.origin().getConnection();
  }

  /** Call it before the group's entry in the topic index changes for the commit. */
  void onTransactionalCommit(PartitionId partition, CommitOrBuilder commit) {
    Group group = of(commit.getGroup());
    groups.put(group.name, group);
    group.transactionalCommits++;
    Committer last = group.last(partition);
    if (last != null) {
      last.onTransactionalCommit(commit.getToken());
      group.keep(partition, last);
    }
  }

  /** Logs those of the topics that are new to the group, and returns its creation id. */
  public long enterTopics(String group, List<PartitionId> partitions) {
    GroupTopics entry = topicIndex.of(group);
    List<Integer> topics = partitions.stream().map(PartitionId::topic).toList();
    return topics.stream().allMatch(topic -> GroupTopicIndex.has(entry, topic))
        ? entry.getCreation()
        : topicIndex.enter(group, topics, deletedBy(group));
  }

  /** A token after which no group of this name was deleted. */
  private Token deletedBy(String group) {
    GroupTopics entry = topicIndex.of(group);
    boolean exists = entry.getTopicsCount() > 0;
    return Token.newBuilder()
        .setShardEpoch(exists ? entry.getDeletedByEpoch() : sequencer.term().epoch())
        .setCounter(exists ? entry.getDeletedByCounter() : deletions.of(group).counter())
        .build();
  }

  /**
   * Whether a group may be deleted, once all its partitions have been {@linkplain #learn asked}.
   */
  public Errors judgeDeletion(PendingRequest pending, String name) {
    Group group = of(name);
    if (topicIndex.livePartitions(topicIndex.of(name)).stream()
        .anyMatch(partition -> group.last(partition) == null)) {
      return Errors.COORDINATOR_LOAD_IN_PROGRESS;
    }
    return mayBeLateFor(pending, name) ? sequencer.refuseAsLate(pending) : Errors.NONE;
  }

  /** Whether a deletion may be older than one of the group's offsets. */
  public boolean mayBeLateFor(PendingRequest pending, String name) {
    return topicIndex.livePartitions(topicIndex.of(name)).stream()
        .map(of(name)::last)
        .anyMatch(
            last ->
                last != null
                    && last.counter > 0
                    && !mayReplace(name, last, pending, 0, 0)
                    && !isConfirmed(name, last, pending));
  }

  /** Whether the request's client was seen to wait for it after the last change, or just now. */
  boolean isConfirmed(String group, Committer last, PendingRequest pending) {
    Origin origin = pending.origin();
    long changed = last.counter > 0 ? last.counter : deletions.of(group).counter();
    boolean inThisTerm = last.counter == 0 || last.epoch == sequencer.term().epoch();
    return origin.getConfirmedCounter() > 0
        && origin.getConfirmedEpoch() == sequencer.term().epoch()
        && (pending.isLocal() || !inThisTerm || origin.getConfirmedCounter() > changed);
  }

  /** Whether the origin can still be asked. A confirmation holds only in the term that asked. */
  public boolean canConfirm(PendingRequest pending) {
    Origin origin = pending.origin();
    return origin.getCanConfirm()
        || (origin.getConfirmedCounter() > 0
            && origin.getConfirmedEpoch() < sequencer.term().epoch());
  }

  /** Has the request's origin find out whether its client still waits. */
  public void doubt(PendingRequest pending) {
    pending.doubt(sequencer.next());
  }

  /** Call it once the group's offsets have been imported, which this class does not see. */
  public void forget(String name) {
    groups.remove(name);
  }

  public void forgetDeletedTopics(Catalog catalog) {
    for (Group group : groups.values()) {
      group.partitions.keySet().removeIf(partition -> catalog.topic(partition.topic()) == null);
    }
  }

  /**
   * Call it before the group leaves the topic index.
   *
   * @param pending null for the sweep
   */
  public void onDeleted(String name, @Nullable PendingRequest pending, long nowMs) {
    Moment since =
        pending == null
            ? Moment.endOf(nowMs)
            : Committer.openingOf(pending.origin(), pending.isLocal(), nowMs);
    for (Committer last : of(name).partitions.values()) {
      since = since.orLater(last.since);
    }
    if (pending != null || !topicIndex.liveTopics(topicIndex.of(name)).isEmpty()) {
      long connection = pending == null ? 0 : pending.origin().getConnection();
      deletions.add(name, new Deletions.Deletion(sequencer.next().getCounter(), connection, since));
    }
    groups.remove(name);
  }

  /** Returns a test of whether the group's offsets have been left alone since this call. */
  public BooleanSupplier watch(String name) {
    Token now = sequencer.next();
    long transactionalCommits = of(name).transactionalCommits;
    return () ->
        of(name).transactionalCommits == transactionalCommits
            && of(name).partitions.values().stream()
                .noneMatch(
                    last -> last.epoch == now.getShardEpoch() && last.counter > now.getCounter());
  }

  private void read(Group group, PartitionId partition, Consumer<Status> done) {
    store.read(
        partition,
        group.name,
        reply -> {
          if (Replies.isOk(reply)) {
            Commit stored = reply.getCommit();
            boolean live = stored.getGroupCreation() == group.inherited.getCreation();
            group.partitions.putIfAbsent(
                partition, new Committer(live ? stored : Commit.getDefaultInstance()));
          }
          done.accept(reply.getStatus());
        });
  }
}
