package dev.baton.core.state;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.BlockedUsers;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.CatalogState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The catalog's copy of each cluster's blocked users, so that they outlast its control partition.
 * When a cluster retires, the realm inherits its blocks, and they bind every other cluster.
 */
public final class BlockTable {
  private final Map<String, BlockedUsers> byCluster;
  private BlockedUsers inherited;

  BlockTable(CatalogState state) {
    byCluster = new TreeMap<>(state.getBlockedUsersMap());
    inherited = state.getInheritedBlocks();
  }

  /** Of two copies of one cluster's blocks. The first wins a tie. */
  public static BlockedUsers newer(BlockedUsers first, BlockedUsers second) {
    return second.getVersion() > first.getVersion() ? second : first;
  }

  public BlockedUsers of(String cluster) {
    return byCluster.getOrDefault(cluster, BlockedUsers.getDefaultInstance());
  }

  public BlockedUsers inherited() {
    return inherited;
  }

  Reply copy(CatalogChange.CopyBlocks copy) {
    byCluster.put(copy.getCluster(), newer(copy.getUsers(), of(copy.getCluster())));
    return Replies.OK;
  }

  void onRetired(String cluster) {
    BlockedUsers left = byCluster.remove(cluster);
    if (left != null) {
      var names = new TreeSet<>(inherited.getNamesList());
      names.addAll(left.getNamesList());
      inherit(names);
    }
  }

  Reply lift(CatalogChange.LiftBlock order) {
    if (order.getSeenVersion() != inherited.getVersion()) {
      return Replies.of(Status.NOT_YET, "another user has just been blocked or unblocked");
    }
    inherit(inherited.getNamesList().stream().filter(it -> !it.equals(order.getUser())).toList());
    return Replies.OK;
  }

  void writeTo(CatalogState.Builder state) {
    state.putAllBlockedUsers(byCluster);
    if (inherited.getVersion() > 0) {
      state.setInheritedBlocks(inherited);
    }
  }

  private void inherit(Collection<String> names) {
    inherited =
        BlockedUsers.newBuilder().setVersion(inherited.getVersion() + 1).addAllNames(names).build();
  }
}
