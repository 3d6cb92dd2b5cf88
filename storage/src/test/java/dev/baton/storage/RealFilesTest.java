package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.Checksums;
import dev.baton.storage.disk.LocalDisk;
import dev.baton.storage.disk.Place;
import dev.baton.storage.journal.FileJournal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RealFilesTest {
  private static final int PARTITIONS = 20;
  private static final int ROUNDS = 12;
  private static final int BATCHES_A_ROUND = 50;

  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource
  void recordsCanBeReadWhileTheyAreWrittenAndAfterARestart(StoreFormat format) throws Exception {
    var appended = new ArrayList<JournalRecord>();
    try (var node = new LocalNode(dir, format, _ -> {})) {
      for (int round = 0; round < ROUNDS; round++) {
        var records = LongStream.range(0, 100).mapToObj(i -> Samples.record(i, 3000)).toList();
        node.appendDurably(records);
        appended.addAll(records);
        List<Batch> batches = batches(round * BATCHES_A_ROUND, (round + 1) * BATCHES_A_ROUND);
        node.await(
            node.<Boolean>ask(
                done -> {
                  for (int index = 0; index < PARTITIONS; index++) {
                    var partition = new PartitionId(16, index);
                    batches.forEach(batch -> node.storage.store().add(partition, batch));
                  }
                  done.accept(true);
                }));
        node.flush();
        assertThat(readAll(node, round)).isEqualTo(batches(0, (round + 1) * BATCHES_A_ROUND));
      }
    }
    var replayed = new ArrayList<JournalRecord>();
    try (var node = new LocalNode(dir, format, replayed::add)) {
      assertThat(replayed).isEqualTo(appended);
      for (int index = 0; index < PARTITIONS; index++) {
        assertThat(readAll(node, index)).isEqualTo(batches(0, ROUNDS * BATCHES_A_ROUND));
      }
    }
  }

  @Test
  void theLargestRecordSurvives() throws Exception {
    var records =
        List.of(
            Samples.record(1, 10),
            Samples.record(2, FileJournal.MAX_RECORD_BYTES - 64),
            Samples.record(3, 10));
    try (var node = new LocalNode(dir, StoreFormat.PACKS, _ -> {})) {
      node.appendDurably(records);
    }
    var matches = new ArrayList<Boolean>();
    new LocalNode(dir, StoreFormat.PACKS, it -> matches.add(it.equals(records.get(matches.size()))))
        .close();
    assertThat(matches).containsExactly(true, true, true);
  }

  @Test
  void aMissingFolderBecomesASmallBlankDiskThatKeepsItsId() throws IOException {
    long id = diskId(dir.resolve("a/data"));
    assertThat(id).isNotZero().isEqualTo(diskId(dir.resolve("a/data")));
    try (var files = Files.walk(dir)) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum()).isLessThan(2 << 20);
    }
    assertThat(diskId(dir.resolve("b"))).isNotEqualTo(id);
  }

  @Test
  void aCopyThatTakesAFoldersPlaceIsAnotherDiskToLegs() throws Exception {
    Path data = dir.resolve("data");
    long id = diskId(data);
    assertThat(diskId(data)).isEqualTo(id);
    Files.move(data, dir.resolve("backup"));

    copy(dir.resolve("backup"), data);

    assertThat(diskId(data)).isNotEqualTo(id).isEqualTo(diskId(data));
  }

  @Test
  void aCopyElsewhereIsTheSameDiskUnlessItIsMarkedAsRestored() throws Exception {
    long id = diskId(dir.resolve("a/data"));
    copy(dir.resolve("a"), dir.resolve("b"));
    Path data = dir.resolve("b/data");
    assertThat(diskId(data)).isEqualTo(id);

    Files.createFile(data.resolve("restored"));

    assertThat(diskId(data)).isNotEqualTo(id).isEqualTo(diskId(data));
  }

  @Test
  void aCopyWithoutItsOriginIsTheSameDiskThoughThatWasOnceRestored() throws Exception {
    Path data = dir.resolve("data");
    diskId(data);
    Files.createFile(data.resolve("restored"));
    long id = diskId(data);
    Files.move(data, dir.resolve("latest"));
    copy(dir.resolve("latest"), data);

    Files.delete(data.resolve("origin"));

    assertThat(diskId(data)).isEqualTo(id);
  }

  @Test
  void machinesFromOneImageAreDifferentPlaces() throws IOException {
    Path data = Files.createDirectory(dir.resolve("data"));
    Path machineId = dir.resolve("machine-id");
    long withoutId = Place.of(data, machineId);
    long first = Place.of(data, Files.writeString(machineId, "first"));
    assertThat(Place.of(data, machineId)).isEqualTo(first);

    long second = Place.of(data, Files.writeString(machineId, "second"));

    assertThat(List.of(withoutId, first, second)).doesNotHaveDuplicates();
  }

  @Test
  void aHardLinkIsSeenSoThatABackupIsNeverCutShort() throws IOException {
    Files.createLink(dir.resolve("backup"), Files.createFile(dir.resolve("linked")));
    Files.createFile(dir.resolve("alone"));
    assertThat(LocalDisk.at(dir).hasOtherNames("linked")).isTrue();
    assertThat(LocalDisk.at(dir).hasOtherNames("alone")).isFalse();
  }

  @Test
  void aFolderInUseIsRefused() throws IOException {
    try (var _ = open(dir, 1, "old", StoreFormat.PACKS)) {
      assertThatIOException().isThrownBy(() -> diskId(dir)).withMessageContaining("in use");
    }
  }

  @Test
  void anotherOwnersFolderIsRefusedAndLeftAlone() throws IOException {
    long id = diskId(dir);
    assertThatIOException()
        .isThrownBy(() -> open(dir, 2, "old", StoreFormat.PACKS))
        .withMessageContaining("belongs to node 1 of cluster old, not to node 2");
    assertThatIOException()
        .isThrownBy(() -> open(dir, 1, "new", StoreFormat.PACKS))
        .withMessageContaining("not to node 1 of cluster new");
    assertThatIOException()
        .isThrownBy(() -> open(dir, 1, "old", StoreFormat.SEGMENTS))
        .withMessageContaining("store format packs, not segments");
    assertThat(diskId(dir)).isEqualTo(id);
  }

  @Test
  void aLaterVersionIsRefused() throws IOException {
    diskId(dir);
    var identity = ByteBuffer.wrap(Files.readAllBytes(dir.resolve("identity"))).putInt(4, 3);
    Checksums.seal(identity.position(12), 0);
    Files.write(dir.resolve("identity"), identity.array());
    assertThatIOException().isThrownBy(() -> diskId(dir)).withMessageContaining("format version 3");
  }

  @Test
  void recordsOfAnUnknownOwnerAreRefused() throws IOException {
    diskId(dir);
    Files.writeString(dir.resolve("identity"), "scribble");
    assertThatIOException().isThrownBy(() -> diskId(dir)).withMessageContaining("damaged identity");
    Files.delete(dir.resolve("identity"));
    assertThatIOException().isThrownBy(() -> diskId(dir)).withMessageContaining("no identity");
  }

  /** It first waits out a tick of the file system's clock. */
  private static void copy(Path from, Path to) throws Exception {
    Thread.sleep(20);
    var copying = new ProcessBuilder("cp", "-a", from.toString(), to.toString()).start();
    assertThat(copying.waitFor()).isZero();
  }

  private static long diskId(Path dataDir) throws IOException {
    try (var storage = open(dataDir, 1, "old", StoreFormat.PACKS)) {
      return storage.diskId();
    }
  }

  private static NodeStorage open(Path dataDir, int nodeId, String cluster, StoreFormat format)
      throws IOException {
    return NodeStorage.open(dataDir, null, nodeId, cluster, format, _ -> {}, _ -> {});
  }

  private static List<Batch> readAll(LocalNode node, int index) {
    var all = new ArrayList<Batch>();
    while (all.addAll(node.read(new PartitionId(16, index), all.size(), 300_000))) {}
    return all;
  }

  private static List<Batch> batches(int from, int to) {
    return LongStream.range(from, to).mapToObj(i -> Samples.batch(i, 5000)).toList();
  }
}
