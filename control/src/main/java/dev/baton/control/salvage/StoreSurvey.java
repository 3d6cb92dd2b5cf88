package dev.baton.control.salvage;

import dev.baton.core.leg.Host;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;
import dev.baton.core.state.PartitionState;
import dev.baton.core.state.StoredTransactions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what the stores hold beyond a survivor's committed state.
 *
 * <p>Others can commit a batch before this node's journal has synced it, and the store does not
 * wait for the journal. So a crash can leave batches that the log lacks, or in whose place it has a
 * deposed leader's. Only committed batches reach a store, so they are the ones to keep.
 */
final class StoreSurvey {

  private static final long MAX_CHUNK_BYTES = 16 << 20;

  /**
   * What the store holds beyond the log.
   *
   * @param transactions the log's last state, with these records' transactions
   */
  record Beyond(
      List<Chunk> chunks,
      StoredSequences sequences,
      StoredDeliveries deliveries,
      Optional<Snapshot> transactions) {
    static final Beyond NOTHING =
        new Beyond(List.of(), new StoredSequences(), new StoredDeliveries(), Optional.empty());
  }

  /** A batch that the tail would store, and the number of entries before the one that does. */
  private record Pending(long endOffset, long digest, int entriesBefore) {}

  /** The state that the sound part of the log ends in, as the later records change it. */
  private record Sound(PartitionState state, StoredTransactions transactions) {}

  private final Host host;
  private final HolderStores stores;
  private final SurvivingLog log;
  private final BiConsumer<SurvivingLog, Beyond> done;
  private final Queue<PartitionId> unread = new ArrayDeque<>();
  private final Map<PartitionId, Long> readFrom = new HashMap<>();
  private final Map<PartitionId, NavigableMap<Long, Pending>> pending = new HashMap<>();

  /**
   * One for each batch up to the end of the tail. Those of a lane are no use without their due
   * times.
   */
  private final List<Chunk> stored = new ArrayList<>();

  private final StoredSequences sequences = new StoredSequences();
  private final StoredDeliveries deliveries = new StoredDeliveries();

  /** They wait until the store has passed the tail, and so can overrule no more of it. */
  private final Queue<StoredTransactions.Header> headers = new ArrayDeque<>();

  private @Nullable Sound sound;
  private long tailEnd;
  private int soundEntries;

  /**
   * @param done given the log up to where the store contradicts it, and the records after that
   */
  StoreSurvey(
      Host host, HolderStores stores, SurvivingLog log, BiConsumer<SurvivingLog, Beyond> done) {
    this.host = host;
    this.stores = stores;
    this.log = log;
    this.done = done;
  }

  void run() {
    var state = new PartitionState(log.committed());
    History records = state.data().records();
    stores.next(records.key(), records.nextOffset(), batches -> run(state, !batches.isEmpty()));
  }

  private void run(PartitionState state, boolean goesBeyond) {
    for (History history : state.content().histories()) {
      PartitionId key = history.key();
      boolean isLane = !key.equals(key.owner());
      // Only records beyond the state can be deliveries of what it has pending.
      readFrom.put(key, isLane && goesBeyond ? history.retainedFrom() : history.nextOffset());
    }
    for (Entry entry : log.tail()) {
      state.apply(
          entry,
          (key, batch) -> {
            pendingOf(key)
                .put(batch.getBaseOffset(), new Pending(end(batch), digest(batch), soundEntries));
            if (!key.equals(key.owner())) {
              deliveries.note(key, batch);
            }
          });
      soundEntries++;
    }
    state.content().histories().forEach(it -> unread.add(it.key()));
    unread.removeIf(PartitionId::isCleaned);
    tailEnd = state.content() instanceof DataContent data ? data.endOffset() : 0;
    readNextHistory();
  }

  private void readNextHistory() {
    PartitionId key = unread.poll();
    if (key != null) {
      read(key, readFrom.getOrDefault(key, 0L));
    } else {
      done.accept(log.first(soundEntries), stored.isEmpty() ? Beyond.NOTHING : beyond());
    }
  }

  private void read(PartitionId key, long offset) {
    stores.next(
        key,
        offset,
        batches -> {
          batches.forEach(batch -> note(key, batch));
          if (batches.isEmpty()) {
            readNextHistory();
          } else {
            host.scheduler().soon(() -> read(key, end(batches.getLast())));
          }
        });
  }

  private void note(PartitionId key, Batch batch) {
    deliveries.note(key, batch);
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
      Chunk chunk =
          Chunk.newBuilder()
              .setFirstOffset(batch.getBaseOffset())
              .setEndOffset(end(batch))
              .setBytes(batch.getPayload().size())
              .setMaxTimestamp(batch.getMaxTimestamp())
              .setFirstAppendMs(nowMs)
              .setLastAppendMs(nowMs)
              .setDigest(digest(batch))
              .build();
      if (!stored.isEmpty() && stored.getLast().getFirstOffset() >= tailEnd) {
        add(chunk, stored);
      } else {
        stored.add(chunk);
      }
      var header = StoredTransactions.Header.of(batch);
      if (!header.kind().isMarker()) {
        sequences.note(batch, nowMs);
      }
      headers.add(header);
      if (end(batch) >= tailEnd) {
        noteTransactions();
      }
    }
  }

  private PartitionState noteTransactions() {
    if (sound == null) {
      PartitionState state = log.first(soundEntries).fold(BatchSink.NONE);
      sound = new Sound(state, new StoredTransactions(state.data()));
    }
    headers.forEach(sound.transactions()::add);
    headers.clear();
    return sound.state();
  }

  private Beyond beyond() {
    PartitionState state = noteTransactions();
    long logEnd = state.data().records().nextOffset();
    var chunks = new ArrayList<Chunk>();
    stored.stream().filter(it -> it.getFirstOffset() >= logEnd).forEach(it -> add(it, chunks));
    return new Beyond(chunks, sequences, deliveries, Optional.of(state.snapshot()));
  }

  private static void add(Chunk next, List<Chunk> chunks) {
    boolean joins =
        !chunks.isEmpty()
            && chunks.getLast().getEndOffset() == next.getFirstOffset()
            && chunks.getLast().getBytes() < MAX_CHUNK_BYTES;
    chunks.add(joins ? join(chunks.removeLast(), next) : next);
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
