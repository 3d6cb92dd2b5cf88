package dev.baton.faults.suite;

import dev.baton.bench.load.Load;
import dev.baton.faults.rig.Realm;
import dev.baton.faults.trial.Aim;
import dev.baton.faults.trial.Fault;
import dev.baton.faults.trial.Setup;
import dev.baton.faults.trial.Setup.Storage;
import dev.baton.faults.trial.Trial;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Random faults, while moves go back and forth. Each round has a fresh realm, which bounds the disk
 * and memory that a run needs. A seed fixes the dice, but not the timing of real processes.
 */
public final class RandomFaults {
  /** Each failed round keeps its disks. */
  private static final int MAX_FAILED_ROUNDS = 3;

  private static final List<Fault> OUTAGES =
      List.of(
          Fault.KILL,
          Fault.KILL,
          Fault.FREEZE,
          Fault.ISOLATE,
          Fault.MUTE,
          Fault.DEAFEN,
          Fault.UNPLUG);

  /** Wipes and restores come twice as often as each other fault of a disk. */
  private static final List<Fault> DISK_FAULTS =
      List.of(
          Fault.WIPE,
          Fault.WIPE,
          Fault.RESTORE,
          Fault.RESTORE,
          Fault.FAIL_FSYNC,
          Fault.FILL_DISK,
          Fault.FLIP_IDENTITY,
          Fault.FLIP_MANIFEST,
          Fault.FLIP_JOURNAL,
          Fault.FLIP_STORE);

  private static final List<Storage> STORAGES = List.of(Storage.values());

  private final Trial trial;

  private RandomFaults(Trial trial) {
    this.trial = trial;
  }

  /** Round N of a seed is round 1 of that seed plus N - 1. */
  public static void run(Session session, Load load, Duration total, Duration round, long firstSeed)
      throws IOException, InterruptedException {
    long rounds = Math.ceilDiv(total.toMillis(), round.toMillis());
    Duration each = total.dividedBy(rounds);
    for (long done = 0; done < rounds && session.failed() < MAX_FAILED_ROUNDS; done++) {
      long seed = firstSeed + done;
      var dice = new SplittableRandom(seed);
      Storage storage = STORAGES.get(Math.floorMod(seed, STORAGES.size()));
      var setup =
          new Setup(
              dice.nextInt(3, 5),
              dice.nextInt(3, 6),
              dice.nextInt(3, 5),
              load.withSeed(seed),
              storage);
      session.run("seed-" + seed, setup, seed, trial -> new RandomFaults(trial).play(each));
    }
  }

  private void play(Duration time) throws Exception {
    long endNanos = System.nanoTime() + time.toNanos();
    moveFrom(Realm.OLD);
    while (System.nanoTime() < endNanos) {
      pause(4_000);
      if (chance(25)) {
        breakDisk();
      } else {
        causeOutage();
      }
      trial.heal();
      if (chance(20)) {
        strikeDuringRecovery();
      }
      trial.watch.awaitAvailable();
      if (chance(10)) {
        trial.backUp(List.of(oneOf(trial.realm.nodes())));
      }
      steerMove();
    }
  }

  private void breakDisk() throws Exception {
    Fault fault = oneOf(DISK_FAULTS);
    boolean possible = fault != Fault.FILL_DISK || trial.setup.storage() == Storage.FILLABLE;
    trial.strike.now(possible ? fault : Fault.FAIL_FSYNC, oneOf(Aim.ROLES));
    pause(8_000);
  }

  private void causeOutage() throws Exception {
    Fault fault = oneOf(OUTAGES);
    if (chance(25)) {
      boolean needsOthers = fault != Fault.KILL && fault != Fault.FREEZE;
      List<Aim> clusters = List.of(Aim.SOURCE_CLUSTER, Aim.TARGET_CLUSTER, Aim.BOTH_CLUSTERS);
      trial.strike.now(fault, oneOf(needsOthers ? clusters.subList(0, 2) : clusters));
    } else {
      trial.strike.now(fault, oneOf(Aim.ROLES));
    }
    pause(chance(15) ? 20_000 : 5_000);
    while (chance(25)) {
      trial.strike.now(oneOf(OUTAGES), Aim.ANY_NODE);
      pause(3_000);
    }
  }

  private void strikeDuringRecovery() throws Exception {
    pause(2_500);
    trial.strike.now(oneOf(OUTAGES), Aim.ANY_NODE);
    pause(3_000);
    trial.heal();
  }

  /** Turns a finished move round, and now and then one that is under way. */
  private void steerMove() throws Exception {
    Realm realm = trial.realm;
    boolean finished =
        trial.watch.ask(trial.watch::move).filter(m -> m.released() == m.total()).isPresent();
    if (finished || chance(15)) {
      moveFrom(trial.target());
    } else if (chance(5)) {
      trial.log.note("cancel the move (" + trial.watch.phases() + ")");
      trial.watch.insist("the cancel", () -> realm.admin(realm.awake()).cancelMove());
      causeOutage();
      trial.heal();
      trial.watch.awaitMoveEnd();
      moveFrom(oneOf(List.of(Realm.OLD, Realm.NEW)));
    }
  }

  private void moveFrom(String cluster) throws IOException, InterruptedException {
    trial.moveFrom(cluster, oneOf(List.of(0, 2, 4, 10)), oneOf(List.of(0L, 2L << 20, 8L << 20)));
  }

  private void pause(int maxMs) throws IOException, InterruptedException {
    trial.watch.sleep(Duration.ofMillis(trial.random.nextInt(maxMs)));
  }

  private boolean chance(int percent) {
    return trial.random.nextInt(100) < percent;
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(trial.random.nextInt(choices.size()));
  }
}
