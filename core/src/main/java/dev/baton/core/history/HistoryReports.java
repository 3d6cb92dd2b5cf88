package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.HistoryReport;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.PeerMessage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Tells every node which of this node's replicas are whole, and keeps {@link HistoryHolders} up to
 * date with what the others tell. A replica is whole if it has no hole, has caught up with the log,
 * and as a member counts towards a majority.
 *
 * <p>Only changes are sent, in batches, so a new leader or a renewal costs no message. A node whose
 * link was reset is told everything.
 */
public final class HistoryReports {
  /**
   * A whole replica that has lost its leader stays so for this long, which outlasts an election.
   */
  private static final long MAX_DOUBT_MS = 5_000;

  /** A node that was away hears of that from each of its leaders within this time. */
  private static final long SETTLING_MS = 1_000;

  private enum State {
    WHOLE,
    /** Not whole, but it has all the history from before the present leg. */
    BEHIND,
    LACKING,
    DROPPED;

    boolean isShort() {
      return this == BEHIND || this == LACKING;
    }
  }

  private final Host host;
  private final HistoryHolders holders;
  private final Map<PartitionId, State> states = new HashMap<>();
  private final Map<PartitionId, State> unsent = new LinkedHashMap<>();

  /** Oldest first. */
  private final SequencedMap<PartitionId, Long> inDoubtSinceMs = new LinkedHashMap<>();

  private final Map<Integer, Member> toldIncarnations = new HashMap<>();
  private final Map<Integer, Long> retellAtMs = new LinkedHashMap<>();
  private boolean withdraws;

  public HistoryReports(Host host) {
    this.host = host;
    this.holders = host.routes().holders();
    holders.apply(HistoryHolders.emptyReport(host.self()));
    host.routes().onInformed(this::onInformed);
  }

  /** To be called several times a second. */
  public void tick() {
    long nowMs = host.scheduler().nowMs();
    withdrawDoubted(MAX_DOUBT_MS);
    send();
    for (int node : List.copyOf(retellAtMs.keySet())) {
      if (retellAtMs.getOrDefault(node, nowMs) <= nowMs) {
        retellAtMs.remove(node);
        tellAll(node);
      }
    }
  }

  public void onReport(Member from, HistoryReport report) {
    if (from.equals(host.directory().incarnation(from.getNode()))) {
      holders.apply(report.toBuilder().setNode(from).build());
    }
  }

  /** What a node has said stands through a reset, unless it has gone down or restarted. */
  public void onReset(int node) {
    Member present = host.directory().incarnation(node);
    if (present != null && !makesReports(node)) {
      holders.apply(HistoryHolders.emptyReport(present));
    } else if (holders.hears(node) && (present == null || !holders.hears(present))) {
      holders.apply(
          HistoryReport.newBuilder()
              .setNode(Member.newBuilder().setNode(node))
              .setDown(true)
              .build());
    }
  }

  public boolean makesReports(int node) {
    NodeInfo info = host.directory().info(node);
    return info == null || info.getMaxFeatureLevel() >= FeatureLevel.HISTORY_REPORTS;
  }

  /**
   * @param stored whether a crash would leave the store with all that the state lists
   * @param storedEarlierLegs whether it has the history from before the present leg, whatever later
   *     holes it is filling
   */
  void update(Replica replica, boolean stored, boolean storedEarlierLegs) {
    Member named = Routes.member(replica.leg(), host.node());
    if (!stored || (named != null && !named.equals(host.self()))) {
      set(replica.id(), storedEarlierLegs ? State.BEHIND : State.LACKING);
    } else if (replica.hasCaughtUp()) {
      set(replica.id(), State.WHOLE);
    } else if (states.getOrDefault(replica.id(), State.WHOLE).isShort()) {
      set(replica.id(), State.BEHIND);
    } else {
      inDoubtSinceMs.putIfAbsent(replica.id(), host.scheduler().nowMs());
    }
  }

  void onDropped(PartitionId partition) {
    set(partition, State.DROPPED);
  }

  private void set(PartitionId partition, State state) {
    inDoubtSinceMs.remove(partition);
    State before = state == State.DROPPED ? states.remove(partition) : states.put(partition, state);
    if (before != state) {
      unsent.put(partition, state);
      withdraws |= partition.isData() && before == State.WHOLE && state.isShort();
    }
  }

  private void withdrawDoubted(long forMs) {
    while (!inDoubtSinceMs.isEmpty()
        && host.scheduler().nowMs() - inDoubtSinceMs.firstEntry().getValue() >= forMs) {
      set(inDoubtSinceMs.firstEntry().getKey(), State.BEHIND);
    }
  }

  /** Where both ends have run on through a reset, this node may be the one that was away. */
  private void onInformed(int node) {
    Member present = host.directory().incarnation(node);
    if (present == null) {
      return;
    }
    if (!present.equals(toldIncarnations.put(node, present))) {
      tellAll(node);
    } else {
      retellAtMs.putIfAbsent(node, host.scheduler().nowMs() + SETTLING_MS);
    }
  }

  /** It vouches for nothing that is in doubt. */
  private void tellAll(int node) {
    if (host.directory().isUp(node)) {
      withdrawDoubted(0);
      send();
      tell(node, holders.completeReport(host.node()), false);
    }
  }

  /** Only bad news for clients gets an envelope of its own. */
  private void send() {
    if (unsent.isEmpty()) {
      return;
    }
    var changes = HistoryReport.newBuilder().setNode(host.self());
    unsent.forEach(
        (partition, state) -> {
          switch (state) {
            case WHOLE -> changes.addWhole(partition.packed());
            case BEHIND -> changes.addLacking(partition.packed()).addBehind(partition.packed());
            case LACKING -> changes.addLacking(partition.packed());
            case DROPPED -> changes.addDropped(partition.packed());
          }
        });
    HistoryReport report = changes.build();
    host.directory().nodes().forEach(node -> tell(node.getId(), report, withdraws));
    unsent.clear();
    withdraws = false;
    holders.apply(report);
  }

  private void tell(int node, HistoryReport report, boolean urgent) {
    var message = PeerMessage.newBuilder().setHistoryReport(report).build();
    if (urgent) {
      host.peers().tell(node, List.of(message), true);
    } else {
      host.peers().tellWithNext(node, message);
    }
  }
}
