package dev.baton.server;

import static dev.baton.server.Loopback.SECRET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.baton.core.api.HoldLag;
import dev.baton.core.api.MoveCounts;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Status;
import dev.baton.server.AdminException.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminClientTest {
  private static final Duration PATIENCE = Duration.ofSeconds(Loopback.PATIENCE_SECONDS);

  @AutoClose private final FakeAdminNode first = new FakeAdminNode();
  @AutoClose private final FakeAdminNode second = new FakeAdminNode();

  @Test
  void everyChangeReachesTheOperator() throws AdminException {
    var client = client(first.port);
    var move = new MoveRequest("old", "new", List.of("orders.*", "é\"\n"), 400, 1L << 40);

    client.init();
    client.startMove(move);
    client.pauseMove();
    client.resumeMove();
    client.cancelMove();
    client.moveBack(List.of(Risk.DISK));
    client.releaseMove(List.of());
    client.retire("o/l d", List.of());

    assertThat(first.asked)
        .containsExactly(
            "init", move, "pause", "resume", "cancel", "back [DISK]", "release []", "retire o/l d");
  }

  @Test
  void aMoveStartsThoughItsChecksOutlastAnOrdinaryRequest() throws AdminException {
    var move = new MoveRequest("old", "new", List.of(), 0, 0);
    first.startMs = 21_000;

    client(first.port).startMove(move);

    assertThat(first.asked).containsExactly(move);
  }

  @Test
  void everyAddressOfANameIsTried() throws AdminException {
    var client =
        new AdminClient(
            List.of(TestNames.FIRST_IS_DOWN + ":" + first.port), Loopback.SECRET, PATIENCE);

    assertThat(client.status()).isEqualTo(first.status());
  }

  @Test
  void reportsArriveWhole() throws AdminException {
    var client = client(first.port);
    assertThat(client.status()).isEqualTo(first.status());
    assertThat(client.moveStatus()).isEmpty();

    first.move =
        Optional.of(
            new MoveStatus(
                1,
                "a",
                "b",
                "paused",
                true,
                1L << 41,
                2,
                3,
                4,
                5,
                10,
                6,
                List.of(7),
                8,
                "a gate",
                new MoveStatus.Terms(List.of(), List.of("b"), 0, false, true, false, 0, 1),
                new MoveStatus.Progress(0, 0, 0, 0, 0, null, null),
                List.of(new MoveStatus.Stuck("sealed", "why", "help", 9, 1, List.of("a-0"))),
                new MoveCounts(1, 2, 3),
                new MoveStatus.WayBack(1, 2, 3, 4, "a lag", new HoldLag(3, 0, 2_000, 7)),
                new MoveStatus.OnKafka(List.of("orders"), List.of("billing"))));
    assertThat(client.moveStatus()).isEqualTo(first.move);
  }

  @Test
  void aStartingNodeDoesNotClaimThatThereIsNoMove() {
    first.whyNotReady = Optional.of("the node is starting");

    assertThat(failureOf(client(first.port)::moveStatus).kind()).isEqualTo(Kind.TRY_AGAIN);
  }

  @ParameterizedTest
  @CsvSource({
    "REFUSED, REFUSED",
    "NOT_FOUND, REFUSED",
    "ALREADY_EXISTS, REFUSED",
    "NO_LEADER, TRY_AGAIN",
    "OUTCOME_UNKNOWN, TRY_AGAIN",
    "OVERLOADED, TRY_AGAIN"
  })
  void aFailureKeepsItsKindAndReason(Status status, Kind kind) {
    first.reply = Replies.of(status, "because");

    var failure = failureOf(() -> client(first.port).retire("old", List.of()));

    assertThat(failure).hasMessage("because");
    assertThat(failure.kind()).isEqualTo(kind);
  }

  @Test
  void aWrongSecretIsRefusedForGood() {
    var client = new AdminClient(List.of(Loopback.address(first.port)), SECRET + "!", PATIENCE);

    for (var failure : List.of(failureOf(client::pauseMove), failureOf(client::status))) {
      assertThat(failure.kind()).isEqualTo(Kind.REFUSED);
      assertThat(failure).hasMessageContaining("secret").hasMessageNotContaining(SECRET);
    }
    assertThat(first.asked).isEmpty();
  }

  @Test
  void passesOverDeadFrozenAndStartingNodes() throws Exception {
    first.whyNotReady = Optional.of("the node is starting");
    try (var dead = Loopback.deadPort();
        var frozen = Loopback.listen()) {
      client(dead.getLocalPort(), frozen.getLocalPort(), first.port, second.port).pauseMove();
    }

    assertThat(first.asked).isEmpty();
    assertThat(second.asked).containsExactly("pause");
  }

  @Test
  void asksANodeThatDoesNotServeIfThereIsNoOther() throws Exception {
    first.whyNotReady = Optional.of("the node is starting");
    try (var frozen = Loopback.listen()) {
      var addresses = addresses(frozen.getLocalPort(), first.port);
      assertThat(new AdminClient(addresses, SECRET, PATIENCE).status()).isEqualTo(first.status());
    }
  }

  @Test
  void namesEachNodeThatItCannotReach() throws IOException {
    try (var dead = Loopback.deadPort();
        var frozen = Loopback.listen()) {
      var addresses =
          List.of(Loopback.address(dead.getLocalPort()), Loopback.address(frozen.getLocalPort()));

      var failure = failureOf(new AdminClient(addresses, SECRET, Duration.ofSeconds(1))::status);

      assertThat(failure.kind()).isEqualTo(Kind.UNREACHABLE);
      assertThat(failure).hasMessageContainingAll(addresses.get(0), addresses.get(1));
    }
  }

  @Test
  void initGoesOnUntilItFindsTheFirstSeed() throws AdminException {
    first.reply = Replies.refused("not the first seed");
    second.whyNotReady = Optional.of("the node is starting");

    client(first.port, second.port).init();

    assertThat(second.asked).containsExactly("init");
  }

  @Test
  void anUnknownOutcomeIsTriedElsewhere() throws AdminException {
    first.reply = Replies.of(Status.OUTCOME_UNKNOWN);
    second.whyNotReady = Optional.of("the node is starting");
    var client = client(first.port, second.port);

    client.pauseMove();
    client.moveBack(List.of());

    assertThat(first.asked).containsExactly("pause", "back []");
    assertThat(second.asked).containsExactly("pause", "back []");
  }

  /** It waits for a serving node that is slow, so a stall cannot change whom it asks. */
  private static AdminClient client(int... ports) {
    return new AdminClient(addresses(ports), new AdminAccess(SECRET, null), PATIENCE, PATIENCE);
  }

  private static List<String> addresses(int... ports) {
    return Arrays.stream(ports).mapToObj(Loopback::address).toList();
  }

  private static AdminException failureOf(ThrowingCallable call) {
    return catchThrowableOfType(AdminException.class, call);
  }
}
