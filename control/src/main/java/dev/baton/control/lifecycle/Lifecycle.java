package dev.baton.control.lifecycle;

import static java.util.Objects.requireNonNull;

import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.catalog.CatalogTeachers;
import dev.baton.core.catalog.SharedState;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Cluster;
import dev.baton.core.proto.ControlChange;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.MaintenanceChange;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.state.ControlContent;
import dev.baton.core.state.MaintenanceTable;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Takes a node through its stages. No step waits for a later one.
 *
 * <pre>
 * STARTING  --registered, and its copy of control has the floors-->  ADMITTED
 * ADMITTED  --its copy of the catalog and its routes are current-->  SERVING
 * any       --its catalog retires its cluster, or removes it-->      RETIRED
 * running   --a node with a past that this one lacks runs too-->     RETIRED
 * </pre>
 *
 * <p>It stays admitted until the realm has the {@link OldestLevel}, and raises it to that.
 */
public final class Lifecycle {
  private static final long RETRY_MS = 100;

  /**
   * After this long, a node whose catalog is in a cluster out of reach serves from its own copy.
   */
  private static final long CATALOG_PATIENCE_MS = 5_000;

  private final Host host;
  private final Replicas replicas;
  private final SharedState shared;
  private final CatalogCopy catalog;
  private final Runnable onServing;
  private final ProducerIds producerIds = new ProducerIds();
  private final CatalogChangeLogger changeLogger;
  private Map<Integer, Duty> duties = Map.of();
  private boolean registering;
  private String lastWarning = "";
  private long registrationsSeen;

  public Lifecycle(
      Host host, Replicas replicas, SharedState shared, CatalogCopy catalog, Runnable onServing) {
    this.host = host;
    this.replicas = replicas;
    this.shared = shared;
    this.catalog = catalog;
    this.onServing = onServing;
    this.changeLogger = new CatalogChangeLogger(host);
  }

  /** Returns false if the node must not run. */
  public boolean mayStart() {
    if (catalog.content().isRetired(host.cluster())) {
      enter(NodeState.Stage.RETIRED);
      return false;
    }
    return !refuseIfUnfit();
  }

  /** Empty too for a node that has no copy of the catalog, or no longer follows it. */
  public Optional<String> whyBelowOldestLevel() {
    return host.directory().hasOldestLevel()
            || catalog.realmId() == 0
            || stage() == NodeState.Stage.RETIRED
        ? Optional.empty()
        : Optional.of(OldestLevel.whyAwaited(catalog.content().maintenance()));
  }

  public OptionalLong nextProducerId() {
    OptionalLong id =
        Adoptions.isUnderWay(catalog.adoptedKafka())
            ? producerIds.nextOfKafka()
            : producerIds.next();
    if (id.isEmpty()) {
      register();
    }
    return id;
  }

  public void onControlChanged() {
    ControlContent control = requireNonNull(replicas.control());
    if (registrationsSeen != control.registrations()) {
      registrationsSeen = control.registrations();
      control.nodes().forEach(this::introduce);
    }
    if (host.directory().nodeState().getRealmId() == 0) {
      host.directory()
          .setNodeState(host.directory().nodeState().toBuilder().setRealmId(control.realmId()));
      register();
    }
  }

  public void onCatalogChanged() {
    MaintenanceTable maintenance = catalog.content().maintenance();
    if (!duties.equals(maintenance.duties())) {
      duties = Map.copyOf(maintenance.duties());
      host.directory().setDuties(maintenance.duties());
      replicas.onDutiesChanged();
    }
    host.directory()
        .setNodeState(
            host.directory().nodeState().toBuilder().setFeatureLevel(maintenance.featureLevel()));
    if (catalog.content().hasNode(host.node())) {
      host.directory().noteEnlisted();
    }
    changeLogger.onChanged(catalog.content());
    for (Cluster cluster : catalog.content().clusters()) {
      if (cluster.getRetired()) {
        host.directory().markRetired(cluster.getName());
      }
    }
    catalog.content().nodes().stream()
        .filter(node -> !catalog.content().isRetired(node.getCluster()))
        .forEach(this::introduce);
    boolean removed = maintenance.duty(host.node()) == Duty.REMOVED;
    if (catalog.content().isRetired(host.cluster())
        || (removed && stage() == NodeState.Stage.SERVING)) {
      host.journal().whenDurable(() -> enter(NodeState.Stage.RETIRED));
    }
  }

  /** Nothing is saved, so an operator who stops the other side can start this one again. */
  public void onSuperseded() {
    enter(NodeState.Stage.RETIRED);
  }

  private void introduce(NodeInfo enlisted) {
    host.directory().markEnlisted(enlisted.getId());
    host.peers().introduce(enlisted);
  }

  private boolean refuseIfUnfit() {
    Optional<String> objection =
        catalog.content().maintenance().objectionTo(host.directory().selfInfo());
    objection.ifPresent(host.observer()::refused);
    return objection.isPresent();
  }

  private void register() {
    if (registering) {
      return;
    }
    registering = true;
    var change = ControlChange.newBuilder().setRegister(host.directory().selfInfo());
    shared.call(
        PartitionId.control(host.cluster()),
        Requests.write(Entry.newBuilder().setControlChange(change)),
        reply -> {
          registering = false;
          if (!Replies.isOk(reply)) {
            host.scheduler().after(RETRY_MS, this::register);
            return;
          }
          producerIds.startBlock(
              requireNonNull(replicas.control()).clusterNumber(),
              reply.getAssigned(),
              host.scheduler().wallClockMs());
          if (stage() == NodeState.Stage.STARTING) {
            enter(NodeState.Stage.ADMITTED);
            replicas.onAdmitted();
            new CatalogTeachers(host, replicas).start();
            checkCatalog(host.scheduler().nowMs());
          }
        });
  }

  private void checkCatalog(long admittedAtMs) {
    NodeInfo self = host.directory().selfInfo();
    Consumer<Reply> checked =
        reply -> {
          if (stage() != NodeState.Stage.ADMITTED
              || catalog.content().isRetired(host.cluster())
              || refuseIfUnfit()) {
            return;
          }
          long waitedMs = host.scheduler().nowMs() - admittedAtMs;
          // Until every link has had its turn to bring routes, clients would be told old ones.
          long routesDueInMs = host.routes().retellingMs() - waitedMs;
          if (reply.getStatus() == Status.REFUSED) {
            host.observer().refused(reply.getReason());
          } else if (!host.directory().hasOldestLevel()) {
            warnOfLevel(waitedMs);
            raiseLevel(() -> host.scheduler().after(RETRY_MS, () -> checkCatalog(admittedAtMs)));
          } else if (routesDueInMs > 0) {
            host.scheduler().after(routesDueInMs, () -> checkCatalog(admittedAtMs));
          } else if (Replies.isOk(reply) || (waitedMs > CATALOG_PATIENCE_MS && mayUseOwnCopy())) {
            enter(NodeState.Stage.SERVING);
            onServing.run();
            enlistIfNeeded();
          } else {
            host.scheduler().after(RETRY_MS, () -> checkCatalog(admittedAtMs));
          }
        };
    if (catalog.content().isEnlisted(self)) {
      catalog.confirm(checked);
    } else {
      catalog.change(CatalogChange.newBuilder().setEnlist(self), checked);
    }
  }

  /** A node that began to serve with the catalog out of reach may have yet to tell its build. */
  private void enlistIfNeeded() {
    NodeInfo self = host.directory().selfInfo();
    if (stage() == NodeState.Stage.SERVING && !catalog.content().isEnlisted(self)) {
      catalog.change(
          CatalogChange.newBuilder().setEnlist(self),
          reply -> {
            if (reply.getStatus() == Status.REFUSED) {
              host.observer().refused(reply.getReason());
            } else if (!Replies.isOk(reply)) {
              host.scheduler().after(RETRY_MS, this::enlistIfNeeded);
            }
          });
    }
  }

  /** The fold decides. Asking the copy first only keeps refused raises out of the log. */
  private void raiseLevel(Runnable next) {
    if (catalog.realmId() == 0
        || OldestLevel.obstacle(catalog.content().maintenance()).isPresent()) {
      next.run();
      return;
    }
    var raise = MaintenanceChange.newBuilder().setRaiseLevel(FeatureLevel.OLDEST);
    catalog.change(CatalogChange.newBuilder().setMaintenance(raise), _ -> next.run());
  }

  private void warnOfLevel(long waitedMs) {
    whyBelowOldestLevel()
        .filter(reason -> waitedMs > CATALOG_PATIENCE_MS && !reason.equals(lastWarning))
        .ifPresent(
            reason -> {
              lastWarning = reason;
              host.observer().warn("this node serves no client: " + reason);
            });
  }

  private boolean mayUseOwnCopy() {
    Route route = host.routes().get(PartitionId.CATALOG);
    return route != null
        && !route.getLeg().getCluster().equals(host.cluster())
        && catalog.content().vouchesFor(host.directory().selfInfo());
  }

  private NodeState.Stage stage() {
    return host.directory().nodeState().getStage();
  }

  private void enter(NodeState.Stage stage) {
    if (stage() != stage) {
      host.directory().setNodeState(host.directory().nodeState().toBuilder().setStage(stage));
      host.peers().announceNodeState();
      host.observer().stageChanged(stage);
    }
  }
}
