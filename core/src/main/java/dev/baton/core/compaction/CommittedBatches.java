package dev.baton.core.compaction;

import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.Digests;
import dev.baton.core.port.Cleaner.Rewritten;
import dev.baton.core.port.Cleaner.Tally;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.core.state.Aborts;
import dev.baton.core.state.Chunks;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a key map is shown of some batches. Aborted ones supersede nothing, and go. So markers can
 * go too, as a consumer takes a transaction for committed unless it is told otherwise.
 *
 * @param spent how many batches go unseen
 * @param lastMarker one that ends the pass's window. It stays, as it may be the partition's last
 *     record, without which a consumer that waits to reach the end never would
 */
record CommittedBatches(List<Batch> batches, int spent, @Nullable Batch lastMarker) {
  static CommittedBatches of(List<Batch> all, List<AbortedTransaction> aborted, long windowEnd) {
    var byProducer = aborted.stream().collect(groupingBy(AbortedTransaction::getProducerId));
    List<Batch> committed = all.stream().filter(it -> isCommitted(it, byProducer)).toList();
    Batch last = all.getLast();
    int others = all.size() - committed.size();
    return Chunks.end(last) == windowEnd && BatchHeaders.kindOf(last.getPayload()).isMarker()
        ? new CommittedBatches(committed, others - 1, last)
        : new CommittedBatches(committed, others, null);
  }

  /** Adds what the key map was not shown. */
  Tally complete(Tally shown) {
    long fingerprint =
        lastMarker == null
            ? 0
            : Digests.of(Chunks.end(lastMarker), 0, 0, lastMarker.getMaxTimestamp(), 0);
    return shown.plus(new Tally(lastMarker == null ? 0 : 1, spent, fingerprint, Long.MAX_VALUE));
  }

  Rewritten complete(Rewritten shown) {
    Stream<Batch> marker = lastMarker == null ? Stream.empty() : Stream.of(cleaned(lastMarker));
    return new Rewritten(
        Stream.concat(shown.batches().stream(), marker).toList(), complete(shown.tally()));
  }

  /** A recovery with no log reads a cleaned batch's offset from its payload. */
  private static Batch cleaned(Batch marker) {
    ByteString payload = BatchHeaders.withBaseOffset(marker.getPayload(), Chunks.end(marker) - 1);
    return marker.toBuilder().setPayload(payload).setChecksum(Digests.checksum(payload)).build();
  }

  private static boolean isCommitted(Batch batch, Map<Long, List<AbortedTransaction>> aborted) {
    return switch (BatchHeaders.kindOf(batch.getPayload())) {
      case PLAIN -> true;
      case COMMIT, ABORT -> false;
      case TRANSACTIONAL ->
          aborted.getOrDefault(BatchHeaders.producerId(batch.getPayload()), List.of()).stream()
              .noneMatch(it -> Aborts.overlaps(it, batch.getBaseOffset(), Chunks.end(batch)));
    };
  }
}
