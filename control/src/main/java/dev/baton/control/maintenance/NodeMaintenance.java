package dev.baton.control.maintenance;

import dev.baton.control.controller.Drainer;
import dev.baton.core.api.Maintenance;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.core.call.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.MaintenanceChange;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** One node's {@link Maintenance}. */
public final class NodeMaintenance implements Maintenance {
  /** A node that has only just started has yet to hear from all its peers, and their routes. */
  private static final long INFORMED_AFTER_MS = 1_000;

  private final Host host;
  private final CatalogCopy catalog;
  private final Drainer drainer;
  private final Upgrades upgrades;

  public NodeMaintenance(Host host, CatalogCopy catalog, Drainer drainer) {
    this.host = host;
    this.catalog = catalog;
    this.drainer = drainer;
    this.upgrades = new Upgrades(host, catalog);
  }

  @Override
  public void drain(List<Integer> nodes, Consumer<Reply> done) {
    write(assign(nodes, Duty.DRAINED), done);
  }

  @Override
  public void undrain(List<Integer> nodes, Consumer<Reply> done) {
    write(assign(nodes, Duty.IN_SERVICE), done);
  }

  @Override
  public void checkStop(List<Integer> nodes, Consumer<StopCheck> done, Consumer<Reply> failed) {
    surveyed(
        failed,
        survey -> {
          Optional<Integer> unknown =
              nodes.stream().filter(node -> host.directory().info(node) == null).findFirst();
          if (unknown.isPresent()) {
            failed.accept(Replies.refused("the realm has no node " + unknown.get()));
          } else {
            List<String> reasons = survey.reasonsNotToStop(nodes);
            done.accept(new StopCheck(reasons.isEmpty(), reasons));
          }
        });
  }

  @Override
  public void decommission(List<Integer> nodes, Consumer<Reply> done) {
    informed(
        done,
        () -> {
          if (nodes.stream().allMatch(node -> host.directory().duties().of(node) == Duty.REMOVED)) {
            done.accept(Replies.OK);
          } else if (nodes.stream().allMatch(host.directory().duties()::isLeaving)) {
            long version = catalog.version();
            StopSurvey.take(
                host, catalog.content(), survey -> remove(nodes, version, survey, done));
          } else {
            Reply begun = Replies.of(Status.NOT_YET, "nodes " + nodes + " have begun to leave");
            write(
                assign(nodes, Duty.LEAVING),
                reply -> done.accept(Replies.isOk(reply) ? begun : reply));
          }
        });
  }

  @Override
  public void raiseFeatureLevel(int level, Consumer<Reply> done) {
    write(MaintenanceChange.newBuilder().setRaiseLevel(level), done);
  }

  @Override
  public void startUpgrade(UpgradeRequest request, Consumer<Reply> done) {
    informed(done, () -> upgrades.start(request, done));
  }

  @Override
  public void advanceUpgrade(
      String driver, boolean restarting, Consumer<UpgradeStatus> done, Consumer<Reply> failed) {
    informed(failed, () -> upgrades.advance(driver, restarting, done, failed));
  }

  @Override
  public void haltUpgrade(String driver, String reason, Consumer<Reply> done) {
    informed(done, () -> upgrades.halt(driver, reason, done));
  }

  @Override
  public void cancelUpgrade(Consumer<Reply> done) {
    informed(done, () -> upgrades.cancel(done));
  }

  @Override
  public void upgradeStatus(Consumer<UpgradeStatus> done, Consumer<Reply> failed) {
    informed(failed, () -> upgrades.status(done));
  }

  @Override
  public void prepareToStop(Runnable done) {
    drainer.prepareToStop(done);
  }

  /** The version shuts out a topic that was placed on the nodes during the check. */
  private void remove(List<Integer> nodes, long version, StopSurvey survey, Consumer<Reply> done) {
    Optional<String> obstacle =
        survey
            .seatsOf(nodes)
            .or(() -> survey.doubtfulRoutes(nodes))
            .or(() -> nodes.stream().flatMap(node -> survey.workOf(node).stream()).findFirst());
    if (obstacle.isPresent()) {
      done.accept(Replies.of(Status.NOT_YET, obstacle.get()));
    } else {
      write(assign(nodes, Duty.REMOVED).setCheckedVersion(version), done);
    }
  }

  /** Acts once this node's catalog is current, and its view of the others can be trusted. */
  private void informed(Consumer<Reply> failed, Runnable action) {
    NodeState.Stage stage = host.directory().nodeState().getStage();
    boolean settled =
        stage == NodeState.Stage.SERVING
            && host.directory().upForMs(host.node())
                >= INFORMED_AFTER_MS + host.routes().retellingMs();
    // A retired node is told so by its catalog.
    if (!settled && stage != NodeState.Stage.RETIRED) {
      failed.accept(Replies.of(Status.NOT_YET, "node " + host.node() + " is not serving"));
      return;
    }
    catalog.confirm(Replies.then(_ -> action.run(), failed));
  }

  private void surveyed(Consumer<Reply> failed, Consumer<StopSurvey> action) {
    informed(failed, () -> StopSurvey.take(host, catalog.content(), action));
  }

  private void write(MaintenanceChange.Builder change, Consumer<Reply> done) {
    catalog.change(CatalogChange.newBuilder().setMaintenance(change), done);
  }

  private static MaintenanceChange.Builder assign(List<Integer> nodes, Duty duty) {
    return MaintenanceChange.newBuilder()
        .setAssign(MaintenanceChange.Assign.newBuilder().addAllNodes(nodes).setDuty(duty));
  }
}
