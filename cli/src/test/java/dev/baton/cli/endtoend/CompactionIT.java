package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CompactionIT {
  @RegisterExtension final TestRealm realm = new TestRealm();

  private long endOffset;

  @Test
  void aTableIsCompactedOnBothStoresAndMovesWhole() throws Exception {
    realm.up("old", 1, "--store", "segments", "--heap", "256m");
    realm.up("new", 3, "--store", "packs", "--heap", "256m", "--link", "old");
    new KeyedUpdates(realm.bootstrap("old")).create();
    updateAndAwaitCompaction("old");

    realm.baton("move", "start", "--from=old", "--to=new");
    realm.baton("move", "wait");
    updateAndAwaitCompaction("new");

    assertThat(realm.baton("move", "report")).contains("partitions are intact");
    realm.assertUnharmed();
  }

  private void updateAndAwaitCompaction(String cluster) throws Exception {
    var table = new KeyedUpdates(realm.bootstrap(cluster));
    for (String codec : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
      table.write(endOffset, endOffset + 500, codec);
      endOffset += 500;
    }
    table.awaitCompacted(endOffset);
  }
}
