package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class StoreModelTest {
  @Property(tries = 150, shrinking = ShrinkingMode.OFF)
  void agreesWithAMapAcrossCrashes(@ForAll long seed, @ForAll StoreFormat format)
      throws IOException {
    run(seed, format, false);
  }

  @Property(tries = 100, shrinking = ShrinkingMode.OFF)
  void neverServesDamageOrDropsRecordsSilently(@ForAll long seed, @ForAll StoreFormat format)
      throws IOException {
    run(seed, format, true);
  }

  private static void run(long seed, StoreFormat format, boolean flipBits) throws IOException {
    var node = new SimulatedNode(seed, format);
    node.start();
    List<StoreModel> models =
        IntStream.range(0, 3 + (int) (seed & 3))
            .mapToObj(i -> new StoreModel(node, new PartitionId(16, i)))
            .toList();
    listenForDamage(node, models, flipBits);
    for (int life = 0; life < 8; life++) {
      for (int step = node.random.nextInt(300); step > 0; step--) {
        if (life >= seed % 8 && node.random.nextInt(20) == 0) {
          node.storage.folder().enterFeatureLevel(FeatureLevel.PROOFS);
        }
        models.get(node.random.nextInt(models.size())).step();
        node.run(node.random.nextInt(4));
        assertThat(node.failures).isEmpty();
        if (flipBits && node.random.nextInt(20) == 0) {
          node.disk.flipBit(path -> path.startsWith(format.label()) && !path.endsWith("erasures"));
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
