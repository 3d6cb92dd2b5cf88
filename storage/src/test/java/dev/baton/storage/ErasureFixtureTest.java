package dev.baton.storage;

import static dev.baton.storage.ErasureFixture.CUT;
import static dev.baton.storage.ErasureFixture.ERASED_FROM;
import static dev.baton.storage.ErasureFixture.LARGE_ORIGINAL;
import static dev.baton.storage.ErasureFixture.LARGE_REWRITTEN;
import static dev.baton.storage.ErasureFixture.ORIGINAL;
import static dev.baton.storage.ErasureFixture.REFERRED;
import static dev.baton.storage.ErasureFixture.REWRITTEN;
import static dev.baton.storage.ErasureFixture.SPARED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What an earlier build erased must stay erased, although its files still hold the records. */
class ErasureFixtureTest {
  @TempDir Path dir;

  static List<Path> stores() throws IOException {
    try (Stream<Path> paths = Files.walk(ErasureFixture.FOLDER)) {
      return paths.filter(path -> path.endsWith("erasures")).map(Path::getParent).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("stores")
  void erasedRecordsDoNotComeBack(Path store) throws Exception {
    var format = StoreFormat.valueOf(store.getFileName().toString().toUpperCase(Locale.ROOT));
    new LocalNode(dir, format, _ -> {}).close();
    ErasureFixture.copy(store, dir.resolve(format.label()));

    assertThat(readAll(format, CUT)).isEqualTo(afterErasure(ORIGINAL, REWRITTEN));
    assertThat(readAll(format, SPARED)).isEqualTo(ORIGINAL);
    if (ErasureFixture.filesOfReferences(store) > 0) {
      assertThat(readAll(format, REFERRED))
          .isEqualTo(afterErasure(LARGE_ORIGINAL, LARGE_REWRITTEN));
    }
  }

  private static List<Batch> afterErasure(List<Batch> original, List<Batch> rewritten) {
    return Stream.concat(original.stream().limit(ERASED_FROM), rewritten.stream()).toList();
  }

  private List<Batch> readAll(StoreFormat format, PartitionId partition) throws Exception {
    try (var node = new LocalNode(dir, format, _ -> {})) {
      var all = new ArrayList<Batch>();
      boolean more = true;
      while (more) {
        more = all.addAll(node.read(partition, all.size(), 1 << 20));
      }
      return all;
    }
  }
}
