package dev.baton.sim.client;

import dev.baton.core.api.Maintenance;
import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An operator who drains, stops, removes and upgrades nodes, whatever else is going on. */
public final class NodeAdmin {
  /** One command to a node's {@link Maintenance}. */
  public interface Command extends BiConsumer<Maintenance, Consumer<Reply>> {}

  private static final int STEP_TIMEOUT_MS = 5_000;

  private final Realm realm;
  private final Dice dice;
  private final List<Incarnation> stopping = new ArrayList<>();
  private @Nullable Machine leaving;

  public NodeAdmin(Clients clients) {
    realm = clients.realm();
    dice = clients.dice();
  }

  public void order(
      Connection through, String name, Command command, Consumer<Optional<Reply>> next) {
    through.<Reply>ask(
        name,
        (server, done) -> command.accept(server.maintenance(), done),
        reply -> {
          if (Replies.isOk(reply)) {
            realm.trace().count("operator: " + name);
          }
        },
        next);
  }

  /** Takes "yes" at its word: the node is destroyed at once. */
  public void decommission(Connection through, int node, Consumer<Optional<Reply>> next) {
    order(
        through,
        "decommission",
        (core, done) ->
            core.decommission(
                List.of(node),
                reply -> {
                  if (Replies.isOk(reply)) {
                    realm.removed(node);
                  }
                  done.accept(reply);
                }),
        next);
  }

  String choose(Dice own) {
    Machine machine = own.pick(realm.machines());
    return switch (own.nextInt(8)) {
      case 0, 1 -> "drain " + machine;
      case 2, 3 -> "undrain " + machine;
      case 4 -> "terminate " + machine;
      default -> {
        if (leaving == null || own.chance(0.2)) {
          leaving = machine;
        }
        yield "decommission " + leaving;
      }
    };
  }

  void perform(Step step, Connection through, Consumer<Optional<Reply>> next) {
    int node = Integer.parseInt(step.word(1).substring(1));
    List<Integer> nodes = List.of(node);
    switch (step.word(0)) {
      case "drain" -> order(through, "drain", (core, done) -> core.drain(nodes, done), next);
      case "undrain" -> order(through, "undrain", (core, done) -> core.undrain(nodes, done), next);
      case "terminate" -> {
        realm.named(step.word(1)).ifPresent(this::terminate);
        next.accept(Optional.empty());
      }
      case "decommission" -> decommission(through, node, next);
      default -> throw new IllegalArgumentException("no such action: " + step.action());
    }
  }

  /** One turn of an upgrade's driver, which starts it if need be. */
  void driveUpgrade(Connection through, String cluster, Consumer<Optional<Reply>> next) {
    var request = new UpgradeRequest("driver", cluster, "", dice.nextBoolean(), STEP_TIMEOUT_MS);
    if (dice.chance(0.2)) {
      order(through, "start upgrade", (core, done) -> core.startUpgrade(request, done), next);
      return;
    }
    order(
        through,
        "advance upgrade",
        (core, done) ->
            core.advanceUpgrade(
                request.driver(),
                false,
                status -> {
                  realm.timeline().afterMicros(0, () -> restart(status));
                  done.accept(Replies.OK);
                },
                done),
        next);
  }

  /** Ends the processes that were asked to stop, as their supervisors would. */
  void finish() {
    List.copyOf(stopping).forEach(this::bounce);
  }

  private void restart(UpgradeStatus status) {
    for (Machine machine : realm.machines()) {
      if (status.restart().stream().anyMatch(node -> node.id() == machine.id())) {
        realm.trace().count("operator: restart in an upgrade");
        machine.kill();
        machine.start();
      }
    }
  }

  private void terminate(Machine machine) {
    Incarnation process = machine.process();
    if (process != null) {
      realm.trace().count("operator: SIGTERM");
      stopping.add(process);
      Runnable exit = () -> realm.timeline().afterMicros(0, () -> bounce(process));
      process.run(() -> process.maintenance().prepareToStop(() -> process.leave(exit)));
    }
  }

  private void bounce(Incarnation process) {
    if (stopping.remove(process) && process.isAlive()) {
      process.machine().kill();
      process.machine().start();
    }
  }
}
