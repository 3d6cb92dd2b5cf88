package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;

import dev.baton.core.api.Operator;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Compact;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Wires;
import dev.baton.sim.world.Witness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** The stage and common steps of stories about a compacted topic. */
abstract class CompactionStories extends OperatorStories {
  static final long TOMBSTONE_MS = 4_000;

  KeyedTopics keyed;

  /** The committed steps of compaction, by index. */
  final SortedMap<Long, Compact> steps = new TreeMap<>();

  void begin(int oldNodes, int newNodes) {
    begin(oldNodes, newNodes, _ -> {});
  }

  void begin(int oldNodes, int newNodes, Consumer<Realm> beforeBoot) {
    start(Layout.of(oldNodes, newNodes), 1, beforeBoot);
    keyed = new KeyedTopics(scenario);
    realm.addWitness(
        new Witness() {
          @Override
          public void applied(Member by, PartitionId id, long index, Entry entry) {
            if (entry.hasCompact()) {
              steps.put(index, entry.getCompact());
            }
          }
        });
  }

  /** The two clusters have different stores. */
  void beginOn(String cluster) {
    begin(3, 3);
    if (cluster.equals(NEW)) {
      move(false);
    }
  }

  /** Moves only our topic, so the catalog stays on the old cluster. */
  void move(boolean hold) {
    finish(
        start(
            new Operator.MoveRequest(
                OLD, NEW, List.of("orders"), List.of(), 0, 0, 0, false, hold, List.of())));
  }

  /** Turns compaction on, with further configs as names and values in turn. */
  void compact(Object... configs) {
    var all = new HashMap<>(Map.of(CleanupPolicy.DELETE_RETENTION_MS, Long.toString(TOMBSTONE_MS)));
    for (int i = 0; i < configs.length; i += 2) {
      all.put(configs[i].toString(), configs[i + 1].toString());
    }
    keyed.compact(partition, all);
  }

  void write(String... batches) {
    keyed.write(partition, batches);
  }

  List<String> records() {
    return KeyedTopics.records(scenario.readAll(partition));
  }

  void awaitRecords(String... expected) {
    realm.demand(
        "the topic holds " + List.of(expected),
        2 * Scenario.STEP_LIMIT_MS,
        () -> {
          List<String> found = records();
          return found.equals(List.of(expected)) ? null : found;
        });
  }

  long swaps() {
    return count(Observer.Event.COMPACTED);
  }

  Compact.Offer awaitOffer() {
    int known = steps.size();
    scenario.runUntil(
        "an offer", () -> steps.size() > known && steps.lastEntry().getValue().hasOffer());
    return steps.lastEntry().getValue().getOffer();
  }

  /** No leader hears that these machines have an offer, though their links stay up. */
  Wires.Mend mute(List<Machine> machines) {
    return wires.alter(
        (from, _, it) -> it.hasOfferReport() && machines.contains(realm.machine(from)),
        it -> it.toBuilder().clearKind().build());
  }

  /** Whether the machine's store has the first record as its producer sent it. */
  boolean holdsInputs(Machine machine) {
    return machine.process().store().firstMissing(partition, 0) > 0;
  }

  /** The ranges of addresses that the machine holds cleaned records at, by their first. */
  List<Long> slotsOf(Machine machine) {
    RecordStore store = machine.process().store();
    PartitionId key = partition.cleaned();
    return LongStream.iterate(
            store.firstHeld(key, 0),
            from -> from < Long.MAX_VALUE,
            from -> store.firstHeld(key, store.firstMissing(key, from)))
        .boxed()
        .toList();
  }

  List<String> problems() {
    return leader().process().status().problems().stream().map(RealmStatus.Problem::cause).toList();
  }

  void demandThatAllVerifies() {
    new Recovery(scenario).demandThatAllVerifies();
  }
}
