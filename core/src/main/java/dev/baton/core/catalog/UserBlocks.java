package dev.baton.core.catalog;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Sender;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.BlockedUsers;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.ControlChange;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.state.BlockTable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Lets an operator shut a user out of one cluster without the catalog, whose revocations do not
 * reach a cluster that is cut off.
 *
 * <p>The block is kept in the cluster's control partition. A node that is cut from the catalog
 * renews its lease only by a quorum read of that partition, so within one lease it either has the
 * block or serves nobody.
 *
 * <p>The catalog gets a copy as soon as it is within reach, so a block outlasts the loss of control
 * or of the whole cluster. See {@link BlockTable}.
 */
public final class UserBlocks {
  /** An order is acknowledged without the catalog's copy after this, as a cut must not delay it. */
  private static final long COPY_TIMEOUT_MS = 1_000;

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

  /** Answers {@code OK} once the catalog has this cluster's blocks, or if it can have none yet. */
  public void copyToCatalog(Consumer<Reply> done) {
    BlockedUsers own = catalog.blockedUsers();
    if (catalog.featureLevel() < FeatureLevel.LASTING_BLOCKS
        || own.equals(catalog.content().blocks().of(host.cluster()))) {
      done.accept(Replies.OK);
      return;
    }
    var copy = CatalogChange.CopyBlocks.newBuilder().setCluster(host.cluster()).setUsers(own);
    // Unlike an order, a copy can do no harm after its sender has given up.
    catalog.onBehalfOf(Sender.SELF).change(CatalogChange.newBuilder().setCopyBlocks(copy), done);
  }

  /** Versions are read before the sender is found waiting, so a later order outranks this one. */
  private void write(String user, boolean blocked, Consumer<Reply> done) {
    long seenVersion = requireNonNull(replicas.control()).blockedUsers().getVersion();
    var block =
        ControlChange.BlockUser.newBuilder()
            .setUser(user)
            .setBlocked(blocked)
            .setSeenVersion(seenVersion);
    var entry = Entry.newBuilder().setFeatureLevel(FeatureLevel.PROOFS);
    if (catalog.blockedUsers().getVersion() > seenVersion) {
      entry.setFeatureLevel(FeatureLevel.LASTING_BLOCKS);
      block.setRestored(catalog.blockedUsers());
    }
    entry.setControlChange(ControlChange.newBuilder().setBlockUser(block));
    Runnable finish = blocked ? () -> done.accept(Replies.OK) : () -> liftInherited(user, done);
    shared.call(
        PartitionId.control(host.cluster()),
        Requests.write(entry),
        sender,
        Replies.then(_ -> awaitCopy(finish), done));
  }

  /** If the copy fails, the controller makes it later. */
  private void awaitCopy(Runnable next) {
    var pending = new AtomicBoolean(true);
    Runnable once =
        () -> {
          if (pending.getAndSet(false)) {
            next.run();
          }
        };
    host.scheduler().after(COPY_TIMEOUT_MS, once);
    copyToCatalog(_ -> once.run());
  }

  private void liftInherited(String user, Consumer<Reply> done) {
    BlockedUsers inherited = catalog.content().blocks().inherited();
    if (inherited.getNamesList().contains(user)) {
      var lift =
          CatalogChange.LiftBlock.newBuilder().setUser(user).setSeenVersion(inherited.getVersion());
      catalog.change(CatalogChange.newBuilder().setLiftBlock(lift), done);
    } else {
      done.accept(Replies.OK);
    }
  }
}
