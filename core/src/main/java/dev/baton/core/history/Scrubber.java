package dev.baton.core.history;

import dev.baton.core.history.HistoryRepair.Piece;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.DataFolder.ScrubMark;
import dev.baton.core.state.History;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reads all stored history slowly, over and over, so that damage is repaired before it spreads. A
 * pass goes once round the store from where the last run had come, so restarts hide no part of it.
 */
public final class Scrubber {
  /** At this period a node reads 4 TB at the minimum rate. */
  public static final long DEFAULT_PERIOD_HOURS = 7 * 24;

  private static final long FIRST_PASS_AFTER_MS = 10_000;
  private static final long BETWEEN_PASSES_MS = 3_600_000;
  private static final long MIN_BYTES_PER_SECOND = 8_000_000;

  /** A small chunk costs the disk as much as one of this size. */
  private static final int MIN_CHUNK_BYTES = 160_000;

  private static final long SAVE_MARK_MS = 5_000;

  private static final Comparator<ScrubMark> ORDER =
      Comparator.comparing((ScrubMark it) -> it.key().owner())
          .thenComparing(ScrubMark::key)
          .thenComparingLong(ScrubMark::offset);

  /** Those chunks of a partition that lie after the pass's first mark, or the others. */
  private record Visit(PartitionId partition, boolean afterStart) {}

  private final Host host;
  private final Replicas replicas;
  private final HistoryRepair historyRepair;
  private final DataFolder folder;
  private final ScrubMark start;
  private final long periodSeconds;
  private final BackgroundPacer.Flow flow;
  private Runnable onAllowed = () -> {};
  private long savedAtMs;
  private long bytesPerSecond = MIN_BYTES_PER_SECOND;

  /** A large store is read fast enough that a pass takes no longer than the period. */
  public Scrubber(
      Host host,
      Replicas replicas,
      HistoryRepair historyRepair,
      DataFolder folder,
      BackgroundPacer pacer,
      long periodHours) {
    this.host = host;
    this.replicas = replicas;
    this.historyRepair = historyRepair;
    this.folder = folder;
    start = folder.scrubMark();
    periodSeconds = periodHours * 3_600;
    flow = pacer.flow(BackgroundPacer.Work.SCRUB, () -> bytesPerSecond, () -> onAllowed.run());
  }

  public void start() {
    host.scheduler().after(FIRST_PASS_AFTER_MS, this::startPass);
  }

  private void startPass() {
    host.store().checkLayout(() -> {});
    host.journal().check(() -> {});
    savedAtMs = host.scheduler().nowMs();
    long bytes =
        replicas.all().stream()
            .flatMap(replica -> replica.state().content().histories().stream())
            .mapToLong(History::bytes)
            .sum();
    bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytes / periodSeconds);
    List<PartitionId> all = replicas.all().stream().map(Replica::id).sorted().toList();
    nextReplica(
        Stream.of(true, false)
            .flatMap(afterStart -> all.stream().map(it -> new Visit(it, afterStart)))
            .toList()
            .iterator());
  }

  private void nextReplica(Iterator<Visit> visits) {
    while (visits.hasNext()) {
      Visit visit = visits.next();
      Replica replica = replicas.get(visit.partition());
      int side = visit.partition().compareTo(start.key().owner());
      if (replica == null || (side != 0 && (side > 0) != visit.afterStart())) {
        continue;
      }
      List<Piece> pieces =
          HistoryRepair.pieces(replica)
              .filter(it -> (ORDER.compare(markOf(it), start) > 0) == visit.afterStart())
              .sorted(Comparator.comparing(Scrubber::markOf, ORDER))
              .toList();
      if (!pieces.isEmpty()) {
        nextPiece(replica, pieces.iterator(), visits);
        return;
      }
    }
    host.scheduler().after(BETWEEN_PASSES_MS, this::startPass);
  }

  private void nextPiece(Replica replica, Iterator<Piece> pieces, Iterator<Visit> rest) {
    if (!pieces.hasNext()) {
      nextReplica(rest);
      return;
    }
    if (!flow.allows()) {
      onAllowed = () -> nextPiece(replica, pieces, rest);
      return;
    }
    Piece piece = pieces.next();
    flow.spend(
        Math.max(
            piece.chunk().getBytes(), host.scheduler().scale().ofOnePartition(MIN_CHUNK_BYTES)));
    historyRepair.scrub(
        replica,
        piece,
        () -> {
          if (host.scheduler().nowMs() - savedAtMs >= SAVE_MARK_MS) {
            savedAtMs = host.scheduler().nowMs();
            folder.saveScrubMark(markOf(piece));
          }
          host.scheduler().soon(() -> nextPiece(replica, pieces, rest));
        });
  }

  private static ScrubMark markOf(Piece piece) {
    return new ScrubMark(piece.key(), piece.chunk().getFirstOffset());
  }
}
