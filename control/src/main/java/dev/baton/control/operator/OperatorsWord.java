package dev.baton.control.operator;

import dev.baton.core.api.UnheardNode;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import java.util.List;
import java.util.stream.Stream;

/** The nodes that an operator has declared stopped, and those for which that is needed. */
record OperatorsWord(List<Integer> stopped, List<UnheardNode> needed) {
  static OperatorsWord about(Stream<NodeInfo> nodes, List<Integer> stopped) {
    return new OperatorsWord(
        stopped,
        nodes
            .map(it -> new UnheardNode(it.getId(), it.getAdminAddress(), it.getPeerAddress(), null))
            .toList());
  }

  Reply verdict() {
    List<UnheardNode> missing = needed.stream().filter(it -> !stopped.contains(it.id())).toList();
    return missing.isEmpty()
        ? Replies.OK
        : Replies.refused(
            ("nodes %s may only be cut off, as at %s, and would acknowledge writes that are then"
                    + " lost: stop them, and list their ids in \"stopped\"")
                .formatted(
                    missing.stream().map(UnheardNode::id).distinct().toList(),
                    missing.getFirst().admin()));
  }
}
