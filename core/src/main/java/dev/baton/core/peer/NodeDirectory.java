package dev.baton.core.peer;

import dev.baton.core.codec.WriterPool;
import dev.baton.core.model.BatchLimit;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.MemoryPlan;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Room;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The nodes that this one knows of, itself included, and how each of them stands. */
public final class NodeDirectory {
  /** The longest silence that a node is expected back from. Clients wait for 30 s. */
  public static final long STALL_MS = 10_000;

  /** By then all the neighbours of a node that has failed say so, and not just this one. */
  public static final long CUT_AFTER_MS = 1_500;

  /** The {@link #wallClockMs} of a node that is down. */
  public static final long UNKNOWN_TIME = Long.MIN_VALUE;

  private static final Comparator<NodeInfo> BY_ID = Comparator.comparingInt(NodeInfo::getId);

  /** A starved node first gets rid of its clients, and leaves it to its peers to depose it. */
  private static final long RECOUNT_DELAY_WHEN_STARVED_MS = 1_000;

  private final Member self;
  private final NodeInfo selfInfo;
  private final Scheduler scheduler;
  private final Observer observer;
  private final long startedAtMs;
  private final Duties duties;
  private final SlowNodes slowNodes;
  private final Starvation starvation;
  private final Int2ObjectHashMap<Link> links = new Int2ObjectHashMap<>(16, 0.65f, false);
  private WriterPool outboxBuffers = new WriterPool(0);
  private final Set<String> retiredClusters = new HashSet<>();
  private final Set<Integer> enlisted = new HashSet<>();
  private NodeState nodeState = NodeState.getDefaultInstance();
  private @Nullable List<NodeInfo> sortedNodes;
  private @Nullable Map<String, List<NodeInfo>> nodesByCluster;
  private @Nullable Set<String> addresses;
  private Runnable fitnessListener = () -> {};
  private Set<Integer> neighbours = Set.of();
  private boolean recountDue;
  private int linksUp;
  private int peersWithFullDisks;
  private long lastStranger;
  private long catalogVersion;

  public NodeDirectory(Member self, NodeInfo selfInfo, Scheduler scheduler, Observer observer) {
    this.self = self;
    this.selfInfo = selfInfo;
    this.scheduler = scheduler;
    this.observer = observer;
    this.startedAtMs = scheduler.nowMs();
    this.duties = new Duties(scheduler);
    this.starvation = new Starvation(this, scheduler, observer);
    this.slowNodes = new SlowNodes(this, scheduler, observer);
  }

  public Member self() {
    return self;
  }

  public NodeInfo selfInfo() {
    return selfInfo;
  }

  /** This node's own state, which every envelope carries. */
  public NodeState nodeState() {
    return nodeState;
  }

  /** Sizes what later links keep, and tells peers what this node can carry. */
  public void fitHeap(MemoryPlan memory) {
    outboxBuffers = new WriterPool(memory.intLimit(HeapShare.SPARE_BUFFERS));
    setNodeState(nodeState.toBuilder().setLargestBatch(BatchLimit.of(memory.heapBytes())));
  }

  public void setNodeState(NodeState.Builder changed) {
    NodeState before = nodeState;
    nodeState = changed.build();
    compare(before, nodeState);
  }

  /** The one listener hears when a node has become more or less fit to be given work. */
  public void onFitnessChanged(Runnable listener) {
    fitnessListener = listener;
  }

  /** Notes, and passes on, that a min.insync.replicas was raised at a version of the catalog. */
  public void noteMinInSyncVersion(long version) {
    if (version > nodeState.getMinInSyncVersion()) {
      setNodeState(nodeState.toBuilder().setMinInSyncVersion(version));
    }
  }

  public void setCatalogVersion(long version) {
    catalogVersion = version;
  }

  /** Tells peers that the catalog has this node, so one whose later catalog lacks it can tell. */
  public void noteEnlisted() {
    if (nodeState.getEnlistedAtVersion() == 0) {
      setNodeState(nodeState.toBuilder().setEnlistedAtVersion(catalogVersion));
    }
  }

  /** Whether a min.insync.replicas has been raised since this node's copy of the catalog. */
  public boolean lacksMinInSyncRaise() {
    return catalogVersion < nodeState.getMinInSyncVersion();
  }

  public boolean isRetired(String cluster) {
    return retiredClusters.contains(cluster);
  }

  public void markRetired(String cluster) {
    retiredClusters.add(cluster);
  }

  /** Takes the duties of all nodes that are not in service. */
  public void setDuties(Map<Integer, Duty> latest) {
    if (duties.set(latest)) {
      nodesChanged();
    }
  }

  /**
   * Notes a node that control or the catalog has on record. Any other may be a mistake in a config,
   * so it counts only while it is up, and may come back under another cluster's name.
   */
  public void markEnlisted(int node) {
    if (enlisted.add(node)) {
      nodesChanged();
    }
  }

  public Duties duties() {
    return duties;
  }

  /** Whether the node is to lead nothing: by its duty, or as it last said that it would stop. */
  public boolean isDraining(int node) {
    return duties.of(node) != Duty.IN_SERVICE
        || lastNodeState(node).getDrain() != NodeState.Drain.UNDRAINED;
  }

  public SlowNodes slowNodes() {
    return slowNodes;
  }

  public boolean isSlow(int node) {
    return slowNodes.contains(node);
  }

  public Starvation starvation() {
    return starvation;
  }

  /** The nodes that keep, or are about to keep, a partition together with this one. */
  public Set<Integer> neighbours() {
    return neighbours;
  }

  /** The neighbours in this node's cluster, but for those that have been down for a while. */
  public Stream<Integer> nearPeers() {
    return neighbours.stream()
        .filter(
            node -> {
              Link link = links.get((int) node);
              return link != null
                  && link.peer != null
                  && downForMs(node) < SlowNodes.FLAP_MS
                  && isInOwnCluster(link);
            });
  }

  /** What over half of the {@link #nearPeers} that are up have at least, if there are any. */
  public OptionalInt usualNearby(ToIntFunction<NodeState> figure) {
    int[] figures =
        nearPeers()
            .flatMap(node -> Stream.ofNullable(nodeState(node)))
            .mapToInt(figure)
            .sorted()
            .toArray();
    return figures.length == 0
        ? OptionalInt.empty()
        : OptionalInt.of(figures[(figures.length - 1) / 2]);
  }

  public void setNeighbours(Set<Integer> nodes) {
    neighbours = nodes;
    publishUnreached();
  }

  /** Whether a node that is up has said that it has no link with a neighbour. */
  public boolean isCut(int node, int neighbour) {
    NodeState stands = nodeState(node);
    return stands != null
        && stands.getUnreachedCount() > 0
        && stands.getUnreachedList().contains(neighbour);
  }

  /**
   * Another member that is up, and says that it reaches the route's leader, or zero. Released
   * builds do not say.
   */
  public int wayTo(Route route) {
    for (Member member : route.getLeg().getMembersList()) {
      int node = member.getNode();
      if (node != self.getNode() && node != route.getLeader() && reaches(node, route.getLeader())) {
        return node;
      }
    }
    return 0;
  }

  /** Whether the route's leader runs, even if its own link with this node is broken. */
  public boolean isLed(Route route) {
    return isUp(route.getLeader())
        || (downForMs(route.getLeader()) >= CUT_AFTER_MS && wayTo(route) != 0);
  }

  /** Whether a node is up, and is known to have a link with a neighbour of its own. */
  public boolean reaches(int node, int neighbour) {
    NodeState stands = nodeState(node);
    return stands != null && stands.getTellsUnreached() && !isCut(node, neighbour);
  }

  /** Whether the node is up, but has been told to end. */
  public boolean isStopping(int node) {
    NodeState stands = nodeState(node);
    return stands != null && stands.getStopping();
  }

  /** Whether the node is in the last step of a planned stop, or has ended after that. */
  public boolean isLeaving(int node) {
    return lastNodeState(node).getLeaving();
  }

  /**
   * All known nodes by rising id, alive or not. One that is removed, or was never admitted, counts
   * only while it is up.
   */
  public List<NodeInfo> nodes() {
    if (sortedNodes == null) {
      sortedNodes =
          everyone()
              .filter(node -> countsWhileDown(node.getId()) || isUp(node.getId()))
              .sorted(BY_ID)
              .toList();
    }
    return sortedNodes;
  }

  public List<NodeInfo> nodesOf(String cluster) {
    if (nodesByCluster == null) {
      nodesByCluster =
          nodes().stream()
              .collect(
                  Collectors.groupingBy(NodeInfo::getCluster, Collectors.toUnmodifiableList()));
    }
    return nodesByCluster.getOrDefault(cluster, List.of());
  }

  /**
   * Without those that are removed, or say that they have retired, which a restored node may not
   * know. One that is up is only a signpost, and takes no part.
   */
  public List<NodeInfo> keepersOf(String cluster) {
    return nodesOf(cluster).stream()
        .filter(node -> duties.of(node.getId()) != Duty.REMOVED && !isSignpost(node.getId()))
        .toList();
  }

  private boolean isSignpost(int node) {
    NodeState state = nodeState(node);
    return state != null && state.getStage() == NodeState.Stage.RETIRED;
  }

  public @Nullable NodeInfo info(int node) {
    Link link = links.get(node);
    return node == self.getNode() ? selfInfo : link == null ? null : link.info;
  }

  public boolean runsThisBuild(int node) {
    NodeInfo known = info(node);
    return known != null && known.getBuild().equals(selfInfo.getBuild());
  }

  /** The state of a node that is up. */
  public @Nullable NodeState nodeState(int node) {
    if (node == self.getNode()) {
      return nodeState;
    }
    Link link = links.get(node);
    return link != null && link.up ? link.nodeState : null;
  }

  /** The percentage of the connections that its Kafka port allows that are free. */
  public int spareConnections(int node) {
    NodeState stands = nodeState(node);
    return stands == null ? 0 : Math.max(0, 100 - stands.getConnectionsPercent());
  }

  /** What the node has to spare at this moment. */
  public Room room(int node) {
    NodeState stands = nodeState(node);
    return stands == null ? Room.NONE : Room.of(stands);
  }

  /** What it has had to spare over the last few seconds. */
  public Room usualRoom(int node) {
    NodeState stands = nodeState(node);
    return stands == null ? Room.NONE : Room.usualOf(stands);
  }

  /** The least that a node's wall clock shows, given this node's wall clock and monotonic time. */
  public long wallClockMs(int node, long ownMs, long nowMs) {
    if (node == self.getNode()) {
      return ownMs;
    }
    Link link = links.get(node);
    return link != null && link.up ? link.clock.wallClockMs(ownMs, nowMs) : UNKNOWN_TIME;
  }

  /** A member that is up and whose disk is full, or zero. */
  public int memberWithFullDisk(Leg leg) {
    if (peersWithFullDisks > 0 || nodeState.getDiskFull()) {
      for (Member member : leg.getMembersList()) {
        NodeState stands = nodeState(member.getNode());
        if (stands != null && stands.getDiskFull()) {
          return member.getNode();
        }
      }
    }
    return 0;
  }

  /** The states of a cluster's nodes that are up. */
  public Stream<NodeState> nodeStatesOf(String cluster) {
    return nodesOf(cluster).stream().flatMap(node -> Stream.ofNullable(nodeState(node.getId())));
  }

  /** Whether messages now pass both ways. */
  public boolean isUp(int node) {
    return nodeState(node) != null;
  }

  /** The node's incarnation, if it is up. */
  public @Nullable Member incarnation(int node) {
    if (node == self.getNode()) {
      return self;
    }
    Link link = links.get(node);
    return link != null && link.up ? link.peer : null;
  }

  /** The node's incarnation, if it is up and may take part in the partition's legs. */
  public @Nullable Member participant(int node, PartitionId partition) {
    NodeState stands = nodeState(node);
    return stands != null && (partition.isControl() || takesPart(stands))
        ? incarnation(node)
        : null;
  }

  /** Zero for a node that is up, or not known. */
  public long downForMs(int node) {
    Link link = links.get(node);
    return link == null || link.up ? 0 : scheduler.nowMs() - link.changedAtMs;
  }

  /** As {@link #downForMs}, with the earlier times down if it has been up only briefly. */
  public long outageMs(int node) {
    Link link = links.get(node);
    return link == null ? 0 : link.outageMs(scheduler.nowMs());
  }

  /** Whether the realm is known to have the lowest feature level at which this build serves. */
  public boolean hasOldestLevel() {
    return nodeState().getFeatureLevel()
        >= Math.min(selfInfo().getMaxFeatureLevel(), FeatureLevel.OLDEST);
  }

  /** Whether the node has only just gone down, as a slow one does again and again. */
  public boolean isFlapping(int node) {
    return !isUp(node) && downForMs(node) < SlowNodes.FLAP_MS;
  }

  /** Whether the node went down while it served, and is still expected back. */
  public boolean isStalled(int node) {
    Link link = links.get(node);
    return link != null
        && !link.up
        && downForMs(node) < STALL_MS
        && link.nodeState.getStage() == NodeState.Stage.SERVING
        && link.nodeState.getDrain() != NodeState.Drain.EMPTY;
  }

  /** Zero for a node that is down, or not known. */
  public long upForMs(int node) {
    Link link = links.get(node);
    return node == self.getNode()
        ? scheduler.nowMs() - startedAtMs
        : link == null || !link.up ? 0 : scheduler.nowMs() - link.changedAtMs;
  }

  /** When the node last came up or went down, as this one saw it. */
  public long changedAtMs(int node) {
    Link link = links.get(node);
    return link == null ? startedAtMs : link.changedAtMs;
  }

  static boolean takesPart(NodeState nodeState) {
    return nodeState.getStage() == NodeState.Stage.ADMITTED
        || nodeState.getStage() == NodeState.Stage.SERVING;
  }

  /** Also of a node that is down. */
  public NodeState lastNodeState(int node) {
    Link link = links.get(node);
    return node == self.getNode()
        ? nodeState
        : link == null ? NodeState.getDefaultInstance() : link.nodeState;
  }

  Collection<Link> links() {
    return links.values();
  }

  public @Nullable Link link(int node) {
    return links.get(node);
  }

  /** The sender's link, or null if the sender is unknown or must not be listened to. */
  @Nullable Link linkFor(Envelope envelope) {
    Member from = envelope.getFrom();
    long realm = envelope.getNodeState().getRealmId();
    if (realm != 0 && nodeState.getRealmId() != 0 && realm != nodeState.getRealmId()) {
      return ignore(from, "it belongs to another realm");
    }
    if (from.getNode() == self.getNode()) {
      return from.equals(self) ? null : ignore(from, "it has this node's id");
    }
    if (envelope.getToNode() != 0 && envelope.getToNode() != self.getNode()) {
      return ignore(from, "it takes this node's address for that of node " + envelope.getToNode());
    }
    if (!envelope.hasHello()) {
      return links.get(from.getNode());
    }
    NodeInfo hello = envelope.getHello();
    boolean isNew = !links.containsKey(from.getNode());
    Link link = links.computeIfAbsent(from.getNode(), _ -> newLink(hello));
    if (!link.info.getCluster().equals(hello.getCluster())
        && (link.isHeard() || enlisted.contains(from.getNode()))) {
      return ignore(from, "its id belongs to cluster " + link.info.getCluster());
    }
    if (link.up
        && !from.equals(link.peer)
        && !link.info.getPeerAddress().equals(hello.getPeerAddress())) {
      // If the node has moved, watching its earlier run shows within a second that it has ended.
      link.heartbeatTimer.use();
      return ignore(from, "its id is in use at " + link.info.getPeerAddress());
    }
    if (isNew || !link.info.equals(hello)) {
      link.info = hello;
      nodesChanged();
    }
    return link;
  }

  /** Returns the node's link if the hearsay is news. A node's own word counts for more. */
  @Nullable Link learnOf(NodeInfo node) {
    Link link = links.get(node.getId());
    if (link == null && node.getId() != self.getNode()) {
      link = newLink(node);
      links.put(node.getId(), link);
      nodesChanged();
      return link;
    }
    if (link == null
        || link.isHeard()
        || link.info.equals(node)
        || !link.info.getCluster().equals(node.getCluster())) {
      return null;
    }
    link.info = node;
    nodesChanged();
    return link;
  }

  void setNodeState(Link link, NodeState latest) {
    NodeState before = link.nodeState;
    link.nodeState = latest;
    noteMinInSyncVersion(latest.getMinInSyncVersion());
    peersWithFullDisks += Boolean.compare(latest.getDiskFull(), before.getDiskFull());
    compare(before, latest);
  }

  void setUp(Link link, boolean up) {
    link.up = up;
    publishUnreached();
    if (!enlisted.contains(link.node()) || duties.of(link.node()) == Duty.REMOVED) {
      nodesChanged();
    }
    if (link.nodeState.hasVerdict() || link.nodeState.getSuspectsCount() > 0) {
      recountSoon();
      scheduler.after(SlowNodes.FLAP_MS + 1, this::recountSoon);
    }
    linksUp += up ? 1 : -1;
    link.noteChange(scheduler.nowMs());
    String node = "node " + link.node() + " of " + link.info.getCluster();
    if (up || isGoneForGood(link)) {
      observer.log(node + (up ? " is up" : " has gone, as its cluster is retired"));
    } else if (!link.isHeard()) {
      observer.warn(node + " is down: its connection has closed, or it has fallen silent");
    } else {
      observer.warn(node + " is down: it is heard, but does not hear this node");
    }
  }

  int linksUp() {
    return linksUp;
  }

  /** The nodes of this cluster whose ids follow this node's, going round from last to first. */
  List<Integer> nextInOwnCluster(int count) {
    List<NodeInfo> all = nodes();
    int place = Collections.binarySearch(all, selfInfo, BY_ID);
    return IntStream.range(1, all.size())
        .mapToObj(step -> all.get(Math.floorMod(place + step, all.size())))
        .filter(node -> node.getCluster().equals(selfInfo.getCluster()))
        .limit(count)
        .map(NodeInfo::getId)
        .toList();
  }

  public boolean isInOwnCluster(Link link) {
    return link.info.getCluster().equals(selfInfo.getCluster());
  }

  public boolean isGoneForGood(Link link) {
    return retiredClusters.contains(link.info.getCluster())
        || duties.of(link.node()) == Duty.REMOVED;
  }

  boolean knowsAddress(String address) {
    if (addresses == null) {
      addresses = everyone().map(NodeInfo::getPeerAddress).collect(Collectors.toSet());
    }
    return addresses.contains(address);
  }

  private void publishUnreached() {
    List<Integer> unreached = neighbours.stream().filter(node -> !isUp(node)).sorted().toList();
    if (!unreached.equals(nodeState.getUnreachedList()) || !nodeState.getTellsUnreached()) {
      setNodeState(
          nodeState.toBuilder()
              .clearUnreached()
              .addAllUnreached(unreached)
              .setTellsUnreached(true));
    }
  }

  private boolean countsWhileDown(int node) {
    return duties.of(node) != Duty.REMOVED
        && (enlisted.contains(node)
            || !enlisted.contains(self.getNode())
            || lastNodeState(node).getRealmId() != 0);
  }

  private void compare(NodeState before, NodeState after) {
    if (before.getStopping() != after.getStopping()
        || before.getDiskLow() != after.getDiskLow()
        || before.getOverloaded() != after.getOverloaded()) {
      scheduler.soon(fitnessListener);
    }
    if ((before.hasVerdict() || after.hasVerdict())
        && !before.getVerdict().equals(after.getVerdict())) {
      // A starved node's turn can last for seconds, so it does not wait for the count.
      if (starvesThisNode(after) && !starvesThisNode(before)) {
        starvation.begin();
      }
      recountSoon();
    }
    if (before.getSuspectsCount() + after.getSuspectsCount() > 0
        && !before.getSuspectsList().equals(after.getSuspectsList())) {
      recountSoon();
    }
  }

  private boolean starvesThisNode(NodeState judge) {
    return judge.getVerdict().getNode() == self.getNode()
        && Starvation.afflicts(nodeState, judge.getVerdict());
  }

  private void recountSoon() {
    if (!recountDue) {
      recountDue = true;
      scheduler.after(
          starvation.isOn() ? RECOUNT_DELAY_WHEN_STARVED_MS : 0,
          () -> {
            recountDue = false;
            if (slowNodes.recount()) {
              fitnessListener.run();
            }
          });
    }
  }

  private Link newLink(NodeInfo node) {
    return new Link(node, scheduler.nowMs(), new Outbox(outboxBuffers, scheduler.scale()));
  }

  private Stream<NodeInfo> everyone() {
    return Stream.concat(Stream.of(selfInfo), links.values().stream().map(link -> link.info));
  }

  private void nodesChanged() {
    sortedNodes = null;
    nodesByCluster = null;
    addresses = null;
  }

  private @Nullable Link ignore(Member stranger, String reason) {
    if (stranger.getIncarnation() != lastStranger) {
      lastStranger = stranger.getIncarnation();
      observer.warn("ignoring node " + stranger.getNode() + ": " + reason);
    }
    return null;
  }
}
