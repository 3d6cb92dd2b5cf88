import ch.qos.logback.classic.LoggerContext;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.slf4j.LoggerFactory;

/**
 * Fills a topic, has it compacted, and checks every record that is left. All follows from the
 * arguments: BOOTSTRAP fill|compact|check TOPIC MEGABYTES CODEC
 */
static final int PARTITIONS = 12;

static final int MIN_VALUE_BYTES = 200;
static final int MAX_VALUE_BYTES = 1_000;

/** A partition's last three records have it. The last one makes Kafka close its segment. */
static final String LAST_KEY = "last";

Map<String, Object> settings = new HashMap<>();
String topic;

/** In each partition. */
int records;

void main(String[] arguments) throws Exception {
  ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
  settings.put("bootstrap.servers", arguments[0]);
  settings.putAll(Map.of("compression.type", arguments[4], "linger.ms", 50));
  topic = arguments[2];
  long bytes = Long.parseLong(arguments[3]) * 1_000_000;
  records = (int) (bytes * 2 / (MIN_VALUE_BYTES + MAX_VALUE_BYTES) / PARTITIONS);
  switch (arguments[1]) {
    case "fill" -> fill();
    case "compact" -> compact();
    case "check" -> {
      long left = IntStream.range(0, PARTITIONS).parallel().mapToLong(this::check).sum();
      IO.println("%d%% of the records are left".formatted(100 * left / PARTITIONS / records));
    }
    default -> throw new IllegalArgumentException("unknown verb " + arguments[1]);
  }
}

void fill() throws Exception {
  try (Admin admin = Admin.create(settings)) {
    admin.createTopics(List.of(new NewTopic(topic, PARTITIONS, (short) 3))).all().get();
  }
  IntStream.range(0, PARTITIONS).parallel().forEach(partition -> write(partition, 0, records - 1));
  configure(Map.of("segment.ms", "1000", "min.cleanable.dirty.ratio", "0.01"));
  Thread.sleep(Duration.ofMillis(1_500));
  IntStream.range(0, PARTITIONS)
      .parallel()
      .forEach(partition -> write(partition, records - 1, records));
}

void write(int partition, int from, int to) {
  try (var producer =
      new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
    for (int offset = from; offset < to; offset++) {
      producer.send(
          new ProducerRecord<>(topic, partition, key(partition, offset), value(partition, offset)));
      if (offset == 0) {
        // A new leader in Kafka takes any sequence first, and then refuses the earlier ones.
        producer.flush();
      }
    }
  }
}

/** Prints the seconds until each partition's leader had cleaned it to its end. */
void compact() throws Exception {
  configure(Map.of("cleanup.policy", "compact"));
  long beganNanos = System.nanoTime();
  try (var consumer = consumer()) {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      while (read(consumer, partition, records - 3).next().offset() == records - 3) {
        if (System.nanoTime() - beganNanos > Duration.ofMinutes(10).toNanos()) {
          throw new IllegalStateException("partition " + partition + " is still not compacted");
        }
        Thread.sleep(Duration.ofMillis(100));
      }
    }
  }
  IO.println("%.1f".formatted((System.nanoTime() - beganNanos) / 1e9));
}

/** Gives the number of keys. */
long check(int partition) {
  Map<String, Integer> latest = new HashMap<>();
  IntStream.range(0, records - 3).forEach(offset -> latest.put(key(partition, offset), offset));
  try (var consumer = consumer()) {
    var left = read(consumer, partition, 0);
    for (int offset : new TreeSet<>(latest.values())) {
      var record = left.next();
      if (record.offset() != offset
          || !record.key().equals(key(partition, offset))
          || !Arrays.equals(record.value(), value(partition, offset))) {
        throw new IllegalStateException("expected offset " + offset + ", and read " + record);
      }
    }
  }
  return latest.size();
}

/** Zipf, over ten times as many keys as there are records. */
String key(int partition, int offset) {
  return offset >= records - 3
      ? LAST_KEY
      : "customer-" + (long) Math.pow(10.0 * records, random(partition, offset).nextDouble());
}

/** Half of it is random, and half compresses away. */
byte[] value(int partition, int offset) {
  SplittableRandom random = random(partition, offset).split();
  var noise = new byte[random.nextInt(MIN_VALUE_BYTES, MAX_VALUE_BYTES + 1) / 2];
  random.nextBytes(noise);
  return Arrays.copyOf(noise, 2 * noise.length);
}

SplittableRandom random(int partition, int offset) {
  return new SplittableRandom(((long) (topic.hashCode() + partition) << 32) + offset);
}

KafkaConsumer<String, byte[]> consumer() {
  var own = new HashMap<>(settings);
  own.put("fetch.max.wait.ms", 10);
  return new KafkaConsumer<>(own, new StringDeserializer(), new ByteArrayDeserializer());
}

Iterator<ConsumerRecord<String, byte[]>> read(
    KafkaConsumer<String, byte[]> consumer, int partition, long offset) {
  var name = new TopicPartition(topic, partition);
  consumer.assign(List.of(name));
  consumer.seek(name, offset);
  return Stream.generate(() -> consumer.poll(Duration.ofMinutes(1)).records(name))
      .takeWhile(some -> !some.isEmpty())
      .flatMap(List::stream)
      .iterator();
}

void configure(Map<String, String> configs) throws Exception {
  List<AlterConfigOp> changes =
      configs.entrySet().stream()
          .map(it -> new ConfigEntry(it.getKey(), it.getValue()))
          .map(it -> new AlterConfigOp(it, AlterConfigOp.OpType.SET))
          .toList();
  try (Admin admin = Admin.create(settings)) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    admin.incrementalAlterConfigs(Map.of(resource, changes)).all().get();
  }
}
