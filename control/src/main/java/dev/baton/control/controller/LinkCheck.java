package dev.baton.control.controller;

import dev.baton.core.proto.NodeInfo;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a node that is meant for a new cluster from joining the cluster that it links to, under
 * that one's name. It would be given live partitions, with no move and no way back.
 */
public record LinkCheck(NodeInfo self, List<String> seeds, List<String> link) {
  /** For a node with an empty disk, of each member of a realm that greets it. */
  public Optional<String> objectionTo(NodeInfo peer) {
    String address = peer.getPeerAddress();
    if (link.isEmpty() || seeds.contains(address) || !peer.getCluster().equals(self.getCluster())) {
      return Optional.empty();
    }
    // A link may spell an address in another way than its node does.
    return link.contains(address) || !peer.getStore().equals(self.getStore())
        ? Optional.of(
            ("link leads to node %d, whose cluster is named %s too. For a new cluster, pick another"
                    + " name and empty the data folder. To join that one, use its seeds and no link")
                .formatted(peer.getId(), peer.getCluster()))
        : Optional.empty();
  }
}
