package dev.baton.control.salvage;

import dev.baton.core.leg.Host;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Entry;
import dev.baton.core.state.PartitionState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Reads what a survivor's store holds beyond its committed state.
 *
 * <p>Others can commit a batch before this node's journal has synced it, and the store does not
 * wait for the journal. So a crash can leave batches that the log lacks, or in whose place it has a
 * deposed leader's. Only committed batches reach a store, so they are the ones to keep.
 */
final class StoreSurvey {
  private static final int READ_BYTES = 1 << 20;

  /** A batch that the tail would store, and the number of entries before the one that does. */
  private record Pending(long endOffset, long digest, int entriesBefore) {}

  private final Host host;
  private final SurvivingLog log;
  private final BiConsumer<SurvivingLog, List<Chunk>> done;
  private final Queue<PartitionId> unread = new ArrayDeque<>();
  private final Map<PartitionId, Long> committedEnds = new HashMap<>();
  private final Map<PartitionId, NavigableMap<Long, Pending>> pending = new HashMap<>();

  /** One for each batch of records. Those of a lane are no use without their due times. */
  private final List<Chunk> stored = new ArrayList<>();

  private int soundEntries;

  /**
   * @param done given the log up to where the store contradicts it, and the records after that
   */
  StoreSurvey(Host host, SurvivingLog log, BiConsumer<SurvivingLog, List<Chunk>> done) {
    this.host = host;
    this.log = log;
    this.done = done;
  }

  void run() {
    var state = new PartitionState(log.committed());
    state.content().histories().forEach(it -> committedEnds.put(it.key(), it.nextOffset()));
    for (Entry entry : log.tail()) {
      state.apply(
          entry,
          (key, batch) ->
              pendingOf(key)
                  .put(
                      batch.getBaseOffset(), new Pending(end(batch), digest(batch), soundEntries)));
      soundEntries++;
    }
    state.content().histories().forEach(it -> unread.add(it.key()));
    readNextHistory();
  }

  private void readNextHistory() {
    PartitionId key = unread.poll();
    if (key != null) {
      read(key, committedEnds.getOrDefault(key, 0L));
    } else {
      SurvivingLog sound = log.first(soundEntries);
      done.accept(sound, stored.isEmpty() ? List.of() : chunksAfter(sound));
    }
  }

  private void read(PartitionId key, long offset) {
    long from = host.store().firstHeld(key, offset);
    if (from == Long.MAX_VALUE) {
      readNextHistory();
      return;
    }
    host.store()
        .read(
            key,
            from,
            READ_BYTES,
            batches -> {
              batches.forEach(batch -> note(key, batch));
              // What has turned out to be damaged is no longer held.
              long next = batches.isEmpty() ? from : end(batches.getLast());
              host.scheduler().soon(() -> read(key, next));
            });
  }

  private void note(PartitionId key, Batch batch) {
    for (Pending rival : pendingOf(key).headMap(end(batch), false).reversed().values()) {
      if (rival.endOffset() <= batch.getBaseOffset()) {
        break;
      }
      if (rival.digest() != digest(batch)) {
        soundEntries = Math.min(soundEntries, rival.entriesBefore());
      }
    }
    if (key.equals(key.owner())) {
      long nowMs = host.scheduler().wallClockMs();
      stored.add(
          Chunk.newBuilder()
              .setFirstOffset(batch.getBaseOffset())
              .setEndOffset(end(batch))
              .setBytes(batch.getPayload().size())
              .setMaxTimestamp(batch.getMaxTimestamp())
              .setFirstAppendMs(nowMs)
              .setLastAppendMs(nowMs)
              .setDigest(digest(batch))
              .build());
    }
  }

  private List<Chunk> chunksAfter(SurvivingLog sound) {
    long logEnd = sound.fold(BatchSink.NONE).data().records().nextOffset();
    var chunks = new ArrayList<Chunk>();
    for (Chunk next : stored) {
      if (next.getFirstOffset() >= logEnd) {
        boolean joins =
            !chunks.isEmpty() && chunks.getLast().getEndOffset() == next.getFirstOffset();
        chunks.add(joins ? join(chunks.removeLast(), next) : next);
      }
    }
    return chunks;
  }

  private NavigableMap<Long, Pending> pendingOf(PartitionId key) {
    return pending.computeIfAbsent(key, _ -> new TreeMap<>());
  }

  private static Chunk join(Chunk first, Chunk next) {
    return first.toBuilder()
        .setEndOffset(next.getEndOffset())
        .setBytes(first.getBytes() + next.getBytes())
        .setMaxTimestamp(Math.max(first.getMaxTimestamp(), next.getMaxTimestamp()))
        .setDigest(first.getDigest() + next.getDigest())
        .build();
  }

  private static long end(Batch batch) {
    return batch.getBaseOffset() + batch.getCount();
  }

  private static long digest(Batch batch) {
    return Digests.of(batch, batch.getChecksum());
  }
}
