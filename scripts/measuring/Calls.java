import ch.qos.logback.classic.LoggerContext;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.slf4j.LoggerFactory;

/**
 * Times what applications call besides produce and fetch, small and large, with the stock clients.
 * Arguments: BOOTSTRAP PARTITIONS_IN_ALL
 */
static final int WIDE = 1_000;

static final int TOPICS_A_REQUEST = 500;

interface Call {
  /** Returns whether the answer was right. */
  boolean make(int attempt) throws Exception;
}

String bootstrap;
Admin admin;

void main(String[] arguments) throws Exception {
  ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
  bootstrap = arguments[0];
  admin = Admin.create(Map.of("bootstrap.servers", bootstrap));
  time("create a topic of 3", 20, n -> create(Stream.of("small-" + n), 3, 3));
  time("create a topic of " + WIDE, 1, _ -> create(Stream.of("wide"), WIDE, 3));
  time("first write to each of " + WIDE, 1, _ -> write("wide", WIDE, 0));
  time("a new producer's first write", 50, n -> write("small-0", 1, n));
  for (int count : List.of(1, WIDE)) {
    timeOffsets(partitions("wide", count), count == 1 ? 1_000 : 60);
  }
  for (String protocol : List.of("classic", "consumer")) {
    time("join for 3, " + protocol, 6, n -> join(protocol, "small-0", 3, n));
    time("join for " + WIDE + ", " + protocol, 6, n -> join(protocol, "wide", WIDE, n));
  }
  timeManyTopics(Integer.parseInt(arguments[1]) / 3 / TOPICS_A_REQUEST);
  admin.close(Duration.ZERO);
}

void timeOffsets(List<TopicPartition> partitions, int times) throws Exception {
  String of = " of " + partitions.size();
  try (var consumer = consumer("offsets" + of, "classic")) {
    consumer.assign(partitions);
    time(
        "commit" + of,
        times,
        n -> {
          consumer.commitSync(each(partitions, new OffsetAndMetadata(n)));
          return true;
        });
    var last = each(partitions, new OffsetAndMetadata(times - 1));
    time("committed" + of, times, _ -> consumer.committed(last.keySet()).equals(last));
  }
  time("end offsets" + of, times, _ -> lookUp(partitions, OffsetSpec.latest(), 1));
  time("offsets by time" + of, times, _ -> lookUp(partitions, OffsetSpec.forTimestamp(1), 0));
}

/** They ask for one replica, as Kafka keeps a file open for each. */
void timeManyTopics(int requests) throws Exception {
  int topics = admin.listTopics().names().get().size() + requests * TOPICS_A_REQUEST;
  time(
      "create " + TOPICS_A_REQUEST + " topics of 3",
      requests,
      n -> create(IntStream.range(0, TOPICS_A_REQUEST).mapToObj(i -> n + "-" + i), 3, 1));
  try (var consumer = consumer("lister", "classic")) {
    Call list = _ -> consumer.listTopics().size() >= topics;
    while (!list.make(0)) {
      Thread.sleep(Duration.ofSeconds(1));
    }
    time("metadata of " + topics + " topics", 60, list);
  }
  time("create one more topic", 20, n -> create(Stream.of("last-" + n), 3, 3));
  time("delete a topic", 20, n -> admin.deleteTopics(List.of("last-" + n)).all().get() == null);
}

/** The first half of the attempts only warm both ends up. */
void time(String name, int attempts, Call call) throws Exception {
  var ms = new double[attempts];
  for (int n = 0; n < attempts; n++) {
    long startNanos = System.nanoTime();
    if (!call.make(n)) {
      throw new IllegalStateException("a wrong answer to: " + name);
    }
    ms[n] = (System.nanoTime() - startNanos) / 1e6;
  }
  Arrays.sort(ms, attempts / 2, attempts);
  IO.println("  %s: %.1f / %.1f".formatted(name, ms[attempts * 3 / 4], ms[attempts - 1]));
}

boolean create(Stream<String> names, int partitions, int replicas) throws Exception {
  List<NewTopic> topics = names.map(it -> new NewTopic(it, partitions, (short) replicas)).toList();
  var result = admin.createTopics(topics);
  result.all().get();
  return result.numPartitions(topics.getLast().name()).get() == partitions;
}

boolean write(String topic, int partitions, long expectedOffset) {
  Map<String, Object> config = Map.of("bootstrap.servers", bootstrap, "linger.ms", 0);
  var bytes = new ByteArraySerializer();
  try (var producer = new KafkaProducer<>(config, bytes, bytes)) {
    var sent =
        IntStream.range(0, partitions)
            .mapToObj(i -> producer.send(new ProducerRecord<>(topic, i, null, new byte[100])))
            .toList();
    producer.flush();
    return sent.stream().allMatch(it -> it.resultNow().offset() == expectedOffset);
  }
}

boolean lookUp(List<TopicPartition> partitions, OffsetSpec spec, long expected) throws Exception {
  return admin.listOffsets(each(partitions, spec)).all().get().values().stream()
      .allMatch(it -> it.offset() == expected);
}

/** From a new group's first member's start until it has its partitions, and has left again. */
boolean join(String protocol, String topic, int partitions, int attempt) {
  try (var consumer = consumer(protocol + topic + attempt, protocol)) {
    consumer.subscribe(List.of(topic));
    while (consumer.assignment().isEmpty()) {
      consumer.poll(Duration.ofMillis(1));
    }
    return consumer.assignment().size() == partitions;
  }
}

KafkaConsumer<byte[], byte[]> consumer(String group, String protocol) {
  Map<String, Object> config =
      Map.of(
          "bootstrap.servers", bootstrap,
          "group.id", group,
          "group.protocol", protocol,
          "enable.auto.commit", "false",
          "fetch.max.wait.ms", "1");
  return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
}

List<TopicPartition> partitions(String topic, int count) {
  return IntStream.range(0, count).mapToObj(i -> new TopicPartition(topic, i)).toList();
}

<T> Map<TopicPartition, T> each(List<TopicPartition> partitions, T value) {
  return partitions.stream().collect(Collectors.toMap(it -> it, _ -> value));
}
