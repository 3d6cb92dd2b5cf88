package dev.baton.server;

import dev.baton.core.proto.Entry;
import dev.baton.core.proto.JournalRecord;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a journal's records on until their state has filled the heap, as it can once that has been
 * lowered. It then only weighs the rest, so that the node can say what heap it needs and not just
 * die. Any state that fits is let in, however far it is over the limits.
 */
final class ReplayHeap implements Consumer<JournalRecord> {
  private static final Logger LOG = LoggerFactory.getLogger(ReplayHeap.class);
  private static final long MIB = 1 << 20;

  /** A batch leaves at most its producer's place in the heap. */
  private static final int BYTES_OF_A_BATCH = 16;

  private static final int MAX_HEAP_PER_BYTE = 10;

  private final Consumer<JournalRecord> core;
  private final Runtime runtime = Runtime.getRuntime();
  private final long heapBytes = runtime.maxMemory();

  /** The collector cannot work with much less. */
  private final long marginBytes = Math.max(Math.min(heapBytes / 8, 64 * MIB), heapBytes / 32);

  /** What the journal has of each partition's state. */
  private final Map<Long, Long> weights = new HashMap<>();

  private long weight;
  private long peakWeight;
  private long weightWhenFull;
  private long usedWhenFull;

  ReplayHeap(Consumer<JournalRecord> core) {
    this.core = core;
  }

  @Override
  public void accept(JournalRecord record) {
    if (fits() && usedBytes() > heapBytes - marginBytes * 2 / 3 && collect()) {
      noteIfFull();
    }
    weigh(record);
    if (fits()) {
      core.accept(record);
    }
  }

  boolean fits() {
    return usedWhenFull == 0;
  }

  /** After the last record: why the node cannot start, if it cannot. */
  Optional<String> objection() {
    if (fits()) {
      return Optional.empty();
    }
    double perByte = Math.min(MAX_HEAP_PER_BYTE, (double) usedWhenFull / (weightWhenFull + 1));
    long stateBytes = usedWhenFull + (long) ((peakWeight - weightWhenFull) * perByte);
    return Optional.of(
        "its state does not fit in a heap of %d MiB. Nothing is lost: %s"
            .formatted(heapBytes / MIB, remedy(stateBytes)));
  }

  /** After the last record. Such a node starts, but may run out of memory at its work. */
  void warnIfTight() {
    long limit = heapBytes * 3 / 4;
    if (usedBytes() > limit && collect() && usedBytes() > limit) {
      LOG.warn(
          "The state takes {} of the heap's {} MiB, so memory may run out: {}",
          usedBytes() / MIB,
          heapBytes / MIB,
          remedy(usedBytes()));
    }
  }

  private void noteIfFull() {
    long used = usedBytes();
    if (used > heapBytes - marginBytes) {
      usedWhenFull = used;
      weightWhenFull = weight;
      LOG.error("The state has filled the heap of {} MiB; weighing the rest", heapBytes / MIB);
    }
  }

  private void weigh(JournalRecord record) {
    long before = weights.getOrDefault(record.getPartition(), 0L);
    long after =
        record.hasCheckpoint() || record.hasTombstone() ? record.getSerializedSize() : before;
    for (Entry entry : record.getEntries().getEntriesList()) {
      after += entry.hasRecords() ? BYTES_OF_A_BATCH : entry.getSerializedSize();
    }
    weights.put(record.getPartition(), after);
    weight += after - before;
    peakWeight = Math.max(peakWeight, weight);
  }

  /** State should take half of a heap at most. */
  private static String remedy(long stateBytes) {
    return "start the node with about -Xmx%dm"
        .formatted(Math.ceilDiv(2 * stateBytes, 64 * MIB) * 64);
  }

  private long usedBytes() {
    return runtime.totalMemory() - runtime.freeMemory();
  }

  /** False if the JVM has been told to ignore this, and garbage would count as state. */
  private static boolean collect() {
    long before = collections();
    System.gc();
    return collections() > before;
  }

  private static long collections() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }
}
