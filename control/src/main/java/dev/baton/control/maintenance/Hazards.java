package dev.baton.control.maintenance;

import dev.baton.control.inquiry.Census;
import dev.baton.control.inquiry.Census.Account;
import dev.baton.control.placement.Survey;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Holdings.Span;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link Census} shows against stopping some nodes. Silence counts against it. */
final class Hazards {
  private record Tally(String example, int partitions) {}

  private static final String UNCONFIRMED = "have no leader that answers";

  private final Host host;
  private final Census census;
  private final List<Integer> nodes;

  Hazards(Host host, Census census, List<Integer> nodes) {
    this.host = host;
    this.census = census;
    this.nodes = nodes;
  }

  void ofStopping(Consumer<List<String>> done) {
    gather(this::ofStopping, done);
  }

  /** A partition that is newer than the check may have no leader yet, and need not have one. */
  void ofRemoving(Predicate<PartitionId> checked, Consumer<List<String>> done) {
    gather(
        account ->
            namesAny(account.item().route())
                ? Optional.of("are still on nodes " + nodes)
                : Optional.of(UNCONFIRMED)
                    .filter(_ -> account.leader() == null && checked.test(account.item().id())),
        done);
  }

  /** Whether a partition that will go on without the nodes has yet to copy records from them. */
  boolean areRecordsAwaited() {
    return census.accounts().stream()
        .anyMatch(
            account ->
                account.leader() != null
                    && namesAny(account.item().route())
                    && keepsQuorum(account.item().route())
                    && needsRecords(account, account.leader()));
  }

  private void gather(Function<Account, Optional<String>> hazard, Consumer<List<String>> done) {
    var reasons = new ArrayList<String>();
    nodes.stream()
        .filter(node -> census.isRunning(node) && !census.hasAnswered(node) && !isRetired(node))
        .forEach(
            node ->
                reasons.add(
                    "node %d runs, but does not answer node %d".formatted(node, host.node())));
    Map<String, Tally> tallies = new LinkedHashMap<>();
    Slices.run(
        host.scheduler(),
        census.accounts().iterator(),
        account ->
            hazard
                .apply(account)
                .ifPresent(
                    predicate ->
                        tallies.merge(
                            predicate,
                            new Tally(account.item().name(), 1),
                            (first, _) -> new Tally(first.example(), first.partitions() + 1))),
        () -> {
          tallies.forEach(
              (predicate, it) ->
                  reasons.add(StopSurvey.describe(it.partitions(), it.example(), predicate)));
          if (reasons.isEmpty()) {
            done.accept(reasons);
          } else {
            host.scheduler().after(census.restMs(), () -> done.accept(reasons));
          }
        });
  }

  private Optional<String> ofStopping(Account account) {
    Survey.Item item = account.item();
    Route route = item.route();
    Copy leader = account.leader();
    if (leader == null) {
      // A node that has answered has said what it keeps. One that has not may keep anything.
      boolean concerned =
          namesAny(route)
              || nodes.stream().anyMatch(it -> !census.hasAnswered(it) && !isRetired(it));
      return Optional.of(UNCONFIRMED).filter(_ -> concerned);
    }
    if (!namesAny(route)) {
      return Optional.empty();
    }
    List<Integer> members = Routes.nodes(route.getLeg());
    if (members.stream().anyMatch(nodes::contains)) {
      List<Integer> staying = members.stream().filter(node -> !mayStop(node)).toList();
      long linked = staying.stream().filter(node -> linked(route).apply(node) != null).count();
      int inSync = TopicSetting.minInSyncReplicas(item.topic());
      if (!keepsQuorum(route) || (linked < inSync && inSync <= members.size())) {
        return Optional.of(
            "would take no writes without nodes %s, as nodes %s do not all reach each other"
                .formatted(nodes, staying.stream().sorted().toList()));
      }
      // The survey speaks of slow nodes, for which an upgrade waits only so long.
      List<Integer> lagging =
          staying.stream()
              .filter(node -> leader.getLaggingList().contains(node))
              .filter(node -> !host.directory().isSlow(node))
              .sorted()
              .toList();
      if (!Quorum.isReached(
          route.getLeg(), node -> lagging.contains(node) ? null : linked(route).apply(node))) {
        return Optional.of(
            "would take no writes without nodes %s until nodes %s have caught up"
                .formatted(nodes, lagging));
      }
    }
    return Optional.of("have records that only nodes %s hold".formatted(nodes))
        .filter(_ -> needsRecords(account, leader));
  }

  private boolean keepsQuorum(Route route) {
    return Quorum.isReached(route.getLeg(), linked(route));
  }

  /**
   * The nodes that stay, and have a link with the leader or with the member that will follow it.
   */
  private IntFunction<@Nullable Member> linked(Route route) {
    int hub =
        Stream.concat(Stream.of(route.getLeader()), Routes.nodes(route.getLeg()).stream())
            .filter(node -> !mayStop(node) && census.hasAnswered(node))
            .findFirst()
            .orElse(0);
    return node -> mayStop(node) ? null : census.linked(hub, node);
  }

  private boolean needsRecords(Account account, Copy leader) {
    Route route = account.item().route();
    IntFunction<@Nullable Member> linked = linked(route);
    List<Copy> staying =
        account.copies().stream()
            .filter(it -> Routes.keepsHistory(route, it.getNode()))
            .filter(it -> linked.apply(it.getNode()) != null)
            .toList();
    List<Copy> going =
        account.copies().stream().filter(it -> nodes.contains(it.getNode())).toList();
    boolean unknown =
        nodes.stream().anyMatch(it -> !census.hasAnswered(it) && Routes.keepsHistory(route, it));
    for (Span history : leader.getSpansList()) {
      var lacking = Lacking.of(history, account.copies()).unlessIn(staying);
      if (unknown ? !lacking.isEmpty() : lacking.isPartlyIn(going)) {
        return true;
      }
    }
    return false;
  }

  private boolean namesAny(Route route) {
    return nodes.stream().anyMatch(node -> Routes.names(route, node));
  }

  private boolean mayStop(int node) {
    return StopSurvey.mayStop(host.directory(), node, nodes);
  }

  private boolean isRetired(int node) {
    return Stream.ofNullable(host.directory().info(node))
        .anyMatch(info -> host.directory().isRetired(info.getCluster()));
  }
}
