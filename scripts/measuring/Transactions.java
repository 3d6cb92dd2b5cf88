import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;

/**
 * Times one producer's transactions in several shapes, after as long a warm-up, and checks all that
 * they wrote. Arguments: BOOTSTRAP SECONDS_IN_ALL CLIENT_VERSION
 */
record Shape(int partitions, boolean hasOffsets) {}

static final List<Shape> SHAPES =
    List.of(new Shape(1, false), new Shape(3, false), new Shape(1, true), new Shape(3, true));

static final int VALUE_BYTES = 600;

String bootstrap;

void main(String[] arguments) throws Exception {
  bootstrap = arguments[0];
  Duration each = Duration.ofSeconds(Long.parseLong(arguments[1])).dividedBy(SHAPES.size());
  for (Shape shape : SHAPES) {
    run(shape, each);
  }
  for (Shape shape : SHAPES) {
    double[] ms = run(shape, each);
    IO.println(
        "  Java %s, %d partitions, %s: %.0f, %.1f / %.1f / %.0f"
            .formatted(
                arguments[2],
                shape.partitions(),
                shape.hasOffsets() ? "offsets" : "no offsets",
                ms.length * 1e3 / Arrays.stream(ms).sum(),
                ms[ms.length / 2],
                ms[ms.length * 99 / 100],
                ms[ms.length - 1]));
  }
}

/** Returns the times of all transactions but the first, which finds its nodes, in rising order. */
double[] run(Shape shape, Duration span) throws Exception {
  String name = UUID.randomUUID().toString();
  try (var admin = Admin.create(Map.<String, Object>of("bootstrap.servers", bootstrap))) {
    admin.createTopics(List.of(new NewTopic(name, shape.partitions(), (short) 3))).all().get();
  }
  var ms = DoubleStream.builder();
  var input = new TopicPartition(name, 0);
  try (var producer = producer(name);
      var consumer = consumer(name)) {
    producer.initTransactions();
    long count = 0;
    for (long endNanos = Long.MAX_VALUE; System.nanoTime() < endNanos; count++) {
      long startNanos = System.nanoTime();
      producer.beginTransaction();
      for (int i = 0; i < shape.partitions(); i++) {
        producer.send(new ProducerRecord<>(name, i, count, valueOf(count)));
      }
      if (shape.hasOffsets()) {
        producer.sendOffsetsToTransaction(
            Map.of(input, new OffsetAndMetadata(count + 1)), consumer.groupMetadata());
      }
      producer.commitTransaction();
      if (count == 0) {
        endNanos = System.nanoTime() + span.toNanos();
      } else {
        ms.add((System.nanoTime() - startNanos) / 1e6);
      }
    }
    if (shape.hasOffsets() && consumer.committed(Set.of(input)).get(input).offset() != count) {
      throw new IllegalStateException("the last transaction's offset is not committed");
    }
    for (int i = 0; i < shape.partitions(); i++) {
      check(consumer, new TopicPartition(name, i), count);
    }
  }
  return ms.build().sorted().toArray();
}

void check(KafkaConsumer<Long, byte[]> consumer, TopicPartition partition, long count) {
  consumer.assign(List.of(partition));
  consumer.seek(partition, 0);
  for (long next = 0; next < count; ) {
    var records = consumer.poll(Duration.ofSeconds(30));
    if (records.isEmpty()) {
      throw new IllegalStateException(partition + " lacks transaction " + next);
    }
    for (var record : records) {
      if (record.key() != next || !Arrays.equals(record.value(), valueOf(next++))) {
        throw new IllegalStateException(partition + " has a wrong record at " + record.offset());
      }
    }
  }
}

byte[] valueOf(long transaction) {
  var value = new byte[VALUE_BYTES];
  new SplittableRandom(transaction).nextBytes(value);
  return value;
}

KafkaProducer<Long, byte[]> producer(String id) {
  Map<String, Object> config = Map.of("bootstrap.servers", bootstrap, "transactional.id", id);
  return new KafkaProducer<>(config, new LongSerializer(), new ByteArraySerializer());
}

KafkaConsumer<Long, byte[]> consumer(String group) {
  Map<String, Object> config =
      Map.of(
          "bootstrap.servers", bootstrap,
          "group.id", group,
          "enable.auto.commit", "false",
          "fetch.max.wait.ms", "1",
          "isolation.level", "read_committed");
  return new KafkaConsumer<>(config, new LongDeserializer(), new ByteArrayDeserializer());
}
