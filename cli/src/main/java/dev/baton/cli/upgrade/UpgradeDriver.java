package dev.baton.cli.upgrade;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.operate.Polling;
import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.core.api.RealmStatus.NodeStatus;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.core.model.FeatureLevel;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import dev.baton.server.MaintenanceClient;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Runs an upgrade to its end. It keeps nothing that a later run would need. */
public final class UpgradeDriver {
  private static final int MAX_REASON_CHARS = 500;

  /** Well below the silence after which another command may take the upgrade over. */
  private static final Duration ASIDE_TIMEOUT = Duration.ofSeconds(3);

  private final Admin admin;
  private final MaintenanceClient realm;
  private final UpgradeRequest request;
  private final Restarter restarter;
  private final Map<Integer, Future<?>> restarts = new LinkedHashMap<>();

  public UpgradeDriver(Admin admin, UpgradeRequest request, Restarter restarter) {
    this.admin = admin;
    this.realm = new MaintenanceClient(admin.client());
    this.request = request;
    this.restarter = restarter;
  }

  /** Returns once the upgrade has finished, and fails with the reason if it halts. */
  public UpgradeStatus run(Consumer<String> onProgress)
      throws AdminException, InterruptedException {
    int level = admin.obtain(AdminClient::status).featureLevel();
    if (level < FeatureLevel.OLDEST) {
      throw new Failure(
          "the realm is at feature level %d: first run 'baton upgrade raise-level %d'"
              .formatted(level, FeatureLevel.OLDEST));
    }
    admin.insist(_ -> realm.startUpgrade(request));
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        UpgradeStatus end = drive(threads, onProgress);
        return switch (end.state()) {
          case "finished" -> end;
          case "halted" ->
              throw new Failure(
                  "the upgrade has halted: " + end.reason() + "; mend that, and run this again");
          default -> throw new Failure("the upgrade was " + end.state());
        };
      } catch (AdminException | RuntimeException failure) {
        awaitRestarts(onProgress);
        throw failure;
      } finally {
        threads.shutdownNow();
      }
    }
  }

  /** A command that was cut short between its stop and its start would leave its node down. */
  private void awaitRestarts(Consumer<String> onProgress) throws InterruptedException {
    Deadline deadline = patience();
    for (List<Integer> nodes = restarting(); !nodes.isEmpty(); nodes = restarting()) {
      onProgress.accept("The upgrade has stopped. Waiting for the restart of nodes " + nodes);
      deadline.pauseOrFail(
          "the upgrade has stopped, and the restart command of nodes %s was killed, so they may be down: see 'baton upgrade status'"
              .formatted(nodes));
    }
  }

  private List<Integer> restarting() {
    return restarts.entrySet().stream()
        .filter(it -> !it.getValue().isDone())
        .map(Map.Entry::getKey)
        .toList();
  }

  private UpgradeStatus drive(ExecutorService threads, Consumer<String> onProgress)
      throws AdminException, InterruptedException {
    Deadline silence = patience();
    while (true) {
      String obstacle = "";
      try {
        boolean restarting = !restarting().isEmpty();
        reportFailedRestart();
        UpgradeStatus status = realm.advanceUpgrade(request.driver(), restarting);
        if (status.state().equals("running") && status.step().equals("renewing")) {
          status = askNewestBuild(restarting, onProgress).orElse(status);
        }
        if (!status.state().equals("running")) {
          return status;
        }
        onProgress.accept(UpgradeText.progress(status));
        for (UpgradeStatus.Restart node : status.restart()) {
          restarts.computeIfAbsent(node.id(), _ -> threads.submit(() -> restart(node)));
        }
        silence = patience();
      } catch (AdminException failure) {
        obstacle = Polling.passingObstacle(failure);
        onProgress.accept("Waiting: " + obstacle);
      }
      silence.pauseOrFail(obstacle);
    }
  }

  /**
   * A node before release 0.12.0 keeps a wave in "renewing" for copies that only the next step can
   * bring, so a newer one of any cluster is asked too. No node is stopped in that step. The command
   * may have no way to that node's own address, which must not end the upgrade.
   */
  private Optional<UpgradeStatus> askNewestBuild(boolean restarting, Consumer<String> onProgress) {
    try {
      List<NodeStatus> nodes =
          admin.client().status().clusters().stream()
              .flatMap(cluster -> cluster.nodes().stream())
              .filter(node -> node.stage().equals("serving"))
              .sorted(Comparator.comparingInt(NodeStatus::maxFeatureLevel))
              .toList();
      if (nodes.isEmpty()
          || nodes.getFirst().maxFeatureLevel() == nodes.getLast().maxFeatureLevel()) {
        return Optional.empty();
      }
      var newest = new MaintenanceClient(admin.client().at(nodes.getLast().admin(), ASIDE_TIMEOUT));
      return Optional.of(newest.advanceUpgrade(request.driver(), restarting));
    } catch (AdminException failure) {
      onProgress.accept("No answer from a node of the newest build: " + Failure.describe(failure));
      return Optional.empty();
    }
  }

  private UpgradeStatus.Restart restart(UpgradeStatus.Restart node) throws Exception {
    restarter.restart(node);
    return node;
  }

  private void reportFailedRestart() throws AdminException {
    for (Map.Entry<Integer, Future<?>> restart : restarts.entrySet()) {
      if (restart.getValue().state() == Future.State.FAILED) {
        String cause = Failure.describe(restart.getValue().exceptionNow());
        realm.haltUpgrade(
            request.driver(),
            "the restart of node %d failed: %s".formatted(restart.getKey(), oneLine(cause)));
      }
    }
  }

  private Deadline patience() {
    return Deadline.after(Duration.ofMillis(request.stepTimeoutMs()));
  }

  private static String oneLine(String text) {
    return text.substring(0, Math.min(text.length(), MAX_REASON_CHARS)).replaceAll("\\p{Cc}", " ");
  }
}
