package dev.baton.control.salvage;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.RecordStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The records that have outlived this node's journal. Only committed batches reach a store, so if
 * no log of a partition is left, a recovery goes on from them. It only describes them: the members
 * then take back what matches.
 */
final class Strays {
  private final Host host;
  private final Replicas replicas;
  private final DataFolder folder;
  private final Set<PartitionId> reading = new HashSet<>();

  /** Reading a large store outlasts the round that asked, so a later one finds the result here. */
  private final Map<PartitionId, StoreSurvey.Beyond> read = new HashMap<>();

  Strays(Host host, Replicas replicas, DataFolder folder) {
    this.host = host;
    this.replicas = replicas;
    this.folder = folder;
  }

  /** By packed partition. */
  Map<Long, Long> ends() {
    var ends = new HashMap<Long, Long>();
    for (RecordStore store : stores().toList()) {
      store.partitions().stream()
          .filter(key -> key.equals(key.owner()))
          .filter(key -> !store.equals(host.store()) || replicas.state(key) == null)
          .forEach(key -> ends.merge(key.packed(), end(store, key), Math::max));
    }
    return ends;
  }

  /** Describes the store that goes furthest. It does not answer while an earlier call reads. */
  void survey(PartitionId partition, SurvivingLog blank, Consumer<StoreSurvey.Beyond> done) {
    StoreSurvey.Beyond known = read.get(partition);
    if (known != null) {
      done.accept(known);
    } else if (reading.add(partition)) {
      RecordStore best =
          stores().max(Comparator.comparingLong(it -> end(it, partition))).orElseThrow();
      new StoreSurvey(
              host,
              best,
              blank,
              (_, found) -> {
                reading.remove(partition);
                read.put(partition, found);
                done.accept(found);
              })
          .run();
    }
  }

  void forget(PartitionId partition) {
    read.remove(partition);
  }

  private Stream<RecordStore> stores() {
    long realmId = host.directory().nodeState().getRealmId();
    return Stream.concat(
        Stream.of(host.store()),
        folder.setAside().stream()
            .filter(it -> it.realmId() == realmId)
            .map(DataFolder.SetAside::store));
  }

  private static long end(RecordStore store, PartitionId key) {
    long end = 0;
    for (long from = store.firstHeld(key, 0);
        from < Long.MAX_VALUE;
        from = store.firstHeld(key, end)) {
      end = store.firstMissing(key, from);
    }
    return end;
  }
}
