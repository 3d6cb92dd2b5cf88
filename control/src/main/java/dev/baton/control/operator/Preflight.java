package dev.baton.control.operator;

import static java.util.stream.Collectors.toCollection;

import dev.baton.control.clients.MoveClients;
import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.move.MoveScope;
import dev.baton.control.move.Mover;
import dev.baton.control.move.TargetHeap;
import dev.baton.control.move.TargetShares;
import dev.baton.control.placement.HealthGate;
import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.Access;
import dev.baton.core.api.MoveCounts;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.leg.Host;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Listeners;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks a move that has not started, and estimates it, from what its nodes have counted. */
final class Preflight {

  private final Host host;
  private final Access access;
  private final Move move;
  private final MoveScope scope;
  private final List<Risk> accepted;
  private final Map<Integer, NodeCount> counts;
  private final List<NodeInfo> targets;
  private final TargetRoom room;
  private final Optional<String> misfit;
  private final Placer placer;

  // What the survey has found so far.
  private final List<Survey.Item> withoutQuorum = new ArrayList<>();
  private final List<Survey.Item> lowered = new ArrayList<>();
  private final SortedSet<String> unwritable = new TreeSet<>();
  private final Map<String, MovePlan.TopicShare> topics = new TreeMap<>();
  private final Set<Integer> topicNumbers = new TreeSet<>();
  private MoveCounts makeup = MoveCounts.NONE;
  private int moving;
  private long newMembers;

  /** {@code misfit} says why a trial of the placement has failed, if it has. */
  Preflight(
      Host host,
      Access access,
      Move move,
      List<Risk> accepted,
      Map<Integer, NodeCount> counts,
      Optional<String> misfit) {
    this.misfit = misfit;
    this.host = host;
    this.access = access;
    this.move = move;
    this.accepted = accepted;
    this.counts = counts;
    scope = new MoveScope(move);
    targets = host.directory().keepersOf(move.getTo());
    room = new TargetRoom(move.getTo(), targets, counts);
    placer = new Placer(move.getTo(), host.directory());
  }

  /** Takes each partition of the realm, before {@link #plan}. */
  void add(Survey.Item item) {
    if (HealthGate.lacksQuorumOn(move.getTo(), item.route(), host.directory())) {
      withoutQuorum.add(item);
    }
    if (scope.selects(item)) {
      makeup = makeup.plus(item.id(), !scope.isOnSource(item));
    }
    if (!scope.isToTake(item)) {
      return;
    }
    moving++;
    Topic topic = item.topic();
    newMembers += placer.replicas(item.id(), topic.getReplicas());
    if (placer.isTooSmallFor(item)) {
      lowered.add(item);
      if (placer.replicas(item.id(), topic.getReplicas()) < TopicSetting.minInSyncReplicas(topic)) {
        unwritable.add(topic.getName());
      }
    }
    if (item.id().isData()) {
      topicNumbers.add(topic.getNumber());
      topics
          .computeIfAbsent(topic.getName(), _ -> emptyShare(topic))
          .partitions()
          .add(item.id().index());
    }
  }

  /** That of the slowest target that has copied before, as in an earlier wave. */
  private long copiedBefore() {
    return counts.values().stream()
        .mapToLong(NodeCount::getCopyBytesPerSecond)
        .filter(rate -> rate > 0)
        .min()
        .orElse(0);
  }

  /** {@code conflict} is the other work that keeps this move from starting, if any. */
  MovePlan plan(Optional<String> conflict, RealmStatus status, MoveClients clients) {
    long handoffSeconds = Mover.secondsFor(moving, move, targets.size());
    long busiestBytes = room.busiestNodesBytes();
    long bytes = counts.values().stream().mapToLong(NodeCount::getUnsentBytes).sum();
    double replicas = newMembers / (double) Math.max(1, moving);
    var measured = Measured.of(host.directory(), move, counts);
    var copy =
        new CopyTime(
            move,
            measured,
            busiestBytes / (double) Math.max(1, room.replicaBytes()),
            replicas,
            copiedBefore());
    // What standbys lack crosses too.
    long crossing = Math.max(bytes, (long) (room.replicaBytes() / Math.max(1, replicas)));
    long seconds = Math.max(handoffSeconds, copy.seconds(crossing, busiestBytes));
    var load = new LoadChecks(move, measured, accepted);
    return new MovePlan(
        move.getFrom(),
        move.getTo(),
        moving,
        bytes,
        room.replicaBytes(),
        move.getCopyFirst() ? seconds : handoffSeconds,
        seconds,
        Stream.concat(
                Stream.of(
                    conflict
                        .map(work -> new Check("other work", Result.BLOCKED, work))
                        .orElseGet(this::otherWork),
                    reachability(),
                    versions(),
                    health(status),
                    replication(),
                    disk(),
                    heap(),
                    clients.check(accepted)),
                Stream.of(
                        load.link().filter(_ -> !move.getBack()),
                        load.diskSpeed(targets, replicas).filter(_ -> !move.getBack()),
                        missingListener(),
                        blockedUsers())
                    .flatMap(Optional::stream))
            .toList(),
        clients.kinds(),
        move.getHold(),
        makeup,
        List.copyOf(topics.values()),
        busiestBytes == 0 ? null : copy.limit(crossing, busiestBytes));
  }

  private MovePlan.TopicShare emptyShare(Topic topic) {
    return new MovePlan.TopicShare(
        topic.getName(),
        new ArrayList<>(),
        topic.getFirstLegsCount(),
        counts.values().stream()
            .mapToLong(count -> count.getTopicBytesOrDefault(topic.getNumber(), 0))
            .sum());
  }

  private Check otherWork() {
    return move.getBack() && move.getWave() == 0
        ? new Check(
            "other work",
            Result.WARNING,
            "the move began below feature level %s, so its selection goes back with any earlier waves in it"
                .formatted(FeatureLevel.FENCES))
        : new Check("other work", Result.OK, "none is in the way");
  }

  private Check reachability() {
    List<Integer> nodes = Inquiries.nodesOf(host, move);
    List<Integer> silent = nodes.stream().filter(node -> !counts.containsKey(node)).toList();
    if (!silent.isEmpty()) {
      return new Check(
          "reachability",
          Result.WARNING,
          "nodes " + silent + " do not answer, so the estimates may be too low");
    }
    return counts.entrySet().stream()
        .filter(count -> count.getValue().getUnreachableCount() > 0)
        .map(cut -> "node " + cut.getKey() + " cannot reach " + cut.getValue().getUnreachableList())
        .map(cut -> new Check("reachability", Result.WARNING, cut))
        .findFirst()
        .orElse(
            new Check(
                "reachability", Result.OK, "all " + nodes.size() + " nodes reach each other"));
  }

  /** The realm has one feature level, and no node below it can join, so any mix of builds works. */
  private Check versions() {
    Set<String> source = buildsOf(move.getFrom());
    Set<String> target = buildsOf(move.getTo());
    String detail =
        "%s runs %s, and %s runs %s".formatted(move.getFrom(), source, move.getTo(), target);
    return source.size() > 1 || target.size() > 1
        ? new Check("versions", Result.WARNING, detail + "; finish the upgrade first")
        : new Check("versions", Result.OK, detail);
  }

  /** Only a warning: the check of clients bars the move if one that is connected needs it. */
  private Optional<Check> missingListener() {
    return host.directory().keepersOf(move.getFrom()).stream()
        .flatMap(node -> node.getListenersList().stream())
        .flatMap(
            listener ->
                targets.stream()
                    .filter(node -> !Listeners.offers(node, listener))
                    .map(
                        node ->
                            "node %d lacks the listener %s of %s"
                                .formatted(
                                    node.getId(), Listeners.describe(listener), move.getFrom())))
        .findFirst()
        .map(detail -> new Check("listeners", Result.WARNING, detail));
  }

  /** The way back may be urgent, so there it only warns. The retirement asks again. */
  private Optional<Check> blockedUsers() {
    Result result = move.getBack() ? Result.WARNING : Result.BLOCKED;
    return new BlocksLeftBehind(host.directory(), access, move, counts)
        .describe()
        .map(detail -> new Check("users", result, detail));
  }

  private Set<String> buildsOf(String cluster) {
    return host.directory().keepersOf(cluster).stream()
        .map(NodeInfo::getBuild)
        .collect(toCollection(TreeSet::new));
  }

  private Check health(RealmStatus status) {
    Optional<HealthGate.Closure> gate = HealthGate.check(host, move, withoutQuorum);
    if (gate.isPresent()) {
      return new Check("health", Result.WARNING, "the move would wait: " + gate.get().cause());
    }
    return new Check(
        "health",
        status.unavailable() + status.degraded() == 0 ? Result.OK : Result.WARNING,
        "%s partitions are unavailable and %s degraded"
            .formatted(status.unavailable(), status.degraded()));
  }

  private Check replication() {
    if (!lowered.isEmpty()) {
      Survey.Item first = lowered.getFirst();
      return risk(
          Risk.REPLICATION,
          "%s has %s nodes, so %s partitions would lose replicas, such as %s, which has %s%s"
              .formatted(
                  move.getTo(),
                  targets.size(),
                  lowered.size(),
                  first.name(),
                  first.route().getLeg().getMembersCount(),
                  unwritable.isEmpty()
                      ? ""
                      : "; writes would stop for %s topics with a higher min.insync.replicas, such as %s"
                          .formatted(unwritable.size(), unwritable.getFirst())));
    }
    long sourceZones =
        host.directory().keepersOf(move.getFrom()).stream()
            .map(NodeInfo::getZone)
            .distinct()
            .count();
    return room.zones() < Math.min(sourceZones, TargetShares.ZONES_OF_A_LEG)
        ? new Check(
            "replication",
            Result.WARNING,
            "%s has %s zones where %s has %s, so the loss of one would stop partitions"
                .formatted(move.getTo(), room.zones(), move.getFrom(), sourceZones))
        : new Check("replication", Result.OK, "every partition keeps its number of replicas");
  }

  private Check disk() {
    Check found = room.check();
    return found.result() == Result.BLOCKED
        ? risk(Risk.DISK, found.detail())
        : misfit.map(reason -> risk(Risk.DISK, reason)).orElse(found);
  }

  private Check heap() {
    var heap = new TargetHeap(host.directory(), move, counts);
    if (!heap.isKnown()) {
      return new Check("heap", Result.WARNING, "the nodes of a cluster did not give their heaps");
    }
    return heap.shortage()
        .map(it -> new Check("heap", Result.BLOCKED, it.cause() + "; " + it.remedy()))
        .orElse(new Check("heap", Result.OK, move.getTo() + " can hold the state and the batches"));
  }

  /** The numbers of the topics of which it would take a partition. */
  Set<Integer> topicNumbers() {
    return topicNumbers;
  }

  private Check risk(Risk risk, String detail) {
    return risk(accepted, risk, detail);
  }

  static Check risk(List<Risk> accepted, Risk risk, String detail) {
    String name = risk.name().toLowerCase(Locale.ROOT);
    return accepted.contains(risk)
        ? new Check(name, Result.WARNING, detail)
        : new Check(name, Result.BLOCKED, detail + "; to move anyway, add --accept " + name);
  }
}
