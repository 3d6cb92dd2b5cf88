package dev.baton.core.service;

import dev.baton.core.api.GroupShard;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.service.StateSizes.Size;
import dev.baton.core.state.CommitTable;
import dev.baton.core.state.KeyedContent;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that groups take in all of a node's replicas together: committed offsets, groups
 * and transactional ids in shards, and the coordinators of those that it leads.
 *
 * <p>Past a limit, each replica is held to an equal {@linkplain Shares share}, so one crowded topic
 * shuts no other out. Past one and a half times the limit, nothing grows. Shares take a second or
 * two to spread, so a leader lets offsets grow by only a little in each.
 */
public final class GroupBudget {
  private static final int GROWTH_PER_RECOUNT_ONE_IN = 16;

  /** A topic's name takes a few bytes in the log, and hundreds in a coordinator. */
  private static final int WORST_EXPANSION = 64;

  private static final PromisedCommits NO_PROMISES = new PromisedCommits();

  private final Host host;
  private final StateSizes sizes;
  private final StateRoom room;
  private final long commitLimit;
  private final long shardLimit;
  private final long idLimit;
  private final long coordinatorLimit;
  private final long loadLimit;
  private final TransactionRowBudget rows;
  private final Map<GroupShard.Coordinator, GroupShard> coordinators = new LinkedHashMap<>();

  /** Only of the partitions that have any. */
  private final Map<PartitionId, PromisedCommits> promises = new HashMap<>();

  private long grownBytes;

  GroupBudget(Host host, StateSizes sizes, StateRoom room) {
    this.host = host;
    this.sizes = sizes;
    this.room = room;
    commitLimit = host.memory().limit(HeapShare.COMMITTED_OFFSETS);
    shardLimit = host.memory().limit(HeapShare.LOGGED_GROUPS);
    idLimit = host.memory().limit(HeapShare.LOGGED_TRANSACTIONAL_IDS);
    coordinatorLimit = host.memory().limit(HeapShare.COORDINATED_GROUPS);
    loadLimit = host.memory().limit(HeapShare.LOADED_GROUPS);
    rows = new TransactionRowBudget(host.memory(), room);
    room.countCoordinators(() -> coordinatorBytes() + rows.bytes());
    sizes.onRecount(this::onRecount);
  }

  /** A checkpoint holds one partition's state several times over. */
  public static long ofOnePartition(long commitLimit) {
    return commitLimit / 4;
  }

  /**
   * The answer for a commit that there is no room for, or null. That of a committed transaction or
   * of a group that has left Kafka always passes, as it was promised room.
   */
  @Nullable Reply admit(Replica replica, Commit commit) {
    boolean isOwed = commit.getDecided() || commit.getGeneration() == Adoptions.IMPORTED_GENERATION;
    Reply refusal = isOwed ? null : refusal(replica, commit);
    PromisedCommits promised = promises.get(replica.id());
    if (refusal == null && promised != null) {
      promised.remove(commit.getGroup());
    }
    return refusal;
  }

  /** The partition's next leader gets the offsets for which this one has set room aside. */
  void forgetPromises(PartitionId partition) {
    promises.remove(partition);
  }

  /** Sets room aside for an open transaction's offset, or refuses it. */
  Reply promise(Replica replica, Commit pending) {
    Reply refusal = refusal(replica, pending);
    long growth = replica.state().data().commits().growthBy(pending);
    if (refusal == null && growth > 0) {
      promises
          .computeIfAbsent(replica.id(), _ -> new PromisedCommits())
          .add(pending.getGroup(), growth, host.scheduler().nowMs());
    }
    return refusal == null ? Replies.OK : refusal;
  }

  private @Nullable Reply refusal(Replica replica, Commit commit) {
    CommitTable table = replica.state().data().commits();
    PromisedCommits promised = promises.getOrDefault(replica.id(), NO_PROMISES);
    long growth = table.growthBy(commit) - promised.bytesOf(commit.getGroup());
    if (growth <= 0) {
      return null;
    }
    long share =
        Math.min(
            ofOnePartition(commitLimit),
            Shares.least(host, replica.route(), NodeState::getCommitShare));
    if (table.heapBytes() + promised.bytes() >= share || table.isFull(promised.bytes())) {
      return Replies.refused("a node of the partition has no room for more committed offsets");
    }
    if (grownBytes > commitLimit / GROWTH_PER_RECOUNT_ONE_IN) {
      return Replies.of(Status.OVERLOADED, "new committed offsets are coming too fast");
    }
    grownBytes += growth;
    return null;
  }

  /**
   * An earlier release, or nodes with larger heaps, may have logged more groups than this node can
   * run at once. They stay in the log until others have gone. A small shard never waits.
   */
  boolean hasRoomToLoad(GroupShard shard) {
    long bytes = rows.bytes();
    for (var running : coordinators.entrySet()) {
      GroupShard.Coordinator coordinator = running.getKey();
      bytes += coordinator.isLoaded() ? coordinator.heapBytes() : worstBytes(running.getValue());
    }
    return bytes < loadLimit || worstBytes(shard) < coordinatorLimit / PartitionId.GROUP_SHARDS;
  }

  private static long worstBytes(GroupShard shard) {
    return shard.heapBytes() * WORST_EXPANSION;
  }

  void count(GroupShard.Coordinator coordinator, GroupShard shard, Leadership term) {
    coordinators.put(coordinator, shard);
    term.whenEnded(() -> coordinators.remove(coordinator));
  }

  /** One shard never gets more than a quarter, which also bounds it until the shares spread. */
  long shareOf(Replica shard) {
    return shareOf(shard, NodeState::getShardShare, room.allowed(coordinatorLimit));
  }

  long usualShareOf(Replica shard) {
    return shareOf(
        shard,
        it -> it.getStateIsFull() ? it.getUsualShardShare() : it.getShardShare(),
        coordinatorLimit);
  }

  private long shareOf(Replica shard, ToLongFunction<NodeState> told, long ownLimit) {
    long share = Math.min(shardLimit / 4, Shares.least(host, shard.route(), told));
    // Coordinators can grow by far more than was sent to them, so their count cannot wait.
    long own = shareWithin(coordinatorBytes(), ownLimit, coordinators.size());
    return own == 0 ? share : Math.min(share, own);
  }

  private long coordinatorBytes() {
    return coordinators.keySet().stream().mapToLong(GroupShard.Coordinator::heapBytes).sum();
  }

  TransactionRowBudget rows() {
    return rows;
  }

  boolean haveMembersRoomForId(Replica shard) {
    return ((KeyedContent) shard.state().content()).transactionalIdBytes()
        < Shares.least(host, shard.route(), NodeState::getTransactionRowShare);
  }

  private void onRecount() {
    grownBytes = 0;
    long commitBytes = sizes.total(Size.COMMIT_BYTES);
    for (PromisedCommits promised : promises.values()) {
      promised.expire(host.scheduler().nowMs());
      commitBytes += promised.bytes();
    }
    promises.values().removeIf(promised -> promised.bytes() == 0);
    long commitShare = share(commitBytes, commitLimit, sizes.total(Size.DATA_PARTITIONS));
    long shardShare = share(sizes.total(Size.GROUP_BYTES), shardLimit, sizes.total(Size.SHARDS));
    long usualShardShare =
        shareWithin(sizes.total(Size.GROUP_BYTES), shardLimit, sizes.total(Size.SHARDS));
    long idShare =
        share(sizes.total(Size.TRANSACTIONAL_ID_BYTES), idLimit, sizes.total(Size.SHARDS));
    NodeState nodeState = host.directory().nodeState();
    if (commitShare != nodeState.getCommitShare()
        || shardShare != nodeState.getShardShare()
        || usualShardShare != nodeState.getUsualShardShare()
        || idShare != nodeState.getTransactionRowShare()) {
      warnIfNew(nodeState.getCommitShare(), commitShare, "committed offsets", commitLimit);
      warnIfNew(nodeState.getShardShare(), shardShare, "groups and members", shardLimit);
      host.directory()
          .setNodeState(
              nodeState.toBuilder()
                  .setCommitShare(commitShare)
                  .setShardShare(shardShare)
                  .setUsualShardShare(usualShardShare)
                  .setTransactionRowShare(idShare));
    }
  }

  private long share(long bytes, long ownLimit, long replicas) {
    return shareWithin(bytes, room.allowed(ownLimit), replicas);
  }

  private static long shareWithin(long bytes, long limit, long replicas) {
    if (bytes < limit) {
      return 0;
    }
    return bytes < limit + limit / 2 ? Math.max(1, limit / Math.max(1, replicas)) : 1;
  }

  private void warnIfNew(long before, long share, String what, long limit) {
    if (before == 0 && share != 0) {
      host.observer()
          .warn(
              "%s fill their %d MiB of this node's heap, so new ones are refused where there are most: delete unused groups, or give the node a larger heap"
                  .formatted(what, room.allowed(limit) >> 20));
    }
  }
}
