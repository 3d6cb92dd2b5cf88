package dev.baton.faults.suite;

import dev.baton.faults.rig.Broken;
import dev.baton.faults.rig.Node;
import dev.baton.faults.rig.Realm;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/**
 * Writes to a topic of its own, over a new connection each time. A stock client cannot tell when a
 * silent node's partitions take writes again, because it first waits out its request timeout.
 */
final class FreshWriter {
  private static final String TOPIC = "fresh-writes";
  private static final int PARTITIONS = 30;
  private static final short VERSION = 12;

  /** Outlasts the longest hold of a batch, so that its wait can be judged. */
  private static final int TIMEOUT_MS = 15_000;

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** A batch, and the client id by which nodes tell what its library needs. */
  record Probe(String clientId, MemoryRecords batch) {}

  private static final String CLIENT_ID = "fresh-writer";

  private final Realm realm;

  FreshWriter(Realm realm) throws ExecutionException, InterruptedException {
    this.realm = realm;
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", Realm.bootstrap(realm.nodes())))) {
      admin.createTopics(List.of(new NewTopic(TOPIC, PARTITIONS, (short) 3))).all().get();
    }
  }

  /** Each partition's leader, as a node tells clients. */
  Map<Integer, Integer> leaders(Node toAsk) throws IOException {
    var request = new MetadataRequest.Builder(List.of(TOPIC), false).build(VERSION);
    return ((MetadataResponse) send(toAsk, request))
        .topicMetadata().stream()
            .flatMap(topic -> topic.partitionMetadata().stream())
            .collect(Collectors.toMap(each -> each.partition(), each -> each.leaderId.orElse(-1)));
  }

  /** Its library may have earlier batches in flight to the silent node. */
  static Probe pipelining() {
    return new Probe(CLIENT_ID, plainBatch());
  }

  /** Its library has one batch of a partition in flight. */
  static Probe plain() {
    return new Probe(CLIENT_ID + " (github.com/segmentio/kafka-go)", plainBatch());
  }

  static Probe idempotent(Node toAsk) throws IOException {
    return new Probe(CLIENT_ID, idempotentBatch(toAsk));
  }

  private static MemoryRecords plainBatch() {
    return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[100]));
  }

  /** The first batch of a new idempotent producer. */
  private static MemoryRecords idempotentBatch(Node toAsk) throws IOException {
    var init = new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(1);
    var producer =
        ((InitProducerIdResponse)
                send(toAsk, new InitProducerIdRequest.Builder(init).build((short) 4)))
            .data();
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        producer.producerId(),
        producer.producerEpoch(),
        0,
        new SimpleRecord(new byte[100]));
  }

  /**
   * Returns once each of the partitions has taken a write on a node other than the silent one. They
   * are tried side by side, since a plain batch is first held for its producer's earlier ones.
   */
  void writeAround(Node silent, Set<Integer> partitions, Node toAsk, Probe probe)
      throws IOException, InterruptedException, ExecutionException {
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    Map<Integer, Integer> waiting = new HashMap<>();
    partitions.forEach(partition -> waiting.put(partition, silent.id()));
    try (ExecutorService writers = Executors.newCachedThreadPool()) {
      while (!waiting.isEmpty()) {
        if (System.nanoTime() > endNanos) {
          throw new Broken("these partitions, with their leaders, take no writes: " + waiting);
        }
        Thread.sleep(10);
        Map<Integer, Future<Boolean>> writes = new HashMap<>();
        leaders(toAsk)
            .forEach(
                (partition, leader) -> {
                  if (waiting.replace(partition, leader) != null
                      && leader > 0
                      && leader != silent.id()) {
                    writes.put(
                        partition,
                        writers.submit(() -> write(realm.node(leader), partition, probe)));
                  }
                });
        for (var write : writes.entrySet()) {
          if (write.getValue().get()) {
            waiting.remove(write.getKey());
          }
        }
      }
    }
  }

  static boolean write(Node leader, int partition, Probe probe) throws IOException {
    var data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(TIMEOUT_MS);
    data.topicData()
        .add(
            new TopicProduceData()
                .setName(TOPIC)
                .setPartitionData(
                    List.of(
                        new PartitionProduceData().setIndex(partition).setRecords(probe.batch()))));
    AbstractResponse response = send(leader, probe.clientId(), new ProduceRequest(data, VERSION));
    return response.errorCounts().keySet().equals(Set.of(Errors.NONE));
  }

  private static AbstractResponse send(Node node, AbstractRequest request) throws IOException {
    return send(node, CLIENT_ID, request);
  }

  private static AbstractResponse send(Node node, String clientId, AbstractRequest request)
      throws IOException {
    var header = new RequestHeader(request.apiKey(), request.version(), clientId, 1);
    byte[] bytes = Utils.toArray(request.serializeWithHeader(header));
    try (var socket = new Socket(Utils.getHost(node.kafka()), Utils.getPort(node.kafka()))) {
      socket.setSoTimeout(TIMEOUT_MS);
      socket.setTcpNoDelay(true);
      var out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(bytes.length);
      out.write(bytes);
      var in = new DataInputStream(socket.getInputStream());
      return AbstractResponse.parseResponse(ByteBuffer.wrap(in.readNBytes(in.readInt())), header);
    }
  }
}
