package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.load.Preset;
import dev.baton.bench.report.Limits;
import dev.baton.bench.report.Report;
import dev.baton.bench.run.Bench;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class UpgradeIT {
  private static final Limits UNNOTICED = new Limits(true, null);

  @RegisterExtension final TestRealm realm = new TestRealm();

  /** A whole round is too slow for CI: the simulator and {@code scripts/upgrade-test} run those. */
  @Test
  void aHaltedUpgradeResumesAndClientsNoticeNothing() throws Exception {
    realm.up("main", 3);
    Long before = realm.node(1001).pid();

    try (Bench bench = Bench.start(Preset.SMALL.load(), realm.bootstrap("main"))) {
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
      Program.await("the node that stays drained is safe to stop", () -> isSafeToStop(1001));

      // The operator may stop it now, so the upgrade must not put it back and go on to the next.
      try (Program rerun =
          Program.start(Program.BATON, "local", "upgrade", realm.dir(), "--cluster", "main")) {
        assertThat(rerun.awaitExit()).isOne();
        assertThat(rerun.err()).contains("node 1001 is drained: undrain it");
      }
      realm.baton("undrain", 1001);

      try (Program resumed =
          Program.start(Program.BATON, "local", "upgrade", realm.dir(), "--cluster", "main")) {
        resumed.awaitOutput("returning [1001]");
        realm.baton("upgrade", "cancel");
        assertThat(resumed.awaitExit()).isOne();
        assertThat(resumed.err()).contains("the upgrade was cancelled");
      }

      Report report = bench.finish();
      assertThat(report.failures(UNNOTICED)).as(report.toText(UNNOTICED)).isEmpty();
    }
    assertThat(realm.node(1001).pid()).isNotNull().isNotEqualTo(before);
    assertThat(realm.status().clusters().getFirst().nodes())
        .allMatch(node -> node.build().contains("+"));
  }

  /** Any client that goes back to its bootstrap addresses makes it unsafe for a moment. */
  private boolean isSafeToStop(int node) throws Exception {
    try (var check = Program.start(Program.BATON, "safe-to-stop", node, "--local", realm.dir())) {
      return check.awaitExit() == 0 && check.out().contains("are safe to stop");
    }
  }
}
