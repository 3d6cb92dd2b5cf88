// Fills a backlog, or reads and checks it. Arguments: bootstrap, "fill" or "java", client id, MB a second or 0.
import ch.qos.logback.classic.LoggerContext;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;
import org.slf4j.LoggerFactory;

static final int PARTITIONS = 12, RECORDS = 36_000, BYTES = 16_000;

void main(String[] arguments) throws Exception {
  ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
  Map<String, Object> settings =
      Map.of("bootstrap.servers", arguments[0], "client.id", arguments[2], "auto.offset.reset", "earliest",
          "batch.size", 250_000, "receive.buffer.bytes", -1);
  if (arguments[1].equals("fill")) {
    fill(settings);
  } else {
    read(settings, Integer.parseInt(arguments[3]));
  }
}

void fill(Map<String, Object> settings) throws Exception {
  try (var admin = Admin.create(settings);
      var producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
    admin.createTopics(List.of(new NewTopic("backlog", PARTITIONS, (short) 3))).all().get();
    byte[] random = new byte[BYTES / 4 * 3];
    for (int index = 0; index < RECORDS; index++) {
      ThreadLocalRandom.current().nextBytes(random);
      producer.send(new ProducerRecord<>("backlog", index % PARTITIONS, "" + index / PARTITIONS, Base64.getEncoder().encode(random)));
    }
  }
}

void read(Map<String, Object> settings, int pace) throws Exception {
  var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new ByteArrayDeserializer());
  consumer.assign(IntStream.range(0, PARTITIONS).mapToObj(index -> new TopicPartition("backlog", index)).toList());
  long[] expected = new long[PARTITIONS];
  long began = 0, last = 0, gap = 0, count = 0;
  while (count < RECORDS) {
    for (var record : consumer.poll(Duration.ofMillis(100))) {
      long now = System.nanoTime();
      if (count++ == 0) {
        began = last = now;
      }
      if (record.offset() != expected[record.partition()]++ || record.offset() != Long.parseLong(record.key())) {
        throw new IllegalStateException("wrong record at " + record.offset());
      }
      gap = Math.max(gap, now - last);
      if (pace > 0) {
        LockSupport.parkNanos(began + count * BYTES * 1000 / pace - now);
      }
      last = System.nanoTime();
    }
  }
  IO.println("java: %d MB/s, longest gap %d ms".formatted(count * BYTES * 1000 / (last - began), gap / 1_000_000));
}
