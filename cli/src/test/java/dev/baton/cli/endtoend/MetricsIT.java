package dev.baton.cli.endtoend;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.cli.endtoend.RawClient.Request;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a real node's metrics say after a known series of requests. */
class MetricsIT {
  private static final String TOPIC = "parcels";
  private static final MemoryRecords BATCH =
      MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[100]));

  /** In the dashboard's queries, a metric's name comes before its selector or a label's name. */
  private static final Pattern METRIC = Pattern.compile("\\w+(?=\\{)|(?<=label_values\\()\\w+");

  private static final Pattern OWN_METRIC = Pattern.compile("baton_(?!cluster)\\w+");

  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void countsReadsErrorsAndFailedLoginsAndHasAllThatTheDocsName() throws Exception {
    realm.up("old", 1);
    String password = Logins.require(realm);
    String kafka = realm.node(1001).kafka();
    try (Admin admin = Admin.create(Logins.settings(realm, Logins.SUPER_USER, password))) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get();
      var start = Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(0));
      admin.alterConsumerGroupOffsets("readers", start).all().get();
    }
    realm.awaitHealthy();

    try (var one = new RawClient(kafka, password);
        var other = new RawClient(kafka, password);
        var stranger = new RawClient(kafka)) {
      one.call(produce(0));
      one.call(produce(0, 7, 8));
      one.call(fetch(0));
      other.call(fetch(99));
      other.call(fetch(1));
      var missing = new MetadataRequest.Builder(List.of(TOPIC, "missing"), false).build();
      other.call(Request.of(missing.data(), missing.version()));
      stranger.call(Request.of(new SaslHandshakeRequestData().setMechanism("GSSAPI"), 1));
    }
    new RawClient(kafka, "wrong").close();

    Map<String, Double> series = scrape("/metrics");
    assertThat(series)
        .containsEntry("baton_fetches_total", 3.0)
        .containsEntry("baton_fetched_bytes_total", 3.0 * BATCH.sizeInBytes())
        .containsEntry("baton_failed_logins_total", 2.0)
        .containsEntry(responses("Produce", "NONE"), 1.0)
        .containsEntry(responses("Produce", "UNKNOWN_TOPIC_OR_PARTITION"), 1.0)
        .containsEntry(responses("Fetch", "NONE"), 2.0)
        .containsEntry(responses("Fetch", "OFFSET_OUT_OF_RANGE"), 1.0)
        .containsEntry(responses("CreateTopics", "NONE"), 1.0)
        .containsEntry(responses("Metadata", "UNKNOWN_TOPIC_OR_PARTITION"), 1.0)
        .containsEntry(responses("SaslHandshake", "UNSUPPORTED_SASL_MECHANISM"), 1.0)
        .containsEntry(responses("SaslAuthenticate", "SASL_AUTHENTICATION_FAILED"), 1.0);
    assertThat(series.keySet())
        .filteredOn(name -> name.startsWith("baton_responses_total"))
        .allMatch(name -> series.get(name) > 0);

    List<String> served =
        Stream.concat(series.keySet().stream(), scrape("/v1/metrics").keySet().stream())
            .map(name -> name.replaceAll("\\{.*", ""))
            .toList();
    assertThat(metricsOfDashboard()).contains("baton_responses_total").isSubsetOf(served);
    for (String document : List.of("alerts.yml", "monitoring.md")) {
      String text = Files.readString(Path.of("../docs", document));
      assertThat(OWN_METRIC.matcher(text).results().map(MatchResult::group))
          .as(document)
          .isNotEmpty()
          .allMatch(name -> served.contains(name) || served.contains(name + "_bucket"));
    }
  }

  private static List<String> metricsOfDashboard() throws Exception {
    JsonNode dashboard = new ObjectMapper().readTree(Path.of("../docs/dashboard.json").toFile());
    List<String> panels = dashboard.findValuesAsText("expr");
    assertThat(panels).allMatch(METRIC.asPredicate());
    return Stream.concat(panels.stream(), dashboard.findValuesAsText("query").stream())
        .flatMap(query -> METRIC.matcher(query).results())
        .map(MatchResult::group)
        .toList();
  }

  private static String responses(String api, String error) {
    return "baton_responses_total{api=\"%s\",error=\"%s\"}".formatted(api, error);
  }

  private static Request produce(int... partitions) {
    var topic = new TopicProduceData().setName(TOPIC);
    for (int index : partitions) {
      topic.partitionData().add(new PartitionProduceData().setIndex(index).setRecords(BATCH));
    }
    var request = new ProduceRequestData().setAcks((short) -1);
    request.topicData().add(topic);
    return Request.of(request, 12);
  }

  private static Request fetch(long offset) {
    var partition = new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1 << 20);
    var topic = new FetchTopic().setTopic(TOPIC).setPartitions(List.of(partition));
    return Request.of(
        new FetchRequestData().setMinBytes(1).setMaxWaitMs(30_000).setTopics(List.of(topic)), 12);
  }

  private Map<String, Double> scrape(String path) throws Exception {
    String secret = Files.readString(realm.dir().resolve("secret")).strip();
    String url = "http://" + realm.node(1001).admin() + path;
    return Program.run("curl", "-fsS", "--oauth2-bearer", secret, url)
        .lines()
        .filter(line -> !line.startsWith("#"))
        .collect(
            toMap(
                line -> line.substring(0, line.lastIndexOf(' ')),
                line -> Double.valueOf(line.substring(line.lastIndexOf(' ') + 1))));
  }
}
