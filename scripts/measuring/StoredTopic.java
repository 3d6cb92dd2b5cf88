import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * Fills a topic through stock clients, or reads all of it back and checks each record's place and
 * checksum.
 *
 * <pre>
 * BOOTSTRAP MEGABYTES PARTITIONS fill json|random single|small|large
 * BOOTSTRAP MEGABYTES PARTITIONS read [COMMAND...]
 * BOOTSTRAP MEGABYTES PARTITIONS retain PERCENT
 * BOOTSTRAP MEGABYTES PARTITIONS read-last PERCENT
 * </pre>
 *
 * With a command, it reads twice to warm up, runs that, and prints the rate of a third reading.
 */
class StoredTopic {
  private static final String TOPIC = "stored";
  private static final int VALUE_BYTES = 600;

  /** A little more than a broker counts for a record in a small batch. */
  private static final int STORED_BYTES = 630;

  private static final int RETENTION_SLACK_PERCENT = 5;
  private static final Map<String, Integer> BATCH_BYTES =
      Map.of("single", 0, "small", 4_000, "large", 1_000_000);
  private static final int CLIENTS = 8;
  private static final List<String> STATES = List.of("packed", "in transit", "held", "delivered");

  /** Closing a consumer waits out its last fetch, which is no part of the reading. */
  private final AtomicLong lastReadNanos = new AtomicLong(Long.MIN_VALUE);

  private String bootstrap = "";
  private int partitions;
  private long recordsInEach;
  private long firstOffset;

  void main(String[] words) throws Exception {
    bootstrap = words[0];
    partitions = Integer.parseInt(words[2]);
    recordsInEach = Long.parseLong(words[1]) * 1_000_000 / VALUE_BYTES / partitions;
    if (words[3].equals("fill")) {
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
        admin.createTopics(List.of(new NewTopic(TOPIC, partitions, (short) 3))).all().get();
      }
      inParallel(client -> () -> fill(client, words[4].equals("json"), BATCH_BYTES.get(words[5])));
      return;
    }
    if (words[3].equals("retain")) {
      retain(Integer.parseInt(words[4]));
      return;
    }
    if (words[3].equals("read-last")) {
      firstOffset = firstOfTheLast(Integer.parseInt(words[4]));
      inParallel(client -> () -> read(client));
      return;
    }
    inParallel(client -> () -> read(client));
    if (words.length > 4) {
      inParallel(client -> () -> read(client));
      var command = new ProcessBuilder(List.of(words).subList(4, words.length)).inheritIO();
      if (command.start().waitFor() != 0) {
        throw new IllegalStateException(command.command() + " failed");
      }
      long startNanos = System.nanoTime();
      long records = inParallel(client -> () -> read(client));
      IO.println(records * VALUE_BYTES * 1000 / (lastReadNanos.get() - startNanos));
    }
  }

  /** Lowers retention.bytes, and waits until every partition has lost about what that asks. */
  private void retain(int percent) throws Exception {
    long bytes = recordsInEach * STORED_BYTES * percent / 100;
    var change = new AlterConfigOp(new ConfigEntry("retention.bytes", "" + bytes), OpType.SET);
    var earliest = new HashMap<TopicPartition, OffsetSpec>();
    IntStream.range(0, partitions)
        .forEach(it -> earliest.put(new TopicPartition(TOPIC, it), OffsetSpec.earliest()));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      var topic = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
      admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
      while (admin.listOffsets(earliest).all().get().values().stream()
          .anyMatch(it -> it.offset() < firstOfTheLast(percent + RETENTION_SLACK_PERCENT))) {
        if (System.nanoTime() > deadlineNanos) {
          throw new IllegalStateException("some partitions keep more than " + bytes + " bytes");
        }
        Thread.sleep(200);
      }
    }
  }

  private long firstOfTheLast(int percent) {
    return recordsInEach * (100 - percent) / 100;
  }

  private long inParallel(IntFunction<Callable<Long>> client) throws Exception {
    try (var threads = Executors.newCachedThreadPool()) {
      long records = 0;
      var clients = IntStream.range(0, Math.min(CLIENTS, partitions)).mapToObj(client).toList();
      for (var result : threads.invokeAll(clients)) {
        records += result.get();
      }
      return records;
    }
  }

  private List<TopicPartition> partitionsOf(int client) {
    return IntStream.iterate(client, it -> it < partitions, it -> it + CLIENTS)
        .mapToObj(it -> new TopicPartition(TOPIC, it))
        .toList();
  }

  private long fill(int client, boolean json, int batchBytes) throws Exception {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", bootstrap,
            "batch.size", batchBytes,
            "linger.ms", batchBytes > 0 ? 100 : 0);
    long stretch = Math.max(1, batchBytes / (VALUE_BYTES + 12));
    var random = new SplittableRandom(client);
    var failure = new AtomicReference<Exception>();
    var bytes = new ByteArraySerializer();
    List<TopicPartition> own = partitionsOf(client);
    try (var producer = new KafkaProducer<>(config, bytes, bytes)) {
      for (long from = 0; from < recordsInEach; from += stretch) {
        for (TopicPartition to : own) {
          for (long offset = from; offset < Math.min(from + stretch, recordsInEach); offset++) {
            byte[] value = value(to.partition(), offset, json, random);
            producer.send(
                new ProducerRecord<>(TOPIC, to.partition(), null, value),
                (_, error) -> failure.compareAndSet(null, error));
          }
        }
      }
    }
    if (failure.get() != null) {
      throw failure.get();
    }
    return own.size() * recordsInEach;
  }

  private static byte[] value(int partition, long offset, boolean json, SplittableRandom random) {
    byte[] value = new byte[VALUE_BYTES];
    if (json) {
      var text = new StringBuilder();
      while (text.length() < VALUE_BYTES) {
        text.append("{\"parcel\":\"").append(Long.toHexString(random.nextLong()));
        text.append("\",\"depot\":").append(random.nextInt(900));
        text.append(",\"state\":\"").append(STATES.get(random.nextInt(STATES.size())));
        text.append("\",\"grams\":").append(random.nextInt(30_000)).append("},");
      }
      value = text.substring(0, VALUE_BYTES).getBytes(US_ASCII);
    } else {
      random.nextBytes(value);
    }
    ByteBuffer fields = ByteBuffer.wrap(value).putInt(4, partition).putLong(8, offset);
    return fields.putInt(0, checksum(fields)).array();
  }

  private static int checksum(ByteBuffer value) {
    var crc = new CRC32C();
    crc.update(value.slice(4, value.limit() - 4));
    return (int) crc.getValue();
  }

  private long read(int client) {
    Map<String, Object> config = Map.of("bootstrap.servers", bootstrap, "receive.buffer.bytes", -1);
    var bytes = new ByteBufferDeserializer();
    List<TopicPartition> own = partitionsOf(client);
    long[] expected = new long[partitions];
    Arrays.fill(expected, firstOffset);
    long records = 0;
    try (var consumer = new KafkaConsumer<>(config, bytes, bytes)) {
      consumer.assign(own);
      own.forEach(it -> consumer.seek(it, firstOffset));
      while (records < own.size() * (recordsInEach - firstOffset)) {
        var polled = consumer.poll(Duration.ofMinutes(1));
        if (polled.isEmpty()) {
          throw new IllegalStateException("records are missing from " + own);
        }
        for (var record : polled) {
          ByteBuffer value = record.value().slice();
          if (record.offset() != expected[record.partition()]++
              || value.getInt(0) != checksum(value)
              || value.getInt(4) != record.partition()
              || value.getLong(8) != record.offset()) {
            throw new IllegalStateException("a wrong record: " + record);
          }
        }
        records += polled.count();
      }
      lastReadNanos.accumulateAndGet(System.nanoTime(), Math::max);
    }
    return records;
  }
}
