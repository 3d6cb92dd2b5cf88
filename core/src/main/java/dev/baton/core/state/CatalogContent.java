package dev.baton.core.state;

import dev.baton.core.model.Adoptions;
import dev.baton.core.model.ClockSteps;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.CatalogState;
import dev.baton.core.proto.Cluster;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Status;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The state of the realm's catalog: topics, clusters and the latest move. */
public final class CatalogContent implements Content {
  /** A cluster's number is the top of its producer ids, which leaves it this many values. */
  public static final int MAX_CLUSTERS = 1 << 11;

  private final long realmId;
  private final TopicTable topics;
  private final MaintenanceTable maintenance;
  private final AuditTrail audit;
  private final AccessTable access;
  private final BlockTable blocks;
  private final Map<String, Cluster> clusters = new LinkedHashMap<>();
  private final Map<Integer, NodeInfo> nodes = new TreeMap<>();
  private final FormerAddresses formerAddresses;
  private final RecentChanges recent;
  private long version;
  private String home;
  private Move move;
  private ClockSteps clockSteps;
  private AdoptedKafka kafka;

  CatalogContent(CatalogState state) {
    realmId = state.getRealmId();
    topics = new TopicTable(state);
    maintenance = new MaintenanceTable(this, state.getMaintenance());
    audit = new AuditTrail(state.getActionsList());
    access = new AccessTable(state.getAccess());
    blocks = new BlockTable(state);
    state.getClustersList().forEach(cluster -> clusters.put(cluster.getName(), cluster));
    formerAddresses = new FormerAddresses(state.getFormerAddressesList());
    state.getNodesList().forEach(node -> nodes.put(node.getId(), node));
    version = state.getVersion();
    recent = new RecentChanges(topics, version);
    home = state.getHome();
    move = state.getMove();
    clockSteps = new ClockSteps(state.getClockStepsList());
    kafka = state.getAdoptedKafka();
  }

  /** The catalog of a node that has no copy yet. */
  public static CatalogContent empty() {
    return new CatalogContent(CatalogState.getDefaultInstance());
  }

  public long realmId() {
    return realmId;
  }

  public long version() {
    return version;
  }

  public TopicTable topics() {
    return topics;
  }

  public AccessTable access() {
    return access;
  }

  public BlockTable blocks() {
    return blocks;
  }

  public RecentChanges recent() {
    return recent;
  }

  /** What topics, users and ACLs take in a snapshot. The rest is small. */
  public long bytes() {
    return topics.bytes() + access.bytes();
  }

  public AuditTrail audit() {
    return audit;
  }

  public MaintenanceTable maintenance() {
    return maintenance;
  }

  public Collection<Cluster> clusters() {
    return Collections.unmodifiableCollection(clusters.values());
  }

  public AdoptedKafka adoptedKafka() {
    return kafka;
  }

  public boolean isRetired(String name) {
    if (Adoptions.isNamedBy(kafka, name)) {
      return kafka.getRetired();
    }
    Cluster cluster = clusters.get(name);
    return cluster != null && cluster.getRetired();
  }

  /** Removed and retired ones count too. */
  public boolean hasNode(int id) {
    return nodes.containsKey(id);
  }

  public boolean isEnlisted(NodeInfo node) {
    return node.equals(nodes.get(node.getId()));
  }

  /**
   * Also true of a node that has changed its build since, unless for one of a lower feature level.
   * Only that could be passed by a raise of the level.
   */
  public boolean vouchesFor(NodeInfo node) {
    NodeInfo known = nodes.get(node.getId());
    return known != null
        && node.getMaxFeatureLevel() >= known.getMaxFeatureLevel()
        && node.equals(
            known.toBuilder()
                .setBuild(node.getBuild())
                .setMaxFeatureLevel(node.getMaxFeatureLevel())
                .build());
  }

  public Collection<NodeInfo> nodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  /** Where nodes have run before. Each has only its id and its admin address. */
  public List<NodeInfo> formerAddresses() {
    return formerAddresses.all();
  }

  public ClockSteps clockSteps() {
    return clockSteps;
  }

  /** The cluster on which new topics start. */
  public String home() {
    return home;
  }

  /** The latest move. Its id is zero if there has been none. */
  public Move move() {
    return move;
  }

  /** Refuses a move from or to a cluster that is unknown or retired. */
  public Reply checkEnds(Move next) {
    for (String name : List.of(next.getFrom(), next.getTo())) {
      if (!clusters.containsKey(name) && !Adoptions.isNamedBy(kafka, name)) {
        return Replies.refused(
            "no cluster is named " + name + "; the realm has " + clusters.keySet());
      }
      if (isRetired(name)) {
        return Replies.refused("cluster " + name + " is retired");
      }
    }
    return Replies.OK;
  }

  Reply apply(CatalogChange change) {
    // Nothing depends on the audit trail, so nothing need look again when it grows.
    version += change.hasAction() ? 0 : 1;
    Reply reply = fold(change);
    recent.add(change, version, reply);
    return reply;
  }

  private Reply fold(CatalogChange change) {
    return switch (change.getChangeCase()) {
      case CREATE_TOPIC ->
          unlessRetired(
              change.getCreateTopic().getFirstLegs(0),
              () -> topics.create(change.getCreateTopic()));
      case GROW_TOPIC ->
          unlessRetired(
              change.getGrowTopic().getFirstLegs(0), () -> topics.grow(change.getGrowTopic()));
      case CONFIGURE_TOPIC ->
          topics.configure(change.getConfigureTopic(), maintenance.featureLevel());
      case CONFIGURE_REALM ->
          topics.configureRealm(change.getConfigureRealm(), maintenance.featureLevel());
      case ASSIGN -> topics.assign(change.getAssign());
      case DELETE_TOPIC -> topics.delete(change.getDeleteTopic());
      case PURGE_TOPIC ->
          topics.purge(
              change.getPurgeTopic(),
              maintenance.featureLevel() >= FeatureLevel.FENCES
                  ? change.getLastProducersList()
                  : List.of(),
              maintenance.featureLevel() >= FeatureLevel.CLUSTER_LEASES
                  ? change.getNextEpoch()
                  : 0);
      case ADOPTION -> {
        kafka = Adoptions.apply(kafka, change.getAdoption());
        if (kafka.getAbandoned() && move.getWithKafka()) {
          move = move.toBuilder().setState(Move.State.RUNNING).clearHold().build();
        }
        yield Replies.OK;
      }
      case CLOCK_STEP -> {
        clockSteps = clockSteps.with(change.getClockStep());
        yield Replies.OK;
      }
      case JOIN -> join(change.getJoin());
      case ENLIST -> enlist(change.getEnlist());
      case SET_MOVE -> setMove(change.getSetMove());
      case ABANDON -> abandon(change.getAbandon());
      case RETIRE -> retire(change.getRetire());
      case ACCESS ->
          maintenance.featureLevel() >= FeatureLevel.CLUSTER_LEASES
              ? access.applyBehindFences(change.getAccess())
              : access.apply(change.getAccess());
      case COPY_BLOCKS ->
          isRetired(change.getCopyBlocks().getCluster())
              ? Replies.refused("the cluster has retired")
              : blocks.copy(change.getCopyBlocks());
      case LIFT_BLOCK -> blocks.lift(change.getLiftBlock());
      case ACTION -> audit.add(change.getAction());
      case MAINTENANCE -> maintenance.apply(change.getMaintenance());
      case CHANGE_NOT_SET -> throw new IllegalStateException("a catalog change of an unknown kind");
    };
  }

  @Override
  public void writeTo(Snapshot.Builder snapshot) {
    var state =
        CatalogState.newBuilder()
            .setRealmId(realmId)
            .setVersion(version)
            .addAllClusters(clusters.values())
            .addAllNodes(nodes.values())
            .addAllFormerAddresses(formerAddresses())
            .setAccess(access.toState())
            .addAllActions(audit.actions())
            .addAllClockSteps(clockSteps.all())
            .setHome(home)
            .setMaintenance(maintenance.state())
            .setMove(move);
    topics.writeTo(state);
    blocks.writeTo(state);
    if (Adoptions.exists(kafka)) {
      state.setAdoptedKafka(kafka);
    }
    snapshot.setCatalog(state);
  }

  private Reply unlessRetired(Leg leg, Supplier<Reply> change) {
    return isRetired(leg.getCluster())
        ? Replies.of(Status.NOT_YET, "cluster " + leg.getCluster() + " has just retired")
        : change.get();
  }

  private Reply join(Cluster joining) {
    PartitionId control = PartitionId.control(joining.getName());
    for (Cluster cluster : clusters.values()) {
      if (PartitionId.control(cluster.getName()).equals(control)) {
        return cluster.getNonce() == joining.getNonce()
            ? Reply.newBuilder().setAssigned(cluster.getNumber()).build()
            : Replies.refused(
                "the realm already has a cluster named "
                    + cluster.getName()
                    + "; pick another name");
      }
    }
    if (Adoptions.isUnderWay(kafka) || Adoptions.isNamedBy(kafka, joining.getName())) {
      return Replies.refused(
          "a cluster can join this realm only once Kafka is retired, and by a name other than "
              + Adoptions.KAFKA);
    }
    int number = Adoptions.firstClusterNumber(kafka) + clusters.size();
    if (number == MAX_CLUSTERS) {
      return Replies.refused("a realm has at most " + MAX_CLUSTERS + " clusters in its life");
    }
    clusters.put(joining.getName(), joining.toBuilder().setNumber(number).build());
    return Reply.newBuilder().setAssigned(number).build();
  }

  private Reply enlist(NodeInfo node) {
    String owner = nodes.getOrDefault(node.getId(), node).getCluster();
    if (!owner.equals(node.getCluster())) {
      return Replies.refused("node id " + node.getId() + " belongs to cluster " + owner);
    }
    Optional<String> objection = maintenance.objectionTo(node);
    if (objection.isPresent()) {
      return Replies.refused(objection.get());
    }
    NodeInfo before = nodes.put(node.getId(), node);
    if (before != null && maintenance.featureLevel() >= FeatureLevel.FORMER_ADDRESSES) {
      formerAddresses.onEnlisted(before, node);
    }
    return Replies.OK;
  }

  private Reply setMove(CatalogChange.SetMove change) {
    Move next = change.getMove();
    if (next.getNonce() == move.getNonce()) {
      return Replies.OK;
    }
    if (change.getReplacesId() != move.getId()) {
      return Replies.refused("someone else has just changed the move; look at its status first");
    }
    Reply ends = checkEnds(next);
    if (!Replies.isOk(ends)) {
      return ends;
    }
    if (maintenance.isUpgrading()
        && next.getState() == Move.State.RUNNING
        && next.getId() != move.getId()) {
      return maintenance.busyUpgrading();
    }
    move = next;
    if (move.getTopicsCount() == 0 && !move.getWithKafka()) {
      home = move.getState() == Move.State.CANCELLED ? move.getFrom() : move.getTo();
    }
    return Replies.OK;
  }

  /** It leaves the catalog as a finished move of everything would, so earlier plans are void. */
  private Reply abandon(CatalogChange.Abandon abandon) {
    String lost = abandon.getCluster();
    if (!isRetired(lost)) {
      markRetired(lost);
      home = home.equals(lost) ? abandon.getHeir() : home;
      move =
          Move.newBuilder()
              .setId(move.getId() + 1)
              .setFirstId(move.getId() + 1)
              .setFrom(lost)
              .setTo(abandon.getHeir())
              .setStartedMs(abandon.getAtMs())
              .setCopyBytesPerSecond(move.getCopyBytesPerSecond())
              .build();
    }
    return Replies.OK;
  }

  private Reply retire(CatalogChange.Retire retire) {
    if (isRetired(retire.getCluster())) {
      return Replies.OK;
    }
    if (retire.getCheckedVersion() != version - 1) {
      return Replies.of(Status.NOT_YET, "the catalog changed during the check");
    }
    // The move is over, so a pause has nothing left to hold back.
    move = move.toBuilder().setState(Move.State.RUNNING).build();
    if (Adoptions.isNamedBy(kafka, retire.getCluster())) {
      kafka = kafka.toBuilder().setRetired(true).build();
    }
    markRetired(retire.getCluster());
    return Replies.OK;
  }

  private void markRetired(String name) {
    clusters.computeIfPresent(name, (_, cluster) -> cluster.toBuilder().setRetired(true).build());
    blocks.onRetired(name);
  }
}
