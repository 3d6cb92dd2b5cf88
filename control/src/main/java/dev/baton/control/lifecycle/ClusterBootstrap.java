package dev.baton.control.lifecycle;

import static java.util.Objects.requireNonNull;

import dev.baton.control.placement.Placer;
import dev.baton.control.salvage.RecoveryJumps;
import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.RealmSettings;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.model.Timelines;
import dev.baton.core.peer.Peers;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.CatalogState;
import dev.baton.core.proto.Cluster;
import dev.baton.core.proto.ControlState;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.MaintenanceState;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Seats;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.CatalogContent;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Starts a cluster, once. Nothing else ever creates a control partition or a catalog, so nodes that
 * come back with empty disks cannot found a second realm by accident.
 */
public final class ClusterBootstrap {
  /** A running realm greets a node that it has lost several times meanwhile. */
  private static final int BEATS_TO_LISTEN = 14;

  private final Host host;
  private final Replicas replicas;
  private final Calls calls;
  private final List<String> seeds;
  private final LinkCheck link;
  private boolean inProgress;

  public ClusterBootstrap(
      Host host, Replicas replicas, Calls calls, List<String> seeds, LinkCheck link) {
    this.host = host;
    this.replicas = replicas;
    this.calls = calls;
    this.seeds = seeds;
    this.link = link;
  }

  public void init(boolean autoCreateTopics, Consumer<Reply> done) {
    var terms = CatalogState.newBuilder();
    if (autoCreateTopics) {
      terms.putRealmConfigs(RealmSettings.AUTO_CREATE_TOPICS, "true");
    }
    start(terms.build(), done);
  }

  /** Founds a realm that is to take over a Kafka cluster. */
  public void adopt(AdoptedKafka kafka, Consumer<Reply> done) {
    if (link.hasLink() || host.cluster().equals(Adoptions.KAFKA)) {
      done.accept(
          Replies.refused(
              "a cluster that adopts Kafka has no link, and a name other than " + Adoptions.KAFKA));
    } else {
      start(CatalogState.newBuilder().setAdoptedKafka(kafka).build(), done);
    }
  }

  /** {@code terms} is what the operator has chosen for the catalog, if a realm is founded. */
  private void start(CatalogState terms, Consumer<Reply> done) {
    if (link.objection().isPresent()) {
      done.accept(Replies.refused(link.objection().orElseThrow()));
      return;
    }
    if (isStarted()) {
      done.accept(Replies.OK);
      return;
    }
    if (!seeds.isEmpty()
        && !seeds.getFirst().equals(host.directory().selfInfo().getPeerAddress())) {
      done.accept(
          Replies.refused(
              "only the first seed, whose peer address is "
                  + seeds.getFirst()
                  + ", can start the cluster"));
      return;
    }
    Set<String> absent = new TreeSet<>(seeds);
    host.directory().nodesOf(host.cluster()).stream()
        .filter(node -> host.directory().isUp(node.getId()))
        .forEach(node -> absent.remove(node.getPeerAddress()));
    if (!absent.isEmpty() || inProgress) {
      done.accept(
          Replies.of(
              Status.NOT_YET,
              inProgress ? "the cluster is being started" : "waiting for the seeds " + absent));
      return;
    }
    inProgress = true;
    Consumer<Reply> finish =
        reply -> {
          inProgress = false;
          done.accept(reply);
        };
    if (link.hasLink()) {
      joinRealm(finish);
    } else {

      foundRealmAfterSilence(BEATS_TO_LISTEN, terms, finish);
    }
  }

  /**
   * The seeds may all have new disks, while the realm lives on in nodes that they do not know. It
   * counts beats, not time, so that a pause is not taken for silence.
   */
  private void foundRealmAfterSilence(int beats, CatalogState terms, Consumer<Reply> done) {
    NodeInfo witness =
        host.directory().nodes().stream().filter(it -> realmOf(it) != 0).findFirst().orElse(null);
    if (isStarted()) {
      done.accept(Replies.OK);
    } else if (witness != null) {
      done.accept(
          Replies.refused(
              "node %d of cluster %s takes this cluster for a part of its running realm"
                  .formatted(witness.getId(), witness.getCluster())));
    } else if (beats > 0) {
      host.scheduler()
          .after(Peers.HEARTBEAT_MS, () -> foundRealmAfterSilence(beats - 1, terms, done));
    } else if (terms.hasAdoptedKafka()
        && commonLevel() < Adoptions.level(terms.getAdoptedKafka())) {
      done.accept(Replies.refused("some nodes run a build that cannot adopt Kafka"));
    } else {
      foundRealm(terms, done);
    }
  }

  private boolean isStarted() {
    return host.directory().nodesOf(host.cluster()).stream().anyMatch(node -> realmOf(node) != 0);
  }

  /** The catalog must be durable first: once control exists anywhere, this never runs again. */
  private void foundRealm(CatalogState terms, Consumer<Reply> done) {
    if (replicas.get(PartitionId.CATALOG) == null) {
      var placer = new Placer(host.cluster(), host.directory());
      var groups = Topic.newBuilder().setNumber(PartitionId.GROUPS_TOPIC).setName("(groups)");
      for (int shard = 0; shard < PartitionId.GROUP_SHARDS; shard++) {
        List<Integer> nodes =
            choose(placer, new PartitionId(PartitionId.GROUPS_TOPIC, shard), List.of());
        groups.addFirstLegs(Placer.firstLeg(placer.seat(nodes), host.directory()::incarnation));
      }
      replicas.create(
          ledFromHere(PartitionId.CATALOG)
              .setCatalog(
                  terms.toBuilder()
                      .setRealmId(host.random().nextLong(2, Long.MAX_VALUE))
                      .setNextTopic(PartitionId.FIRST_USER_TOPIC)
                      .addTopics(groups)
                      .addClusters(
                          cluster()
                              .setNumber(Adoptions.firstClusterNumber(terms.getAdoptedKafka())))
                      .setMaintenance(MaintenanceState.newBuilder().setFeatureLevel(commonLevel()))
                      .setHome(host.cluster()))
              .build());
    }
    var catalog =
        (CatalogContent) requireNonNull(replicas.get(PartitionId.CATALOG)).state().content();
    int number = Adoptions.firstClusterNumber(catalog.adoptedKafka());
    host.journal().whenDurable(() -> foundControl(catalog.realmId(), number, done));
  }

  private int commonLevel() {
    return host.directory().nodesOf(host.cluster()).stream()
        .mapToInt(NodeInfo::getMaxFeatureLevel)
        .min()
        .orElseThrow();
  }

  private void joinRealm(Consumer<Reply> done) {
    OptionalLong realm =
        host.directory().nodes().stream()
            .mapToLong(this::realmOf)
            .filter(id -> id != 0)
            .findFirst();
    if (realm.isEmpty()) {
      done.accept(Replies.of(Status.NOT_YET, "no running node of the linked cluster has answered"));
      return;
    }
    calls.call(
        PartitionId.CATALOG,
        Requests.write(
            Entry.newBuilder().setCatalogChange(CatalogChange.newBuilder().setJoin(cluster()))),
        Replies.then(
            reply -> foundControl(realm.getAsLong(), (int) reply.getAssigned(), done), done));
  }

  private void foundControl(long realmId, int clusterNumber, Consumer<Reply> done) {
    var state = ControlState.newBuilder().setRealmId(realmId).setClusterNumber(clusterNumber);
    if (clusterNumber > 0) {
      state.setNextProducerBlock(RecoveryJumps.firstProducerBlock(host.scheduler().wallClockMs()));
    }
    replicas.create(ledFromHere(PartitionId.control(host.cluster())).setControl(state).build());
    host.journal().whenDurable(() -> done.accept(Replies.OK));
  }

  /** The disk's id lets this node, and no other, repeat a join that was cut short. */
  private Cluster.Builder cluster() {
    return Cluster.newBuilder()
        .setName(host.cluster())
        .setStore(host.directory().selfInfo().getStore())
        .setNonce(host.self().getDisk());
  }

  private Snapshot.Builder ledFromHere(PartitionId partition) {
    var placer = new Placer(host.cluster(), host.directory());
    Seats seats = placer.seat(choose(placer, partition, List.of(host.node())), host.node());
    Leg leg = Placer.firstLeg(seats, host.directory()::incarnation);
    return Snapshot.newBuilder()
        .setRoute(Routes.first(partition, leg).toBuilder().setTimeline(Timelines.newEra(leg)));
  }

  private List<Integer> choose(Placer placer, PartitionId partition, List<Integer> kept) {
    return placer.choose(placer.replicas(partition, 0), kept, List.of(), host.directory()::isUp);
  }

  private long realmOf(NodeInfo node) {
    NodeState nodeState = host.directory().nodeState(node.getId());
    return nodeState == null ? 0 : nodeState.getRealmId();
  }
}
