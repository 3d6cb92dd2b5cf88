package dev.baton.control.salvage;

import dev.baton.core.compaction.Manifests;
import dev.baton.core.compaction.Resources;
import dev.baton.core.compaction.SlotSurvey;
import dev.baton.core.compaction.StoredRuns;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The records in this node's stores, whether or not a log lists them. They may have outlived a
 * journal, or a backup may have copied the two at different moments. Only committed batches reach a
 * store, so a recovery keeps them.
 */
final class Strays {
  private static final int READ_BYTES = 1 << 20;

  private final Host host;
  private final Replicas replicas;
  private final DataFolder folder;
  private final Resources compaction;
  private final StoredRuns runs;

  Strays(Host host, Replicas replicas, DataFolder folder, Resources compaction) {
    this.compaction = compaction;
    this.host = host;
    this.replicas = replicas;
    this.folder = folder;
    runs = new StoredRuns(compaction);
  }

  /** Where those end that have no log here, by packed partition. */
  void ends(Consumer<Map<Long, Long>> done) {
    var ends = new HashMap<Long, Long>();
    var located = new Gather();
    for (RecordStore store : stores()) {
      store.partitions().stream()
          .filter(key -> !key.isScheduleLane() && !key.isManifests())
          .map(PartitionId::owner)
          .distinct()
          .filter(key -> !store.equals(host.store()) || replicas.state(key) == null)
          .forEach(
              key ->
                  runsIn(
                      store,
                      key,
                      located.part(it -> ends.merge(key.packed(), end(it), Math::max))));
    }
    located.then(() -> done.accept(ends));
  }

  /** It finds nothing if the slots cannot be read. */
  void answer(PartitionId key, Inquiry inquiry, Consumer<Finding.Builder> done) {
    var found = Finding.Strays.newBuilder();
    Runnable readOn =
        () ->
            read(
                key,
                inquiry.getStraysFrom(),
                batches ->
                    done.accept(Finding.newBuilder().setStrays(found.addAllBatches(batches))));
    if (inquiry.getWithManifest()) {
      describeCleaned(
          key, inquiry.getStraysFrom(), found, readOn, () -> done.accept(Finding.newBuilder()));
      return;
    }
    var parts = new Gather();
    if (inquiry.getWithRuns()) {
      stores().forEach(store -> runsIn(store, key, parts.part(found::addAllRuns)));
    }
    parts.then(readOn);
  }

  /** Adds the latest manifest of any store, and the slots that go beyond that and the offset. */
  private void describeCleaned(
      PartitionId partition,
      long offset,
      Finding.Strays.Builder found,
      Runnable done,
      Runnable failed) {
    var manifests = new ArrayList<Snapshot>();
    var surveys = new ArrayList<SlotSurvey>();
    var parts = new Gather();
    for (RecordStore store : stores()) {
      new Manifests(store, partition).read(parts.part(it -> it.ifPresent(manifests::add)));
      runs.cleaned(
          store,
          partition,
          parts.part(it -> surveys.add(new SlotSurvey(compaction, store, partition, it))));
    }
    parts.then(
        () -> {
          manifests.stream()
              .max(Comparator.comparingLong(Snapshot::getIndex))
              .ifPresent(found::setManifest);
          SlotSurvey furthest =
              Collections.max(surveys, Comparator.comparingLong(SlotSurvey::cleanedTo));
          if (furthest.cleanedTo()
              <= Math.max(offset, found.getManifest().getData().getEndOffset())) {
            done.run();
            return;
          }
          // The store is from below feature level 8, or its backup has missed a manifest.
          furthest.describe(
              cleaned -> {
                cleaned.ifPresent(found::setCleaned);
                (cleaned.isPresent() ? done : failed).run();
              });
        });
  }

  /** Gives the next batches of any store, or none at their end. */
  private void read(PartitionId key, long offset, Consumer<List<Batch>> done) {
    RecordStore store =
        Collections.min(
            stores(),
            Comparator.comparingLong((RecordStore it) -> it.firstHeld(key, offset))
                .thenComparingLong(it -> -end(StoredRuns.uncleaned(it, key))));
    long from = store.firstHeld(key, offset);
    if (from == Long.MAX_VALUE) {
      done.accept(List.of());
      return;
    }
    store.read(
        key,
        from,
        READ_BYTES,
        batches -> {
          if (batches.isEmpty()) {
            // What has turned out to be damaged is no longer held.
            host.scheduler().soon(() -> read(key, from, done));
          } else {
            done.accept(batches);
          }
        });
  }

  private void runsIn(RecordStore store, PartitionId partition, Consumer<List<Chunk>> done) {
    runs.cleaned(
        store,
        partition,
        cleaned ->
            done.accept(
                Stream.concat(cleaned.stream(), StoredRuns.uncleaned(store, partition).stream())
                    .toList()));
  }

  private List<RecordStore> stores() {
    long realmId = host.directory().nodeState().getRealmId();
    return Stream.concat(
            Stream.of(host.store()),
            folder.setAside().stream()
                .filter(it -> it.realmId() == realmId)
                .map(DataFolder.SetAside::store))
        .toList();
  }

  private static long end(List<Chunk> runs) {
    return runs.stream().mapToLong(Chunk::getEndOffset).reduce(0, Math::max);
  }
}
