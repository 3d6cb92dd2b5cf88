package dev.baton.core.health;

import dev.baton.core.flow.SpareRate;
import dev.baton.core.leg.Host;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.peer.Link;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Peers;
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
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Times this node's neighbours, and reports one that is far later than the others to the {@link
 * SlowNodeJudge}.
 *
 * <p>A probe takes the way of an entry: the link, the peer's queues and loop, and back. Its reply
 * adds the time of a sync. A node that is slow itself, or whose peers all are, reports nobody. An
 * idle node sends no probes.
 */
public final class PeerLatencyProbes {
  public static final long INTERVAL_MS = SpareRate.INTERVAL_MS;

  private static final long ACTIVE_FOR_MS = 3_000;
  private static final long OVERDUE_WHEN_BEHIND_MS = 500;

  /** One burst leaves a node short of credit for up to this long. */
  private static final long BURST_MS = 1_000;

  /** What is known of one incarnation. */
  private static final class Peer {
    final Link link;
    final Member incarnation;
    final Lateness lateness = new Lateness();
    final RoundTrips trips = new RoundTrips();
    long heard;

    Peer(Link link, Member incarnation) {
      this.link = link;
      this.incarnation = incarnation;
    }

    Suspect.Cause cause() {
      return Lateness.cause(link.nodeState, trips);
    }
  }

  private final NodeDirectory directory;
  private final Peers peers;
  private final Scheduler scheduler;
  private final Journal journal;
  private final ReadTimer reads;
  private final SyncTimer disk;
  private final SlowNodeJudge judge;
  private final Map<Integer, Peer> probed = new TreeMap<>();
  private Runnable onInterval = () -> {};
  private long activeUntilMs;

  /** {@code giveUpReads} runs a few times a second while this node's reads of its disk hang. */
  public PeerLatencyProbes(Host host, Runnable giveUpReads) {
    this.directory = host.directory();
    this.peers = host.peers();
    this.scheduler = host.scheduler();
    this.journal = host.journal();
    this.judge = new SlowNodeJudge(host);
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
      probed.values().forEach(peer -> sample(peer, nowMs));
      reportLatest(nowMs);
      probed.values().forEach(peer -> probe(peer, nowMs));
    } else {
      probed.values().forEach(peer -> peer.trips.forget());
    }
    directory.starvation().onProbes(isBehindAll(nowMs));
    publishOwnWaits();
    judge.reconsider();
    repeatVerdicts();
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
    if (peer != null && peer.incarnation.equals(from)) {
      peer.trips.onReply(reply, scheduler.nowMs());
    }
  }

  public void onLateNeighbour(Member witness, Suspect late) {
    judge.onReport(witness.getNode(), late);
  }

  /** A slow node stays under observation after it has lost its seats here. */
  private void followNeighbours() {
    probed
        .values()
        .removeIf(
            peer ->
                !peer.incarnation.equals(peer.link.peer)
                    || !(directory.isSlow(peer.link.node())
                        || directory.neighbours().contains(peer.link.node())));
    for (int node : directory.neighbours()) {
      Link link = directory.link(node);
      if (link != null && link.peer != null && directory.isInOwnCluster(link)) {
        Member incarnation = link.peer;
        probed.computeIfAbsent(node, _ -> new Peer(link, incarnation));
      }
    }
  }

  private void sample(Peer peer, long nowMs) {
    // A link that goes down and up again has not answered any sooner for that.
    if (!answers(peer) && !isFlapping(peer)) {
      peer.trips.forget();
    }
    peer.trips.sample(nowMs);
  }

  private void reportLatest(long nowMs) {
    Peer latest = null;
    for (Peer peer : probed.values()) {
      long received = peer.link.receivedSequence + peer.link.receivedParts;
      boolean heard = peer.heard != received;
      peer.heard = received;
      if ((standsOut(peer) || creditUsedUpMs(peer) > 0)
          && peer.lateness.onLate(peer.link.nodeState, peer.trips, heard, nowMs)
          && (latest == null || waitMs(peer) > waitMs(latest))) {
        latest = peer;
      }
      if (peer.lateness.isRecent(nowMs) || directory.starvation().isOn()) {
        activeUntilMs = nowMs + ACTIVE_FOR_MS;
      }
    }
    if (latest != null) {
      judge.report(
          Suspect.newBuilder()
              .setNode(latest.link.node())
              .setCause(latest.cause())
              .setWaitMs((int) waitMs(latest))
              .build());
    }
  }

  private long waitMs(Peer peer) {
    return Math.max(peer.trips.recentMs(), creditUsedUpMs(peer));
  }

  /**
   * A loop that cannot take its load answers probes in time, as its work waits at the senders. Zero
   * unless it is the only such neighbour. A disk's copies or a link's pauses would pass for that.
   */
  private long creditUsedUpMs(Peer peer) {
    long usedUpMs = peers.credit(peer.link.node()).usedUpForMs();
    return usedUpMs >= BURST_MS
            && peer.cause() == Suspect.Cause.CPU
            && probed.values().stream()
                .noneMatch(it -> it != peer && peers.credit(it.link.node()).isShort())
        ? usedUpMs
        : 0;
  }

  /** Busy peers make waits of 100 ms or more, and a starved one would take long to pass those. */
  private boolean standsOut(Peer peer) {
    NodeState state = peer.link.nodeState;
    return Lateness.isLate(state, peer.trips)
        && !Starvation.isShortOfCpu(directory.nodeState())
        && (Starvation.isShortOfCpu(state)
            || peer.trips.waitMs()
                > SlowNodes.TIMES_THE_OTHERS * usualMs(peer, RoundTrips::recentMs));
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

  private void repeatVerdicts() {
    NodeState own = directory.nodeState();
    List<Suspect> repeated =
        own.getFeatureLevel() < FeatureLevel.ONE_SLOW_NODE
            ? directory.slowNodes().repeatedVerdicts()
            : List.of();
    if (!repeated.equals(own.getSuspectsList())) {
      directory.setNodeState(own.toBuilder().clearSuspects().addAllSuspects(repeated));
      if (repeated.size() != own.getSuspectsCount()) {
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
    return directory.isFlapping(peer.link.node());
  }

  /** A node that is starting is busy with that. */
  private static boolean answers(Peer peer) {
    return peer.link.up && peer.link.nodeState.getStage() == NodeState.Stage.SERVING;
  }
}
