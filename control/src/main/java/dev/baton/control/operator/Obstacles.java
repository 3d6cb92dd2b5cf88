package dev.baton.control.operator;

import dev.baton.control.move.FreshCopies;
import dev.baton.control.move.MoveScope;
import dev.baton.control.move.MoveScope.Phase;
import dev.baton.control.placement.HealthGate;
import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Unplaced;
import dev.baton.core.proto.Upstream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds what holds a move's partitions up, and groups them by it. */
final class Obstacles {
  /** Anything shorter is a failover or a restart, which passes by itself. */
  private static final long STUCK_AFTER_MS = 3_000;

  private static final long UNEXPLAINED_AFTER_MS = 15_000;
  private static final int MAX_CAUSES = 100;
  private static final int MAX_NAMES = 1_000;

  private record Cause(Phase phase, String cause, String remedy) {}

  private record Block(String cause, String remedy, long forMs) {}

  private static final class Group {
    final List<String> names = new ArrayList<>();
    int count;
    long longestMs;
  }

  private final Host host;
  private final NodeDirectory directory;
  private final MoveScope scope;
  private final Move move;
  private final Map<Cause, Group> groups = new LinkedHashMap<>();
  private final Placer target;

  /** By topic, whether the target has nodes for its partitions. */
  private final Map<Integer, Boolean> seatable = new HashMap<>();

  private final Optional<HealthGate.Closure> noRoom;
  private final Function<PartitionId, Optional<String>> inKafka;
  private int named;

  Obstacles(Host host, MoveScope scope, Function<PartitionId, Optional<String>> inKafka) {
    this.inKafka = inKafka;
    this.host = host;
    this.directory = host.directory();
    this.scope = scope;
    this.move = scope.move();
    this.target = new Placer(move.getTo(), directory);
    this.noRoom = HealthGate.lackOfRoom(host, move.getTo(), Unplaced.Purpose.MOVE);
  }

  /** {@code stillMs} is the time for which the partition's route has not changed in this move. */
  void examine(Survey.Item item, Phase phase, long stillMs) {
    boolean resting = phase == Phase.PLANNED && scope.isSettled(item.route());
    Block block = phase.isComplete() || resting ? null : blockOf(item, phase, stillMs);
    if (block != null && Math.min(block.forMs(), stillMs) >= STUCK_AFTER_MS) {
      Group group =
          groups.computeIfAbsent(new Cause(phase, block.cause(), block.remedy()), _ -> new Group());
      group.count++;
      group.longestMs = Math.max(group.longestMs, Math.min(block.forMs(), stillMs));
      if (named++ < MAX_NAMES || group.names.isEmpty()) {
        group.names.add(item.name());
      }
    }
  }

  /** Those that hold up most come first. */
  List<MoveStatus.Stuck> found() {
    long nowMs = host.scheduler().wallClockMs();
    return groups.entrySet().stream()
        .map(
            entry ->
                new MoveStatus.Stuck(
                    entry.getKey().phase().name().toLowerCase(Locale.ROOT),
                    entry.getKey().cause(),
                    entry.getKey().remedy(),
                    nowMs - entry.getValue().longestMs,
                    entry.getValue().count,
                    entry.getValue().names))
        .sorted(Comparator.comparingInt(MoveStatus.Stuck::count).reversed())
        .limit(MAX_CAUSES)
        .toList();
  }

  private @Nullable Block blockOf(Survey.Item item, Phase phase, long stillMs) {
    Route route = item.route();
    List<Integer> members = Routes.nodes(route.getLeg());
    if (!Quorum.isUp(route.getLeg(), directory)) {
      Block down = ifDown(members, "no quorum: nodes %s are down", "start them, or mend the link");
      return down != null
          ? down
          : new Block(
              "no quorum: most members are restored from backups, or have lost their disks",
              "start them on the disks that they had",
              stillMs);
    }
    if (route.getUpstream().getPhase() == Upstream.Phase.BROKEN) {
      return new Block(route.getUpstream().getFault(), FreshCopies.remedy(item), stillMs);
    }
    if (route.getUpstream().getDiverged() && move.getTo().equals(Adoptions.KAFKA)) {
      return new Block(
          FrontReview.noWayBack(route), FrontReview.remedyForNoWayBack(route), stillMs);
    }
    if (FrontReview.hasDirectWriter(route) && move.getFrom().equals(Adoptions.KAFKA)) {
      return new Block(FrontReview.DIRECT_WRITER, FrontReview.POINT_AT_BATON, stillMs);
    }
    if (move.getWithKafka()) {
      return Optional.of(route.getUpstream().getFault())
          .filter(it -> !it.isEmpty())
          .or(() -> inKafka.apply(item.id()))
          .map(cause -> new Block(cause, "see to that in Kafka, or cancel the move", stillMs))
          .orElse(null);
    }
    return switch (phase) {
      case PLANNED -> {
        String steering = move.getState() == Move.State.RUNNING ? move.getTo() : move.getFrom();
        Block unsteered = ifNoController(steering, "to steer it");
        yield unsteered != null ? unsteered : ifUnseated(item, stillMs);
      }
      case SHADOWING -> {
        Block down =
            ifDown(
                route.getPlanned().getNodesList(),
                "nodes %s, which are to take it, are down",
                "start them, or add a node to their zone");
        down = down == null ? ifCut(route, route.getPlanned().getNodesList(), stillMs) : down;
        if (down == null && Routes.wouldSeat(route, directory::isDraining)) {
          yield ifUnseated(item, stillMs);
        }
        yield down != null || route.getCopyFirst()
            ? down
            : ifLong(
                stillMs,
                "the target does not catch up with its writes",
                "check the link's bandwidth and the target's disks");
      }
      case SEALED ->
          ifLong(stillMs, "the target has not heard of its seal", "mend the link to the target");
      case DRAINING -> draining(route, members, stillMs);
      case HELD, RELEASED -> null;
    };
  }

  private @Nullable Block draining(Route route, List<Integer> members, long stillMs) {
    List<Integer> full = members.stream().filter(n -> HealthGate.isDiskLow(directory, n)).toList();
    List<Integer> former = Routes.formerNodes(route);
    if (!members.stream().allMatch(directory::isUp)) {
      return ifDown(
          members,
          "nodes %s, which must copy its history, are down",
          "start them, or add a node to their zone");
    }
    Block cut = ifCut(route, members, stillMs);
    if (cut != null) {
      return cut;
    }
    if (!full.isEmpty()) {
      return new Block("nodes " + full + " are nearly out of disk", "make room on them", stillMs);
    }
    LostHistory lost = LostHistory.of(route, directory);
    if (lost != null && former.stream().anyMatch(directory::isUp)) {
      return new Block("some of its history is on no node that is up", "see baton status", stillMs);
    }
    if (former.stream().noneMatch(directory::isUp)) {
      return ifDown(former, "nodes %s, which hold its history, are down", "start one of them");
    }
    return ifNoController(move.getFrom(), "to record the release");
  }

  private @Nullable Block ifUnseated(Survey.Item item, long stillMs) {
    int replicas = target.replicas(item.id(), item.topic().getReplicas());
    if (move.getState() != Move.State.RUNNING) {
      return null;
    }
    if (move.getKeepsReplicas() && target.isTooSmallFor(item)) {
      return new Block(
          "it would lose replicas, as %s has only %d nodes for it"
              .formatted(move.getTo(), replicas),
          "add nodes, or repeat the move's command with --accept replication",
          stillMs);
    }
    if (seatable.computeIfAbsent(
        item.topic().getNumber(), _ -> !target.chooseForMove(item).isEmpty())) {
      return noRoom
          .filter(_ -> item.id().isData())
          .map(why -> new Block(why.cause(), why.remedy(), stillMs))
          .orElse(null);
    }
    HealthGate.Closure why = HealthGate.unseated(directory, move.getTo(), replicas);
    return new Block(why.cause(), why.remedy(), stillMs);
  }

  private @Nullable Block ifNoController(String cluster, String purpose) {
    Route control = host.routes().get(PartitionId.control(cluster));
    return control == null
        ? null
        : ifDown(
            List.of(control.getLeader()),
            cluster + " has had no controller " + purpose + " since node %s went down",
            "start most of the nodes of " + cluster);
  }

  /** It lasts only where no other member can lead in its place. */
  private @Nullable Block ifCut(Route route, List<Integer> nodes, long stillMs) {
    int leader = route.getLeader();
    List<Integer> cut = nodes.stream().filter(it -> directory.isCut(leader, it)).sorted().toList();
    return cut.isEmpty()
        ? null
        : new Block(
            "its leader, node " + leader + ", has no link with nodes " + cut,
            "mend that link",
            stillMs);
  }

  private @Nullable Block ifDown(List<Integer> nodes, String cause, String remedy) {
    List<Integer> down = nodes.stream().filter(node -> !directory.isUp(node)).sorted().toList();
    long forMs = down.stream().mapToLong(directory::downForMs).min().orElse(0);
    return down.isEmpty() ? null : new Block(cause.replace("%s", down.toString()), remedy, forMs);
  }

  private static @Nullable Block ifLong(long stillMs, String cause, String remedy) {
    return stillMs < UNEXPLAINED_AFTER_MS ? null : new Block(cause, remedy, stillMs);
  }
}
