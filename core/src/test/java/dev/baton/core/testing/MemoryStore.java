package dev.baton.core.testing;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** A store that can be written and inspected. Its asynchronous half is left to the simulator. */
public final class MemoryStore implements RecordStore {
  private final Map<PartitionId, NavigableMap<Long, Batch>> partitions = new HashMap<>();

  public long readBytes;

  /** By base offset. */
  public NavigableMap<Long, Batch> batches(PartitionId partition) {
    return partitions.computeIfAbsent(partition, _ -> new TreeMap<>());
  }

  @Override
  public void add(PartitionId partition, Batch batch) {
    batches(partition).putIfAbsent(batch.getBaseOffset(), batch);
  }

  @Override
  public void addAll(BatchCursor batches) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void remove(PartitionId partition, long fromOffset, long toOffset) {
    batches(partition).subMap(fromOffset, toOffset).clear();
  }

  @Override
  public void checkLayout(Runnable done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void erase(PartitionId partition, long fromOffset) {
    remove(partition, fromOffset, Long.MAX_VALUE);
  }

  @Override
  public List<PartitionId> partitions() {
    return List.copyOf(partitions.keySet());
  }

  @Override
  public long firstMissing(PartitionId partition, long offset) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long firstHeld(PartitionId partition, long offset) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void read(
      PartitionId partition,
      long offset,
      int maxBytes,
      ReadMemory memory,
      Consumer<List<Batch>> done) {
    List<Batch> first = memory.copy(Stream.ofNullable(batches(partition).get(offset)).toList());
    readBytes += memory.usedBytes();
    done.accept(first);
  }

  @Override
  public void read(
      PartitionId partition, long offset, int maxBytes, PackedBatches answer, Runnable done) {
    read(
        partition,
        offset,
        maxBytes,
        batches -> {
          answer.offer(PackedBatches.of(batches).batches(partition, 0, Long.MAX_VALUE));
          done.run();
        });
  }

  @Override
  public void readIntact(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Intact> done) {
    read(
        partition,
        offset,
        maxBytes,
        memory,
        batches -> done.accept(new Intact(batches, OptionalLong.empty())));
  }

  @Override
  public void skipOlder(PartitionId partition, long offset, long timestamp, LongConsumer done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void digest(PartitionId partition, long fromOffset, long toOffset, LongConsumer done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void flush(Runnable done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void flush(List<PartitionId> partitions, Runnable done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void whenRoom(Runnable action) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void onDamage(Consumer<PartitionId> listener) {
    throw new UnsupportedOperationException();
  }
}
