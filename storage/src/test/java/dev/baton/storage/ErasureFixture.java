package dev.baton.storage;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.storage.journal.CheckpointFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;

/** A store whose later records were erased, after which some of their offsets were used again. */
final class ErasureFixture {
  /** Holds a folder for each version, and in that a store's folder for each format. */
  static final Path FOLDER = Path.of("src/test/fixtures");

  static final PartitionId CUT = new PartitionId(16, 0);
  static final PartitionId SPARED = new PartitionId(16, 1);
  static final long ERASED_FROM = 10;

  static final List<Batch> ORIGINAL = batches(0, 30, 100);
  static final List<Batch> REWRITTEN = batches(ERASED_FROM, 15, 60);

  private ErasureFixture() {}

  /** Leaves the owner and the checkpoint out, as the store goes beside another disk's journal. */
  static void copy(Path fromFolder, Path toFolder) throws IOException {
    Files.createDirectories(toFolder);
    var leftOut = List.of(StoreOwner.FILE, CheckpointFile.NAME);
    try (var files =
        Files.newDirectoryStream(fromFolder, it -> leftOut.stream().noneMatch(it::endsWith))) {
      for (Path file : files) {
        Files.copy(file, toFolder.resolve(file.getFileName()));
      }
    }
  }

  private static List<Batch> batches(long from, long to, int payloadBytes) {
    return LongStream.range(from, to).mapToObj(at -> Samples.batch(at, payloadBytes)).toList();
  }
}
