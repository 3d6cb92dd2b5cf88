package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.storage.disk.WrittenBytes.Kind;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.StorageSettings.TailLimits;
import dev.baton.storage.simulated.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** A {@code packs} store appends copied history to segments. */
class CopiedHistoryTest {
  private static final int PARTITIONS = 6;
  private static final int BATCHES = 400;
  private static final int BATCHES_IN_A_READ = 10;
  private static final int PAYLOAD_BYTES = 1_000;
  private static final long HISTORY_BYTES = (long) PARTITIONS * BATCHES * PAYLOAD_BYTES;
  private static final StorageSettings SETTINGS =
      new StorageSettings(
          16 << 10, 256 << 10, 0, 2 << 10, 128 << 10, 1 << 20, new TailLimits(1, 1, 1), 3, 20);

  private SimulatedNode node = new SimulatedNode(1, StoreFormat.PACKS, SETTINGS);
  private boolean compresses;

  @Test
  void itIsWrittenOnceBesideLiveRecordsAndExpiresWithNoRewrite() throws IOException {
    copyAt(FeatureLevel.HISTORY_IN_SEGMENTS);
    assertThat(node.disk.writtenBytes()).isBetween(HISTORY_BYTES, HISTORY_BYTES * 13 / 10);
    assertThat(written(Kind.HISTORY)).isBetween(HISTORY_BYTES, HISTORY_BYTES * 11 / 10);
    assertThat(written(Kind.MERGES)).isLessThan(HISTORY_BYTES / 10);
    assertThat(segments()).hasSizeBetween(PARTITIONS * 3, PARTITIONS * 4);
    assertHolds(0);

    long merged = written(Kind.MERGES);
    expireBefore(BATCHES);
    assertThat(segments()).isEmpty();
    assertThat(written(Kind.MERGES)).isEqualTo(merged);
  }

  @Test
  void itIsCompressed() throws IOException {
    compresses = true;
    copyAt(FeatureLevel.HISTORY_IN_SEGMENTS);
    assertThat(store().usedBytes()).isLessThan(HISTORY_BYTES / 2);
    assertHolds(0);
  }

  @Test
  void belowItsLevelItGoesToPacksThatEarlierBuildsOpen() throws IOException {
    copyAt(FeatureLevel.HISTORY_IN_SEGMENTS - 1);
    assertThat(segments()).isEmpty();
    assertThat(ownerVersion()).isEqualTo(StoreOwner.FIRST_VERSION);
    assertThat(written(Kind.MERGES)).isGreaterThan(HISTORY_BYTES / 2);
  }

  @Test
  void earlierBuildsStayShutOutAfterAStart() throws IOException {
    copyAt(FeatureLevel.HISTORY_IN_SEGMENTS);
    assertThat(ownerVersion()).isEqualTo(StoreOwner.WITH_HISTORY_APART);
    node.start();
    node.storage.folder().enterRealm(7);
    node.settle();
    assertThat(ownerVersion()).isEqualTo(StoreOwner.WITH_HISTORY_APART);
  }

  @Test
  void segmentsThatAreMostlyRemovedGiveTheirSpaceBack() throws IOException {
    copyAt(FeatureLevel.HISTORY_IN_SEGMENTS);
    expireBefore(BATCHES - 50);
    assertThat(store().usedBytes()).isLessThan(HISTORY_BYTES / 4);
    assertHolds(BATCHES - 50);
  }

  @Property(tries = 40, shrinking = ShrinkingMode.OFF)
  void crashesWhileTheirRestIsRewrittenLoseNothing(@ForAll long seed) throws IOException {
    node = new SimulatedNode(seed, StoreFormat.PACKS, SETTINGS);
    copyAt(FeatureLevel.HISTORY_IN_SEGMENTS);
    for (int life = 0; life < 3; life++) {
      partitions().forEach(it -> node.store().remove(it, 0, BATCHES - 50));
      node.run(node.random.nextInt(12));
      node.crashAndStart();
    }
    assertHolds(BATCHES - 50);
  }

  private void copyAt(int level) throws IOException {
    node.start();
    node.storage.folder().enterFeatureLevel(level);
    for (int from = 0; from < BATCHES; from += BATCHES_IN_A_READ) {
      for (PartitionId partition : partitions()) {
        node.store().add(partition, batch(BATCHES + from / BATCHES_IN_A_READ));
        List<Batch> read =
            LongStream.range(from, from + BATCHES_IN_A_READ).mapToObj(this::batch).toList();
        node.store().addCopied(partition, PackedBatches.of(read), 0, BATCHES);
      }
      node.store().flush(() -> {});
      node.settle();
    }
  }

  private void expireBefore(long offset) {
    partitions().forEach(it -> node.store().remove(it, 0, offset));
    node.settle();
  }

  private void assertHolds(long from) {
    for (PartitionId partition : partitions()) {
      var digests = new ArrayList<Long>();
      node.store().digest(partition, from, BATCHES, digests::add);
      node.settle();
      assertThat(digests)
          .containsExactly(
              Samples.digest(LongStream.range(from, BATCHES).mapToObj(this::batch).toList()));
    }
    assertThat(node.failures).isEmpty();
  }

  private Batch batch(long offset) {
    return Samples.batch(
        offset,
        1,
        offset,
        compresses
            ? ByteString.copyFrom(new byte[PAYLOAD_BYTES])
            : Samples.noise(offset, PAYLOAD_BYTES));
  }

  private static List<PartitionId> partitions() {
    return LongStream.range(0, PARTITIONS).mapToObj(i -> new PartitionId(16, (int) i)).toList();
  }

  private long written(Kind kind) {
    return node.disk.written().of(kind);
  }

  private MemoryDisk store() {
    return node.disk.folder("packs");
  }

  private List<String> segments() throws IOException {
    return store().list().stream().filter(it -> it.endsWith(".segment")).toList();
  }

  private int ownerVersion() throws IOException {
    try (var owner = store().open(StoreOwner.FILE)) {
      return owner.read(Integer.BYTES, Integer.BYTES).getInt();
    }
  }
}
