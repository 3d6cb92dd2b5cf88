package dev.baton.faults.suite;

import dev.baton.faults.rig.Broken;
import dev.baton.faults.rig.Disks;
import dev.baton.faults.rig.Node;
import dev.baton.faults.rig.Realm;
import dev.baton.faults.trial.Setup;
import dev.baton.faults.trial.Trial;
import dev.baton.faults.trial.Watch.Gap;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** One topic outgrows small disks, on nodes with default settings, beside the bench's load. */
final class Flood {
  private static final long DISK_BYTES = 500_000_000;

  /** What the manual allows the journal on a disk of that size. */
  private static final long MAX_JOURNAL_BYTES = 40_000_000;

  private static final String TOPIC = "flood";
  private static final int PARTITIONS = 6;
  private static final int RECORD_BYTES = 200_000;
  private static final long RECORDS_OF_A_DISK = DISK_BYTES / RECORD_BYTES;

  private final Trial trial;
  private final List<Node> small;
  private final Map<String, Object> client;

  /** Each acknowledged record's first byte, by partition and offset. */
  private final Map<List<Long>, Byte> acknowledged = new ConcurrentHashMap<>();

  private Flood(Trial trial, List<Node> small) {
    this.trial = trial;
    this.small = small;
    client = Map.of("bootstrap.servers", Realm.bootstrap(trial.realm.nodes()));
  }

  static Scenario scenario() {
    return new Scenario(
        "flood",
        "a topic fills all the disks of one cluster, and one disk of the other, which stops no write",
        Setup.SMALL,
        trial -> {
          new Flood(trial, trial.realm.cluster(Realm.OLD)).play(Flood::deleteTopic);
          trial.moveFrom(Realm.OLD, 0, 0);
          trial.settle();
          new Flood(trial, trial.realm.cluster(Realm.NEW).subList(0, 1)).play(Flood::expireTopic);
        });
  }

  private interface Relief {
    void apply(Admin admin) throws Exception;
  }

  private void play(Relief relief) throws Exception {
    for (Node node : small) {
      trial.shrinkDisk(node, DISK_BYTES);
    }
    try (Admin admin = Admin.create(client)) {
      admin.createTopics(List.of(new NewTopic(TOPIC, PARTITIONS, (short) 3))).all().get();
      if (small.size() > 1) {
        fillUntilRefused();
      } else {
        fillAndWriteOn();
      }
      trial.log.note("%d records filled %s".formatted(acknowledged.size(), small));

      trial.realm.kill(trial.realm.cluster(small.getFirst().cluster()));
      trial.heal();
      trial.watch.awaitReadable();
      readBack();

      relief.apply(admin);
      trial.watch.awaitClean();
      trial.log.note("the disks have room again");
    }
  }

  private void fillUntilRefused() throws IOException, InterruptedException {
    do {
      if (write(RECORDS_OF_A_DISK + 1 - acknowledged.size())) {
        throw new Broken("more was acknowledged than the disks of " + small + " can hold");
      }
      trial.watch.sleep(Duration.ofSeconds(2));
    } while (trial.watch.ask(trial.watch::fullDisks).isEmpty());
  }

  /** The flood may outrun the handover of the full node's leaders, but nothing after that. */
  private void fillAndWriteOn() throws IOException, InterruptedException {
    while (acknowledged.size() < RECORDS_OF_A_DISK) {
      write(RECORDS_OF_A_DISK - acknowledged.size());
      trial.watch.sleep(Duration.ofSeconds(2));
    }
    if (!write(RECORDS_OF_A_DISK / 2)) {
      throw new Broken("the one full disk of " + small + " has stopped writes");
    }
    if (trial.watch.ask(trial.watch::fullDisks).isEmpty()) {
      throw new Broken("status does not say that the disk of " + small + " is full");
    }
  }

  /** Writes until so many more records are acknowledged. Returns false if a disk refuses first. */
  private boolean write(long records) throws IOException, InterruptedException {
    long enough = acknowledged.size() + records;
    var settings = new HashMap<>(client);
    settings.putAll(Map.of("enable.idempotence", false, "acks", "all", "retries", 0));
    var refused = new AtomicBoolean();
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(settings, bytes, bytes)) {
      for (int sent = 0; !refused.get() && acknowledged.size() < enough; sent++) {
        byte[] value = new byte[RECORD_BYTES];
        trial.random.nextBytes(value);
        byte first = value[0];
        var _ =
            producer.send(
                new ProducerRecord<>(TOPIC, sent % PARTITIONS, null, value),
                (stored, error) -> {
                  if (error == null) {
                    acknowledged.put(List.of((long) stored.partition(), stored.offset()), first);
                  } else if (error instanceof KafkaStorageException) {
                    refused.set(true);
                  }
                });
        if (sent % 50 == 0) {
          trial.realm.requireNoCrash();
          requireSmallJournals();
        }
      }
    }
    return !refused.get();
  }

  private void requireSmallJournals() throws IOException {
    for (Node node : small) {
      long bytes = Disks.journalBytes(node);
      if (bytes > MAX_JOURNAL_BYTES) {
        throw new Broken("the journal of node " + node + " takes " + bytes + " bytes");
      }
    }
  }

  private void readBack() throws IOException, InterruptedException {
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(client, bytes, bytes)) {
      consumer.assign(
          IntStream.range(0, PARTITIONS).mapToObj(i -> new TopicPartition(TOPIC, i)).toList());
      consumer.seekToBeginning(List.of());
      trial.watch.await(
          "every acknowledged record is read from the full disks",
          () -> {
            for (var it = consumer.poll(Duration.ofSeconds(1));
                !it.isEmpty();
                it = consumer.poll(Duration.ofMillis(200))) {
              it.forEach(
                  record ->
                      acknowledged.remove(
                          List.of((long) record.partition(), record.offset()), record.value()[0]));
            }
            return new Gap(acknowledged.size(), acknowledged.size() + " are missing or wrong");
          });
    }
  }

  private static void deleteTopic(Admin admin) throws Exception {
    admin.deleteTopics(List.of(TOPIC)).all().get();
  }

  private static void expireTopic(Admin admin) throws Exception {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
    var limit =
        new AlterConfigOp(new ConfigEntry("retention.bytes", "1000000"), AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(topic, List.of(limit))).all().get();
  }
}
