package dev.baton.kafka.produce;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Status;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.OutgoingRecords;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Finds the offset of a retry that a partition knows to be stored, but no longer knows where.
 *
 * <p>The partition remembers five batches for each node, as many as a connection has in flight. But
 * a client goes on sending while it retries, so a batch that fails alone can fall further behind.
 * Its first copy has the same timestamps, and so lies shortly after the first record of that time.
 */
final class FirstOffsets {
  private static final int MAX_SEARCHED_BYTES = 16 << 20;
  private static final int READ_BYTES = 256 << 10;
  private static final int MAX_SEARCHES = 1_000;
  private static final long MAX_QUEUED_MS = 2_000;
  private static final long UNKNOWN = -1;

  private record Search(
      Client client, PartitionId partition, Records retry, long askedAtMs, LongConsumer done) {}

  private final Broker broker;

  /** Only the first is under way, so that a storm of retries cannot become one of reads. */
  private final Queue<Search> searches = new ArrayDeque<>();

  FirstOffsets(Broker broker) {
    this.broker = broker;
  }

  /** Gives -1 if this node has no replica, or if the search would cost too much. */
  void find(Client client, PartitionId partition, Records retry, LongConsumer done) {
    if (searches.size() == MAX_SEARCHES) {
      done.accept(UNKNOWN);
      return;
    }
    searches.add(new Search(client, partition, retry, broker.scheduler().nowMs(), done));
    if (searches.size() == 1) {
      begin(searches.element());
    }
  }

  /** Most old retries are strays from a connection that their producer has long since left. */
  private void begin(Search search) {
    long queuedMs = broker.scheduler().nowMs() - search.askedAtMs();
    if (search.client().isClosed() || queuedMs > MAX_QUEUED_MS) {
      broker.scheduler().soon(() -> end(UNKNOWN));
    } else {
      long timestamp = search.retry().getMaxTimestamp();
      broker.readByTime(search.partition(), 0, timestamp, first -> scan(search, first, 0));
    }
  }

  private void scan(Search search, Broker.Reading reading, long bytesBefore) {
    long bytes = bytesBefore;
    for (Batch batch : reading.batches()) {
      if (isFirstCopy(batch, search.retry())) {
        end(batch.getBaseOffset());
        return;
      }
      bytes += batch.getPayload().size();
    }
    if (reading.status() != Status.OK
        || reading.batches().isEmpty()
        || bytes > MAX_SEARCHED_BYTES) {
      end(UNKNOWN);
      return;
    }
    Batch last = reading.batches().getLast();
    long nextOffset = last.getBaseOffset() + last.getCount();
    long bytesSoFar = bytes;
    Runnable readOn =
        () ->
            broker.read(
                search.partition(), nextOffset, READ_BYTES, more -> scan(search, more, bytesSoFar));
    broker.scheduler().soon(readOn);
  }

  private static boolean isFirstCopy(Batch batch, Records retry) {
    if (batch.getCount() != retry.getCount()
        || batch.getMaxTimestamp() != retry.getMaxTimestamp()) {
      return false;
    }
    RecordBatch stored = OutgoingRecords.copyOf(batch).firstBatch();
    return stored.producerId() == retry.getProducerId()
        && stored.producerEpoch() == retry.getProducerEpoch()
        && stored.baseSequence() == retry.getFirstSequence();
  }

  private void end(long offset) {
    Search ended = searches.remove();
    if (!searches.isEmpty()) {
      broker.scheduler().soon(() -> begin(searches.element()));
    }
    ended.done().accept(offset);
  }
}
