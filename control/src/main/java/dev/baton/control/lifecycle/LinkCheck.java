package dev.baton.control.lifecycle;

import dev.baton.core.port.Observer;
import dev.baton.core.proto.NodeInfo;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a node that is meant for a new cluster from joining the cluster that it links to, under
 * that one's name. It would be given live partitions, with no move and no way back.
 */
public final class LinkCheck {
  private final NodeInfo self;
  private final List<String> seeds;
  private final List<String> link;
  private final Observer observer;
  private Optional<String> objection = Optional.empty();
  private boolean seedIsInRealm;

  public LinkCheck(NodeInfo self, List<String> seeds, List<String> link, Observer observer) {
    this.self = self;
    this.seeds = seeds;
    this.link = link;
    this.observer = observer;
  }

  /** Whether a node with an empty disk may listen to a member of a realm that greets it. */
  public boolean admits(NodeInfo peer) {
    if (link.isEmpty() || !peer.getCluster().equals(self.getCluster())) {
      return true;
    }
    String address = peer.getPeerAddress();
    // Then that cluster is this node's own, and has taken over an address of the linked one.
    seedIsInRealm |= seeds.contains(address);
    // A link may spell an address in another way than its node does.
    boolean linked = link.contains(address) || !peer.getStore().equals(self.getStore());
    if (linked && !seedIsInRealm && objection.isEmpty()) {
      objection =
          Optional.of(
              ("link leads to node %d, whose cluster is named %s too. For a new cluster, pick another"
                      + " name and empty the data folder. To join that one, use its seeds and no link")
                  .formatted(peer.getId(), peer.getCluster()));
      objection.ifPresent(observer::warn);
    }
    return objection().isEmpty();
  }

  boolean hasLink() {
    return !link.isEmpty();
  }

  /** Why the node stays out of the realm, if it does. */
  Optional<String> objection() {
    return objection.filter(_ -> !seedIsInRealm);
  }
}
