package dev.baton.core.health;

import dev.baton.core.peer.Crowding;
import dev.baton.core.peer.Link;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Peers;
import dev.baton.core.peer.SlowNodes;
import dev.baton.core.peer.Starvation;
import dev.baton.core.peer.Throttle;
import dev.baton.core.port.Journal;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Probe;
import dev.baton.core.proto.ProbeReply;
import dev.baton.core.proto.Suspect;
import java.util.ArrayList;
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
 * whose peers all are, suspects nobody. An idle node sends no probes.
 */
public final class PeerLatencyProbes {
  public static final long INTERVAL_MS = 100;

  /** A shorter wait harms nobody, and a collector's pause may last that long. */
  private static final long MIN_LATE_MS = 80;

  /** A sync is timed from the next probe on, so one of 200 ms may show as no more than this. */
  private static final long SLOW_DISK_MS = 200 - INTERVAL_MS;

  private static final int TIMES_THE_USUAL = 4;
  private static final long ACTIVE_FOR_MS = 3_000;
  private static final int LAG_OF_A_STARVED_LOOP_MS = 20;
  private static final long OVERDUE_WHEN_BEHIND_MS = 500;

  /** The largest record takes a little less on a link of 100 Mbit/s. */
  private static final long PATIENCE_FOR_AN_ENVELOPE_MS = 1_500;

  /** What is known of one incarnation. */
  private static final class Peer {
    final Link link;
    final Member incarnation;
    final Suspicion suspicion = new Suspicion();
    final RoundTrips trips = new RoundTrips();
    long heardSequence;
    long heardParts;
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
  private final Map<Integer, Peer> probed = new TreeMap<>();
  private final Crowding crowding;
  private long journalPosition;
  private long wroteAtMs;
  private long activeUntilMs;
  private long syncingSinceMs = Long.MAX_VALUE;
  private long lastSyncMs;

  public PeerLatencyProbes(
      NodeDirectory directory, Peers peers, Scheduler scheduler, Journal journal) {
    this.directory = directory;
    this.peers = peers;
    this.scheduler = scheduler;
    this.journal = journal;
    this.crowding = directory.starvation().crowding();
  }

  public void start() {
    scheduler.after(INTERVAL_MS, this::start);
    long nowMs = scheduler.nowMs();
    if (journalPosition != journal.position()) {
      journalPosition = journal.position();
      activeUntilMs = nowMs + ACTIVE_FOR_MS;
      wroteAtMs = nowMs;
      timeSync(nowMs);
    } else if (nowMs - wroteAtMs > ACTIVE_FOR_MS) {
      lastSyncMs = 0;
    }
    if (nowMs < activeUntilMs) {
      followNeighbours();
      crowding.update(directory, neighbourhood(), nowMs);
      judge(nowMs);
      publish();
      directory.starvation().setBehind(isBehindAll(nowMs));
      probed.values().forEach(peer -> probe(peer, nowMs));
    } else {
      probed.values().forEach(peer -> peer.trips.forget());
    }
  }

  public void onProbe(Member from, Probe probe) {
    ProbeReply.Builder reply =
        ProbeReply.newBuilder().setSentAtMs(probe.getSentAtMs()).setDiskMs((int) ownDiskMs());
    peers.send(from, PeerMessage.newBuilder().setProbeReply(reply).build());
  }

  public void onReply(Member from, ProbeReply reply) {
    Peer peer = probed.get(from.getNode());
    if (peer == null || !peer.incarnation.equals(from)) {
      return;
    }
    peer.trips.onReply(reply, scheduler.nowMs());
    long roundTripMs = scheduler.nowMs() - reply.getSentAtMs();
    if (peer.suspicion.hasDoubts()) {
      peer.link.throttle.grant(reply.getSentAtMs(), scheduler.nowMs());
    } else if (roundTripMs < MIN_LATE_MS) {
      peer.link.throttle.open();
    }
  }

  private long ownDiskMs() {
    return Math.max(lastSyncMs, scheduler.nowMs() - syncingSinceMs);
  }

  private void timeSync(long nowMs) {
    if (syncingSinceMs == Long.MAX_VALUE) {
      syncingSinceMs = nowMs;
      journal.whenDurable(
          () -> {
            lastSyncMs = scheduler.nowMs() - syncingSinceMs;
            syncingSinceMs = Long.MAX_VALUE;
          });
    }
  }

  /** A suspect stays under observation after it has lost its seats here. */
  private void followNeighbours() {
    for (Peer peer : List.copyOf(probed.values())) {
      int node = peer.link.node();
      if (!peer.incarnation.equals(peer.link.peer)
          || !(peer.suspicion.hasDoubts() || directory.neighbours().contains(node))) {
        probed.remove(node);
        peer.link.throttle.open();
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

  private List<Integer> neighbourhood() {
    var nodes = new ArrayList<>(probed.keySet());
    nodes.add(directory.self().getNode());
    return nodes;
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
    }
    for (Peer peer : probed.values()) {
      long limitMs = Math.max(MIN_LATE_MS, TIMES_THE_USUAL * usualMs(peer, RoundTrips::recentMs));
      Throttle throttle = peer.link.throttle;
      Evidence evidence =
          isExcused(peer)
              ? Evidence.LOADED
              : Evidence.against(
                  peer.link.nodeState,
                  directory.nodeState(),
                  peer.trips.diskMs(),
                  mayHaveInherited(peer));
      boolean plain = isPlainlyStarved(peer);
      // Slow disks stall at different times, and this node's would do no better for long.
      long waitMs = ownDiskMs() >= SLOW_DISK_MS ? peer.trips.roundTripMs() : peer.trips.waitMs();
      if (waitMs > Math.max(plain ? 0 : limitMs, evidence.allowedMs)) {
        // While the others are late too there is less to gain.
        peer.suspicion.onLate(
            peer.heardSequence != peer.link.receivedSequence || isTrickling(peer, nowMs),
            plain || usualMs(peer, RoundTrips::waitMs) <= MIN_LATE_MS
                ? evidence.points(peer.trips.waitMs())
                : 1,
            nowMs);
        accuse(peer);
      } else if (!isFlapping(peer)) {
        peer.suspicion.onPrompt(!answers(peer) || !throttle.isHoldingBack(), nowMs);
      }
      peer.heardSequence = peer.link.receivedSequence;
      peer.heardParts = peer.link.receivedParts;
      if (!peer.suspicion.isSuspected()) {
        peer.accusation = null;
      }
      if (peer.trips.overdueMs(nowMs) > limitMs) {
        throttle.close();
      } else if (!peer.suspicion.hasDoubts()) {
        throttle.open();
      }
      if (peer.suspicion.hasDoubts() || throttle.isOn() || directory.starvation().isOn()) {
        activeUntilMs = nowMs + ACTIVE_FOR_MS;
      }
    }
  }

  /** An envelope that comes bit by bit keeps its link up, so it must not pass for a pause. */
  private static boolean isTrickling(Peer peer, long nowMs) {
    return peer.heardParts != peer.link.receivedParts
        && peer.trips.overdueMs(nowMs) > PATIENCE_FOR_AN_ENVELOPE_MS;
  }

  /** Busy peers make waits of 100 ms or more, and four times theirs would be found out too late. */
  private boolean isPlainlyStarved(Peer peer) {
    return Starvation.isDire(peer.link.nodeState)
        && !Starvation.isShortOfCpu(directory.nodeState())
        && Starvation.isFarShorterOfCpu(peer.link.nodeState, directory.nodeState())
        && (peer.suspicion.isSuspected() || peer.trips.waitMs() >= Evidence.FALLING_BEHIND_MS);
  }

  private boolean isExcused(Peer peer) {
    NodeState stands = peer.link.nodeState;
    return crowding.isOn()
        ? !(Starvation.isDire(stands) && Starvation.isLasting(stands))
        : isHeir(peer) && Evidence.mayComeFromLoad(stands, peer.trips.diskMs());
  }

  /**
   * Whether the peer has been given a slow node's leaders. If they fill its network, they would
   * fill the next heir's too. The slow node need not be a neighbour of this one, so the peer says.
   */
  private boolean isHeir(Peer peer) {
    return peer.link.nodeState.getHeir() && !directory.isSlow(peer.link.node());
  }

  private boolean mayHaveInherited(Peer heir) {
    for (Peer peer : probed.values()) {
      int node = peer.link.node();
      if (peer != heir && (!peer.link.up || directory.isSlow(node) || directory.isDraining(node))) {
        return true;
      }
    }
    return false;
  }

  /** Whether this node is behind all of its peers, and far shorter of CPU than most of them. */
  private boolean isBehindAll(long nowMs) {
    int others = 0;
    int betterOff = 0;
    for (Peer peer : probed.values()) {
      if (answers(peer) || isFlapping(peer)) {
        if (peer.trips.overdueMs(nowMs) <= OVERDUE_WHEN_BEHIND_MS) {
          return false;
        }
        others++;
        betterOff +=
            Starvation.isFarShorterOfCpu(directory.nodeState(), peer.link.nodeState) ? 1 : 0;
      }
    }
    return others > 1 && betterOff > others / 2;
  }

  /** The median of the other peers. With none to compare, it is so long that nobody is late. */
  private long usualMs(Peer judged, ToLongFunction<RoundTrips> measure) {
    long[] others =
        probed.values().stream()
            .filter(peer -> peer != judged && answers(peer))
            .mapToLong(peer -> measure.applyAsLong(peer.trips))
            .sorted()
            .toArray();
    return others.length == 0 ? Integer.MAX_VALUE : others[(others.length - 1) / 2];
  }

  /** A starved loop is late with syncs and replies too, so it is the first to be blamed. */
  private static void accuse(Peer peer) {
    RoundTrips trips = peer.trips;
    Suspect.Cause cause =
        peer.link.nodeState.getLagMs() >= LAG_OF_A_STARVED_LOOP_MS
            ? Suspect.Cause.CPU
            : trips.diskMs() > trips.roundTripMs() ? Suspect.Cause.DISK : Suspect.Cause.LINK;
    Suspect last = peer.accusation;
    long waitMs = trips.recentMs();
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

  private void publish() {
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
          PeerMessage.newBuilder().setProbe(Probe.newBuilder().setSentAtMs(nowMs)).build());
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
