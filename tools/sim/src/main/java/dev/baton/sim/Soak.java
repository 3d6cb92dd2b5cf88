package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static java.util.Objects.requireNonNull;

import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Member;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A move that holds its release through storms. Afterwards every partition must still have its
 * standbys, the status must come to say that going back is instant, and that must be true.
 */
final class Soak implements Witness {
  /** Longer than a status keeps its counts. */
  private static final long RECOUNT_MS = 1_500;

  private final Scenario scenario;
  private final Realm realm;
  private final Set<PartitionId> returning = new HashSet<>();

  /** A copy that has been damaged unnoticed is found out on the way back, and rightly replaced. */
  private final Set<PartitionId> damaged = new HashSet<>();

  Soak(Scenario scenario) {
    this.scenario = scenario;
    realm = scenario.realm();
  }

  void goOut(Dice dice) {
    realm.trace().count("run: a release is held");
    var request =
        new MoveRequest(
            OLD,
            NEW,
            List.of(),
            List.of(),
            dice.spread(5, 1_000),
            dice.spread(100_000, 10_000_000),
            0,
            dice.chance(0.3),
            true,
            List.of(Operator.Risk.REPLICATION));
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
  }

  void comeBack() {
    var recovery = new Recovery(scenario);
    // The status may not yet count a copy that is found damaged from here on.
    realm.addWitness(this);
    scenario.runFor(RECOUNT_MS);
    realm.demand(
        "all is held, and going back is instant",
        Scenario.STEP_LIMIT_MS,
        () -> {
          MoveStatus move = scenario.moveStatus().orElseThrow();
          return move.held() == move.total() && requireNonNull(move.wayBack()).bytesToCopy() == 0
              ? null
              : move;
        });
    returning.addAll(scenario.clients().partitions());
    scenario.order("move back", MoveAdmin.BACK);
    recovery.demandThatTheMoveEnds();
    realm.removeWitness(this);
  }

  @Override
  public void on(Member at, Event event, PartitionId partition) {
    if (!realm.machine(at.getNode()).cluster().equals(OLD)) {
      return;
    }
    switch (event) {
      case DAMAGE_FOUND, DIGEST_MISMATCH -> damaged.add(partition);
      case RELEASED -> returning.remove(partition);
      case HISTORY_COPIED ->
          Violation.unless(
              !returning.contains(partition) || damaged.contains(partition),
              this,
              () ->
                  "node %d copied history of %s on the way back"
                      .formatted(at.getNode(), partition));
      default -> {}
    }
  }
}
