package dev.baton.faults.suite;

import static dev.baton.faults.trial.Setup.SMALL;

import dev.baton.bench.load.Load;
import dev.baton.bench.load.Preset;
import dev.baton.core.api.MoveStatus;
import dev.baton.faults.rig.Broken;
import dev.baton.faults.rig.Node;
import dev.baton.faults.rig.Realm;
import dev.baton.faults.trial.Aim;
import dev.baton.faults.trial.Fault;
import dev.baton.faults.trial.Phase;
import dev.baton.faults.trial.Setup;
import dev.baton.faults.trial.Setup.Storage;
import dev.baton.faults.trial.Trial;
import dev.baton.faults.trial.Watch.Gap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Every named scenario. */
public final class Scenarios {
  /** Long enough for failovers, and for the move to go on without the victim. */
  private static final Duration OUTAGE = Duration.ofSeconds(3);

  /** Long enough for a dead member to be replaced. */
  private static final Duration LONG_OUTAGE = Duration.ofSeconds(20);

  private static final List<Phase> PHASES = List.of(Phase.values());

  private static final Setup CROWDED =
      SMALL.with(
          Preset.SMALL
              .load()
              .with(new Load.Topics(4, 3_000, Load.Topics.DEFAULT_REPLICAS))
              .with(new Load.Keys(100_000, 1, 5_000)));

  private record Blow(Phase phase, Fault fault, Aim aim) {}

  private Scenarios() {}

  public static List<Scenario> all() {
    List<Scenario> all = new ArrayList<>(List.of(sampler()));
    for (Fault fault : Fault.values()) {
      all.add(
          blows(
              fault.toString(),
              fault + " at each role, in each phase",
              SMALL.with(storageFor(fault)),
              PHASES.stream()
                  .flatMap(phase -> Aim.ROLES.stream().map(aim -> new Blow(phase, fault, aim)))
                  .toList()));
    }
    all.add(
        blows(
            "cut-clusters",
            "cut the clusters apart, both ways and each way, in each phase",
            SMALL,
            Stream.of(Fault.ISOLATE, Fault.MUTE, Fault.DEAFEN)
                .flatMap(cut -> PHASES.stream().map(p -> new Blow(p, cut, Aim.SOURCE_CLUSTER)))
                .toList()));
    all.add(blackout("source", Aim.SOURCE_CLUSTER));
    all.add(blackout("target", Aim.TARGET_CLUSTER));
    all.add(blackout("both", Aim.BOTH_CLUSTERS));
    all.add(
        new Scenario(
            "stay-down",
            "a node of each cluster dies in each phase, and the move ends without them",
            SMALL.withNodes(4, 4).withZones(4),
            Scenarios::stayDown));
    all.add(
        new Scenario(
            "cancel",
            "cancel in each phase, with a node of each cluster down",
            SMALL,
            Scenarios::cancel));
    all.add(
        new Scenario(
            "rotten-leader",
            "a node whose store has flipped bits leads, on each store format",
            SMALL.with(Storage.BUSY),
            Scenarios::rottenLeader));
    all.add(compaction());
    all.add(TransactionFaults.plannedMove());
    all.add(transactions());
    all.add(Flood.scenario());
    all.add(slowNodes());
    all.add(Overload.scenario());
    all.add(UpgradeFaults.scenario());
    return all;
  }

  /** The short suite. It has one realm, since starting nodes is what takes time on two cores. */
  public static Scenario sampler() {
    return blows(
        "sampler",
        "ten blows that take in every role, every phase and every family of fault",
        SMALL.with(Storage.FILLABLE),
        List.of(
            new Blow(Phase.SEALED, Fault.KILL, Aim.BOTH_LEADERS),
            new Blow(Phase.SHADOWING, Fault.FREEZE, Aim.TARGET_CONTROLLER),
            new Blow(Phase.PLANNED, Fault.ISOLATE, Aim.COORDINATOR),
            new Blow(Phase.RELEASED, Fault.MUTE, Aim.SOURCE_CLUSTER),
            new Blow(Phase.DRAINING, Fault.KILL, Aim.BOTH_CLUSTERS),
            new Blow(Phase.PLANNED, Fault.FAIL_FSYNC, Aim.SOURCE_CONTROLLER),
            new Blow(Phase.DRAINING, Fault.FILL_DISK, Aim.TARGET_LEADER),
            new Blow(Phase.SHADOWING, Fault.RESTORE, Aim.SOURCE_LEADER),
            new Blow(Phase.PLANNED, Fault.FLIP_STORE, Aim.SOURCE_LEADER),
            new Blow(Phase.DRAINING, Fault.WIPE, Aim.BOTH_LEADERS)));
  }

  /** Also in the short suite. It asserts that the node is relieved, and not how soon. */
  public static Scenario slowNodes() {
    return new Scenario(
        "slow-nodes",
        "a slow CPU, a slow disk and a lossy link in one move: each node must lose its leads",
        SMALL,
        trial -> {
          trial.moveFrom(Realm.OLD, 1, 0);
          List<Node> victims =
              List.of(
                  trial.realm.cluster(Realm.OLD).getFirst(),
                  trial.realm.cluster(Realm.NEW).getFirst(),
                  trial.realm.cluster(Realm.OLD).getLast());
          for (int i = 0; i < victims.size(); i++) {
            Node victim = victims.get(i);
            trial.strike.at(Fault.SLOWDOWNS.get(i), victim);
            trial.log.note(victim + " is relieved: " + trial.watch.awaitRelieved(victim));
            trial.watch.sleep(OUTAGE);
            trial.heal();
          }
          trial.hurry();
        });
  }

  /** A move pauses compaction, so most blows fall between the moves. */
  private static Scenario compaction() {
    Duration tombstones = Duration.ofSeconds(10);
    return new Scenario(
        "compaction",
        "compacted topics on each store, with kills, pauses, cuts, and lost and old disks",
        SMALL.with(Storage.BUSY).withCompaction(tombstones),
        trial -> {
          for (Phase phase : List.of(Phase.DRAINING, Phase.SEALED)) {
            List<Node> home = trial.realm.cluster(trial.settle());
            trial.backUp(home);
            trial.watch.sleep(tombstones);
            for (Fault fault :
                List.of(Fault.KILL, Fault.FREEZE, Fault.ISOLATE, Fault.RESTORE, Fault.WIPE)) {
              trial.strike.at(fault, home.get(trial.random.nextInt(home.size())));
              trial.watch.sleep(OUTAGE);
              trial.heal();
              trial.watch.awaitClean();
              trial.watch.sleep(OUTAGE);
            }
            trial.strike.during(phase, Fault.KILL, Aim.BOTH_LEADERS);
            trial.watch.sleep(OUTAGE);
            trial.heal();
            trial.watch.awaitAvailable();
            trial.hurry();
          }
        });
  }

  private static Scenario transactions() {
    return TransactionFaults.withPipeline(
        blows(
            "transactions",
            "a transactional pipeline with zombies, through kills, pauses and cuts in mid-move",
            SMALL,
            List.of(
                new Blow(Phase.SEALED, Fault.KILL, Aim.BOTH_LEADERS),
                new Blow(Phase.SHADOWING, Fault.FREEZE, Aim.SOURCE_LEADER),
                new Blow(Phase.DRAINING, Fault.ISOLATE, Aim.SOURCE_CLUSTER),
                new Blow(Phase.RELEASED, Fault.FREEZE, Aim.BOTH_LEADERS),
                new Blow(Phase.PLANNED, Fault.ISOLATE, Aim.COORDINATOR),
                new Blow(Phase.SEALED, Fault.MUTE, Aim.SOURCE_CLUSTER),
                new Blow(Phase.RELEASED, Fault.UNPLUG, Aim.BOTH_LEADERS),
                new Blow(Phase.DRAINING, Fault.KILL, Aim.BOTH_CLUSTERS))));
  }

  private static Storage storageFor(Fault fault) {
    if (fault == Fault.FILL_DISK) {
      return Storage.FILLABLE;
    }
    return fault.damagesDisk() ? Storage.BUSY : Storage.DEFAULT;
  }

  /** Each blow falls on a move of its own, which goes the other way from the last. */
  private static Scenario blows(String name, String summary, Setup setup, List<Blow> blows) {
    return new Scenario(
        name,
        summary,
        setup,
        trial -> {
          for (Blow blow : blows) {
            if (blow.fault() == Fault.RESTORE) {
              trial.settle();
              trial.backUp(trial.realm.nodes());
            }
            trial.strike.during(blow.phase(), blow.fault(), blow.aim());
            trial.watch.sleep(OUTAGE);
            trial.heal();
            trial.watch.awaitAvailable();
            trial.hurry();
          }
          blows.forEach(blow -> trial.requireFelt(blow.fault()));
        });
  }

  /** Nobody touches the move after the restart. */
  private static Scenario blackout(String side, Aim aim) {
    return new Scenario(
        "blackout-" + side,
        "kill every node (%s), with 3,000 partitions in mixed phases".formatted(side),
        CROWDED,
        trial -> {
          trial.watch.sleep(Duration.ofSeconds(20));
          trial.moveFrom(Realm.OLD, 300, 256 << 10);
          trial.watch.await(
              "phases are mixed", () -> trial.watch.move().map(Scenarios::unmixed).orElseThrow());
          trial.strike.now(Fault.KILL, aim);
          trial.watch.sleep(OUTAGE);
        });
  }

  private static Gap unmixed(MoveStatus move) {
    if (move.planned() == 0) {
      throw new Broken("the move got ahead of the test: " + move);
    }
    boolean mixed = move.draining() > 0 && move.released() > 0;
    long early = Math.max(0, move.planned() - move.total() / 2);
    return new Gap(early + (mixed ? 0 : 1), move.toString());
  }

  private static void stayDown(Trial trial) throws Exception {
    for (Phase phase : PHASES) {
      trial.strike.during(phase, Fault.KILL, Aim.BOTH_LEADERS);
      trial.watch.sleep(LONG_OUTAGE);
      trial.hurry();
      trial.watch.awaitMoveEnd();
      trial.heal();
    }
  }

  private static void cancel(Trial trial) throws Exception {
    Realm realm = trial.realm;
    for (Phase phase : PHASES) {
      trial.strike.during(phase, Fault.KILL, Aim.BOTH_LEADERS);
      trial.hurry();
      trial.watch.insist("the cancel", () -> realm.admin(realm.awake()).cancelMove());
      trial.log.note("cancelled (" + trial.watch.phases() + ")");
      trial.watch.sleep(OUTAGE);
      trial.heal();
      trial.watch.awaitMoveEnd();
      trial.watch.awaitClean();
      trial.hurry();
    }
  }

  /** Restarting its peers in turn leaves the damaged node leading, for fresh readers to ask. */
  private static void rottenLeader(Trial trial) throws Exception {
    for (String cluster : List.of(Realm.NEW, Realm.OLD)) {
      trial.moveFrom(trial.settle(), 0, 0);
      trial.watch.sleep(Duration.ofSeconds(15));
      Node rotten = trial.strike.now(Fault.FLIP_STORE, Aim.TARGET_LEADER).getFirst();
      trial.heal();
      for (Node peer : trial.realm.cluster(cluster)) {
        if (!peer.equals(rotten)) {
          trial.watch.awaitClean();
          trial.realm.kill(List.of(peer));
          trial.watch.sleep(OUTAGE);
          trial.heal();
        }
      }
      trial.watch.await(
          rotten + " leads",
          () ->
              trial.watch.partitions().stream()
                      .anyMatch(each -> each.leader() == rotten.id() && !each.phase().isEmpty())
                  ? Gap.NONE
                  : new Gap(1, "it leads nothing"));
    }
    trial.requireFelt(Fault.FLIP_STORE);
  }
}
