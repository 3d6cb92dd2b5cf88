package dev.baton.storage;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.storage.journal.CheckpointFile;
import dev.baton.storage.run.Reference;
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

  /** Only from 0.10.0. It is cut too, and its batches lie in the journal's files. */
  static final PartitionId REFERRED = new PartitionId(16, 2);

  static final long ERASED_FROM = 10;

  static final List<Batch> ORIGINAL = batches(0, 30, 100);
  static final List<Batch> REWRITTEN = batches(ERASED_FROM, 15, 60);

  static final int LARGE_BYTES = 1 << 10;
  static final List<Batch> LARGE_ORIGINAL = largeBatches(0, 20, LARGE_BYTES);
  static final List<Batch> LARGE_REWRITTEN = largeBatches(ERASED_FROM, 15, LARGE_BYTES + 1);

  private ErasureFixture() {}

  static long filesOfReferences(Path store) throws IOException {
    try (var files = Files.list(store)) {
      return files.filter(it -> it.toString().endsWith(Reference.SUFFIX)).count();
    }
  }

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

  private static List<Batch> largeBatches(long from, long to, int payloadBytes) {
    return LongStream.range(from, to)
        .mapToObj(at -> Samples.intactBatch(at, Samples.noise(at * payloadBytes, payloadBytes)))
        .toList();
  }

  private static List<Batch> batches(long from, long to, int payloadBytes) {
    return LongStream.range(from, to).mapToObj(at -> Samples.batch(at, payloadBytes)).toList();
  }
}
