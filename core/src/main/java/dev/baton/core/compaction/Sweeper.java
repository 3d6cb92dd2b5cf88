package dev.baton.core.compaction;

import static java.util.Objects.requireNonNull;

import dev.baton.core.history.HistoryPeers;
import dev.baton.core.history.Holes;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.NodeState;
import dev.baton.core.state.CleanedChunks;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Frees the records that a compacted partition's state no longer lists.
 *
 * <p>It waits until that state is in this node's own journal. Others can commit a swap first, and a
 * recovery from this node after a crash would then need the inputs. For a recovery without that
 * journal, it also waits for a {@linkplain Manifests manifest}. It leaves alone the slots that its
 * state has yet to reach: a restart replays to an older state than the store may have.
 *
 * <p>While the store lacks records that are listed, it keeps what it has of them from another pass.
 * A swap may have counted on that, and after a restore it may be all that is left. A low disk is
 * then freed by an {@link InputExchange}.
 */
final class Sweeper {
  private static final long RECHECK_MS = 1_000;

  private record Listed(CleanedChunks cleaned, long retainedFrom, boolean needsManifest) {}

  record Range(PartitionId key, long from, long to) {
    boolean isWithin(Range other) {
      return key.equals(other.key) && other.from <= from && to <= other.to;
    }

    /** Whether any of it is. */
    boolean isHeldIn(RecordStore store) {
      return store.firstHeld(key, from) < to;
    }
  }

  private final Resources resources;
  private final HistoryPeers peers;
  private final Host host;
  private final RecordStore store;
  private final Map<PartitionId, Listed> swept = new HashMap<>();
  private final Map<Replica, InputExchange> waiting = new HashMap<>();

  /** Those whose stores may hold a copy that has yet to be checked. */
  private final Set<Replica> exchanging = new HashSet<>();

  Sweeper(Resources resources, HistoryPeers peers) {
    this.resources = resources;
    this.peers = peers;
    this.host = resources.host;
    this.store = host.store();
  }

  void sweep(Replica replica) {
    if (!sweepAll(replica) && !waiting.containsKey(replica)) {
      waiting.put(
          replica,
          new InputExchange(
              resources,
              peers,
              replica,
              () -> unlisted(replica.id(), listed(replica)),
              inputs -> free(replica, inputs)));
      recheckLater(replica);
    }
  }

  void forget(PartitionId partition) {
    swept.remove(partition);
  }

  /**
   * Whether a swap may go without this node. Below that level, no recovery could use its inputs.
   */
  boolean keepsInputs(Replica replica) {
    NodeState own = host.directory().nodeState();
    return own.getDiskFull()
        && own.getFeatureLevel() >= FeatureLevel.REBUILT_CHUNKS
        && Routes.nodes(replica.route().getLeg()).contains(host.node());
  }

  /** Whether one may have. It then takes no more offers, but needs its room for an exchange. */
  boolean isLeftBehind(Replica replica) {
    return keepsInputs(replica) && lacksCleanedChunks(replica);
  }

  /** Returns false if it must wait. */
  private boolean sweepAll(Replica replica) {
    Listed listed = listed(replica);
    if (replica.isDropped() || listed.equals(swept.get(replica.id()))) {
      return true;
    }
    if (exchanging.contains(replica)
        || (Holes.inRecords(store, replica.state().data()) && !needsRoomToCopy(replica))) {
      return false;
    }
    swept.put(replica.id(), listed);
    free(replica, unlisted(replica.id(), listed));
    return true;
  }

  private void recheckLater(Replica replica) {
    host.scheduler().after(RECHECK_MS, () -> recheck(replica));
  }

  private void recheck(Replica replica) {
    if (sweepAll(replica)) {
      waiting.remove(replica);
    } else if (host.directory().nodeState().getDiskLow()) {
      exchanging.add(replica);
      requireNonNull(waiting.get(replica))
          .step(
              () -> {
                exchanging.remove(replica);
                recheckLater(replica);
              });
    } else {
      recheckLater(replica);
    }
  }

  private Listed listed(Replica replica) {
    DataContent data = replica.state().data();
    int level = host.directory().nodeState().getFeatureLevel();
    return new Listed(
        data.cleaned(), data.records().retainedFrom(), level >= FeatureLevel.TRANSACTIONS);
  }

  private boolean needsRoomToCopy(Replica replica) {
    if (!host.directory().nodeState().getDiskLow()) {
      return false;
    }
    if (lacksCleanedChunks(replica)) {
      return !mayHaveBeenLeftOut(replica) && isLeaderWhole(replica);
    }
    // A pass has read all of its uncleaned inputs, and needs room on every member to go on.
    return replica.state().data().cleaned().pass() != null || isLeaderWhole(replica);
  }

  private boolean mayHaveBeenLeftOut(Replica replica) {
    return Routes.nodes(replica.route().getLeg()).contains(host.node())
        || Routes.formerNodes(replica.route()).contains(host.node());
  }

  private boolean lacksCleanedChunks(Replica replica) {
    return Holes.in(store, requireNonNull(replica.state().data().cleaned().stored()));
  }

  /** Whether its leader has room, and has been able to copy all that it lacked. */
  private boolean isLeaderWhole(Replica replica) {
    NodeState leader = host.directory().nodeState(replica.route().getLeader());
    return replica.leaderHasHistory()
        && leader != null
        && !leader.getDiskLow()
        && leader.getShortfallsCount() == 0;
  }

  private void free(Replica replica, List<Range> ranges) {
    if (listed(replica).needsManifest()) {
      removeBehindManifest(replica, ranges);
    } else {
      remove(replica, ranges);
    }
  }

  private void removeBehindManifest(Replica replica, List<Range> unlisted) {
    var manifests = new Manifests(store, replica.id());
    long index = replica.state().index();
    long latest = manifests.latestBefore(Long.MAX_VALUE);
    // The upper half of an index changes with each recovery, which may overrule a manifest.
    boolean isOverruled = latest >> Integer.SIZE != index >> Integer.SIZE;
    if (!isOverruled && unlisted.stream().noneMatch(it -> it.isHeldIn(store))) {
      return;
    }
    if (latest < index) {
      manifests.add(replica.state());
    }
    unlisted.add(new Range(replica.id().manifests(), 0, index));
    // Outputs that came as copies of history may not have been flushed.
    store.flush(
        List.of(replica.id(), replica.id().cleaned(), replica.id().manifests()),
        () -> remove(replica, unlisted));
  }

  /** The first is that of the uncleaned records. */
  private static List<Range> unlisted(PartitionId partition, Listed listed) {
    History slots = requireNonNull(listed.cleaned().stored());
    var ranges = new ArrayList<Range>();
    ranges.add(
        new Range(partition, 0, Math.max(listed.retainedFrom(), listed.cleaned().cleanedTo())));
    ranges.add(new Range(slots.key(), 0, slots.retainedFrom()));
    slots.gaps().forEach(gap -> ranges.add(new Range(slots.key(), gap.getFrom(), gap.getTo())));
    return ranges;
  }

  private void remove(Replica replica, List<Range> ranges) {
    if (replica.isDropped()) {
      return;
    }
    replica.whenStateIsDurable(
        () -> {
          for (Range range : ranges) {
            if (!replica.isDropped() && range.isHeldIn(store)) {
              store.remove(range.key(), range.from(), range.to());
            }
          }
        });
  }
}
