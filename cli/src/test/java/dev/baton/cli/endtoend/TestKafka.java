package dev.baton.cli.endtoend;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.local.ClusterSpec;
import dev.baton.cli.local.JvmOptions;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.LocalRealm;
import dev.baton.cli.local.RealmFolder;
import dev.baton.cli.option.AdoptOption;
import dev.baton.core.model.AdoptedProperties;
import dev.baton.server.net.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Three brokers of Apache Kafka for one test, and the way to found a realm that adopts them. */
final class TestKafka implements AfterEachCallback {
  static final List<Integer> BROKERS = List.of(0, 1, 2);

  private final int port = TestPorts.nextBlock();
  private Path dir;
  private Admin admin;
  private String store = "segments";

  /** A test's brokers live too briefly to gain from the second compiler. */
  private String jvmOptions = "-XX:TieredStopAtLevel=1";

  private Function<LocalNode, String> nodeConfig = _ -> "";

  private String release = System.getenv().getOrDefault("KAFKA_VERSION", "");

  /** For the brokers that {@link #up} starts, unless {@code KAFKA_VERSION} names one. */
  void preferRelease(String version) {
    release = release.isEmpty() ? version : release;
  }

  /** For the brokers that {@link #up} starts. */
  void addJvmOption(String option) {
    jvmOptions += " " + option;
  }

  /** For the nodes that {@link #adoptBy} starts. */
  void addNodeConfig(Function<LocalNode, String> lines) {
    nodeConfig = lines;
  }

  /** A free address in the block of a node's Kafka address. */
  static String secondAddress(String ofNode) {
    Address first = Address.parse(ofNode);
    return new Address(first.host(), first.port() + 10).toString();
  }

  Path dir() {
    return dir;
  }

  /** For the realm that {@link #adoptBy} founds. */
  void setStore(String format) {
    store = format;
  }

  void up(String... configs) throws IOException, InterruptedException {
    up(BROKERS.size(), configs);
  }

  /** Brokers beyond the first three are no controllers. */
  void up(int brokers, String... configs) throws IOException, InterruptedException {
    up(brokers, List.of(), Map.of(), configs);
  }

  /** {@code options} are those of {@code scripts/kafka-local}, and {@code login} is the admin's. */
  void up(int brokers, List<String> options, Map<String, String> login, String... configs)
      throws IOException, InterruptedException {
    dir = Files.createTempDirectory("kafka");
    var words =
        new ArrayList<Object>(
            List.of(KafkaTools.SCRIPT, "up", dir, "--port", port, "--heap", "400m"));
    words.addAll(List.of("--brokers", brokers, "--set", "log.cleaner.dedupe.buffer.size=4000000"));
    Stream.of(configs).forEach(config -> words.addAll(List.of("--set", config)));
    words.addAll(options);
    runScript(words.toArray());
    var settings = new HashMap<String, Object>(login);
    settings.putIfAbsent("bootstrap.servers", bootstrap());
    admin = Admin.create(settings);
  }

  @Override
  public void afterEach(ExtensionContext test) throws Exception {
    if (admin != null) {
      admin.close(Duration.ZERO);
      killAll();
      if (test.getExecutionException().isEmpty()) {
        Program.run("rm", "-r", dir);
      }
    }
  }

  /** Does what {@code local up --adopt} would. The cluster is named "new". */
  void adoptBy(TestRealm realm, int nodes) throws IOException, InterruptedException {
    adoptBy(realm, nodes, Map.of());
  }

  void adoptBy(TestRealm realm, int nodes, Map<String, String> login)
      throws IOException, InterruptedException {
    Map<String, String> properties = AdoptOption.publicPartOf(propertiesFile(login));
    var spec =
        new ClusterSpec(
            "new",
            nodes,
            store,
            null,
            3,
            false,
            TestPorts.nextBlock(),
            JvmOptions.sharing(nodes, 512L << 20));
    try (var local = new LocalRealm(new RealmFolder(realm.dir()))) {
      for (LocalNode node : local.create(spec)) {
        Files.writeString(
            node.folder().resolve(LocalNode.CONFIG),
            nodeConfig.apply(node),
            StandardOpenOption.APPEND);
        Files.writeString(
            node.folder().resolve(LocalNode.JVM_OPTIONS),
            "-Dbaton.adoption=true\n",
            StandardOpenOption.APPEND);
      }
      local.up(spec, client -> client.initToAdopt(properties), Deadline.after(Program.PATIENCE));
    }
  }

  /** Writes the file for {@code --adopt}. */
  Path propertiesFile(Map<String, String> login) throws IOException {
    var properties = new Properties();
    properties.put("bootstrap.servers", bootstrap());
    if (!AdoptedProperties.isAsClient(login)) {
      properties.put("bootstrap.controllers", addresses(controllerPort(0)));
    }
    properties.putAll(login);
    Path file = dir.resolve("adopt.properties");
    try (var out = Files.newOutputStream(file)) {
      properties.store(out, null);
    }
    return file;
  }

  String bootstrap() {
    return addresses(port);
  }

  String address(int broker) {
    return "127.0.0.1:" + (port + broker);
  }

  int controllerPort(int broker) {
    return port + 100 + broker;
  }

  /** Restarts all brokers. In a properties file, a later line overrides an earlier one. */
  void restartWith(IntFunction<String> lines) throws IOException, InterruptedException {
    killAll();
    for (int broker = 0; Files.exists(dir.resolve("" + broker)); broker++) {
      Files.writeString(
          dir.resolve(broker + "/server.properties"),
          lines.apply(broker),
          StandardOpenOption.APPEND);
    }
    startStopped();
  }

  Admin admin() {
    return admin;
  }

  /** By a broker of Kafka's own, as an admin client may ask one of Baton's nodes. */
  MetadataResponseData metadata(int broker) throws IOException {
    try (var client = new RawClient(address(broker))) {
      return (MetadataResponseData)
          client.call(RawClient.Request.of(new MetadataRequestData().setTopics(null), 12));
    }
  }

  MetadataResponseData.MetadataResponsePartition partition(int broker, TopicPartition name)
      throws IOException {
    return metadata(broker).topics().find(name.topic()).partitions().stream()
        .filter(it -> it.partitionIndex() == name.partition())
        .findFirst()
        .orElseThrow();
  }

  /** What is in the broker's segment files. */
  List<RecordBatch> log(int broker, TopicPartition partition) throws IOException {
    var batches = new ArrayList<RecordBatch>();
    try (Stream<Path> files = Files.list(dir.resolve(broker + "/data/" + partition))) {
      for (Path file : files.filter(it -> it.toString().endsWith(".log")).sorted().toList()) {
        MemoryRecords.readableRecords(ByteBuffer.wrap(Files.readAllBytes(file)))
            .batches()
            .forEach(batches::add);
      }
    }
    return batches;
  }

  void signal(int broker, String name) throws IOException, InterruptedException {
    Program.signal(Long.parseLong(Files.readString(dir.resolve(broker + "/pid")).strip()), name);
  }

  void startStopped() throws IOException, InterruptedException {
    runScript(KafkaTools.SCRIPT, "up", dir, "--heap", "400m");
  }

  private void runScript(Object... words) throws IOException, InterruptedException {
    var environment = Map.of("JAVA_TOOL_OPTIONS", jvmOptions, "KAFKA_VERSION", release);
    try (var script = new Program(environment, words)) {
      script.awaitSuccess();
    }
  }

  void killAll() throws IOException, InterruptedException {
    Program.run(KafkaTools.SCRIPT, "down", dir);
  }

  private static String addresses(int firstPort) {
    return BROKERS.stream()
        .map(broker -> "127.0.0.1:" + (firstPort + broker))
        .collect(Collectors.joining(","));
  }
}
