package dev.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.ScriptedNode.Answer;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.api.RealmStatus.NodeStatus;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.server.admin.AdminRoute;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command is given only a node of the older build. */
class UpgradeBetweenBuildsTest {
  private static final Answer RENEWING = upgrade("running", "renewing");
  private static final Answer FINISHED = upgrade("finished", "");

  @AutoClose ScriptedNode older;
  @AutoClose ScriptedNode newer;
  @TempDir Path dir;

  @BeforeEach
  void startNodes() throws IOException {
    older = new ScriptedNode();
    newer = new ScriptedNode();
    var nodes = List.of(node(1, newer, 14), node(2, older, 13));
    var main = new RealmStatus.ClusterStatus("main", "segments", false, 2, nodes, "");
    var status =
        new RealmStatus(2, "serving", 13, List.of(main), 0, 0, 0, 0, 0, 0, List.of(), null);
    older.on(AdminRoute.STATUS, new Answer(200, status));
    older.on(AdminRoute.START_UPGRADE, Answer.DONE);
    Files.writeString(dir.resolve("secret"), "0123456789abcdef".repeat(4));
  }

  @Test
  void theNewerBuildEndsAStepThatTheOlderWouldWaitOut() {
    older.on(AdminRoute.ADVANCE_UPGRADE, RENEWING, RENEWING, upgrade("halted", "renewing"));
    newer.on(AdminRoute.ADVANCE_UPGRADE, RENEWING, FINISHED);

    assertThat(run().exitCode()).isZero();
  }

  @Test
  void alsoWhereTheCommandHasFailedOverToAnOlderCluster() {
    var clusters =
        List.of(
            new RealmStatus.ClusterStatus(
                "main", "segments", false, 1, List.of(node(1, newer, 14)), ""),
            new RealmStatus.ClusterStatus(
                "other", "segments", false, 2, List.of(node(2, older, 13)), ""));
    var status = new RealmStatus(2, "serving", 13, clusters, 0, 0, 0, 0, 0, 0, List.of(), null);
    older.on(AdminRoute.STATUS, new Answer(200, status));
    older.on(AdminRoute.ADVANCE_UPGRADE, RENEWING, RENEWING, upgrade("halted", "renewing"));
    newer.on(AdminRoute.ADVANCE_UPGRADE, RENEWING, FINISHED);

    assertThat(run().exitCode()).isZero();
  }

  @Test
  void aNodeThatMayBeRestartingIsNotAsked() {
    older.on(AdminRoute.ADVANCE_UPGRADE, upgrade("running", "restarting"), FINISHED);
    List<String> asked = newer.on(AdminRoute.ADVANCE_UPGRADE, FINISHED);

    assertThat(run().exitCode()).isZero();
    assertThat(asked).isEmpty();
  }

  @Test
  void aNewerNodeThatFailsDoesNotEndTheUpgrade() {
    older.on(AdminRoute.ADVANCE_UPGRADE, RENEWING, RENEWING, FINISHED);
    List<String> asked =
        newer.on(AdminRoute.ADVANCE_UPGRADE, Answer.refused("no"), Answer.notYet("no leader"));

    assertThat(run().exitCode()).isZero();
    assertThat(asked).hasSize(2);
  }

  private Invocation run() {
    String secret = dir.resolve("secret").toString();
    return Invocation.of(
        "upgrade",
        "run",
        "--cluster=main",
        "--admin",
        older.address(),
        "--secret-file",
        secret,
        "true");
  }

  private static NodeStatus node(int id, ScriptedNode port, int level) {
    return new NodeStatus(
        id, "a", "", port.address(), "serving", 0, 0, "", "", level, "", RealmStatus.Load.NONE);
  }

  private static Answer upgrade(String state, String step) {
    return new Answer(
        200,
        new UpgradeStatus(
            state, "main", "", List.of(), List.of(1), List.of(2), step, "", List.of()));
  }
}
