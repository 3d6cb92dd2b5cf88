package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.codec.BatchCursor;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.StorageSettings.TailLimits;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ages a {@code packs} store by days under a fake clock, with records that do not compress. Sizes
 * are scaled down. Space is sampled after each task, so it counts a merge's output and its inputs.
 */
class AgeingTest {
  private static final long MINUTE_MS = 60_000;
  private static final int DAY_MINUTES = 24 * 60;
  private static final int PARTITIONS = 48;
  private static final int PAYLOAD_BYTES = 2_000;
  private static final int BATCH_BYTES = BatchCursor.HEADER_BYTES + PAYLOAD_BYTES;
  private static final int BATCHES_A_MINUTE = 20;
  private static final StorageSettings SETTINGS =
      new StorageSettings(
          16 << 10, 256 << 10, 0, 16 << 10, 32 << 10, 1 << 20, new TailLimits(1, 1, 1), 1, 20);

  private final SimulatedNode node = new SimulatedNode(1, StoreFormat.PACKS, SETTINGS);
  private final List<Partition> partitions = new ArrayList<>();
  private int minute;
  private long addedBytes;
  private double worstSpace;
  private double meanSpace;
  private double writes;
  private boolean wasFull;

  private final class Partition {
    final PartitionId id = new PartitionId(16, partitions.size());
    final Queue<Integer> minutes = new ArrayDeque<>();
    final int retentionMinutes;
    long end;

    Partition(int retentionMinutes) {
      this.retentionMinutes = retentionMinutes;
    }

    void add(int atMinute) {
      node.store().add(id, next(atMinute));
    }

    /** Takes so many batches of the time that it retains, as from another store. */
    void copy(int count) {
      end = 1_000;
      List<Batch> batches =
          IntStream.range(0, count)
              .mapToObj(i -> next(-retentionMinutes * (count - i) / count))
              .toList();
      node.store().addCopied(id, PackedBatches.of(batches), 0, end);
    }

    private Batch next(int atMinute) {
      var payload = new byte[PAYLOAD_BYTES];
      node.random.nextBytes(payload);
      minutes.add(atMinute);
      addedBytes += BATCH_BYTES;
      return Samples.batch(end++, 1, atMinute * MINUTE_MS, ByteString.copyFrom(payload));
    }

    void expire() {
      while (!minutes.isEmpty() && minutes.element() < minute - retentionMinutes) {
        minutes.remove();
      }
      node.store().remove(id, 0, end - minutes.size());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"24", "2 24", "1 6 12 24"})
  void filesStayNearTheRetainedBytes(String retentionHours) throws IOException {
    start(retentionHours);
    age(DAY_MINUTES);
    age(2 * DAY_MINUTES);

    assertThat(worstSpace).isLessThan(1.15);
    assertThat(meanSpace).isLessThan(1.07);
    assertThat(writes).isLessThan(4);
  }

  @Test
  void aCopiedHistoryIsSortedOnceAndThenDiesInWholePacks() throws IOException {
    start("2 24");
    for (Partition partition : partitions) {
      int count = partition.retentionMinutes * BATCHES_A_MINUTE / PARTITIONS;
      for (int i = 0; i < count; i++) {
        partition.end = Math.max(partition.end, 1_000);
        partition.add(-partition.retentionMinutes * (count - i) / count);
        node.settle();
      }
    }
    age(DAY_MINUTES);

    assertThat(worstSpace).isLessThan(1.15);
    assertThat(writes).isLessThan(5);
  }

  @Test
  void aHistoryThatIsCopiedToSegmentsIsNotWrittenAgain() throws IOException {
    start("2 24");
    node.storage.folder().enterFeatureLevel(FeatureLevel.HISTORY_IN_SEGMENTS);
    for (Partition partition : partitions) {
      partition.copy(partition.retentionMinutes * BATCHES_A_MINUTE / PARTITIONS);
      node.settle();
    }
    assertThat((double) node.disk.writtenBytes() / addedBytes).isLessThan(1.1);
    age(DAY_MINUTES);
    assertThat(worstSpace).isLessThan(1.15);
    assertThat(writes).isLessThan(2.5);
  }

  @Test
  void aDiskThatTheRetainedRecordsFillToSevenTenthsIsNeverFull() throws IOException {
    start("2 24");
    long retainedBytes = (long) BATCHES_A_MINUTE * BATCH_BYTES * (2 + 24) * 60 / 2;
    node.disk.limitTo(retainedBytes * 10 / 7);
    age(3 * DAY_MINUTES);

    assertThat(retainedBytes()).isGreaterThan(retainedBytes * 9 / 10);
    assertThat(wasFull).isFalse();
  }

  private void start(String retentionHours) throws IOException {
    node.start();
    int[] hours = Arrays.stream(retentionHours.split(" ")).mapToInt(Integer::parseInt).toArray();
    while (partitions.size() < PARTITIONS) {
      partitions.add(new Partition(60 * hours[partitions.size() % hours.length]));
    }
  }

  private void age(int minutes) {
    long writtenBefore = node.disk.writtenBytes();
    addedBytes = 0;
    worstSpace = 0;
    meanSpace = 0;
    for (int end = minute + minutes; minute < end; minute++) {
      for (int i = 0; i < BATCHES_A_MINUTE; i++) {
        // A few partitions are far busier than the rest.
        partitions.get((int) (Math.pow(node.random.nextDouble(), 1.5) * PARTITIONS)).add(minute);
      }
      partitions.forEach(Partition::expire);
      double retainedBytes = retainedBytes();
      while (!node.run(1)) {
        worstSpace = Math.max(worstSpace, storeBytes() / retainedBytes);
        DiskSpace space = node.disk.space();
        wasFull |= space.isFull(false);
      }
      meanSpace += storeBytes() / retainedBytes / minutes;
    }
    writes = (double) (node.disk.writtenBytes() - writtenBefore) / addedBytes;
    assertThat(node.failures).isEmpty();
    System.out.printf(
        ">> By hour %d, files took %.3f times the retained bytes, and at worst %.3f, in %d files. A byte was written %.2f times%n",
        minute / 60, meanSpace, worstSpace, node.disk.folder("packs").list().size(), writes);
  }

  private long storeBytes() {
    return node.disk.folder("packs").usedBytes();
  }

  private long retainedBytes() {
    return partitions.stream().mapToLong(it -> it.minutes.size()).sum() * BATCH_BYTES;
  }
}
