package dev.baton.control.maintenance;

import dev.baton.control.clients.ClientGate;
import dev.baton.control.controller.UpgradeWatch;
import dev.baton.control.inquiry.Census;
import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.Drainer;
import dev.baton.control.placement.PlacementTrial;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.Maintenance;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.api.Sender;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.MaintenanceChange;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.state.CatalogContent;
import dev.baton.core.state.MaintenanceTable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One node's {@link Maintenance}. */
public final class NodeMaintenance implements Maintenance {
  /** A node that has only just started has yet to hear from all its peers, and their routes. */
  private static final long INFORMED_AFTER_MS = 1_000;

  private static final long RECORDS_POLL_MS = 500;

  private final Host host;
  private final Inquiries inquiries;
  private final CatalogCopy catalog;
  private final Drainer drainer;
  private final UpgradeWatch watch;
  private final Upgrades upgrades;

  public NodeMaintenance(
      Host host, CatalogCopy catalog, Inquiries inquiries, Drainer drainer, UpgradeWatch watch) {
    this.inquiries = inquiries;
    this.host = host;
    this.catalog = catalog;
    this.drainer = drainer;
    this.watch = watch;
    this.upgrades = new Upgrades(host, catalog, inquiries, watch);
  }

  @Override
  public Maintenance onBehalfOf(Sender sender) {
    return new NodeMaintenance(host, catalog.onBehalfOf(sender), inquiries, drainer, watch);
  }

  @Override
  public void drain(List<Integer> nodes, List<Risk> accept, Consumer<Reply> done) {
    unlessHarmful("drain", nodes, accept, () -> markAsDrained(nodes, done), done);
  }

  @Override
  public void undrain(List<Integer> nodes, Consumer<Reply> done) {
    write(assign(nodes, Duty.IN_SERVICE), done);
  }

  @Override
  public void checkStop(List<Integer> nodes, Consumer<StopCheck> done, Consumer<Reply> failed) {
    checkStop(nodes, true, done, failed);
  }

  @Override
  public void checkStopAsViewer(
      List<Integer> nodes, Consumer<StopCheck> done, Consumer<Reply> failed) {
    checkStop(nodes, false, done, failed);
  }

  @Override
  public void blockUser(String cluster, String user, boolean blocked, Consumer<Reply> done) {
    catalog.userBlocks(host).set(cluster, user, blocked, done);
  }

  @Override
  public void decommission(List<Integer> nodes, List<Risk> accept, Consumer<Reply> done) {
    informed(
        done,
        () -> {
          if (areLeaving(nodes)) {
            remove(nodes, done);
          } else {
            Reply begun = Replies.of(Status.NOT_YET, "nodes " + nodes + " have begun to leave");
            beginToLeave(nodes, accept, reply -> done.accept(Replies.isOk(reply) ? begun : reply));
          }
        });
  }

  @Override
  public void beginDecommission(List<Integer> nodes, List<Risk> accept, Consumer<Reply> done) {
    informed(
        done,
        () -> {
          if (areLeaving(nodes)) {
            done.accept(Replies.OK);
          } else {
            beginToLeave(nodes, accept, done);
          }
        });
  }

  @Override
  public void finishDecommission(List<Integer> nodes, Consumer<Reply> done) {
    informed(
        done,
        () -> {
          if (areLeaving(nodes)) {
            remove(nodes, done);
          } else {
            done.accept(Replies.refused("the decommission of nodes " + nodes + " was called off"));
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
    if (host.directory().hasOldestLevel()) {
      informed(done, () -> upgrades.cancel(done));
    } else {
      // No node of this build serves until the level has risen, and that waits for this.
      catalog.confirm(Replies.then(_ -> upgrades.cancel(done), done));
    }
  }

  @Override
  public void upgradeStatus(Consumer<UpgradeStatus> done, Consumer<Reply> failed) {
    informed(failed, () -> upgrades.status(done));
  }

  @Override
  public void prepareToStop(Runnable done) {
    drainer.prepareToStop(() -> awaitCopies(done));
  }

  private void checkStop(
      List<Integer> nodes, boolean mayChange, Consumer<StopCheck> done, Consumer<Reply> failed) {
    Consumer<List<String>> conclude =
        reasons -> {
          List<Integer> inWave = upgrades.drainedByWave(nodes);
          if (reasons.isEmpty() && !inWave.isEmpty() && mayChange && upgrades.isHalted()) {
            upgrades.leaveOut(inWave, () -> checkStop(nodes, done, failed), failed);
            return;
          }
          List<String> all = reasons.isEmpty() ? reasonsItMayNotLast(nodes) : reasons;
          done.accept(new StopCheck(all.isEmpty(), all));
        };
    informed(
        failed,
        () -> {
          Optional<Integer> unknown =
              nodes.stream().filter(node -> host.directory().info(node) == null).findFirst();
          if (unknown.isPresent()) {
            failed.accept(Replies.refused("the realm has no node " + unknown.get()));
          } else {
            judge(nodes, survey -> survey.reasonsNotToStop(nodes), Hazards::ofStopping, conclude);
          }
        });
  }

  /**
   * A node that is only down, stopping or in an upgrade's wave goes back into service by itself.
   * Another member of its partitions could then be called safe while it is yet to be switched off.
   */
  private List<String> reasonsItMayNotLast(List<Integer> nodes) {
    MaintenanceTable table = catalog.content().maintenance();
    List<Integer> inWave = upgrades.drainedByWave(nodes);
    var reasons = new ArrayList<String>();
    for (int node : nodes) {
      if (inWave.contains(node)) {
        reasons.add(
            "the upgrade will put node %d back in service: once it has halted, run 'baton drain %<d'"
                .formatted(node));
      } else if (table.duty(node) == Duty.IN_SERVICE && !table.departedNodes().contains(node)) {
        reasons.add(StopSurvey.notDrained(node));
      }
    }
    return reasons;
  }

  /** A member that is up may have come back empty, and be copying from this node alone. */
  private void awaitCopies(Runnable done) {
    List<Integer> self = List.of(host.node());
    if (!drainer.mayHaveAwaitedRecords()) {
      done.run();
      return;
    }
    Census.take(
        host,
        catalog::content,
        inquiries,
        self,
        census -> {
          if (new Hazards(host, census, self).areRecordsAwaited()) {
            host.scheduler().after(RECORDS_POLL_MS, () -> awaitCopies(done));
          } else {
            done.run();
          }
        });
  }

  /** The clients of a node that is out of service are being sent away already. */
  private void unlessHarmful(
      String step, List<Integer> nodes, List<Risk> accept, Runnable next, Consumer<Reply> refused) {
    List<Integer> serving =
        nodes.stream()
            .filter(node -> host.directory().duties().of(node) == Duty.IN_SERVICE)
            .toList();
    new ClientGate(host, catalog, inquiries)
        .checkStop(step, serving, accept, Replies.then(_ -> next.run(), refused));
  }

  private void markAsDrained(List<Integer> nodes, Consumer<Reply> done) {
    write(
        assign(nodes, Duty.DRAINED),
        Replies.then(_ -> upgrades.leaveOut(nodes, () -> markAsDrained(nodes, done), done), done));
  }

  private boolean areLeaving(List<Integer> nodes) {
    return nodes.stream().allMatch(host.directory().duties()::isLeaving);
  }

  private void beginToLeave(List<Integer> nodes, List<Risk> accept, Consumer<Reply> done) {
    List<String> clusters =
        nodes.stream()
            .flatMap(node -> Stream.ofNullable(host.directory().info(node)))
            .map(NodeInfo::getCluster)
            .distinct()
            .toList();
    Runnable leave =
        () -> unlessHarmful("decommission", nodes, accept, () -> markAsLeaving(nodes, done), done);
    ifSeatsFit(nodes, clusters.iterator(), leave, done);
  }

  /** Refuses unless the nodes that stay in each cluster have room for the seats of the others. */
  private void ifSeatsFit(
      List<Integer> leaving, Iterator<String> clusters, Runnable next, Consumer<Reply> refused) {
    if (!clusters.hasNext()) {
      next.run();
      return;
    }
    String cluster = clusters.next();
    Consumer<Optional<String>> conclude =
        misfit ->
            misfit.ifPresentOrElse(
                reason ->
                    refused.accept(
                        Replies.refused(
                            "without nodes %s, %s; add a node, or shorten retention"
                                .formatted(leaving, reason))),
                () -> ifSeatsFit(leaving, clusters, next, refused));
    inquiries.disks(
        host.directory().nodesOf(cluster).stream().map(NodeInfo::getId).toList(),
        reports ->
            new PlacementTrial(host, catalog.content(), cluster, reports, leaving)
                .decommission(conclude));
  }

  /** The catalog does not know where topics are. The version shuts out a new topic or move. */
  private void markAsLeaving(List<Integer> nodes, Consumer<Reply> done) {
    MaintenanceChange.Builder change = assign(nodes, Duty.LEAVING);
    CatalogContent content = catalog.content();
    long version = content.version();
    var scope = new MoveScope(content.move());
    var widest = new TreeMap<String, Integer>();
    content.clusters().forEach(cluster -> widest.put(cluster.getName(), 0));
    Slices.run(
        host.scheduler(),
        Survey.lazily(content, host.routes()),
        item -> {
          int replicas = item.topic().getReplicas();
          widest.merge(item.route().getLeg().getCluster(), replicas, Math::max);
          if (item.route().hasStandbys() && scope.move().getHold()) {
            widest.merge(item.route().getStandbys().getCluster(), replicas, Math::max);
          }
          if (scope.isToTake(item) && scope.move().getState() != Move.State.CANCELLED) {
            widest.merge(scope.move().getTo(), replicas, Math::max);
          }
        },
        () -> {
          change.setCheckedVersion(version).getAssignBuilder().putAllWidestTopics(widest);
          write(change, done);
        });
  }

  /** The version shuts out a topic that was placed on the nodes during the check. */
  private void remove(List<Integer> nodes, Consumer<Reply> done) {
    if (nodes.stream().allMatch(node -> host.directory().duties().of(node) == Duty.REMOVED)) {
      done.accept(Replies.OK);
      return;
    }
    long version = catalog.version();
    Predicate<PartitionId> checked = Survey.existing(catalog.content());
    judge(
        nodes,
        survey ->
            survey
                .seatsOf(nodes)
                .or(() -> survey.unknownControl(nodes))
                .or(() -> nodes.stream().flatMap(node -> survey.workOf(node).stream()).findFirst())
                .stream()
                .toList(),
        (hazards, next) -> hazards.ofRemoving(checked, next),
        reasons -> {
          if (reasons.isEmpty()) {
            write(assign(nodes, Duty.REMOVED).setCheckedVersion(version), done);
          } else {
            done.accept(Replies.of(Status.NOT_YET, reasons.getFirst()));
          }
        });
  }

  /**
   * Asks the realm only if this node knows of no obstacle, and then looks again by what it said.
   */
  private void judge(
      List<Integer> nodes,
      Function<StopSurvey, List<String>> obstacles,
      BiConsumer<Hazards, Consumer<List<String>>> hazards,
      Consumer<List<String>> done) {
    Consumer<Runnable> ifNoObstacle =
        next ->
            StopSurvey.take(
                host,
                catalog.content(),
                survey -> {
                  List<String> reasons = obstacles.apply(survey);
                  if (reasons.isEmpty()) {
                    next.run();
                  } else {
                    done.accept(reasons);
                  }
                });
    Consumer<Census> conclude =
        census -> ifNoObstacle.accept(() -> hazards.accept(new Hazards(host, census, nodes), done));
    ifNoObstacle.accept(() -> Census.take(host, catalog::content, inquiries, nodes, conclude));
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

  private void write(MaintenanceChange.Builder change, Consumer<Reply> done) {
    catalog.change(CatalogChange.newBuilder().setMaintenance(change), done);
  }

  private static MaintenanceChange.Builder assign(List<Integer> nodes, Duty duty) {
    return MaintenanceChange.newBuilder()
        .setAssign(MaintenanceChange.Assign.newBuilder().addAllNodes(nodes).setDuty(duty));
  }
}
