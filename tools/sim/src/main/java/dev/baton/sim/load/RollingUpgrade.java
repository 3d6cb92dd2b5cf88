package dev.baton.sim.load;

import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.core.model.Replies;
import dev.baton.sim.crowd.Crowd;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import java.util.HashSet;
import java.util.Set;

/** Drives an upgrade by zones, as {@code baton upgrade run} does. */
final class RollingUpgrade {
  private static final String DRIVER = "load";
  private static final long POLL_MS = 500;
  private static final int STEP_TIMEOUT_MS = 600_000;

  private final Realm realm;
  private final Disturbances disturbances;
  private final Set<Machine> restarted = new HashSet<>();
  private boolean hasBegun;
  private boolean isRunning;
  private String shown = "";

  RollingUpgrade(Realm realm, Disturbances disturbances) {
    this.realm = realm;
    this.disturbances = disturbances;
  }

  void start(Crowd crowd, long awayMs) {
    isRunning = true;
    poll(crowd, awayMs);
  }

  boolean isRunning() {
    return isRunning;
  }

  void end() {
    isRunning = false;
  }

  private void poll(Crowd crowd, long awayMs) {
    if (!isRunning) {
      return;
    }
    Incarnation node = realm.serving().getLast();
    var request = new UpgradeRequest(DRIVER, Layout.OLD, "", true, STEP_TIMEOUT_MS);
    node.run(
        hasBegun
            ? () ->
                node.maintenance()
                    .advanceUpgrade(DRIVER, false, it -> follow(it, crowd, awayMs), _ -> {})
            : () -> node.maintenance().startUpgrade(request, it -> hasBegun |= Replies.isOk(it)));
    realm.timeline().afterMs(POLL_MS, () -> poll(crowd, awayMs));
  }

  private void follow(UpgradeStatus status, Crowd crowd, long awayMs) {
    String step =
        "the upgrade is %s: %s %s".formatted(status.state(), status.step(), status.wave());
    if (!step.equals(shown)) {
      shown = step;
      disturbances.note(step + " " + status.reason());
    }
    isRunning &= status.state().equals("running");
    for (Machine machine : realm.machines()) {
      if (status.restart().stream().anyMatch(it -> it.id() == machine.id())
          && restarted.add(machine)) {
        realm.timeline().afterMicros(0, () -> restart(machine, crowd, awayMs));
      }
    }
  }

  /** A stop that was planned is no fault, and so excuses no reaction. */
  private void restart(Machine machine, Crowd crowd, long awayMs) {
    machine.kill();
    crowd.onKilled(machine);
    realm.timeline().afterMs(awayMs, machine::start);
  }
}
