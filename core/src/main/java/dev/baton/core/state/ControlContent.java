package dev.baton.core.state;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.BlockedUsers;
import dev.baton.core.proto.ControlChange;
import dev.baton.core.proto.ControlState;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Status;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** The state of a cluster's control partition: its nodes, floors and producer id blocks. */
public final class ControlContent implements Content {
  static final int MAX_BLOCKED_USERS = 1_000;

  private final long realmId;
  private final int clusterNumber;
  private final Map<Integer, NodeInfo> nodes = new TreeMap<>();
  private final Floors floors;
  private long nextProducerBlock;
  private long accessFence;
  private BlockedUsers blockedUsers;

  ControlContent(ControlState state) {
    realmId = state.getRealmId();
    clusterNumber = state.getClusterNumber();
    state.getNodesList().forEach(node -> nodes.put(node.getId(), node));
    floors = new Floors(state);
    nextProducerBlock = state.getNextProducerBlock();
    accessFence = state.getAccessFence();
    blockedUsers = state.getBlockedUsers();
  }

  public long realmId() {
    return realmId;
  }

  public int clusterNumber() {
    return clusterNumber;
  }

  public Collection<NodeInfo> nodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  /** Rises whenever {@link #nodes} may have changed. */
  public long registrations() {
    return nextProducerBlock;
  }

  public Floors floors() {
    return floors;
  }

  /** A copy of the catalog below this version may lack an acknowledged revocation. */
  public long accessFence() {
    return accessFence;
  }

  public BlockedUsers blockedUsers() {
    return blockedUsers;
  }

  Reply apply(ControlChange change) {
    return switch (change.getChangeCase()) {
      case REGISTER -> {
        nodes.put(change.getRegister().getId(), change.getRegister());
        yield Reply.newBuilder().setAssigned(nextProducerBlock++).build();
      }
      case RAISE_FLOOR -> {
        ControlChange.Floor floor = change.getRaiseFloor();
        floors.raise(PartitionId.unpack(floor.getPartition()), floor.getLeg());
        yield Replies.OK;
      }
      case BAR_TOPIC -> {
        floors.bar(change.getBarTopic());
        yield Replies.OK;
      }
      case RAISE_ACCESS_FENCE -> {
        accessFence = Math.max(accessFence, change.getRaiseAccessFence());
        yield Replies.OK;
      }
      case BLOCK_USER -> block(change.getBlockUser());
      case CHANGE_NOT_SET -> throw new IllegalStateException("a control change of an unknown kind");
    };
  }

  private Reply block(ControlChange.BlockUser order) {
    if (order.getSeenVersion() != blockedUsers.getVersion()) {
      return Replies.of(Status.NOT_YET, "another user has just been blocked or unblocked");
    }
    BlockedUsers before = BlockTable.newer(blockedUsers, order.getRestored());
    var names = new TreeSet<>(before.getNamesList());
    if (order.getBlocked()) {
      names.add(order.getUser());
    } else {
      names.remove(order.getUser());
    }
    if (names.size() > MAX_BLOCKED_USERS) {
      return Replies.refused("a cluster blocks at most " + MAX_BLOCKED_USERS + " users");
    }
    blockedUsers =
        BlockedUsers.newBuilder().setVersion(before.getVersion() + 1).addAllNames(names).build();
    return Replies.OK;
  }

  @Override
  public void writeTo(Snapshot.Builder snapshot) {
    var state =
        ControlState.newBuilder()
            .setRealmId(realmId)
            .setClusterNumber(clusterNumber)
            .addAllNodes(nodes.values())
            .setAccessFence(accessFence)
            .setNextProducerBlock(nextProducerBlock);
    floors.writeTo(state);
    if (blockedUsers.getVersion() > 0) {
      state.setBlockedUsers(blockedUsers);
    }
    snapshot.setControl(state);
  }
}
