package dev.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.cli.ScriptedNode.Answer;
import dev.baton.core.api.Audit;
import dev.baton.core.api.Losses;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.api.UnheardNode;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.core.model.FeatureLevel;
import dev.baton.server.admin.AdminRoute;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OperatingTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @AutoClose ScriptedNode node;
  @TempDir Path dir;

  @BeforeEach
  void startNode() throws IOException {
    node = new ScriptedNode();
    node.on(AdminRoute.AUDIT, trail());
    node.on(AdminRoute.STATUS, oldClusterAtLevel(FeatureLevel.LATEST));
    Files.writeString(dir.resolve("secret"), "0123456789abcdef".repeat(4));
  }

  @Test
  void drainingWaitsForTheLastSealAndForConfirmation() throws IOException {
    List<String> polls =
        node.on(
            AdminRoute.MOVE_STATUS,
            move("running", true, 1, 8, 0),
            Answer.notYet("no leader"),
            move("running", false, 0, 9, 0),
            move("running", true, 0, 8, 1));

    Invocation wait = run("move", "wait", "--phase", "draining", "--json");

    assertThat(wait.exitCode()).isZero();
    assertThat(polls).hasSize(4);
    assertThat(JSON.readValue(wait.out(), MoveStatus.class).released()).isEqualTo(1);
  }

  @Test
  void releasedWaitsForTheLastDrain() {
    node.on(AdminRoute.MOVE_STATUS, move("paused", true, 0, 1, 8));
    run("move", "wait", "--phase", "released", "--timeout", "200ms")
        .assertFailsWith("1 of 9 partitions are not released yet, and the move is paused");
  }

  @Test
  void cancellingAnUpgradeOutlastsAChangeOfLeader() {
    List<Integer> none = List.of();
    var halted = new UpgradeStatus("halted", "old", "", none, none, none, "", "", List.of());
    node.on(AdminRoute.UPGRADE_STATUS, Answer.notYet("no leader"), new Answer(200, halted));
    List<String> cancels = node.on(AdminRoute.CANCEL_UPGRADE, Answer.DONE);

    assertThat(run("upgrade", "cancel").exitCode()).isZero();
    assertThat(cancels).hasSize(1);
  }

  @Test
  void aCancelledMoveIsNotWaitedFor() {
    node.on(AdminRoute.MOVE_STATUS, move("cancelled", true, 0, 0, 4));
    run("move", "wait").assertFailsWith("was cancelled");
  }

  @Test
  void startPassesItsLimitsOnAndOutlastsAChangeOfLeader() throws IOException {
    List<String> starts = node.on(AdminRoute.START_MOVE, Answer.notYet("no leader"), Answer.DONE);
    node.on(AdminRoute.MOVE_STATUS, move("running", true, 9, 0, 0));

    Invocation start =
        startMove("--topics", "orders-*,audit", "--handoffs-per-second", "7", "--copy-rate", "5MB");

    assertThat(start.exitCode()).isZero();
    assertThat(starts).hasSize(2);
    assertThat(starts.getLast())
        .isEqualTo(
            """
            {"from":"old","to":"new","topics":["orders-*","audit"],\
            "handoffsPerSecond":7,"copyBytesPerSecond":5000000}\
            """);
  }

  @Test
  void anEmptySelectionOrZeroLimitIsNotTakenForTheDefault() {
    List<String> starts = node.on(AdminRoute.START_MOVE, Answer.DONE);
    startMove("--topics", "").assertFailsWith("--topics");
    startMove("--topics", ",").assertFailsWith("--topics");
    startMove("--handoffs-per-second", "0").assertFailsWith("--handoffs-per-second");
    startMove("--share", "0%").assertFailsWith("--share");
    startMove("--copy-rate", "0").assertFailsWith("--copy-rate");
    assertThat(starts).isEmpty();
  }

  @Test
  void aWaitAfterARefusedStartIsNotAboutTheOlderMove() {
    node.on(AdminRoute.MOVE_STATUS, move("running", true, 0, 0, 9));
    node.on(
        AdminRoute.AUDIT,
        trail(action("start", "done"), action("start", "denied"), action("pause", "denied")));

    run("move", "wait").assertFailsWith("did not start: the reason");
    assertThat(run("move", "wait", "--move", "1").exitCode()).isZero();
    run("move", "wait", "--move", "2").assertFailsWith("no longer move 2");
  }

  @Test
  void butOneAfterAnAbandonmentIsAboutItsMove() {
    node.on(AdminRoute.MOVE_STATUS, move("running", true, 0, 0, 9));
    node.on(AdminRoute.AUDIT, trail(action("start", "denied"), abandon("{\"acceptLoss\":true}")));
    assertThat(run("move", "wait").exitCode()).isZero();

    node.on(AdminRoute.AUDIT, trail(action("start", "denied"), abandon("{}")));
    run("move", "wait").assertFailsWith("did not start: the reason");
  }

  @Test
  void backSaysWhatItWillCopyAndIsRepeatedUntilItIsTaken() {
    var plan =
        new MovePlan(
            "new", "old", 9, 1_000, 3_000, 1, 1, List.of(), List.of(), false, null, null, null);
    node.on(AdminRoute.PLAN_MOVE_BACK, new Answer(200, plan));
    List<String> requests = node.on(AdminRoute.MOVE_BACK, Answer.notYet("no leader"), Answer.DONE);
    node.on(AdminRoute.MOVE_STATUS, move("running", true, 9, 0, 0));
    assertThat(run("move", "back", "--dry-run").out()).contains("3.0 kB to copy");
    assertThat(requests).isEmpty();
    assertThat(run("move", "back").out()).containsSubsequence("3.0 kB to copy", "9 sealed");
    assertThat(requests).hasSize(2);
  }

  @Test
  void pauseReturnsOnlyOnceNothingIsSealed() {
    node.on(AdminRoute.PAUSE_MOVE, Answer.DONE);
    node.on(AdminRoute.MOVE_STATUS, move("paused", true, 2, 0, 0), move("paused", true, 0, 2, 0));

    assertThat(run("move", "pause").out()).contains("paused, started", "0 sealed, 2 draining");
  }

  @Test
  void retireWaitsOnlyWhenAsked() {
    Answer notYet = Answer.notYet("3 partitions remain");
    node.on(AdminRoute.RETIRE, notYet, notYet, Answer.DONE);

    run("retire", "old").assertFailsWith("3 partitions remain");
    Invocation wait = run("retire", "old", "--wait");
    assertThat(wait.exitCode()).isZero();
    assertThat(wait.out()).contains("3 partitions remain", "old is retired");
  }

  @Test
  void retireDoesNotWaitOutARefusal() {
    node.on(AdminRoute.RETIRE, Answer.refused("no move empties old"), Answer.DONE);
    run("retire", "old", "--wait").assertFailsWith("no move empties old");
  }

  @Test
  void anUpgradeThatHaltsLetsItsRestartCommandEnd() {
    var restart = List.of(new UpgradeStatus.Restart(7, "old", "a", "host"));
    node.on(AdminRoute.START_UPGRADE, Answer.DONE);
    node.on(AdminRoute.ADVANCE_UPGRADE, upgrade("running", restart), upgrade("halted", List.of()));
    Path started = dir.resolve("started");
    Stream<String> options =
        Stream.of("upgrade", "run", "--cluster", "old", "--admin", node.address(), "--secret-file");

    Invocation.of(
            join(
                options,
                dir + "/secret",
                "--",
                "sh",
                "-c",
                "sleep 2; touch \"$0\"",
                started.toString()))
        .assertFailsWith("the upgrade has halted");

    assertThat(started).exists();
  }

  @Test
  void aDecommissionBeginsAndFinishesInTwoRequests() {
    List<String> requests = node.on(AdminRoute.DECOMMISSION, Answer.DONE);

    assertThat(run("decommission", "7").exitCode()).isZero();

    assertThat(requests)
        .satisfiesExactly(
            it -> assertThat(it).contains("begin"), it -> assertThat(it).contains("finish"));
  }

  @Test
  void aNodeWhoseBuildIsTooOldIsAskedNothing() {
    node.takesCensus = false;
    List<String> asked = node.on(AdminRoute.RETIRE, Answer.DONE);

    run("retire", "old").assertFailsWith("first upgrade to a build of feature level 10");

    assertThat(asked).isEmpty();
  }

  @Test
  void anUpgradeFromBelowTheOldestLevelNamesTheStep() {
    node.on(AdminRoute.STATUS, oldClusterAtLevel(FeatureLevel.FENCES));
    List<String> starts = node.on(AdminRoute.START_UPGRADE, Answer.DONE);
    Stream<String> options =
        Stream.of("upgrade", "run", "--cluster", "old", "--admin", node.address(), "--secret-file");

    Invocation.of(join(options, dir + "/secret", "--", "true"))
        .assertFailsWith("baton upgrade raise-level 10");

    assertThat(starts).isEmpty();
  }

  @Test
  void aBlankNodesReferralDoesNotHideWhatTheSurvivorSays() throws IOException {
    node.on(AdminRoute.PLAN_RECOVERY, Answer.notYet("node 7 has no copy: ask one that has"));
    try (var survivor = new ScriptedNode()) {
      survivor.on(AdminRoute.PLAN_RECOVERY, Answer.notYet("nodes [9] may hold the best copies"));
      String both = node.address() + "," + survivor.address();

      Invocation.of("recover", "--admin", both, "--secret-file", dir + "/secret")
          .assertFailsWith("nodes [9] may hold the best copies");
    }
  }

  @Test
  void namesAMissingSecretFile() throws IOException {
    Files.delete(dir.resolve("secret"));
    run("status").assertFailsWith("secret does not exist");
  }

  private static Answer upgrade(String state, List<UpgradeStatus.Restart> restart) {
    return new Answer(
        200,
        new UpgradeStatus(
            state, "old", "", List.of(), List.of(7), List.of(), "restarting", "", restart));
  }

  @Test
  void aClusterThatOnlyTheSurvivorsCannotReachIsNotAbandoned() throws IOException {
    List<String> rounds =
        node.on(
            AdminRoute.ABANDON,
            new Answer(200, new Losses("new", false, false, List.of(), List.of())),
            new Answer(200, new Losses("new", true, false, List.of(), List.of())));
    try (var cutOff = new ScriptedNode()) {
      node.on(AdminRoute.STATUS, newClusterAsSeenBy(7, cutOff.address()));
      cutOff.on(AdminRoute.STATUS, newClusterAsSeenBy(8, cutOff.address()));

      run("abandon", "new", "--accept-loss").assertFailsWith("nodes [8] are only cut off");
    }
    assertThat(rounds).singleElement().asString().doesNotContain("acceptLoss");
  }

  @Test
  void aNodeThatAnswersAtItsFormerAddressIsNotItsOwnFormerProcess() throws IOException {
    try (var renamed = new ScriptedNode()) {
      var former = new UnheardNode(8, renamed.address(), "127.0.0.1:9192", "named:9292");
      node.on(
          AdminRoute.ABANDON,
          new Answer(200, new Losses("new", false, false, List.of(), List.of(former))),
          new Answer(200, new Losses("new", true, false, List.of(), List.of())));
      node.on(AdminRoute.STATUS, newClusterAsSeenBy(7, renamed.address()));
      renamed.on(AdminRoute.STATUS, newClusterAsSeenBy(8, "named:9292"));

      assertThat(run("abandon", "new", "--accept-loss").exitCode()).isZero();
    }
  }

  @Test
  void anAbandonmentCanBeRepeatedOnceStatusListsNoneOfTheNodes() {
    var lost = List.of(new UnheardNode(8, node.address(), "127.0.0.1:9192", null));
    List<String> rounds =
        node.on(
            AdminRoute.ABANDON,
            new Answer(200, new Losses("new", false, false, List.of(), lost)),
            new Answer(200, new Losses("new", true, false, List.of(), lost)));
    node.on(AdminRoute.STATUS, oldClusterAtLevel(10));

    assertThat(run("abandon", "new", "--accept-loss").exitCode()).isZero();

    assertThat(rounds.getLast()).contains("\"stopped\":[8]");
  }

  @Test
  void oneWhoseMachinesDoNotAnswerNeedsTheOperatorsWord() throws IOException {
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + silent.getLocalPort();
      Thread.startVirtualThread(() -> hangUpOnAll(silent));
      expectTheWordToBeNeeded(address);
    }
  }

  /** A port that is taken and refuses connections is what a firewall makes of a running node. */
  @Test
  void soDoesOneWhoseConnectionsAreOnlyRejected() throws IOException {
    try (var rejecting = new Socket()) {
      rejecting.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      expectTheWordToBeNeeded("127.0.0.1:" + rejecting.getLocalPort());
    }
  }

  @Test
  void soDoesOneOnAnotherMachineWhoseAdminAddressIsItsLoopback() {
    expectTheWordToBeNeeded(node.address(), "192.0.2.1:9192");
  }

  private void expectTheWordToBeNeeded(String address) {
    expectTheWordToBeNeeded(address, "127.0.0.1:9192");
  }

  private void expectTheWordToBeNeeded(String address, String peer) {
    var listed =
        new Losses(
            "new", false, false, List.of(), List.of(new UnheardNode(8, address, peer, null)));
    List<String> rounds =
        node.on(
            AdminRoute.ABANDON,
            new Answer(200, listed),
            new Answer(200, listed),
            new Answer(200, new Losses("new", true, false, List.of(), List.of())));
    node.on(AdminRoute.STATUS, newClusterAsSeenBy(7, address));

    run("abandon", "new", "--accept-loss").assertFailsWith("add --stopped");
    assertThat(run("abandon", "new", "--accept-loss", "--stopped").exitCode()).isZero();

    assertThat(rounds).hasSize(3).last().asString().contains("\"stopped\":[8]");
  }

  private static void hangUpOnAll(ServerSocket listener) {
    try {
      while (true) {
        listener.accept().close();
      }
    } catch (IOException _) {
      // The test has closed it.
    }
  }

  @Test
  void aSurvivorAtALostNodesAddressDoesNotPassForIt() {
    node.on(
        AdminRoute.ABANDON,
        new Answer(200, new Losses("new", false, false, List.of(), List.of())),
        new Answer(200, new Losses("new", true, false, List.of(), List.of())));
    node.on(AdminRoute.STATUS, newClusterAsSeenBy(7, node.address()));

    assertThat(run("abandon", "new", "--accept-loss").exitCode()).isZero();
  }

  private static Answer newClusterAsSeenBy(int asked, String admin) {
    var only =
        new RealmStatus.NodeStatus(
            8, "a", "", admin, "down", 0, 0, "", "", 4, "", RealmStatus.Load.NONE);
    var lost = new RealmStatus.ClusterStatus("new", "packs", false, 0, List.of(only), "");
    return new Answer(
        200,
        new RealmStatus(asked, "serving", 4, List.of(lost), 0, 0, 0, 0, 0, 0, List.of(), null));
  }

  private static Answer oldClusterAtLevel(int level) {
    var only =
        new RealmStatus.NodeStatus(
            7, "a", "", "", "serving", 0, 0, "", "", level, "", RealmStatus.Load.NONE);
    var old = new RealmStatus.ClusterStatus("old", "segments", false, 7, List.of(only), "");
    return new Answer(
        200, new RealmStatus(7, "serving", level, List.of(old), 0, 0, 0, 0, 0, 0, List.of(), null));
  }

  private static Answer trail(Audit.Action... actions) {
    return new Answer(200, new Audit.Trail(true, List.of(actions)));
  }

  private static Audit.Action abandon(String body) {
    return new Audit.Action(0, "ann", "host", 1, "/v1/abandon", body, "done", "", 1, 0);
  }

  private static Audit.Action action(String verb, String outcome) {
    return new Audit.Action(
        0, "ann", "host", 1, "/v1/move/" + verb, "", outcome, "the reason", 1, 0);
  }

  private static Answer move(
      String state, boolean confirmed, int sealed, int draining, int released) {
    return new Answer(
        200,
        new MoveStatus(
            1,
            "old",
            "new",
            state,
            confirmed,
            0,
            0,
            0,
            sealed,
            draining,
            0,
            released,
            List.of(),
            sealed,
            "",
            new MoveStatus.Terms(List.of(), List.of(), 0, false, false, false, 0, 1),
            new MoveStatus.Progress(0, 0, 0, 0, 0, null, null),
            List.of(),
            null,
            null,
            null));
  }

  private Invocation startMove(String... options) {
    return run(join(Stream.of("move", "start", "--from", "old", "--to", "new"), options));
  }

  private Invocation run(String... args) {
    String secret = dir.resolve("secret").toString();
    return Invocation.of(join(Stream.of(args), "--admin", node.address(), "--secret-file", secret));
  }

  private static String[] join(Stream<String> first, String... rest) {
    return Stream.concat(first, Stream.of(rest)).toArray(String[]::new);
  }
}
