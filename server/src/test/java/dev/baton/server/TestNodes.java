package dev.baton.server;

import static dev.baton.server.Loopback.SECRET;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.security.Authority;
import dev.baton.server.security.TestFiles;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.CloseHelper;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;

/** Whole nodes in this process, each a cluster of its own, with a certificate for loopback. */
final class TestNodes implements AutoCloseable {
  static final String TOPIC = "orders";

  private final Path dir;
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<AutoCloseable> opened = new ArrayList<>();

  TestNodes(Path dir) throws Exception {
    this.dir = dir;
    Authority authority = Authority.create("nodes");
    TestFiles.write(dir, TestFiles.issue(authority, "127.0.0.1"), authority);
    Files.writeString(dir.resolve("secret"), SECRET);
  }

  String freeAddress() throws IOException {
    Socket port = Loopback.deadPort();
    opened.add(port);
    return Loopback.address(port.getLocalPort());
  }

  /** Returns once it serves. */
  AdminClient start(int id, String cluster, String peer, String more) throws Exception {
    String admin = freeAddress();
    String settings =
        """
        node.id=%d
        cluster=%s
        data.dir=data-%1$d
        secret.file=secret
        client.threads=0
        peer.listen=%s
        admin.listen=%s
        tls.cert.file=node.pem
        tls.key.file=node.key
        tls.ca.file=ca.pem
        tls.ports=none
        """
            .formatted(id, cluster, peer, admin);
    Path file = Files.writeString(dir.resolve(id + ".properties"), settings + more);
    RunningNode node = RunningNode.start(NodeConfig.load(file), failures::add);
    opened.add(node);
    Thread.ofPlatform().daemon().start(() -> serve(node));
    var client =
        new AdminClient(List.of(admin), SECRET, Duration.ofSeconds(Loopback.PATIENCE_SECONDS));
    insist(client::init);
    await(() -> client.status().stage().equals("serving"));
    return client;
  }

  /** The settings of a Java client that trusts the nodes. */
  Map<String, Object> client(String address, String protocol) {
    var settings = new HashMap<String, Object>();
    settings.put("bootstrap.servers", address);
    settings.put("security.protocol", protocol);
    settings.put("ssl.truststore.type", "PEM");
    settings.put("ssl.truststore.location", dir.resolve("ca.pem").toString());
    return settings;
  }

  static KafkaProducer<String, String> producer(Map<String, Object> settings) {
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  /** Gives the record's offset. */
  static long write(KafkaProducer<String, String> producer) throws Exception {
    return producer.send(new ProducerRecord<>(TOPIC, "value")).get().offset();
  }

  static AclBinding mayWrite(String user) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, TOPIC, PatternType.LITERAL),
        new AccessControlEntry("User:" + user, "*", AclOperation.WRITE, AclPermissionType.ALLOW));
  }

  interface Order {
    void give() throws AdminException;
  }

  static void insist(Order order) throws Exception {
    await(
        () -> {
          try {
            order.give();
            return true;
          } catch (AdminException e) {
            if (e.kind() == AdminException.Kind.REFUSED) {
              throw e;
            }
            return false;
          }
        });
  }

  /** The test's own timeout ends a wait in vain. */
  static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  @Override
  public void close() {
    CloseHelper.closeAll(opened);
    assertThat(failures).isEmpty();
  }

  private void serve(RunningNode node) {
    try {
      node.serve();
    } catch (StartupException e) {
      failures.add(e);
    }
  }
}
