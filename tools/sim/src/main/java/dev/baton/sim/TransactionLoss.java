package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Losses;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Reply;
import dev.baton.sim.check.transaction.LossesRevealNothing;
import dev.baton.sim.check.transaction.SentRecord;
import dev.baton.sim.kafka.TransactionalWorkload;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.storage.simulated.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Transactional applications run on while a realm loses most of its disks or a cluster, and an
 * operator has it go on. Transactions may be torn, but see {@link LossesRevealNothing}.
 */
final class TransactionLoss {
  private static final long LONGEST_DELAY_MS = 6_000;
  private static final long LOST_AFTER_MS = 11_000;

  final KafkaScenario kafka;
  private final Scenario scenario;
  private final Realm realm;
  private final Dice dice;
  final LossesRevealNothing checks;

  TransactionLoss(Scenario scenario, Dice dice) {
    this.scenario = scenario;
    this.dice = dice;
    realm = scenario.realm();
    kafka = new KafkaScenario(scenario, dice.fork());
    checks = kafka.clients().checks().allowLosses();
    scenario.checks().witnesses().forEach(realm::removeWitness);
  }

  void play() {
    realm.trace().count("run: transactions meet a loss");
    kafka.createTopic("a", dice.between(1, 3), Map.of());
    kafka.createTopic(
        "b",
        1,
        Map.of("cleanup.policy", "compact", "segment.ms", "200", "min.cleanable.dirty.ratio", "0"));
    var workload = new TransactionalWorkload(kafka.clients());
    workload.start();
    scenario.runFor(dice.spread(500, 4_000));
    if (dice.chance(0.3)) {
      scenario.startMove(OLD, NEW);
      scenario.runFor(dice.spread(100, 4_000));
      abandon(dice.nextBoolean() ? OLD : NEW);
    } else {
      loseDisks();
      scenario.recoverLostDisks();
    }
    checks.recovered();
    scenario.runFor(dice.between(1_000, 6_000));
    workload.stop();
    scenario.runFor(dice.spread(1, 2_000));
    workload.killAll();

    workload.forEachInput(kafka::stableOffset);
    scenario.clients().partitions().forEach(this::awaitStableEnd);
    scenario.runFor(LONGEST_DELAY_MS);
    scenario.clients().partitions().forEach(this::readAll);
    new Recovery(scenario).demandThatAllVerifies();
  }

  /** Backups are of different moments, and one node keeps a journal, so a catalog is left. */
  private void loseDisks() {
    var backups = new LinkedHashMap<Machine, MemoryDisk>();
    for (Machine machine : realm.cluster(OLD)) {
      backups.put(machine, machine.drive().backup());
      scenario.runFor(dice.spread(1, 1_500));
    }
    Machine spared = dice.pick(realm.cluster(OLD));
    realm.cluster(OLD).forEach(this::flush);
    scenario.runFor(dice.spread(1, 500));
    backups.forEach(
        (machine, backup) -> {
          if (machine.equals(spared) || dice.chance(0.3)) {
            restore(machine, backup);
          } else if (dice.nextBoolean()) {
            machine.wipe();
          } else {
            loseJournal(machine);
          }
        });
    realm.heal();
    scenario.runFor(dice.spread(100, 3_000));
  }

  void flush(Machine machine) {
    Incarnation server = requireNonNull(machine.process());
    server.run(() -> server.store().flush(() -> {}));
  }

  void restore(Machine machine, MemoryDisk backup) {
    try {
      backup.openOrCreate("restored").close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    machine.restore(backup);
  }

  void loseJournal(Machine machine) {
    machine.kill();
    machine.drive().damageJournal();
  }

  /** Destroys a cluster and does without it. Gives all that was listed. */
  List<Losses.Loss> abandon(String lost) {
    realm.cluster(lost).forEach(Machine::powerOff);
    realm.retired(lost);
    scenario.runFor(LOST_AFTER_MS);
    var rounds = new ArrayList<Losses>();
    realm.demand(
        "abandoning ends",
        2 * Scenario.STEP_LIMIT_MS,
        () -> {
          Machine survivor =
              Collections.max(
                  realm.allBut(realm.cluster(lost)),
                  Comparator.comparing(TransactionLoss::knowsTopics));
          Incarnation server = requireNonNull(survivor.process());
          server.run(
              () ->
                  server
                      .operator()
                      .abandon(scenario.abandonment(lost, true), rounds::add, _ -> {}));
          scenario.runFor(2_000);
          return rounds.stream().anyMatch(Losses::abandoned) ? null : rounds;
        });
    return rounds.stream().flatMap(it -> it.partitions().stream()).toList();
  }

  private static boolean knowsTopics(Machine machine) {
    return !requireNonNull(machine.process()).broker().catalog().topics().isEmpty();
  }

  /** What a {@code read_committed} reader gets, once nothing is open. */
  List<SentRecord> readAll(PartitionId id) {
    var partition = new TopicPartition(scenario.clients().topicName(id), id.index());
    long end = awaitStableEnd(id);
    List<SentRecord> got = kafka.readUpTo(() -> end, partition, scenario.leader(id).id());
    if (partition.topic().equals("a")) {
      checks.readAll(partition, got);
    }
    return got;
  }

  private long awaitStableEnd(PartitionId partition) {
    return scenario
        .<Reply>insist(
            "no transaction stays open in " + partition,
            (via, next) ->
                via.ask(
                    "barrier",
                    (server, done) -> server.broker().call(partition, Requests.BARRIER, done),
                    _ -> {},
                    next),
            it -> Replies.isOk(it) && !it.hasStableOffset())
        .getOffset();
  }
}
