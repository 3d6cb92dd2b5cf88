package dev.baton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.server.admin.AdminRoute;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The admin port as any HTTP client sees it. */
class AdminHttpTest {
  private static final String AUTHORIZED = "Authorization: Bearer " + Loopback.SECRET;
  private static final String ANONYMOUS = "Accept: */*";

  @AutoClose private final FakeAdminNode node = new FakeAdminNode();

  @Test
  void healthAndReadinessNeedNoSecret() throws IOException {
    assertThat(send("GET /readyz?probe=1", ANONYMOUS, "")).startsWith("HTTP/1.1 200");

    node.whyNotReady = Optional.of("the node is starting");
    assertThat(send("GET /healthz", ANONYMOUS, "")).startsWith("HTTP/1.1 200");
    assertThat(send("GET /readyz", ANONYMOUS, ""))
        .startsWith("HTTP/1.1 503")
        .endsWith("{\"status\":\"NOT_READY\",\"reason\":\"the node is starting\"}\n");
  }

  @Test
  void aNodeThatServesIsNotReadyUntilItHasCaughtUp() throws IOException {
    node.whyNotCaughtUp = Optional.of("it copies");

    assertThat(send("GET /readyz", ANONYMOUS, "")).startsWith("HTTP/1.1 503").contains("it copies");
  }

  @ParameterizedTest
  @EnumSource(names = {"READY", "PAUSE_MOVE", "RESUME_MOVE", "CANCEL_MOVE"})
  void belowTheOldestLevelChangesWaitAndNameTheRemedy(AdminRoute route) throws IOException {
    node.whyBelowOldestLevel = Optional.of("start node 3");

    assertThat(send(route.method + " " + route.path, AUTHORIZED, ""))
        .startsWith("HTTP/1.1 503")
        .contains("start node 3");
  }

  @ParameterizedTest
  @EnumSource(names = "HEALTH|READY|METRICS|PAGE.*", mode = EnumSource.Mode.MATCH_NONE)
  void allElseNeedsTheSecret(AdminRoute route) throws IOException {
    for (String header : List.of(ANONYMOUS, "Authorization: Bearer", AUTHORIZED + "x")) {
      assertThat(send(route.method + " " + route.path, header, ""))
          .startsWith("HTTP/1.1 401")
          .contains("www-authenticate: Bearer");
    }
    assertThat(node.asked).isEmpty();
  }

  @Test
  void aMoveNeedsOnlyItsClusters() throws IOException {
    assertThat(send("POST /v1/move/start", AUTHORIZED, "{\"from\": \"old\", \"to\": \"new\"}"))
        .startsWith("HTTP/1.1 200");

    assertThat(node.asked).containsExactly(new MoveRequest("old", "new", List.of(), 0, 0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                                             | the body must be one JSON object
          null                                           | the body must be one JSON object
          {"from":"a","to":"b"} {}                       | the body must be one JSON object
          {"from":"a",                                   | the body is not JSON
          {"from":"a","from":"b"}                        | Duplicate
          {"from":"a"}                                   | to is missing
          {"from":"a","to":"b","topic":["t"]}            | unknown field 'topic'
          {"from":"a","to":"b","topics":"t"}             | topics must be an array of names
          {"from":"a","to":"b","topics":[null]}          | topics must be an array of names
          {"from":"a","to":"b","handoffsPerSecond":0.5}  | handoffsPerSecond must be a whole number
          {"from":"a","to":"b","copyBytesPerSecond":-1}  | copyBytesPerSecond must be a whole number
          """)
  void aBadBodyIsNamedAndChangesNothing(String body, String reason) throws IOException {
    assertThat(send("POST /v1/move/start", AUTHORIZED, body))
        .startsWith("HTTP/1.1 400")
        .contains(reason);
    assertThat(node.asked).isEmpty();
  }

  @Test
  void aPasswordForKafkaIsRefusedAndNotRepeated() throws IOException {
    assertThat(send("POST /v1/init", AUTHORIZED, "{\"adopt\": {\"ssl.key.password\": \"sesame\"}}"))
        .startsWith("HTTP/1.1 400")
        .contains("put the other properties in that file")
        .doesNotContain("sesame");
    assertThat(node.asked).isEmpty();
  }

  @Test
  void otherMistakesGetTheirOwnCodes() throws IOException {
    assertThat(send("GET /v1/nothing", AUTHORIZED, "")).startsWith("HTTP/1.1 404");
    assertThat(send("GET /v1/init", AUTHORIZED, ""))
        .startsWith("HTTP/1.1 405")
        .contains("allow: POST");
    assertThat(exchange("nonsense\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(exchange("POST /v1/retire HTTP/1.1\r\nContent-Length: 999999\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(node.asked).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void theManualListsEveryRoute(AdminRoute route) throws IOException {
    assertThat(Files.readString(Path.of("../docs/reference.md")))
        .contains("`" + route.method + " " + route.path + "`");
  }

  private String send(String line, String header, String body) throws IOException {
    return exchange(
        "%s HTTP/1.1\r\n%s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(line, header, body.length(), body));
  }

  private String exchange(String request) throws IOException {
    try (var socket = Loopback.connect(node.port)) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
