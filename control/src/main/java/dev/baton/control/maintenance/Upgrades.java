package dev.baton.control.maintenance;

import static dev.baton.core.state.MaintenanceTable.DRIVER_GONE_MS;

import dev.baton.control.clients.ClientGate;
import dev.baton.control.controller.UpgradeWatch;
import dev.baton.control.inquiry.Census;
import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.maintenance.Wave.Verdict;
import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.MaintenanceChange;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Upgrade;
import dev.baton.core.proto.Upgrade.State;
import dev.baton.core.proto.UpgradeOrBuilder;
import dev.baton.core.state.MaintenanceTable;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Records a rolling upgrade's progress in the catalog. Only the operator's command can restart a
 * node, so that command is its driver. Each method expects a catalog that has just been confirmed.
 */
final class Upgrades {
  private static final long DRIVER_HEARTBEAT_MS = 2_000;

  /** For so long a wave waits for slow writes, even where nodes have room. */
  private static final long LONGEST_BURST_MS = 30_000;

  /** Even nodes at their limit seem to have room for a moment. */
  private static final long LONGEST_LULL_MS = 3_000;

  private final Host host;
  private final CatalogCopy catalog;
  private final Inquiries inquiries;
  private final UpgradeWatch watch;
  private long lullEndsAtMs = Long.MIN_VALUE;

  Upgrades(Host host, CatalogCopy catalog, Inquiries inquiries, UpgradeWatch watch) {
    this.host = host;
    this.catalog = catalog;
    this.inquiries = inquiries;
    this.watch = watch;
  }

  void start(UpgradeRequest request, Consumer<Reply> done) {
    Move move = catalog.content().move();
    var scope = new MoveScope(move);
    Survey.take(
        host,
        catalog.content(),
        item ->
            move.getState() == Move.State.RUNNING
                && scope.selects(item)
                && scope.phase(item.route()) != MoveScope.Phase.RELEASED,
        left -> start(request, !left.isEmpty() || !move.equals(catalog.content().move()), done));
  }

  private void start(UpgradeRequest request, boolean moving, Consumer<Reply> done) {
    Upgrade current = table().upgrade();
    Reply verdict = mayStart(request, current, moving);
    if (current.getDriver().equals(request.driver())) {
      done.accept(Replies.OK);
    } else if (Replies.isOk(verdict)) {
      Upgrade.Builder next = steps().begin(request, current);
      // The version pins the move that was found to be at rest.
      var change = MaintenanceChange.newBuilder().setCheckedVersion(catalog.version());
      checkClients(
          next,
          Stream.concat(next.getWaveList().stream(), next.getPendingList().stream()),
          Replies.then(_ -> write(next, change, done), done));
    } else {
      done.accept(verdict);
    }
  }

  void advance(
      String driver, boolean restarting, Consumer<UpgradeStatus> done, Consumer<Reply> failed) {
    judge(restarting, verdict -> unlessHarmful(verdict, it -> advance(driver, it, done, failed)));
  }

  /** A client may have come since the start, so each wave is checked just before it is drained. */
  private void unlessHarmful(Verdict verdict, Consumer<Verdict> done) {
    Upgrade judged = table().upgrade();
    if (!(verdict instanceof Verdict.Proceed)
        || judged.getState() != State.RUNNING
        || judged.getStep() != Upgrade.Step.CHECKING) {
      done.accept(verdict);
      return;
    }
    Optional<String> overload = overloadOf(judged.getCluster());
    if (overload.isPresent()) {
      done.accept(new Verdict.Wait(overload.get(), List.of()));
      return;
    }
    checkClients(
        judged,
        judged.getWaveList().stream(),
        reply -> {
          if (!UpgradeWatch.isSameStep(judged, table().upgrade())) {
            done.accept(new Verdict.Wait("the step has just begun", List.of()));
          } else if (Replies.isOk(reply)) {
            done.accept(verdict);
          } else if (reply.getStatus() == Status.NOT_YET
              && watch.stepAgeMs() < judged.getStepTimeoutMs()) {
            done.accept(new Verdict.Wait(reply.getReason(), List.of()));
          } else {
            done.accept(new Verdict.Halt(reply.getReason()));
          }
        });
  }

  /** Waits that last while no work queues are those of slow disks, and need not hold a wave. */
  private Optional<String> overloadOf(String cluster) {
    long nowMs = host.scheduler().nowMs();
    if (ClusterLoad.lacksRoom(host.directory(), cluster)) {
      lullEndsAtMs = nowMs + LONGEST_LULL_MS;
    }
    return ClusterLoad.overload(host.directory(), cluster)
        .filter(_ -> watch.stepAgeMs() < LONGEST_BURST_MS || nowMs < lullEndsAtMs);
  }

  private void checkClients(UpgradeOrBuilder upgrade, Stream<Integer> nodes, Consumer<Reply> done) {
    new ClientGate(host, catalog, inquiries)
        .checkStop(
            "upgrade",
            nodes.filter(node -> table().duty(node) == Duty.IN_SERVICE).toList(),
            upgrade.getSparesClients() ? List.of() : List.of(Risk.CLIENTS),
            done);
  }

  private void advance(
      String driver, Verdict verdict, Consumer<UpgradeStatus> done, Consumer<Reply> failed) {
    Upgrade current = table().upgrade();
    if (!current.getDriver().equals(driver)) {
      failed.accept(Replies.refused("another command has taken the upgrade over"));
      return;
    }
    if (current.getState() != State.RUNNING) {
      done.accept(status(current, verdict));
      return;
    }
    if (verdict instanceof Verdict.Wait && watch.silenceMs() < DRIVER_HEARTBEAT_MS) {
      done.accept(status(current, verdict));
      return;
    }
    Upgrade.Builder next =
        switch (verdict) {
          case Verdict.Proceed _ -> steps().proceed(current);
          case Verdict.Halt(String reason) -> UpgradeSteps.halted(current, reason);
          case Verdict.Wait _ -> current.toBuilder();
        };
    write(next, Replies.then(_ -> done.accept(status(next.build(), verdict)), failed));
  }

  void halt(String driver, String reason, Consumer<Reply> done) {
    Upgrade current = table().upgrade();
    if (current.getDriver().equals(driver) && current.getState() == State.RUNNING) {
      write(UpgradeSteps.halted(current, reason), done);
    } else {
      done.accept(Replies.OK);
    }
  }

  /** A node that a command may still stop stays drained, or another could be called safe. */
  void cancel(Consumer<Reply> done) {
    Upgrade current = table().upgrade();
    List<Integer> due = steps().dueToRestart(current);
    if (!table().isUpgrading()) {
      done.accept(Replies.OK);
    } else if (due.isEmpty()) {
      write(UpgradeSteps.ended(current.toBuilder(), State.CANCELLED), done);
    } else {
      write(
          UpgradeSteps.leavingDrained(current, due).setHaltReason("it is being cancelled"),
          Replies.then(_ -> cancel(done), done));
    }
  }

  /**
   * For nodes that an operator has just drained, which an upgrade must not undrain with its wave.
   *
   * @param again repeats the drain, once the wave has changed
   */
  void leaveOut(List<Integer> drained, Runnable again, Consumer<Reply> done) {
    Upgrade current = table().upgrade();
    List<Integer> inWave = current.getWaveList().stream().filter(drained::contains).toList();
    if (inWave.isEmpty()) {
      done.accept(Replies.OK);
    } else if (current.getState() == State.HALTED) {
      write(UpgradeSteps.leavingDrained(current, inWave), Replies.then(_ -> again.run(), done));
    } else {
      done.accept(table().busyUpgrading());
    }
  }

  /** Those of the nodes whose drain ends with their wave, or with the upgrade. */
  List<Integer> drainedByWave(List<Integer> nodes) {
    return table().upgrade().getWaveList().stream()
        .filter(node -> nodes.contains(node) && table().duty(node) == Duty.DRAINED)
        .toList();
  }

  boolean isHalted() {
    return table().upgrade().getState() == State.HALTED;
  }

  void status(Consumer<UpgradeStatus> done) {
    Upgrade current = table().upgrade();
    if (current.getState() == State.RUNNING && watch.silenceMs() >= DRIVER_GONE_MS) {
      done.accept(
          status(current, new Verdict.Wait("its command has stopped: run it again", List.of())));
    } else {
      judge(false, verdict -> done.accept(status(table().upgrade(), verdict)));
    }
  }

  private void judge(boolean restarting, Consumer<Verdict> done) {
    Upgrade judged = table().upgrade();
    Consumer<Optional<String>> conclude =
        hazard -> survey(judged, done, wave -> done.accept(wave.judge(restarting, hazard)));
    survey(
        judged,
        done,
        wave -> {
          Verdict verdict = wave.judge(restarting, Optional.empty());
          if (wave.stopsNodes(verdict)) {
            findHazard(judged.getWaveList(), conclude);
          } else {
            done.accept(verdict);
          }
        });
  }

  /** Only a running upgrade is worth a look at every partition. It may move on during that look. */
  private void survey(Upgrade judged, Consumer<Verdict> overtaken, Consumer<Wave> done) {
    if (table().upgrade().getState() != State.RUNNING) {
      overtaken.accept(new Verdict.Proceed());
      return;
    }
    StopSurvey.take(
        host,
        catalog.content(),
        survey -> {
          if (table().upgrade().getState() != State.RUNNING) {
            overtaken.accept(new Verdict.Proceed());
          } else if (UpgradeWatch.isSameStep(judged, table().upgrade())) {
            done.accept(new Wave(host, catalog.content(), survey, watch.stepAgeMs()));
          } else {
            overtaken.accept(new Verdict.Wait("the step has just begun", List.of()));
          }
        });
  }

  /** To restart a node that is down takes nothing away, and may be what its partitions wait for. */
  private void findHazard(List<Integer> wave, Consumer<Optional<String>> done) {
    Census.take(
        host,
        catalog::content,
        inquiries,
        wave,
        census ->
            new Hazards(host, census, wave.stream().filter(census::isRunning).toList())
                .ofStopping(hazards -> done.accept(hazards.stream().findFirst())));
  }

  private Reply mayStart(UpgradeRequest request, Upgrade current, boolean moving) {
    if (table().activeNodesOf(request.cluster()).isEmpty()) {
      return Replies.refused("no cluster in service is named " + request.cluster());
    }
    if (table().isUpgrading() && !current.getCluster().equals(request.cluster())) {
      return table().busyUpgrading();
    }
    if (current.getState() == State.RUNNING && watch.silenceMs() < DRIVER_GONE_MS) {
      return Replies.of(
          Status.NOT_YET, "another command is upgrading cluster " + current.getCluster());
    }
    return moving
        ? Replies.refused("a move is under way: wait for it, or run 'baton move pause'")
        : Replies.OK;
  }

  private void write(Upgrade.Builder next, Consumer<Reply> done) {
    write(next, MaintenanceChange.newBuilder(), done);
  }

  private void write(Upgrade.Builder next, MaintenanceChange.Builder change, Consumer<Reply> done) {
    next.setRevision(next.getRevision() + 1).setDriverHeardMs(host.scheduler().wallClockMs());
    catalog.change(CatalogChange.newBuilder().setMaintenance(change.setSetUpgrade(next)), done);
  }

  private static UpgradeStatus status(Upgrade upgrade, Verdict verdict) {
    return new UpgradeStatus(
        upgrade.getState().name().toLowerCase(Locale.ROOT),
        upgrade.getCluster(),
        upgrade.getBuild(),
        upgrade.getDoneList(),
        upgrade.getWaveList(),
        upgrade.getPendingList(),
        upgrade.getWaveCount() == 0 ? "" : upgrade.getStep().name().toLowerCase(Locale.ROOT),
        verdict instanceof Verdict.Wait wait ? wait.reason() : upgrade.getHaltReason(),
        verdict instanceof Verdict.Wait wait
            ? wait.restart().stream().map(Upgrades::restart).toList()
            : List.of());
  }

  private static UpgradeStatus.Restart restart(NodeInfo node) {
    return new UpgradeStatus.Restart(
        node.getId(), node.getCluster(), node.getZone(), node.getHost());
  }

  private UpgradeSteps steps() {
    return new UpgradeSteps(host, catalog.content());
  }

  private MaintenanceTable table() {
    return catalog.content().maintenance();
  }
}
