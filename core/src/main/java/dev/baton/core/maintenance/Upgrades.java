package dev.baton.core.maintenance;

import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.core.call.CatalogCopy;
import dev.baton.core.control.MoveScope;
import dev.baton.core.control.Survey;
import dev.baton.core.leg.Host;
import dev.baton.core.maintenance.Wave.Verdict;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.MaintenanceChange;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Upgrade;
import dev.baton.core.proto.Upgrade.State;
import dev.baton.core.proto.Upgrade.Step;
import dev.baton.core.state.MaintenanceTable;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Records a rolling upgrade's progress in the catalog. Only the operator's command can restart a
 * node, so that command is its driver. Each method expects a catalog that has just been confirmed.
 */
final class Upgrades {
  /** A driver that has been silent for this long may be replaced. The old one is then refused. */
  private static final long DRIVER_GONE_MS = 8_000;

  private static final long DRIVER_HEARTBEAT_MS = 2_000;

  private final Host host;
  private final CatalogCopy catalog;

  Upgrades(Host host, CatalogCopy catalog) {
    this.host = host;
    this.catalog = catalog;
  }

  void start(UpgradeRequest request, Consumer<Reply> done) {
    Upgrade current = table().upgrade();
    Reply verdict = mayStart(request, current);
    if (current.getDriver().equals(request.driver())) {
      done.accept(Replies.OK);
    } else if (Replies.isOk(verdict)) {
      // The version pins the move that was found to be at rest.
      write(
          begin(request, current),
          MaintenanceChange.newBuilder().setCheckedVersion(catalog.version()),
          done);
    } else {
      done.accept(verdict);
    }
  }

  void advance(
      String driver, boolean restarting, Consumer<UpgradeStatus> done, Consumer<Reply> failed) {
    Upgrade current = table().upgrade();
    if (!current.getDriver().equals(driver)) {
      failed.accept(Replies.refused("another command has taken the upgrade over"));
      return;
    }
    if (current.getState() != State.RUNNING) {
      done.accept(status());
      return;
    }
    Verdict verdict = new Wave(host, catalog.content()).judge(restarting);
    if (verdict instanceof Verdict.Wait && silenceMs(current) < DRIVER_HEARTBEAT_MS) {
      done.accept(status(current, verdict));
      return;
    }
    Upgrade.Builder next =
        switch (verdict) {
          case Verdict.Proceed _ -> proceed(current);
          case Verdict.Halt(String reason) -> halted(current, reason);
          case Verdict.Wait _ -> current.toBuilder();
        };
    write(next, Replies.then(_ -> done.accept(status(next.build(), verdict)), failed));
  }

  void halt(String driver, String reason, Consumer<Reply> done) {
    Upgrade current = table().upgrade();
    if (current.getDriver().equals(driver) && current.getState() == State.RUNNING) {
      write(halted(current, reason), done);
    } else {
      done.accept(Replies.OK);
    }
  }

  void cancel(Consumer<Reply> done) {
    if (table().isUpgrading()) {
      write(ended(table().upgrade().toBuilder(), State.CANCELLED), done);
    } else {
      done.accept(Replies.OK);
    }
  }

  UpgradeStatus status() {
    Upgrade current = table().upgrade();
    if (current.getState() != State.RUNNING) {
      return status(current, new Verdict.Proceed());
    }
    return status(
        current,
        silenceMs(current) >= DRIVER_GONE_MS
            ? new Verdict.Wait("its command has stopped: run it again", List.of())
            : new Wave(host, catalog.content()).judge(false));
  }

  private Reply mayStart(UpgradeRequest request, Upgrade current) {
    if (table().activeNodesOf(request.cluster()).isEmpty()) {
      return Replies.refused("no cluster in service is named " + request.cluster());
    }
    if (table().isUpgrading() && !current.getCluster().equals(request.cluster())) {
      return table().busyUpgrading();
    }
    if (current.getState() == State.RUNNING && silenceMs(current) < DRIVER_GONE_MS) {
      return Replies.of(
          Status.NOT_YET, "another command is upgrading cluster " + current.getCluster());
    }
    return isMoving()
        ? Replies.refused("a move is under way: wait for it, or run 'baton move pause'")
        : Replies.OK;
  }

  private boolean isMoving() {
    Move move = catalog.content().move();
    var scope = new MoveScope(move);
    return move.getState() == Move.State.RUNNING
        && Survey.of(catalog.content(), host.routes()).stream()
            .anyMatch(
                item ->
                    scope.selects(item) && scope.phase(item.route()) != MoveScope.Phase.RELEASED);
  }

  /**
   * An unfinished upgrade's wave comes first, even with another build, for its nodes may be down.
   * That is how an operator goes back from a build that does not start.
   */
  private Upgrade.Builder begin(UpgradeRequest request, Upgrade current) {
    boolean same = table().isUpgrading() && current.getBuild().equals(request.build());
    List<NodeInfo> nodes = table().activeNodesOf(request.cluster());
    List<Integer> wave =
        table().isUpgrading() && current.getStep() != Step.CHECKING
            ? nodes.stream().map(NodeInfo::getId).filter(current.getWaveList()::contains).toList()
            : List.of();
    Upgrade.Builder next =
        Upgrade.newBuilder()
            .setRevision(current.getRevision())
            .setState(State.RUNNING)
            .setDriver(request.driver())
            .setCluster(request.cluster())
            .setBuild(request.build())
            .setByZone(request.byZone())
            .setStepTimeoutMs(request.stepTimeoutMs())
            .addAllWave(wave);
    for (NodeInfo node : nodes) {
      boolean isDone =
          request.build().isEmpty()
              ? same && current.getDoneList().contains(node.getId())
              : request.build().equals(node.getBuild());
      if (!wave.contains(node.getId())) {
        var _ = isDone ? next.addDone(node.getId()) : next.addPending(node.getId());
      }
    }
    if (wave.isEmpty()) {
      return nextWave(next);
    }
    boolean restarted =
        same
            && wave.stream().allMatch(host.directory()::isUp)
            && switch (current.getStep()) {
              case RESTARTING -> new Wave(host, catalog.content()).isRestarted();
              case RENEWING, RETURNING -> true;
              default -> false;
            };
    return enter(next, restarted ? Step.RENEWING : Step.DRAINING);
  }

  private Upgrade.Builder proceed(Upgrade current) {
    Upgrade.Builder next = current.toBuilder();
    return current.getStep() == Step.RETURNING
        ? nextWave(next.addAllDone(current.getWaveList()).clearWave())
        : enter(next, Step.forNumber(current.getStepValue() + 1));
  }

  private Upgrade.Builder nextWave(Upgrade.Builder next) {
    List<NodeInfo> pending =
        table().activeNodes().stream()
            .filter(node -> next.getPendingList().contains(node.getId()))
            .toList();
    if (pending.isEmpty()) {
      return ended(next.clearPending(), State.FINISHED);
    }
    next.clearPending();
    NodeInfo first = pending.getFirst();
    for (NodeInfo node : pending) {
      if (node.equals(first) || (next.getByZone() && node.getZone().equals(first.getZone()))) {
        next.addWave(node.getId());
      } else {
        next.addPending(node.getId());
      }
    }
    return enter(next, Step.CHECKING);
  }

  private Upgrade.Builder enter(Upgrade.Builder next, Step step) {
    for (NodeInfo node : table().activeNodesOf(next.getCluster())) {
      Member present = host.directory().incarnation(node.getId());
      if (present != null) {
        next.putIncarnations(node.getId(), present.getIncarnation());
      }
    }
    return next.setStep(step).setStepStartedMs(host.scheduler().wallClockMs());
  }

  private static Upgrade.Builder halted(Upgrade current, String reason) {
    return current.toBuilder().setState(State.HALTED).setHaltReason(reason);
  }

  private static Upgrade.Builder ended(Upgrade.Builder next, State state) {
    return next.setState(state)
        .addAllPending(next.getWaveList())
        .clearWave()
        .clearIncarnations()
        .clearHaltReason();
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

  /** Nodes' clocks differ, and a time far in the future must not hold the upgrade for ever. */
  private long silenceMs(Upgrade upgrade) {
    return Math.abs(host.scheduler().wallClockMs() - upgrade.getDriverHeardMs());
  }

  private MaintenanceTable table() {
    return catalog.content().maintenance();
  }
}
