package dev.baton.sim.fault;

import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Wires;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Carries out one fault, and ends it after a random time. */
final class Saboteur {
  /** With the few seconds of a run, this stays well short of the default retention. */
  private static final int MAX_CLOCK_SKEW_MS = 24 * 3_600_000;

  /** Its reserve is to the largest checkpoint interval as that of a real disk is. */
  private static final int SMALL_DISK_BYTES = 10 << 20;

  private final Realm realm;
  private final Wires wires;
  private final Dice dice;
  private final FaultBound bound;
  private final int longestMs;
  private final BooleanSupplier raging;

  /** Once the storm has stopped raging, the fault is left for somebody else to end. */
  Saboteur(Realm realm, Dice dice, FaultBound bound, int longestMs, BooleanSupplier raging) {
    this.realm = realm;
    this.dice = dice;
    this.bound = bound;
    this.longestMs = longestMs;
    this.raging = raging;
    wires = realm.wires();
  }

  /** A fault that loses disk contents goes to another machine if the bound protects this one. */
  void strike(Fault fault, Machine target) {
    realm.trace().count("fault: " + fault);
    List<Machine> alone = List.of(target);
    switch (fault) {
      case BAD_WEATHER -> spoilWeather();
      case ISOLATE_NODE -> cut(alone, realm.allBut(alone));
      case CUT_PAIR -> cut(alone, List.of(dice.pick(realm.machines())));
      case CUT_LINK -> cut(realm.cluster(Layout.OLD), realm.cluster(Layout.NEW));
      case SPLIT -> split();
      case STALL -> stall(target);
      case LOSSY_LINK -> later(wires.loseAndResend(target, dice.spread(10, 500) / 1000.0)::mend);
      case NARROW_LINK -> later(wires.narrow(target, dice.spread(5_000, 200_000))::mend);
      case SLOW_CPU ->
          forAWhile(() -> target.starve(dice.spread(1, 50), dice.between(100, 700)), target::feed);
      case RESET_CONNECTION -> resetConnections(target);
      case PAUSE -> forAWhile(target::pause, target::resume);
      case WAKE_CUT_OFF -> wakeCutOff(target);
      case CLOCK_JUMP ->
          target.skewWallClock((dice.nextBoolean() ? 1L : -1L) * dice.spread(1, MAX_CLOCK_SKEW_MS));
      case SLOW_DISK ->
          forAWhile(() -> target.drive().slowDown(dice.spread(5, 2_000)), target.drive()::heal);
      case FAILING_DISK -> failDisk(target);
      case FULL_DISK -> fillDisk(target);
      case SMALL_DISK -> shrinkDisks(dice.nextBoolean() ? alone : someMachines());
      case KILL -> forAWhile(target::kill, target::start);
      case POWER_LOSS -> forAWhile(target::powerOff, target::start);
      case LONG_OUTAGE -> longOutage(target);
      case CLUSTER_CRASH -> crashAll(realm.cluster(target.cluster()));
      case REALM_CRASH -> crashAll(realm.machines());
      case EMPTY_DISK -> among(bound.mayBeWiped(), target, it -> forAWhile(it::wipe, it::start));
      case OLD_DISK -> among(bound.mayBeAltered(), target, this::backUpOrRestore);
      case FLIPPED_BIT -> among(bound.mayBeAltered(), target, this::flipBits);
      case BAD_JOURNAL -> among(bound.mayBeAltered(), target, this::damageJournal);
      case GARBLED_RECORD -> among(bound.mayBeAltered(), target, Saboteur::garbleRecord);
    }
  }

  private void spoilWeather() {
    var weather = new Wires.Weather(mishap(), mishap(), mishap(), dice.spread(1, 3_000));
    forAWhile(() -> wires.setWeather(weather), () -> wires.setWeather(Wires.Weather.CLEAR));
  }

  private double mishap() {
    return dice.nextBoolean() ? 0 : dice.spread(1, 400) / 1000.0;
  }

  private void cut(List<Machine> side, List<Machine> otherSide) {
    Wires.Mend mend =
        switch (dice.nextInt(4)) {
          case 0 -> wires.cutOneWay(side, otherSide);
          case 1 -> wires.cutOneWay(otherSide, side);
          default -> wires.cut(side, otherSide);
        };
    later(mend::mend);
  }

  private void split() {
    List<Machine> side = someMachines();
    cut(side, realm.allBut(side));
  }

  private void stall(Machine target) {
    if (dice.nextBoolean()) {
      wires.stall(List.of(target), someMachines(), durationMs());
    } else {
      wires.stall(someMachines(), List.of(target), durationMs());
    }
  }

  private void resetConnections(Machine target) {
    Incarnation process = target.process();
    if (process != null) {
      List<Machine> peers = someMachines().stream().filter(peer -> !peer.equals(target)).toList();
      realm.trace().headline("reset the connections from " + target + " to " + peers);
      peers.forEach(peer -> wires.reset(target, process.member(), peer));
    }
  }

  private void failDisk(Machine target) {
    if (dice.chance(0.8)) {
      target.drive().failAfter(dice.between(0, 12));
    } else {
      target.drive().failNextSync();
    }
    mendDiskLater(target);
  }

  /** A supervisor tries to start the node once while the disk is still full. */
  private void fillDisk(Machine target) {
    target.drive().fill(dice.spread(1, 20_000));
    later(target::start);
    mendDiskLater(target);
  }

  /** The load itself takes the last of the room, and no node may stop for it. */
  private void shrinkDisks(List<Machine> machines) {
    for (Machine machine : machines) {
      machine.drive().shrink(SMALL_DISK_BYTES, dice.spread(1, 20_000));
      mendDiskLater(machine);
    }
  }

  private void mendDiskLater(Machine target) {
    later(
        () -> {
          target.drive().heal();
          target.start();
        });
  }

  private static void garbleRecord(Machine victim) {
    victim.drive().garbleNext(_ -> true);
  }

  /** The node sleeps through its own deposal, and on waking hears only from clients. */
  private void wakeCutOff(Machine target) {
    int pauseMs = dice.between(700, 3_000);
    target.pause();
    after(pauseMs, target::resume);
    after(pauseMs + dice.spread(10, 1_000), isolate(target)::mend);
  }

  private Wires.Mend isolate(Machine target) {
    return wires.cut(List.of(target), realm.allBut(List.of(target)));
  }

  /** Long enough for the node to be replaced, and to come back to find that it has been. */
  private void longOutage(Machine target) {
    int durationMs = dice.between(3_000, 7_000);
    if (dice.nextBoolean()) {
      target.powerOff();
      after(durationMs, target::start);
    } else {
      after(durationMs, isolate(target)::mend);
    }
  }

  private void crashAll(List<Machine> machines) {
    boolean power = dice.chance(0.7);
    machines.forEach(
        machine -> forAWhile(power ? machine::powerOff : machine::kill, machine::start));
  }

  private void backUpOrRestore(Machine victim) {
    List<MemoryDisk> backups = bound.backupsOf(victim);
    if (backups.isEmpty() || dice.chance(0.3)) {
      backups.add(victim.drive().backup());
      later(() -> backUpOrRestore(victim));
    } else {
      forAWhile(() -> victim.restore(dice.pick(backups)), victim::start);
    }
  }

  private void flipBits(Machine victim) {
    for (int i = dice.spread(1, 8); i > 0; i--) {
      victim.drive().flipBit();
    }
    if (dice.nextBoolean()) {
      forAWhile(victim::kill, victim::start);
    }
  }

  private void damageJournal(Machine victim) {
    forAWhile(victim::kill, victim::start);
    victim.drive().damageJournal();
  }

  private void among(List<Machine> allowed, Machine preferred, Consumer<Machine> damage) {
    if (!allowed.isEmpty()) {
      damage.accept(allowed.contains(preferred) ? preferred : dice.pick(allowed));
    }
  }

  private List<Machine> someMachines() {
    return realm.machines().stream().filter(machine -> dice.nextBoolean()).toList();
  }

  private void forAWhile(Runnable begin, Runnable end) {
    begin.run();
    later(end);
  }

  private void later(Runnable action) {
    after(durationMs(), action);
  }

  private void after(int delayMs, Runnable action) {
    realm
        .timeline()
        .afterMs(
            delayMs,
            () -> {
              if (raging.getAsBoolean()) {
                action.run();
              }
            });
  }

  /** Half are brief, and half are long enough for the timeouts of failover and repair. */
  private int durationMs() {
    return dice.nextBoolean() ? dice.spread(1, longestMs) : dice.between(1, longestMs);
  }
}
