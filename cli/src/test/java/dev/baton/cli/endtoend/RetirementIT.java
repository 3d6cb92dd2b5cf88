package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.ShortBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A move as metrics and the page's data show it, and clients that come when it is all over. */
class RetirementIT {
  private static final String TOPIC = "parcels";
  private static final int PARTITIONS = 300;
  private static final int MOVED = PARTITIONS + 32 + 1;
  private static final int RELEASED = 6;

  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void lateClientsFindTheNewClusterThroughASignpost() throws Exception {
    realm.up("old", 1);
    realm.up("new", 1, "--link", "old");
    String old = realm.bootstrap("old");
    String admin = realm.node(2001).admin();
    try (Admin client = Admin.create(Map.of("bootstrap.servers", old))) {
      client.createTopics(List.of(new NewTopic(TOPIC, PARTITIONS, (short) 1))).all().get();
    }
    assertThat(send(old, "early")).isZero();
    try (Admin client = Admin.create(Map.of("bootstrap.servers", old))) {
      var start = Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(0));
      client.alterConsumerGroupOffsets("readers", start).all().get();
    }
    assertThatThrownBy(() -> realm.local("signpost", "--cluster", "old"))
        .hasMessageContaining("not retired");

    realm.baton("move", "start", "--from", "old", "--to", "new", "--handoffs-per-second", 500);
    assertThat(realm.baton("retire", "old", "--wait", "--timeout", "2m"))
        .contains("must keep answering");
    assertShowsTheMove(
        get(admin, "/metrics") + get(admin, "/v1/metrics"), get(admin, "/v1/overview"));
    assertThat(get(admin, "/metrics")).doesNotContain(TOPIC, "readers");
    assertSaysThatItIsRetired(realm.node(1001).admin());

    assertThat(send(old, "retired")).isOne();
    realm.local("stop", 1001, "--kill");
    realm.local("start", 1001);
    assertThat(send(old, "restarted")).isEqualTo(2);

    realm.local("signpost", "--cluster", "old");
    Program.run("rm", "-r", realm.dir().resolve("old"));

    assertThat(send(old, "late")).isEqualTo(3);
    assertThat(Program.run("kcat", "-b", old, "-C", "-t", TOPIC, "-p", 0, "-e", "-q").lines())
        .containsExactly("early", "retired", "restarted", "late");
  }

  private void assertSaysThatItIsRetired(String admin) throws Exception {
    var answers =
        List.of(
            send(request(admin, "/v1/users")),
            send(request(admin, "/v1/upgrade")),
            send(request(admin, "/v1/move/cancel").POST(BodyPublishers.noBody())));
    for (HttpResponse<String> answer : answers) {
      assertThat(answer.statusCode()).as(answer.uri().getPath()).isEqualTo(503);
      assertThat(answer.body()).contains("node 1001 is retired");
    }
    realm.baton("retire", "old", "--admin", admin);
  }

  private static void assertShowsTheMove(String metrics, String overview) throws Exception {
    assertThat(metrics.lines())
        .contains(
            "baton_ready 1.0",
            "baton_group_lag_records{group=\"readers\"} 1.0",
            "baton_seal_to_open_seconds_count " + MOVED,
            "baton_move_partitions{phase=\"released\"} " + MOVED + ".0")
        .doesNotContain(
            "baton_history_copied_bytes_total 0.0", "baton_journal_sync_seconds_count 0");
    assertThat(Files.readString(Path.of("../docs/monitoring.md")))
        .contains(names("# TYPE (baton_\\w+)", metrics));
    String alerts = Files.readString(Path.of("../docs/alerts.yml"));
    assertThat(metrics).contains(names("\\b((?:baton|disk)_\\w+)", alerts));

    JsonNode page = new ObjectMapper().readTree(overview);
    ShortBuffer cells = ByteBuffer.wrap(page.get("cells").binaryValue()).asShortBuffer();
    assertThat(IntStream.range(0, cells.limit()).filter(i -> (cells.get(i) >> 13 & 7) == RELEASED))
        .hasSize(MOVED);
    assertThat(page.get("vitals").findValuesAsText("id")).containsExactlyInAnyOrder("1001", "2001");
    assertThat(page.get("vitals").findValuesAsText("group")).containsExactly("readers");
    assertThat(page.get("vitals").findValues("freeBytes")).hasSize(2);
  }

  private static List<String> names(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(found -> found.group(1)).toList();
  }

  private static long send(String brokers, String value) throws Exception {
    var text = new StringSerializer();
    try (var producer = new KafkaProducer<>(Map.of("bootstrap.servers", brokers), text, text)) {
      return producer.send(new ProducerRecord<>(TOPIC, 0, "key", value)).get().offset();
    }
  }

  private String get(String address, String path) throws Exception {
    return send(request(address, path)).body();
  }

  private HttpRequest.Builder request(String address, String path) throws Exception {
    String secret = Files.readString(realm.dir().resolve("secret")).strip();
    return HttpRequest.newBuilder(URI.create("http://" + address + path))
        .header("Authorization", "Bearer " + secret);
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    try (var http = HttpClient.newHttpClient()) {
      return http.send(request.build(), BodyHandlers.ofString());
    }
  }
}
