package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.WrittenBytes.Kind;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.StorageSettings.TailLimits;
import dev.baton.storage.simulated.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A {@code segments} store with many quiet partitions. */
class TailFilesTest {
  private static final int PARTITIONS = 400;
  private static final int BATCH_BYTES = 100;
  private static final int BLOCK_BYTES = 4 << 10;
  private static final long TAIL_BYTES = 1 << 20;
  private static final StorageSettings SETTINGS =
      new StorageSettings(
          16 << 10,
          256 << 10,
          0,
          BLOCK_BYTES,
          1 << 20,
          1 << 20,
          new TailLimits(TAIL_BYTES, 64, BLOCK_BYTES / 2),
          1,
          20);

  private final SimulatedNode node = new SimulatedNode(1, StoreFormat.SEGMENTS, SETTINGS);
  private MemoryDisk folder;
  private int end;

  @BeforeEach
  void start() throws IOException {
    node.start();
    folder = node.disk.folder("segments");
  }

  @Test
  void flushesPayForBytesAndNotForPartitions() throws IOException {
    node.storage.folder().enterFeatureLevel(FeatureLevel.PROOFS);
    int flushes = 100;
    for (int i = 0; i < flushes; i++) {
      addToEachAndFlush();
      assertThat(bytesOfTailFiles()).isLessThan(TAIL_BYTES * 5 / 4);
    }

    // Without tail files, each flush would write to each partition's segment.
    assertThat(node.disk.syncedFiles()).isLessThan(flushes * PARTITIONS / 5);
    cutThePowerAndCheck();
  }

  @Test
  void aWriteThatCanAffordItsAppendsWritesNothingTwice() throws IOException {
    node.storage.folder().enterFeatureLevel(FeatureLevel.PROOFS);
    // Eighty that a small write would call quiet, and enough more to pay for their appends.
    for (int i = 0; i <= 80; i++) {
      node.store()
          .add(
              new PartitionId(PartitionId.FIRST_USER_TOPIC, i),
              Samples.batch(0, i < 80 ? BLOCK_BYTES / 4 : 100 * BLOCK_BYTES));
    }
    node.settle();

    assertThat(node.storage.written().of(Kind.STORE)).isGreaterThan(120L * BLOCK_BYTES);
    assertThat(bytesOfTailFiles()).isZero();
  }

  @Test
  void belowLevelSixAFlushLeavesNothingThatEarlierBuildsWouldMiss() throws IOException {
    addToEachAndFlush();

    assertThat(folder.list())
        .allMatch(name -> name.matches("checkpoint|owner|.*[.](segment|index)"));
    assertThat(ownerVersion()).isEqualTo(1);
    cutThePowerAndCheck();
  }

  @Test
  void belowLevelSixCheckpointsWaitForABlockOfEachPartition() {
    addToEachAndFlush();
    var due = new AtomicBoolean();
    node.journal().whenLongerThan(1_000, () -> due.set(true));
    while (!due.get()) {
      node.journal().append(Samples.record(0, 10_000));
      node.settle();
    }

    assertThat(node.journal().position()).isBetween(TAIL_BYTES / 2, TAIL_BYTES / 2 + 11_000);
    assertThat(node.journal().backlog()).isZero();
  }

  @Test
  void aStoreWithTailFilesIsRefusedByEarlierBuilds() throws IOException {
    node.storage.folder().enterFeatureLevel(FeatureLevel.PROOFS);
    addToEachAndFlush();

    assertThat(folder.list()).containsExactly("0.tails", "checkpoint", "owner");
    assertThat(ownerVersion()).isEqualTo(2);
  }

  @Test
  void aTailFileThatNoStartCouldOpenIsEmptiedByACheck() throws IOException {
    node.storage.folder().enterFeatureLevel(FeatureLevel.PROOFS);
    addToEachAndFlush();
    try (DiskFile file = folder.open("0.tails")) {
      file.write(file.size() - 20, ByteBuffer.allocate(8).putLong(0, 0x5A5A5A5A));
      file.sync();
    }

    var checked = new AtomicBoolean();
    node.store().checkLayout(() -> checked.set(true));
    while (!checked.get()) {
      assertThat(node.run(1)).as("out of work").isFalse();
    }

    cutThePowerAndCheck();
  }

  @Test
  void aFullDiskGetsBackWhatWasRemovedFromATailFile() {
    node.storage.folder().enterFeatureLevel(FeatureLevel.PROOFS);
    addToEachAndFlush();
    long used = node.disk.usedBytes();
    node.disk.limitTo(used + 10_000, 10 * used);

    for (int index = 1; index < PARTITIONS; index++) {
      node.store().remove(new PartitionId(16, index), 0, Long.MAX_VALUE);
    }
    node.settle();

    assertThat(node.failures).isEmpty();
    assertThat(folder.usedBytes()).isLessThan(1_000);
  }

  @Test
  void aReplayGoesOnWhereItWasAfterItHasMovedTails() throws IOException {
    List<JournalRecord> appended =
        LongStream.range(0, 60).mapToObj(id -> Samples.record(id, 50)).toList();
    appended.forEach(node.journal()::append);
    node.settle();

    var replayed = new ArrayList<JournalRecord>();
    node.open();
    node.storage.replay(
        record -> {
          replayed.add(record);
          addToEach();
        });

    assertThat(folder.list()).anyMatch(name -> name.endsWith(".segment"));
    assertThat(replayed).isEqualTo(appended);
  }

  private void addToEach() {
    for (int index = 0; index < PARTITIONS; index++) {
      node.store().add(new PartitionId(16, index), batch(index, end));
    }
    end++;
  }

  private void addToEachAndFlush() {
    addToEach();
    node.store().flush(() -> {});
    node.settle();
    assertThat(node.failures).isEmpty();
  }

  private void cutThePowerAndCheck() throws IOException {
    node.disk.crash();
    node.start();
    for (int i = 0; i < PARTITIONS; i++) {
      int index = i;
      List<Long> digests = new ArrayList<>();
      node.store().digest(new PartitionId(16, index), 0, Long.MAX_VALUE, digests::add);
      node.settle();
      assertThat(digests)
          .containsExactly(
              Samples.digest(LongStream.range(0, end).mapToObj(it -> batch(index, it)).toList()));
    }
  }

  private long bytesOfTailFiles() throws IOException {
    long bytes = 0;
    for (String name : folder.list()) {
      if (name.endsWith(".tails")) {
        try (DiskFile file = folder.open(name)) {
          // Each run has an entry in the directory, which is much beside runs as small as these.
          bytes += file.size() - 52 * PARTITIONS;
        }
      }
    }
    return bytes;
  }

  private int ownerVersion() throws IOException {
    try (DiskFile file = folder.open("owner")) {
      return file.read(4, 4).getInt();
    }
  }

  private static Batch batch(int index, long offset) {
    return Samples.batch(offset, 1, offset, Samples.payload(index * 1000L + offset, BATCH_BYTES));
  }
}
