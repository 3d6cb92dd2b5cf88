package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Gap;
import dev.baton.core.proto.TransactionsState.Span;
import dev.baton.core.state.Aborts;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Finds the aborted transactions among some records, where the state has only a span to look in:
 * see {@link Aborts}. A consumer's next fetch goes on with the same scan, so it reads a span once.
 */
public final class AbortSearch {
  private static final int READ_BYTES = 256 << 10;
  private static final int READS_AT_ONCE = 2;

  /** A recovery or a write-off changes what a span holds, and leaves a gap. */
  private record Key(PartitionId partition, long from, List<Gap> gaps) {}

  private record Kept(SpanScan scan, long heapBytes) {}

  private final Host host;
  private final Reader reader;

  /** The least recently used comes first. */
  private final SequencedMap<Key, Kept> scans = new LinkedHashMap<>();

  /** One for each fetch or compaction that waits, and those are bounded. */
  private final Deque<Runnable> waiting = new ArrayDeque<>();

  private long keptBytes;
  private int reading;

  AbortSearch(Host host, Reader reader) {
    this.host = host;
    this.reader = reader;
  }

  /**
   * Gives those that overlap a range of stable records that compaction has yet to clean, in the
   * order of their markers. It gives nothing if some of the records cannot be read now.
   */
  public void find(
      Replica replica, long from, long to, Consumer<Optional<List<AbortedTransaction>>> done) {
    new Search(replica, from, to, done).proceed();
  }

  private void keep(Key key, SpanScan scan) {
    Kept before = scans.putLast(key, new Kept(scan, scan.heapBytes()));
    keptBytes += scan.heapBytes() - (before == null ? 0 : before.heapBytes());
    while (keptBytes > host.memory().limit(HeapShare.ABORT_SCANS) && scans.size() > 1) {
      keptBytes -= scans.pollFirstEntry().getValue().heapBytes();
    }
  }

  private void startReads() {
    while (reading < READS_AT_ONCE && !waiting.isEmpty()) {
      reading++;
      waiting.removeFirst().run();
    }
  }

  private final class Search {
    private final Replica replica;
    private final long from;
    private final long to;
    private final Consumer<Optional<List<AbortedTransaction>>> done;
    private final Deque<Span> spans;

    /** A recovery gives all that were open at a hole the same offset for their markers. */
    private final Set<AbortedTransaction> byMarker =
        new TreeSet<>(
            Comparator.comparingLong(AbortedTransaction::getMarkerOffset)
                .thenComparingLong(AbortedTransaction::getProducerId));

    Search(Replica replica, long from, long to, Consumer<Optional<List<AbortedTransaction>>> done) {
      this.replica = replica;
      this.from = from;
      this.to = to;
      this.done = done;
      DataContent data = replica.state().data();
      Aborts aborts = data.transactions().aborts();
      long listedFrom = Aborts.listedFrom(data.imports());
      spans = new ArrayDeque<>(aborts.spansToSearch(from, to));
      if (from < listedFrom) {
        long chunkFrom =
            data.records().chunks().stream()
                .filter(it -> it.getEndOffset() > from)
                .findFirst()
                .map(Chunk::getFirstOffset)
                .orElse(from);
        spans.addFirst(Span.newBuilder().setFrom(chunkFrom).setTo(listedFrom).build());
      }
      aborts.listed(from, to).stream()
          .filter(it -> it.getMarkerOffset() >= listedFrom)
          .forEach(byMarker::add);
    }

    void proceed() {
      History records = replica.state().data().records();
      Span span = spans.poll();
      if (from < records.retainedFrom()) {
        // The state forgets an abort with its records, which a reader may hold all the same.
        done.accept(Optional.empty());
      } else if (span == null) {
        done.accept(Optional.of(List.copyOf(byMarker)));
      } else {
        var key =
            new Key(replica.id(), Math.max(span.getFrom(), records.retainedFrom()), records.gaps());
        Kept kept = scans.get(key);
        SpanScan scan = kept == null ? new SpanScan(span.getFrom()) : kept.scan();
        scan.skipTo(key.from());
        advance(key, scan, span);
      }
    }

    private void advance(Key key, SpanScan scan, Span span) {
      // A gap beyond the span has taken no marker of an abort that is not listed.
      if (scan.position() < span.getTo()) {
        scan.skipTo(replica.state().data().records().skipGaps(scan.position()));
      }
      keep(key, scan);
      boolean needsSketch = span.getSketched() > 0 && scan.hasDoubts(from, to);
      if (scan.position() >= span.getTo() || (scan.hasSettledAllBefore(to) && !needsSketch)) {
        var aborted = new LinkedHashSet<>(scan.aborted(from, to));
        if (needsSketch) {
          Aborts aborts = replica.state().data().transactions().aborts();
          scan.cleared(span, aborts.reachingInto(span)).forEach(aborted::remove);
        }
        // A scan sees only the end of a transaction that began before its span.
        byMarker.addAll(aborted);
        proceed();
        return;
      }
      waiting.add(
          () ->
              reader.fetchStored(
                  replica,
                  replica.id(),
                  Math.min(scan.position(), span.getTo() - 1),
                  READ_BYTES,
                  ReadMemory.unlimited(),
                  batches -> onRead(key, scan, span, batches)));
      startReads();
    }

    private void onRead(Key key, SpanScan scan, Span span, List<Batch> batches) {
      host.observer().on(Observer.Event.ABORTS_SEARCHED, replica.id());
      reading--;
      host.scheduler().soon(AbortSearch.this::startReads);
      if (batches.isEmpty()) {
        done.accept(Optional.empty());
      } else {
        batches.forEach(scan::add);
        advance(key, scan, span);
      }
    }
  }
}
