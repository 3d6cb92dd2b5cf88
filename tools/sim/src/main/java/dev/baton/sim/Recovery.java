package dev.baton.sim;

import dev.baton.core.api.Inspection;
import dev.baton.core.api.Maintenance;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.sim.client.Clients;
import dev.baton.sim.client.Committer;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.client.NodeAdmin;
import dev.baton.sim.client.Producer;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Trace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The liveness half of a run: what a healed realm must achieve, each part in bounded time. */
final class Recovery {
  private final Scenario scenario;
  private final Realm realm;
  private final Clients clients;

  Recovery(Scenario scenario) {
    this.scenario = scenario;
    realm = scenario.realm();
    clients = scenario.clients();
  }

  void demand(List<Producer> producers, List<Committer> committers) {
    realm.demandAllServing(Scenario.STEP_LIMIT_MS);
    scenario.drain(producers);
    demand("every request is answered", () -> firstOf(scenario.checks().answers.owed()));
    demand("every node has the catalog", this::laggingCatalog);
    demandThatMaintenanceEnds();
    scenario.insist("list topics", new TopicAdmin(clients)::list, Replies::isOk);
    clients.partitions().forEach(partition -> scenario.write(partition, 1));
    demandThatTheMoveEnds();
    demand("status is clean", this::problem);
    demand("all are in sync and ready", () -> InSyncSets.flaw(realm, clients.partitions()));
    demandDeliveries();
    clients.partitions().forEach(this::readBackFromEveryMember);
    demandThatAllVerifies();
    for (Committer committer : committers) {
      if (clients.partitions().contains(committer.partition())) {
        scenario.insist("fetch a commit", committer::fetch, Committer.Result::isOk);
        scenario.insist("commit", committer::commit, Committer.Result::isOk);
      }
    }
  }

  /** The part of that which needs no records of the simulator's own. */
  void demandHealth() {
    realm.demandAllServing(Scenario.STEP_LIMIT_MS);
    demand("every request is answered", () -> firstOf(scenario.checks().answers.owed()));
    demand("every node has the catalog", this::laggingCatalog);
    demandThatMaintenanceEnds();
    demandThatTheMoveEnds();
    demand("status is clean", this::problem);
  }

  /** Whether every partition is renewed and released by now. No time passes. */
  boolean isComplete() {
    List<Incarnation> servers = realm.serving();
    return !servers.isEmpty() && servers.stream().allMatch(this::hasOnlySettledRoutes);
  }

  private boolean hasOnlySettledRoutes(Incarnation server) {
    List<PartitionId> partitions = partitionsKnownTo(server);
    Stream.of(Layout.OLD, Layout.NEW)
        .filter(cluster -> !realm.cluster(cluster).isEmpty() && !realm.isRetired(cluster))
        .forEach(cluster -> partitions.add(PartitionId.control(cluster)));
    return partitions.stream()
        .map(server.broker()::route)
        .allMatch(route -> route != null && isSettled(route));
  }

  /** The clients leave out a topic that someone has tried in vain to delete, but it has seats. */
  private static List<PartitionId> partitionsKnownTo(Incarnation server) {
    List<PartitionId> partitions = internalPartitions();
    for (Topic topic : server.broker().catalog().topics()) {
      for (int index = 0; index < topic.getFirstLegsCount(); index++) {
        partitions.add(new PartitionId(topic.getNumber(), index));
      }
    }
    return partitions;
  }

  /** Nodes that are leaving must get to the end of it, and those that are drained come back. */
  private void demandThatMaintenanceEnds() {
    var admin = new NodeAdmin(clients);
    scenario.<Reply>insist(
        "cancel the upgrade",
        (via, next) -> admin.order(via, "cancel upgrade", Maintenance::cancelUpgrade, next),
        Replies::isOk);
    demand(
        "every node is in service or removed",
        () -> {
          Incarnation server = scenario.anyServer();
          return server.status().clusters().stream()
              .filter(cluster -> !cluster.retired())
              .flatMap(cluster -> nextToEnd(server, cluster).stream())
              .findFirst()
              .map(node -> node + " after " + endDuty(admin, server, node))
              .orElse(null);
        });
  }

  private Optional<RealmStatus.NodeStatus> nextToEnd(
      Incarnation server, RealmStatus.ClusterStatus cluster) {
    boolean cramped = isCramped(server, cluster);
    return cluster.nodes().stream()
        .filter(node -> !node.duty().isEmpty())
        .min(Comparator.comparing(node -> cramped && !node.duty().startsWith("drain")));
  }

  /** Whether a leaving node has a seat, or a planned one, that only a drained node could take. */
  private boolean isCramped(Incarnation server, RealmStatus.ClusterStatus cluster) {
    List<Integer> leaving =
        cluster.nodes().stream()
            .filter(node -> node.duty().equals("leaving"))
            .map(RealmStatus.NodeStatus::id)
            .toList();
    List<PartitionId> partitions = partitionsKnownTo(server);
    partitions.add(PartitionId.control(cluster.name()));
    return partitions.stream()
        .anyMatch(
            partition -> {
              Route route = scenario.route(partition);
              List<Integer> members = Routes.nodes(route.getLeg());
              boolean holdsSeat =
                  !Collections.disjoint(members, leaving)
                      || !Collections.disjoint(route.getPlanned().getNodesList(), leaving);
              // A drained node that is only planned takes no seat, so the leg's members count.
              return holdsSeat && needsADrainedNode(partition, members, cluster);
            });
  }

  /** Drained members keep their seats if they are a minority, and the spread stays the evenest. */
  private boolean needsADrainedNode(
      PartitionId partition, List<Integer> members, RealmStatus.ClusterStatus cluster) {
    List<RealmStatus.NodeStatus> staying =
        cluster.nodes().stream()
            .filter(node -> node.duty().isEmpty() || node.duty().startsWith("drain"))
            .toList();
    List<RealmStatus.NodeStatus> fit =
        staying.stream()
            .filter(node -> node.duty().isEmpty() || members.contains(node.id()))
            .toList();
    int seats = Math.min(replicas(partition, staying.size()), staying.size());
    int perZone = 1;
    while (capacity(staying, perZone) < seats) {
      perZone++;
    }
    var serving = fit.stream().filter(node -> node.duty().isEmpty()).toList();
    return capacity(serving, perZone) <= seats / 2 || capacity(fit, perZone) < seats;
  }

  private int replicas(PartitionId partition, int nodes) {
    if (partition.isControl() || partition.equals(PartitionId.CATALOG)) {
      return nodes >= 5 ? 5 : 3;
    }
    Topic topic = scenario.anyServer().broker().catalog().topic(partition.topic());
    return Math.max(3, topic == null ? 0 : topic.getReplicas());
  }

  private static long capacity(List<RealmStatus.NodeStatus> nodes, int perZone) {
    return nodes.stream()
        .collect(Collectors.groupingBy(RealmStatus.NodeStatus::zone, Collectors.counting()))
        .values()
        .stream()
        .mapToLong(inZone -> Math.min(inZone, perZone))
        .sum();
  }

  private Optional<Reply> endDuty(
      NodeAdmin admin, Incarnation server, RealmStatus.NodeStatus node) {
    NodeAdmin.Command undrain = (core, done) -> core.undrain(List.of(node.id()), done);
    return scenario.<Reply>ask(
        server,
        (via, next) -> {
          if (node.duty().startsWith("drain")) {
            admin.order(via, "undrain", undrain, next);
          } else {
            admin.decommission(via, node.id(), next);
          }
        });
  }

  void demandThatAllVerifies() {
    demand("every replica verifies", this::flawedPartition);
  }

  void demandThatTheMoveEnds() {
    demand("the move ends", this::unfinishedMove);
  }

  /** All that was due at the start, by the leader's clock and most members', must be in the log. */
  void demandDeliveries() {
    long startMs = realm.timeline().nowMs();
    for (PartitionId partition : clients.partitions()) {
      demand(
          "due messages are delivered",
          () -> {
            long waitedMs = realm.timeline().nowMs() - startMs;
            long byMs = passedMs(partition) - waitedMs;
            return firstOf(scenario.checks().schedule.owed(partition, byMs));
          });
    }
  }

  private long passedMs(PartitionId partition) {
    long[] timesMs =
        Routes.nodes(scenario.route(partition).getLeg()).stream()
            .mapToLong(node -> realm.machine(node).wallClockMs())
            .sorted()
            .toArray();
    return Math.min(scenario.leader(partition).wallClockMs(), timesMs[(timesMs.length - 1) / 2]);
  }

  private void demand(String goal, Supplier<@Nullable Object> obstacle) {
    realm.demand(goal, Scenario.STEP_LIMIT_MS, obstacle);
  }

  /** A later change would hide a node that its relay has forgotten, so this comes first. */
  private @Nullable Object laggingCatalog() {
    Comparator<Incarnation> byVersion =
        Comparator.comparingLong(it -> it.broker().catalog().version());
    List<Incarnation> servers = realm.serving().stream().sorted(byVersion).toList();
    return servers.isEmpty() || byVersion.compare(servers.getFirst(), servers.getLast()) == 0
        ? null
        : servers.getFirst() + " is behind " + servers.getLast();
  }

  private @Nullable Object unfinishedMove() {
    Incarnation server = scenario.anyServer();
    Optional<Optional<MoveStatus>> answer =
        scenario.ask(
            server,
            (via, next) ->
                via.ask(
                    "move status", (it, done) -> it.operator().moveStatus(done), _ -> {}, next));
    if (answer.isEmpty()) {
      return server + " gave no move status";
    }
    MoveStatus move = answer.orElseThrow().orElse(null);
    if (move == null) {
      return null;
    }
    if (move.state().equals("paused")) {
      var admin = new MoveAdmin(clients);
      scenario.<Reply>ask(
          server, (via, next) -> admin.order(via, "resume move", Operator::resumeMove, next));
      return move;
    }
    if (move.stuck().stream().anyMatch(it -> it.remedy().contains("--accept replication"))) {
      MoveStatus.Terms terms = move.terms();
      var again =
          new Operator.MoveRequest(
              move.from(),
              move.to(),
              terms.topics(),
              Objects.requireNonNull(terms.exclude()),
              0,
              0,
              terms.percent(),
              terms.copyFirst(),
              terms.hold(),
              List.of(Operator.Risk.REPLICATION));
      MoveAdmin.Command accept = (operator, done) -> operator.startMove(again, done);
      scenario.<Reply>ask(
          server, (via, next) -> new MoveAdmin(clients).order(via, "start move", accept, next));
      return move;
    }
    int unstarted = move.state().equals("cancelled") ? move.planned() : 0;
    int held = move.terms().hold() ? move.held() : 0;
    boolean releasing =
        !move.terms().hold() && Objects.requireNonNull(move.wayBack()).heldPartitions() > 0;
    return move.confirmed()
            && move.unsettled() == 0
            && !releasing
            && move.released() + held + unstarted == move.total()
        ? null
        : move;
  }

  /** An inspection has what it finds damaged repaired, so a later one must find nothing. */
  private @Nullable Object flawedPartition() {
    List<Inspection.Partition> found = scenario.inspect(Inspection.Depth.ALL).orElse(null);
    // The clients leave out a topic that someone has tried in vain to delete.
    if (found == null || found.size() < clients.partitions().size()) {
      return "the inspection gave " + found;
    }
    found.forEach(partition -> realm.trace().count("inspection: " + partition.verdict()));
    return firstOf(found.stream().filter(it -> it.verdict() != Inspection.Verdict.INTACT).toList());
  }

  /** Believes a clean status only if every node's routes bear it out. */
  private @Nullable Object problem() {
    for (Incarnation server : realm.serving()) {
      RealmStatus status = server.status();
      if (status.unavailable() > 0 || status.degraded() > onSmallClusters(status)) {
        return "%s has %d unavailable and %d degraded, such as %s"
            .formatted(server, status.unavailable(), status.degraded(), firstOf(status.problems()));
      }
      for (RealmStatus.ClusterStatus cluster : status.clusters()) {
        if (cluster.retired() != realm.isRetired(cluster.name())) {
          return "%s and the nodes of %s disagree on its retirement"
              .formatted(server, cluster.name());
        }
      }
      for (PartitionId partition : realmPartitions()) {
        Route route = server.broker().route(partition);
        if (route == null || !isSettled(route)) {
          return "%s reports nothing amiss, but has %s as {%s}"
              .formatted(server, partition, route == null ? "" : Trace.text(route));
        }
      }
    }
    return null;
  }

  /**
   * The partitions that are rightly called degraded, as they are on every node of a small cluster.
   */
  private static long onSmallClusters(RealmStatus status) {
    long count = 0;
    for (var cluster : status.clusters()) {
      long nodes = cluster.nodes().stream().filter(it -> it.duty().isEmpty()).count();
      count +=
          status.problems().stream()
              .filter(it -> it.remedy().equals("add nodes to " + cluster.name()))
              .filter(it -> replicasIn(it) >= nodes)
              .count();
    }
    return count;
  }

  /** As in "it has 2 of the 3 replicas that its topic needs". */
  private static int replicasIn(RealmStatus.Problem problem) {
    return Integer.parseInt(problem.cause().replaceFirst("it has (\\d+) of .*", "$1"));
  }

  private List<PartitionId> realmPartitions() {
    return Stream.concat(clients.partitions().stream(), internalPartitions().stream()).toList();
  }

  private static List<PartitionId> internalPartitions() {
    var partitions = new ArrayList<>(List.of(PartitionId.CATALOG));
    for (int shard = 0; shard < PartitionId.GROUP_SHARDS; shard++) {
      partitions.add(new PartitionId(PartitionId.GROUPS_TOPIC, shard));
    }
    return partitions;
  }

  private boolean isSettled(Route route) {
    List<Member> running = realm.serving().stream().map(Incarnation::member).toList();
    return route.getOpen()
        && !route.getUnreleased()
        && !route.hasPlanned()
        && running.containsAll(route.getLeg().getMembersList());
  }

  private void readBackFromEveryMember(PartitionId partition) {
    int members = scenario.route(partition).getLeg().getMembersCount();
    for (int seat = 0; seat < members; seat++) {
      int rank = seat;
      scenario.readAll(partition, () -> memberAt(partition, rank));
    }
  }

  /** Looked up afresh for each read, as a repair that is under way may still change the members. */
  private Incarnation memberAt(PartitionId partition, int rank) {
    List<Member> members = scenario.route(partition).getLeg().getMembersList();
    Machine machine = realm.machine(members.get(rank % members.size()).getNode());
    scenario.runUntil("a member serves", () -> realm.serving().contains(machine.process()));
    return Objects.requireNonNull(machine.process());
  }

  private static @Nullable Object firstOf(List<?> list) {
    return list.isEmpty() ? null : list.getFirst();
  }
}
