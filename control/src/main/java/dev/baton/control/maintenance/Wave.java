package dev.baton.control.maintenance;

import dev.baton.control.placement.SeatLoans;
import dev.baton.core.leg.Host;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Upgrade;
import dev.baton.core.proto.Upgrade.Step;
import dev.baton.core.state.CatalogContent;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Judges what an upgrade's present wave does next. It changes nothing.
 *
 * <pre>
 * CHECKING    --every partition is at full strength-->       DRAINING
 * DRAINING    --the wave is safe to stop-->                  RESTARTING
 * RESTARTING  --its nodes serve, in new incarnations-->      RENEWING
 * RENEWING    --every leg names those incarnations-->        RETURNING
 * RETURNING   --full strength, and they lead their share-->  the next wave, or the end
 * any         --a node fails, or the step takes too long-->  halted
 * </pre>
 *
 * <p>The wave returns before any copy has ended. The others carry its load until then, and may have
 * no room to copy.
 */
final class Wave {
  sealed interface Verdict {
    record Proceed() implements Verdict {}

    /** {@code restart} names the nodes whose restart is awaited, while that is safe. */
    record Wait(String reason, List<NodeInfo> restart) implements Verdict {}

    record Halt(String reason) implements Verdict {}
  }

  /** A shorter silence may be a hiccup of the link to whichever node is judging. */
  private static final long DOWN_AFTER_MS = 3_000;

  private static final double ENOUGH_LEADS = 0.75;

  /** Leads may be uneven for a good reason, so this wait ends without a halt. */
  private static final long MAX_RETURNING_MS = 30_000;

  /** A node may be slow for good, and the upgrade may be its cure. */
  private static final long MAX_WAIT_FOR_SLOW_NODES_MS = 30_000;

  /** Spare nodes may lose their room, and the wave then restarts with fewer stand-ins. */
  private static final long MAX_WAIT_FOR_STAND_INS_MS = 300_000;

  private final NodeDirectory directory;
  private final List<Integer> lenders;
  private final Upgrade upgrade;
  private final List<Integer> wave;
  private final List<NodeInfo> cluster;
  private final Restarts restarts;
  private final StopSurvey survey;
  private final long stepAgeMs;

  Wave(Host host, CatalogContent catalog, StopSurvey survey, long stepAgeMs) {
    directory = host.directory();
    upgrade = catalog.maintenance().upgrade();
    wave = upgrade.getWaveList();
    lenders = SeatLoans.waveOf(catalog.maintenance());
    cluster = catalog.maintenance().activeNodesOf(upgrade.getCluster());
    restarts = new Restarts(directory, upgrade);
    this.survey = survey;
    this.stepAgeMs = stepAgeMs;
  }

  /** Whether the verdict lets nodes be stopped, which takes a census. */
  boolean stopsNodes(Verdict verdict) {
    return verdict instanceof Verdict.Wait wait
        ? !wait.restart().isEmpty()
        : verdict instanceof Verdict.Proceed && upgrade.getStep() == Step.DRAINING;
  }

  /** {@code hazard} is what a census has shown against stopping the wave. */
  Verdict judge(boolean restarting, Optional<String> hazard) {
    Optional<String> failure = cluster.stream().flatMap(it -> failureOf(it).stream()).findFirst();
    if (failure.isPresent()) {
      return new Verdict.Halt(failure.get());
    }
    Verdict verdict =
        switch (upgrade.getStep()) {
          case CHECKING -> check();
          case DRAINING -> await(obstacleToStopping());
          case RESTARTING -> awaitRestart(restarting);
          case RENEWING -> await(notServing().or(() -> survey.notRenewed(upgrade.getCluster())));
          case RETURNING, UNRECOGNIZED ->
              await(
                  survey.lentSeats(upgrade.getCluster()).or(this::weakness).or(this::missingLoad));
        };
    if (hazard.isPresent() && stopsNodes(verdict)) {
      verdict = await(hazard);
    }
    if (verdict instanceof Verdict.Wait wait && stepAgeMs > upgrade.getStepTimeoutMs()) {
      return new Verdict.Halt(
          "%s took over %d s: %s"
              .formatted(
                  upgrade.getStep().name().toLowerCase(Locale.ROOT),
                  upgrade.getStepTimeoutMs() / 1000,
                  wait.reason()));
    }
    return verdict;
  }

  private Verdict check() {
    Optional<String> weakness = weakness().or(() -> survey.lentSeats(upgrade.getCluster()));
    if (weakness.isPresent()) {
      return await(weakness);
    }
    // All is well, so waiting would not help.
    return survey
        .quorumAtRisk(wave)
        .or(() -> survey.tooFewNodes(upgrade.getCluster(), cluster.size() - wave.size()))
        .<Verdict>map(Verdict.Halt::new)
        .orElseGet(Verdict.Proceed::new);
  }

  private Optional<String> obstacleToStopping() {
    return survey.reasonsNotToStop(wave, isYoungerThan(MAX_WAIT_FOR_SLOW_NODES_MS)).stream()
        .findFirst()
        .or(
            () ->
                survey
                    .lackingStandIns(lenders)
                    .filter(_ -> isYoungerThan(MAX_WAIT_FOR_STAND_INS_MS)));
  }

  /** A wait that ends without a halt takes at most half of the step's time. */
  private boolean isYoungerThan(long ms) {
    return stepAgeMs < Math.min(ms, upgrade.getStepTimeoutMs() / 2);
  }

  private Verdict awaitRestart(boolean restarting) {
    List<NodeInfo> due = waveNodes().filter(node -> !restarts.hasRestarted(node.getId())).toList();
    if (restarting) {
      return await(Optional.of("the restart command is running"));
    }
    if (due.isEmpty()) {
      return await(notServing());
    }
    List<Integer> ids = due.stream().map(NodeInfo::getId).toList();
    // A command that takes over in this step has not waited for the drain.
    return survey.reasonsNotToStop(wave, false).stream()
        .findFirst()
        .map(risk -> new Verdict.Wait(risk, List.of()))
        .orElseGet(() -> new Verdict.Wait("nodes " + ids + " have yet to come back", due));
  }

  private Optional<String> failureOf(NodeInfo node) {
    int id = node.getId();
    Step step = upgrade.getStep();
    boolean ours = wave.contains(id) && step != Step.CHECKING;
    if (ours && step == Step.DRAINING) {
      return Optional.empty();
    }
    if (ours && step == Step.RESTARTING) {
      return restarts.hasRestarted(id) && !restarts.hasRightBuild(node)
          ? Optional.of(
              "node %d came back with build %s, not %s"
                  .formatted(id, restarts.buildOf(node), upgrade.getBuild()))
          : Optional.empty();
    }
    if (directory.downForMs(id) >= DOWN_AFTER_MS) {
      return Optional.of("node " + id + " is down");
    }
    if (upgrade.containsIncarnations(id) && restarts.hasRestarted(id)) {
      return Optional.of("node " + id + " has restarted unasked");
    }
    return ours || directory.duties().of(id) == Duty.IN_SERVICE
        ? Optional.empty()
        : Optional.of("node " + id + " is drained: undrain it, or finish its decommission");
  }

  private Optional<String> weakness() {
    return notServing().or(() -> survey.belowStrength(upgrade.getCluster()));
  }

  private Optional<String> notServing() {
    for (NodeInfo node : cluster) {
      int id = node.getId();
      NodeState nodeState = directory.nodeState(id);
      if (nodeState == null || nodeState.getStage() != NodeState.Stage.SERVING) {
        return Optional.of("node " + id + " is not serving");
      }
      if (directory.isDraining(id) && !wave.contains(id)) {
        return Optional.of("node " + id + " is draining");
      }
    }
    return Optional.empty();
  }

  private Optional<String> missingLoad() {
    double share = wave.stream().mapToDouble(survey::shareOfLeads).min().orElse(1);
    boolean waits = share < ENOUGH_LEADS && isYoungerThan(MAX_RETURNING_MS);
    return waits
        ? Optional.of("nodes %s lead %d%% of their share".formatted(wave, (int) (100 * share)))
        : notServing();
  }

  private Stream<NodeInfo> waveNodes() {
    return cluster.stream().filter(node -> wave.contains(node.getId()));
  }

  private static Verdict await(Optional<String> obstacle) {
    return obstacle.isPresent()
        ? new Verdict.Wait(obstacle.get(), List.of())
        : new Verdict.Proceed();
  }
}
