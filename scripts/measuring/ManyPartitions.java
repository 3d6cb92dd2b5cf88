import ch.qos.logback.classic.LoggerContext;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.slf4j.LoggerFactory;

/**
 * Creates partitions of one record each, or commits offsets for all of them and prints how many.
 * Arguments: BOOTSTRAP create PARTITIONS, or BOOTSTRAP commit PARTITIONS SECONDS
 */
static final int PARTITIONS_A_TOPIC = 100;

static final int TOPICS_A_STEP = 20;

String bootstrap;

void main(String[] arguments) throws Exception {
  ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
  bootstrap = arguments[0];
  List<String> topics =
      IntStream.range(0, Integer.parseInt(arguments[2]) / PARTITIONS_A_TOPIC)
          .mapToObj(n -> "idle-" + n)
          .toList();
  switch (arguments[1]) {
    case "create" -> {
      for (var some : topics.stream().gather(Gatherers.windowFixed(TOPICS_A_STEP)).toList()) {
        create(some);
        write(partitionsOf(some));
      }
    }
    case "commit" ->
        IO.println(
            commit(partitionsOf(topics), Duration.ofSeconds(Integer.parseInt(arguments[3]))));
    default -> throw new IllegalArgumentException("unknown verb " + arguments[1]);
  }
}

void create(List<String> topics) throws Exception {
  try (var admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
    admin
        .createTopics(
            topics.stream().map(it -> new NewTopic(it, PARTITIONS_A_TOPIC, (short) 3)).toList())
        .all()
        .get();
  }
}

void write(List<TopicPartition> partitions) {
  var bytes = new ByteArraySerializer();
  try (var producer = new KafkaProducer<>(Map.of("bootstrap.servers", bootstrap), bytes, bytes)) {
    var sent =
        partitions.stream()
            .map(it -> new ProducerRecord<>(it.topic(), it.partition(), new byte[1], new byte[100]))
            .map(producer::send)
            .toList();
    producer.flush();
    if (sent.stream().anyMatch(it -> it.resultNow().offset() != 0)) {
      throw new IllegalStateException("a first record is not at offset 0");
    }
  }
}

/** Each commit changes every offset, so that none can be skipped. */
long commit(List<TopicPartition> partitions, Duration time) {
  Map<String, Object> config =
      Map.of("bootstrap.servers", bootstrap, "group.id", "wide", "enable.auto.commit", "false");
  var bytes = new ByteArrayDeserializer();
  try (var consumer = new KafkaConsumer<>(config, bytes, bytes)) {
    consumer.assign(partitions);
    long endNanos = System.nanoTime() + time.toNanos();
    long commits = 0;
    Map<TopicPartition, OffsetAndMetadata> offsets;
    do {
      var offset = new OffsetAndMetadata(commits++ % 2);
      offsets = partitions.stream().collect(Collectors.toMap(it -> it, _ -> offset));
      consumer.commitSync(offsets);
    } while (System.nanoTime() < endNanos);
    if (!consumer.committed(offsets.keySet()).equals(offsets)) {
      throw new IllegalStateException("the committed offsets are not the last commit's");
    }
    return commits * partitions.size();
  }
}

List<TopicPartition> partitionsOf(List<String> topics) {
  return topics.stream()
      .flatMap(
          topic ->
              IntStream.range(0, PARTITIONS_A_TOPIC).mapToObj(n -> new TopicPartition(topic, n)))
      .toList();
}
