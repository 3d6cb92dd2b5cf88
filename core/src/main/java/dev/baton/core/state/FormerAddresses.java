package dev.baton.core.state;

import dev.baton.core.proto.NodeInfo;
import java.util.ArrayList;
import java.util.List;

/** The addresses that nodes have left. A process that was replaced may still run at one. */
final class FormerAddresses {
  private static final int MAX_FOR_A_NODE = 4;

  private final List<NodeInfo> left;

  FormerAddresses(List<NodeInfo> left) {
    this.left = new ArrayList<>(left);
  }

  List<NodeInfo> all() {
    return List.copyOf(left);
  }

  void onEnlisted(NodeInfo before, NodeInfo now) {
    left.add(addressOf(before));
    left.remove(addressOf(now));
    List<NodeInfo> own = left.stream().filter(it -> it.getId() == now.getId()).toList();
    if (own.size() > MAX_FOR_A_NODE) {
      left.remove(own.getFirst());
    }
  }

  private static NodeInfo addressOf(NodeInfo node) {
    return NodeInfo.newBuilder()
        .setId(node.getId())
        .setAdminAddress(node.getAdminAddress())
        .setPeerAddress(node.getPeerAddress())
        .build();
  }
}
