package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** A folder is copied file by file while its node writes. Entry N of the log is batch N. */
class LiveBackupTest {
  private static final PartitionId ORDERS = new PartitionId(PartitionId.FIRST_USER_TOPIC, 0);
  private static final int READ_BYTES = 2 << 10;

  private SimulatedNode node;
  private SimulatedNode restored;
  private String journal;
  private long written;

  @Property(tries = 200, shrinking = ShrinkingMode.OFF)
  void aJournalThatIsCopiedInAnyOrderHasAllThatCameBefore(@ForAll long seed) throws IOException {
    begin(seed, StoreFormat.PACKS);
    write(node.random.nextInt(600));
    checkpoint();
    write(node.random.nextInt(50));
    long before = written;

    copy(
        journal,
        () -> {
          write(node.random.nextInt(2));
          if (node.random.nextInt(30) == 0) {
            node.journal().append(checkpointRecord());
          }
        });

    assertThat(replay()).isGreaterThanOrEqualTo(before);
  }

  @Property(tries = 30, shrinking = ShrinkingMode.OFF)
  void soHasOneWhoseFilesAreReusedBeforeTheCopyComesToThem(
      @ForAll long seed, @ForAll StoreFormat format) throws IOException {
    begin(seed, format);
    write(node.random.nextInt(600));
    long before = written;
    int pace = 1 + node.random.nextInt(1_000);

    copy(
        journal,
        () -> {
          write(node.random.nextInt(pace));
          checkpoint();
        });
    copy(format.label(), () -> {});

    assertThat(replay()).isGreaterThanOrEqualTo(before);
  }

  @Property
  void aCopyThatGotNoneOfTheJournalsFilesHasTheLastCheckpoint(@ForAll StoreFormat format)
      throws IOException {
    begin(1, format);
    List<String> listed = node.disk.folder(format.label()).list();
    write(300);
    checkpoint();
    node.start();
    copy(format.label(), () -> {});

    assertThat(replay()).isEqualTo(written);
    assertThatAllCanBeRead();
    assertThat(listed).as("the name was there all along").contains("checkpoint");
  }

  @Property(tries = 50, shrinking = ShrinkingMode.OFF)
  void oneThatLacksAFrameGoesOnAtTheNextCheckpoint(@ForAll long seed) throws IOException {
    begin(seed, StoreFormat.PACKS);
    write(60);
    node.journal().append(checkpointRecord());
    write(10);
    copy(journal, () -> {});

    restored.disk.flipBit(path -> path.endsWith("/2.log") || path.endsWith("/manifest"));

    assertThat(replay()).isEqualTo(written);
  }

  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void aStoreThatIsCopiedBeforeACheckpointGetsWhatTheJournalHasDiscarded(
      @ForAll long seed, @ForAll StoreFormat format) throws IOException {
    begin(seed, format);
    write(5);
    copy(format.label(), () -> {});
    write(5);
    checkpoint();
    copy(journal, () -> {});

    assertThat(replay()).isEqualTo(written);
    assertThatAllCanBeRead();
  }

  @Example
  void aSegmentThatWasCopiedBeforeItWasFullHidesNothing() throws IOException {
    begin(1, StoreFormat.SEGMENTS);
    write(25);
    checkpoint();
    copy("segments", () -> {});
    write(200);
    node.store().flush(() -> {});
    node.settle();
    node.start();
    node.settle();
    copyFile(node.disk.folder("segments"), restored.disk.folder("segments"), "full.tmp", () -> {});
    copy(journal, () -> {});

    assertThat(replay()).isEqualTo(written);
    assertThatAllCanBeRead();
  }

  @Property(tries = 100, shrinking = ShrinkingMode.OFF)
  void aBadBlockDoesNotHideTheJournalsCopyOfItsRecords(
      @ForAll long seed, @ForAll StoreFormat format) throws IOException {
    begin(seed, format);
    write(40);
    node.store().flush(() -> {});
    node.settle();
    copy(journal, () -> {});
    copy(format.label(), () -> {});

    assertThat(restored.disk.flipBit(LiveBackupTest::holdsRecords)).isPresent();

    assertThat(replay()).isEqualTo(written);
    assertThatAllCanBeRead();
  }

  @Property(tries = 200, shrinking = ShrinkingMode.OFF)
  void norDoesItTakeTheBlocksBehindIt(
      @ForAll long seed, @ForAll StoreFormat format, @ForAll boolean indexIsCopiedLater)
      throws IOException {
    begin(seed, format);
    for (int i = 0; i < 10; i++) {
      write(1);
      checkpoint();
    }
    copy(format.label(), () -> {});
    assertThat(restored.disk.flipBit(LiveBackupTest::holdsRecords)).isPresent();
    write(2);
    checkpoint();
    Disk store = restored.disk.folder(format.label());
    for (String index : store.list().stream().filter(it -> it.endsWith(".index")).toList()) {
      if (indexIsCopiedLater) {
        copyFile(node.disk.folder(format.label()), store, index, () -> {});
      }
    }

    for (int start = 0; start < 2; start++) {
      replay();
      restored.store().digest(ORDERS, 0, 10, _ -> {});
      restored.settle();

      // A merged pack's block has three batches.
      assertThat(LongStream.range(0, 10).filter(it -> restored.store().firstHeld(ORDERS, it) > it))
          .hasSizeLessThanOrEqualTo(format == StoreFormat.PACKS ? 3 : 1);
    }
  }

  @Property
  void aStoreHasEitherAScheduledMessageOrItsDelivery(@ForAll StoreFormat format)
      throws IOException {
    begin(1, format);
    node.store().add(ORDERS.lane(0), batch(0));
    checkpoint();
    copy(journal, () -> {});
    write(1);
    node.store().remove(ORDERS.lane(0), 0, 1);
    node.settle();
    copy(format.label(), () -> {});

    assertThat(replay()).isZero();
    assertThat(restored.store().firstMissing(ORDERS.lane(0), 0)).isZero();
    assertThatAllCanBeRead();
  }

  private void begin(long seed, StoreFormat format) throws IOException {
    node = new SimulatedNode(seed, format);
    restored = new SimulatedNode(seed + 1, format);
    written = 0;
    node.start();
    checkpoint();
    journal = Identity.load(node.disk).orElseThrow().journalFolder();
    copyFile(node.disk, restored.disk, "identity", () -> {});
    restored.disk.openOrCreate("restored").close();
  }

  private void write(int batches) {
    for (int i = 0; i < batches; i++) {
      Batch batch = batch(written);
      var record = JournalRecord.newBuilder().setPartition(ORDERS.packed());
      var entries = record.getEntriesBuilder().setFirstIndex(written++);
      entries.addEntriesBuilder().getRecordsBuilder().setPayload(batch.getPayload());
      node.journal().append(record.build());
      node.journal().whenDurable(() -> node.store().add(ORDERS, batch));
      node.settle();
    }
  }

  private void checkpoint() {
    long start = node.journal().position();
    node.journal().appendCheckpoint(() -> node.journal().append(checkpointRecord()));
    node.store().flush(() -> node.journal().discardBefore(start, () -> {}));
    node.settle();
  }

  private JournalRecord checkpointRecord() {
    var record = JournalRecord.newBuilder().setPartition(ORDERS.packed());
    record.getCheckpointBuilder().getSnapshotBuilder().setIndex(written);
    return record.build();
  }

  /** Gives the end of the restored log. */
  private long replay() throws IOException {
    var end = new AtomicLong(-1);
    restored.open();
    restored.storage.replay(
        record -> {
          if (record.hasCheckpoint()) {
            end.set(record.getCheckpoint().getSnapshot().getIndex());
          } else {
            assertThat(end).as("a log has no gaps").hasValue(record.getEntries().getFirstIndex());
            restored.store().add(ORDERS, batch(end.getAndIncrement()));
          }
        });
    return end.get();
  }

  private void assertThatAllCanBeRead() {
    var digests = new ArrayList<Long>();
    restored.store().digest(ORDERS, 0, written, digests::add);
    restored.settle();
    List<Batch> all = LongStream.range(0, written).mapToObj(LiveBackupTest::batch).toList();
    assertThat(digests).containsExactly(Samples.digest(all));
  }

  private void copy(String folder, Runnable betweenReads) throws IOException {
    var names = new ArrayList<>(node.disk.folder(folder).list());
    Collections.shuffle(names, node.random);
    for (String name : names) {
      if (node.disk.folder(folder).list().contains(name)) {
        copyFile(node.disk.folder(folder), restored.disk.folder(folder), name, betweenReads);
      }
    }
  }

  private static void copyFile(Disk from, Disk to, String name, Runnable betweenReads)
      throws IOException {
    try (DiskFile source = from.open(name);
        DiskFile copy = to.openOrCreate(name)) {
      for (long at = 0, size = source.size(); at < size; at += READ_BYTES) {
        copy.write(at, source.read(at, READ_BYTES));
        betweenReads.run();
      }
    }
  }

  private static boolean holdsRecords(String path) {
    return path.endsWith(".segment") || path.endsWith(".pack");
  }

  private static Batch batch(long offset) {
    return Samples.batch(offset, 100);
  }
}
