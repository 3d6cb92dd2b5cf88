package dev.baton.sim;

import dev.baton.core.api.Maintenance.StopCheck;
import dev.baton.core.api.PartitionStatus;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.NodeAdmin;
import dev.baton.sim.world.Machine;
import java.util.List;
import java.util.Optional;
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
