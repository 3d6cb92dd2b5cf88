import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.Callable;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.connect.cli.ConnectDistributed;
import org.apache.kafka.connect.runtime.Connect;
import org.apache.kafka.connect.storage.StringConverter;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.InvalidStateStoreException;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.QueryableStoreTypes;

/**
 * Two Connect workers copy a growing file to a topic and on to another file, and two instances of
 * Kafka Streams count its words. At the stop both results must be exact, with no rebalance since
 * the start. All four are then replaced by new ones with no local state, which must carry on.
 *
 * <p>Arguments: the first brokers, the brokers for the replacements, and the prefix of its files.
 */
public final class Applications {
  private static final int INSTANCES = 2;
  private static final int PARTITIONS = 6;
  private static final int WORDS = 500;
  private static final int LINES_IN_A_BURST = 20;
  private static final long PAUSE_MS = 100;
  private static final long PATIENCE_MS = 120_000;
  private static final long SETTLED_MS = 10_000;

  private final String files;
  private final Random random = new Random();
  private final List<String> lines = new ArrayList<>();
  private final Map<String, Long> counts = new HashMap<>();
  private final List<Connect<?>> workers = new ArrayList<>();
  private final List<KafkaStreams> counters = new ArrayList<>();
  private int started;

  private Applications(String files) {
    this.files = files;
  }

  public static void main(String[] args) {
    try {
      new Applications(args[2]).run(args[0], args[1]);
    } catch (Exception e) {
      e.printStackTrace();
      System.out.println("FAILED: " + e.getMessage());
      System.exit(1);
    }
    System.exit(0);
  }

  private void run(String first, String second) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", first))) {
      admin.createTopics(List.of(new NewTopic("lines", PARTITIONS, (short) 3))).all().get();
    }
    Files.createFile(file("out"));
    write();
    start(first);
    addConnector("FileStreamSource", Map.of("file", file("in").toString(), "topic", "lines"));
    addConnector("FileStreamSink", Map.of("file", file("out").toString(), "topics", "lines"));
    check("At the start");
    long settled;
    do {
      settled = rebalances();
      Thread.sleep(SETTLED_MS);
    } while (settled != rebalances());

    Files.createFile(file("ready"));
    while (!Files.exists(file("stop"))) {
      write();
      Thread.sleep(PAUSE_MS);
    }
    check("At the stop");
    if (settled == 0 || rebalances() != settled) {
      throw new IllegalStateException(
          "members had joined %d times at the start, and %d at the stop"
              .formatted(settled, rebalances()));
    }

    stop();
    write();
    start(second);
    check("After their replacement");
    stop();
  }

  private void write() throws IOException {
    var burst = new ArrayList<String>();
    while (burst.size() < LINES_IN_A_BURST) {
      String word = "word" + random.nextInt(1 + random.nextInt(WORDS));
      counts.merge(word, 1L, Long::sum);
      burst.add("%09d %s".formatted(lines.size() + burst.size(), word));
    }
    lines.addAll(burst);
    Files.write(file("in"), burst, CREATE, APPEND);
  }

  private void start(String bootstrap) {
    for (int i = 0; i < INSTANCES; i++) {
      started++;
      workers.add(new ConnectDistributed().startConnect(workerSettings(bootstrap)));
      counters.add(counter(bootstrap));
    }
    counters.forEach(KafkaStreams::start);
  }

  private void stop() {
    counters.forEach(KafkaStreams::close);
    workers.forEach(Connect::stop);
    counters.clear();
    workers.clear();
  }

  private Map<String, String> workerSettings(String bootstrap) {
    var settings = new HashMap<String, String>();
    settings.put("bootstrap.servers", bootstrap);
    settings.put("group.id", "workers");
    settings.put("client.id", "worker-" + started);
    settings.put("listeners", "http://127.0.0.1:0");
    settings.put("plugin.discovery", "service_load");
    settings.put("key.converter", StringConverter.class.getName());
    settings.put("value.converter", StringConverter.class.getName());
    settings.put("offset.flush.interval.ms", "1000");
    for (String store : List.of("config", "offset", "status")) {
      settings.put(store + ".storage.topic", "connect-" + store);
    }
    return settings;
  }

  private KafkaStreams counter(String bootstrap) {
    var builder = new StreamsBuilder();
    builder.<String, String>stream("lines")
        .groupBy((_, line) -> line.substring(line.indexOf(' ') + 1))
        .count(Materialized.as("counts"));
    var settings = new Properties();
    settings.put("bootstrap.servers", bootstrap);
    settings.put("application.id", "counters");
    settings.put("state.dir", file("state" + started).toString());
    settings.put("default.key.serde", Serdes.StringSerde.class);
    settings.put("default.value.serde", Serdes.StringSerde.class);
    settings.put("commit.interval.ms", 500);
    settings.put("num.standby.replicas", 1);
    settings.put("session.timeout.ms", 15_000);
    return new KafkaStreams(builder.build(), settings);
  }

  /** Only the workers' leader takes it, and not during a rebalance. */
  private void addConnector(String kind, Map<String, String> own) throws Exception {
    var config = new HashMap<>(own);
    config.putAll(Map.of("name", kind, "connector.class", kind));
    await(
        kind + " was not created",
        () -> {
          workers.forEach(it -> it.herder().putConnectorConfig(kind, config, false, (_, _) -> {}));
          return workers.getFirst().herder().connectors().contains(kind);
        });
  }

  private void check(String when) throws Exception {
    await(
        when + ", Connect's copy differs from its source",
        () -> Files.readAllLines(file("out")).stream().sorted().toList().equals(lines));
    await(when + ", Streams' counts are wrong", () -> counted().equals(counts));
    System.out.printf(
        "%s: Connect has copied and Streams has counted each of %d lines once%n",
        when, lines.size());
  }

  private Map<String, Long> counted() {
    var found = new HashMap<String, Long>();
    var store =
        StoreQueryParameters.fromNameAndType(
            "counts", QueryableStoreTypes.<String, Long>keyValueStore());
    for (KafkaStreams counter : counters) {
      try (var all = counter.store(store).all()) {
        all.forEachRemaining(it -> found.put(it.key, it.value));
      } catch (InvalidStateStoreException _) {
        return Map.of(); // It is still joining or restoring.
      }
    }
    return found;
  }

  /** Of all the consumers and workers in this process. */
  private static long rebalances() throws JMException {
    var server = ManagementFactory.getPlatformMBeanServer();
    var members = new ObjectName("kafka.*:type=*-coordinator-metrics,*");
    long total = 0;
    for (var name : server.queryNames(members, null)) {
      total += ((Number) server.getAttribute(name, "rebalance-total")).longValue();
    }
    return total;
  }

  private static void await(String otherwise, Callable<Boolean> condition) throws Exception {
    for (long waitedMs = 0; !condition.call(); waitedMs += PAUSE_MS) {
      if (waitedMs > PATIENCE_MS) {
        throw new IllegalStateException(otherwise);
      }
      Thread.sleep(PAUSE_MS);
    }
  }

  private Path file(String suffix) {
    return Path.of(files + "." + suffix);
  }
}
