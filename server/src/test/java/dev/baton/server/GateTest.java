package dev.baton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.baton.core.api.Inspection;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.OperatorAction.Outcome;
import dev.baton.core.proto.Status;
import dev.baton.server.admin.AdminPort;
import dev.baton.server.admin.AdminRoute;
import dev.baton.server.admin.HttpCall;
import dev.baton.server.net.Address;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.RecordComponent;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may change a realm, and what is recorded of it. */
class GateTest {
  @AutoClose private final FakeAdminNode node = new FakeAdminNode();

  static Stream<AdminRoute> changes() {
    Set<AdminRoute> questionsWithABody =
        Set.of(
            AdminRoute.PLAN_MOVE,
            AdminRoute.PLAN_MOVE_BACK,
            AdminRoute.INSPECT,
            AdminRoute.CLIENTS,
            AdminRoute.CHECK_STOP);
    return Arrays.stream(AdminRoute.values())
        .filter(route -> route.method.equals("POST") && !questionsWithABody.contains(route));
  }

  static Stream<AdminRoute> recordedChanges() {
    return changes().filter(route -> route != AdminRoute.ADVANCE_UPGRADE);
  }

  @ParameterizedTest
  @MethodSource("changes")
  void aViewerChangesNothing(AdminRoute route) throws IOException {
    assertThat(send(route, FakeAdminNode.VIEWERS_SECRET, "{}")).isEqualTo(403);
    assertThat(node.asked).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("changes")
  void theRealmsSecretOnlyStartsACluster(AdminRoute route) throws IOException {
    assertThat(send(route, FakeAdminNode.NODES_SECRET, "{}"))
        .isEqualTo(route == AdminRoute.INIT ? 200 : 403);
    assertThat(send(route, FakeAdminNode.NODES_SECRET, "{\"adopt\": {}}")).isEqualTo(403);
  }

  @ParameterizedTest
  @MethodSource("recordedChanges")
  void everyChangeIsRecordedWithItsOperator(AdminRoute route) throws IOException {
    node.audit.reply = Replies.of(Status.NO_LEADER); // What would follow does not matter here.
    send(route, Loopback.SECRET, "{}");

    assertThat(node.audit.saved.getLast())
        .extracting(
            OperatorAction::getOperator, OperatorAction::getHost, OperatorAction::getRequest)
        .containsExactly("alice", "127.0.0.1", route.path);
  }

  @Test
  void readingIsNotRecorded() throws IOException {
    assertThat(send(AdminRoute.STATUS, FakeAdminNode.VIEWERS_SECRET, "")).isEqualTo(200);
    assertThat(send(AdminRoute.AUDIT, FakeAdminNode.VIEWERS_SECRET, "")).isEqualTo(200);
    assertThat(node.audit.saved).isEmpty();
  }

  @Test
  void theRequestIsRecordedFirstAndItsOutcomeAfterwards() throws IOException {
    node.reply = Replies.refused("there is no move");

    assertThat(send(AdminRoute.PAUSE_MOVE, Loopback.SECRET, "")).isEqualTo(409);

    assertThat(node.audit.saved)
        .extracting(OperatorAction::getOutcome, OperatorAction::getReason)
        .containsExactly(tuple(Outcome.UNKNOWN, ""), tuple(Outcome.DENIED, "there is no move"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"pasword\": \"hunter2\"}", "{\"password\": hunter2}", "\"hunter2\""})
  void aPasswordIsNeverRecorded(String body) throws IOException {
    send(AdminRoute.RETIRE, Loopback.SECRET, body);

    assertThat(node.audit.saved).hasSize(2).asString().doesNotContain("hunter2");
  }

  @Test
  void allOfAMoveIsRecorded() throws IOException {
    for (RecordComponent field : MoveRequest.class.getRecordComponents()) {
      String body = "{\"" + field.getName() + "\":7}";
      send(AdminRoute.START_MOVE, Loopback.SECRET, body);

      assertThat(node.audit.saved.getLast().getBody()).isEqualTo(body);
    }
  }

  @Test
  void whatCannotBeRecordedIsNotDone() throws IOException {
    node.audit.reply = Replies.of(Status.NO_LEADER);

    assertThat(send(AdminRoute.PAUSE_MOVE, Loopback.SECRET, "")).isEqualTo(503);
    assertThat(node.asked).isEmpty();
  }

  @Test
  void aBlankNodeSpendsNoTimeOnRecordingARecoveryThatItWillRefuse() throws IOException {
    node.audit.hasCatalog = false;

    send(AdminRoute.RECOVER, Loopback.SECRET, "{\"acceptLoss\": true}");

    assertThat(node.asked).isNotEmpty();
    assertThat(node.audit.saved).isEmpty();
  }

  @Test
  void aChangeWhoseClientHasHungUpIsNotMade() throws Exception {
    var outcomes = new LinkedBlockingQueue<Outcome>();
    try (Socket client = Loopback.connect(node.port)) {
      node.audit.beforeAnswer =
          () -> {
            if (!client.isOutputShutdown()) {
              CloseHelper.close(client::shutdownOutput);
            }
            outcomes.add(node.audit.saved.getLast().getOutcome());
          };
      String request =
          "POST /v1/move/release HTTP/1.1\r\nAuthorization: Bearer "
              + Loopback.SECRET
              + "\r\nContent-Length: 2\r\n\r\n{}";
      client.getOutputStream().write(request.getBytes(UTF_8));

      assertThat(List.of(Loopback.next(outcomes), Loopback.next(outcomes)))
          .containsExactly(Outcome.UNKNOWN, Outcome.POSTPONED);
    }
    assertThat(node.asked).isEmpty();
  }

  @Test
  void aChangeBeginsOnlyOnceItsClientHasTheAnswersFirstByte() throws Exception {
    var unread = new LinkedBlockingQueue<Integer>();
    try (Socket client = Loopback.connect(node.port)) {
      InputStream answer = client.getInputStream();
      node.audit.beforeAnswer = () -> CloseHelper.close(() -> unread.add(answer.available()));
      String request =
          "POST /v1/move/release HTTP/1.1\r\nAuthorization: Bearer "
              + Loopback.SECRET
              + "\r\nContent-Length: 2\r\n\r\n{}";
      client.getOutputStream().write(request.getBytes(UTF_8));

      assertThat(Loopback.next(unread)).isOne();
      Loopback.next(unread);
      assertThat(new String(answer.readAllBytes(), UTF_8)).startsWith("HTTP/1.1 ");
    }
  }

  @Test
  void onlyAnOperatorReadsFasterThanTheDefault() throws IOException {
    String body = "{\"depth\":\"all\",\"bytesPerSecond\":9000000000}";
    node.reply = Replies.refused("it does not matter");

    send(AdminRoute.INSPECT, FakeAdminNode.VIEWERS_SECRET, body);
    send(AdminRoute.INSPECT, Loopback.SECRET, body);

    assertThat(node.asked)
        .map(asked -> ((Inspection.Request) asked).bytesPerSecond())
        .containsExactly(Inspection.DEFAULT_BYTES_PER_SECOND, 9_000_000_000L);
  }

  private int send(AdminRoute route, String secret, String body) throws IOException {
    var address = Address.parse(Loopback.address(node.port));
    return HttpCall.send(
            new AdminPort(address, null), null, route, secret, body.getBytes(UTF_8), 30_000)
        .code();
  }
}
