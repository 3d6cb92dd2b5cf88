package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Crossing;
import dev.baton.core.proto.Examination;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Inquiry.Examine;
import dev.baton.core.state.Crossings;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.Slots;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Describes this node's replica of a partition for an inspection, and reads its records back from
 * the files to show that they are what the log says. What proves damaged is then repaired.
 *
 * <p>Inspections take turns, a chunk at a time. One whose caller has gone is soon no longer read.
 */
public final class ReplicaInspector {
  private static final int READS_AT_ONCE = 2;
  private static final int MAX_WAITING = 10_000;
  private static final int MAX_FLAWS = 10;

  /** A caller that waits renews its inspection about every two seconds. */
  private static final long PAUSE_AFTER_MS = 5_000;

  private static final long DROP_AFTER_MS = 60_000;

  /** A sound member hears of a commit a moment after its leader. */
  private static final long CATCH_UP_MS = 1_000;

  private static final long CATCH_UP_POLL_MS = 50;

  private final Host host;
  private final Replicas replicas;
  private final HistoryRepair historyRepair;
  private final DiskChecks diskChecks;
  private final BackgroundPacer pacer;

  /** By their ids, in the order of their turns. */
  private final SequencedMap<Long, Run> runs = new LinkedHashMap<>();

  private int reading;

  public ReplicaInspector(
      Host host, Replicas replicas, HistoryRepair historyRepair, BackgroundPacer pacer) {
    this.host = host;
    this.replicas = replicas;
    this.historyRepair = historyRepair;
    this.diskChecks = new DiskChecks(host);
    this.pacer = pacer;
  }

  /** Notes that somebody still waits for an inspection, and says how far it has come here. */
  public Finding.Progress renew(long inspection) {
    var progress = Finding.Progress.newBuilder();
    Run run = runs.get(inspection);
    if (run != null) {
      run.wantedAtMs = host.scheduler().nowMs();
      progress.setBytesRead(run.jobs.stream().mapToLong(job -> job.found.getBytesRead()).sum());
      progress.setBytesLeft(
          run.jobs.stream().mapToLong(job -> job.bytes).sum() - progress.getBytesRead());
      host.scheduler().soon(this::next);
    }
    return progress.build();
  }

  /** Finds nothing if there is no replica here, or too much is waiting to be read. */
  public void examine(PartitionId partition, Examine request, Consumer<Finding.Builder> done) {
    examine(partition, request, CATCH_UP_MS, done);
  }

  private void examine(
      PartitionId partition, Examine request, long patienceMs, Consumer<Finding.Builder> done) {
    Replica replica = replicas.get(partition);
    int waiting = runs.values().stream().mapToInt(run -> run.jobs.size()).sum();
    if (replica == null || !partition.isData() || waiting >= MAX_WAITING) {
      done.accept(Finding.newBuilder());
      return;
    }
    long behind = Math.max(0, request.getCommittedIndex() - replica.state().index());
    if (behind > 0 && patienceMs > 0) {
      host.scheduler()
          .after(
              CATCH_UP_POLL_MS,
              () -> examine(partition, request, patienceMs - CATCH_UP_POLL_MS, done));
      return;
    }
    var job = new Job(replica, request.getReading(), done);
    job.found.setEntriesBehind(behind);
    if (request.getReading() == Examine.Reading.NOTHING) {
      job.pieces.stream().filter(job::isHeld).forEach(piece -> job.count(piece, piece.chunk()));
      job.finish();
    } else {
      Run run = runs.computeIfAbsent(request.getInspection(), _ -> new Run(request));
      run.wantedAtMs = host.scheduler().nowMs();
      run.jobs.add(job);
      // Until they are flushed, recent records would be read from memory.
      host.store()
          .flush(
              () ->
                  diskChecks.run(
                      request.getInspection(),
                      sound -> {
                        job.found.setUnmended(!sound);
                        run.ready.add(job);
                        next();
                      }));
    }
  }

  private void next() {
    while (reading < READS_AT_ONCE) {
      Run run = nextInTurn();
      if (run == null) {
        return;
      }
      Job job = run.ready.removeFirst();
      HistoryRepair.Piece piece = job.pieces.poll();
      if (piece == null) {
        run.finish(job);
      } else if (job.isHeld(piece)) {
        read(run, job, piece);
      } else {
        job.lacks(piece, true);
        run.ready.addFirst(job);
      }
    }
  }

  private @Nullable Run nextInTurn() {
    Run run = runs.values().stream().filter(Run::mayRead).findFirst().orElse(null);
    if (run != null) {
      runs.putLast(run.id, run);
    }
    return run;
  }

  private void read(Run run, Job job, HistoryRepair.Piece piece) {
    Chunk chunk = piece.chunk();
    reading++;
    run.flow.spend(chunk.getBytes());
    host.store()
        .digest(
            piece.key(),
            chunk.getFirstOffset(),
            chunk.getEndOffset(),
            digest -> {
              job.found.setBytesRead(job.found.getBytesRead() + chunk.getBytes());
              if (digest == chunk.getDigest()) {
                job.count(piece, chunk);
              } else if (job.lacks(piece, false)) {
                job.count(piece, chunk.toBuilder().setDigest(digest).build());
                historyRepair.scrub(job.replica, piece, () -> {});
              }
              reading--;
              run.ready.addFirst(job);
              host.scheduler().soon(this::next);
            });
  }

  /** What one inspection has asked of this node, and has yet to get. */
  private final class Run {
    final long id;
    final boolean isRenewed;
    final BackgroundPacer.Flow flow;
    final Set<Job> jobs = new LinkedHashSet<>();

    /** Those whose next chunk can be read. */
    final Deque<Job> ready = new ArrayDeque<>();

    long wantedAtMs;

    Run(Examine request) {
      id = request.getInspection();
      isRenewed = request.getRenews();
      flow =
          pacer.flow(
              BackgroundPacer.Work.VERIFY, request::getBytesPerSecond, ReplicaInspector.this::next);
      host.scheduler().after(PAUSE_AFTER_MS, this::dropIfAbandoned);
    }

    boolean mayRead() {
      return !ready.isEmpty() && unwantedForMs() < PAUSE_AFTER_MS && flow.allows();
    }

    void finish(Job job) {
      jobs.remove(job);
      if (jobs.isEmpty()) {
        runs.remove(id);
      }
      job.finish();
    }

    private long unwantedForMs() {
      return isRenewed ? host.scheduler().nowMs() - wantedAtMs : 0;
    }

    private void dropIfAbandoned() {
      if (jobs.isEmpty()) {
        return;
      }
      if (unwantedForMs() < DROP_AFTER_MS) {
        host.scheduler().after(PAUSE_AFTER_MS, this::dropIfAbandoned);
      } else {
        runs.remove(id);
        jobs.forEach(job -> job.done.accept(Finding.newBuilder()));
      }
    }
  }

  /** One replica, as it was when the question came. */
  private final class Job {
    final Replica replica;
    final Examination.Builder found;
    final Deque<HistoryRepair.Piece> pieces;
    final long bytes;
    final Crossing latest;
    final Consumer<Finding.Builder> done;

    Job(Replica replica, Examine.Reading reading, Consumer<Finding.Builder> done) {
      this.replica = replica;
      this.done = done;
      DataContent data = replica.state().data();
      found =
          Examination.newBuilder()
              .setRoute(replica.route())
              .setStartOffset(data.startOffset())
              .setEndOffset(data.endOffset())
              .setScheduled(data.schedule().pending())
              .addAllCrossings(data.crossings().all())
              .putAllGroupOffsets(data.commits().offsets());
      latest =
          found.getCrossingsCount() == 0
              ? Crossing.getDefaultInstance()
              : found.getCrossingsList().getLast();
      found.setExpired(latest.getExpired()).setCompacted(latest.getCompacted());
      pieces =
          HistoryRepair.pieces(replica)
              .filter(piece -> reading == Examine.Reading.EVERYTHING || wasMoved(piece))
              .collect(Collectors.toCollection(ArrayDeque::new));
      bytes = pieces.stream().mapToLong(piece -> piece.chunk().getBytes()).sum();
    }

    boolean isHeld(HistoryRepair.Piece piece) {
      Chunk chunk = piece.chunk();
      return host.store().firstMissing(piece.key(), chunk.getFirstOffset()) >= chunk.getEndOffset();
    }

    void count(HistoryRepair.Piece piece, Chunk asStored) {
      if (wasMoved(piece)) {
        found.setHeld(Crossings.plus(found.getHeld(), asStored));
      }
    }

    /**
     * Notes a chunk that is not there as it should be. Returns false if it has expired, or been
     * compacted.
     */
    boolean lacks(HistoryRepair.Piece piece, boolean absent) {
      Chunk chunk = piece.chunk();
      if (Verifier.isExpired(replica, piece.key(), chunk)) {
        if (wasMoved(piece) && piece.endOffset() > replica.state().data().startOffset()) {
          found.setCompacted(Crossings.plus(found.getCompacted(), chunk));
        } else if (wasMoved(piece)) {
          found.setExpired(Crossings.plus(found.getExpired(), chunk));
        }
        return false;
      }
      // Wrong records matter more than absent ones, which a copy under way leaves many of.
      if (found.getFlawsCount() < (absent ? MAX_FLAWS / 2 : MAX_FLAWS)) {
        found
            .addFlawsBuilder()
            .setFirstOffset(Slots.offset(chunk, chunk.getFirstOffset()))
            .setEndOffset(piece.endOffset())
            .setScheduled(piece.key().isScheduleLane())
            .setAbsent(absent);
      }
      return true;
    }

    void finish() {
      Finding.Builder finding = Finding.newBuilder();
      done.accept(replica.isDropped() ? finding : finding.setExamination(found));
    }

    private boolean wasMoved(HistoryRepair.Piece piece) {
      return !piece.key().isScheduleLane() && piece.endOffset() <= latest.getSealOffset();
    }
  }
}
