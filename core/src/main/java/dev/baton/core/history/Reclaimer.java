package dev.baton.core.history;

import dev.baton.core.history.HistoryRepair.Piece;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Gap;
import dev.baton.core.state.History;
import dev.baton.core.state.PartitionState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Fills holes from the stores that are set aside, which may hold the last copy. It takes only what
 * completes a chunk to the digest that the log gives it.
 *
 * <p>What it has taken is removed there, so it needs little room, and goes on where copies wait. On
 * a disk that is short of room, it first lets that space come back.
 */
final class Reclaimer {
  private static final int READ_BYTES = 1 << 20;

  private static final long PAUSE_MS = 100;

  /** Retention may keep a store freeing for good, and what waits may be the last copy. */
  private static final long MAX_WAIT_FOR_FREEING_MS = 30_000;

  private record Range(long from, long to) {}

  private final Host host;
  private final DataFolder folder;
  private final Deque<Job> jobs = new ArrayDeque<>(0);
  private DiskSpace space = new DiskSpace(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Chunks that have been taken, and are removed from their source once they are durable. */
  private int unflushedChunks;

  Reclaimer(Host host, DataFolder folder) {
    this.host = host;
    this.folder = folder;
  }

  void setDiskSpace(DiskSpace space) {
    this.space = space;
  }

  boolean mayHelp(Replica replica) {
    return !folder.setAside().isEmpty()
        && HistoryRepair.keys(replica).stream()
            .anyMatch(
                key -> sources().stream().anyMatch(it -> it.firstHeld(key, 0) < Long.MAX_VALUE));
  }

  /** Nothing else may fill the replica's holes until {@code done} runs. */
  void reclaim(Replica replica, Runnable done) {
    replica.setReclaiming(true);
    jobs.add(new Job(replica, done));
    if (jobs.size() == 1) {
      host.scheduler().soon(jobs.getFirst()::nextChunk);
    }
  }

  private List<RecordStore> sources() {
    long realmId = host.directory().nodeState().getRealmId();
    return folder.setAside().stream()
        .filter(it -> realmId == 0 || it.realmId() == 0 || it.realmId() == realmId)
        .map(DataFolder.SetAside::store)
        .toList();
  }

  private boolean hasRoomFor(Piece piece, long waitedMs) {
    boolean roomIsComing =
        waitedMs < MAX_WAIT_FOR_FREEING_MS && (unflushedChunks > 0 || folder.isFreeing());
    return space.freeBytes() - piece.chunk().getBytes() >= space.reserveBytes() / 2
        && !(space.isShortForMerges() && roomIsComing);
  }

  private List<Range> holes(Piece piece) {
    var holes = new ArrayList<Range>();
    long end = piece.chunk().getEndOffset();
    long from = host.store().firstMissing(piece.key(), piece.chunk().getFirstOffset());
    while (from < end) {
      long to = Math.min(end, host.store().firstHeld(piece.key(), from));
      holes.add(new Range(from, to));
      from = to < end ? host.store().firstMissing(piece.key(), to) : end;
    }
    return holes;
  }

  private static void addDigests(
      RecordStore store, PartitionId key, Iterator<Range> ranges, long sum, LongConsumer done) {
    if (ranges.hasNext()) {
      Range range = ranges.next();
      store.digest(
          key, range.from(), range.to(), it -> addDigests(store, key, ranges, sum + it, done));
    } else {
      done.accept(sum);
    }
  }

  private static List<List<Gap>> gapsOf(Replica replica) {
    return replica.state().content().histories().stream()
        .filter(history -> !history.key().isCleaned())
        .map(History::gaps)
        .filter(gaps -> !gaps.isEmpty())
        .toList();
  }

  /** One pass over a replica's chunks, as they were at its start. */
  private final class Job {
    private final Replica replica;
    private final PartitionState state;
    private final List<List<Gap>> gaps;
    private final Iterator<Piece> pieces;
    private final Runnable done;

    Job(Replica replica, Runnable done) {
      this.replica = replica;
      this.done = done;
      state = replica.state();
      gaps = gapsOf(replica);
      pieces = HistoryRepair.pieces(replica).toList().iterator();
    }

    void nextChunk() {
      while (pieces.hasNext() && state.equals(replica.state()) && !replica.isDropped()) {
        Piece piece = pieces.next();
        if (!holes(piece).isEmpty()) {
          tryInTurn(piece, sources().iterator());
          return;
        }
      }
      jobs.removeFirst();
      replica.setReclaiming(false);
      if (!jobs.isEmpty()) {
        host.scheduler().soon(jobs.getFirst()::nextChunk);
      }
      done.run();
    }

    private void tryInTurn(Piece piece, Iterator<RecordStore> sources) {
      if (!sources.hasNext()) {
        host.scheduler().soon(this::nextChunk);
        return;
      }
      RecordStore source = sources.next();
      List<Range> holes = holes(piece);
      if (!holes.stream().allMatch(it -> source.firstMissing(piece.key(), it.from()) >= it.to())) {
        tryInTurn(piece, sources);
        return;
      }
      LongConsumer judge =
          digest -> {
            if (digest == piece.chunk().getDigest()) {
              folder.proved(source);
              takeOnceThereIsRoom(piece, source, holes, 0);
            } else {
              tryInTurn(piece, sources);
            }
          };
      host.store()
          .digest(
              piece.key(),
              piece.chunk().getFirstOffset(),
              piece.chunk().getEndOffset(),
              held -> addDigests(source, piece.key(), holes.iterator(), held, judge));
    }

    private void takeOnceThereIsRoom(
        Piece piece, RecordStore source, List<Range> holes, long waitedMs) {
      if (!hasRoomFor(piece, waitedMs)) {
        host.scheduler()
            .after(PAUSE_MS, () -> takeOnceThereIsRoom(piece, source, holes, waitedMs + PAUSE_MS));
      } else {
        take(piece, source, new ArrayDeque<>(holes));
      }
    }

    private void take(Piece piece, RecordStore source, Deque<Range> holes) {
      Range hole = holes.poll();
      if (hole == null) {
        long from = piece.chunk().getFirstOffset();
        long to = piece.chunk().getEndOffset();
        unflushedChunks++;
        host.store()
            .flush(
                List.of(piece.key()),
                () -> {
                  unflushedChunks--;
                  source.remove(piece.key(), from, to);
                });
        host.scheduler().soon(this::nextChunk);
        return;
      }
      source.read(
          piece.key(),
          hole.from(),
          READ_BYTES,
          read -> {
            List<Batch> batches =
                read.stream().filter(it -> it.getBaseOffset() < hole.to()).toList();
            if (batches.isEmpty() || !isWanted(piece)) {
              host.scheduler().soon(this::nextChunk);
              return;
            }
            batches.forEach(batch -> host.store().add(piece.key(), batch));
            long end = batches.getLast().getBaseOffset() + batches.getLast().getCount();
            if (end < hole.to()) {
              holes.addFirst(new Range(end, hole.to()));
            }
            host.store().whenRoom(() -> take(piece, source, holes));
          });
    }

    private boolean isWanted(Piece piece) {
      return state.equals(replica.state())
          && gaps.equals(gapsOf(replica))
          && !Verifier.isExpired(replica, piece.key(), piece.chunk());
    }
  }
}
