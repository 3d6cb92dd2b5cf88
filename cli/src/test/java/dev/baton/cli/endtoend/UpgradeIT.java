package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.Bench;
import dev.baton.bench.Limits;
import dev.baton.bench.Load;
import dev.baton.bench.Report;
import dev.baton.cli.local.NodeListing;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class UpgradeIT {
  private static final Limits UNNOTICED = new Limits(true, null);

  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void aHaltedUpgradeResumesAndClientsNoticeNothing() throws Exception {
    realm.up("main", 3);
    List<Long> before = realm.nodes().stream().map(NodeListing::pid).toList();

    try (Bench bench = Bench.start(Load.small(), realm.bootstrap("main"))) {
      bench.awaitWarm();
      try (Program failing =
          Program.start(
              Program.BATON,
              "upgrade",
              "run",
              "--local",
              realm.dir(),
              "--cluster",
              "main",
              "--",
              "false")) {
        assertThat(failing.awaitExit()).isOne();
        assertThat(failing.err()).contains("the restart of node 1001 failed");
      }
      assertThat(realm.baton("upgrade", "status")).contains("halted");
      assertThat(realm.baton("safe-to-stop", 1001)).contains("are safe to stop");

      realm.local("upgrade", "--cluster", "main");

      Report report = bench.finish();
      assertThat(report.failures(UNNOTICED)).as(report.toText(UNNOTICED)).isEmpty();
    }
    assertThat(realm.baton("upgrade", "status")).contains("finished", "3 of 3 nodes done");
    assertThat(realm.nodes())
        .map(NodeListing::pid)
        .doesNotContainNull()
        .doesNotContainAnyElementsOf(before);
  }
}
