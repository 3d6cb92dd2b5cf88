package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.endtoend.RawClient.Request;
import dev.baton.cli.local.NodeListing;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Future.State;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Every API at its largest, from many connections, to nodes with small heaps and disks in mid-move.
 * Then all are killed and started. None may exit, and whatever was acknowledged or read must stay.
 * {@code -Dheap.mib}, {@code -Dnodes} and {@code -Dseconds} try other sizes.
 */
class HeavyLoadIT {
  private static final int PARTITIONS = 4;

  /** Its records are checked. */
  private static final String KEPT = "kept";

  /** Its records are deleted as they come, or the disks would soon refuse all. */
  private static final String CHURN = "churn";

  private record Place(int partition, long offset) {}

  private static final class NodeOutOfMemory extends Exception {
    private static final long serialVersionUID = 1;

    NodeOutOfMemory(AssertionError cause) {
      super(cause);
    }
  }

  private interface Step {
    void take(RawClient client, Random random) throws Exception;
  }

  @RegisterExtension final TestRealm realm = new TestRealm();
  private final List<Path> disks = new ArrayList<>();
  private final List<Callable<Void>> clients = new ArrayList<>();
  private final Map<Place, String> keys = new ConcurrentHashMap<>();
  private final Set<ApiKeys> unanswered = ConcurrentHashMap.newKeySet();
  private final Semaphore keptRecords = new Semaphore(8);
  private final AtomicLong fetched = new AtomicLong();
  private int heapBytes;
  private byte[] largest;
  private List<String> addresses;
  private String password;
  private volatile boolean loading = true;

  @AfterEach
  void unmount() throws Exception {
    for (Path disk : disks) {
      Program.run("umount", "--lazy", disk);
    }
  }

  @Test
  void noNodeExitsAndEveryAnswerIsRight() throws Exception {
    run(
        Integer.getInteger("heap.mib", 256),
        Integer.getInteger("nodes", 2),
        Duration.ofSeconds(Integer.getInteger("seconds", 10)));
  }

  /**
   * It runs only on request, as it would starve the timed tests beside it. Any other failure is not
   * expected.
   */
  @Test
  @EnabledIfSystemProperty(named = "heap.smallest", matches = "true")
  @ExpectedToFail(
      value = "All budgets together, and what a node needs anyway, are more than this heap",
      withExceptions = NodeOutOfMemory.class)
  void norDoesOneWithTheSmallestHeap() throws Exception {
    try {
      run(64, 3, Duration.ofSeconds(30));
    } catch (AssertionError failure) {
      if (String.valueOf(failure.getMessage()).contains("OutOfMemoryError")) {
        throw new NodeOutOfMemory(failure);
      }
      throw failure;
    }
  }

  private void run(int heapMib, int nodes, Duration load) throws Exception {
    heapBytes = heapMib << 20;
    largest = noise(Math.min(heapBytes / 48, 16 << 20) - 1_000);
    String heap = heapMib + "m";
    realm.up("old", nodes, "--store", "segments", "--heap", heap);
    realm.up("new", nodes, "--store", "packs", "--heap", heap, "--link", "old");
    Object[] all = realm.nodes().stream().map(NodeListing::id).toArray();
    realm.kill(all);
    shrinkDisks();
    password = Logins.require(realm);
    addresses = realm.nodes().stream().map(NodeListing::kafka).toList();
    Map<String, Object> settings = Logins.settings(realm, Logins.SUPER_USER, password);
    Uuid churnId;
    try (Admin admin = Admin.create(settings)) {
      var created = admin.createTopics(List.of(topic(KEPT, nodes), topic(CHURN, nodes)));
      created.all().get();
      churnId = created.topicId(CHURN).get();
    }
    addWriters();
    addClients(100, this::fetch);
    addWideRequests(churnId);
    realm.baton(
        "move",
        "start",
        "--from=old",
        "--to=new",
        "--handoffs-per-second=5",
        "--copy-rate=2MB",
        "--accept=disk");

    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Void>> running = clients.stream().map(threads::submit).toList();
      try {
        Thread.sleep(load);
        realm.assertUnharmed();
        BooleanSupplier failed = () -> running.stream().anyMatch(it -> it.state() == State.FAILED);
        Program.await("a record has been read", () -> failed.getAsBoolean() || fetched.get() > 0);
        loading = false;
        Program.await(
            "all APIs have answered", () -> failed.getAsBoolean() || unanswered.isEmpty());
      } finally {
        loading = false;
        unanswered.clear();
      }
      for (Future<Void> client : running) {
        client.get();
      }
    }
    realm.assertUnharmed();
    realm.kill(all);
    realm.local("start", all);

    realm.baton("move", "limit", "--handoffs-per-second=200", "--copy-rate=200MB");
    realm.baton("move", "wait");
    assertThat(readBack(settings)).containsAllEntriesOf(keys);
    realm.assertUnharmed();
    realm.kill(all);
  }

  /** Only root may mount. Others run the test with the disk that they have. */
  private void shrinkDisks() throws Exception {
    if (System.getProperty("user.name").equals("root")) {
      for (NodeListing node : realm.nodes()) {
        disks.add(Path.of(node.data()));
        Program.run(
            "sh",
            "-ec",
            "mv $0 $0.old; mkdir $0; mount -t tmpfs -o size=600m tmpfs $0; cp -a $0.old/. $0",
            node.data());
      }
    }
  }

  private void addWriters() {
    addClients(4, this::writeKept);
    Request full =
        produce(CHURN, heapBytes / 8 / 1_000_100, batch(Compression.NONE, noise(1_000_000)));
    Request large = produce(CHURN, PARTITIONS, batch(Compression.NONE, largest));
    Request expanding =
        produce(
            CHURN,
            3,
            batch(Compression.zstd().build(), new byte[Math.min(heapBytes / 32, 32 << 20) - 100]));
    Request scheduled =
        produce(
            CHURN,
            1,
            batch(
                Compression.NONE,
                noise(largest.length - 1_000),
                new RecordHeader("baton-deliver-at", "1".getBytes(UTF_8))));
    for (Request request : List.of(full, large, expanding, scheduled)) {
      addClients(
          4, (client, _) -> write(client, request).forEach(HeavyLoadIT::assertStoredOrRetriable));
    }
    Request tooLarge = produce(CHURN, 1, batch(Compression.NONE, new byte[largest.length + 2_000]));
    addClients(
        2,
        (client, _) ->
            assertThat(Errors.forCode(write(client, tooLarge).getFirst().errorCode()))
                .isIn(Errors.MESSAGE_TOO_LARGE, Errors.NOT_LEADER_OR_FOLLOWER));
    var ends =
        IntStream.range(0, PARTITIONS)
            .mapToObj(i -> new DeleteRecordsPartition().setPartitionIndex(i).setOffset(-1));
    var trim =
        new DeleteRecordsRequestData()
            .setTopics(
                List.of(new DeleteRecordsTopic().setName(CHURN).setPartitions(ends.toList())));
    addClients(2, (client, _) -> client.call(Request.of(trim, 2)));
  }

  private void addWideRequests(Uuid churnId) throws IOException {
    try (var probe = new RawClient(addresses.getFirst(), password)) {
      for (var api : probe.apis()) {
        ApiKeys key = ApiKeys.forId(api.apiKey());
        List<Request> requests = WideRequests.of(key, api.maxVersion(), heapBytes, CHURN, churnId);
        unanswered.add(key);
        addClients(
            2,
            () -> loading || unanswered.contains(key),
            (client, random) -> {
              client.call(requests.get(random.nextInt(requests.size())));
              unanswered.remove(key);
            });
      }
    }
  }

  private void addClients(int count, Step step) {
    addClients(count, () -> loading, step);
  }

  /** Each takes a few steps at one node, and then turns to another. */
  private void addClients(int count, BooleanSupplier goesOn, Step step) {
    for (int i = 0; i < count; i++) {
      var random = new Random(clients.size());
      clients.add(
          () -> {
            while (goesOn.getAsBoolean()) {
              try (var client =
                  new RawClient(addresses.get(random.nextInt(addresses.size())), password)) {
                for (int steps = 0; steps < 5 && goesOn.getAsBoolean(); steps++) {
                  step.take(client, random);
                  Thread.sleep(50);
                }
              } catch (IOException sentOn) {
                Thread.sleep(50);
              }
            }
            return null;
          });
    }
  }

  /** A record that may be stored uses up a permit, so that the disks always have room for all. */
  private void writeKept(RawClient client, Random random) throws IOException {
    boolean large = keptRecords.tryAcquire();
    String key = Long.toString(random.nextLong());
    int partition = random.nextInt(PARTITIONS);
    var record = new SimpleRecord(key.getBytes(UTF_8), large ? largest : new byte[1]);
    var data =
        new PartitionProduceData()
            .setIndex(partition)
            .setRecords(MemoryRecords.withRecords(Compression.NONE, record));
    PartitionProduceResponse answer = write(client, produce(KEPT, List.of(data))).getFirst();
    assertStoredOrRetriable(answer);
    if (answer.errorCode() == 0) {
      note(new Place(partition, answer.baseOffset()), key);
    } else if (large && answer.errorCode() != Errors.REQUEST_TIMED_OUT.code()) {
      keptRecords.release();
    }
  }

  private void fetch(RawClient client, Random random) throws IOException {
    var wanted =
        new FetchPartition()
            .setPartition(random.nextInt(PARTITIONS))
            .setPartitionMaxBytes(Integer.MAX_VALUE);
    var topic = new FetchTopic().setTopic(KEPT).setPartitions(List.of(wanted));
    var request = new FetchRequestData().setMaxWaitMs(500).setMinBytes(1).setTopics(List.of(topic));
    for (var answer : ((FetchResponseData) client.call(Request.of(request, 12))).responses()) {
      for (var batch : FetchResponse.recordsOrFail(answer.partitions().getFirst()).batches()) {
        batch.ensureValid();
        batch.forEach(it -> note(new Place(wanted.partition(), it.offset()), Utils.utf8(it.key())));
        fetched.incrementAndGet();
      }
    }
  }

  private void note(Place place, String key) {
    assertThat(keys.computeIfAbsent(place, _ -> key)).as("the record at %s", place).isEqualTo(key);
  }

  private Map<Place, String> readBack(Map<String, Object> settings) throws Exception {
    var found = new HashMap<Place, String>();
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new ByteArrayDeserializer())) {
      var partitions =
          IntStream.range(0, PARTITIONS).mapToObj(i -> new TopicPartition(KEPT, i)).toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      long records = consumer.endOffsets(partitions).values().stream().mapToLong(it -> it).sum();
      while (found.size() < records) {
        var polled = consumer.poll(Program.PATIENCE);
        assertThat(polled).isNotEmpty();
        polled.forEach(it -> found.put(new Place(it.partition(), it.offset()), it.key()));
      }
    }
    return found;
  }

  private static void assertStoredOrRetriable(PartitionProduceResponse answer) {
    if (answer.errorCode() != 0) {
      assertThat(Errors.forCode(answer.errorCode()).exception())
          .as(answer.errorMessage())
          .isInstanceOf(RetriableException.class);
    }
  }

  private static List<PartitionProduceResponse> write(RawClient client, Request request)
      throws IOException {
    return ((ProduceResponseData) client.call(request))
        .responses()
        .iterator()
        .next()
        .partitionResponses();
  }

  private static Request produce(String topic, int copies, MemoryRecords batch) {
    return produce(
        topic,
        IntStream.range(0, copies)
            .mapToObj(i -> new PartitionProduceData().setIndex(i % PARTITIONS).setRecords(batch))
            .toList());
  }

  private static Request produce(String topic, List<PartitionProduceData> batches) {
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request.topicData().add(new TopicProduceData().setName(topic).setPartitionData(batches));
    return Request.of(request, 9);
  }

  private static MemoryRecords batch(Compression codec, byte[] value, Header... headers) {
    return MemoryRecords.withRecords(codec, new SimpleRecord(0, null, value, headers));
  }

  private static NewTopic topic(String name, int replicas) {
    return new NewTopic(name, PARTITIONS, (short) replicas)
        .configs(Map.of("max.message.bytes", "16777216"));
  }

  private static byte[] noise(int bytes) {
    var noise = new byte[bytes];
    new Random(bytes).nextBytes(noise);
    return noise;
  }
}
