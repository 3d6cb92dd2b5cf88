package dev.baton.control.salvage;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.AppendTimes;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.LentEpochs;
import dev.baton.core.model.SplitBatches;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Records;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.ProducerTable;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;

/** Who sent the batches that a store holds beyond the log, so that their retries are known. */
final class StoredSequences {
  /** So many of the latest batches are noted, whoever sent them. */
  private static final int MAX_LATEST = 10_000;

  /** A quiet producer may still retry its last batches, however many others have followed. */
  private static final int BATCHES_IN_FLIGHT = 5;

  private static final int MAX_EARLIER_PRODUCERS = 50_000;

  /**
   * Each takes a place among the producers, and later one among the ranges of the forgotten.
   * Leaders search the store for earlier ones.
   */
  private static final int MAX_RESTS = 256;

  // Where this lies in the header of a Kafka batch.
  private static final int MAGIC_AT = 16;

  /** They have no payloads. The queues hold their offsets, oldest first. */
  private final NavigableMap<Long, Records> byOffset = new TreeMap<>();

  private final Queue<Long> rests = new ArrayDeque<>();
  private final Queue<Long> latest = new ArrayDeque<>();
  private final SequencedMap<Long, Queue<Long>> earlierByProducer = new LinkedHashMap<>();
  private long notedFrom;

  /** Every rest from this offset on is noted. See {@link SplitBatches}. */
  long notedFrom() {
    return notedFrom;
  }

  void note(Batch batch, long nowMs) {
    ByteBuffer header = batch.getPayload().asReadOnlyByteBuffer().slice();
    if (header.remaining() < SplitBatches.HEADER_BYTES || header.get(MAGIC_AT) != 2) {
      return;
    }
    long offset = batch.getBaseOffset();
    long producer = header.position(SplitBatches.PRODUCER_AT).getLong();
    var sent = Records.newBuilder().setCount(batch.getCount()).setAppendTimeMs(nowMs);
    if (AppendTimes.of(batch.getPayload()) != AppendTimes.NONE) {
      sent.setSentTimestamp(batch.getMaxTimestamp());
    }
    if (producer >= 0) {
      sent.setProducerId(producer)
          .setProducerEpoch(header.getShort())
          .setFirstSequence(header.getInt());
      if (BatchHeaders.kindOf(batch.getPayload()) == BatchHeaders.Kind.TRANSACTIONAL) {
        sent.getTransactionalBuilder();
      }
      byOffset.put(offset, sent.build());
      latest.add(offset);
    } else if (SplitBatches.isName(producer)) {
      byOffset.put(offset, sent.setProducerId(SplitBatches.standIn(producer)).build());
      rests.add(offset);
    }
    if (rests.size() > MAX_RESTS) {
      byOffset.remove(rests.element());
      notedFrom = rests.remove() + 1;
    }
    if (latest.size() > MAX_LATEST) {
      keepAsEarlier(latest.remove());
    }
  }

  /**
   * Notes those that lie beyond its records. No batch is stored in an epoch that the log has passed
   * or forgotten. One that says so was lent another by a node, which leaves its bytes as they were.
   */
  void applyTo(DataContent data) {
    Map<Long, Records> beyond = byOffset.tailMap(data.records().nextOffset());
    // An idle producer's epoch may be a lent one too.
    beyond.values().forEach(sent -> data.producers().recall(sent.getProducerId()));
    var epochs = new HashMap<Long, Integer>();
    data.producers().positions().forEach(it -> epochs.put(it.id(), it.epoch()));
    beyond.forEach(
        (offset, sent) -> {
          int epoch = sent.getProducerEpoch();
          if (epoch == 0) {
            epoch =
                epochs.computeIfAbsent(
                    sent.getProducerId(), _ -> epochOfUnknown(sent, data.producers()));
          }
          data.noteStored(sent.toBuilder().setProducerEpoch(epoch).build(), offset);
        });
  }

  /** The first that the log has not forgotten. No epoch is lent in a transaction, or to a rest. */
  private static int epochOfUnknown(Records sent, ProducerTable producers) {
    long id = sent.getProducerId();
    boolean mayBeLent = !sent.hasTransactional() && !SplitBatches.isName(SplitBatches.standIn(id));
    int epoch = 0;
    while (mayBeLent && epoch < Short.MAX_VALUE && producers.hasForgotten(id, epoch)) {
      epoch = LentEpochs.after(epoch);
    }
    return epoch;
  }

  private void keepAsEarlier(long offset) {
    long producer = requireNonNull(byOffset.get(offset)).getProducerId();
    Queue<Long> offsets = earlierByProducer.getOrDefault(producer, new ArrayDeque<>(1));
    earlierByProducer.putLast(producer, offsets);
    offsets.add(offset);
    if (offsets.size() > BATCHES_IN_FLIGHT) {
      byOffset.remove(offsets.remove());
    }
    if (earlierByProducer.size() > MAX_EARLIER_PRODUCERS) {
      earlierByProducer.pollFirstEntry().getValue().forEach(byOffset::remove);
    }
  }
}
