package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.DataFolder;
import dev.baton.core.proto.Batch;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.journal.CheckpointFile;
import dev.baton.storage.simulated.MemoryDisk;
import dev.baton.storage.simulated.TestSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreTest {
  static final PartitionId PARTITION = new PartitionId(16, 0);
  private static final int PAYLOAD_BYTES = 100;

  private final List<PartitionId> damaged = new ArrayList<>();
  private SimulatedNode node;
  private MemoryDisk folder;

  @ParameterizedTest
  @EnumSource
  void tailReadsAreAnsweredInsideTheCall(StoreFormat format) throws IOException {
    start(format);
    addAndFlush(0, 5);
    node.store().add(PARTITION, Samples.batch(5, PAYLOAD_BYTES));
    var answer = new ArrayList<Batch>();
    node.store().read(PARTITION, 3, 1000, answer::addAll);
    assertThat(answer).isEqualTo(batches(3, 6));
  }

  @ParameterizedTest
  @EnumSource
  void damageIsDroppedReportedAndRepairedForGood(StoreFormat format) throws IOException {
    // What the power cut keeps of an unsynced index depends on the seed.
    for (long seed = 1; seed <= 20; seed++) {
      damaged.clear();
      start(format, seed);
      damageRepairAndCutThePower();
    }
  }

  /** The seed decides whether the device can still read the file. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void whatAFailedSyncLeftInThePageCacheIsNotTakenForStored(long seed) throws IOException {
    start(StoreFormat.SEGMENTS, seed);
    failASyncAndLaterLosePower();
  }

  @Test
  void norOnAFileSystemWithoutDirectIo() throws IOException {
    start(StoreFormat.SEGMENTS);
    node.disk.refuseDirectIo();
    failASyncAndLaterLosePower();
  }

  private void failASyncAndLaterLosePower() throws IOException {
    addAndFlush(0, 2);
    batches(2, 5).forEach(batch -> node.store().add(PARTITION, batch));
    node.disk.failNextSync();
    assertThat(flush()).isFalse();

    restart();
    addAndFlush(2, 5); // As the journal's replay does, before a checkpoint lets go of them.
    node.disk.crash();
    restart();

    assertThat(digest(0, 5)).isEqualTo(Samples.digest(batches(0, 5)));
  }

  @Test
  void aSegmentThatIsDeletedBeforeItsSyncIsReportedBeforeTheFlushEnds() throws IOException {
    start(StoreFormat.SEGMENTS);
    node.store().add(PARTITION, Samples.batch(0, PAYLOAD_BYTES));
    node.store().add(new PartitionId(17, 0), Samples.batch(0, 10 << 10));
    node.settle();
    folder.delete(recordFiles().getFirst());

    var damagedAtFlush = new ArrayList<PartitionId>();
    node.store().flush(() -> damagedAtFlush.addAll(damaged));
    node.settle();

    assertThat(node.failures).isEmpty();
    assertThat(damagedAtFlush).containsExactly(PARTITION);
    assertThat(node.store().firstMissing(PARTITION, 0)).isZero();
  }

  @Test
  void aSegmentThatIsDeletedWhileItGrowsCostsOnlyWhatItHeld() throws IOException {
    start(StoreFormat.SEGMENTS);
    addAndFlush(0, 2);
    folder.delete(recordFiles().getFirst());

    addAndFlush(2, 4);

    assertThat(damaged).containsExactly(PARTITION);
    restart();
    assertThat(node.store().firstHeld(PARTITION, 0)).isEqualTo(2);
    assertThat(digest(2, 4)).isEqualTo(Samples.digest(batches(2, 4)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPackThatNoStartCouldOpenIsRewrittenByACheck(boolean inHeader) throws IOException {
    start(StoreFormat.PACKS);
    addAndFlush(0, 12);
    try (DiskFile file = folder.open(recordFiles().getFirst())) {
      file.write(inHeader ? 20 : file.size() - 20, ByteBuffer.allocate(8).putLong(0, 0x5A5A5A5A));
      file.sync();
    }

    var checked = new ArrayList<Boolean>();
    node.store().checkLayout(() -> checked.add(true));
    while (checked.isEmpty()) {
      assertThat(node.run(1)).as("out of work").isFalse();
    }
    node.disk.crash();
    restart();

    assertThat(digest(0, 12)).isEqualTo(Samples.digest(batches(0, 12)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"header", "directory", "both", "end"})
  void aStartFindsTheRecordsOfAPackThatHasLostItsDescription(String lost) throws IOException {
    start(StoreFormat.PACKS);
    PartitionId other = PARTITION.lane(0);
    batches(0, 12).forEach(batch -> node.store().add(other, batch));
    addAndFlush(0, 12);
    try (DiskFile file = folder.open(recordFiles().getLast())) {
      if (lost.matches("header|both")) {
        file.write(0, ByteBuffer.allocate(30));
      }
      if (lost.matches("directory|both")) {
        file.write(file.size() - 100, ByteBuffer.allocate(100));
      }
      file.truncate(file.size() - (lost.equals("end") ? 108 : 0));
      file.sync();
    }

    restart();

    assertThat(node.store().firstMissing(other, 0)).isEqualTo(12);
    assertThat(digest(0, 12)).isEqualTo(Samples.digest(batches(0, 12)));
  }

  @ParameterizedTest
  @EnumSource
  void aStoreFromAnotherDiskIsSetAsideWithItsRealmUntilItIsEmpty(StoreFormat format)
      throws IOException {
    start(format, 1);
    node.storage.folder().enterRealm(7);
    addAndFlush(0, 5);
    MemoryDisk foreign = folder;
    start(format, 2);
    for (String name : foreign.list()) {
      try (DiskFile from = foreign.open(name);
          DiskFile to = folder.openOrCreate(name)) {
        to.write(0, from.read(0, (int) from.size()));
      }
    }

    restart();

    assertThat(node.store().partitions()).isEmpty();
    DataFolder.SetAside aside = node.storage.folder().setAside().getFirst();
    assertThat(aside.realmId()).isEqualTo(7);
    assertThat(aside.store().firstMissing(PARTITION, 0)).isEqualTo(5);
    aside.store().remove(PARTITION, 0, 5);
    node.settle();
    restart();
    assertThat(node.disk.list()).noneMatch(name -> name.contains("aside"));
  }

  @Test
  void aCheckOfALongJournalFindsDamageThatCameJustAfterTheLastCheck() throws IOException {
    start(StoreFormat.SEGMENTS);
    LongStream.range(0, 9).forEach(i -> node.journal().append(Samples.record(i, 1 << 20)));
    node.settle();
    MemoryDisk journal = node.disk.folder("journal-" + Long.toHexString(node.storage.diskId()));
    var checks = new ArrayList<String>();
    node.journal().check(() -> checks.add("first"));
    while (checks.isEmpty()) {
      node.run(1);
    }
    journal.delete("manifest");

    node.journal().check(() -> checks.add("second"));
    node.settle();

    assertThat(checks).hasSize(2);
    assertThat(journal.list()).contains("manifest");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "manifest", "erasures"})
  void aSmallFileThatOnlyAStartReadsIsMendedByACheck(String name) throws IOException {
    start(StoreFormat.SEGMENTS);
    addAndFlush(0, 5);
    node.store().erase(PARTITION, 3);
    assertThat(flush()).isTrue();
    assertThat(node.disk.flipBit(path -> path.endsWith(name))).isPresent();

    node.store().checkLayout(() -> {});
    node.journal().check(() -> {});
    node.settle();
    node.disk.crash();
    restart();

    assertThat(node.store().firstMissing(PARTITION, 0)).isEqualTo(3);
  }

  @Test
  void aPackThatIsCutShortIsRewrittenOnceHoweverManyRunsItHasLost() throws IOException {
    start(StoreFormat.PACKS);
    for (int index = 0; index < 20; index++) {
      node.store().add(new PartitionId(16, index), Samples.batch(0, PAYLOAD_BYTES));
    }
    assertThat(flush()).isTrue();
    try (DiskFile file = folder.open("0.pack")) {
      file.truncate(file.size() / 3);
    }

    node.store().checkLayout(() -> {});
    node.settle();

    assertThat(recordFiles()).containsExactly("1.pack");
    assertThat(damaged).doesNotHaveDuplicates().hasSizeBetween(5, 15);
    assertThat(node.store().partitions()).hasSize(20 - damaged.size());
  }

  private void damageRepairAndCutThePower() throws IOException {
    addAndFlush(0, 12);
    try (DiskFile file = folder.open(recordFiles().getFirst())) {
      file.write(file.size() / 2, ByteBuffer.allocate(8).putLong(0, -1));
      file.sync();
    }
    assertThat(digest(0, 12)).isNotEqualTo(Samples.digest(batches(0, 12)));
    assertThat(damaged).containsExactly(PARTITION);
    assertThat(node.store().firstMissing(PARTITION, 0)).isBetween(1L, 11L);
    assertThat(node.store().firstMissing(PARTITION, 11)).isEqualTo(12);

    addAndFlush(0, 12);
    node.disk.crash();
    restart();
    assertThat(digest(0, 12)).isEqualTo(Samples.digest(batches(0, 12)));
    assertThat(damaged).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void aReadForAnotherStoreStopsBeforeAWrongPayload(StoreFormat format) throws IOException {
    start(format);
    Batch right = Samples.batch(0, 100);
    node.store()
        .add(
            PARTITION, right.toBuilder().setChecksum(Digests.checksum(right.getPayload())).build());
    node.store().add(PARTITION, Samples.batch(1, 100));
    node.store().flush(() -> {});
    node.settle();
    restart();

    var answer = PackedBatches.in(ByteBuffer.allocate(1_000));
    node.store().read(PARTITION, 0, 1_000, answer, () -> {});
    node.settle();

    assertThat(answer.payloadBytes()).isEqualTo(100);
  }

  @ParameterizedTest
  @EnumSource
  void aFileDeletedFromOutsideIsDamage(StoreFormat format) throws IOException {
    start(format);
    addAndFlush(0, 10);
    restart();
    folder.delete(recordFiles().getFirst());
    assertThat(digest(0, 10)).isZero();
    assertThat(damaged).containsExactly(PARTITION);
  }

  @ParameterizedTest
  @EnumSource
  void removalFreesSpace(StoreFormat format) throws IOException {
    start(format);
    addAndFlush(0, 2000);
    long full = folder.usedBytes();
    node.store().remove(PARTITION, 0, 1800);
    node.settle();
    assertThat(folder.usedBytes()).isLessThan(full / 4);
    assertThat(digest(0, 2000)).isEqualTo(Samples.digest(batches(1800, 2000)));
    node.store().remove(PARTITION, 0, Long.MAX_VALUE);
    node.settle();
    assertThat(folder.list()).containsExactly(CheckpointFile.NAME, StoreOwner.FILE);
  }

  @ParameterizedTest
  @EnumSource
  void aLargeFileIsFreedInSteps(StoreFormat format) throws IOException {
    start(format);
    addLargeBatchAndRemoveIt();
    var usedMebibytes = new ArrayList<Long>();
    node.onRest = () -> usedMebibytes.add(folder.usedBytes() >> 20);
    node.settle();
    assertThat(usedMebibytes).containsExactly(13L, 9L, 5L);
    assertThat(folder.list()).containsExactly(CheckpointFile.NAME, StoreOwner.FILE);
  }

  @ParameterizedTest
  @EnumSource
  void aCrashWhileAFileIsFreedLeavesNothingBehind(StoreFormat format) throws IOException {
    start(format);
    addLargeBatchAndRemoveIt();
    node.onRest = () -> node.disk.failAfter(folder.usedBytes() < 12 << 20 ? 0 : 9);
    node.settle();
    assertThat(node.failures).hasSize(1);
    node.disk.heal();
    restart();
    assertThat(folder.list()).containsExactly(CheckpointFile.NAME, StoreOwner.FILE);
  }

  @ParameterizedTest
  @EnumSource
  void theTimeIndexGetsWithinABlockOrTwo(StoreFormat format) throws IOException {
    start(format);
    addAndFlush(0, 1000);
    restart();
    var reached = new ArrayList<Long>();
    node.store().skipOlder(PARTITION, 0, 777, reached::add);
    node.settle();
    assertThat(reached).hasSize(1);
    assertThat(reached.getFirst()).isBetween(770L, 777L);
  }

  @ParameterizedTest
  @EnumSource
  void manyFlushesLeaveFewFiles(StoreFormat format) throws IOException {
    start(format);
    for (int offset = 0; offset < 400; offset++) {
      addAndFlush(offset, offset + 1);
    }
    assertThat(recordFiles()).hasSizeLessThan(60);
    assertThat(digest(0, 400)).isEqualTo(Samples.digest(batches(0, 400)));
  }

  @ParameterizedTest
  @EnumSource
  void anEmptyFlushAndARepeatedRemovalTouchNoFile(StoreFormat format) throws IOException {
    start(format);
    addAndFlush(10, 20);
    node.disk.failAfter(0);
    node.store().remove(PARTITION, 0, 10);
    assertThat(flush()).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aFailedSyncIsFatalAndTheFlushNeverEnds(StoreFormat format) throws IOException {
    start(format);
    node.store().add(PARTITION, Samples.batch(0, PAYLOAD_BYTES));
    node.disk.failNextSync();
    assertThat(flush()).isFalse();
    assertThat(node.failures).singleElement().isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @EnumSource
  void aReplayWritesAsItGoes(StoreFormat format) throws IOException {
    start(format);
    LongStream.range(0, 1000).forEach(i -> node.journal().append(Samples.record(i, 0)));
    node.settle();
    node.open();
    node.storage.replay(
        record -> node.store().add(PARTITION, Samples.batch(record.getPartition(), PAYLOAD_BYTES)));
    restart();
    long unwritten = 1000 - node.store().firstMissing(PARTITION, 0);
    assertThat(unwritten * PAYLOAD_BYTES).isLessThan(TestSettings.TINY.unwrittenBytes());
  }

  @ParameterizedTest
  @EnumSource
  void whatAKilledProcessWroteIsDurableAfterTheNextFlush(StoreFormat format) throws IOException {
    start(format);
    batches(0, 500).forEach(batch -> node.store().add(PARTITION, batch));
    node.settle();
    restart();
    long held = node.store().firstMissing(PARTITION, 0);
    assertThat(held).isPositive();
    assertThat(flush()).isTrue();
    node.disk.crash();
    restart();
    assertThat(digest(0, 500)).isEqualTo(Samples.digest(batches(0, held)));
  }

  @ParameterizedTest
  @EnumSource
  void aRemovedCopyNeverHidesItsReplacement(StoreFormat format) throws IOException {
    start(format);
    addAndFlush(0, 5);
    node.store().add(PARTITION, Samples.batch(6, 1, 6, Samples.payload(-1, PAYLOAD_BYTES)));
    addAndFlush(7, 12);
    node.store().remove(PARTITION, 6, 7);
    addAndFlush(5, 7);
    restart();
    assertThat(digest(0, 12)).isEqualTo(Samples.digest(batches(0, 12)));
  }

  @Test
  void closeFlushesShareAPack() throws IOException {
    start(StoreFormat.PACKS);
    var done = new ArrayList<Batch>();
    for (Batch batch : batches(0, 7)) {
      node.store().add(PARTITION, batch);
      node.store().flush(() -> done.add(batch));
    }
    node.settle();
    assertThat(done).isEqualTo(batches(0, 7));
    assertThat(recordFiles()).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource
  void aFlushOfOnePartitionWritesNoOther(StoreFormat format) throws IOException {
    start(format);
    for (int index = 0; index < 20; index++) {
      node.store().add(new PartitionId(16, index), Samples.batch(0, PAYLOAD_BYTES));
    }
    node.store().flush(List.of(PARTITION), () -> {});
    node.settle();
    node.disk.crash();
    restart();
    assertThat(node.store().partitions()).containsExactly(PARTITION);
  }

  @Test
  void packsAreCompressed() throws IOException {
    start(StoreFormat.PACKS);
    LongStream.range(0, 10).forEach(i -> node.store().add(PARTITION, Samples.batch(i, 10_000)));
    assertThat(flush()).isTrue();
    assertThat(folder.usedBytes()).isLessThan(60_000);
  }

  @Test
  void compressionResumesAfterBlocksThatDoNotShrink() throws IOException {
    start(StoreFormat.PACKS);
    var noise = new byte[1000];
    node.random.nextBytes(noise);
    node.store().add(PARTITION, Samples.batch(0, 1, 0, ByteString.copyFrom(noise)));
    for (int offset = 1; offset < 14; offset++) {
      node.store().add(PARTITION, Samples.batch(offset, 1, 0, ByteString.copyFrom(new byte[1000])));
    }
    assertThat(flush()).isTrue();
    assertThat(folder.usedBytes()).as("the noise and seven more, plain").isBetween(8_000L, 10_000L);
  }

  @Test
  void lostSegmentIndexesAreRebuilt() throws IOException {
    start(StoreFormat.SEGMENTS);
    addAndFlush(0, 100);
    List<String> names = folder.list();
    for (String name : names) {
      if (name.endsWith(".index")) {
        folder.delete(name);
      }
    }
    assertThat(folder.list()).hasSizeLessThan(names.size());
    assertThat(digest(50, 100)).isEqualTo(Samples.digest(batches(50, 100)));
    restart();
    assertThat(flush()).isTrue();
    assertThat(folder.list()).isEqualTo(names);
    assertThat(damaged).isEmpty();
  }

  @Test
  void aStartDoesNotOpenTheSegmentsThatAreFull() throws IOException {
    start(StoreFormat.SEGMENTS);
    addAndFlush(0, 3_000);
    assertThat(recordFiles()).hasSizeGreaterThan(150);

    node.disk.crash();
    long openedBefore = node.disk.openedFiles();
    restart();

    assertThat(node.disk.openedFiles() - openedBefore).isLessThan(50);
    addAndFlush(3_000, 3_010);
    assertThat(digest(0, 3_010)).isEqualTo(Samples.digest(batches(0, 3_010)));
  }

  @Test
  void theFirstCheckOfTheLayoutFindsOneThatWasCutShortAndKeepsItsRest() throws IOException {
    start(StoreFormat.SEGMENTS);
    addAndFlush(0, 3_000);
    node.disk.crash();
    String first =
        recordFiles().stream().filter(it -> it.matches("\\d+-\\d+-0-.*")).findAny().orElseThrow();
    try (var file = folder.open(first)) {
      file.truncate(file.size() - 1);
      file.sync();
    }
    restart();

    node.store().checkLayout(() -> {});
    node.settle();

    assertThat(damaged).containsExactly(PARTITION);
    long missing = node.store().firstMissing(PARTITION, 0);
    assertThat(missing).isStrictlyBetween(0L, 100L);
    assertThat(digest(0, missing)).isEqualTo(Samples.digest(batches(0, missing)));
    assertThat(node.store().firstMissing(PARTITION, 100)).isEqualTo(3_000);
  }

  @Test
  void theListOfFullSegmentsNeverSpeaksOfALaterSegmentWithTheSameName() throws IOException {
    start(StoreFormat.SEGMENTS);
    addAndFlush(0, 200);
    for (String name : folder.list()) {
      if (name.matches(".*[.](segment|index)")) {
        folder.delete(name);
      }
    }
    restart();
    addAndFlush(0, 5);
    restart();

    assertThat(node.store().firstMissing(PARTITION, 0)).isEqualTo(5);
  }

  private void start(StoreFormat format) throws IOException {
    start(format, 1);
  }

  private void start(StoreFormat format, long seed) throws IOException {
    node = new SimulatedNode(seed, format);
    restart();
    folder = node.disk.folder(format.label());
  }

  private void restart() throws IOException {
    node.start();
    node.store().onDamage(damaged::add);
  }

  private List<String> recordFiles() {
    return folder.list().stream().filter(name -> name.matches(".*[.](segment|pack)")).toList();
  }

  private void addAndFlush(long from, long to) {
    batches(from, to).forEach(batch -> node.store().add(PARTITION, batch));
    assertThat(flush()).isTrue();
  }

  private void addLargeBatchAndRemoveIt() {
    var incompressible = new byte[13 << 20];
    node.random.nextBytes(incompressible);
    node.store().add(PARTITION, Samples.batch(0, 1, 0, ByteString.copyFrom(incompressible)));
    assertThat(flush()).isTrue();
    node.store().remove(PARTITION, 0, 1);
  }

  private boolean flush() {
    var done = new ArrayList<Boolean>();
    node.store().flush(() -> done.add(true));
    node.settle();
    return done.size() == 1;
  }

  private long digest(long from, long to) {
    var answers = new ArrayList<Long>();
    node.store().digest(PARTITION, from, to, answers::add);
    node.settle();
    assertThat(answers).hasSize(1);
    return answers.getFirst();
  }

  private static List<Batch> batches(long from, long to) {
    return LongStream.range(from, to).mapToObj(i -> Samples.batch(i, PAYLOAD_BYTES)).toList();
  }
}
