package dev.baton.core.state;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.ControlChange;
import dev.baton.core.proto.ControlState;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Snapshot;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** The state of a cluster's control partition: its nodes, floors and producer id blocks. */
public final class ControlContent implements Content {
  private final long realmId;
  private final int clusterNumber;
  private final Map<Integer, NodeInfo> nodes = new TreeMap<>();
  private final Floors floors;
  private long nextProducerBlock;
  private long accessFence;

  ControlContent(ControlState state) {
    realmId = state.getRealmId();
    clusterNumber = state.getClusterNumber();
    state.getNodesList().forEach(node -> nodes.put(node.getId(), node));
    floors = new Floors(state);
    nextProducerBlock = state.getNextProducerBlock();
    accessFence = state.getAccessFence();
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
      case CHANGE_NOT_SET -> throw new IllegalStateException("a control change of an unknown kind");
    };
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
    snapshot.setControl(state);
  }
}
