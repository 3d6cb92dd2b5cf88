package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Route;
import dev.baton.core.state.History;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Puts off the copy of a history while this node stands in for a member that may only be
 * restarting. New records have all their replicas meanwhile, and the seat goes back with the node.
 *
 * <p>It waits only while a majority of the members say that they have the whole history, so that
 * the loss of a minority of their disks still loses nothing.
 */
public final class StandIns {
  /** A machine has rebooted by then. */
  private static final long MAX_WAIT_MS = 300_000;

  /** The wait grows with the copy that it may save: a second for each megabyte on this node. */
  private static final long BYTES_PER_MS = 1_000;

  private static final long LEAST_BYTES = 64 << 10;

  /** The controller has given a node that returned its seats back by then, if it is going to. */
  private static final long RETURN_MS = 60_000;

  private static final long REVIEW_MS = 1_000;

  private final Host host;
  private final HistoryPeers peers;
  private long waitingBytes;

  StandIns(Host host, HistoryPeers peers) {
    this.host = host;
    this.peers = peers;
  }

  /** Whether a former member of the partition is down, and might still be waited for. */
  public static boolean expectsHolder(NodeDirectory directory, Route route) {
    return route.getFormerCount() == 1
        && route.getFormer(0).getCluster().equals(route.getLeg().getCluster())
        && route.getFormer(0).getNodesList().stream()
            .anyMatch(
                node ->
                    !directory.isUp(node)
                        && directory.downForMs(node) < MAX_WAIT_MS
                        && !directory.duties().isLeaving(node));
  }

  boolean isWorthWaiting(Replica replica) {
    return replica.mayTakePart()
        && expectsHolder(host.directory(), replica.route())
        && bytes(replica) >= LEAST_BYTES;
  }

  /** Runs {@code done} once the copy should begin, or is no longer needed. */
  void await(Replica replica, Runnable done) {
    new Wait(replica, done).askMembers();
  }

  /**
   * Gives the offset before which the release takes no copy of a record away. That is zero unless
   * its one former member has only stood in.
   */
  void findFirstReleased(Replica replica, LongConsumer done) {
    List<Integer> former = Routes.formerNodes(replica.route());
    if (former.size() == 1 && !replica.route().hasStandbys()) {
      peers.askWhereItStoodIn(former.getFirst(), replica.id(), done);
    } else {
      done.accept(0);
    }
  }

  private static long bytes(Replica replica) {
    return replica.state().content().histories().stream().mapToLong(History::bytes).sum();
  }

  private final class Wait {
    private final Replica replica;
    private final Runnable done;
    private final long bytes;
    private final long sinceMs = host.scheduler().nowMs();

    Wait(Replica replica, Runnable done) {
      this.replica = replica;
      this.done = done;
      bytes = bytes(replica);
      waitingBytes += bytes;
    }

    /** A drained member is about to go, so its copy does not count. */
    void askMembers() {
      List<Integer> members = Routes.nodes(replica.route().getLeg());
      List<Integer> others =
          members.stream()
              .filter(node -> node != host.node() && !host.directory().isDraining(node))
              .toList();
      findWholeCopies(others.iterator(), members.size() / 2 + 1);
    }

    private void findWholeCopies(Iterator<Integer> unasked, int needed) {
      if (needed == 0) {
        replica.setStandingIn(true);
        host.scheduler().after(REVIEW_MS, this::review);
      } else if (unasked.hasNext()) {
        peers.askIfWhole(
            unasked.next(),
            replica.id(),
            whole -> findWholeCopies(unasked, needed - (whole ? 1 : 0)));
      } else {
        end();
      }
    }

    private void review() {
      if (replica.mayTakePart() && (awaitsHolder() || awaitsReturnOfSeat())) {
        askMembers();
      } else {
        end();
      }
    }

    private boolean awaitsHolder() {
      return expectsHolder(host.directory(), replica.route())
          && waitedMs()
              < Math.min(
                  waitingBytes / host.scheduler().scale().ofTraffic(BYTES_PER_MS), MAX_WAIT_MS);
    }

    private boolean awaitsReturnOfSeat() {
      return host.routes().formerHoldersAreUp(replica.route())
          && waitedMs() < MAX_WAIT_MS + RETURN_MS
          && Routes.formerNodes(replica.route()).stream()
              .anyMatch(node -> host.directory().upForMs(node) < RETURN_MS);
    }

    private long waitedMs() {
      return host.scheduler().nowMs() - sinceMs;
    }

    private void end() {
      waitingBytes -= bytes;
      replica.setStandingIn(false);
      host.scheduler().soon(done);
    }
  }
}
