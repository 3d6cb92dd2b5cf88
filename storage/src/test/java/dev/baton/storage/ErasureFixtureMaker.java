package dev.baton.storage;

import static dev.baton.storage.ErasureFixture.CUT;
import static dev.baton.storage.ErasureFixture.ERASED_FROM;
import static dev.baton.storage.ErasureFixture.LARGE_BYTES;
import static dev.baton.storage.ErasureFixture.LARGE_ORIGINAL;
import static dev.baton.storage.ErasureFixture.LARGE_REWRITTEN;
import static dev.baton.storage.ErasureFixture.ORIGINAL;
import static dev.baton.storage.ErasureFixture.REFERRED;
import static dev.baton.storage.ErasureFixture.REWRITTEN;
import static dev.baton.storage.ErasureFixture.SPARED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.StorageSettings.ReferenceLimits;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Makes the folders for {@link ErasureFixtureTest}. Only {@code scripts/make-fixture} runs it. */
class ErasureFixtureMaker {
  /** Those of a tiny disk, whose journal has files that are small enough to keep. */
  private static final StorageSettings SETTINGS =
      StorageSettings.fitting(new DiskSpace(1 << 20, 1 << 20), 1 << 30)
          .with(new ReferenceLimits(LARGE_BYTES, 0, 0, 0));

  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource
  void make(StoreFormat format) throws Exception {
    Path kept = ErasureFixture.FOLDER.resolve(System.getProperty("baton.fixture"), format.label());
    assertThat(kept).as("a fixture is never replaced").doesNotExist();
    try (var node = new LocalNode(dir, format, SETTINGS, _ -> {})) {
      durably(
          node,
          store -> {
            ORIGINAL.forEach(batch -> store.add(CUT, batch));
            ORIGINAL.forEach(batch -> store.add(SPARED, batch));
          });
      durably(node, store -> store.erase(CUT, ERASED_FROM));
      durably(node, store -> REWRITTEN.forEach(batch -> store.add(CUT, batch)));
      durably(node, _ -> node.storage.folder().enterFeatureLevel(FeatureLevel.LATEST));
      durably(node, _ -> fold(node, LARGE_ORIGINAL));
      durably(node, store -> store.erase(REFERRED, ERASED_FROM));
      durably(node, _ -> fold(node, LARGE_REWRITTEN));
    }
    assertThat(ErasureFixture.filesOfReferences(dir.resolve(format.label()))).isEqualTo(2);
    ErasureFixture.copy(dir.resolve(format.label()), kept);
  }

  private static void fold(LocalNode node, List<Batch> batches) {
    for (Batch batch : batches) {
      byte[] entry = Samples.journal(node.storage.journal(), batch);
      Samples.fold(node.storage.store().appender(REFERRED), batch, entry);
    }
  }

  private static void durably(LocalNode node, Consumer<RecordStore> change) {
    node.await(
        node.<Boolean>ask(
            done -> {
              change.accept(node.storage.store());
              node.storage.store().flush(() -> done.accept(true));
            }));
  }
}
