package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;

import dev.baton.core.api.Maintenance.StopCheck;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.PartitionStatus;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.NodeAdmin;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Machine;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The common steps of histories in which an operator works on nodes. */
abstract class MaintenanceStories extends Stories {
  /** Repeats the command until it is accepted or refused. */
  Reply order(NodeAdmin.Command command) {
    var admin = new NodeAdmin(scenario.clients());
    return scenario.<Reply>insist(
        "a verdict",
        (via, next) -> admin.order(via, "maintenance", command, next),
        reply -> Replies.isOk(reply) || reply.getStatus() == Status.REFUSED);
  }

  void drain(Machine... machines) {
    order((core, done) -> core.drain(ids(machines), done));
  }

  List<String> reasonsNotToStop(Machine... machines) {
    return scenario
        .<Optional<StopCheck>>insist(
            "a check",
            (via, next) ->
                via.ask(
                    "safe to stop?",
                    (server, done) ->
                        server
                            .maintenance()
                            .checkStop(
                                ids(machines),
                                check -> done.accept(Optional.of(check)),
                                _ -> done.accept(Optional.empty())),
                    _ -> {},
                    next),
            Optional::isPresent)
        .orElseThrow()
        .reasons();
  }

  void awaitSafeToStop(Machine... machines) {
    scenario.runUntil("it is safe to stop", () -> reasonsNotToStop(machines).isEmpty());
  }

  /** Every partition is on the target, which copies a byte a second and then has no room. */
  void moveWithoutHistory() {
    var slowly = new MoveRequest(OLD, NEW, List.of(), 0, 1);
    scenario.order("start move", (operator, done) -> operator.startMove(slowly, done));
    scenario.runUntil(
        "all have left",
        () ->
            scenario.clients().partitions().stream()
                .map(scenario::route)
                .allMatch(it -> it.getOpen() && it.getLeg().getCluster().equals(NEW)));
    scenario.runFor(5_000);
    realm.cluster(NEW).forEach(this::forbidCopies);
    scenario.runFor(1_000);
  }

  /** A node whose disk is low takes writes, but copies no history. */
  void forbidCopies(Machine machine) {
    machine.process().reportDiskSpace(230_000_000, 1_000_000_000);
  }

  void allowCopies(Machine machine) {
    machine.process().reportDiskSpace(900_000_000, 1_000_000_000);
  }

  void writeSteadily(Producer producer) {
    producer.produce(1);
    realm.timeline().afterMs(100, () -> writeSteadily(producer));
  }

  void keepWorking(Machine machine, LongSupplier turnMs, long restMs) {
    machine.work(
        turnMs.getAsLong(),
        () -> realm.timeline().afterMs(restMs, () -> keepWorking(machine, turnMs, restMs)));
  }

  void requireInSync(int replicas) {
    configure(TopicSetting.MIN_INSYNC_REPLICAS, replicas);
  }

  List<PartitionStatus> partitions() {
    return realm.serving().getLast().partitions();
  }

  long leadsOf(Machine machine) {
    return partitions().stream().filter(each -> each.leader() == machine.id()).count();
  }

  long seatsOf(Machine machine) {
    return partitions().stream().filter(each -> each.members().contains(machine.id())).count();
  }

  static List<Integer> ids(Machine... machines) {
    return Stream.of(machines).map(Machine::id).toList();
  }
}
