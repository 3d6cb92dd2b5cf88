package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.RecordStore;
import dev.baton.sim.check.SwapsAreSafe.Copy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Follows the copies of one partition's records on the members that a swap has gone without. */
final class KeptInputs {
  private record Input(Copy batch, long offset) {}

  private final PartitionId partition;
  private final Map<Integer, RecordStore> stores;
  private final Predicate<Copy> isFlushed;

  /** By a record's offset, the addresses of the batches that swaps have put it in. */
  private final Map<Long, Set<Long>> addresses = new HashMap<>();

  private final Set<Input> inputs = new LinkedHashSet<>();

  KeptInputs(PartitionId partition, Map<Integer, RecordStore> stores, Predicate<Copy> isFlushed) {
    this.partition = partition;
    this.stores = stores;
    this.isFlushed = isFlushed;
  }

  void onSwappedIn(long offset, long address, List<Integer> leftOut) {
    for (int node : leftOut) {
      copiesOn(node, offset).forEach(it -> inputs.add(new Input(it, offset)));
    }
    addresses.computeIfAbsent(offset, _ -> new LinkedHashSet<>()).add(address);
  }

  /** What a fault has taken is no longer the node's to keep. */
  void onReopened(int node) {
    inputs.removeIf(it -> it.batch.node() == node && !isHeld(it.batch));
  }

  /** Gives the offsets of the inputs in that range of which the node has no other durable copy. */
  List<Long> onRemoved(int node, PartitionId key, long from, long to) {
    var lost = new ArrayList<Long>();
    for (Input input : List.copyOf(inputs)) {
      long address = input.batch.address();
      if (input.batch.equals(new Copy(node, key, address)) && from <= address && address < to) {
        inputs.remove(input);
        if (copiesOn(node, input.offset).findAny().isEmpty()) {
          lost.add(input.offset);
        }
      }
    }
    return lost;
  }

  private Stream<Copy> copiesOn(int node, long offset) {
    Stream<Copy> cleaned =
        addresses.getOrDefault(offset, Set.of()).stream()
            .map(it -> new Copy(node, partition.cleaned(), it))
            .filter(isFlushed);
    return Stream.concat(Stream.of(new Copy(node, partition, offset)), cleaned)
        .filter(this::isHeld);
  }

  private boolean isHeld(Copy copy) {
    RecordStore store = stores.get(copy.node());
    return store != null && store.firstMissing(copy.key(), copy.address()) > copy.address();
  }
}
