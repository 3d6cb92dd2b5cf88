package dev.baton.core.route;

import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Peers;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.DataFolder.TurnBackMark;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState;
import java.util.ArrayList;
import java.util.List;

/**
 * Remembers that a {@code JournalWitness} has seen this disk further on. The disk counts as lost in
 * each leg that names an earlier run, until no leg does.
 *
 * <p>From then on it adds a lead to the positions that it tells, which puts them past all that any
 * witness has seen. The lead is saved with the runs. So a later run either has both, or starts far
 * behind and is told again: after a crash that came before the save, or on another old disk.
 */
public final class DiskRollback {
  private static final long CHECK_MS = 5_000;

  /** A leg that names an older one than these only waits for a needless recovery. */
  private static final int MAX_RUNS = 32;

  /** Another witness may have seen more of the journal than the one that tells. */
  private static final long LEAP = 1L << 40;

  private final Scheduler scheduler;
  private final NodeDirectory directory;
  private final Peers peers;
  private final RouteTable routes;
  private final DataFolder folder;
  private boolean checking;
  private long lead;
  private long startPosition;
  private long durablePosition;

  public DiskRollback(
      Scheduler scheduler,
      NodeDirectory directory,
      Peers peers,
      RouteTable routes,
      DataFolder folder) {
    this.scheduler = scheduler;
    this.directory = directory;
    this.peers = peers;
    this.routes = routes;
    this.folder = folder;
  }

  public void start() {
    lead = folder.turnBackMark().lead();
    List<Long> runs = folder.turnBackMark().runs();
    if (!runs.isEmpty()) {
      note(runs.subList(Math.max(0, runs.size() - MAX_RUNS), runs.size()));
    }
  }

  /** Where the journal ended when this run began. */
  public void setStartPosition(long position) {
    startPosition = position;
    peers.onEarlierPosition(this::onEarlierPosition);
  }

  public void setDurablePosition(long position) {
    durablePosition = position;
    directory.setNodeState(directory.nodeState().toBuilder().setDurablePosition(lead + position));
  }

  private void onEarlierPosition(long position) {
    if (position > lead + startPosition) {
      lead = position + LEAP;
      setDurablePosition(durablePosition);
      note(List.of());
    }
  }

  private void note(List<Long> earlierRuns) {
    var runs = new ArrayList<>(earlierRuns);
    runs.add(directory.self().getIncarnation());
    folder.saveTurnBackMark(new TurnBackMark(lead, runs));
    directory.setNodeState(
        directory.nodeState().toBuilder().clearRunsSinceTurnBack().addAllRunsSinceTurnBack(runs));
    peers.announceNodeState();
    if (!checking) {
      checking = true;
      scheduler.after(CHECK_MS, this::check);
    }
  }

  /** This run goes on saying it, in case a route has yet to arrive. */
  private void check() {
    NodeState state = directory.nodeState();
    checking =
        state.getStage() != NodeState.Stage.SERVING
            || routes.all().stream()
                .filter(route -> !route.getDeleted())
                .map(route -> Routes.member(route.getLeg(), directory.self().getNode()))
                .anyMatch(named -> named != null && isBefore(named, state));
    if (checking) {
      scheduler.after(CHECK_MS, this::check);
    } else {
      folder.saveTurnBackMark(new TurnBackMark(lead, List.of()));
    }
  }

  /** Whether a leg names a run of that node from before its disk was turned back. */
  public static boolean isBefore(Member named, NodeState state) {
    return state.getRunsSinceTurnBackCount() > 0
        && named.getDisk() != 0
        && !state.getRunsSinceTurnBackList().contains(named.getIncarnation());
  }
}
