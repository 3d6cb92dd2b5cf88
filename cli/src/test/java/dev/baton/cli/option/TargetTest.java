package dev.baton.cli.option;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.local.LocalNode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TargetTest {
  @Test
  void aLocalRealmsClustersAreAskedInTurn() {
    List<LocalNode> nodes = Stream.of(1001, 1002, 2001, 2002, 2003).map(TargetTest::node).toList();

    assertThat(Target.inOrderOfAsking(nodes))
        .containsExactly("host:2003", "host:1002", "host:2002", "host:1001", "host:2001");
  }

  private static LocalNode node(int id) {
    return new LocalNode(Path.of(""), "cluster" + id / 1000, id, "packs", "", "", "host:" + id);
  }
}
