package dev.baton.control.controller;

import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.AssignmentTrial;
import dev.baton.control.placement.AssignmentTrial.Verdict;
import dev.baton.control.placement.DiskReports;
import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.Reassignments;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Assignments;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Assignment;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges one request's reassignments, a topic at a time, and puts them in the catalog for the
 * controller. Each counts against the disks for those that follow it.
 */
public final class ReassignmentAdmin implements Reassignments {
  private static final Reply ONE_FACTOR =
      unfit(
          "a topic has one replication factor, so it changes only if one request can give every"
              + " partition that many nodes");

  private final Host host;
  private final CatalogCopy catalog;
  private final BiConsumer<List<Integer>, Consumer<DiskReports>> askForDisks;
  private final Map<String, AssignmentTrial> trials = new HashMap<>();

  public ReassignmentAdmin(
      Host host,
      CatalogCopy catalog,
      BiConsumer<List<Integer>, Consumer<DiskReports>> askForDisks) {
    this.host = host;
    this.catalog = catalog;
    this.askForDisks = askForDisks;
  }

  @Override
  public void reassign(
      Topic topic, Map<Integer, List<Integer>> asked, Consumer<Map<Integer, Reply>> done) {
    var items = new ArrayList<Survey.Item>();
    for (int index : new TreeMap<>(asked).keySet()) {
      var id = new PartitionId(topic.getNumber(), index);
      Route route = host.routes().get(id);
      items.add(
          new Survey.Item(
              id, topic, route != null ? route : Routes.first(id, topic.getFirstLegs(index))));
    }
    var ready = new Gather();
    items.stream()
        .map(item -> item.route().getLeg().getCluster())
        .distinct()
        .forEach(cluster -> withTrial(cluster, ready.part(_ -> {})));
    var change = new Change(topic, asked);
    ready.then(
        () ->
            Slices.run(host.scheduler(), items.iterator(), change::judge, () -> change.make(done)));
  }

  @Override
  public void complete(
      List<List<Integer>> asked, Consumer<List<List<Integer>>> done, Consumer<Reply> refused) {
    var placer = new Placer(MoveScope.home(catalog.content(), host.routes()), host.directory());
    var trial = new AssignmentTrial(host.directory(), placer);
    var verdicts = new ArrayList<Verdict>();
    Slices.run(
        host.scheduler(),
        asked.iterator(),
        named -> verdicts.add(trial.ofNew(named)),
        () ->
            verdicts.stream()
                .map(Verdict::objection)
                .filter(Objects::nonNull)
                .findFirst()
                .ifPresentOrElse(
                    objection -> refused.accept(unfit(objection)),
                    () -> done.accept(verdicts.stream().map(Verdict::nodes).toList())));
  }

  private static Reply unfit(String cause) {
    return Replies.refused(cause).toBuilder().setUnfitNodes(true).build();
  }

  private void withTrial(String cluster, Consumer<AssignmentTrial> action) {
    AssignmentTrial known = trials.get(cluster);
    if (known != null) {
      action.accept(known);
      return;
    }
    askForDisks.accept(
        host.directory().nodesOf(cluster).stream().map(NodeInfo::getId).toList(),
        reports -> {
          var placer = new Placer(cluster, host.directory(), reports, List.of());
          var trial = new AssignmentTrial(host.directory(), placer);
          trials.put(cluster, trial);
          placer.countAll(host, () -> action.accept(trial));
        });
  }

  /** What is asked of one topic. */
  private final class Change {
    private final Topic topic;
    private final Map<Integer, List<Integer>> asked;
    private final long cancels;
    private final Map<Integer, Assignment> accepted = new TreeMap<>();
    private final Map<Integer, Reply> outcomes = new TreeMap<>();
    private final Map<Integer, Integer> newFactors = new TreeMap<>();

    Change(Topic topic, Map<Integer, List<Integer>> asked) {
      this.topic = topic;
      this.asked = asked;
      cancels = asked.values().stream().filter(List::isEmpty).count();
    }

    void judge(Survey.Item item) {
      int index = item.id().index();
      List<Integer> members = Assignments.ordered(topic, index, item.route().getLeg());
      int factor =
          Math.min(
              topic.getReplicas() < 1 ? Placer.DEFAULT_REPLICAS : topic.getReplicas(),
              members.size());
      Assignment earlier = Assignments.underWay(topic, index);
      Assignment.Builder next =
          earlier != null
              ? earlier.toBuilder().clearNodes().clearState()
              : Assignment.newBuilder().addAllFormerNodes(members).setFormerReplicas(factor);
      List<Integer> named = asked.getOrDefault(index, List.of());
      boolean isCancel = named.isEmpty();
      if (isCancel) {
        named = afterCancel(next.build(), earlier, Math.max(factor, topic.getReplicas()));
      }
      // A tool's rollback file names the former nodes, and is listed as a cancel is.
      if (isCancel
          || (earlier != null && Assignments.areSame(named, Assignments.origin(earlier)))) {
        next.setState(Assignment.State.REVERTING);
      }
      Verdict verdict =
          isCancel ? wayBack(named, next.getFormerNodesList(), members) : verdictOn(item, named);
      if (verdict.objection() != null) {
        outcomes.put(index, unfit(verdict.objection()));
        return;
      }
      next.addAllNodes(verdict.nodes()).setSinceMs(host.scheduler().wallClockMs());
      accepted.put(index, next.build());
      if (named.size() != Math.max(factor, topic.getReplicas())) {
        newFactors.put(index, named.size());
      }
    }

    /** The former factor returns only if all partitions do, as a topic has one. */
    private List<Integer> afterCancel(Assignment next, @Nullable Assignment cancelled, int factor) {
      List<Integer> former = next.getFormerNodesList();
      return cancelled == null || cancels == topic.getFirstLegsCount()
          ? Assignments.origin(next)
          : Stream.concat(former.stream(), cancelled.getNodesList().stream())
              .distinct()
              .limit(factor)
              .toList();
    }

    /** No node's state stands against a cancel: the controller does without one that is unfit. */
    private Verdict wayBack(List<Integer> named, List<Integer> former, List<Integer> members) {
      List<Integer> nodes =
          Stream.of(named, former, members)
              .flatMap(List::stream)
              .distinct()
              .limit(Math.max(named.size(), Math.min(Placer.DEFAULT_REPLICAS, members.size())))
              .toList();
      String objection = nodes.size() < members.size() ? objectionToSoFew(nodes) : null;
      return objection == null ? new Verdict(nodes, null) : Verdict.refusal(objection);
    }

    private Verdict verdictOn(Survey.Item item, List<Integer> named) {
      AssignmentTrial trial =
          Objects.requireNonNull(trials.get(item.route().getLeg().getCluster()));
      Verdict verdict = trial.of(item, named);
      if (verdict.objection() != null
          || Assignments.areSame(verdict.nodes(), Routes.nodes(item.route().getLeg()))) {
        return verdict;
      }
      String objection = objectionToNewSeats(item, verdict.nodes());
      return objection == null ? verdict : Verdict.refusal(objection);
    }

    private @Nullable String objectionToNewSeats(Survey.Item item, List<Integer> nodes) {
      Move move = catalog.content().move();
      var scope = new MoveScope(move);
      boolean moving =
          scope.isOnSource(item)
              ? scope.selects(item) && move.getState() != Move.State.CANCELLED
              : Routes.hasHistoryOn(item.route(), move.getFrom());
      if (moving) {
        return "the partition is part of the move from %s to %s, and gets its nodes from that"
            .formatted(move.getFrom(), move.getTo());
      }
      return objectionToSoFew(nodes);
    }

    private @Nullable String objectionToSoFew(List<Integer> nodes) {
      int inSync = TopicSetting.minInSyncReplicas(topic);
      return nodes.size() < inSync ? "the topic's min.insync.replicas is " + inSync : null;
    }

    void make(Consumer<Map<Integer, Reply>> done) {
      var assign = CatalogChange.Assign.newBuilder().setTopic(topic.getNumber());
      List<Integer> factors = newFactors.values().stream().distinct().toList();
      if (newFactors.size() == topic.getFirstLegsCount() && factors.size() == 1) {
        assign.setReplicas(factors.getFirst());
      } else {
        for (int index : newFactors.keySet()) {
          accepted.remove(index);
          outcomes.put(index, ONE_FACTOR);
        }
      }
      if (accepted.isEmpty()) {
        done.accept(outcomes);
        return;
      }
      catalog.changeWhile(
          this::isTopicAsJudged,
          CatalogChange.newBuilder().setAssign(assign.putAllAssignments(accepted)),
          reply -> {
            accepted.keySet().forEach(index -> outcomes.put(index, reply));
            done.accept(outcomes);
          });
    }

    private boolean isTopicAsJudged() {
      Topic now = catalog.topic(topic.getNumber());
      return now != null
          && now.getReplicas() == topic.getReplicas()
          && now.getFirstLegsCount() == topic.getFirstLegsCount()
          && TopicSetting.minInSyncReplicas(now) == TopicSetting.minInSyncReplicas(topic);
    }
  }
}
