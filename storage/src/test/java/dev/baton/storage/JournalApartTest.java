package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.simulated.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The journal on a disk of its own. */
class JournalApartTest {
  private static final JournalRecord RECORD =
      Samples.record(1, 100).toBuilder()
          .setCheckpoint(JournalRecord.Checkpoint.getDefaultInstance())
          .build();

  private final SimulatedNode node = new SimulatedNode(1, StoreFormat.SEGMENTS);
  private long diskId;
  private String name;

  @BeforeEach
  void start() throws IOException {
    node.journalDisk = new MemoryDisk(2);
    node.start();
    diskId = node.storage.diskId();
    name = "journal-" + Long.toHexString(diskId);
    checkpoint();
  }

  @Test
  void itOutlastsALossOfPowerThere() throws IOException {
    node.disk.crash();
    node.journalDisk.crash();

    assertThat(node.start()).containsExactly(RECORD);
    assertThat(node.disk.list()).doesNotContain(name);
  }

  @Test
  void anEmptyFolderIsRefusedAndChangesNothing() throws IOException {
    MemoryDisk right = node.journalDisk;
    node.journalDisk = new MemoryDisk(3);
    assertThatThrownBy(node::start).hasMessageContaining("has no folder " + name);
    assertThatThrownBy(node::start).hasMessageContaining("has no folder " + name);

    node.journalDisk = right;
    assertThat(node.start()).containsExactly(RECORD);
    assertThat(node.storage.diskId()).isEqualTo(diskId);
  }

  @Test
  void soIsAStartWithoutTheSetting() {
    node.journalDisk = node.disk;

    assertThatThrownBy(node::start).hasMessageContaining("was in a journal.dir");
  }

  @Test
  void oneThatIsDeclaredLostMakesAnotherDisk() throws IOException {
    node.journalDisk = new MemoryDisk(3);
    node.journalDisk.folder(name);

    assertThatThrownBy(node::start).isInstanceOf(DamagedJournalException.class);
    node.storage.resetJournal();
    node.storage.replay(_ -> {});
    assertThat(node.storage.diskId()).isNotEqualTo(diskId);
    assertThat(node.start()).isEmpty();
  }

  @Test
  void itCanBeMovedBackAndThenEarlierBuildsReadTheFolder() throws IOException {
    assertThat(identityVersion()).isEqualTo(2);
    MemoryDisk apart = node.journalDisk;
    copy(apart.folder(name), node.disk.folder(name));
    assertThatThrownBy(node::start).hasMessageContaining("is both in");

    node.journalDisk = node.disk;
    assertThat(node.start()).containsExactly(RECORD);
    assertThat(identityVersion()).isEqualTo(1);

    node.journalDisk = new MemoryDisk(3);
    assertThatThrownBy(node::start).hasMessageContaining("the journal is still in");
  }

  @Test
  void evenAStartThatFailsOpensTheWayBack() throws IOException {
    node.disk.folder(name);
    node.journalDisk = node.disk;

    assertThatThrownBy(node::start).isInstanceOf(DamagedJournalException.class);
    assertThat(identityVersion()).isEqualTo(1);
  }

  @Test
  void anOlderCopyOfEitherDiskIsRefusedUnlessItIsCalledABackup() throws IOException {
    MemoryDisk oldData = node.disk.copy();
    MemoryDisk oldJournal = node.journalDisk.copy();
    checkpoint();
    checkpoint();
    MemoryDisk journal = node.journalDisk;

    node.journalDisk = oldJournal;
    assertThatThrownBy(node::start).hasMessageStartingWith("journal.dir is an older copy");
    node.disk = oldData;
    node.journalDisk = journal;
    assertThatThrownBy(node::start).hasMessageStartingWith("data.dir is an older copy");

    node.disk.openOrCreate("restored").close();
    assertThat(node.start()).contains(RECORD);
    assertThat(node.storage.diskId()).isNotEqualTo(diskId);
    assertThat(node.start()).contains(RECORD);
  }

  @Test
  void aCheckpointWithNothingInItDoesNotMakeTheDisksDiffer() throws IOException {
    node.journal().discardBefore(node.journal().position(), () -> {});
    node.settle();

    assertThat(node.start()).isEmpty();
  }

  @Test
  void aCopyInTheJournalsPlaceCountsAsABackup() throws IOException {
    node.journalDisk.keepBirths(MemoryDisk.Births.CREATION);
    node.start();
    node.journalDisk = node.journalDisk.copyOfFiles();

    assertThat(node.start()).contains(RECORD);
    assertThat(node.storage.diskId()).isNotEqualTo(diskId);
  }

  @Test
  void aRealFolderMustExistAndBeTheNodesOwn(@TempDir Path dir) throws IOException {
    Path data = dir.resolve("data");
    Path journal = dir.resolve("journal");
    assertThatThrownBy(() -> open(data, journal)).hasMessageContaining("is no folder");
    assertThatThrownBy(() -> open(data, data)).hasMessageContaining("is the same folder");

    Files.createDirectory(journal);
    try (var _ = open(data, journal)) {
      assertThatThrownBy(() -> open(dir.resolve("other"), journal))
          .hasMessage(journal + " is in use by another running node");
    }
    open(dir.resolve("other"), journal).close();
  }

  private static NodeStorage open(Path data, Path journal) throws IOException {
    return NodeStorage.open(data, journal, 1, "old", StoreFormat.SEGMENTS, _ -> {}, _ -> {});
  }

  private void checkpoint() {
    node.journal().append(RECORD);
    long position = node.journal().position();
    node.journal().appendCheckpoint(() -> node.journal().append(RECORD));
    node.journal().discardBefore(position, () -> {});
    node.settle();
  }

  private int identityVersion() throws IOException {
    try (DiskFile file = node.disk.open("identity")) {
      return file.read(Integer.BYTES, Integer.BYTES).getInt();
    }
  }

  private static void copy(Disk from, Disk to) throws IOException {
    for (String name : from.list()) {
      try (DiskFile source = from.open(name);
          DiskFile target = to.openOrCreate(name)) {
        target.write(0, source.read(0, (int) source.size()));
      }
    }
  }
}
