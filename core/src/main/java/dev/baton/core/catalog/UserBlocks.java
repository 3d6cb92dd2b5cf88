package dev.baton.core.catalog;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Sender;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.ControlChange;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.function.Consumer;

/**
 * Lets an operator shut a user out of one cluster without the catalog, whose revocations do not
 * reach a cluster that is cut off.
 *
 * <p>The block is kept in the cluster's control partition. A node that is cut from the catalog
 * renews its lease only by a quorum read of that partition, so within one lease it either has the
 * block or serves nobody.
 */
public final class UserBlocks {
  private final Host host;
  private final Replicas replicas;
  private final SharedState shared;
  private final CatalogCopy catalog;
  private final Sender sender;

  UserBlocks(Host host, Replicas replicas, SharedState shared, CatalogCopy catalog, Sender sender) {
    this.host = host;
    this.replicas = replicas;
    this.shared = shared;
    this.catalog = catalog;
    this.sender = sender;
  }

  public void set(String cluster, String user, boolean blocked, Consumer<Reply> done) {
    if (catalog.content().maintenance().activeNodesOf(cluster).isEmpty()) {
      done.accept(Replies.refused("no cluster in service is named " + cluster));
    } else if (!cluster.equals(host.cluster())) {
      done.accept(Replies.of(Status.NOT_YET, "ask a node of cluster " + cluster));
    } else if (catalog.featureLevel() < FeatureLevel.PROOFS) {
      done.accept(Replies.refused("blocking a user needs feature level " + FeatureLevel.PROOFS));
    } else if (blocked && !catalog.access().knows(user)) {
      // A misspelt name must not look like a revocation.
      done.accept(Replies.refused("cluster " + cluster + " knows no user " + user));
    } else {
      shared.call(
          PartitionId.control(cluster),
          Requests.BARRIER,
          Replies.then(_ -> write(user, blocked, done), done));
    }
  }

  /** The version is read before the sender is found waiting, so a later order outranks this one. */
  private void write(String user, boolean blocked, Consumer<Reply> done) {
    var block =
        ControlChange.BlockUser.newBuilder()
            .setUser(user)
            .setBlocked(blocked)
            .setSeenVersion(requireNonNull(replicas.control()).blockedUsers().getVersion());
    var entry =
        Entry.newBuilder()
            .setFeatureLevel(FeatureLevel.PROOFS)
            .setControlChange(ControlChange.newBuilder().setBlockUser(block));
    shared.call(PartitionId.control(host.cluster()), Requests.write(entry), sender, done);
  }
}
