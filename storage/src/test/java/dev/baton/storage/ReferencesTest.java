package dev.baton.storage;

import static dev.baton.storage.Samples.intactBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.WrittenBytes.Kind;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.StorageSettings.ReferenceLimits;
import dev.baton.storage.simulated.MemoryDisk;
import dev.baton.storage.simulated.TestSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Large batches are written once, and the store refers to the journal's copy. */
class ReferencesTest {
  private static final PartitionId ORDERS = new PartitionId(PartitionId.FIRST_USER_TOPIC, 0);
  private static final PartitionId CLICKS = new PartitionId(PartitionId.FIRST_USER_TOPIC + 1, 0);
  private static final int BATCH_BYTES = 4 << 10;
  private static final int WRITE_BYTES = 128 << 10;
  private static final StorageSettings SETTINGS =
      new StorageSettings(
          32 << 10,
          2 * WRITE_BYTES,
          0,
          4 << 10,
          1 << 20,
          1 << 20,
          TestSettings.TINY.tails(),
          1,
          20,
          new ReferenceLimits(1 << 10, 8 << 10, 0, 75));

  private final Map<PartitionId, List<Batch>> stored = new HashMap<>();
  private StorageSettings settings = SETTINGS;
  private SimulatedNode node;
  private MemoryDisk folder;

  @Property
  void aLargeBatchIsWrittenOnce(@ForAll StoreFormat format) throws IOException {
    start(1, format);
    long before = node.disk.writtenBytes();
    write(400, ORDERS, CLICKS);

    assertThat(node.disk.writtenBytes() - before).isLessThan(800L * BATCH_BYTES * 5 / 4);
    assertThat(node.storage.written().of(Kind.STORE)).isLessThan(800L * BATCH_BYTES / 10);
    node.disk.crash();
    node.start();
    assertThatAllIsRead();
  }

  @Property
  void belowItsLevelTheStoreHasOnlyFilesThatEarlierBuildsRead(@ForAll StoreFormat format)
      throws IOException {
    start(1, format, FeatureLevel.REFERENCED_BATCHES - 1);
    write(100, ORDERS);

    assertThat(namesEndingIn(".refs")).isEmpty();
    assertThat(ownerVersion()).isLessThan(3);
  }

  @Example
  void earlierBuildsAreShutOutForAsLongAsThereAreReferences() throws IOException {
    start(1, StoreFormat.SEGMENTS);
    write(100, ORDERS);
    node.start();
    node.storage.folder().enterRealm(7);
    node.settle();

    assertThat(ownerVersion()).isEqualTo(3);
  }

  @Property
  void whatWasJournaledButNeverFoldedStaysUnseen(@ForAll StoreFormat format) throws IOException {
    start(1, format);
    for (int i = 0; i < 10; i++) {
      write(1, ORDERS);
      Samples.journal(
          node.journal(), intactBatch(stored.get(ORDERS).size(), Samples.noise(-i, BATCH_BYTES)));
      write(40, ORDERS);
    }
    Samples.journal(
        node.journal(), intactBatch(stored.get(ORDERS).size(), Samples.noise(-20, BATCH_BYTES)));
    checkpoint();
    node.start();

    assertThat(namesEndingIn(".refs")).isNotEmpty();
    assertThatAllIsRead();
  }

  @Example
  void anArrayThatWasFilledAgainIsNotTakenForItsFormerEntry() throws IOException {
    start(1, StoreFormat.SEGMENTS);
    for (int i = 0; i < 100; i++) {
      byte[] entry =
          Samples.journal(node.journal(), intactBatch(i, Samples.noise(-i - 1, BATCH_BYTES)));
      Batch batch = next(ORDERS, Samples.noise(i, BATCH_BYTES));
      batch.getPayload().copyTo(entry, entry.length - BATCH_BYTES);
      Samples.fold(node.store().appender(ORDERS), batch, entry);
      node.settle();
    }
    checkpoint();
    node.start();

    assertThatAllIsRead();
  }

  @Property
  void aFewLargeBatchesAmongSmallOnesKeepNoFileOfTheJournal(@ForAll StoreFormat format)
      throws IOException {
    start(1, format);
    for (int i = 0; i < 2_000; i++) {
      add(CLICKS, Samples.noise(i, 500));
      if (i % 10 == 0) {
        add(ORDERS, Samples.noise(i, BATCH_BYTES));
      }
      node.settle();
    }

    assertThat(namesEndingIn(".batches")).isEmpty();
  }

  @Example
  void aPartitionThatKeepsChangingItsBatchesLeavesFewSegments() throws IOException {
    start(1, StoreFormat.SEGMENTS);
    for (int i = 0; i < 30; i++) {
      write(25, ORDERS);
      checkpoint();
      add(ORDERS, Samples.noise(i, 100));
      checkpoint();
    }

    assertThat(namesEndingIn(".refs")).hasSizeGreaterThan(10);
    assertThat(namesEndingIn(".segment")).hasSizeLessThan(20);
    node.start();
    assertThatAllIsRead();
  }

  @Property
  void onlySoManyRunsAreShort(@ForAll StoreFormat format) throws IOException {
    settings = settings.with(new ReferenceLimits(1 << 10, 2 * WRITE_BYTES, 5, 75));
    start(1, format);
    write(400, ORDERS);

    assertThat(namesEndingIn(".refs")).hasSize(5);
  }

  @Example
  void packsStillCompressWhatShrinks() throws IOException {
    start(1, StoreFormat.PACKS);
    for (int i = 0; i < 200; i++) {
      add(ORDERS, Samples.payload(i, BATCH_BYTES));
      node.settle();
    }
    checkpoint();

    assertThat(folder.usedBytes()).isLessThan(200L * BATCH_BYTES * 2 / 3);
  }

  @Property
  void recordsThatExpireInOrderFreeTheirFilesWithNoCopy(@ForAll StoreFormat format)
      throws IOException {
    start(1, format);
    write(400, ORDERS, CLICKS);
    for (int offset = 10; offset <= 400; offset += 10) {
      node.store().remove(ORDERS, 0, offset);
      node.settle();
      node.store().remove(CLICKS, 0, offset);
      node.settle();
    }

    assertThat(node.storage.written().of(Kind.MERGES)).isZero();
    assertThat(folder.list()).containsOnly("owner", "checkpoint");
  }

  @Property(tries = 60, shrinking = ShrinkingMode.OFF)
  void aDeletedTopicsSpaceIsFreedAndNoCrashLosesItsNeighbour(
      @ForAll long seed, @ForAll StoreFormat format) throws IOException {
    start(seed, format);
    write(300, ORDERS, CLICKS);
    long before = folder.usedBytes();
    stored.remove(CLICKS);
    for (int life = 0; life < 4; life++) {
      node.store().remove(CLICKS, 0, Long.MAX_VALUE);
      node.disk.failAfter(node.random.nextInt(150));
      node.settle();
      node.disk.crash();
      node.start();
      assertThatAllIsRead();
    }
    node.disk.limitTo(before * 5, before * 50);
    node.store().remove(CLICKS, 0, Long.MAX_VALUE);
    node.settle();

    assertThat(folder.usedBytes()).isLessThan(before * 6 / 10);
    assertThat(namesEndingIn(".links")).hasSameSizeAs(namesEndingIn(".refs"));
    assertThatAllIsRead();
  }

  @Property
  void aFullDiskGetsBackEvenASmallTopicsSpace(@ForAll StoreFormat format) throws IOException {
    settings = settings.with(new ReferenceLimits(1 << 10, 1 << 10, 0, 75));
    start(1, format);
    for (int i = 0; i < 50; i++) {
      write(19, ORDERS);
      write(1, CLICKS);
    }
    checkpoint();
    long before = node.disk.usedBytes();
    node.disk.limitTo(before + (1 << 20), 10 * before);
    stored.remove(CLICKS);
    node.store().remove(CLICKS, 0, Long.MAX_VALUE);
    node.settle();

    assertThat(before - node.disk.usedBytes()).isGreaterThan(25L * BATCH_BYTES);
    node.start();
    assertThatAllIsRead();
  }

  /** The files at both ends of a write stay for as long as the writes beside it need them. */
  @Property
  void noCopyTakesMoreSpaceThanItFrees(@ForAll StoreFormat format) throws IOException {
    start(1, format);
    for (int i = 0; i < 20; i++) {
      write(8, ORDERS);
      write(2, CLICKS);
      write(2, ORDERS);
      checkpoint();
      write(25, ORDERS);
      checkpoint();
    }
    long before = node.disk.usedBytes();
    node.disk.limitTo(before + (1 << 20), 10 * before);
    stored.remove(CLICKS);
    node.store().remove(CLICKS, 0, Long.MAX_VALUE);
    node.settle();

    assertThat(node.disk.usedBytes()).isLessThanOrEqualTo(before);
    node.start();
    assertThatAllIsRead();
  }

  @Property
  void whereLinksAreRefusedOrNotCountedBatchesAreWrittenTwice(
      @ForAll StoreFormat format, @ForAll boolean areRefused) throws IOException {
    start(1, format);
    node.disk.keepLinks(areRefused ? MemoryDisk.Links.REFUSED : MemoryDisk.Links.UNCOUNTED);
    write(400, ORDERS);
    node.start();

    assertThatAllIsRead();
    assertThat(namesEndingIn(".batches")).isEmpty();
  }

  @Property
  void aCheckFindsAMissingLinkAndKeepsTheRest(@ForAll StoreFormat format) throws IOException {
    start(1, format);
    write(200, ORDERS);
    folder.delete(namesEndingIn(".batches").get(6));
    node.start();
    var damaged = new ArrayList<PartitionId>();
    node.store().onDamage(damaged::add);
    var checked = new AtomicBoolean();
    node.store().checkLayout(() -> checked.set(true));
    node.settle();

    assertThat(checked).isTrue();
    assertThat(damaged).contains(ORDERS);
    long from = node.store().firstMissing(ORDERS, 0);
    long to = node.store().firstHeld(ORDERS, from);
    assertThat(to - from).isBetween(1L, 10L);
    stored.get(ORDERS).subList((int) from, (int) to).forEach(it -> node.store().add(ORDERS, it));
    checkpoint();
    node.start();
    assertThatAllIsRead();
  }

  @Property
  void aDamagedFrameCostsTheJournalAndOnlyOneBatchOfTheStore(@ForAll StoreFormat format)
      throws IOException {
    start(1, format);
    write(90, ORDERS);
    node.store().flush(() -> {});
    node.settle();
    MemoryDisk journal = node.disk.folder(Identity.load(node.disk).orElseThrow().journalFolder());
    String shared = journal.list().stream().filter(it -> it.endsWith(".log")).toList().get(2);
    assertThat(journal.hasOtherNames(shared)).isTrue();
    try (DiskFile file = journal.open(shared)) {
      file.write(1 << 10, ByteBuffer.allocate(8));
    }

    assertThatThrownBy(node::start).isInstanceOf(DamagedJournalException.class);
    node.storage.resetJournal();
    node.storage.replay(_ -> {});
    RecordStore aside = node.storage.folder().setAside().getFirst().store();
    aside.digest(ORDERS, 0, Long.MAX_VALUE, _ -> {});
    node.settle();

    assertThat(LongStream.range(0, 90).filter(it -> aside.firstHeld(ORDERS, it) > it)).hasSize(1);
  }

  @Property
  void aBackupKeepsThemUnderItsNewId(@ForAll StoreFormat format) throws IOException {
    start(1, format);
    write(200, ORDERS);
    long diskId = node.storage.diskId();
    node.disk.openOrCreate("restored").close();
    node.start();
    node.storage.folder().enterFeatureLevel(FeatureLevel.REFERENCED_BATCHES);
    write(200, ORDERS);
    node.start();

    assertThat(node.storage.diskId()).isNotEqualTo(diskId);
    assertThatAllIsRead();
  }

  private void start(long seed, StoreFormat format) throws IOException {
    start(seed, format, FeatureLevel.REFERENCED_BATCHES);
  }

  private void start(long seed, StoreFormat format, int level) throws IOException {
    stored.clear();
    node = new SimulatedNode(seed, format, settings);
    node.start();
    node.storage.folder().enterFeatureLevel(level);
    folder = node.disk.folder(format.label());
  }

  /** With checkpoints, so that the journal would use its files again. */
  private void write(int batches, PartitionId... partitions) {
    for (int i = 1; i <= batches; i++) {
      Arrays.stream(partitions)
          .forEach(it -> add(it, Samples.noise(node.random.nextLong(), BATCH_BYTES)));
      node.settle();
      if (i % 50 == 0) {
        checkpoint();
      }
    }
  }

  private void add(PartitionId partition, ByteString payload) {
    Batch batch = next(partition, payload);
    Samples.fold(node.store().appender(partition), batch, Samples.journal(node.journal(), batch));
  }

  private Batch next(PartitionId partition, ByteString payload) {
    List<Batch> batches = stored.computeIfAbsent(partition, _ -> new ArrayList<>());
    batches.add(intactBatch(batches.size(), payload));
    return batches.getLast();
  }

  private void checkpoint() {
    long position = node.journal().position();
    node.store().flush(() -> node.journal().discardBefore(position, () -> {}));
    node.settle();
    assertThat(node.failures).isEmpty();
  }

  private void assertThatAllIsRead() {
    stored.forEach(
        (partition, batches) -> {
          var found = new ArrayList<Batch>();
          node.store().read(partition, 0, Integer.MAX_VALUE, found::addAll);
          var digest = new ArrayList<Long>();
          node.store().digest(partition, 0, Long.MAX_VALUE, digest::add);
          node.settle();
          assertThat(found.equals(batches)).as("all of %s is read", partition).isTrue();
          assertThat(digest).containsExactly(Samples.digest(batches));
        });
  }

  private List<String> namesEndingIn(String suffix) {
    return folder.list().stream().filter(it -> it.endsWith(suffix)).toList();
  }

  private int ownerVersion() throws IOException {
    try (DiskFile owner = folder.open("owner")) {
      return owner.read(Integer.BYTES, Integer.BYTES).getInt();
    }
  }
}
