package dev.baton.core.service;

import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.ClockSteps;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Peers;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.ClockStep;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The time by which records age: that of the realm's second slowest clock. No leader dates a batch
 * earlier, and one wrong clock hardly moves it. Where it outruns monotonic time, that step is told
 * to the peers at once, and kept in the catalog for the nodes that start later. Monotonic time
 * outlasts a process, so a step is found even if no node ran, unless every machine has rebooted.
 */
final class RealmClock {
  private static final long LEAST_STEP_MS = 1_000;
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** Among so many, one wrong clock is not the second slowest. */
  private static final int ENOUGH_CLOCKS = 3;

  private static final long WAIT_FOR_CLOCKS_MS = 60_000;

  private final Host host;
  private final CatalogCopy catalog;
  private final DataFolder folder;
  private final Scheduler.Boot boot;
  private final long startedMs;

  /** How far each node's wall clock is ahead of this one's monotonic time. */
  private final Map<Integer, Long> leadsMs = new TreeMap<>();

  private long leadMs = UNKNOWN;

  /** What an earlier run in this boot had, until enough clocks are known to compare it with. */
  private long inheritedLeadMs = UNKNOWN;

  private boolean recording;

  RealmClock(Host host, CatalogCopy catalog, DataFolder folder) {
    this.host = host;
    this.catalog = catalog;
    this.folder = folder;
    startedMs = host.scheduler().nowMs();
    boot = host.scheduler().boot();
    if (boot.id() != 0 && boot.id() == folder.clockMark().boot()) {
      inheritedLeadMs = folder.clockMark().leadMs() + boot.originMs();
    }
  }

  void start() {
    host.scheduler().soon(this::watch);
  }

  /**
   * Any step up to it is among {@link #steps}. It is the highest long until two clocks are known.
   */
  long nowMs() {
    long steadyMs = host.scheduler().nowMs();
    long formerMs = leadMs;
    leadMs = readLeadMs(steadyMs);
    stepSince(formerMs).ifPresent(this::onStep);
    return leadMs == UNKNOWN ? UNKNOWN : steadyMs + leadMs;
  }

  private Optional<ClockStep> stepSince(long formerLeadMs) {
    if (formerLeadMs == UNKNOWN
        || leadMs == UNKNOWN
        || Math.abs(leadMs - formerLeadMs) < LEAST_STEP_MS) {
      return Optional.empty();
    }
    long steadyMs = host.scheduler().nowMs();
    long toMs = steadyMs + leadMs;
    long fromMs = known().startOfJump(steadyMs + formerLeadMs, toMs);
    return toMs - fromMs < LEAST_STEP_MS
        ? Optional.empty()
        : Optional.of(ClockStep.newBuilder().setFromMs(fromMs).setToMs(toMs).build());
  }

  /**
   * Takes over from the last run, and leaves the lead for the next. That must find any step again
   * which the catalog has yet to record.
   */
  private void passOn() {
    int nodes = catalog.content().nodes().size();
    if (leadMs == UNKNOWN
        || (leadsMs.size() < Math.min(ENOUGH_CLOCKS, nodes)
            && host.scheduler().nowMs() - startedMs < WAIT_FOR_CLOCKS_MS)) {
      return;
    }
    stepSince(inheritedLeadMs).ifPresent(this::onStep);
    inheritedLeadMs = UNKNOWN;
    var mark = new DataFolder.ClockMark(boot.id(), leadMs - boot.originMs());
    DataFolder.ClockMark saved = folder.clockMark();
    boolean hasMoved = Math.abs(mark.leadMs() - saved.leadMs()) >= LEAST_STEP_MS;
    if (mark.boot() != saved.boot() || (hasMoved && unrecorded().all().isEmpty())) {
      folder.saveClockMark(mark);
    }
  }

  /** With those that a partition's members have yet to record. */
  ClockSteps steps(Quorum members) {
    long nowMs = nowMs();
    ClockSteps steps = catalog.content().clockSteps();
    steps = stepSince(inheritedLeadMs).map(steps::with).orElse(steps);
    for (int i = 0; i < members.size(); i++) {
      NodeState state = host.directory().nodeState(members.node(i));
      for (ClockStep step : state == null ? List.<ClockStep>of() : state.getClockStepsList()) {
        steps = steps.with(step);
      }
    }
    return steps.standingAt(nowMs);
  }

  private long readLeadMs(long steadyMs) {
    long ownMs = host.scheduler().wallClockMs();
    var up = new HashSet<Integer>();
    for (NodeInfo node : host.directory().nodes()) {
      long leastMs = host.directory().wallClockMs(node.getId(), ownMs, steadyMs);
      if (leastMs != NodeDirectory.UNKNOWN_TIME) {
        up.add(node.getId());
        leadsMs.put(
            node.getId(),
            Math.clamp(ownMs, leastMs, leastMs + MemberClocks.MAX_DELAY_MS) - steadyMs);
      }
    }
    if (up.size() >= ENOUGH_CLOCKS) {
      leadsMs.keySet().retainAll(up);
    }
    return leadsMs.values().stream()
        .sorted()
        .skip(catalog.content().nodes().size() == 1 ? 0 : 1)
        .findFirst()
        .orElse(leadMs);
  }

  private void onStep(ClockStep step) {
    host.observer()
        .log(
            "the clocks have jumped forward by "
                + (step.getToMs() - step.getFromMs())
                + " ms, by which no record ages");
    tell(unrecorded().with(step).all());
  }

  private void watch() {
    host.scheduler().after(Peers.HEARTBEAT_MS, this::watch);
    var _ = nowMs();
    passOn();
    var left = new ArrayList<>(unrecorded().all());
    if (left.removeIf(catalog.content().clockSteps()::covers)) {
      tell(left);
    }
    if (!left.isEmpty() && !recording && catalog.featureLevel() >= FeatureLevel.CLOCK_STEPS) {
      recording = true;
      catalog.change(
          CatalogChange.newBuilder().setClockStep(left.getFirst()), _ -> recording = false);
    }
  }

  private ClockSteps known() {
    ClockSteps steps = catalog.content().clockSteps();
    for (ClockStep step : unrecorded().all()) {
      steps = steps.with(step);
    }
    return steps;
  }

  private ClockSteps unrecorded() {
    return new ClockSteps(host.directory().nodeState().getClockStepsList());
  }

  private void tell(List<ClockStep> steps) {
    host.directory()
        .setNodeState(
            host.directory().nodeState().toBuilder().clearClockSteps().addAllClockSteps(steps));
  }
}
