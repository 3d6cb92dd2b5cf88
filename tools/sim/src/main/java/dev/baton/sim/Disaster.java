package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import dev.baton.sim.check.LossesAreListed;
import dev.baton.sim.fault.Fault;
import dev.baton.sim.fault.FaultBound;
import dev.baton.sim.fault.Storm;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Violation;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * A run in which a cluster is destroyed in mid-move, and several operators abandon it at once while
 * the survivors are broken too. Writes are lost on purpose, but each must be listed. No partition
 * may fork or stay down, and no member may hold a record that its log does not.
 */
final class Disaster {
  static final Set<Fault> SPARING_DISKS =
      EnumSet.complementOf(
          EnumSet.of(
              Fault.EMPTY_DISK,
              Fault.OLD_DISK,
              Fault.FLIPPED_BIT,
              Fault.BAD_JOURNAL,
              Fault.GARBLED_RECORD));

  private final Scenario scenario;
  private final Realm realm;
  private final Dice dice;
  private final UncheckedClients clients;
  private final List<PartitionId> partitions;
  private final LossesAreListed lists = new LossesAreListed();
  private boolean writing = true;
  private boolean abandoned;

  Disaster(Scenario scenario, Dice dice) {
    this.scenario = scenario;
    this.dice = dice;
    clients = new UncheckedClients(scenario, dice);
    realm = scenario.realm();
    partitions = scenario.clients().partitions();
  }

  void play() {
    realm.trace().count("run: a cluster is abandoned");
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    clients.repeat(
        dice.spread(5, 200),
        () -> writing,
        via -> clients.write(via, dice.pick(partitions), this::acknowledged, _ -> {}));
    scenario.runFor(dice.spread(1, 3_000));
    startMove();
    storm(dice.spread(100, 6_000));

    String lost = dice.nextBoolean() ? OLD : NEW;
    realm.retired(lost);
    for (int operators = dice.between(1, 3); operators > 0; operators--) {
      clients.repeat(dice.spread(50, 1_000), () -> !abandoned, via -> abandon(via, lost));
    }
    realm.heal();
    storm(dice.between(1, 16_000));
    realm.heal();
    realm.demand("abandoning ends", 2 * Scenario.STEP_LIMIT_MS, () -> abandoned ? null : "not yet");
    storm(dice.spread(1, 4_000));
    realm.heal();
    writing = false;
    demandThatAllIsWhole();
  }

  private void startMove() {
    var request =
        new MoveRequest(
            OLD,
            NEW,
            List.of(),
            List.of(),
            dice.spread(5, 1_000),
            dice.spread(1_000, 1_000_000),
            0,
            dice.chance(0.3),
            dice.chance(0.3),
            List.of(Operator.Risk.REPLICATION));
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
  }

  private void storm(long durationMs) {
    var bound = new FaultBound(realm, dice.fork(), false);
    new Storm(realm, dice.fork(), bound, SPARING_DISKS).rage(durationMs);
  }

  private void abandon(Incarnation via, String lost) {
    lists.roundBegan();
    via.operator()
        .abandon(
            scenario.abandonment(lost, true),
            losses -> {
              lists.roundEnded(losses);
              abandoned |= losses.abandoned();
            },
            refusal -> {
              lists.roundFailed();
              scenario.setClocksIfTold(refusal.getReason());
            });
  }

  private void acknowledged(PartitionId partition, long offset, ByteString payload) {
    lists.acknowledged(UncheckedClients.nameOf(partition), offset, payload);
  }

  private void demandThatAllIsWhole() {
    realm.demandAllServing(Scenario.STEP_LIMIT_MS);
    partitions.forEach(partition -> clients.insistOnWrite(partition, this::acknowledged));
    new Recovery(scenario).demandThatAllVerifies();
    clients.demandThatLossesAreListed(lists, partitions);
    // What is found wrong is repaired at once, so only the count shows it.
    if (realm.trace().counts().containsKey(Observer.Event.DIGEST_MISMATCH.name())) {
      throw new Violation("NoLostRecordReturns", "a sound disk held a record of the lost cluster");
    }
  }
}
