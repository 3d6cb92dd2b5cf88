package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Operator.RecoverRequest;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.sim.check.LossesAreListed;
import dev.baton.sim.check.RecoveryKeepsWhatIsLeft;
import dev.baton.sim.fault.FaultBound;
import dev.baton.sim.fault.Storm;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Wires;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A run in which a cluster loses any number of its disks but one, maybe twice, and several
 * operators recover it at once while nodes fail. One or two of the lost disks may then turn up, and
 * be started again. In some runs the disks, perhaps all, are not emptied but overwritten with
 * backups, which the nodes must find out by themselves.
 */
final class DiskLoss {
  private final Scenario scenario;
  private final Realm realm;
  private final Dice dice;
  private final UncheckedClients clients;
  private final List<PartitionId> partitions;
  private final RecoveryKeepsWhatIsLeft check = new RecoveryKeepsWhatIsLeft();
  private final LossesAreListed lists = new LossesAreListed();
  private final boolean restores;
  private final Map<Machine, MemoryDisk> backups = new HashMap<>();
  private boolean writing = true;
  private boolean recovering;

  DiskLoss(Scenario scenario, Dice dice, boolean restores) {
    this.restores = restores;
    this.scenario = scenario;
    this.dice = dice;
    realm = scenario.realm();
    clients = new UncheckedClients(scenario, dice);
    partitions = scenario.clients().partitions();
  }

  void play() {
    realm.trace().count("run: lost disks are recovered");
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    realm.addWitness(check);
    clients.repeat(
        dice.spread(5, 200),
        () -> writing,
        via -> clients.write(via, dice.pick(partitions), this::acknowledged, _ -> {}));
    scenario.runFor(dice.spread(1, 3_000));
    if (dice.chance(0.3)) {
      scenario.startMove(OLD, NEW);
    }
    Map<Machine, MemoryDisk> lost = Map.of();
    for (int losses = dice.chance(0.3) ? 2 : 1; losses > 0; losses--) {
      if (restores) {
        backUp();
      }
      storm(dice.spread(1, 5_000));
      lost = loseDisks();
      recover();
    }
    if (dice.chance(0.6)) {
      // A cluster of which every disk turns up is a snapshot, and cannot know it.
      int most =
          lost.keySet().stream()
              .mapToInt(it -> realm.cluster(it.cluster()).size() - 1)
              .max()
              .orElse(0);
      lost.entrySet().stream()
          .limit(Math.min(dice.between(1, 2), most))
          .forEach(
              found -> {
                realm.trace().count("run: a lost disk turns up");
                found.getKey().restore(found.getValue());
                check.oldDiskReturned(found.getKey().id());
              });
      recover();
    }
    writing = false;
    demandThatAllIsWhole();
  }

  /** A node notes its folder's origin when it starts. */
  private void backUp() {
    realm.trace().count("run: disks go back to backups");
    for (Machine machine : realm.machines()) {
      if (!machine.drive().contents().keepsBirths()) {
        machine.kill();
        machine.drive().contents().keepBirths(MemoryDisk.Births.CREATION);
        machine.start();
      }
    }
    for (Machine machine : realm.machines()) {
      scenario.runFor(dice.spread(1, 1_000));
      backups.put(machine, machine.drive().backup().copyOfFiles());
    }
  }

  private Map<Machine, MemoryDisk> loseDisks() {
    var machines = new ArrayList<>(realm.cluster(dice.chance(0.7) ? OLD : NEW));
    Collections.shuffle(machines, dice);
    var lost = new LinkedHashMap<Machine, MemoryDisk>();
    int most = machines.size() - (restores ? 0 : 1);
    int count = dice.between(Math.min(2, most), most);
    upset(machines.subList(count, machines.size()));
    for (Machine machine : machines.subList(0, count)) {
      machine.powerOff();
      lost.put(machine, machine.drive().backup());
      if (restores) {
        machine.restore(requireNonNull(backups.get(machine)));
      } else {
        machine.wipe();
      }
      check.diskLost(machine.id());
    }
    return lost;
  }

  /** Survivors that are in step are the easy case, so they are put behind, deposed or crashed. */
  private void upset(List<Machine> survivors) {
    if (dice.chance(0.3)) {
      survivors.forEach(it -> it.drive().slowDown(dice.spread(5, 500)));
      scenario.runFor(dice.spread(1, 2_000));
    }
    if (dice.chance(0.4)) {
      Wires.Mend cut = realm.wires().cut(survivors, realm.allBut(survivors));
      scenario.runFor(dice.between(1, 3_000));
      if (dice.nextBoolean()) {
        cut.mend();
        scenario.runFor(dice.spread(1, 1_000));
      }
    }
    if (dice.chance(0.4)) {
      survivors.forEach(dice.nextBoolean() ? Machine::powerOff : Machine::kill);
    }
  }

  private void recover() {
    realm.heal();
    recovering = true;
    for (int operators = dice.between(1, 3); operators > 0; operators--) {
      clients.repeat(
          dice.spread(50, 1_000),
          () -> recovering,
          via -> {
            lists.roundBegan();
            via.operator()
                .recover(
                    new RecoverRequest(true, List.of()), this::count, _ -> lists.roundFailed());
          });
    }
    storm(dice.spread(1, 6_000));
    realm.heal();
    scenario.runFor(dice.spread(1, 2_000));
    recovering = false;
    scenario.recoverLostDisks(plan -> lists.listed(plan.partitions()));
  }

  private void acknowledged(PartitionId partition, long offset, ByteString payload) {
    check.acknowledged(partition, offset, payload);
    lists.acknowledged(UncheckedClients.nameOf(partition), offset, payload);
  }

  private void count(RecoveryPlan plan) {
    lists.roundEnded(plan);
    plan.partitions().stream()
        .filter(RecoveryPlan.Partition::recovered)
        .forEach(
            it ->
                realm
                    .trace()
                    .count("recovered amid faults: " + it.partition().replaceAll("[- ].*", "")));
  }

  private void storm(long durationMs) {
    var bound = new FaultBound(realm, dice.fork(), false);
    new Storm(realm, dice.fork(), bound, Disaster.SPARING_DISKS).rage(durationMs);
  }

  private void demandThatAllIsWhole() {
    partitions.forEach(partition -> clients.insistOnWrite(partition, this::acknowledged));
    new Recovery(scenario).demandThatAllVerifies();
    for (PartitionId partition : partitions) {
      Consumer<List<Batch>> expectation = check.expectation(partition);
      clients.insistOnWrite(partition, this::acknowledged);
      scenario.runFor(500);
      expectation.accept(clients.readFrom(partition, 0));
    }
    clients.demandThatLossesAreListed(lists, partitions);
  }
}
