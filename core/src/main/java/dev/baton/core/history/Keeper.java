package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.HistoryHeld;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Makes this node hold all retained history of each partition that it is a member of, and tells the
 * leader when it does.
 *
 * <pre>
 * a hole in the store       copy: a leader from anyone, a follower once its leader has it all
 * no hole, leg unreleased   flush, check the digests if others are to let go, and report
 * a digest differs          remove that chunk, which leaves a hole
 * </pre>
 */
public final class Keeper {
  private static final class Progress {
    boolean busy;

    /** The leg for which the history was last found durable and whole. */
    long heldInLeg;

    long verifiedTo;
    int mismatches;
  }

  private final Host host;
  private final Replicas replicas;
  private final Copier copier;
  private final Releases releases;
  private final Map<PartitionId, Progress> progress = new HashMap<>();

  public Keeper(
      Host host,
      Replicas replicas,
      HistoryPeers peers,
      Releases releases,
      LongSupplier moveBytesPerSecond) {
    this.host = host;
    this.replicas = replicas;
    this.releases = releases;
    this.copier = new Copier(host, peers, moveBytesPerSecond);
    host.store().onDamage(this::onDamage);
  }

  public void onDropped(PartitionId partition) {
    progress.remove(partition);
  }

  /** Takes the next step, if any. Calling it too often does no harm. */
  public void reconsider(Replica replica) {
    if (!replica.mayTakePart()) {
      return;
    }
    Progress state = progress.computeIfAbsent(replica.id(), _ -> new Progress());
    boolean whole = !copier.hasHole(replica);
    replica.setHistoryWhole(whole);
    if (state.busy) {
      return;
    }
    Route route = replica.route();
    Runnable resume =
        () -> {
          state.busy = false;
          reconsider(replica);
        };
    if (!whole) {
      state.heldInLeg = 0;
      state.verifiedTo = Math.min(state.verifiedTo, copier.firstMissing(replica));
      if (replica.leadership() != null || replica.leaderHasHistory()) {
        state.busy = true;
        copier.copy(replica, state.mismatches, resume);
      }
    } else if (route.getUnreleased() && route.getOpen()) {
      if (state.heldInLeg == route.getLeg().getNumber()) {
        report(replica);
      } else {
        state.busy = true;
        confirm(replica, state, resume);
      }
    }
  }

  /** A report lets others delete their copies, so it speaks only of what a crash would keep. */
  private void confirm(Replica replica, Progress state, Runnable done) {
    long leg = replica.route().getLeg().getNumber();
    Runnable held =
        () -> {
          state.heldInLeg = leg;
          host.journal().whenDurable(done);
        };
    if (!replica.id().isData()) {
      held.run();
      return;
    }
    List<Chunk> unverified =
        replica.route().getFormerCount() == 0
            ? List.of()
            : replica.state().data().chunks().all().stream()
                .filter(chunk -> chunk.getClosed() && chunk.getEndOffset() > state.verifiedTo)
                .toList();
    host.store().flush(() -> verify(replica, state, unverified.iterator(), held, done));
  }

  private void verify(
      Replica replica, Progress state, Iterator<Chunk> chunks, Runnable passed, Runnable failed) {
    if (!chunks.hasNext()) {
      passed.run();
      return;
    }
    Chunk chunk = chunks.next();
    host.store()
        .digest(
            replica.id(),
            chunk.getFirstOffset(),
            chunk.getEndOffset(),
            digest -> {
              if (replica.isDropped()) {
                return;
              }
              boolean expired = chunk.getEndOffset() <= replica.state().data().retainedFrom();
              if (expired || digest == chunk.getDigest()) {
                state.verifiedTo = chunk.getEndOffset();
                verify(replica, state, chunks, passed, failed);
              } else {
                reject(replica, state, chunk);
                failed.run();
              }
            });
  }

  private void reject(Replica replica, Progress state, Chunk chunk) {
    host.observer().on(Observer.Event.DIGEST_MISMATCH, replica.id());
    host.observer()
        .log(
            replica.id()
                + ": the digest differs from offset "
                + chunk.getFirstOffset()
                + ", so those records are copied again");
    state.mismatches++;
    host.store().remove(replica.id(), chunk.getFirstOffset(), chunk.getEndOffset());
  }

  private void report(Replica replica) {
    Member leader = replica.leader();
    if (host.self().equals(leader)) {
      releases.onHeld(host.self(), replica.id(), replica.route().getLeg().getNumber());
    } else if (leader != null) {
      replica.send(
          leader, PeerMessage.newBuilder().setHistoryHeld(HistoryHeld.getDefaultInstance()));
    }
  }

  private void onDamage(PartitionId partition) {
    host.observer().log(partition + ": stored records are damaged, so they are copied again");
    host.scheduler()
        .soon(
            () -> {
              Replica replica = replicas.get(partition);
              if (replica != null) {
                reconsider(replica);
              }
            });
  }
}
