package dev.baton.core.model;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A map for the look-ups that every message makes. Those are bound by cache misses, and a {@code
 * HashMap} has two more of them, for its node and its key.
 */
public final class PartitionMap<V> {
  private final Long2ObjectHashMap<V> byPackedId = new Long2ObjectHashMap<>(16, 0.4f, false);

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
  private int loaded;

  public @Nullable V get(PartitionId partition) {
    return byPackedId.get(partition.packed());
  }

  /** Brings the values of the first so many packed ids into the processor's cache. */
  public void load(long[] packedIds, int count) {
    var values = new Object[count];
    for (int i = 0; i < count; i++) {
      values[i] = byPackedId.get(packedIds[i]);
    }
    loaded = WorkingSets.load(values);
  }

  public int size() {
    return byPackedId.size();
  }

  public boolean containsKey(PartitionId partition) {
    return byPackedId.containsKey(partition.packed());
  }

  public void put(PartitionId partition, V value) {
    byPackedId.put(partition.packed(), value);
  }

  public V computeIfAbsent(PartitionId partition, Function<PartitionId, V> create) {
    V value = get(partition);
    if (value == null) {
      value = create.apply(partition);
      put(partition, value);
    }
    return value;
  }

  public void remove(PartitionId partition) {
    byPackedId.remove(partition.packed());
  }

  public void removeIf(Predicate<PartitionId> doomed) {
    for (var keys = byPackedId.keySet().iterator(); keys.hasNext(); ) {
      if (doomed.test(PartitionId.unpack(keys.nextLong()))) {
        keys.remove();
      }
    }
  }

  /** A copy, in order. */
  public List<PartitionId> keys() {
    return byPackedId.keySet().stream().sorted().map(PartitionId::unpack).toList();
  }

  /** A live view, in no order. */
  public Collection<V> values() {
    return Collections.unmodifiableCollection(byPackedId.values());
  }
}
