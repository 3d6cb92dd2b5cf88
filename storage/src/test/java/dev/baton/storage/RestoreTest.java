package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.simulated.MemoryDisk.Births;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class RestoreTest {
  private static final PartitionId ORDERS = new PartitionId(PartitionId.FIRST_USER_TOPIC, 0);

  private final List<JournalRecord> appended = new ArrayList<>();

  /** Earlier releases read the identity, and nothing else that could name the disk. */
  @Property(tries = 200, shrinking = ShrinkingMode.OFF)
  void aRestoredFolderKeepsItsRecordsUnderANewIdWhereverItsStartIsCutShort(
      @ForAll long seed, @ForAll StoreFormat format) throws IOException {
    SimulatedNode node = written(seed, format);
    long id = node.storage.diskId();
    long position = node.journal().position();
    node.disk.openOrCreate("restored").close();
    node.disk.syncNames();

    crashInAStart(node, node.random.nextInt(80));

    assertThat(node.start()).isEqualTo(appended);
    assertThat(node.journal().position()).isEqualTo(position);
    assertThat(node.store().firstMissing(ORDERS, 0)).isOne();
    long newId = Identity.load(node.disk).orElseThrow().diskId();
    assertThat(node.storage.diskId()).isEqualTo(newId).isNotEqualTo(id);
    node.disk.crash();
    assertThat(node.start()).isEqualTo(appended);
    assertThat(node.storage.diskId()).isEqualTo(newId);
  }

  @Property(tries = 50, shrinking = ShrinkingMode.OFF)
  void soDoesOneWhoseManifestIsDamaged(@ForAll long seed, @ForAll StoreFormat format)
      throws IOException {
    SimulatedNode node = written(seed, format);
    long id = node.storage.diskId();
    node.disk.openOrCreate("restored").close();
    node.disk.flipBit(path -> path.endsWith("manifest"));

    assertThat(node.start()).isEqualTo(appended);
    long newId = node.storage.diskId();
    node.disk.crash();

    assertThat(node.start()).isEqualTo(appended);
    assertThat(node.storage.diskId()).isEqualTo(newId).isNotEqualTo(id);
  }

  @Example
  void oneWhoseJournalIsGoneStartsBlankOnce() throws IOException {
    SimulatedNode node = written(1, StoreFormat.PACKS);
    long id = node.storage.diskId();
    node.disk.openOrCreate("restored").close();

    startWithoutItsJournal(node);
    long newId = node.storage.diskId();
    node.start();

    assertThat(node.storage.diskId()).isEqualTo(newId).isNotEqualTo(id);
    assertThat(node.storage.folder().setAside()).hasSize(1);
  }

  @Property(tries = 200, shrinking = ShrinkingMode.OFF)
  void aBlankOneThatNoRealmHasTakenInGoesBackToTheStoreThatItSetAside(
      @ForAll long seed, @ForAll StoreFormat format) throws IOException {
    SimulatedNode node = written(seed, format);
    JournalRecord state = checkpoint(node, 1);
    long id = node.storage.diskId();
    startWithoutItsJournal(node);
    long blankId = node.storage.diskId();

    node.disk.openOrCreate("restored").close();
    node.disk.syncNames();
    crashInAStart(node, node.random.nextInt(80));

    assertThat(node.start()).containsExactly(state);
    assertThat(node.store().firstMissing(ORDERS, 0)).isOne();
    assertThat(node.storage.diskId()).isNotIn(id, blankId);
  }

  /** The older one has the second name, as after the first has been freed. */
  @Example
  void andNotToOneThatItSetAsideBefore() throws IOException {
    SimulatedNode node = written(1, StoreFormat.PACKS);
    startWithoutItsJournal(node);
    node.storage.folder().enterRealm(7);
    node.settle();
    node.disk.rename("packs-aside-1", "packs-aside-2");
    node.disk.syncNames();
    node.start();
    var payload = ByteString.copyFromUtf8("later");
    node.store().add(ORDERS, Batch.newBuilder().setCount(5).setPayload(payload).build());
    appended.forEach(node.journal()::append);
    JournalRecord state = checkpoint(node, 2);
    startWithoutItsJournal(node);

    node.disk.openOrCreate("restored").close();

    assertThat(node.start()).containsExactly(state);
    assertThat(node.store().firstMissing(ORDERS, 0)).isEqualTo(5);
  }

  @Property(tries = 100, shrinking = ShrinkingMode.OFF)
  void aCrashWhileTheOriginIsNotedIsNoRestore(@ForAll long seed, @ForAll Births births)
      throws IOException {
    SimulatedNode node = written(seed, StoreFormat.PACKS);
    long id = node.storage.diskId();
    node.disk.keepBirths(births);

    crashInAStart(node, node.random.nextInt(20));

    node.start();
    assertThat(node.storage.diskId()).isEqualTo(id);
  }

  private SimulatedNode written(long seed, StoreFormat format) throws IOException {
    var node = new SimulatedNode(seed, format);
    node.start();
    appended.clear();
    for (int count = node.random.nextInt(1, 2_000), i = 0; i < count; i++) {
      var record = JournalRecord.newBuilder().setPartition(node.random.nextLong()).build();
      appended.add(record);
      node.journal().append(record);
      node.run(node.random.nextInt(3));
    }
    node.journal().whenDurable(() -> {});
    var payload = ByteString.copyFromUtf8("kept");
    node.store().add(ORDERS, Batch.newBuilder().setCount(1).setPayload(payload).build());
    node.store().flush(() -> {});
    node.settle();
    return node;
  }

  private static JournalRecord checkpoint(SimulatedNode node, long index) {
    var state = JournalRecord.newBuilder().setPartition(ORDERS.packed());
    state.getCheckpointBuilder().getSnapshotBuilder().setIndex(index);
    long position = node.journal().position();
    node.journal().appendCheckpoint(() -> node.journal().append(state.build()));
    node.store().flush(() -> node.journal().discardBefore(position, () -> {}));
    node.settle();
    return state.build();
  }

  private static void startWithoutItsJournal(SimulatedNode node) throws IOException {
    Disk journal = node.disk.folder(Identity.load(node.disk).orElseThrow().journalFolder());
    for (String name : journal.list()) {
      journal.delete(name);
    }
    assertThatThrownBy(node::start).isInstanceOf(DamagedJournalException.class);
    node.storage.resetJournal();
    node.storage.replay(_ -> {});
  }

  private static void crashInAStart(SimulatedNode node, int changes) {
    node.disk.failAfter(changes);
    try {
      node.open();
    } catch (IOException failure) {
      assertThat(failure).hasMessage("the disk has failed");
    }
    node.disk.crash();
  }
}
