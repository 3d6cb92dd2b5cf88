package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.cli.local.NodeListing;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.MetadataRequestData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The page's list of clients, in headless Chromium. Give {@code -Dbaton.chromedriver=PATH}. */
@EnabledIfSystemProperty(named = "baton.chromedriver", matches = ".+")
class PageIT {
  private static final String MARKUP = "<img src=x onerror=alert(1)><b>bold</b>";
  private static final int CLIENTS = 250;

  @RegisterExtension final TestRealm realm = new TestRealm();
  private String driver;

  @Test
  void itListsAndFiltersClientsAndKeepsTheirIdsAsText() throws Exception {
    realm.up("main", 1);
    NodeListing node = realm.node(1001);
    for (int i = 0; i < CLIENTS; i++) {
      try (var client = new RawClient(node.kafka())) {
        client.send(RawClient.Request.of(new MetadataRequestData(), 4), i == 0 ? MARKUP : "a" + i);
        client.receive();
      }
    }
    int port = TestPorts.nextBlock();
    try (var chromedriver =
        Program.start(System.getProperty("baton.chromedriver"), "--port=" + port)) {
      chromedriver.awaitOutput("started successfully");
      openBrowser(port);
      post("/url", Map.of("url", "http://" + node.admin() + "/"));
      run(
          "$('#token').value = arguments[0]; $('#sign-in button').click(); $('summary').click()",
          Files.readString(realm.dir().resolve("secret")).strip());

      awaitRows(200);
      assertThat(run("return $('#clients p').textContent", "").asText()).contains("200 of 25");

      run(
          "const box = $('#clients [type=search]'); box.value = arguments[0];"
              + " box.dispatchEvent(new Event('change', {bubbles: true}))",
          "<b>");
      awaitRows(1);
      assertThat(run("return $('#clients td').textContent", "").asText()).isEqualTo(MARKUP);
      assertThat(run("return $('#clients td').childElementCount", "").asInt()).isZero();
    }
  }

  private void openBrowser(int port) throws Exception {
    var flags =
        new ArrayList<>(
            List.of(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + realm.dir().resolve("browser")));
    if (System.getProperty("user.name").equals("root")) {
      flags.add("--no-sandbox");
    }
    driver = "http://127.0.0.1:" + port + "/session";
    var options = Map.of("goog:chromeOptions", Map.of("args", flags));
    JsonNode session = post("", Map.of("capabilities", Map.of("alwaysMatch", options)));
    driver += "/" + session.get("sessionId").asText();
  }

  private void awaitRows(int rows) throws Exception {
    Program.await(
        "the table has " + rows + " rows",
        () -> run("return $('#clients tbody').rows.length", "").asInt() == rows);
  }

  private JsonNode run(String script, String argument) throws Exception {
    String whole = "const $ = (selector) => document.querySelector(selector); " + script;
    return post("/execute/sync", Map.of("script", whole, "args", List.of(argument)));
  }

  /** One command of the WebDriver protocol. */
  private JsonNode post(String path, Map<String, ?> body) throws Exception {
    var json = new ObjectMapper();
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var request =
          HttpRequest.newBuilder(URI.create(driver + path))
              .POST(BodyPublishers.ofString(json.writeValueAsString(body)));
      var answer = http.send(request.build(), BodyHandlers.ofString());
      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
      return json.readTree(answer.body()).get("value");
    }
  }
}
