package dev.baton.core.history;

import dev.baton.core.api.HoldLag;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.LagNotice;
import dev.baton.core.proto.LagSample;
import dev.baton.core.proto.LastWord;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.core.state.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures how far a partition's copies on another cluster are behind, twice a second and off the
 * path of writes. Only operators see the result. See journal/lag-of-a-hold.md.
 *
 * <p>A standby can lack records in three places, and one node sees each: the leader what its relay
 * has not confirmed, the relay what the other standbys have not, and a standby the holes that a
 * snapshot has left it. Each publishes its part in its state. A leader also tells the relay where
 * its log ends, so that {@code abandon} can say what was lost with it.
 *
 * <p>Silence is no good news: a sample counts only for the {@link LedTerms} that it names. Its
 * figures are upper bounds, but for what has committed since the sample before.
 */
public final class CopyLags {
  private static final long MIN_PERIOD_MS = 500;
  private static final long MAX_PERIOD_MS = 2_500;

  /** A replica takes about 2 µs, so this is a fiftieth of the loop. */
  private static final int REPLICAS_PER_MS = 10;

  /**
   * In one sample, since they cross a link that is already too small. The longest untold go first.
   */
  private static final int MAX_NOTICES = 128;

  /** What is kept of one partition. */
  private static final class Watched {
    Unconfirmed unconfirmed = new Unconfirmed();
    @Nullable Leadership term;
    long toldAtMs;

    /** As a copy: from its leader, until it has caught up with that. */
    @Nullable LastWord heard;

    /** As a copy: the latest sample that spoke for the partition's leader at the time. */
    LagSample vouched = LagSample.getDefaultInstance();

    /** As a copy: it has had all that was committed until then, by the wall clock. */
    long completeUntilMs;
  }

  private record Notice(PartitionId partition, Watched watched, int to, LastWord word) {}

  private final Host host;
  private final Replicas replicas;
  private final Map<PartitionId, Watched> watched = new LinkedHashMap<>();
  private boolean running;
  private long sampledAtMs;

  public CopyLags(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  public void start() {
    host.routes().all().forEach(this::onRoute);
    host.routes().onChange(this::onRoute);
  }

  public void onNotice(LagNotice notice) {
    notice
        .getPartitionsMap()
        .forEach(
            (partition, word) -> {
              Watched known = watched.get(PartitionId.unpack(partition));
              if (known != null) {
                known.heard = word;
              }
            });
  }

  /** What the partition's leader last said of this cluster's copies, if it is on another. */
  public Optional<LastWord> lastWord(Replica replica) {
    Watched known = watched.get(replica.id());
    Route route = host.routes().get(replica.id());
    if (known == null || route == null || route.getLeg().getCluster().equals(host.cluster())) {
      return Optional.empty();
    }
    LastWord.Builder word =
        known.heard != null && known.heard.getEndOffset() > replica.state().data().endOffset()
            ? known.heard.toBuilder()
            : LastWord.newBuilder()
                .setAtMs(known.vouched.getAtMs())
                .setCompleteUntilMs(known.vouched.getCompleteUntilMs());
    word.setCompleteUntilMs(Math.min(word.getCompleteUntilMs(), relayedUntilMs(route)));
    return word.getAtMs() == 0 ? Optional.empty() : Optional.of(word.build());
  }

  /** A leader speaks only of the relay, and this node may be one that the relay found behind. */
  private long relayedUntilMs(Route route) {
    long untilMs = Long.MAX_VALUE;
    for (int node : route.getStandbys().getNodesList()) {
      LagSample sample = host.directory().lastNodeState(node).getLag();
      if (node != host.node() && sample.hasRelayedUntilMs()) {
        untilMs = Math.min(untilMs, sample.getRelayedUntilMs());
      }
    }
    return untilMs;
  }

  private void onRoute(Route route) {
    PartitionId partition = Routes.partition(route);
    if (!partition.isData()
        || LedTerms.farNodes(route).isEmpty()
        || !Routes.names(route, host.node())) {
      watched.remove(partition);
      return;
    }
    watched.computeIfAbsent(partition, _ -> new Watched());
    if (!running) {
      running = true;
      sampledAtMs = host.scheduler().nowMs();
      host.scheduler().after(MIN_PERIOD_MS, this::sample);
    }
  }

  private void sample() {
    var pass = new Pass();
    Slices.run(
        host.scheduler(), List.copyOf(host.routes().all()).iterator(), pass::expect, pass::addAll);
  }

  private final class Pass {
    final long nowMs = host.scheduler().nowMs();
    final long wallClockMs = host.scheduler().wallClockMs();

    /** An entry is first seen up to this long after its commit. */
    final long unseenMs = nowMs - sampledAtMs;

    final List<Notice> notices = new ArrayList<>();
    final LedTerms expected = new LedTerms();
    final LedTerms measured = new LedTerms();
    final Map<PartitionId, Integer> leaders = new HashMap<>();
    boolean isLagUnknown;
    long lagMs;
    double records;
    long completeUntilMs = wallClockMs - unseenMs;
    long relayedUntilMs = Long.MAX_VALUE;

    void expect(Route route) {
      expected.add(route);
      Watched known = watched.get(Routes.partition(route));
      if (known != null && route.getLeg().getCluster().equals(host.cluster())) {
        known.vouched = LagSample.getDefaultInstance();
      } else if (known != null) {
        leaders.put(Routes.partition(route), route.getLeader());
      }
    }

    void addAll() {
      Slices.run(host.scheduler(), List.copyOf(watched.keySet()).iterator(), this::add, this::end);
    }

    void add(PartitionId partition) {
      Replica replica = replicas.get(partition);
      Watched known = watched.get(partition);
      if (replica == null || known == null || replica.isDropped()) {
        if (host.routes().get(partition) == null) {
          watched.remove(partition);
        }
        return;
      }
      if (!Objects.equals(known.term, replica.leadership())) {
        known.term = replica.leadership();
        known.unconfirmed = new Unconfirmed();
      }
      keepLeadersSample(partition, known);
      List<Integer> far = LedTerms.farNodes(replica.route());
      if (known.term != null && known.term.isOpen() && !far.isEmpty()) {
        // Without a quorum, another member may be taking writes.
        if (known.term.hasQuorumThatStays() && known.term.wasFollowedAt(nowMs - MIN_PERIOD_MS)) {
          measured.add(replica.route());
        }
        addAsLeader(replica, known, far);
      } else if (Routes.isStandby(replica.route(), host.node())) {
        addAsRelay(replica, known);
        addHoles(replica, known);
      }
    }

    void keepLeadersSample(PartitionId partition, Watched known) {
      Integer leader = leaders.get(partition);
      if (leader != null) {
        LagSample sample = host.directory().lastNodeState(leader).getLag();
        if (expected.areMeasuredIn(sample, leader)) {
          known.vouched = sample;
        }
      }
    }

    void addAsLeader(Replica replica, Watched known, List<Integer> far) {
      long index = confirmedBy(replica, far).max().orElse(-1);
      Unconfirmed.Lag lag = measure(replica, known, index, nowMs);
      if (!known.unconfirmed.hasConfirmedAny()) {
        completeUntilMs = 0;
      }
      if (lag == null) {
        return;
      }
      long untilMs = wallClockOf(lag);
      completeUntilMs = Math.min(completeUntilMs, untilMs);
      var word =
          LastWord.newBuilder()
              .setAtMs(wallClockMs)
              .setCompleteUntilMs(untilMs)
              .setEndOffset(replica.state().data().endOffset())
              .build();
      far.stream()
          .filter(host.directory()::isUp)
          .findFirst()
          .ifPresent(relay -> notices.add(new Notice(replica.id(), known, relay, word)));
    }

    /** An entry may have been long on its way here, so its age counts from its leader's word. */
    void addAsRelay(Replica replica, Watched known) {
      List<Integer> standbys = replica.route().getStandbys().getNodesList();
      long index = confirmedBy(replica, standbys).min().orElse(Long.MAX_VALUE);
      long untilMs = hasEntriesUntilMs(replica);
      Unconfirmed.Lag lag =
          measure(
              replica,
              known,
              index,
              untilMs == 0 ? Unconfirmed.UNKNOWN : nowMs - (wallClockMs - untilMs));
      if (lag != null) {
        relayedUntilMs =
            Math.min(relayedUntilMs, known.unconfirmed.reachesBackTo(index) ? wallClockOf(lag) : 0);
      }
    }

    /** Of a copy: its log has all that had committed by then. Zero if that is not known. */
    long hasEntriesUntilMs(Replica replica) {
      long saidMs = lastWord(replica).map(LastWord::getCompleteUntilMs).orElse(0L);
      Chunk open = replica.state().data().records().open();
      return saidMs == 0 || open == null ? saidMs : Math.max(saidMs, open.getLastAppendMs());
    }

    /** Entries count from the sample after their own, by when a healthy link has confirmed them. */
    Unconfirmed.@Nullable Lag measure(
        Replica replica, Watched known, long confirmedIndex, long hasAllUntilMs) {
      long endOffset = replica.state().data().endOffset();
      known.unconfirmed.confirm(confirmedIndex);
      Unconfirmed.Lag lag = known.unconfirmed.lag(endOffset).orElse(null);
      known.unconfirmed.mark(hasAllUntilMs, replica.state().index(), endOffset);
      known.unconfirmed.confirm(confirmedIndex);
      if (!replica.route().hasStandbys()) {
        return lag;
      }
      isLagUnknown |= !known.unconfirmed.reachesBackTo(confirmedIndex);
      if (lag != null) {
        boolean isTimed = lag.sinceMs() != Unconfirmed.UNKNOWN;
        isLagUnknown |= !isTimed;
        lagMs = Math.max(lagMs, isTimed ? nowMs - lag.sinceMs() : 0);
        records += lag.records();
      }
      return lag;
    }

    long wallClockOf(Unconfirmed.Lag lag) {
      return lag.sinceMs() == Unconfirmed.UNKNOWN ? 0 : wallClockMs - (nowMs - lag.sinceMs());
    }

    /** Every standby counts its own, so each adds only its share. */
    void addHoles(Replica replica, Watched known) {
      History history = replica.state().data().records();
      long first = Holes.firstMissing(host.store(), history, 0);
      if (first >= history.endOffset()) {
        known.completeUntilMs = Math.max(known.completeUntilMs, hasEntriesUntilMs(replica));
        return;
      }
      long appendedMs = earliestAppendMs(history, first);
      boolean isRecent = first >= replica.route().getSealOffset();
      lagMs =
          Math.max(lagMs, wallClockMs - Math.max(appendedMs, isRecent ? known.completeUntilMs : 0));
      records +=
          Holes.count(host.store(), history)
              / (double) replica.route().getStandbys().getNodesCount();
    }

    void end() {
      sampledAtMs = nowMs;
      sendNotices();
      NodeState.Builder state = host.directory().nodeState().toBuilder();
      running = !watched.isEmpty();
      if (!running) {
        host.directory().setNodeState(state.clearLag());
        return;
      }
      LagSample.Builder sample =
          LagSample.newBuilder()
              .setHoldLagMs(lagMs)
              .setHoldLagRecords((long) Math.ceil(records))
              .setHoldLagUnknown(isLagUnknown)
              .setLedTerms(measured.digest(host.node()))
              .setAtMs(wallClockMs)
              .setCompleteUntilMs(completeUntilMs);
      if (relayedUntilMs != Long.MAX_VALUE) {
        sample.setRelayedUntilMs(relayedUntilMs);
      }
      boolean beginsToLag =
          lagMs >= HoldLag.IN_STEP_MS && state.getLag().getHoldLagMs() < HoldLag.IN_STEP_MS;
      host.directory().setNodeState(state.setLag(sample));
      if (beginsToLag) {
        // A link at rest would leave its peer with good news for seconds.
        host.peers().announceNodeState();
      }
      long periodMs = Math.clamp(watched.size() / REPLICAS_PER_MS, MIN_PERIOD_MS, MAX_PERIOD_MS);
      host.scheduler().after(periodMs, CopyLags.this::sample);
    }

    void sendNotices() {
      var byNode = new TreeMap<Integer, LagNotice.Builder>();
      notices.sort(Comparator.comparingLong(it -> it.watched().toldAtMs));
      int most = host.scheduler().scale().ofPartitions(MAX_NOTICES);
      for (Notice notice : notices.subList(0, Math.min(notices.size(), most))) {
        notice.watched().toldAtMs = nowMs;
        byNode
            .computeIfAbsent(notice.to(), _ -> LagNotice.newBuilder())
            .putPartitions(notice.partition().packed(), notice.word());
      }
      byNode.forEach(
          (node, notice) ->
              host.peers()
                  .tellWithNext(node, PeerMessage.newBuilder().setLagNotice(notice).build()));
    }
  }

  private static LongStream confirmedBy(Replica replica, List<Integer> nodes) {
    return nodes.stream().flatMapToLong(node -> replica.confirmedBy(node).stream());
  }

  /** All of a chunk's records may have come in a burst at its start. */
  private static long earliestAppendMs(History history, long offset) {
    return history.chunks().stream()
        .filter(chunk -> chunk.getEndOffset() > offset)
        .mapToLong(Chunk::getFirstAppendMs)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }
}
