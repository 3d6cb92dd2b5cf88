package dev.baton.control.operator;

import dev.baton.control.move.KafkaMove;
import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.Adopter.KafkaSide.Findings;
import dev.baton.core.api.MoveCounts;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.state.CatalogContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Checks and estimates a move from or to an adopted Kafka. */
record KafkaPreflight(
    Host host,
    CatalogContent catalog,
    NodeAdopter adopter,
    Move move,
    List<Risk> accepted,
    Map<Integer, NodeCount> counts) {
  /** {@code conflict} is the other work that keeps this move from starting, if any. */
  void plan(Optional<String> conflict, Consumer<MovePlan> done) {
    var scope = new MoveScope(move);
    Survey.take(
        host,
        catalog,
        scope::selects,
        selected -> {
          List<Survey.Item> taken = selected.stream().filter(scope::isOnSource).toList();
          Consumer<Findings> finish =
              found -> done.accept(plan(conflict, taken, selected.size() - taken.size(), found));
          if (new KafkaMove(move).isToBaton()) {
            adopter.awaitSide(
                notYet ->
                    finish.accept(
                        only(new Check("reachability", Result.BLOCKED, notYet.getReason()))),
                side -> side.survey(taken.stream().map(Survey.Item::id).toList(), finish));
          } else {
            Survey.take(
                host,
                catalog,
                it -> it.id().isData() && KafkaMove.isReleased(it.route()),
                released -> finish.accept(only(wayBack(released.size(), selected.size()))));
          }
        });
  }

  private static Findings only(Check check) {
    return new Findings(List.of(check), Map.of());
  }

  private static Check wayBack(int released, int selected) {
    if (released == 0) {
      return new Check("way back", Result.OK, "Kafka has kept its copies");
    }
    return new Check(
        "way back",
        selected == 0 ? Result.BLOCKED : Result.WARNING,
        released + " partitions are released, so Kafka has no copy of them and they stay on Baton");
  }

  private MovePlan plan(
      Optional<String> conflict, List<Survey.Item> taken, int alreadyThere, Findings found) {
    var byTopic = new TreeMap<String, List<Survey.Item>>();
    taken.forEach(
        it -> byTopic.computeIfAbsent(it.topic().getName(), _ -> new ArrayList<>()).add(it));
    ToLongFunction<Survey.Item> bytes = it -> found.bytes().getOrDefault(it.id(), 0L);
    long replicaBytes =
        taken.stream()
            .mapToLong(it -> bytes.applyAsLong(it) * it.route().getLeg().getMembersCount())
            .sum();
    var room =
        new TargetRoom(
            move.getTo(), host.directory().keepersOf(move.getTo()), counts, replicaBytes);
    var checks = new ArrayList<Check>();
    checks.add(
        conflict
            .map(work -> new Check("other work", Result.BLOCKED, work))
            .orElse(new Check("other work", Result.OK, "none is in the way")));
    checks.addAll(found.checks());
    if (new KafkaMove(move).isToBaton()) {
      checks.add(
          new Check(
              "clients",
              Result.WARNING,
              "Baton cannot see Kafka's clients. Each cut is an election of Kafka's, in which producers without idempotence can double or reorder records"));
      Check disk = room.check();
      checks.add(
          disk.result() == Result.BLOCKED
              ? Preflight.risk(accepted, Risk.DISK, disk.detail())
              : disk);
      checks.add(
          move.getHold()
              ? new Check(
                  "way back", Result.OK, "Kafka keeps its copies up to date until the release")
              : new Check(
                  "way back",
                  Result.WARNING,
                  "without --hold, Kafka deletes each partition that has moved, and none can go back"));
    }
    long seconds =
        Math.ceilDiv(
                room.busiestNodesBytes(),
                Math.min(
                    MoveScope.copyBytesPerSecond(move), MoveScope.ASSUMED_COPY_BYTES_PER_SECOND))
            + Math.ceilDiv(taken.size(), Adoptions.cutsPerSecond(move));
    List<MovePlan.TopicShare> shares =
        byTopic.entrySet().stream()
            .map(
                it ->
                    new MovePlan.TopicShare(
                        it.getKey(),
                        it.getValue().stream().map(item -> item.id().index()).toList(),
                        it.getValue().getFirst().topic().getFirstLegsCount(),
                        it.getValue().stream().mapToLong(bytes).sum()))
            .toList();
    return new MovePlan(
        move.getFrom(),
        move.getTo(),
        taken.size(),
        taken.stream().mapToLong(bytes).sum(),
        replicaBytes,
        seconds,
        seconds,
        checks,
        List.of(),
        move.getHold(),
        new MoveCounts(taken.size(), 0, alreadyThere),
        shares);
  }
}
