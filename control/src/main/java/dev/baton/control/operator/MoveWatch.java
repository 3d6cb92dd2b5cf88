package dev.baton.control.operator;

import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.inquiry.LinkReport;
import dev.baton.control.move.MoveScope;
import dev.baton.control.move.MoveScope.Phase;
import dev.baton.control.move.Mover;
import dev.baton.control.move.TargetHeap;
import dev.baton.control.move.TargetShares;
import dev.baton.control.placement.HealthGate;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.MoveCounts;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Meter;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.PartitionMap;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.ClusterLink;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Reports on the latest move, from this node's routes and the bytes that all nodes count. */
final class MoveWatch {
  /** However many ask for the status, the nodes are asked to count only this often. */
  private static final long MIN_RECOUNT_MS = 1_000;

  /** A count visits every replica on each node's protocol loop, so a large realm has fewer. */
  private static final int PARTITIONS_PER_RECOUNT_MS = 2;

  private static final long MAX_RECOUNT_MS = 5_000;

  private static final long COUNT_PATIENCE_MS = 300;

  /** A measured rate below this share of its limit is an echo of work that has stopped. */
  private static final double IDLE_SHARE = 0.001;

  /** Measured rates say little of what is to come until new terms have held this long. */
  private static final long WARM_AFTER_MS = 4_000;

  private static final long TRUSTED_WITHIN_MS = 12_000;

  private record Change(String cluster, long atMs) {}

  private final Host host;
  private final CatalogCopy catalog;
  private final Inquiries inquiries;
  private final NodeAdopter adopter;
  private final PartitionMap<Change> changes = new PartitionMap<>();
  private final Meter handoffs = new Meter();
  private final Map<Integer, NodeCount> counts = new TreeMap<>();
  private final Map<Integer, Long> answeredAtMs = new HashMap<>();
  private long keptMoveId;
  private long countedMoveId;
  private long countedAtMs;
  private long termsNonce;
  private long termsSinceMs;

  MoveWatch(Host host, CatalogCopy catalog, Inquiries inquiries, NodeAdopter adopter) {
    this.host = host;
    this.catalog = catalog;
    this.inquiries = inquiries;
    this.adopter = adopter;
    host.routes().onChange(this::onRoute);
  }

  void status(Consumer<Optional<MoveStatus>> done) {
    catalog.confirm(
        reply -> {
          Move move = catalog.content().move();
          Runnable answer = () -> examineAll(Replies.isOk(reply), done);
          long nowMs = host.scheduler().nowMs();
          if (move.getId() == 0) {
            done.accept(Optional.empty());
          } else if (countedMoveId == move.getId() && nowMs - countedAtMs < recountMs()) {
            answer.run();
          } else {
            countedMoveId = move.getId();
            countedAtMs = nowMs;
            inquiries.count(
                move,
                false,
                COUNT_PATIENCE_MS + 2 * roundTripMs(move),
                fresh -> {
                  keepCounts(move, fresh);
                  answer.run();
                });
          }
        });
  }

  /** A node that is late, as behind a full link, has not lost what it last counted. */
  private void keepCounts(Move move, Map<Integer, NodeCount> fresh) {
    if (keptMoveId != move.getFirstId()) {
      keptMoveId = move.getFirstId();
      counts.clear();
    }
    long nowMs = host.scheduler().nowMs();
    counts.putAll(fresh);
    fresh.keySet().forEach(node -> answeredAtMs.put(node, nowMs));
    counts
        .keySet()
        .removeIf(
            node ->
                !host.directory().isUp(node)
                    || nowMs - answeredAtMs.getOrDefault(node, nowMs) > 2 * MAX_RECOUNT_MS);
  }

  private long roundTripMs(Move move) {
    ClusterLink link = host.peers().clusterLinks().between(move.getFrom(), move.getTo());
    return link == null ? 0 : Math.min(link.figures().getRoundTripMs(), MIN_RECOUNT_MS);
  }

  private long recountMs() {
    return Math.clamp(
        host.routes().all().size() / PARTITIONS_PER_RECOUNT_MS, MIN_RECOUNT_MS, MAX_RECOUNT_MS);
  }

  private long termsAgeMs() {
    long nonce = catalog.content().move().getNonce();
    if (nonce != termsNonce) {
      termsNonce = nonce;
      termsSinceMs = host.scheduler().nowMs();
    }
    return host.scheduler().nowMs() - termsSinceMs;
  }

  private void onRoute(Route route) {
    var _ = termsAgeMs();
    long nowMs = host.scheduler().nowMs();
    String cluster = route.getLeg().getCluster();
    PartitionId partition = Routes.partition(route);
    Change last = changes.get(partition);
    if (route.getDeleted()) {
      changes.remove(partition);
    } else {
      changes.put(partition, new Change(cluster.intern(), nowMs));
    }
    if (last != null && !last.cluster().equals(cluster)) {
      handoffs.add(1, nowMs);
    }
  }

  /** The web page asks often, so the partitions are examined in slices between requests. */
  private void examineAll(boolean confirmed, Consumer<Optional<MoveStatus>> done) {
    var tally = new Tally(catalog.content().move());
    Slices.run(
        host.scheduler(),
        Survey.lazily(catalog.content(), host.routes()),
        tally::add,
        () -> done.accept(Optional.of(status(tally, confirmed))));
  }

  private MoveStatus status(Tally tally, boolean confirmed) {
    Move move = tally.scope.move();
    int planned = tally.inPhase.getOrDefault(Phase.PLANNED, 0);
    int shadowing = tally.inPhase.getOrDefault(Phase.SHADOWING, 0) + tally.kafka.groupsLeft();
    int draining = tally.inPhase.getOrDefault(Phase.DRAINING, 0);
    boolean running = move.getState() == Move.State.RUNNING;
    Optional<HealthGate.Closure> gate =
        running && planned + shadowing > 0
            ? HealthGate.check(host, move, tally.withoutQuorum)
                .or(() -> new TargetHeap(host.directory(), move, counts).shortage())
            : HealthGate.strandedBy(move, host.directory());
    List<MoveStatus.Stuck> stuck =
        Stream.concat(
                tally.obstacles.found().stream(),
                tally.kafka.stuckGroups(host.scheduler().wallClockMs() - termsAgeMs()))
            .toList();
    boolean advancing = running && gate.isEmpty() && stuck.isEmpty();
    return new MoveStatus(
        move.getFirstId(),
        move.getFrom(),
        move.getTo(),
        move.getState().name().toLowerCase(Locale.ROOT),
        confirmed,
        move.getStartedMs(),
        planned,
        shadowing,
        tally.inPhase.getOrDefault(Phase.SEALED, 0),
        draining,
        tally.inPhase.getOrDefault(Phase.HELD, 0),
        tally.inPhase.getOrDefault(Phase.RELEASED, 0) + tally.kafka.groupsTaken(),
        Inquiries.nodesOf(host, move).stream().filter(this::isMissed).toList(),
        tally.unsettled,
        gate.map(closure -> closure.cause() + "; " + closure.remedy()).orElse(""),
        new MoveStatus.Terms(
            move.getTopicsList(),
            move.getExcludedList(),
            move.getPercent(),
            move.getCopyFirst(),
            move.getHold(),
            move.getBack(),
            move.getHandoffsPerSecond(),
            MoveScope.copyBytesPerSecond(move)),
        tally.kafka.isFromKafka()
            ? tally.kafka.progress(advancing)
            : progress(move, tally.unsealed, draining, advancing),
        stuck,
        tally.kafka.withGroups(tally.makeup),
        wayBack(tally),
        tally.kafka.onKafka().orElse(null));
  }

  private MoveStatus.WayBack wayBack(Tally tally) {
    boolean counted =
        tally.returningLeaders.stream()
            .map(node -> counts.getOrDefault(node, NodeCount.getDefaultInstance()))
            .allMatch(NodeCount::hasWayBackBytes);
    return new MoveStatus.WayBack(
        tally.returning,
        counted ? sum(NodeCount::getWayBackBytes) : -1,
        tally.withStandbys,
        tally.withStandbys == 0 ? 0 : sum(NodeCount::getStandbyBytes),
        tally.kafka.laggingStandbys().orElse(null),
        tally.hold.lag(host.scheduler().wallClockMs()));
  }

  private boolean isMissed(int node) {
    var info = host.directory().info(node);
    return info != null
        && !catalog.content().isRetired(info.getCluster())
        && !host.directory().isUp(node);
  }

  private long stillMs(PartitionId partition, Move move) {
    Change last = changes.get(partition);
    long sinceStartMs = host.scheduler().wallClockMs() - move.getStartedMs();
    return last == null ? 0 : Math.min(host.scheduler().nowMs() - last.atMs(), sinceStartMs);
  }

  private MoveStatus.Progress progress(Move move, long unsealed, int draining, boolean advancing) {
    double handoffRate = handoffs.perSecond(host.scheduler().nowMs());
    long copyRate = sum(NodeCount::getCopyBytesPerSecond);
    long bytesLeft =
        unsealed + draining == 0
            ? 0
            : sum(NodeCount::getUnsentReplicaBytes) + sum(NodeCount::getMissingBytes);
    int targetNodes = host.directory().nodesOf(move.getTo()).size();
    boolean warm = termsAgeMs() >= WARM_AFTER_MS;
    double copySeconds = bytesLeft == 0 ? 0 : copySeconds(move, bytesLeft, targetNodes);
    double handoffSeconds =
        warm && handoffRate >= 1
            ? unsealed / handoffRate
            : Mover.secondsFor(unsealed, move, targetNodes);
    String waitsFor = HealthGate.ofController(host, move.getTo()).getMoveWaitsFor();
    return new MoveStatus.Progress(
        Math.round(handoffRate),
        copyRate,
        sum(NodeCount::getCopiedBytes),
        bytesLeft,
        advancing ? (long) Math.ceil(Math.max(copySeconds, handoffSeconds)) : -1,
        waitsFor.isEmpty() || unsealed == 0 || move.getState() != Move.State.RUNNING
            ? null
            : waitsFor,
        LinkReport.of(host.directory(), move, counts).map(it -> describe(it, move)).orElse(null));
  }

  /**
   * The other members copy a partition only after the first. So where the link is the limit, only
   * what has yet to cross it tells the time.
   */
  private double copySeconds(Move move, long bytesLeft, int targetNodes) {
    int nodes = Math.max(1, targetNodes);
    long crossing = sum(NodeCount::getUnsentBytes) + sum(NodeCount::getCrossingBytes);
    var expected =
        new CopyTime(
            move,
            Measured.of(host.directory(), move, counts),
            1.0 / nodes,
            TargetShares.ZONES_OF_A_LEG,
            0);
    return expected.isLinkBound(crossing, bytesLeft / nodes)
        ? crossing / likelyRate(expected.linkRate(), sum(NodeCount::getCrossingBytesPerSecond))
        : bytesLeft
            / likelyRate(
                expected.nodeRate() * nodes,
                sum(
                    it ->
                        it.hasTried()
                            ? it.getLastingBytesPerSecond()
                            : it.getCopyBytesPerSecond()));
  }

  /** A copy starts slowly, so its own rate takes the place of the expected one only bit by bit. */
  private double likelyRate(double expected, long measured) {
    long ageMs = termsAgeMs();
    double trust = Math.clamp((ageMs - WARM_AFTER_MS) / (double) TRUSTED_WITHIN_MS, 0, 1);
    return measured > expected * IDLE_SHARE ? trust * measured + (1 - trust) * expected : expected;
  }

  private static MoveStatus.Link describe(LinkReport link, Move move) {
    return new MoveStatus.Link(
        link.roundTripMs(),
        link.leastRoundTripMs(),
        link.toTarget().total(),
        link.toSource().total(),
        move.getLinkBytesPerSecond());
  }

  private long sum(ToLongFunction<NodeCount> figure) {
    return counts.values().stream().mapToLong(figure).sum();
  }

  private final class Tally {
    final MoveScope scope;
    final MoveScope back;
    final Obstacles obstacles;
    final KafkaWatch kafka;
    final HoldTally hold = new HoldTally(host.directory());
    final Map<Phase, Integer> inPhase = new EnumMap<>(Phase.class);
    final List<Survey.Item> withoutQuorum = new ArrayList<>();
    final Set<Integer> returningLeaders = new HashSet<>();
    MoveCounts makeup = MoveCounts.NONE;
    int returning;
    int withStandbys;
    int unsettled;
    long unsealed;

    Tally(Move move) {
      scope = new MoveScope(move);
      back = new MoveScope(MoveScope.wayBack(move).build());
      kafka = new KafkaWatch(host, catalog.content(), adopter, scope, counts);
      obstacles = new Obstacles(host, scope, kafka.obstacles());
    }

    void add(Survey.Item item) {
      if (HealthGate.lacksQuorumOn(scope.move().getTo(), item.route(), host.directory())) {
        withoutQuorum.add(item);
      }
      withStandbys += item.route().hasStandbys() ? 1 : 0;
      hold.add(item.route());
      // Kafka is about to delete its copy of such a partition.
      boolean isFinal = scope.move().getWithKafka() && scope.phase(item.route()) == Phase.DRAINING;
      if (back.isToTake(item) && !isFinal && !catalog.content().isRetired(back.move().getTo())) {
        returning++;
        returningLeaders.add(item.route().getLeader());
      }
      if (scope.selects(item)) {
        makeup = makeup.plus(item.id(), scope.wasGoneBefore(item));
        kafka.add(item);
        Phase phase = scope.phase(item.route());
        inPhase.merge(phase, 1, Integer::sum);
        unsealed += phase == Phase.PLANNED || phase == Phase.SHADOWING ? 1 : 0;
        unsettled += scope.isSettled(item.route()) ? 0 : 1;
        obstacles.examine(item, phase, stillMs(item.id(), scope.move()));
      }
    }
  }
}
