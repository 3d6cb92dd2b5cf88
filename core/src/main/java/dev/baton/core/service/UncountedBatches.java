package dev.baton.core.service;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * The offsets of idempotent producers' stored batches that may have too few copies. librdkafka
 * takes an acknowledgement for one of all its earlier batches too, so later ones wait for these.
 * Past a limit the oldest go, whose producers have most likely given them up.
 */
final class UncountedBatches {
  private static final int MAX_PRODUCERS = 1_000;

  /** As many as a producer may have in flight. */
  private static final int MAX_PER_PRODUCER = 5;

  private final SequencedMap<Long, SequencedSet<Long>> byProducer = new LinkedHashMap<>(0);

  boolean hasAny(long producer) {
    return !byProducer.isEmpty() && byProducer.containsKey(producer);
  }

  /** Returns all of the producer's. */
  List<Long> add(long producer, long offset) {
    SequencedSet<Long> offsets = byProducer.computeIfAbsent(producer, _ -> new LinkedHashSet<>());
    offsets.add(offset);
    List<Long> all = List.copyOf(offsets);
    if (offsets.size() > MAX_PER_PRODUCER) {
      offsets.removeFirst();
    }
    if (byProducer.size() > MAX_PRODUCERS) {
      byProducer.pollFirstEntry();
    }
    return all;
  }

  void remove(long producer, long offset) {
    byProducer.computeIfPresent(
        producer, (_, offsets) -> offsets.remove(offset) && offsets.isEmpty() ? null : offsets);
  }
}
