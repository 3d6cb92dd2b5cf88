package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.host.StorageSettings.ReferenceLimits;
import dev.baton.storage.simulated.TestSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class StoreModelTest {
  @Property(tries = 150, shrinking = ShrinkingMode.OFF)
  void agreesWithAMapAcrossCrashes(@ForAll long seed, @ForAll StoreFormat format)
      throws IOException {
    run(seed, format, false, false);
  }

  @Property(tries = 100, shrinking = ShrinkingMode.OFF)
  void neverServesDamageOrDropsRecordsSilently(@ForAll long seed, @ForAll StoreFormat format)
      throws IOException {
    run(seed, format, true, false);
  }

  @Property(tries = 150, shrinking = ShrinkingMode.OFF)
  void soDoesAStoreThatRefersToTheJournal(
      @ForAll long seed, @ForAll StoreFormat format, @ForAll boolean flipBits) throws IOException {
    run(seed, format, flipBits, true);
  }

  private static void run(long seed, StoreFormat format, boolean flipBits, boolean refers)
      throws IOException {
    var limits = refers ? new ReferenceLimits(32, 0, 0, 0) : ReferenceLimits.NEVER;
    var node = new SimulatedNode(seed, format, TestSettings.TINY.with(limits));
    node.start();
    List<StoreModel> models =
        IntStream.range(0, 3 + (int) (seed & 3))
            .mapToObj(i -> new StoreModel(node, new PartitionId(16, i), refers))
            .toList();
    listenForDamage(node, models, flipBits);
    for (int life = 0; life < 8; life++) {
      for (int step = node.random.nextInt(300); step > 0; step--) {
        if (life >= seed % 8 && node.random.nextInt(20) == 0) {
          int earlier = refers ? FeatureLevel.REFERENCED_BATCHES : FeatureLevel.PROOFS;
          node.storage.folder().enterFeatureLevel(seed % 4 == 0 ? earlier : FeatureLevel.LATEST);
        }
        if (refers && node.random.nextInt(20) == 0) {
          node.journal().discardBefore(node.journal().position(), () -> {});
        }
        models.get(node.random.nextInt(models.size())).step();
        node.run(node.random.nextInt(4));
        assertThat(node.failures).isEmpty();
        if (flipBits && node.random.nextInt(20) == 0) {
          node.disk.flipBit(path -> isOfStoreAlone(node, format, path));
        }
      }
      if (node.random.nextInt(4) == 0) {
        node.settle();
        assertThat(node.failures).isEmpty();
        assertThat(models).allMatch(model -> model.unanswered == 0);
      }
      node.crashAndStart();
      listenForDamage(node, models, flipBits);
      models.forEach(model -> model.restarted(!flipBits));
      assertThat(node.failures).isEmpty();
    }
  }

  private static boolean isOfStoreAlone(SimulatedNode node, StoreFormat format, String path) {
    String prefix = format.label() + "/";
    if (!path.startsWith(prefix) || path.endsWith("erasures")) {
      return false;
    }
    try {
      return !node.disk.folder(format.label()).hasOtherNames(path.substring(prefix.length()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void listenForDamage(
      SimulatedNode node, List<StoreModel> models, boolean expected) {
    node.store()
        .onDamage(
            partition -> {
              assertThat(expected).as("damage on a disk that has none").isTrue();
              models.get(partition.index()).damaged();
            });
  }
}
