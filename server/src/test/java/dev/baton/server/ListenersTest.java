package dev.baton.server;

import static dev.baton.server.TestNodes.TOPIC;
import static dev.baton.server.TestNodes.await;
import static dev.baton.server.TestNodes.insist;
import static dev.baton.server.TestNodes.producer;
import static dev.baton.server.TestNodes.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.api.ClientStatus;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.Operator.Risk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two clusters that share the listener "secure". Only the old one has two more, without logins. */
@Timeout(180)
class ListenersTest {
  private static final String SECURE =
      """
      listener.secure.protocol=SASL_SSL
      listener.secure.sasl=PLAIN
      listener.secure.listen=%s
      """;

  @AutoClose private TestNodes nodes;
  private String open;
  private String guests;
  private String oldSecure;
  private String newSecure;
  private AdminClient operator;

  @BeforeEach
  void create(@TempDir Path dir) throws Exception {
    nodes = new TestNodes(dir);
  }

  @Test
  void theFirstUserIsRefusedWhileThatWouldCloseTheClientsOfAnotherNode() throws Exception {
    String peer = nodes.freeAddress();
    nodes.start(1, "old", peer, "kafka.listen=" + nodes.freeAddress());
    String secure = SECURE.formatted(nodes.freeAddress());
    operator = nodes.start(2, "new", nodes.freeAddress(), secure + "link=" + peer);

    assertThatThrownBy(() -> insist(() -> operator.setUser("ann", "pass", true)))
        .hasMessageContaining("on every node first");
  }

  private void start() throws Exception {
    open = nodes.freeAddress();
    guests = nodes.freeAddress();
    oldSecure = nodes.freeAddress();
    newSecure = nodes.freeAddress();
    String peer = nodes.freeAddress();
    String others =
        """
        kafka.listen=%s
        kafka.anonymous=unrestricted
        listener.guests.listen=%s
        listener.guests.protocol=SSL
        listener.guests.anonymous=acls
        """
            .formatted(open, guests);
    nodes.start(1, "old", peer, SECURE.formatted(oldSecure) + others);
    operator =
        nodes.start(2, "new", nodes.freeAddress(), SECURE.formatted(newSecure) + "link=" + peer);
    insist(() -> operator.setUser("ann", "pass", true));
    try (var admin = Admin.create(ann(oldSecure))) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get();
    }
  }

  @Test
  void clientsWithoutALoginHaveTheRightsThatTheirListenerNames() throws Exception {
    start();
    var acl = List.of(TestNodes.mayWrite("ANONYMOUS"));
    try (var ann = Admin.create(ann(oldSecure));
        var anyone = Admin.create(nodes.client(open, "PLAINTEXT"));
        var guest = Admin.create(nodes.client(guests, "SSL"))) {
      assertThat(anyone.listTopics().names().get()).containsExactly(TOPIC);
      assertThatThrownBy(() -> anyone.createAcls(acl).all().get())
          .hasCauseInstanceOf(SecurityDisabledException.class);
      assertThat(guest.listTopics().names().get()).isEmpty();

      ann.createAcls(acl).all().get();
      assertThat(guest.describeTopics(List.of(TOPIC)).allTopicNames().get()).hasSize(1);
      assertThatThrownBy(() -> guest.deleteTopics(List.of(TOPIC)).all().get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void aMoveKeepsEachClientOnItsListenerAndNamesThoseThatTheTargetCannotTake() throws Exception {
    start();
    Map<String, Object> legacy = nodes.client(open, "PLAINTEXT");
    legacy.put("client.id", "legacy");
    long last;
    try (var secure = producer(ann(oldSecure));
        var plain = producer(legacy);
        var secureReader = consumer(ann(oldSecure), "secure");
        var plainReader = consumer(legacy, "plain");
        var ann = Admin.create(ann(oldSecure));
        var anyone = Admin.create(legacy)) {
      assertThat(write(plain)).isZero();
      assertThat(write(secure)).isOne();
      assertThat(ann.describeCluster().nodes().get())
          .map(ListenersTest::address)
          .containsExactlyInAnyOrder(oldSecure, newSecure);
      assertThat(anyone.describeCluster().nodes().get())
          .map(ListenersTest::address)
          .containsOnly(open);

      assertThatThrownBy(() -> insist(() -> operator.startMove(move())))
          .hasMessageContainingAll("1 client", "\"legacy\"", "listener missing");
      insist(() -> operator.startMove(move(Risk.CLIENTS)));
      await(() -> operator.partitions().stream().filter(it -> it.leader() == 1).count() <= 1);

      write(secure);
      last = write(plain);
      assertReads(secureReader, last);
      assertReads(plainReader, last);
      var group = ann.describeConsumerGroups(List.of("secure")).all().get().get("secure");
      assertThat(address(group.coordinator())).isEqualTo(newSecure);
      assertThat(anyone.listGroups().all().get())
          .map(GroupListing::groupId)
          .contains("secure", "plain");
      assertThatThrownBy(() -> operator.retire("old", List.of()))
          .hasMessageContaining("\"legacy\"");
    }

    insist(() -> operator.retire("old", List.of()));
    await(() -> isSignposted(oldSecure));
    try (var late = producer(ann(oldSecure))) {
      assertThat(write(late)).isEqualTo(last + 1);
    }
  }

  private boolean isSignposted(String address) throws Exception {
    try (var admin = Admin.create(ann(address))) {
      admin.describeCluster().nodes().get();
      var signposted = new ClientStatus.Query("", false, "", 0);
      return operator.clients(signposted).clients().stream()
          .anyMatch(
              it -> it.listener().equals("secure") && it.risks().toString().contains("signpost"));
    }
  }

  private static MoveRequest move(Risk... accepted) {
    return new MoveRequest(
        "old", "new", List.of(), List.of(), 0, 0, 0, false, false, List.of(accepted), 0);
  }

  private static void assertReads(KafkaConsumer<String, String> consumer, long last)
      throws Exception {
    var offsets = new ArrayList<Long>();
    await(
        () -> {
          consumer.poll(Duration.ofMillis(100)).forEach(record -> offsets.add(record.offset()));
          return offsets.contains(last);
        });
    assertThat(offsets).isEqualTo(LongStream.rangeClosed(0, last).boxed().toList());
    consumer.commitSync();
  }

  private static KafkaConsumer<String, String> consumer(
      Map<String, Object> settings, String group) {
    settings.putAll(
        Map.of("group.id", group, "group.protocol", "consumer", "auto.offset.reset", "earliest"));
    var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(List.of(TOPIC));
    return consumer;
  }

  private Map<String, Object> ann(String address) {
    Map<String, Object> settings = nodes.client(address, "SASL_SSL");
    settings.put("sasl.mechanism", "PLAIN");
    settings.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=ann password=pass;");
    return settings;
  }

  private static String address(Node node) {
    return node.host() + ":" + node.port();
  }
}
