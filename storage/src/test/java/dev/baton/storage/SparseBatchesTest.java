package dev.baton.storage;

import static dev.baton.storage.StoreTest.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.simulated.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compaction leaves batches that span far more offsets than they have bytes. */
class SparseBatchesTest {
  private static final PartitionId OTHER = new PartitionId(17, 0);

  @ParameterizedTest
  @EnumSource
  void aSparseBatchDoesNotKeepItsRemovedNeighboursOnDisk(StoreFormat format) throws IOException {
    var node = new SimulatedNode(1, format);
    node.start();
    Batch sparse = Samples.batch(7L << 32, Integer.MAX_VALUE, 0, Samples.payload(0, 20));
    node.store().add(PARTITION, sparse);
    for (int offset = 0; offset < 5; offset++) {
      node.store().add(OTHER, Samples.batch(offset, 1_000));
    }
    node.store().flush(() -> {});
    node.settle();

    node.store().remove(OTHER, 0, 5);
    node.settle();

    assertThat(bytesIn(node.disk.folder(format.label()))).isLessThan(1_000);
    var read = new ArrayList<Batch>();
    node.start();
    node.store().read(PARTITION, sparse.getBaseOffset() + 1_000_000, 100, read::addAll);
    node.settle();
    assertThat(read).containsExactly(sparse);
  }

  private static long bytesIn(MemoryDisk folder) throws IOException {
    long bytes = 0;
    for (String name : folder.list()) {
      try (DiskFile file = folder.open(name)) {
        bytes += file.size();
      }
    }
    return bytes;
  }
}
