package dev.baton.control.maintenance;

import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.leg.Host;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Upgrade;
import dev.baton.core.proto.Upgrade.State;
import dev.baton.core.proto.Upgrade.Step;
import dev.baton.core.state.CatalogContent;
import dev.baton.core.state.MaintenanceTable;
import java.util.List;

/** Works out an upgrade's next record, step by step and wave by wave. It changes nothing. */
record UpgradeSteps(Host host, CatalogContent catalog) {
  /**
   * An unfinished upgrade's wave comes first, even with another build, for its nodes may be down.
   * That is how an operator goes back from a build that does not start.
   */
  Upgrade.Builder begin(UpgradeRequest request, Upgrade current) {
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
            .setSparesClients(!request.accept().contains(Risk.CLIENTS))
            .setStepTimeoutMs(request.stepTimeoutMs())
            .addAllWave(wave);
    for (NodeInfo node : nodes) {
      if (wave.contains(node.getId())) {
        continue;
      }
      boolean isDone =
          request.build().isEmpty()
              ? same && current.getDoneList().contains(node.getId())
              : request.build().equals(node.getBuild());
      if (isDone) {
        next.addDone(node.getId());
      } else {
        next.addPending(node.getId());
      }
    }
    if (wave.isEmpty()) {
      return nextWave(next);
    }
    if (dueToRestart(current).stream().anyMatch(id -> table().duty(id) == Duty.DRAINED)) {
      // The former command may still stop them, which a cancel can tell only by this step.
      return enter(next, Step.RESTARTING);
    }
    return enter(next, same ? resumedStep(current, wave) : Step.DRAINING);
  }

  /** The wave's nodes may have been stopped, or given another build, since the step began. */
  private Step resumedStep(Upgrade current, List<Integer> wave) {
    if (!wave.stream().allMatch(host.directory()::isUp)) {
      return Step.DRAINING;
    }
    var restarts = new Restarts(host.directory(), current);
    boolean upgraded =
        table().activeNodes().stream()
            .filter(node -> wave.contains(node.getId()))
            .allMatch(restarts::hasRightBuild);
    return switch (current.getStep()) {
      case RESTARTING ->
          upgraded && wave.stream().allMatch(restarts::hasRestarted)
              ? Step.RENEWING
              : Step.DRAINING;
      case RENEWING, RETURNING -> upgraded ? Step.RENEWING : Step.CHECKING;
      default -> Step.CHECKING;
    };
  }

  Upgrade.Builder proceed(Upgrade current) {
    Upgrade.Builder next = current.toBuilder();
    return current.getStep() == Step.RETURNING
        ? nextWave(next.addAllDone(current.getWaveList()).clearWave())
        : enter(next, Step.forNumber(current.getStepValue() + 1));
  }

  static Upgrade.Builder halted(Upgrade current, String reason) {
    return current.toBuilder().setState(State.HALTED).setHaltReason(reason);
  }

  /** The nodes whose restart command may have been started, and has yet to bring them back. */
  List<Integer> dueToRestart(Upgrade current) {
    var restarts = new Restarts(host.directory(), current);
    return current.getStep() == Step.RESTARTING
        ? current.getWaveList().stream().filter(id -> !restarts.hasRestarted(id)).toList()
        : List.of();
  }

  /** A halt changes no duty, and the upgrade's end undrains only what is in its wave by then. */
  static Upgrade.Builder leavingDrained(Upgrade current, List<Integer> nodes) {
    return halted(current, current.getHaltReason())
        .clearWave()
        .addAllWave(current.getWaveList().stream().filter(id -> !nodes.contains(id)).toList())
        .addAllPending(nodes);
  }

  static Upgrade.Builder ended(Upgrade.Builder next, State state) {
    return next.setState(state)
        .addAllPending(next.getWaveList())
        .clearWave()
        .clearIncarnations()
        .clearHaltReason();
  }

  private Upgrade.Builder nextWave(Upgrade.Builder next) {
    // A node may have been added, or put back on its old build, since the upgrade began.
    var restarts = new Restarts(host.directory(), next.build());
    List<NodeInfo> pending =
        table().activeNodesOf(next.getCluster()).stream()
            .filter(it -> next.getPendingList().contains(it.getId()) || !restarts.hasRightBuild(it))
            .toList();
    List<Integer> done =
        next.getDoneList().stream()
            .filter(id -> pending.stream().noneMatch(node -> node.getId() == id))
            .toList();
    next.clearDone().addAllDone(done);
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

  private MaintenanceTable table() {
    return catalog.maintenance();
  }
}
