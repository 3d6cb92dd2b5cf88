package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.Meter;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkCopied;
import dev.baton.core.proto.HistoryHeld;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.core.state.History;
import dev.baton.core.state.PartitionState;
import dev.baton.core.state.Slots;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes this node hold all retained history of each partition that it is a member or a standby of,
 * and tells the leader when it does. It does one thing at a time for each partition.
 *
 * <pre>
 * records are set aside     take back those that a digest proves
 * a hole in a stand-in      wait for the member that it replaces, as StandIns allows
 * a hole since a move       copy that first, whatever the leader lacks
 * the leader copies a chunk copy that, while its page cache has it
 * a hole in the store       copy: a leader from anyone, a follower once its leader has all it can get
 * a few chunks are filled   flush, and check them while the copy goes on
 * the holes are filled      flush, and check the digests of what was copied
 * no hole, not yet a member report to a plan that copies first
 * no hole, leg unreleased   flush, check the digests that ReleaseChecks names, and report
 * a digest differs          remove that chunk, which leaves a hole
 * either, after a report    take the report back
 * </pre>
 */
public final class HistoryRepair {
  private static final long REPORT_AGAIN_MS = 500;
  private static final int MAX_CHUNKS_AT_LEADER = 16;

  /** One chunk of one history. */
  record Piece(PartitionId key, Chunk chunk) {
    /** The true one, though a cleaned chunk is given by address. */
    long endOffset() {
      return Slots.offset(chunk, chunk.getEndOffset());
    }
  }

  private static final class Progress {
    boolean busy;

    /** The leg for which the history was last found durable and whole. */
    long heldInLeg;

    /** The chunks whose digests this incarnation has checked, and had no cause to doubt since. */
    final Set<Piece> verified = new HashSet<>(0);

    /** The leg in which it has last reported. */
    long reportedInLeg;

    /** The leg in which a copy has last fetched all that any holder would give. */
    long copiedInLeg;

    /** The leg in which it has last finished waiting as a stand-in. */
    long waitedInLeg;

    /** The chunks that copies have gone into, and that nothing else is going to check. */
    final SequencedSet<Piece> unchecked = new LinkedHashSet<>(0);

    /** The chunks that the leader has just copied. */
    final Deque<ChunkCopied> atLeader = new ArrayDeque<>(0);

    /** Whether it has waited as a stand-in. */
    boolean hasStoodIn;

    /** The first offset of any chunk of plain records that a copy has gone into. */
    long copiedFrom = Long.MAX_VALUE;

    boolean unflushed;

    /** From the start of a copy until the flush after it has ended. */
    boolean atRiskInACrash;

    /** The state against which the records that are set aside have been tried. */
    @Nullable PartitionState reclaimedFor;

    int failures;
  }

  private final Host host;
  private final Replicas replicas;
  private final Verifier verifier;
  private final Copier copier;
  private final StandIns standIns;
  private final Reclaimer reclaimer;
  private final Releases releases;
  private final HistoryReports reports;
  private final Map<PartitionId, Progress> progress = new HashMap<>();

  public HistoryRepair(
      Host host,
      Replicas replicas,
      HistoryPeers peers,
      Releases releases,
      HistoryReports reports,
      DataFolder folder,
      BackgroundPacer pacer,
      CopyLimits limits) {
    this.host = host;
    this.replicas = replicas;
    this.releases = releases;
    this.reports = reports;
    this.verifier = new Verifier(host, peers, pacer);
    this.copier = new Copier(host, peers, verifier, pacer, limits, this::onNoRoom);
    this.standIns = new StandIns(host, peers);
    peers.onAskedIfWhole(this::isWhole, this::stoodInFrom);
    this.reclaimer = new Reclaimer(host, folder);
    host.store().onDamage(this::onDamage);
  }

  /** The bytes that this node has copied from others. */
  public Meter copied() {
    return copier.copied();
  }

  /** The part of them for which it was {@link Routes#isFirstToCopy}. */
  public Meter copiedFirst() {
    return copier.copiedFirst();
  }

  /** To be called once in each of the pacer's intervals. */
  public void onInterval() {
    copier.onInterval();
  }

  public void onReset() {
    copier.onReset();
  }

  public void setDiskSpace(DiskSpace space) {
    reclaimer.setDiskSpace(space);
  }

  public void onDropped(PartitionId partition) {
    progress.remove(partition);
    reports.onDropped(partition);
  }

  /** A follower that is too far behind its leader copies the rest once that has everything. */
  public void onChunkCopied(PartitionId partition, ChunkCopied chunk) {
    Replica replica = replicas.get(partition);
    Progress state = progress.get(partition);
    if (replica != null
        && state != null
        && partition.isData()
        && state.atLeader.size() < MAX_CHUNKS_AT_LEADER) {
      state.atLeader.add(chunk);
      reconsider(replica);
    }
  }

  /** Takes the next step, if any. Calling it too often does no harm. */
  public void reconsider(Replica replica) {
    reclaimIfDue(replica);
    if (replica.isDropped()) {
      return;
    }
    boolean holed = verifier.firstHole(replica, Map.of()) != null;
    reportState(replica, holed);
    if (!keepsHistory(host, replica)) {
      return;
    }
    if (Routes.isStandIn(replica.route(), host.node())) {
      // Should it lead, its followers must not wait for it to copy first.
      replica.setHistoryWhole(true);
      return;
    }
    Progress state = progressOf(replica);
    long leg = replica.route().getLeg().getNumber();
    replica.setHistoryWhole(
        !holed || state.copiedInLeg == leg || host.directory().nodeState().getDiskLow());
    if (holed) {
      state.heldInLeg = 0;
      state.verified.removeIf(piece -> !verifier.isHeld(piece));
    }
    Route route = replica.route();
    if (route.getUnreleased() && state.reportedInLeg == leg && state.heldInLeg != leg) {
      report(replica, Releases.NO_LEG);
    }
    if (state.busy) {
      return;
    }
    if (holed) {
      if (state.waitedInLeg != leg && standIns.isWorthWaiting(replica)) {
        Runnable resume = occupy(replica, state);
        state.hasStoodIn = true;
        standIns.await(
            replica,
            () -> {
              state.waitedInLeg = replica.route().getLeg().getNumber();
              resume.run();
            });
      } else if (replica.leadership() != null || replica.leaderHasHistory()) {
        Runnable resume = occupy(replica, state);
        copy(
            replica,
            state,
            /* onlyRecent= */ false,
            () -> {
              state.copiedInLeg = leg;
              resume.run();
            });
      } else if (recentHoles(replica, state).next() != null) {
        copy(replica, state, /* onlyRecent= */ true, occupy(replica, state));
      }
    } else if (state.unflushed && !(state.unchecked.isEmpty() && ReleaseChecks.isDue(replica))) {
      // No journal has what was copied, so a crash would undo the repair until it is flushed.
      flush(replica, state, occupy(replica, state));
    } else if (!state.unchecked.isEmpty()) {
      checkCopy(replica, state, occupy(replica, state));
    } else if (!replica.mayTakePart()) {
      if (EarlyCopies.isDue(host, replica) && !EarlyCopies.report(host, replica)) {
        host.scheduler().after(REPORT_AGAIN_MS, occupy(replica, state));
      }
    } else if (route.getUnreleased() && route.getOpen()) {
      if (state.heldInLeg == leg) {
        state.reportedInLeg = leg;
        report(replica, leg);
      } else {
        confirm(replica, state, occupy(replica, state));
      }
    }
  }

  /** Tells all nodes if the replica has become whole, or has ceased to be. */
  public void reportState(Replica replica) {
    if (!replica.isDropped()) {
      reportState(replica, verifier.firstHole(replica, Map.of()) != null);
    }
  }

  private void reportState(Replica replica, boolean holed) {
    Progress known = progress.get(replica.id());
    boolean flushed = known == null || !known.atRiskInACrash;
    reports.update(
        replica, flushed && !holed, !(holed && Holes.precedeLeg(host.store(), replica.state())));
  }

  /** Checks one chunk, unless it may be being filled. */
  void scrub(Replica replica, Piece piece, Runnable done) {
    if (!keepsHistory(host, replica) || (progressOf(replica).busy && !verifier.isHeld(piece))) {
      done.run();
      return;
    }
    Progress state = progressOf(replica);
    Runnable resume = state.busy ? () -> reconsider(replica) : occupy(replica, state);
    host.observer().on(Observer.Event.SCRUBBED, replica.id());
    verifier.verify(
        replica,
        piece.key(),
        piece.chunk(),
        good -> {
          if (!good) {
            state.heldInLeg = 0;
            state.verified.remove(piece);
          }
          resume.run();
          done.run();
        });
  }

  static boolean keepsHistory(Host host, Replica replica) {
    return replica.mayTakePart()
        || EarlyCopies.isDue(host, replica)
        || (!replica.isDropped() && Routes.isStandby(replica.route(), host.node()));
  }

  static Stream<Piece> pieces(Replica replica) {
    return replica.state().content().histories().stream()
        .flatMap(
            history -> history.chunks().stream().map(chunk -> new Piece(history.key(), chunk)));
  }

  /** No journal has copies, so a crash would lose them. */
  boolean mayHaveUnflushedCopies(PartitionId partition) {
    Progress state = progress.get(partition);
    return state != null && (state.unflushed || state.busy);
  }

  private boolean isWhole(PartitionId partition) {
    Replica replica = replicas.get(partition);
    return replica != null && !replica.isDropped() && verifier.firstHole(replica, Map.of()) == null;
  }

  /** See {@link HistoryPeers#askWhereItStoodIn}. Records that are set aside may yet come back. */
  private long stoodInFrom(PartitionId partition) {
    Replica replica = replicas.get(partition);
    Progress state = progress.get(partition);
    if (replica == null
        || state == null
        || !state.hasStoodIn
        || state.copiedFrom != Long.MAX_VALUE
        || reclaimer.mayHelp(replica)) {
      return 0;
    }
    return Math.min(host.store().firstHeld(partition, 0), replica.state().data().endOffset());
  }

  private Progress progressOf(Replica replica) {
    return progress.computeIfAbsent(replica.id(), _ -> new Progress());
  }

  /** Starts a step, and returns the action that ends it. */
  private Runnable occupy(Replica replica, Progress state) {
    state.busy = true;
    return () -> {
      state.busy = false;
      reconsider(replica);
    };
  }

  /** A former member does this too, as others may still need its copy. */
  private void reclaimIfDue(Replica replica) {
    if (!replica.isDropped() && reclaimer.mayHelp(replica)) {
      Progress state = progressOf(replica);
      if (!state.busy && !replica.state().equals(state.reclaimedFor)) {
        state.reclaimedFor = replica.state();
        reclaimer.reclaim(replica, occupy(replica, state));
      }
    }
  }

  private void flush(Replica replica, Progress state, Runnable done) {
    state.unflushed = false;
    host.store()
        .flush(
            keys(replica),
            () -> {
              if (state.atRiskInACrash) {
                state.atRiskInACrash = false;
                reportState(replica);
              }
              done.run();
            });
  }

  private void copy(Replica replica, Progress state, boolean onlyRecent, Runnable done) {
    noteHoles(replica, state);
    var checks =
        new TrailingChecks(
            host,
            verifier,
            replica,
            (piece, good) -> {
              onCopyChecked(replica, state, piece, good);
              if (good) {
                tellFollowers(replica, piece);
              }
            });
    copier.copy(
        replica,
        state.failures,
        recentHoles(replica, state),
        onlyRecent,
        checks::onAdded,
        () -> checks.end(done));
  }

  private RecentHoles recentHoles(Replica replica, Progress state) {
    return new RecentHoles(replica, host.store(), state.atLeader);
  }

  private void tellFollowers(Replica replica, Piece piece) {
    if (replica.leadership() != null && piece.key().equals(replica.id())) {
      var copied =
          ChunkCopied.newBuilder()
              .setFirstOffset(piece.chunk().getFirstOffset())
              .setEndOffset(piece.chunk().getEndOffset());
      replica.leg().getMembersList().stream()
          .filter(member -> member.getNode() != host.node())
          .forEach(member -> replica.send(member, PeerMessage.newBuilder().setChunkCopied(copied)));
    }
  }

  private void noteHoles(Replica replica, Progress state) {
    state.unflushed = true;
    state.atRiskInACrash = true;
    pieces(replica)
        .filter(piece -> piece.key().equals(replica.id()) && !verifier.isHeld(piece))
        .findFirst()
        .ifPresent(
            piece -> state.copiedFrom = Math.min(state.copiedFrom, piece.chunk().getFirstOffset()));
    // An open chunk is another piece with each batch that joins it.
    state.unchecked.removeIf(piece -> !verifier.isHeld(piece));
    pieces(replica)
        .filter(piece -> !verifier.isHeld(piece) && !ReleaseChecks.cover(replica, piece))
        .forEach(state.unchecked::add);
  }

  private void checkCopy(Replica replica, Progress state, Runnable done) {
    Piece piece = state.unchecked.removeFirst();
    if (!verifier.isHeld(piece)) {
      host.scheduler().soon(done);
      return;
    }
    verifier.verifyCopy(
        replica,
        piece.key(),
        piece.chunk(),
        good -> {
          onCopyChecked(replica, state, piece, good);
          done.run();
        });
  }

  /** A check of a copy that was made for a handoff counts for its release too. */
  private void onCopyChecked(Replica replica, Progress state, Piece piece, boolean good) {
    if (!good) {
      state.failures++;
      return;
    }
    state.unchecked.remove(piece);
    if (ReleaseChecks.isDue(replica) || EarlyCopies.isDue(host, replica)) {
      state.verified.add(piece);
    }
  }

  static List<PartitionId> keys(Replica replica) {
    return replica.state().content().histories().stream().map(History::key).toList();
  }

  /** When a seat goes back, the members need not read what its stand-in never had. */
  private void confirm(Replica replica, Progress state, Runnable done) {
    if (pieces(replica).noneMatch(piece -> ReleaseChecks.cover(replica, piece))) {
      confirm(replica, state, 0, done);
      return;
    }
    Leg asked = replica.leg();
    standIns.findFirstReleased(
        replica,
        offset -> {
          if (replica.isDropped() || !replica.leg().equals(asked)) {
            done.run();
          } else {
            confirm(replica, state, Math.min(offset, state.copiedFrom), done);
          }
        });
  }

  /** A report lets others delete their copies, so it speaks only of what a crash would keep. */
  private void confirm(Replica replica, Progress state, long checkFrom, Runnable done) {
    long leg = replica.route().getLeg().getNumber();
    List<Piece> due =
        pieces(replica)
            .filter(piece -> ReleaseChecks.cover(replica, piece))
            .filter(piece -> !piece.key().equals(replica.id()) || piece.endOffset() > checkFrom)
            .toList();
    state.verified.retainAll(pieces(replica).collect(Collectors.toSet()));
    Runnable held =
        () -> {
          state.heldInLeg = state.verified.containsAll(due) ? leg : 0;
          host.journal().whenDurable(done);
        };
    if (pieces(replica).findAny().isEmpty()) {
      state.unflushed = false;
      state.atRiskInACrash = false;
      held.run();
      return;
    }
    List<Piece> unverified = due.stream().filter(piece -> !state.verified.contains(piece)).toList();
    Runnable passed = due.isEmpty() ? held : () -> host.store().checkLayout(held);
    flush(replica, state, () -> verify(replica, state, unverified.iterator(), passed, done));
  }

  private void verify(
      Replica replica, Progress state, Iterator<Piece> pieces, Runnable passed, Runnable failed) {
    if (!pieces.hasNext()) {
      passed.run();
      return;
    }
    Piece piece = pieces.next();
    verifier.verifyCopy(
        replica,
        piece.key(),
        piece.chunk(),
        good -> {
          if (good) {
            state.verified.add(piece);
            verify(replica, state, pieces, passed, failed);
          } else {
            state.failures++;
            failed.run();
          }
        });
  }

  private void report(Replica replica, long leg) {
    Member leader = replica.leader();
    if (host.self().equals(leader)) {
      releases.onHeld(host.self(), replica.id(), leg);
    } else if (leader != null) {
      var report = PeerMessage.newBuilder().setPartition(replica.id().packed()).setLeg(leg);
      host.peers().send(leader, report.setHistoryHeld(HistoryHeld.getDefaultInstance()).build());
    }
  }

  /** A leader that has no room for copies must not keep its followers waiting. */
  private void onNoRoom() {
    replicas.all().forEach(this::reconsider);
  }

  private void onDamage(PartitionId key) {
    host.observer().on(Observer.Event.DAMAGE_FOUND, key.owner());
    // A copy that is under way could fill the hole before it is seen.
    Progress state = progress.get(key.owner());
    if (state != null) {
      state.verified.removeIf(piece -> !verifier.isHeld(piece));
    }
    host.scheduler()
        .soon(
            () -> {
              Replica replica = replicas.get(key.owner());
              if (replica != null) {
                reconsider(replica);
              }
            });
  }
}
