package dev.baton.core.lineage;

import dev.baton.core.api.RealmStatus;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Lineage;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.state.CatalogContent;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The way into a node. It judges each peer by their two lineages, before any of its messages.
 *
 * <pre>
 * neither has lost facts   trusted   and this node takes on its timelines
 * it has departed          taught    it may ask, so that it learns so, but it can tell nothing
 * either has lost facts    ignored   the two exchange only their lineages
 * </pre>
 *
 * <p>If both run, the one that lost facts or has departed is superseded: it drops its clients and
 * its links until it is restarted, and keeps its disk as it is.
 */
public final class LineageGate {
  /** How far the logs have come is told and saved this often. All else is told at once. */
  private static final long PROGRESS_MS = 500;

  /** Greetings answer each other, so one that comes sooner than this is left unanswered. */
  private static final long GREETING_MS = 300;

  /** A node that has departed has this long to get that entry of the catalog onto its disk. */
  private static final long LEARNING_MS = 2_000;

  /** By then every running node that knows a blank one has greeted it, and so shown its past. */
  private static final long LISTENING_MS = 750;

  private final Host host;
  private final NodeDirectory directory;
  private final OwnLineage own;
  private final LineageStamps stamps;
  private final Runnable onSuperseded;
  private final Int2ObjectHashMap<Peer> peers = new Int2ObjectHashMap<>(16, 0.65f, false);
  private Lineage told = Lineage.getDefaultInstance();

  /** What peers are judged by. A node without a catalog borrows its own cluster's. */
  private Lineage measure = told;

  private @Nullable Peer successor;

  public LineageGate(Host host, OwnLineage own, LineageStamps stamps, Runnable onSuperseded) {
    this.host = host;
    this.directory = host.directory();
    this.own = own;
    this.stamps = stamps;
    this.onSuperseded = onSuperseded;
  }

  public void start() {
    refresh(/* withProgress= */ true);
    host.scheduler().after(PROGRESS_MS, this::start);
  }

  /** To be called whenever this node's copy of control or of the catalog has advanced. */
  public void onAdvanced() {
    refresh(/* withProgress= */ false);
  }

  public boolean admits(Envelope header) {
    Peer peer = senderOf(header);
    if (peer == null) {
      return successor == null;
    }
    peer.receiver.onEnvelopeFrom(header, host.self().getIncarnation());
    if (peer.hear(header, host.scheduler().nowMs())
        && (judge(peer, Standing.isRunning(peer.state)) || hasNoCatalog())) {
      refresh(/* withProgress= */ false);
    }
    yieldIfSuperseded(peer);
    if (isStillListening(peer)) {
      return false;
    }
    if (!peer.ignored && successor == null) {
      peer.wasTrusted |= !peer.standing.departed();
      return true;
    }
    if (peer.heardAtMs >= peer.greetedAtMs + GREETING_MS) {
      peer.greetedAtMs = peer.heardAtMs;
      stamps.greet(peer.info.getPeerAddress());
    }
    return false;
  }

  /** The nodes that have superseded this one. None if none has. */
  public List<NodeInfo> successors() {
    return successor == null
        ? List.of()
        : heard().filter(Peer::prevails).map(peer -> peer.info).toList();
  }

  /** Says how this node is known to lack what the realm had committed, if it is. */
  public Optional<String> ownLoss() {
    return Stream.concat(
            Stream.ofNullable(successor),
            heard().filter(peer -> peer.ownStanding.hasLostFacts() && !peer.standing.departed()))
        .findFirst()
        .map(
            peer ->
                "node %d %s, as node %d shows"
                    .formatted(host.node(), peer.ownStanding.describe(), peer.info.getId()));
  }

  /** For {@code status}: the nodes of another past that are still heard, this one first. */
  public List<RealmStatus.Problem> problems() {
    Optional<RealmStatus.Problem> ofSelf =
        ownLoss()
            .map(
                loss ->
                    new RealmStatus.Problem(
                        "node " + host.node(),
                        successor == null ? loss : "it is superseded, and takes no writes: " + loss,
                        "stop one side, and restart the other. To keep both, put this side's backups"
                            + " back with a 'restored' file, and run 'baton recover'"));
    Stream<RealmStatus.Problem> ofOthers =
        heard().filter(it -> it.ignored || haveRetiredEachOther(it)).map(Peer::asProblem);
    return Stream.concat(ofSelf.stream(), ofOthers).toList();
  }

  public boolean hasDeparted(Member sender) {
    Peer peer = peers.get(sender.getNode());
    return peer != null && peer.standing.departed();
  }

  /** Null for one that the links will ignore anyway. */
  private @Nullable Peer senderOf(Envelope header) {
    Member from = header.getFrom();
    Peer peer = peers.get(from.getNode());
    if (peer != null && peer.member.equals(from) && isOfThisRealm(header.getNodeState())) {
      return peer;
    }
    NodeInfo info = header.hasHello() ? header.getHello() : directory.info(from.getNode());
    if (info == null || from.getNode() == host.node() || !isOfThisRealm(header.getNodeState())) {
      return null;
    }
    // A second process with a node's id must not unsettle what is known of the first.
    if (peer != null
        && directory.isUp(from.getNode())
        && !peer.info.getPeerAddress().equals(info.getPeerAddress())) {
      return null;
    }
    // The verdict on a node that once had this address must not bar the one that has it now.
    LineageStamps.Receiver receiver = stamps.at(info.getPeerAddress());
    peers.values().removeIf(former -> former.receiver == receiver);
    peer = new Peer(from, info, receiver);
    peers.put(from.getNode(), peer);
    judge(peer, /* runs= */ false);
    return peer;
  }

  private boolean isOfThisRealm(NodeState state) {
    long realm = directory.nodeState().getRealmId();
    return realm == 0 || state.getRealmId() == 0 || realm == state.getRealmId();
  }

  private void refresh(boolean withProgress) {
    if (successor != null) {
      return;
    }
    Lineage latest = own.read();
    boolean isNews = withProgress ? !latest.equals(told) : !shapeOf(latest).equals(shapeOf(told));
    if (isNews) {
      told = latest;
      stamps.set(latest);
      own.save();
    }
    Lineage before = measure;
    measure = latest.getRoster().getVersion() > 0 ? latest : withBorrowed(latest);
    if (!shapeOf(measure).equals(shapeOf(before))) {
      // A node that is new to the realm takes on its own cluster's past first.
      for (Peer peer :
          peers.values().stream()
              .sorted(Comparator.comparing(it -> !isOfOwnCluster(it)))
              .toList()) {
        if (judge(peer, /* runs= */ false)) {
          refresh(/* withProgress= */ false);
        }
      }
    }
  }

  /** From the node of its own cluster against which no other has anything to say. */
  private Lineage withBorrowed(Lineage lineage) {
    return heard()
        .filter(peer -> isOfOwnCluster(peer) && !peer.lineage.hasSupersededBy())
        .filter(peer -> peer.lineage.getRoster().getVersion() > 0)
        .reduce(Peer::orSounder)
        .map(
            peer ->
                (lineage.getLogsCount() == 0 ? peer.lineage : lineage)
                    .toBuilder().setRoster(peer.lineage.getRoster()).build())
        .orElse(lineage);
  }

  /** The first copy of control that a blank node takes decides its side for good. */
  private boolean isStillListening(Peer peer) {
    return directory.nodeState().getRealmId() == 0
        && isOfOwnCluster(peer)
        && peer.lineage.getRoster().getVersion() > 0
        && host.peers().reachableForMs() < LISTENING_MS;
  }

  /** Returns whether this node has learnt something of the past. */
  private boolean judge(Peer peer, boolean runs) {
    if (!isOfThisRealm(peer.state)) {
      return false;
    }
    boolean wasIgnored = peer.ignored;
    peer.standing = Standing.of(peer.info, peer.lineage, measure);
    peer.ownStanding =
        Standing.of(directory.selfInfo(), measure, peer.lineage).orForgot(isForgotten(peer));
    peer.ignored =
        peer.lineage.hasSupersededBy()
            || peer.standing.hasLostFacts()
            || peer.ownStanding.hasLostFacts();
    peer.receiver.barred = peer.ignored;
    if (peer.ignored && !wasIgnored) {
      host.observer().warn("ignoring node " + peer.info.getId() + ": " + peer.whyIgnored());
      host.scheduler().soon(() -> host.peers().connectionLost(peer.member));
    }
    if (peer.ignored || peer.standing.departed()) {
      distrust(peer);
      return false;
    }
    return directory.nodeState().getRealmId() != 0 && own.learn(peer.info, runs, peer.lineage);
  }

  private void distrust(Peer peer) {
    // This node may be on the same side, and must then hear of it at first hand.
    if (peer.lineage.hasSupersededBy()) {
      host.peers().introduce(peer.lineage.getSupersededBy());
    }
    // A blank node cannot judge the first peers that it hears. It has no clients yet.
    if (peer.wasTrusted && hasNoCatalog()) {
      peers.values().forEach(it -> it.wasTrusted = false);
      host.routes().keepOnly(own.routes());
      host.scheduler().soon(this::resetLinks);
    }
  }

  /** Only to a peer that has just been heard, as one that has died must stop nobody. */
  private void yieldIfSuperseded(Peer peer) {
    if (successor != null || !peer.prevails() || !Standing.isRunning(directory.nodeState())) {
      peer.prevailsSinceMs = Long.MAX_VALUE;
      return;
    }
    peer.prevailsSinceMs = Math.min(peer.prevailsSinceMs, peer.heardAtMs);
    if (peer.ignored || peer.heardAtMs - peer.prevailsSinceMs >= LEARNING_MS) {
      successor = peer;
      stamps.set(told.toBuilder().setSupersededBy(peer.info).build());
      host.observer().warn("superseded, so it takes no more writes: " + ownLoss().orElseThrow());
      host.observer().on(Observer.Event.SUPERSEDED, PartitionId.control(host.cluster()));
      onSuperseded.run();
      resetLinks();
    }
  }

  private boolean hasNoCatalog() {
    return told.getRoster().getVersion() == 0;
  }

  private void resetLinks() {
    List.copyOf(peers.values()).forEach(peer -> host.peers().connectionLost(peer.member));
  }

  private boolean haveRetiredEachOther(Peer peer) {
    return peer.standing.departed()
        && peer.ownStanding.departed()
        && !isOfOwnCluster(peer)
        && Standing.isRunning(peer.state)
        && Standing.isRunning(directory.nodeState());
  }

  /** A catalog that has gone back may since have enlisted as many nodes as it forgot. */
  private boolean isForgotten(Peer peer) {
    CatalogContent catalog = own.catalog();
    long enlistedAt = peer.state.getEnlistedAtVersion();
    return enlistedAt != 0
        && enlistedAt <= catalog.version()
        && !catalog.hasNode(peer.info.getId());
  }

  private Stream<Peer> heard() {
    long nowMs = host.scheduler().nowMs();
    return peers.values().stream()
        .filter(peer -> nowMs - peer.heardAtMs < NodeDirectory.STALL_MS)
        .sorted(Comparator.comparingInt(peer -> peer.info.getId()));
  }

  private boolean isOfOwnCluster(Peer peer) {
    return peer.info.getCluster().equals(host.cluster());
  }

  /** Without the counters that rise with every entry. */
  private static Lineage shapeOf(Lineage lineage) {
    Lineage.Builder shape = lineage.toBuilder();
    shape.getLogsBuilderList().forEach(Lineage.Log.Builder::clearReached);
    shape.getRosterBuilder().clearVersion();
    return shape.build();
  }
}
