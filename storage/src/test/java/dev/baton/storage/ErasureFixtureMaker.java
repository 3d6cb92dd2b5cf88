package dev.baton.storage;

import static dev.baton.storage.ErasureFixture.CUT;
import static dev.baton.storage.ErasureFixture.ERASED_FROM;
import static dev.baton.storage.ErasureFixture.ORIGINAL;
import static dev.baton.storage.ErasureFixture.REWRITTEN;
import static dev.baton.storage.ErasureFixture.SPARED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.RecordStore;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Makes the folders for {@link ErasureFixtureTest}. Only {@code scripts/make-fixture} runs it. */
class ErasureFixtureMaker {
  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource
  void make(StoreFormat format) throws Exception {
    Path kept = ErasureFixture.FOLDER.resolve(System.getProperty("baton.fixture"), format.label());
    assertThat(kept).as("a fixture is never replaced").doesNotExist();
    try (var node = new LocalNode(dir, format, _ -> {})) {
      durably(
          node,
          store -> {
            ORIGINAL.forEach(batch -> store.add(CUT, batch));
            ORIGINAL.forEach(batch -> store.add(SPARED, batch));
          });
      durably(node, store -> store.erase(CUT, ERASED_FROM));
      durably(node, store -> REWRITTEN.forEach(batch -> store.add(CUT, batch)));
    }
    ErasureFixture.copy(dir.resolve(format.label()), kept);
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
