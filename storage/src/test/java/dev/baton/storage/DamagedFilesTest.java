package dev.baton.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.management.ThreadMXBean;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.simulated.MemoryDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.AfterTry;
import net.jqwik.api.lifecycle.BeforeTry;

/** Whatever is done to a file, reading it gives the truth or a refusal, at a modest cost. */
@PropertyDefaults(tries = 600, shrinking = ShrinkingMode.OFF)
class DamagedFilesTest {
  /** Zeros and ones make lengths look empty, negative or huge. */
  enum Damage {
    FLIPPED_BIT,
    ZEROS,
    ONES,
    HUGE_LENGTHS,
    NOISE,
    MISPLACED_WRITE,
    CUT_SHORT,
    NOISE_AT_THE_END
  }

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long MAX_ALLOCATED_BYTES = 64 << 20;
  private static final PartitionId PARTITION = StoreTest.PARTITION;

  private long allocatedBefore;

  @BeforeTry
  void noteAllocation() {
    allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
  }

  @AfterTry
  void littleWasAllocated() {
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - allocatedBefore)
        .isLessThan(MAX_ALLOCATED_BYTES);
  }

  @Property
  void aStoreGivesTrueBatchesOrOwnsUpAndCanBeRepaired(
      @ForAll StoreFormat format, @ForAll Damage damage, @ForAll long seed) throws IOException {
    var node = new SimulatedNode(seed, format);
    node.start();
    List<Batch> batches = new ArrayList<>();
    for (int count = 1 + node.random.nextInt(60); batches.size() < count; ) {
      batches.add(Samples.batch(batches.size(), node.random.nextInt(1, 600)));
    }
    store(node, batches);
    harm(node.disk.folder(format.label()), damage, node.random);

    node.start();
    for (Batch batch : batches) {
      long offset = batch.getBaseOffset();
      List<Batch> read = read(node, offset);
      assertThat(read).isEqualTo(batches.subList((int) offset, (int) offset + read.size()));
      if (read.isEmpty()) {
        assertThat(node.store().firstMissing(PARTITION, offset)).isEqualTo(offset);
      }
    }

    store(node, batches);
    node.start();
    assertThat(batches)
        .allSatisfy(batch -> assertThat(read(node, batch.getBaseOffset())).startsWith(batch));
  }

  /**
   * A checkpoint is records in the journal, and a manifest that says to start from them. Damage
   * that takes the mark of its end along with the last records leaves exactly what an older disk
   * would hold, which the replication protocol allows for.
   */
  @Property
  void aJournalReplaysFromItsCheckpointOrSaysThatItIsDamaged(
      @ForAll Damage damage, @ForAll long seed) throws IOException {
    var node = new SimulatedNode(seed, StoreFormat.PACKS);
    node.start();
    append(node, node.random.nextInt(30));
    long checkpoint = node.journal().position();
    List<JournalRecord> durable = append(node, 1 + node.random.nextInt(30));
    node.journal().discardBefore(checkpoint, () -> {});
    node.settle();
    MemoryDisk folder = node.disk.folder("journal-" + Long.toHexString(node.storage.diskId()));
    Optional<String> endMark = endMark(folder);
    harm(folder, damage, node.random);
    boolean endIsMarked =
        endMark(folder).filter(it -> it.startsWith(endMark.orElseThrow())).isPresent();

    try {
      List<JournalRecord> replayed = node.start();
      assertThat(replayed).isEqualTo(endIsMarked ? durable : durable.subList(0, replayed.size()));
    } catch (DamagedJournalException noticed) {
      assertThat(noticed).hasMessageContaining("is damaged: ");
    }
  }

  @Property(tries = 200)
  void aDiskKeepsItsIdOrIsRefused(@ForAll Damage damage, @ForAll long seed) throws IOException {
    var node = new SimulatedNode(seed, StoreFormat.SEGMENTS);
    node.start();
    long diskId = node.storage.diskId();
    harm(node.disk, "identity", damage, node.random);

    try {
      node.start();
      assertThat(node.storage.diskId()).isEqualTo(diskId);
    } catch (IOException refused) {
      assertThat(refused).hasMessageContaining("damaged identity file");
    }
  }

  @Property(tries = 20)
  void aNodeThatCannotTellWhatWasErasedRefusesToStart(@ForAll StoreFormat format, @ForAll long seed)
      throws IOException {
    var node = new SimulatedNode(seed, format);
    node.start();
    store(node, List.of(Samples.batch(0, 100), Samples.batch(1, 100)));
    node.store().erase(PARTITION, 1);
    node.store().flush(() -> {});
    node.settle();
    assertThat(node.disk.flipBit(path -> path.endsWith("erasures"))).isPresent();

    assertThatIOException().isThrownBy(node::start).withMessageContaining("erasures");
  }

  private static Optional<String> endMark(MemoryDisk folder) throws IOException {
    if (!folder.list().contains("end")) {
      return Optional.empty();
    }
    try (DiskFile file = folder.open("end")) {
      return Optional.of(ISO_8859_1.decode(file.read(0, (int) file.size())).toString());
    }
  }

  private static void store(SimulatedNode node, List<Batch> batches) {
    for (Batch batch : batches) {
      node.store().add(PARTITION, batch);
      if (node.random.nextInt(15) == 0 || batch.equals(batches.getLast())) {
        node.store().flush(() -> {});
        node.settle();
      }
    }
  }

  private static List<Batch> read(SimulatedNode node, long offset) {
    List<List<Batch>> answers = new ArrayList<>();
    node.store().read(PARTITION, offset, 1_000, answers::add);
    node.settle();
    assertThat(node.failures).isEmpty();
    assertThat(answers).hasSize(1);
    return answers.getFirst();
  }

  private static List<JournalRecord> append(SimulatedNode node, int count) {
    List<JournalRecord> records = new ArrayList<>();
    while (records.size() < count) {
      records.add(Samples.record(node.random.nextLong(), node.random.nextInt(600)));
      node.journal().append(records.getLast());
      node.journal().whenDurable(() -> {});
      node.settle();
    }
    return records;
  }

  private static void harm(MemoryDisk folder, Damage damage, RandomGenerator random)
      throws IOException {
    List<String> names = folder.list();
    harm(folder, names.get(random.nextInt(names.size())), damage, random);
  }

  private static void harm(MemoryDisk folder, String name, Damage damage, RandomGenerator random)
      throws IOException {
    try (DiskFile file = folder.open(name)) {
      int size = (int) file.size();
      // Headers and directories lie near the ends, so those are hit more often.
      int distance = random.nextInt(random.nextBoolean() ? size : Math.min(size, 100));
      int at = random.nextBoolean() ? distance : size - 1 - distance;
      var bytes = new byte[Math.min(size - at, 1 + random.nextInt(1 << random.nextInt(10)))];
      switch (damage) {
        case FLIPPED_BIT -> bytes = new byte[] {(byte) (file.read(at, 1).get() ^ (1 << at % 8))};
        case ZEROS, CUT_SHORT -> {}
        case ONES -> Arrays.fill(bytes, (byte) -1);
        case HUGE_LENGTHS -> Arrays.fill(bytes, Byte.MAX_VALUE);
        case NOISE, NOISE_AT_THE_END -> random.nextBytes(bytes);
        case MISPLACED_WRITE ->
            file.read(random.nextInt(size - bytes.length + 1), bytes.length).get(bytes);
      }
      if (damage == Damage.CUT_SHORT) {
        file.truncate(at);
      } else {
        file.write(damage == Damage.NOISE_AT_THE_END ? size : at, ByteBuffer.wrap(bytes));
      }
      file.sync();
    }
  }
}
