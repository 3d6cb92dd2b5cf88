package dev.baton.groups.shard;

import dev.baton.core.api.GroupShard;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.Errors;

/** Keeps a shard within its part of the heap, counting what only its coordinator holds too. */
public final class ShardBudget {
  /** A group takes up to four keys, and a KIP-848 member four more. */
  public static final int MAX_KEYS = 200_000;

  /** Each member has a timer, also one that was given an id and has yet to join with it. */
  private static final int BYTES_PER_TIMER = 500;

  private final GroupShard shard;
  private final LoopTasks tasks;

  /** The bytes of the joins that each group has taken since it was last logged, by member. */
  private final Map<String, Map<String, Integer>> joins = new HashMap<>();

  private long joinBytes;

  ShardBudget(GroupShard shard, LoopTasks tasks) {
    this.shard = shard;
    this.tasks = tasks;
  }

  /** For a new member, or a group's first commit. */
  public void requireForNewcomer() {
    require(shard.state().size() < MAX_KEYS && usedBytes() < shard.heapLimitBytes());
  }

  /** For a member that may bring more metadata. It is refused only as a last resort. */
  void requireForChange(long bytes) {
    require(bytes <= BYTES_PER_TIMER || usedBytes() / 2 < shard.heapLimitBytes());
  }

  static int bytesOf(JoinGroupRequestData join) {
    int bytes = 0;
    for (var protocol : join.protocols()) {
      bytes += protocol.name().length() + protocol.metadata().length;
    }
    return bytes;
  }

  void onJoined(String group, String member, int bytes) {
    Integer earlier = joins.computeIfAbsent(group, _ -> new HashMap<>()).put(member, bytes);
    joinBytes += bytes - (earlier == null ? 0 : earlier);
  }

  void onLogged(String group) {
    Map<String, Integer> members = joins.remove(group);
    if (members != null) {
      members.values().forEach(bytes -> joinBytes -= bytes);
    }
  }

  private long usedBytes() {
    return shard.heapBytes() + joinBytes + (long) tasks.size() * BYTES_PER_TIMER;
  }

  private void require(boolean hasRoom) {
    if (!hasRoom) {
      throw Errors.GROUP_MAX_SIZE_REACHED.exception(
          "Group shard "
              + shard.index()
              + " is full. Delete groups that are no longer used, or give the nodes more heap.");
    }
  }
}
