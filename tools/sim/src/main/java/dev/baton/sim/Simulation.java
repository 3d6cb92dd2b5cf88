package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Reply;
import dev.baton.core.service.ProducerLimits;
import dev.baton.sim.adoption.AdoptionRun;
import dev.baton.sim.client.Committer;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.client.Workload;
import dev.baton.sim.fault.FaultBound;
import dev.baton.sim.fault.Storm;
import dev.baton.sim.schedule.FaultSchedule;
import dev.baton.sim.world.Cpu;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Script;
import dev.baton.sim.world.Step;
import dev.baton.sim.world.Trace;
import dev.baton.sim.world.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed's run: storms and recoveries in turn, and sometimes the old cluster's retirement. */
public final class Simulation {
  /** The same seed or schedule always gives the same outcome, on the same code. */
  public record Outcome(
      FaultSchedule schedule,
      @Nullable Violation violation,
      long traceHash,
      long simulatedMs,
      long events,
      SortedMap<String, Long> counts) {
    public long seed() {
      return schedule.seed();
    }
  }

  /** What a run is about. The seed picks it, unless the caller does. */
  public enum Kind {
    STORMS,
    OVERLOAD,
    WIPES,
    ABANDON,
    RECOVER,
    RESTORE,
    REVIVE,
    TRANSACTIONS,
    TORN,
    ADOPTION
  }

  /** How long a realm that has lost too many disks is watched for a fork. */
  private static final long AFTERMATH_MS = 6_000;

  private static final double COMPACTING_SHARE = 0.3;
  private static final double DISTANT_SHARE = 0.15;
  private static final double TRANSACTING_SHARE = 0.15;

  private final Dice dice;
  private final Scenario scenario;
  private final Realm realm;
  private final boolean restores;
  private final Dice shortages;
  private final boolean revives;
  private final boolean transacts;
  private final Optional<RandomCompaction> compaction;
  private final List<Committer> committers = new ArrayList<>();

  private Kind kind = Kind.STORMS;

  private Simulation(long seed, @Nullable Kind wanted, int timing, Trace.@Nullable Log log) {
    dice = new Dice(seed);
    Layout layout = Layout.random(dice);
    scenario =
        new Scenario(
            wanted == Kind.ADOPTION ? layout.withOneCluster() : layout,
            new Dice(dice.nextLong() + timing),
            log);
    scenario.realm().watchForks(0.001);
    realm = scenario.realm();
    // Dice of their own, so that these draws shift no others.
    var crowding = new Dice(~seed);
    if (crowding.chance(0.25)) {
      realm.limitProducers(
          new ProducerLimits(
              crowding.between(2, 6), crowding.spread(4, 40), crowding.spread(50, 2_000)));
    }
    var credit = new Dice(Long.reverseBytes(seed));
    if (credit.chance(0.4)) {
      realm.shrinkCredit(credit.spread(256, 1 << 20));
    }
    var distance = new Dice(Long.rotateLeft(seed, Short.SIZE) + 1);
    if (distance.chance(DISTANT_SHARE)) {
      realm.wires().separateRegions(distance.spread(20, 160), distance.spread(300_000, 3_000_000));
    }
    shortages = new Dice(Long.reverse(seed));
    restores = crowding.chance(0.03);
    revives = crowding.chance(0.04);
    compaction =
        crowding.chance(COMPACTING_SHARE)
            ? Optional.of(new RandomCompaction(scenario, crowding))
            : Optional.empty();
    transacts = new Dice(Long.rotateLeft(seed, Integer.SIZE)).chance(TRANSACTING_SHARE);
  }

  public static Outcome run(long seed, Trace.@Nullable Log log) {
    return run(seed, null, log);
  }

  public static Outcome run(long seed, @Nullable Kind kind, Trace.@Nullable Log log) {
    return new Simulation(seed, kind, 0, log).run(seed, kind, 0);
  }

  /** Runs with the schedule's faults and operator steps, and no others. */
  public static Outcome replay(FaultSchedule schedule, Trace.@Nullable Log log) {
    Kind kind = Kind.valueOf(schedule.kind().toUpperCase(Locale.ROOT));
    var simulation = new Simulation(schedule.seed(), kind, schedule.timing(), log);
    Script script = simulation.realm.script();
    script.follow(schedule.steps());
    Outcome outcome = simulation.run(schedule.seed(), kind, schedule.timing());
    for (Step step : schedule.steps()) {
      if (outcome.violation() == null && !script.actors().contains(step.actor())) {
        throw new IllegalArgumentException("this seed's run has no " + step.actor());
      }
    }
    return outcome;
  }

  private Outcome run(long seed, @Nullable Kind wanted, int timing) {
    Violation violation = null;
    try {
      play(wanted);
    } catch (Violation e) {
      violation = e;
    } catch (RuntimeException e) {
      violation = new Violation("NoException", e.toString(), e);
    }
    return new Outcome(
        new FaultSchedule(
            seed, kind.name().toLowerCase(Locale.ROOT), timing, realm.script().taken()),
        violation,
        realm.trace().hash(),
        realm.timeline().nowMs(),
        realm.timeline().eventCount(),
        realm.trace().counts());
  }

  private void play(@Nullable Kind wanted) {
    Kind drawn = drawKind();
    kind = wanted == null ? drawn : wanted;
    if (kind == Kind.ADOPTION) {
      new AdoptionRun(scenario, dice).play();
      return;
    }
    if (kind == Kind.TORN) {
      realm.speakKafka();
      realm.boot();
      new TransactionLoss(scenario, dice).play();
      return;
    }
    if (kind == Kind.TRANSACTIONS) {
      realm.speakKafka();
      realm.boot();
      new TransactionRun(scenario, dice).play(this::overload);
      return;
    }
    realm.boot();
    PartitionId first = scenario.createTopic("a", dice.between(1, 3));
    compaction.ifPresent(it -> it.begin(first));
    switch (kind) {
      case STORMS -> stayWithinTheBound(() -> {});
      case OVERLOAD -> stayWithinTheBound(this::overload);
      case WIPES -> goBeyondTheBound();
      case ABANDON -> new Disaster(scenario, dice).play();
      case RECOVER -> new DiskLoss(scenario, dice, false).play();
      case RESTORE -> new DiskLoss(scenario, dice, true).play();
      case REVIVE -> new Revival(scenario, dice).play();
      case TRANSACTIONS, TORN, ADOPTION ->
          throw new IllegalStateException("they boot the realm in their own ways");
    }
  }

  private Kind drawKind() {
    if (transacts) {
      return Kind.TRANSACTIONS;
    }
    if (dice.chance(0.1)) {
      return Kind.WIPES;
    }
    if (dice.chance(0.05)) {
      return Kind.ABANDON;
    }
    if (dice.chance(0.06)) {
      return Kind.RECOVER;
    }
    return restores ? Kind.RESTORE : revives ? Kind.REVIVE : drawStorms();
  }

  private Kind drawStorms() {
    return shortages.chance(0.1) ? Kind.OVERLOAD : Kind.STORMS;
  }

  /** Leaves every node short of CPU, disk or packets, until the realm is healed. */
  private void overload() {
    int kinds = shortages.between(1, 7);
    for (Machine machine : realm.machines()) {
      if ((kinds & 1) != 0) {
        machine.limitCpu(new Cpu(shortages.spread(100, 3_000), shortages.between(10, 100)));
      }
      if ((kinds & 2) != 0) {
        machine.drive().limitTasks(shortages.spread(2, 100));
      }
      if ((kinds & 4) != 0) {
        realm.wires().limitPackets(machine, shortages.spread(20, 500));
      }
    }
  }

  private void stayWithinTheBound(Runnable beforeEachStorm) {
    var bound = new FaultBound(realm, dice.fork(), false);
    boolean mayRetire = dice.chance(0.3);
    Soak soak = dice.chance(0.1) ? new Soak(scenario) : null;
    if (soak != null) {
      soak.goOut(dice);
    }
    for (int storms = dice.spread(1, 3); storms > 0; storms--) {
      beforeEachStorm.run();
      Workload workload = storm(bound, soak == null ? it -> it.meddle(mayRetire) : _ -> {});
      workload.stop();
      committers.addAll(workload.committers());
      new Recovery(scenario).demand(workload.producers(), committers);
      bound.onRecovered();
    }
    if (soak != null) {
      soak.comeBack();
    }
    compaction.ifPresent(RandomCompaction::demandCleanTables);
    if (mayRetire && !realm.isRetired(NEW)) {
      retireTheOldCluster();
    }
    scenario.skipAhead();
  }

  /** Partitions may stop for good, so nothing is demanded of them but that no check fails. */
  private void goBeyondTheBound() {
    realm.trace().count("run: beyond the fault bound");
    storm(new FaultBound(realm, dice.fork(), true), it -> it.meddle(false));
    scenario.runFor(AFTERMATH_MS);
  }

  private Workload storm(FaultBound bound, Consumer<Workload> operators) {
    var workload = new Workload(scenario.clients(), dice.fork());
    workload.start();
    scenario.runFor(dice.spread(1, 1_500));
    scenario.clients().setFlaky(true);
    operators.accept(workload);
    int durationMs = dice.between(1_000, 10_000);
    compaction.ifPresent(it -> it.meddleFor(durationMs));
    new Storm(realm, dice.fork(), bound).rage(durationMs);
    scenario.clients().setFlaky(false);
    realm.heal();
    return workload;
  }

  private void retireTheOldCluster() {
    var admin = new MoveAdmin(scenario.clients());
    var everything = MoveAdmin.everything(OLD, NEW);
    realm.demand(
        "the old cluster retires",
        Scenario.STEP_LIMIT_MS,
        () -> {
          // A refusal is no matter here: the same move may have finished already.
          scenario.<Reply>ask(
              scenario.anyServer(),
              (via, next) ->
                  admin.order(
                      via, "start move", (it, done) -> it.startMove(everything, done), next));
          scenario.runFor(dice.spread(10, 2_000));
          scenario.<Reply>ask(
              scenario.anyServer(),
              (via, next) -> admin.order(via, "release move", MoveAdmin.RELEASE, next));
          var reply =
              scenario.<Reply>ask(
                  scenario.anyServer(), (via, next) -> admin.retire(via, OLD, next));
          return realm.isRetired(OLD) ? null : reply;
        });
    scenario.runFor(dice.spread(1, 1_000));
    realm.trace().count("run: cold restart after retirement");
    realm.machines().forEach(Machine::powerOff);
    realm.heal();
    new Recovery(scenario).demand(List.of(), committers);
  }
}
