package dev.baton.core.service;

import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.ClockSteps;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Peers;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.ClockStep;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/**
 * The time by which records age: that of the realm's second slowest clock. No leader dates a batch
 * earlier, and one wrong clock hardly moves it. Where it outruns monotonic time, that step is told
 * to the peers at once, and kept in the catalog for the nodes that start later. Monotonic time
 * outlasts a process, so a step is found even if no node ran.
 *
 * <p>Once every machine has rebooted, an outage cannot be told from clocks that were set forward.
 * So the time that no node has witnessed is taken for a step too. It costs no room, as nothing was
 * written meanwhile.
 */
final class RealmClock {
  private static final long LEAST_STEP_MS = 1_000;
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** Among so many, one wrong clock is not the second slowest. */
  private static final int ENOUGH_CLOCKS = 3;

  private static final long WAIT_FOR_CLOCKS_MS = 60_000;

  /** A peer has looked at this node's clock once their link has been up for so long. */
  private static final long WITNESS_MS = 1_000;

  /** After a reboot, for the links to peers that have run meanwhile. */
  private static final long WAIT_FOR_WITNESS_MS = 3_000;

  /** An outage seems up to this much longer than it was. */
  private static final long SAVE_INTERVAL_MS = 60_000;

  private final Host host;
  private final CatalogCopy catalog;
  private final DataFolder folder;
  private final Scheduler.Boot boot;
  private final long startedMs;

  /** How far each node's wall clock is ahead of this one's monotonic time. */
  private final Long2LongHashMap leadsMs = new Long2LongHashMap(UNKNOWN);

  /** The same for those that were up at the last look, of which each Trim takes several. */
  private final Long2LongHashMap readLeadsMs = new Long2LongHashMap(UNKNOWN);

  private long leadMs = UNKNOWN;

  /** What an earlier run in this boot had. */
  private final long inheritedLeadMs;

  /** Since when enough clocks have been known. */
  private long comparableSinceMs = UNKNOWN;

  private boolean recording;

  RealmClock(Host host, CatalogCopy catalog, DataFolder folder) {
    this.host = host;
    this.catalog = catalog;
    this.folder = folder;
    startedMs = host.scheduler().nowMs();
    boot = host.scheduler().boot();
    boolean isSameBoot = boot.id() != 0 && boot.id() == folder.clockMark().boot();
    inheritedLeadMs = isSameBoot ? folder.clockMark().leadMs() + boot.originMs() : UNKNOWN;
  }

  void start() {
    host.directory().setNodeState(ownState().setClockLastSeenMs(folder.clockMark().seenMs()));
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
    long steadyMs = host.scheduler().nowMs();
    return formerLeadMs == UNKNOWN
            || leadMs == UNKNOWN
            || Math.abs(leadMs - formerLeadMs) < LEAST_STEP_MS
        ? Optional.empty()
        : stepBetween(steadyMs + formerLeadMs, steadyMs + leadMs);
  }

  private Optional<ClockStep> stepBetween(long formerMs, long toMs) {
    long fromMs = known().startOfJump(formerMs, toMs);
    return toMs - fromMs < LEAST_STEP_MS
        ? Optional.empty()
        : Optional.of(ClockStep.newBuilder().setFromMs(fromMs).setToMs(toMs).build());
  }

  /** Whether it has yet to account for the time that this node was down. */
  boolean isStarting() {
    return host.directory().nodeState().hasClockLastSeenMs();
  }

  /** The step that the clocks may have taken while this node was down, as far as it knows now. */
  private Optional<ClockStep> stepWhileDown() {
    if (!isStarting() || leadMs == UNKNOWN) {
      return Optional.empty();
    } else if (inheritedLeadMs != UNKNOWN) {
      return stepSince(inheritedLeadMs);
    } else if (leadsMs.keySet().stream().anyMatch(node -> isWitness(node.intValue()))) {
      return Optional.empty();
    }
    long seenMs = statesOfNodes().mapToLong(NodeState::getClockLastSeenMs).max().orElse(0);
    long backMs = Math.min(comparableSinceMs, host.scheduler().nowMs()) + leadMs;
    return seenMs == 0 ? Optional.empty() : stepBetween(seenMs, backMs);
  }

  /** Such a peer has told of every step up to now. One whose clock is behind may have seen none. */
  private boolean isWitness(int node) {
    NodeState state = host.directory().nodeState(node);
    return state != null
        && !state.hasClockLastSeenMs()
        && isLinked(node)
        && leadsMs.getOrDefault(node, leadMs) > leadMs - LEAST_STEP_MS;
  }

  /** Accounts for the time since the last run, once enough is known of the other nodes. */
  private void takeOver() {
    long nowMs = host.scheduler().nowMs();
    int nodes = catalog.content().nodes().size();
    if (leadMs == UNKNOWN
        || (leadsMs.size() < Math.min(ENOUGH_CLOCKS, nodes)
            && nowMs - startedMs < WAIT_FOR_CLOCKS_MS)) {
      return;
    }
    comparableSinceMs = Math.min(comparableSinceMs, nowMs);
    Optional<ClockStep> step = stepWhileDown();
    if (inheritedLeadMs != UNKNOWN) {
      step.ifPresent(this::onStep);
    } else if (step.isPresent() && awaitsWitness(nowMs)) {
      return;
    } else {
      step.ifPresent(it -> onStep(it, "no node has witnessed the last "));
      // A witness may end before the catalog has its steps.
      tell(with(unrecorded(), statesOfNodes()).all());
    }
    host.directory().setNodeState(ownState().clearClockLastSeenMs());
  }

  /**
   * A step delays the whole realm's retention, and fills the disks of nodes that have run
   * meanwhile. Waiting for the catalog costs nothing, as no record expires without it.
   */
  private boolean awaitsWitness(long nowMs) {
    Route home = host.routes().get(PartitionId.CATALOG);
    return nowMs - comparableSinceMs < WAIT_FOR_WITNESS_MS
        || (nowMs - startedMs < WAIT_FOR_CLOCKS_MS
            && !host.directory().nodes().stream().allMatch(it -> isLinked(it.getId())))
        || home == null
        || !isLinked(home.getLeader());
  }

  private boolean isLinked(int node) {
    return host.directory().upForMs(node) >= WITNESS_MS;
  }

  /** For the next run. In this boot, it must find any step again that the catalog lacks. */
  private void saveMark(boolean areStepsRecorded) {
    long seenMs = host.scheduler().nowMs() + leadMs;
    DataFolder.ClockMark saved = folder.clockMark();
    long markedLeadMs =
        areStepsRecorded || saved.boot() != boot.id() ? leadMs - boot.originMs() : saved.leadMs();
    var mark = new DataFolder.ClockMark(boot.id(), markedLeadMs, seenMs);
    if (mark.boot() != saved.boot()
        || Math.abs(mark.leadMs() - saved.leadMs()) >= LEAST_STEP_MS
        || seenMs - saved.seenMs() >= SAVE_INTERVAL_MS) {
      folder.saveClockMark(mark);
    }
  }

  /** With those that a partition's members have yet to record. */
  ClockSteps steps(Quorum members) {
    long nowMs = nowMs();
    ClockSteps steps = catalog.content().clockSteps();
    steps = stepWhileDown().map(steps::with).orElse(steps);
    // A node that has just started relies on witnesses, which need not be members.
    Stream<NodeState> states =
        isStarting()
            ? statesOfNodes()
            : statesOf(IntStream.range(0, members.size()).mapToObj(members::node));
    return with(steps, states).standingAt(nowMs);
  }

  private static ClockSteps with(ClockSteps steps, Stream<NodeState> told) {
    for (ClockStep step : told.flatMap(it -> it.getClockStepsList().stream()).toList()) {
      steps = steps.with(step);
    }
    return steps;
  }

  private Stream<NodeState> statesOfNodes() {
    return statesOf(host.directory().nodes().stream().map(NodeInfo::getId));
  }

  /** Of those that are up. */
  private Stream<NodeState> statesOf(Stream<Integer> nodes) {
    return nodes.flatMap(node -> Stream.ofNullable(host.directory().nodeState(node)));
  }

  private long readLeadMs(long steadyMs) {
    long ownMs = host.scheduler().wallClockMs();
    readLeadsMs.clear();
    for (NodeInfo node : host.directory().nodes()) {
      long leastMs = host.directory().wallClockMs(node.getId(), ownMs, steadyMs);
      if (leastMs != NodeDirectory.UNKNOWN_TIME) {
        readLeadsMs.put(
            node.getId(),
            Math.clamp(ownMs, leastMs, leastMs + MemberClocks.MAX_DELAY_MS) - steadyMs);
      }
    }
    if (readLeadsMs.size() >= ENOUGH_CLOCKS) {
      leadsMs.clear();
    }
    leadsMs.putAll(readLeadsMs);
    long slowestMs = UNKNOWN;
    long secondMs = UNKNOWN;
    for (var leads = leadsMs.values().iterator(); leads.hasNext(); ) {
      long ms = leads.nextValue();
      secondMs = Math.min(secondMs, Math.max(slowestMs, ms));
      slowestMs = Math.min(slowestMs, ms);
    }
    long foundMs = catalog.content().nodes().size() == 1 ? slowestMs : secondMs;
    return foundMs == UNKNOWN ? leadMs : foundMs;
  }

  private void onStep(ClockStep step) {
    onStep(step, "the clocks have jumped forward by ");
  }

  private void onStep(ClockStep step, String cause) {
    host.observer()
        .log(cause + (step.getToMs() - step.getFromMs()) + " ms, by which no record ages");
    tell(unrecorded().with(step).all());
  }

  private void watch() {
    host.scheduler().after(Peers.HEARTBEAT_MS, this::watch);
    var _ = nowMs();
    if (isStarting()) {
      takeOver();
    }
    var left = new ArrayList<>(unrecorded().all());
    if (left.removeIf(catalog.content().clockSteps()::covers)) {
      tell(left);
    }
    if (left.isEmpty() || catalog.featureLevel() < FeatureLevel.CLOCK_STEPS) {
      if (!isStarting()) {
        saveMark(left.isEmpty());
      }
    } else if (!recording) {
      recording = true;
      catalog.change(
          CatalogChange.newBuilder().setClockStep(left.getFirst()), _ -> recording = false);
    }
  }

  private ClockSteps known() {
    return with(catalog.content().clockSteps(), Stream.of(host.directory().nodeState()));
  }

  private ClockSteps unrecorded() {
    return new ClockSteps(host.directory().nodeState().getClockStepsList());
  }

  private void tell(List<ClockStep> steps) {
    host.directory().setNodeState(ownState().clearClockSteps().addAllClockSteps(steps));
  }

  private NodeState.Builder ownState() {
    return host.directory().nodeState().toBuilder();
  }
}
