package dev.baton.faults.suite;

import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.faults.rig.Broken;
import dev.baton.faults.rig.Node;
import dev.baton.faults.rig.Realm;
import dev.baton.faults.trial.Setup;
import dev.baton.faults.trial.Trial;
import dev.baton.server.MaintenanceClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/** Kills nodes in the middle of a rolling upgrade, which must halt, say why, and later resume. */
final class UpgradeFaults {
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Trial trial;
  private final Realm realm;
  private final Set<Integer> restarted = new HashSet<>();
  private String driver = "";

  private UpgradeFaults(Trial trial) {
    this.trial = trial;
    this.realm = trial.realm;
  }

  static Scenario scenario() {
    return new Scenario(
        "kill-in-upgrade",
        "a kill in each step of a rolling upgrade, which halts and is then resumed",
        Setup.SMALL,
        trial -> new UpgradeFaults(trial).play());
  }

  private void play() throws IOException, InterruptedException {
    for (String step : List.of("draining", "restarting", "renewing", "returning")) {
      resume();
      UpgradeStatus status = driveUntil(it -> it.step().equals(step));
      // Before its restart the wave's own node may be down, so another one is the victim.
      boolean ofTheWave = step.equals("returning");
      Node victim =
          realm.cluster(Realm.OLD).stream()
              .filter(node -> status.wave().contains(node.id()) == ofTheWave)
              .findFirst()
              .orElseThrow(() -> new Broken("the upgrade ended early: " + status));
      trial.log.note("kill %s while %s %s".formatted(victim, step, status.wave()));
      realm.kill(List.of(victim));
      UpgradeStatus halted = driveUntil(_ -> false);
      if (!halted.reason().equals("node " + victim.id() + " is down")) {
        throw new Broken("the upgrade should have halted for " + victim + ": " + halted);
      }
      trial.log.note("halted: " + halted.reason());
      trial.heal();
      trial.watch.awaitClean();
    }
    resume();
    UpgradeStatus end = driveUntil(_ -> false);
    if (!end.state().equals("finished")) {
      throw new Broken("the upgrade did not finish: " + end);
    }
  }

  private void resume() throws IOException, InterruptedException {
    driver = UUID.randomUUID().toString();
    restarted.clear();
    var request = new UpgradeRequest(driver, Realm.OLD, "", false, STEP_TIMEOUT.toMillis());
    trial.watch.insist("the upgrade", () -> admin().startUpgrade(request));
  }

  /** Also returns once the upgrade has stopped running, as its step timeout makes sure it does. */
  private UpgradeStatus driveUntil(Predicate<UpgradeStatus> goal)
      throws IOException, InterruptedException {
    while (true) {
      UpgradeStatus status = trial.watch.ask(() -> admin().advanceUpgrade(driver, false));
      if (goal.test(status) || !status.state().equals("running")) {
        return status;
      }
      for (UpgradeStatus.Restart due : status.restart()) {
        if (restarted.add(due.id())) {
          restart(realm.node(due.id()));
        }
      }
      trial.watch.sleep(POLL_INTERVAL);
    }
  }

  private void restart(Node node) throws IOException, InterruptedException {
    trial.log.note("restart " + node);
    realm.kill(List.of(node));
    realm.start(List.of(node));
  }

  private MaintenanceClient admin() {
    return new MaintenanceClient(realm.admin(realm.awake()));
  }
}
