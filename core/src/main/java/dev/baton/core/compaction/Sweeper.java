package dev.baton.core.compaction;

import static java.util.Objects.requireNonNull;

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
import dev.baton.core.state.Slots;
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
 * <p>It frees nothing while the store lacks records that are listed. After a restore, what it has
 * of them from another pass may be all that is left.
 */
final class Sweeper {
  private static final long RECHECK_MS = 1_000;

  private record Listed(CleanedChunks cleaned, long retainedFrom, boolean needsManifest) {}

  private record Range(PartitionId key, long from, long to) {}

  private final Host host;
  private final RecordStore store;
  private final Map<PartitionId, Listed> swept = new HashMap<>();
  private final Set<Replica> waiting = new HashSet<>();

  Sweeper(Host host) {
    this.host = host;
    this.store = host.store();
  }

  void sweep(Replica replica) {
    DataContent data = replica.state().data();
    int level = host.directory().nodeState().getFeatureLevel();
    var listed =
        new Listed(
            data.cleaned(), data.records().retainedFrom(), level >= FeatureLevel.TRANSACTIONS);
    if (replica.isDropped() || listed.equals(swept.get(replica.id()))) {
      return;
    }
    if (Holes.inRecords(store, data) && !needsRoomToCopy(replica)) {
      removeTrimmed(replica);
      if (waiting.add(replica)) {
        host.scheduler()
            .after(
                RECHECK_MS,
                () -> {
                  waiting.remove(replica);
                  sweep(replica);
                });
      }
      return;
    }
    swept.put(replica.id(), listed);
    if (listed.needsManifest()) {
      removeBehindManifest(replica, unlisted(replica.id(), listed));
    } else {
      remove(replica, unlisted(replica.id(), listed));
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

  /** Whether one may have. It then takes no more offers, as it could free nothing for them. */
  boolean isLeftBehind(Replica replica) {
    return keepsInputs(replica)
        && Holes.in(store, requireNonNull(replica.state().data().cleaned().stored()));
  }

  /** Retention frees a disk that is left behind too. */
  private void removeTrimmed(Replica replica) {
    Listed held = swept.get(replica.id());
    if (held == null) {
      return;
    }
    long startOffset = replica.state().data().startOffset();
    List<Range> trimmed =
        held.cleaned().chunks().stream()
            .takeWhile(it -> it.getEndOffset() <= startOffset)
            .map(Slots::asStored)
            .map(it -> new Range(replica.id().cleaned(), it.getFirstOffset(), it.getEndOffset()))
            .filter(this::isHeld)
            .toList();
    if (!trimmed.isEmpty()) {
      remove(replica, trimmed);
    }
  }

  private boolean needsRoomToCopy(Replica replica) {
    return host.directory().nodeState().getDiskLow()
        && !isLeftBehind(replica)
        && (keepsUpWithPass(replica.state().data().cleaned()) || isLeaderWhole(replica));
  }

  /** A pass has read all of its uncleaned inputs, and needs room on every member to go on. */
  private boolean keepsUpWithPass(CleanedChunks cleaned) {
    return cleaned.pass() != null && !Holes.in(store, requireNonNull(cleaned.stored()));
  }

  /** Whether its leader has room, and has been able to copy all that it lacked. */
  private boolean isLeaderWhole(Replica replica) {
    NodeState leader = host.directory().nodeState(replica.route().getLeader());
    return replica.leaderHasHistory()
        && leader != null
        && !leader.getDiskLow()
        && leader.getShortfallsCount() == 0;
  }

  private void removeBehindManifest(Replica replica, List<Range> unlisted) {
    var manifests = new Manifests(store, replica.id());
    long index = replica.state().index();
    long latest = manifests.latestBefore(Long.MAX_VALUE);
    // The upper half of an index changes with each recovery, which may overrule a manifest.
    boolean isOverruled = latest >> Integer.SIZE != index >> Integer.SIZE;
    if (!isOverruled && unlisted.stream().noneMatch(this::isHeld)) {
      return;
    }
    if (latest < index) {
      manifests.add(replica.state());
    }
    unlisted.add(new Range(replica.id().manifests(), 0, index));
    store.flush(List.of(replica.id(), replica.id().manifests()), () -> remove(replica, unlisted));
  }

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
            if (!replica.isDropped() && isHeld(range)) {
              store.remove(range.key(), range.from(), range.to());
            }
          }
        });
  }

  private boolean isHeld(Range range) {
    return store.firstHeld(range.key(), range.from()) < range.to();
  }
}
