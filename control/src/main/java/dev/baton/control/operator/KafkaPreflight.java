package dev.baton.control.operator;

import dev.baton.control.inquiry.Inquiries;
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
import dev.baton.core.model.Listeners;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.state.CatalogContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Checks and estimates a move from or to an adopted Kafka. */
record KafkaPreflight(
    Host host,
    CatalogContent catalog,
    NodeAdopter adopter,
    Move move,
    List<Risk> accepted,
    Map<Integer, NodeCount> counts) {
  /** The checks that a restart or an election blocks for a moment. */
  private static final Set<String> PASSING = Set.of("reachability", "brokers", "connections");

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
                released ->
                    finish.accept(
                        only(
                            wayBack(
                                released.size(),
                                Adoptions.isLeaving(move) && isFronted() ? 0 : selected.size()))));
          }
        });
  }

  private boolean isFronted() {
    return Adoptions.isAsClient(catalog.adoptedKafka());
  }

  private Stream<Check> ofFronted() {
    var review = FrontReview.of(catalog, host.routes());
    var scope = new MoveScope(move);
    if (!new KafkaMove(move).isToBaton()) {
      return Stream.of(
          review.toReturn(
              scope::isToTake, Adoptions.isLeaving(move) ? Result.BLOCKED : Result.WARNING));
    }
    return Adoptions.takesGroups(move)
        ? Stream.of(review.toRelease())
        : review.toCuts(scope::isToTake);
  }

  private static Findings only(Check check) {
    return new Findings(List.of(check), Map.of(), Map.of());
  }

  /** The survey knows neither the move's terms nor what the operator has accepted. */
  private List<Check> weigh(Findings found) {
    boolean takesGroups = Adoptions.takesGroups(move);
    var checks = new ArrayList<Check>();
    var risks = new ArrayList<String>();
    for (Check check : found.checks()) {
      String warned = check.result() == Result.WARNING ? check.name() : "";
      if (warned.equals("transactions")
          || (warned.equals("fence") && !move.getWritersStopped())
          || (warned.equals("coordinators") && takesGroups && !found.commitBytes().isEmpty())) {
        risks.add(check.inOneLine().detail());
      }
      if ((warned.equals("pipelines") || warned.equals("members")) && takesGroups) {
        checks.add(new Check(check.name(), Result.BLOCKED, check.detail()));
      } else {
        checks.add(
            check.name().equals("replication") ? unlessAccepted(Risk.REPLICATION, check) : check);
      }
    }
    // One word accepts them all, so one refusal must name them all.
    if (!risks.isEmpty()) {
      checks.add(Preflight.risk(accepted, Risk.CLIENTS, String.join("; and ", risks)));
    }
    return checks;
  }

  private Check unlessAccepted(Risk risk, Check check) {
    return check.result() == Result.BLOCKED
        ? Preflight.risk(accepted, risk, check.detail())
        : check;
  }

  private Check connections() {
    List<Integer> silent =
        Inquiries.nodesOf(host, move).stream().filter(it -> !counts.containsKey(it)).toList();
    Stream<String> causes =
        counts.entrySet().stream()
            .flatMap(
                count ->
                    Stream.of(
                            count.getValue().getKafka().getConnection(),
                            count.getValue().getKafka().getCatalog(),
                            count.getKey() == host.directory().selfInfo().getId()
                                ? ""
                                : count.getValue().getKafka().getLogins())
                        .filter(it -> !it.isEmpty())
                        .map(it -> "node " + count.getKey() + ": " + it));
    Stream<String> unlike =
        host.directory().keepersOf(move.getTo()).stream()
            .flatMap(
                node ->
                    host.directory().selfInfo().getListenersList().stream()
                        .filter(it -> !Listeners.offers(node, it))
                        .map(
                            it ->
                                "node "
                                    + node.getId()
                                    + " lacks the listener "
                                    + Listeners.describe(it)));
    Check found =
        Check.of(
            "connections",
            Result.BLOCKED,
            Stream.concat(causes, unlike),
            "every node follows Kafka's metadata");
    return found.result() == Result.OK && !silent.isEmpty()
        ? new Check(found.name(), Result.WARNING, "nodes " + silent + " do not answer")
        : found;
  }

  /**
   * Groups leave Kafka only after the release, which is final. So what has come to stand against
   * them during the hold must be found before it.
   */
  static Reply verdictOnRelease(MovePlan plan) {
    return plan.checks().stream()
        .filter(it -> it.result() == Result.BLOCKED && !it.name().equals("other work"))
        .findFirst()
        .map(
            it ->
                Replies.of(
                    PASSING.contains(it.name()) ? Status.NOT_YET : Status.REFUSED,
                    it.inOneLine().detail()
                        + (it.name().equals("clients")
                            ? ""
                            : "; to release anyway, add --accept health")))
        .orElse(Replies.OK);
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

  private static Stream<String> splitTopics(Map<String, List<Survey.Item>> taken) {
    return taken.values().stream()
        .filter(it -> it.size() < it.getFirst().topic().getFirstLegsCount())
        .map(
            it ->
                "it takes only a part of %s, so kafkajs can drop messages to that; choose waves by --topics, not --share"
                    .formatted(it.getFirst().topic().getName()));
  }

  private MovePlan plan(
      Optional<String> conflict, List<Survey.Item> taken, int alreadyThere, Findings found) {
    var byTopic = new TreeMap<String, List<Survey.Item>>();
    taken.forEach(
        it -> byTopic.computeIfAbsent(it.topic().getName(), _ -> new ArrayList<>()).add(it));
    var fit = new KafkaFit(counts, found);
    ToLongFunction<Survey.Item> bytes = fit::bytesToCopy;
    Map<Integer, Long> byNode = fit.diskBytes(taken);
    long replicaBytes = byNode.values().stream().mapToLong(it -> it).sum();
    var room =
        new TargetRoom(
            move.getTo(), host.directory().keepersOf(move.getTo()), counts, replicaBytes);
    var checks = new ArrayList<Check>();
    checks.add(
        conflict
            .map(work -> new Check("other work", Result.BLOCKED, work))
            .orElse(new Check("other work", Result.OK, "none is in the way")));
    checks.addAll(weigh(found));
    checks.add(Check.of("wave", Result.WARNING, splitTopics(byTopic), "it takes whole topics"));
    if (isFronted()) {
      ofFronted().forEach(checks::add);
    } else if (new KafkaMove(move).isToBaton()) {
      checks.add(
          new Check(
              "clients",
              Result.WARNING,
              "Baton cannot see Kafka's clients. Each cut is an election of Kafka's, in which producers without idempotence can double or reorder records"));
    }
    if (new KafkaMove(move).isToBaton()) {
      checks.add(connections());
      checks.add(
          unlessAccepted(
              Risk.DISK,
              room.misfit(byNode)
                  .map(it -> new Check("disk", Result.BLOCKED, it))
                  .orElseGet(room::check)));
      checks.add(
          Check.of(
              "heap",
              Result.BLOCKED,
              Stream.concat(
                  fit.oversizedBatches(taken),
                  fit.oversizedCommits(Survey.of(catalog, host.routes()))),
              move.getTo() + " can hold the offsets and the batches"));
      checks.add(
          Check.of(
              "batches",
              Result.WARNING,
              KafkaFit.batchesOverMaximum(taken),
              "Baton takes batches as large as Kafka does"));
      checks.add(
          move.getHold()
              ? new Check(
                  "way back", Result.OK, "Kafka keeps its copies up to date until the release")
              : new Check(
                  "way back",
                  Result.WARNING,
                  "without --hold, Kafka deletes each topic that has moved whole, and it cannot go back"));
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
        shares,
        null);
  }
}
