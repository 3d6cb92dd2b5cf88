package dev.baton.core.catalog;

import static java.util.Objects.requireNonNull;

import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.ControlChange;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lets a cluster that is cut from the catalog confirm its users and ACLs by itself.
 *
 * <p>Before a revocation is acknowledged, every cluster's control partition stores a version of the
 * catalog that includes it: the <em>access fence</em>. So a copy of the catalog that has reached
 * its cluster's fence, as read through a quorum, shows every acknowledged revocation.
 */
public record AccessFences(
    Host host, Replicas replicas, Calls calls, SharedState shared, CatalogCopy catalog) {
  private static final long RETRY_MS = 250;
  private static final long PATIENCE_MS = 5_000;

  /** To be called once this node's copy shows the change. A repeat must wait as the first did. */
  public void bind(AccessChange change, Consumer<Reply> done) {
    if (onlyGrants(change)) {
      done.accept(Replies.OK);
    } else {
      bindAll(done);
    }
  }

  /** After {@code OK}, every ACL that denies in this node's copy binds every cluster. */
  public void bindDenials(Consumer<Reply> done) {
    if (catalog.content().access().hasUnboundDenial()) {
      bindAll(done);
    } else {
      done.accept(Replies.OK);
    }
  }

  /** The catalog notes a success, so that denials can be listed in a later cut. */
  private void bindAll(Consumer<Reply> done) {
    var bound = AccessChange.newBuilder().setBoundVersion(catalog.content().access().version());
    Consumer<Reply> note =
        reply -> {
          if (catalog.content().access().hasUnboundDenial()) {
            catalog.change(CatalogChange.newBuilder().setAccess(bound), _ -> {});
          }
          done.accept(reply);
        };
    var raise = ControlChange.newBuilder().setRaiseAccessFence(catalog.version());
    raise(
        catalog.content().maintenance().activeNodes().stream()
            .map(NodeInfo::getCluster)
            .distinct()
            .toList(),
        Requests.write(
            Entry.newBuilder()
                .setFeatureLevel(FeatureLevel.CLUSTER_LEASES)
                .setControlChange(raise)),
        host.scheduler().nowMs() + PATIENCE_MS,
        Replies.then(note, done));
  }

  /** After {@code OK}, this node's copy shows all revocations acknowledged before the call. */
  public void confirm(Consumer<Reply> done) {
    new CatalogTeachers(host, replicas).askForFacts();
    shared.call(
        PartitionId.control(host.cluster()),
        Requests.BARRIER,
        Replies.then(
            _ -> {
              if (hasReachedFence()) {
                confirmInUse(done);
              } else {
                done.accept(Replies.of(Status.NOT_YET));
              }
            },
            done));
  }

  /**
   * A cluster that keeps no partition can be retired while it is cut off, and its fence then rises
   * no more. Routes can be old, so a partition must answer.
   */
  private void confirmInUse(Consumer<Reply> done) {
    List<Route> kept =
        host.routes().all().stream()
            .filter(this::isKeptHere)
            .filter(host.directory()::isLed)
            .toList();
    if (kept.isEmpty()) {
      done.accept(Replies.of(Status.NOT_YET));
      return;
    }
    PartitionId witness = Routes.partition(kept.get(host.random().nextInt(kept.size())));
    calls.call(
        witness,
        Requests.BARRIER,
        Replies.then(
            reply ->
                done.accept(cameFromHere(witness, reply) ? Replies.OK : Replies.of(Status.NOT_YET)),
            done));
  }

  /** A former leader forwards the call, so a route older than the answer proves nothing. */
  private boolean cameFromHere(PartitionId witness, Reply reply) {
    Route route = host.routes().get(witness);
    return route != null && route.getVersion() >= reply.getRouteVersion() && isKeptHere(route);
  }

  private boolean isKeptHere(Route route) {
    return route.getLeg().getCluster().equals(host.cluster())
        && !route.getDeleted()
        && !Routes.partition(route).isControl();
  }

  private boolean hasReachedFence() {
    return catalog.content().vouchesFor(host.directory().selfInfo())
        && catalog.version() >= requireNonNull(replicas.control()).accessFence();
  }

  private static boolean onlyGrants(AccessChange change) {
    return change.equals(AccessChange.newBuilder().addAllAddAcls(change.getAddAclsList()).build())
        && change.getAddAclsList().stream().noneMatch(Acl::getDeny);
  }

  private void raise(List<String> clusters, Request raise, long deadlineMs, Consumer<Reply> done) {
    var raises = new Gather();
    var untold = new ArrayList<String>();
    for (String cluster : clusters) {
      calls.call(
          PartitionId.control(cluster),
          raise,
          raises.part(Replies.then(_ -> {}, _ -> untold.add(cluster))));
    }
    raises.then(
        () -> {
          if (untold.isEmpty()) {
            done.accept(Replies.OK);
          } else if (host.scheduler().nowMs() < deadlineMs) {
            host.scheduler().after(RETRY_MS, () -> raise(untold, raise, deadlineMs, done));
          } else {
            done.accept(
                Replies.of(
                    Status.OUTCOME_UNKNOWN,
                    "the change is stored, but does not bind cluster %s until that is within reach."
                            .formatted(untold.getFirst())
                        + " Meanwhile 'baton user block' on that side shuts a user out"));
          }
        });
  }
}
