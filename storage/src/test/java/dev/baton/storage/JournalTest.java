package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.WrittenBytes.Kind;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.journal.FileJournal;
import dev.baton.storage.simulated.MemoryDisk;
import dev.baton.storage.simulated.TestSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class JournalTest {
  private static final PartitionId PARTITION = new PartitionId(PartitionId.FIRST_USER_TOPIC, 0);
  private static final long INTERVAL = 4L * TestSettings.TINY.journalFileBytes();

  private final List<JournalRecord> appended = new ArrayList<>();
  private final List<Long> positions = new ArrayList<>();
  private int acknowledged;

  @Property(tries = 300, shrinking = ShrinkingMode.OFF)
  void replaysAPrefixThatHoldsAllDurableRecords(@ForAll long seed) throws IOException {
    var node = started(seed);
    long discardLimit = 0;
    for (int step = 0; step < 600; step++) {
      int choice = node.random.nextInt(100);
      if (choice < 45) {
        append(node, node.random.nextInt(choice == 0 ? 40_000 : 600));
      } else if (choice < 65) {
        int count = appended.size();
        node.journal()
            .whenDurable(
                () -> {
                  assertThat(count).as("actions run in order").isGreaterThanOrEqualTo(acknowledged);
                  acknowledged = count;
                });
      } else if (choice < 68 && !positions.isEmpty()) {
        long position = positions.get(Math.max(0, positions.size() - 1 - node.random.nextInt(30)));
        discardLimit = Math.max(discardLimit, position);
        node.journal().discardBefore(position, () -> {});
      } else if (choice < 98) {
        node.run(node.random.nextInt(8));
        assertThat(node.failures).isEmpty();
      } else {
        long startBefore = node.journal().startPosition();
        checkReplay(node, node.crashAndStart());
        assertThat(node.journal().startPosition()).isBetween(startBefore, discardLimit);
        discardLimit = Math.min(discardLimit, node.journal().position());
      }
    }
  }

  @Property(tries = 300, shrinking = ShrinkingMode.OFF)
  void aFlippedBitNeverLosesRecordsSilently(@ForAll long seed) throws IOException {
    var node = started(seed);
    appendDurably(node, 1 + node.random.nextInt(40));
    assertThat(node.disk.flipBit(path -> path.startsWith("journal"))).isPresent();
    List<JournalRecord> replayed;
    try {
      replayed = node.start();
    } catch (DamagedJournalException noticed) {
      return;
    }
    assertThat(replayed).isEqualTo(appended);
  }

  @Example
  void aFrameThatAFailedSyncLeftInThePageCacheIsWrittenAgain() throws IOException {
    var node = started(1);
    node.disk.refuseDirectIo();
    node.start();
    append(node, 40);
    node.disk.failNextSync();
    node.journal().whenDurable(() -> {});
    node.settle();
    assertThat(node.failures).isNotEmpty();

    assertThat(node.start()).isEqualTo(appended);
    node.disk.crash();

    assertThat(node.start()).isEqualTo(appended);
  }

  @Example
  void damageToTheLastFrameIsNoticedWhileMoreRecordsWait() throws IOException {
    var node = started(1);
    append(node, 40);
    node.journal().whenDurable(() -> acknowledged++);
    node.run(1);
    append(node, 2_000); // Too large to share the first one's frame.
    while (acknowledged == 0) {
      node.run(1);
    }
    try (var file = journalFolder(node).open("0.log")) {
      file.write(80, ByteBuffer.allocate((int) file.size() - 80));
    }

    assertThatThrownBy(node::start).isInstanceOf(DamagedJournalException.class);
  }

  @Example
  void anyMissingFileIsNoticed() throws IOException {
    var first = started(1);
    appendDurably(first, 40);
    List<String> names = new ArrayList<>(journalFolder(first).list());
    assertThat(names.remove("end")).as("a hint, which holds no record").isTrue();
    assertThat(names).hasSizeGreaterThan(4);
    for (String name : names) {
      var node = started(1);
      appendDurably(node, 40);
      journalFolder(node).delete(name);
      assertThatThrownBy(node::start)
          .isInstanceOf(DamagedJournalException.class)
          .hasMessageContaining(name + " is missing");
    }
  }

  /** A reset would set aside a store that lacks the records which the consumer passed over. */
  @Example
  void damageIsLeftToTheNextStartIfTheConsumerHasGivenUp() throws IOException {
    var node = started(1);
    appendDurably(node, 40);
    journalFolder(node).delete("1.log");
    node.open();

    node.storage.replay(_ -> {}, () -> false);

    assertThatThrownBy(node::start).isInstanceOf(DamagedJournalException.class);
  }

  @Example
  void aResetGivesANewIdAndAnEmptyJournalAndSetsTheRecordsAside() throws IOException {
    var node = started(1);
    appendDurably(node, 10);
    node.store().add(StoreTest.PARTITION, Samples.batch(0, 100));
    node.store().flush(() -> {});
    node.settle();
    long oldId = node.storage.diskId();
    MemoryDisk damaged = journalFolder(node);
    damaged.delete("0.log");
    assertThatThrownBy(node::start).isInstanceOf(DamagedJournalException.class);

    node.storage.resetJournal();
    node.storage.replay(record -> fail("a reset journal gave " + record));
    long newId = node.storage.diskId();
    appended.clear();
    appendDurably(node, 3);
    node.disk.crash();

    assertThat(node.start()).isEqualTo(appended);
    assertThat(node.storage.diskId()).isEqualTo(newId).isNotIn(oldId, 0L);
    assertThat(node.store().partitions()).isEmpty();
    assertThat(node.storage.folder().setAside())
        .map(aside -> aside.store().firstMissing(StoreTest.PARTITION, 0))
        .containsExactly(1L);
    assertThat(damaged.list()).contains("1.log");
  }

  @Example
  void aFailedSyncIsFatalAndNothingIsAcknowledgedAfterIt() throws IOException {
    var node = started(1);
    node.disk.failNextSync();
    appendDurably(node, 3);
    assertThat(acknowledged).isZero();
    assertThat(node.failures).singleElement().isInstanceOf(IOException.class);
  }

  @Example
  void aFullDiskIsFatalAndLosesNothingAcknowledged() throws IOException {
    var node = started(1);
    node.disk.limitTo(8_000);
    appendDurably(node, 100);
    assertThat(acknowledged).isBetween(1, 99);
    assertThat(node.failures).singleElement().asString().contains("No space left");
    node.disk.crash();
    checkReplay(node, node.start());
  }

  @Example
  void aRecordThatNobodyWaitsForIsStillWritten() throws IOException {
    var node = started(1);
    append(node, 10);
    node.settle();
    node.disk.crash();
    assertThat(node.start()).isEqualTo(appended);
  }

  @Example
  void discardedSpaceIsUsedAgain() throws IOException {
    var node = started(1);
    for (int round = 0; round < 100; round++) {
      long checkpoint = node.journal().position();
      appendDurably(node, 50);
      node.journal().discardBefore(checkpoint, () -> {});
      node.settle();
      assertThat(node.journal().startPosition()).isEqualTo(checkpoint);
    }
    assertThat(node.disk.usedBytes()).isLessThan(node.journal().position() / 10);
    node.disk.crash();
    assertThat(node.start()).isEqualTo(appended.subList(appended.size() - 50, appended.size()));
  }

  @Example
  void answersAreHeldBackWhileTheStoreIsOverItsBudget() throws IOException {
    var node = started(1);
    node.backgroundStalled = true;
    IntStream.range(0, 20)
        .forEach(i -> node.store().add(StoreTest.PARTITION, Samples.batch(i, 999)));
    appendDurably(node, 1);
    assertThat(acknowledged).isZero();

    var voted = new AtomicBoolean();
    append(node, 10);
    node.journal().whenDurable(() -> voted.set(true));
    node.settle();
    assertThat(voted).as("what does not acknowledge records gets through").isTrue();

    node.backgroundStalled = false;
    node.settle();
    assertThat(acknowledged).isEqualTo(1);
  }

  @Example
  void theBacklogRisesEvenlyBeforeAnyAnswerIsHeldBack() throws IOException {
    var node = started(1);
    node.backgroundStalled = true;
    assertThat(node.journal().backlog()).isZero();
    for (int offset = 0; acknowledged == offset; offset++) {
      double before = node.journal().backlog();
      assertThat(before).isLessThanOrEqualTo(1);
      node.store().add(StoreTest.PARTITION, Samples.batch(offset, 400));
      node.journal().whenDurableAndCaughtUp(() -> acknowledged++);
      node.settle();
      assertThat(node.journal().backlog()).isBetween(before, before + 0.1);
    }
    assertThat(node.journal().backlog()).isGreaterThan(1);

    node.backgroundStalled = false;
    node.settle();
    assertThat(node.journal().backlog()).isZero();
  }

  @Example
  void aJournalThatOutgrowsItsCheckpointHoldsBackItsAnswersAndThenTakesNoMore() throws IOException {
    var node = started(1);
    long limit = 8L * TestSettings.TINY.journalFileBytes();
    var due = new AtomicBoolean();
    node.journal().whenLongerThan(limit / 2, () -> due.set(true));
    while (acknowledged == appended.size()) {
      assertThat(due.get()).isEqualTo(node.journal().position() > limit / 2);
      appendDurably(node, 1);
    }
    assertThat(node.journal().position()).isBetween(limit, limit + 400);
    while (!node.journal().isOverrun()) {
      appendDurably(node, 1);
    }
    assertThat(node.disk.usedBytes()).isLessThan(limit * 3 / 2);

    node.journal().discardBefore(node.journal().position(), () -> {});
    node.settle();

    assertThat(acknowledged).isEqualTo(appended.size());
    assertThat(node.journal().isOverrun()).isFalse();
  }

  @Example
  void withFreeSpaceACheckpointMayLastUntilTheNextIsDueAndSlowNobody() throws IOException {
    var node = started(1);
    long interval = 4L * TestSettings.TINY.journalFileBytes();
    var journal = (FileJournal) node.journal();
    journal.whenLongerThan(interval, () -> {});
    journal.onDiskSpace(new DiskSpace(50L << 30, 100L << 30));
    while (journal.position() <= 2 * interval) {
      appendDurably(node, 1);
    }
    assertThat(acknowledged).isEqualTo(appended.size());
    assertThat(journal.backlog()).isZero();

    journal.onDiskSpace(new DiskSpace(2L << 30, 100L << 30));
    assertThat(journal.backlog()).as("on a disk that is nearly full").isGreaterThan(1);

    journal.onDiskSpace(new DiskSpace(50L << 30, 100L << 30));
    while (acknowledged == appended.size()) {
      appendDurably(node, 1);
    }
    assertThat(journal.position()).isBetween(4 * interval, 4 * interval + 400);
  }

  @Example
  void aCheckpointWaitsForAStoreThatHasJustWrittenToFillAgain() throws IOException {
    var node = started(1);
    AtomicBoolean due = overdueAfterAFullWrite(node);
    assertThat(due).isFalse();

    int nearlyFull = (int) TestSettings.TINY.restingBytes() * 7 / 8;
    node.store().add(PARTITION, Samples.batch(1, nearlyFull));
    appendDurably(node, 1);

    assertThat(due).isTrue();
  }

  @Example
  void aCheckpointWaitsForTheStoreForHalfItsIntervalAtMost() throws IOException {
    var node = started(1);
    AtomicBoolean due = overdueAfterAFullWrite(node);

    while (node.journal().position() < 2 * INTERVAL) {
      appendDurably(node, 1);
      assertThat(due.get()).isEqualTo(node.journal().position() > INTERVAL * 3 / 2);
    }
  }

  @Example
  void newFilesAreFilledWithZerosOnlyBeforeSmallFrames() throws IOException {
    int fileBytes = 1 << 20;
    var settings = StorageSettings.fitting(new DiskSpace(0, 5L * 32 * fileBytes), 1 << 30);
    var node = new SimulatedNode(1, StoreFormat.SEGMENTS, settings);
    node.start();
    while (node.journal().position() < 4L * fileBytes) {
      appendOfSize(node, fileBytes / 100);
    }
    assertThat(node.storage.written().of(Kind.ZEROS)).isLessThan(fileBytes / 16);

    while (node.journal().position() < 6L * fileBytes) {
      appendOfSize(node, fileBytes / 2_000);
    }
    assertThat(node.storage.written().of(Kind.ZEROS)).isGreaterThan(fileBytes);
  }

  @Example
  void theStoresWritesGiveWayToItUnlessTheyHaveABacklog() throws IOException {
    var node = started(1);
    var steps = new ArrayList<BooleanSupplier>();
    node.onGivingWay = steps::add;
    long offset = 0;
    while (offset * 200 <= TestSettings.TINY.restingBytes()) {
      node.store().add(PARTITION, Samples.batch(offset++, 200));
    }
    node.settle();
    assertThat(steps).hasSizeGreaterThan(20).allMatch(BooleanSupplier::getAsBoolean);

    var answers = new ArrayList<Boolean>();
    node.onGivingWay = mayWait -> answers.add(mayWait.getAsBoolean());
    while (offset * 200 <= 3 * TestSettings.TINY.unwrittenBytes()) {
      node.store().add(PARTITION, Samples.batch(offset++, 200));
    }
    node.settle();
    assertThat(answers).contains(false);
  }

  private static void appendOfSize(SimulatedNode node, int bytes) {
    node.journal().append(Samples.record(1, bytes));
    node.settle();
  }

  private AtomicBoolean overdueAfterAFullWrite(SimulatedNode node) {
    var due = new AtomicBoolean();
    var journal = (FileJournal) node.journal();
    journal.whenLongerThan(INTERVAL, () -> due.set(true));
    journal.onDiskSpace(new DiskSpace(50L << 30, 100L << 30));
    node.store().add(PARTITION, Samples.batch(0, (int) TestSettings.TINY.restingBytes() + 1));
    while (journal.position() <= INTERVAL) {
      appendDurably(node, 1);
    }
    return due;
  }

  /** What a replay gave counts as acknowledged from then on. */
  private void checkReplay(SimulatedNode node, List<JournalRecord> replayed) {
    long start = node.journal().startPosition();
    int first = (int) positions.stream().filter(position -> position < start).count();
    int end = first + replayed.size();
    assertThat(end).isBetween(acknowledged, appended.size());
    assertThat(replayed).isEqualTo(appended.subList(first, end));
    if (end < positions.size()) {
      assertThat(node.journal().position()).isEqualTo(positions.get(end));
    }
    appended.subList(end, appended.size()).clear();
    positions.subList(end, positions.size()).clear();
    acknowledged = end;
  }

  private SimulatedNode started(long seed) throws IOException {
    appended.clear();
    positions.clear();
    acknowledged = 0;
    var node = new SimulatedNode(seed, StoreFormat.PACKS);
    assertThat(node.start()).isEmpty();
    return node;
  }

  private void append(SimulatedNode node, int payloadBytes) {
    positions.add(node.journal().position());
    appended.add(Samples.record(node.random.nextLong(), payloadBytes));
    node.journal().append(appended.getLast());
  }

  private void appendDurably(SimulatedNode node, int count) {
    for (int i = 0; i < count; i++) {
      append(node, 300);
      node.journal().whenDurableAndCaughtUp(() -> acknowledged++);
      node.settle();
    }
  }

  private static MemoryDisk journalFolder(SimulatedNode node) {
    return node.disk.folder("journal-" + Long.toHexString(node.storage.diskId()));
  }
}
