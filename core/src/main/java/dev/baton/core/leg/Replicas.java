package dev.baton.core.leg;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Broker;
import dev.baton.core.codec.AckMessage;
import dev.baton.core.codec.AppendMessage;
import dev.baton.core.codec.EntryPool;
import dev.baton.core.codec.ReplicaMessage;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.PartitionMap;
import dev.baton.core.model.Routes;
import dev.baton.core.port.BatchSink;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.FactsRequest;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.route.RouteTable;
import dev.baton.core.state.ControlContent;
import dev.baton.core.state.PartitionState;
import dev.baton.core.stripe.Stripe;
import dev.baton.core.stripe.StripedCount;
import dev.baton.core.stripe.StripedSink;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All replicas on a node, and the tombstones of those that have gone.
 *
 * <p>A replica is created only from a snapshot, never because it is missing. A route that no longer
 * names this node only makes it look: {@link Departure} says whether the replica may go.
 */
public final class Replicas {
  private static final long RECHECK_MS = 1_000;

  /** A state on its way to the disk, and the one that it replaces. */
  private record Adoption(Snapshot next, @Nullable PartitionState replaced) {}

  private final Host host;
  private final RelaySettings relaySettings;
  private final PartitionId control;
  private final ReplicaListener listener;
  private final PartitionMap<Replica> replicas = new PartitionMap<>();
  private final Map<PartitionId, Route> tombstones = new HashMap<>();
  private final Map<PartitionId, Adoption> adopting = new HashMap<>();
  private final Set<PartitionId> lingering = new HashSet<>();
  private final PartitionMap<Watchers> watchers = new PartitionMap<>();
  private final List<Replica> changed = new ArrayList<>();
  private final BatchSink store;
  private final StripedCount entryBytes;
  private final ReplicaStripe unstriped;
  private final Map<Stripe, ReplicaStripe> stripes = new HashMap<>();
  private final LinkRoom linkRoom;
  private final Neighbours neighbours;
  private final LinkResets resets;
  private final Window elections;
  private final Window renewals;
  private BiPredicate<Integer, PartitionId> backlogs = (_, _) -> false;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
  private int loaded;

  public Replicas(
      Host host, RelaySettings relaySettings, int replicasPerTurn, ReplicaListener listener) {
    this.host = host;
    this.relaySettings = relaySettings;
    host.directory().fitHeap(host.memory());
    this.store = StripedSink.wrap(host.stripes(), host.store());
    this.entryBytes = new StripedCount(host.stripes());
    var pool = new EntryPool(host.memory().intLimit(HeapShare.SPARE_BUFFERS), entryBytes::add);
    this.unstriped = new ReplicaStripe(host, null, pool);
    this.control = PartitionId.control(host.cluster());
    this.listener = listener;
    this.neighbours = new Neighbours(host, this);
    this.resets = new LinkResets(host.scheduler(), host.directory(), replicasPerTurn);
    this.elections = new Window(host.scheduler(), replica -> replica.election().standInTurn());
    this.renewals = new Window(host.scheduler(), Replica::flushSoon);
    this.linkRoom = new LinkRoom(host);

    host.routes().onChange(this::dropSoonIfUnneeded);
  }

  public @Nullable Replica get(PartitionId partition) {
    return replicas.get(partition);
  }

  public List<Replica> all() {
    return List.copyOf(replicas.values());
  }

  /**
   * The partitions whose replicas have come, gone, folded entries, or begun or ceased to lead since
   * the last call. There is only one caller.
   */
  public List<PartitionId> takeChanged() {
    List<PartitionId> partitions = changed.stream().map(Replica::id).toList();
    changed.forEach(replica -> replica.isListedAsChanged = false);
    changed.clear();
    return partitions;
  }

  /** For each partition that has left this node, the route by which it did. */
  public List<Route> departed() {
    return List.copyOf(tombstones.values());
  }

  /** The version of the route by which the partition left this node, or zero. */
  public long departedAt(PartitionId partition) {
    return tombstones.getOrDefault(partition, Route.getDefaultInstance()).getVersion();
  }

  /** See {@link Broker#watch}. */
  public Broker.Watch watch(PartitionId partition, Broker.Watcher watcher) {
    setWatchers(
        watchers
            .computeIfAbsent(partition, id -> new Watchers(id, store, host.stripes(), List.of()))
            .with(watcher));
    return () -> {
      Watchers known = watchers.get(partition);
      if (known != null) {
        setWatchers(known.without(watcher));
      }
    };
  }

  /** This node's copy of its cluster's control state, once it has one. */
  public @Nullable ControlContent control() {
    PartitionState state = state(control);
    return state == null ? null : (ControlContent) state.content();
  }

  /**
   * The latest state that this node has. One that is being replaced lasts until its successor is on
   * disk, as the node's other work needs its floors and its catalog at every moment.
   */
  public @Nullable PartitionState state(PartitionId partition) {
    Replica replica = replicas.get(partition);
    if (replica != null) {
      return replica.state();
    }
    Adoption adoption = adopting.get(partition);
    return adoption == null ? null : adoption.replaced();
  }

  public void replay(JournalRecord record) {
    var partition = PartitionId.unpack(record.getPartition());
    Replica replica = replicas.get(partition);
    if (record.hasTombstone()) {
      replicas.remove(partition);
      tombstones.put(partition, record.getTombstone());
      if (replica != null) {
        replica.drop();
      }
      return;
    }
    if (replica == null && record.hasCheckpoint()) {
      replica = add(record.getCheckpoint().getSnapshot());
    }
    // Without a replica, the record is older than a checkpoint that is still to come.
    if (replica != null) {
      replica.persistent().replay(record);
    }
  }

  /** Ends recovery. Only now are records removed, as a partition may have left and come back. */
  public void start() {
    tombstones.forEach(
        (partition, route) -> {
          removeRecords(partition);
          host.routes().offer(route);
        });
    for (Replica replica : all()) {
      replica.persistent().removeExpired();
      replica.start();
    }
  }

  /** Lets all replicas act, now that the node knows its floors. */
  public void onAdmitted() {
    all().stream().filter(replica -> !replica.id().isControl()).forEach(Replica::start);
    host.scheduler().after(Handoff.LONGEST_START_MS, this::handOnUntilServing);
  }

  /** No event tells a leader that its node is late to serve, or that a successor now does. */
  private void handOnUntilServing() {
    if (host.directory().nodeState().getStage() == NodeState.Stage.ADMITTED) {
      all().stream().filter(replica -> replica.leadership() != null).forEach(Replica::retarget);
      host.scheduler().after(RECHECK_MS, this::handOnUntilServing);
    }
  }

  /** Creates a replica from a state, if this node has none and the partition needs it. */
  public @Nullable Replica create(Snapshot snapshot) {
    Route route = snapshot.getRoute();
    PartitionId partition = Routes.partition(route);
    host.routes().offer(route);
    if (replicas.containsKey(partition)
        || adopting.containsKey(partition)
        || route.getVersion() < lowestAcceptedVersion(partition)) {
      return null;
    }
    Replica replica = add(snapshot);
    replica.persistent().checkpoint();
    replica.start();
    replica.announceProgress();
    return replica;
  }

  /**
   * Goes on from a state that no log has committed. Nobody hears of it until it is on disk, or a
   * crash would leave routes to a leg that no node has.
   */
  public void adopt(Snapshot snapshot) {
    PartitionId partition = Routes.partition(snapshot.getRoute());
    adopting.put(partition, new Adoption(snapshot, state(partition)));
    Replica replaced = replicas.get(partition);
    if (replaced != null) {
      replicas.remove(partition);
      replaced.drop();
      listener.onDropped(partition);
    }
    tombstones.remove(partition);
    checkpoint(partition);
    host.observer().on(Observer.Event.SNAPSHOT_INSTALLED, partition);
    host.journal()
        .whenDurable(
            () -> {
              adopting.remove(partition);
              Replica adopted = create(snapshot);
              if (adopted != null) {
                adopted.persistent().removeExpired();
              }
            });
  }

  /**
   * Loads the replicas that the next messages will use. Each step is taken for all of them before
   * the next, so that their cache misses overlap.
   */
  public void prefetch(long[] partitions, int count) {
    var found = new Replica[count];
    int size = 0;
    for (int i = 0; i < count; i++) {
      Replica replica = replicas.get(PartitionId.unpack(partitions[i]));
      if (replica != null) {
        found[size++] = replica;
      }
    }
    int sum = 0;
    for (int i = 0; i < size; i++) {
      sum += found[i].replicationSet.length;
    }
    ControlContent state = control();
    for (int i = 0; state != null && i < count; i++) {
      sum += (int) state.floors().of(PartitionId.unpack(partitions[i]));
    }
    loaded = sum;
    for (int i = 0; i < size; i++) {
      found[i].prefetchReplication();
    }
  }

  public void onAppend(Member from, AppendMessage append) {
    var partition = PartitionId.unpack(append.partition);
    if (!isListening(partition)) {
      return;
    }
    Replica replica = replicas.get(partition);
    if (replica == null && append.snapshot != null) {
      replica = create(append.snapshot);
    }
    if (replica != null) {
      replica.onAppend(from, append);
      return;
    }
    tellOfLaterRoute(from, partition, append.leg);
    if (!append.quiet) {
      var refusal = new AckMessage();
      refusal.partition = append.partition;
      refusal.refused = true;
      refusal.round = append.round;
      refusal.wantsSnapshot = lowestAcceptedVersion(partition);
      host.peers().send(from, refusal);
    }
  }

  public void onAck(Member from, AckMessage ack) {
    var partition = PartitionId.unpack(ack.partition);
    if (!isListening(partition)) {
      return;
    }
    Replica replica = replicas.get(partition);
    if (replica != null) {
      replica.onAck(from, ack);
    } else {
      tellOfLaterRoute(from, partition, ack.leg);
    }
  }

  /** Whether the message would change nothing but its replica. */
  public boolean takesForked(Member from, ReplicaMessage message) {
    Replica replica = replicas.get(PartitionId.unpack(message.partition));
    return replica != null && replica.takesForked(from, message);
  }

  /** Takes the rarer messages between replicas. */
  public void receive(Member from, PeerMessage message) {
    var partition = PartitionId.unpack(message.getPartition());
    if (!isListening(partition)) {
      return;
    }
    Replica replica = replicas.get(partition);
    if (replica != null) {
      replica.receive(from, message);
      return;
    }
    tellOfLaterRoute(from, partition, message.getLeg());
    if (message.hasVoteRequest() || message.hasLegNotice()) {
      PeerMessage.Builder answer = PeerMessage.newBuilder().setPartition(partition.packed());
      host.peers().send(from, answer.setFactsRequest(FactsRequest.getDefaultInstance()).build());
    }
  }

  /** Removes every trace of the topics that the catalog has purged. */
  public void dropPurged() {
    all().stream().filter(replica -> host.routes().isPurged(replica.id())).forEach(this::drop);
    tombstones.keySet().removeIf(host.routes()::isPurged);
    host.store().partitions().stream()
        .filter(host.routes()::isPurged)
        .forEach(key -> host.store().remove(key, 0, Long.MAX_VALUE));
  }

  /** A plan that would seat a drained node must not be sealed, and may be once that is back. */
  public void onDutiesChanged() {
    for (Replica replica : all()) {
      if (replica.leadership() != null && replica.route().hasPlanned()) {
        replica.retarget();
      }
    }
  }

  public void onReset(int node) {
    resets.onReset(node, all());
  }

  /** The partitions that a checkpoint must cover. */
  List<PartitionId> partitions() {
    return Stream.of(replicas.keys(), tombstones.keySet(), adopting.keySet())
        .flatMap(Collection::stream)
        .toList();
  }

  void checkpoint(PartitionId partition) {
    Replica replica = replicas.get(partition);
    Adoption adoption = adopting.get(partition);
    Route tombstone = tombstones.get(partition);
    JournalRecord.Builder record = JournalRecord.newBuilder().setPartition(partition.packed());
    if (replica != null) {
      replica.persistent().checkpoint();
    } else if (adoption != null) {
      record.getCheckpointBuilder().setSnapshot(adoption.next());
      host.journal().append(record.build());
    } else if (tombstone != null) {
      host.journal().append(record.setTombstone(tombstone).build());
    }
  }

  /**
   * Once a leg is released, all its members may come back with old disks. They would form a quorum
   * and write on past the seal, so a node keeps out of legs below the floor that control has for
   * it.
   */
  boolean admits(PartitionId partition, long leg) {
    if (partition.isControl()) {
      return true;
    }
    ControlContent state = control();
    return state != null && isListening(partition) && leg >= state.floors().of(partition);
  }

  void listAsChanged(Replica replica) {
    if (!replica.isListedAsChanged) {
      replica.isListedAsChanged = true;
      host.stripes().onLoop(() -> changed.add(replica));
    }
  }

  LinkResets resets() {
    return resets;
  }

  Window elections() {
    return elections;
  }

  /** The test says whether a former leader is still reading a backlog of a partition's batches. */
  public void setBacklogs(BiPredicate<Integer, PartitionId> test) {
    backlogs = test;
  }

  boolean hasBacklog(int node, PartitionId partition) {
    return backlogs.test(node, partition);
  }

  Window renewals() {
    return renewals;
  }

  Neighbours neighbours() {
    return neighbours;
  }

  LinkRoom linkRoom() {
    return linkRoom;
  }

  /** Where folds put their batches. */
  BatchSink store() {
    return store;
  }

  Host host() {
    return host;
  }

  RelaySettings relaySettings() {
    return relaySettings;
  }

  ReplicaListener listener() {
    return listener;
  }

  /** What the entries in all logs take. */
  long entryBytes() {
    return entryBytes.get();
  }

  ReplicaStripe stripeOf(PartitionId partition) {
    Stripe stripe = host.stripes().of(partition);
    return stripe == null ? unstriped : stripes.computeIfAbsent(stripe, this::newStripe);
  }

  private ReplicaStripe newStripe(Stripe stripe) {
    var made = new ReplicaStripe(host, stripe, unstriped.pool().child(host.stripes().count()));
    host.stripes().afterEachJoin(made.syncs()::submitStaged);
    return made;
  }

  private void setWatchers(Watchers latest) {
    PartitionId partition = latest.partition();
    if (latest.all().isEmpty()) {
      watchers.remove(partition);
    } else {
      watchers.put(partition, latest);
    }
    Replica replica = replicas.get(partition);
    if (replica != null) {
      replica.setWatchers(watchers.get(partition));
    }
  }

  private void removeRecords(PartitionId partition) {
    if (partition.isData()) {
      host.store().remove(partition, 0, Long.MAX_VALUE);
      host.store().remove(partition.cleaned(), 0, Long.MAX_VALUE);
      host.store().remove(partition.manifests(), 0, Long.MAX_VALUE);
      for (int lane = 0; lane < PartitionId.LANES; lane++) {
        host.store().remove(partition.lane(lane), 0, Long.MAX_VALUE);
      }
    }
  }

  private Replica add(Snapshot snapshot) {
    var replica = new Replica(this, snapshot);
    replicas.put(replica.id(), replica);
    replica.setWatchers(watchers.get(replica.id()));
    tombstones.remove(replica.id());
    resets.onCreated(replica);
    return replica;
  }

  private boolean isListening(PartitionId partition) {
    return host.directory().participant(host.node(), partition) != null;
  }

  private void tellOfLaterRoute(Member sender, PartitionId partition, long sendersLeg) {
    Route route = host.routes().get(partition);
    if (route != null && (route.getDeleted() || route.getLeg().getNumber() > sendersLeg)) {
      host.peers().send(sender, RouteTable.message(route));
    }
  }

  /**
   * A state from before this node last left the partition would let it vote there a second time. A
   * deletion is the last route of its log, so only a recovery that lost it has a later one.
   */
  private long lowestAcceptedVersion(PartitionId partition) {
    if (host.routes().isPurged(partition)) {
      return Long.MAX_VALUE;
    }
    Route latest = host.routes().get(partition);
    Route left = latest != null && !isNeeded(partition) ? latest : tombstones.get(partition);
    return left == null ? 0 : left.getVersion() + 1;
  }

  private boolean isNeeded(PartitionId partition) {
    if (partition.isControl()) {
      return partition.equals(control);
    }
    return ReplicationTargets.isEveryone(partition)
        || Routes.names(requireNonNull(host.routes().get(partition)), host.node());
  }

  /** A route changes in the middle of other work, and a later one may name this node again. */
  private void dropSoonIfUnneeded(Route route) {
    PartitionId partition = Routes.partition(route);
    if (replicas.containsKey(partition) && !isNeeded(partition)) {
      host.scheduler().soon(() -> dropIfUnneeded(partition));
    }
  }

  private void dropIfUnneeded(PartitionId partition) {
    Replica replica = replicas.get(partition);
    if (replica == null || isNeeded(partition)) {
      return;
    }
    Route latest = requireNonNull(host.routes().get(partition));
    boolean awaitsOutcomes = !latest.getDeleted() && replica.settleWrites(latest);
    if (!awaitsOutcomes && new Departure(this, replica).isProven(latest)) {
      drop(replica);
      tombstones.put(partition, latest);
      checkpoint(partition);
    } else if (lingering.add(partition)) {
      host.scheduler()
          .after(
              RECHECK_MS,
              () -> {
                lingering.remove(partition);
                dropIfUnneeded(partition);
              });
    }
  }

  private void drop(Replica replica) {
    replicas.remove(replica.id());
    replica.drop();
    removeRecords(replica.id());
    replica.report(Observer.Event.REPLICA_DROPPED);
    listener.onDropped(replica.id());
  }
}
