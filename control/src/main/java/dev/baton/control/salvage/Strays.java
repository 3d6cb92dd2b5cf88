package dev.baton.control.salvage;

import dev.baton.core.compaction.Manifests;
import dev.baton.core.compaction.Resources;
import dev.baton.core.compaction.SlotSurvey;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Snapshot;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The records that have outlived this node's journal. Only committed batches reach a store, so a
 * recovery keeps those that lie beyond the best log. It only describes them: the members then take
 * back what matches.
 */
final class Strays {
  private static final int READ_BYTES = 1 << 20;

  private record Place(RecordStore store, PartitionId partition) {}

  private record Outcome(SurvivingLog asked, SurvivingLog sound, StoreSurvey.Beyond beyond) {}

  private final Host host;
  private final Replicas replicas;
  private final DataFolder folder;
  private final Resources compaction;
  private final Map<Place, SlotSurvey> slots = new HashMap<>();
  private final Set<PartitionId> reading = new HashSet<>();

  /** Reading a large store outlasts the round that asked, so a later one finds the result here. */
  private final Map<PartitionId, Outcome> read = new HashMap<>();

  Strays(Host host, Replicas replicas, DataFolder folder, Resources compaction) {
    this.compaction = compaction;
    this.host = host;
    this.replicas = replicas;
    this.folder = folder;
  }

  /** By packed partition. */
  void ends(Consumer<Map<Long, Long>> done) {
    var places = new LinkedHashSet<Place>();
    for (RecordStore store : stores().toList()) {
      store.partitions().stream()
          .filter(key -> !key.isScheduleLane() && !key.isManifests())
          .map(PartitionId::owner)
          .filter(key -> !store.equals(host.store()) || replicas.state(key) == null)
          .forEach(key -> places.add(new Place(store, key)));
    }
    slots.keySet().retainAll(places);
    var located = new Gather();
    for (Place place : places) {
      if (!slots.containsKey(place)
          && place.store().firstHeld(place.partition().cleaned(), 0) < Long.MAX_VALUE) {
        var survey = new SlotSurvey(compaction, place.store(), place.partition());
        Consumer<SlotSurvey> keep = located.part(it -> slots.putIfAbsent(place, it));
        survey.locate(() -> keep.accept(survey));
      }
    }
    located.then(
        () ->
            done.accept(
                places.stream()
                    .collect(
                        Collectors.toMap(
                            it -> it.partition().packed(),
                            it -> end(it.store(), it.partition()),
                            Math::max))));
  }

  /** Describes the store that goes furthest, for a partition of which no log is left. */
  void survey(
      PartitionId partition,
      SurvivingLog blank,
      BiConsumer<SurvivingLog, StoreSurvey.Beyond> done) {
    describeCleaned(
        partition,
        0,
        /* withManifest= */ partition.isData(),
        cleaned ->
            surveyOnce(partition, furthest(partition), blank.skippedTo(cleaned), done)
                .ifPresent(StoreSurvey::run));
  }

  /** Describes what lies beyond a log in this node's store, and then among another's strays. */
  void surveyWith(
      int node,
      Salvager.Asker asker,
      PartitionId partition,
      SurvivingLog log,
      BiConsumer<SurvivingLog, StoreSurvey.Beyond> done) {
    BiConsumer<Inquiry.Builder, Consumer<Finding.Strays>> ask =
        (inquiry, next) ->
            asker.ask(
                node,
                partition,
                inquiry,
                finding -> {
                  if (finding.hasStrays()) {
                    next.accept(finding.getStrays());
                  } else {
                    reading.remove(partition);
                  }
                });
    StoreSurvey.Sequel sequel =
        (offset, next) ->
            ask.accept(
                Inquiry.newBuilder().setStraysFrom(offset), it -> next.accept(it.getBatchesList()));
    long logEnd = log.fold(BatchSink.NONE).data().records().nextOffset();
    ask.accept(
        Inquiry.newBuilder().setStraysFrom(logEnd).setWithManifest(true),
        first ->
            surveyOnce(partition, host.store(), log.skippedTo(first), done)
                .ifPresent(it -> it.runWith(sequel)));
  }

  /**
   * Gives the manifest of the store that goes furthest. One from below feature level 8 has none, so
   * its cleaned chunks are worked out from its slots, if they go beyond an offset.
   */
  void describeCleaned(
      PartitionId partition, long offset, boolean withManifest, Consumer<Finding.Strays> done) {
    RecordStore store = furthest(partition);
    Consumer<Optional<Snapshot>> describe =
        manifest -> {
          var found = Finding.Strays.newBuilder();
          SlotSurvey survey = slots.get(new Place(store, partition));
          if (manifest.isPresent()) {
            new PartlyHeldChunks(store, partition)
                .cut(manifest.get(), cut -> done.accept(found.setManifest(cut).build()));
          } else if (survey == null || survey.cleanedTo() <= offset) {
            done.accept(found.build());
          } else {
            survey.describe(cleaned -> done.accept(found.setCleaned(cleaned).build()));
          }
        };
    if (withManifest) {
      new Manifests(store, partition).read(describe);
    } else {
      describe.accept(Optional.empty());
    }
  }

  /** Gives the next batches of the store that goes furthest, or none at its end. */
  void read(PartitionId partition, long offset, Consumer<List<Batch>> done) {
    RecordStore store = furthest(partition);
    long from = store.firstHeld(partition, offset);
    if (from == Long.MAX_VALUE) {
      done.accept(List.of());
      return;
    }
    store.read(
        partition,
        from,
        READ_BYTES,
        batches -> {
          if (batches.isEmpty()) {
            // What has turned out to be damaged is no longer held.
            host.scheduler().soon(() -> read(partition, from, done));
          } else {
            done.accept(batches);
          }
        });
  }

  /** There is none to run if its outcome is known, or while an earlier one reads. */
  private Optional<StoreSurvey> surveyOnce(
      PartitionId partition,
      RecordStore store,
      SurvivingLog log,
      BiConsumer<SurvivingLog, StoreSurvey.Beyond> done) {
    Outcome known = read.get(partition);
    if (known != null && known.asked().equals(log)) {
      done.accept(known.sound(), known.beyond());
      return Optional.empty();
    }
    BiConsumer<SurvivingLog, StoreSurvey.Beyond> keep =
        (sound, found) -> {
          reading.remove(partition);
          read.put(partition, new Outcome(log, sound, found));
          done.accept(sound, found);
        };
    return reading.add(partition)
        ? Optional.of(new StoreSurvey(host, store, log, keep))
        : Optional.empty();
  }

  private RecordStore furthest(PartitionId partition) {
    return stores().max(Comparator.comparingLong(it -> end(it, partition))).orElseThrow();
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

  private long end(RecordStore store, PartitionId key) {
    long end = 0;
    for (long from = store.firstHeld(key, 0);
        from < Long.MAX_VALUE;
        from = store.firstHeld(key, end)) {
      end = store.firstMissing(key, from);
    }
    SlotSurvey cleaned = slots.get(new Place(store, key));
    return cleaned == null ? end : Math.max(end, cleaned.endOffset());
  }
}
