package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.local.NodeListing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Extreme strings and numbers in every API and version halt no node, stall no request and flood no
 * log. They are pipelined to any node, so some are served there and some forwarded. What they have
 * stored then meets other coordinators, a start and the sweep of groups. {@code -Dseed} and {@code
 * -Drounds} look further.
 */
class ExtremeRequestsIT {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int ROUNDS = Integer.getInteger("rounds", 20);
  private static final int CLIENTS = 8;
  private static final int PIPELINED = 16;

  /** These may wait for as long as they ask to, so they come last. */
  private static final Set<ApiKeys> PATIENT =
      Set.of(ApiKeys.FETCH, ApiKeys.JOIN_GROUP, ApiKeys.SYNC_GROUP);

  @RegisterExtension final TestRealm realm = new TestRealm();
  private final Set<ApiKeys> answered = ConcurrentHashMap.newKeySet();
  private String password;
  private List<ApiVersion> apis;

  @Test
  void nothingHaltsStallsOrFloodsTheLog() throws Exception {
    realm.up("main", 3, "--heap", "256m");
    realm.kill(1001, 1002, 1003);
    password = Logins.require(realm);
    Map<String, Object> settings = Logins.settings(realm, Logins.SUPER_USER, password);
    Uuid topicId;
    try (Admin admin = Admin.create(settings);
        var client = new RawClient(realm.node(1001).kafka(), password)) {
      var topics =
          List.of(
              new NewTopic(ExtremeRequests.TOPIC, 3, (short) 3),
              new NewTopic("calm", 1, (short) 3));
      var created = admin.createTopics(topics);
      created.all().get();
      topicId = created.topicId(ExtremeRequests.TOPIC).get();
      apis = client.apis();
    }

    sendFromAllClients(SEED, topicId);
    realm.assertUnharmed();
    realm.kill(1001);
    sendFromAllClients(-SEED, topicId);
    realm.local("start", 1001);
    realm.awaitHealthy();

    assertThat(answered).hasSameSizeAs(apis);
    var text = new StringSerializer();
    try (Admin admin = Admin.create(settings);
        var producer = new KafkaProducer<>(settings, text, text)) {
      List<String> groups =
          admin.listGroups().all().get().stream().map(GroupListing::groupId).toList();
      assertThat(groups).isNotEmpty();
      try (var client = new RawClient(realm.node(1001).kafka(), password)) {
        client.call(RawClient.Request.of(new DescribeGroupsRequestData().setGroups(groups), 5));
      }
      sweep(admin);
      try (var client = new RawClient(realm.node(1001).kafka(), password)) {
        client.call(RawClient.Request.of(new DeleteGroupsRequestData().setGroupsNames(groups), 2));
      }
      assertThat(producer.send(new ProducerRecord<>("calm", "still here")).get().offset()).isZero();
    }
    assertThat(realm.baton("verify")).contains("partitions are intact");
    realm.assertUnharmed();
    realm.kill(1001, 1002, 1003);
  }

  /** A group that is emptied once all shards are up shows that their sweeps have run. */
  private void sweep(Admin admin) throws Exception {
    realm.assertUnharmed();
    realm.kill(1001, 1002, 1003);
    for (NodeListing node : realm.nodes()) {
      Path options = Path.of(node.data()).resolveSibling("jvm.options");
      Files.writeString(options, "-Dbaton.sweepMs=500\n", StandardOpenOption.APPEND);
    }
    realm.local("start", 1001, 1002, 1003);
    realm.awaitHealthy();
    var offsets = Map.of(new TopicPartition("calm", 0), new OffsetAndMetadata(0));
    admin.alterConsumerGroupOffsets("emptied", offsets).all().get();
    admin.deleteConsumerGroupOffsets("emptied", offsets.keySet()).all().get();
    Program.await(
        "the sweep",
        () ->
            admin.listGroups().all().get().stream()
                .noneMatch(it -> it.groupId().equals("emptied")));
  }

  private void sendFromAllClients(long seed, Uuid topicId) throws Exception {
    List<String> nodes =
        realm.nodes().stream().filter(it -> it.pid() != null).map(NodeListing::kafka).toList();
    List<Callable<Void>> clients =
        IntStream.range(0, CLIENTS)
            .mapToObj(i -> new ExtremeRequests(seed * CLIENTS + i, topicId))
            .<Callable<Void>>map(
                requests ->
                    () -> {
                      for (int round = 0; round < ROUNDS; round++) {
                        pipeline(requests, requests.any(nodes));
                      }
                      return null;
                    })
            .toList();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> client : threads.invokeAll(clients)) {
        client.get();
      }
    }
  }

  private void pipeline(ExtremeRequests requests, String node) {
    var sent = new ArrayList<RawClient.Request>();
    while (sent.size() < PIPELINED) {
      ApiVersion api = requests.any(apis);
      ApiKeys key = ApiKeys.forId(api.apiKey());
      if (PATIENT.contains(key) == (sent.size() == PIPELINED - 1)) {
        short oldest = (short) Math.max(api.minVersion(), key.oldestVersion());
        sent.add(requests.make(key, requests.between(oldest, api.maxVersion())));
      }
    }
    String clientId = requests.clientId();
    try (var client = new RawClient(node, password)) {
      for (RawClient.Request request : sent) {
        client.send(request, clientId);
      }
      for (RawClient.Request request : sent) {
        requests.learnFrom(
            PATIENT.contains(request.key())
                ? client.receiveWithin(Duration.ofMillis(300))
                : client.receive());
        answered.add(request.key());
      }
    } catch (IOException closedOrWaiting) {
      // A node may close a connection for what it was sent, and its log shows whether it was right.
    }
  }
}
