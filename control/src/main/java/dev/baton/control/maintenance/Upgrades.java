package dev.baton.control.maintenance;

import static dev.baton.core.state.MaintenanceTable.DRIVER_GONE_MS;

import dev.baton.control.controller.MoveScope;
import dev.baton.control.controller.Survey;
import dev.baton.control.maintenance.Wave.Verdict;
import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.core.call.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.MaintenanceChange;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Upgrade;
import dev.baton.core.proto.Upgrade.State;
import dev.baton.core.state.MaintenanceTable;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Records a rolling upgrade's progress in the catalog. Only the operator's command can restart a
 * node, so that command is its driver. Each method expects a catalog that has just been confirmed.
 */
final class Upgrades {
  private static final long DRIVER_HEARTBEAT_MS = 2_000;

  private final Host host;
  private final CatalogCopy catalog;

  Upgrades(Host host, CatalogCopy catalog) {
    this.host = host;
    this.catalog = catalog;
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
      // The version pins the move that was found to be at rest.
      write(
          steps().begin(request, current),
          MaintenanceChange.newBuilder().setCheckedVersion(catalog.version()),
          done);
    } else {
      done.accept(verdict);
    }
  }

  void advance(
      String driver, boolean restarting, Consumer<UpgradeStatus> done, Consumer<Reply> failed) {
    judge(restarting, verdict -> advance(driver, verdict, done, failed));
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
    if (verdict instanceof Verdict.Wait && silenceMs(current) < DRIVER_HEARTBEAT_MS) {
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

  void cancel(Consumer<Reply> done) {
    if (table().isUpgrading()) {
      write(UpgradeSteps.ended(table().upgrade().toBuilder(), State.CANCELLED), done);
    } else {
      done.accept(Replies.OK);
    }
  }

  void status(Consumer<UpgradeStatus> done) {
    Upgrade current = table().upgrade();
    if (current.getState() == State.RUNNING && silenceMs(current) >= DRIVER_GONE_MS) {
      done.accept(
          status(current, new Verdict.Wait("its command has stopped: run it again", List.of())));
    } else {
      judge(false, verdict -> done.accept(status(table().upgrade(), verdict)));
    }
  }

  /** Only a running upgrade is worth a look at every partition. It may end during that look. */
  private void judge(boolean restarting, Consumer<Verdict> done) {
    if (table().upgrade().getState() != State.RUNNING) {
      done.accept(new Verdict.Proceed());
      return;
    }
    StopSurvey.take(
        host,
        catalog.content(),
        survey ->
            done.accept(
                table().upgrade().getState() == State.RUNNING
                    ? new Wave(host, catalog.content(), survey).judge(restarting)
                    : new Verdict.Proceed()));
  }

  private Reply mayStart(UpgradeRequest request, Upgrade current, boolean moving) {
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

  /** Nodes' clocks differ, and a time far in the future must not hold the upgrade for ever. */
  private long silenceMs(Upgrade upgrade) {
    return Math.abs(host.scheduler().wallClockMs() - upgrade.getDriverHeardMs());
  }

  private UpgradeSteps steps() {
    return new UpgradeSteps(host, catalog.content());
  }

  private MaintenanceTable table() {
    return catalog.content().maintenance();
  }
}
