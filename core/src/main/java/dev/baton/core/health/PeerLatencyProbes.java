package dev.baton.core.health;

import dev.baton.core.peer.Link;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Peers;
import dev.baton.core.peer.ReactionBudget;
import dev.baton.core.peer.SlowNodes;
import dev.baton.core.peer.Starvation;
import dev.baton.core.port.Journal;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Probe;
import dev.baton.core.proto.ProbeReply;
import dev.baton.core.proto.Suspect;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the neighbours that make others wait, and names them in this node's state.
 *
 * <p>A probe takes the way of an entry: the link, the peer's queues and loop, and back. Its reply
 * adds the time of a sync. A peer is late only beside the others, so a node that is slow itself, or
 * whose peers all are, suspects nobody. Nor does one whose {@link ReactionBudget} is spent. An idle
 * node sends no probes.
 */
public final class PeerLatencyProbes {
  public static final long INTERVAL_MS = 100;

  private static final long ACTIVE_FOR_MS = 3_000;
  private static final long OVERDUE_WHEN_BEHIND_MS = 500;

  /** The largest record takes a little less on a link of 100 Mbit/s. */
  private static final long PATIENCE_FOR_AN_ENVELOPE_MS = 1_500;

  /** On a congested network, the queue of one burst can take half of this to drain. */
  private static final long PATIENCE_IN_CONGESTION_MS = 10_000;

  /** What is known of one incarnation. */
  private static final class Peer {
    final Link link;
    final Member incarnation;
    final Suspicion suspicion = new Suspicion();
    final RoundTrips trips = new RoundTrips();
    long heardSequence;
    long heardParts;
    long lateSinceMs = Long.MAX_VALUE;
    @Nullable Suspect accusation;

    Peer(Link link, Member incarnation) {
      this.link = link;
      this.incarnation = incarnation;
    }

    Optional<Suspect> accusation() {
      return Optional.ofNullable(accusation)
          .map(it -> it.toBuilder().setOnProbation(suspicion.isOnProbation()).build());
    }
  }

  private final NodeDirectory directory;
  private final Peers peers;
  private final Scheduler scheduler;
  private final Journal journal;
  private final ReadTimer reads;
  private final SyncTimer disk;
  private final Map<Integer, Peer> probed = new TreeMap<>();
  private Runnable onInterval = () -> {};
  private long activeUntilMs;

  /** {@code giveUpReads} runs a few times a second while this node's reads of its disk hang. */
  public PeerLatencyProbes(
      NodeDirectory directory,
      Peers peers,
      Scheduler scheduler,
      Journal journal,
      Runnable giveUpReads) {
    this.directory = directory;
    this.peers = peers;
    this.scheduler = scheduler;
    this.journal = journal;
    this.reads = new ReadTimer(journal, scheduler, giveUpReads);
    this.disk = new SyncTimer(journal, scheduler, reads);
  }

  /** The listener runs whenever the node's state has fresh figures of its disk and links. */
  public void onInterval(Runnable listener) {
    onInterval = listener;
  }

  public void start() {
    scheduler.after(INTERVAL_MS, this::start);
    long nowMs = scheduler.nowMs();
    reads.sample();
    boolean readsHang = reads.hungMs() > 0;
    if (readsHang != directory.nodeState().getReadsHang()) {
      directory.setNodeState(directory.nodeState().toBuilder().setReadsHang(readsHang));
    }
    if (disk.sample(ACTIVE_FOR_MS)) {
      activeUntilMs = nowMs + ACTIVE_FOR_MS;
    }
    if (nowMs < activeUntilMs) {
      followNeighbours();
      judge(nowMs);
      publishAccusations();
      if (isBehindAll(nowMs)) {
        directory.starvation().onBehindAllPeers();
      }
      probed.values().forEach(peer -> probe(peer, nowMs));
    } else {
      probed.values().forEach(peer -> peer.trips.forget());
    }
    publishOwnWaits();
    onInterval.run();
  }

  public void onProbe(Member from, Probe probe) {
    if (probe.getIsHung()) {
      activeUntilMs = scheduler.nowMs() + ACTIVE_FOR_MS;
    }
    ProbeReply.Builder reply =
        ProbeReply.newBuilder().setSentAtMs(probe.getSentAtMs()).setDiskMs(disk.waitMs());
    peers.send(from, PeerMessage.newBuilder().setProbeReply(reply).build());
  }

  public void onReply(Member from, ProbeReply reply) {
    Peer peer = probed.get(from.getNode());
    if (peer == null || !peer.incarnation.equals(from)) {
      return;
    }
    peer.trips.onReply(reply, scheduler.nowMs());
  }

  /** A suspect stays under observation after it has lost its seats here. */
  private void followNeighbours() {
    for (Peer peer : List.copyOf(probed.values())) {
      int node = peer.link.node();
      if (!peer.incarnation.equals(peer.link.peer)
          || !(peer.suspicion.hasDoubts() || directory.neighbours().contains(node))) {
        probed.remove(node);
      }
    }
    for (int node : directory.neighbours()) {
      Link link = directory.link(node);
      if (link != null && link.peer != null && directory.isInOwnCluster(link)) {
        Member incarnation = link.peer;
        probed.computeIfAbsent(node, _ -> new Peer(link, incarnation));
      }
    }
  }

  private void judge(long nowMs) {
    for (Peer peer : probed.values()) {
      // A link that goes down and up again has not answered any sooner for that.
      if (!answers(peer) && !isFlapping(peer)) {
        peer.trips.forget();
      }
      if (peer.link.up) {
        peer.suspicion.onUpSince(peer.link.changedAtMs);
      }
      peer.trips.sample(nowMs);
      peer.lateSinceMs =
          peer.trips.recentRoundTripMs() < Evidence.FALLING_BEHIND_MS
              ? Long.MAX_VALUE
              : Math.min(peer.lateSinceMs, nowMs);
    }
    for (Peer peer : probed.values()) {
      long limitMs =
          Math.max(
              Evidence.MIN_LATE_MS,
              ReactionBudget.TIMES_THE_USUAL * usualMs(peer, RoundTrips::recentMs));
      boolean isShort = peers.credit(peer.link.node()).isShort();
      Evidence evidence = weigh(peer, limitMs);
      if (evidence.points() > 0) {
        peer.suspicion.onLate(
            peer.heardSequence != peer.link.receivedSequence || isTrickling(peer, nowMs),
            evidence.points(),
            nowMs);
        accuse(peer, evidence.cause());
      } else if (!isFlapping(peer)) {
        peer.suspicion.onPrompt(!answers(peer) || !isShort, nowMs);
      }
      peer.heardSequence = peer.link.receivedSequence;
      peer.heardParts = peer.link.receivedParts;
      if (!peer.suspicion.isSuspected()) {
        peer.accusation = null;
      }
      if (peer.suspicion.hasDoubts() || isShort || directory.starvation().isOn()) {
        activeUntilMs = nowMs + ACTIVE_FOR_MS;
      }
    }
  }

  /** An envelope that comes bit by bit keeps its link up, so it must not pass for a pause. */
  private static boolean isTrickling(Peer peer, long nowMs) {
    return peer.heardParts != peer.link.receivedParts
        && peer.trips.overdueMs(nowMs) > PATIENCE_FOR_AN_ENVELOPE_MS;
  }

  /** What counts of the last interval, given the other peers' waits and the budget. */
  private Evidence weigh(Peer peer, long limitMs) {
    NodeState stands = peer.link.nodeState;
    NodeState own = directory.nodeState();
    Evidence evidence =
        Evidence.against(stands, own, peer.trips.roundTripMs(), peer.trips.diskMs());
    boolean hopeless =
        Evidence.isHopeless(stands, own, peer.trips, usualMs(peer, RoundTrips::recentMs));
    // Busy peers make waits of 100 ms or more, and four times theirs would be found out too late.
    boolean plain =
        (hopeless || (Starvation.hasAlmostNoCpu(stands) && !Starvation.isShortOfCpu(own)))
            && (peer.suspicion.isSuspected() || peer.trips.waitMs() >= Evidence.FALLING_BEHIND_MS);
    int points = evidence.points();
    if (!(plain || peer.trips.waitMs() > limitMs) || !mayAccuse(peer, evidence.cause(), hopeless)) {
      points = 0;
    } else if (hopeless && peer.trips.waitMs() > Evidence.MIN_LATE_MS) {
      points = evidence.pointsIfHopeless(own);
    } else if (!plain && usualMs(peer, RoundTrips::waitMs) > Evidence.MIN_LATE_MS) {
      // While the others are late too there is less to gain.
      points = Math.min(points, 1);
    }
    return new Evidence(evidence.cause(), points);
  }

  /** A verdict that stands costs nothing more, and to lift it would bring the leaders back. */
  private boolean mayAccuse(Peer peer, Suspect.Cause cause, boolean hopeless) {
    int node = peer.link.node();
    NodeState stands = peer.link.nodeState;
    ReactionBudget budget = directory.budget();
    if (directory.isSlow(node)) {
      return true;
    }
    // Inherited leaders that fill its loop or its network would fill the next heir's too.
    if (stands.getHeir() && cause != Suspect.Cause.DISK && !Starvation.isShortOfCpu(stands)) {
      return false;
    }
    // The budget covers only this node's neighbours. But an evacuated node's clients reconnect and
    // refresh their metadata all over the realm, which would choke the next link somewhere else.
    if (cause == Suspect.Cause.LINK
        && peer.lateSinceMs > scheduler.nowMs() - PATIENCE_IN_CONGESTION_MS
        && directory.slowNodes().isNetworkCongestedBeside(node)) {
      return false;
    }
    boolean heirsPacketsQueue =
        cause == Suspect.Cause.LINK
            && usualMs(peer, RoundTrips::recentRoundTripMs) > Evidence.MIN_LATE_MS;
    return (!heirsPacketsQueue && budget.allowsEvacuating(node))
        || (hopeless
            && budget.allowsRescuing(node)
            && probed.values().stream().allMatch(it -> it == peer || !it.suspicion.isSuspected()));
  }

  private boolean isBehindAll(long nowMs) {
    List<Peer> asked =
        probed.values().stream().filter(it -> answers(it) || isFlapping(it)).toList();
    return !asked.isEmpty()
        && asked.stream().allMatch(peer -> peer.trips.overdueMs(nowMs) > OVERDUE_WHEN_BEHIND_MS);
  }

  /** The median of the other peers. With none to compare, it is so long that nobody is late. */
  private long usualMs(@Nullable Peer judged, ToLongFunction<RoundTrips> measure) {
    long[] others =
        probed.values().stream()
            .filter(peer -> peer != judged && answers(peer))
            .mapToLong(peer -> measure.applyAsLong(peer.trips))
            .sorted()
            .toArray();
    return others.length == 0 ? Integer.MAX_VALUE : others[(others.length - 1) / 2];
  }

  private static void accuse(Peer peer, Suspect.Cause cause) {
    Suspect last = peer.accusation;
    long waitMs = peer.trips.recentMs();
    // Each change makes every node count the accusations again.
    if (last == null
        || last.getCause() != cause
        || Math.abs(waitMs - last.getWaitMs()) > last.getWaitMs() / 2) {
      peer.accusation =
          Suspect.newBuilder()
              .setNode(peer.link.node())
              .setCause(cause)
              .setWaitMs((int) waitMs)
              .build();
    }
  }

  /** One peer alone may be the late one, so its round trips say nothing of this node's link. */
  private void publishOwnWaits() {
    boolean comparable = probed.values().stream().filter(PeerLatencyProbes::answers).count() > 1;
    int roundTripMs = comparable ? (int) usualMs(null, RoundTrips::recentRoundTripMs) : 0;
    int backlogPercent = (int) (100 * journal.backlog());
    NodeState own = directory.nodeState();
    if (own.getRoundTripMs() != roundTripMs
        || own.getSyncMs() != disk.syncMs()
        || own.getBacklogPercent() != backlogPercent) {
      directory.setNodeState(
          own.toBuilder()
              .setRoundTripMs(roundTripMs)
              .setSyncMs(disk.syncMs())
              .setBacklogPercent(backlogPercent));
    }
  }

  private void publishAccusations() {
    boolean heir = directory.slowNodes().all().stream().anyMatch(probed::containsKey);
    if (heir != directory.nodeState().getHeir()) {
      directory.setNodeState(directory.nodeState().toBuilder().setHeir(heir));
    }
    NodeState nodeState = directory.nodeState();
    List<Suspect> suspects =
        probed.values().stream().flatMap(peer -> peer.accusation().stream()).toList();
    if (!suspects.equals(nodeState.getSuspectsList())) {
      directory.setNodeState(nodeState.toBuilder().clearSuspects().addAllSuspects(suspects));
      if (suspects.size() != nodeState.getSuspectsCount()) {
        peers.announceNodeState();
      }
    }
  }

  private void probe(Peer peer, long nowMs) {
    if (answers(peer)) {
      peer.trips.onSent(nowMs);
      peers.send(
          peer.incarnation,
          PeerMessage.newBuilder()
              .setProbe(Probe.newBuilder().setIsHung(reads.hungMs() > 0).setSentAtMs(nowMs))
              .build());
    }
  }

  private boolean isFlapping(Peer peer) {
    return !peer.link.up && directory.downForMs(peer.link.node()) < SlowNodes.FLAP_MS;
  }

  /** A node that is starting is busy with that. */
  private static boolean answers(Peer peer) {
    return peer.link.up && peer.link.nodeState.getStage() == NodeState.Stage.SERVING;
  }
}
