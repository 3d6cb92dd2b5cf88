package dev.baton.server;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.server.net.Address;
import dev.baton.server.net.Secret;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static final String MINIMAL = "node.id=7\ncluster=old\ndata.dir=data\nsecret.file=key\n";

  @TempDir Path dir;

  @Test
  void defaultsAreOneNodeOnLoopback() throws IOException {
    var config = load(MINIMAL);

    assertThat(config.kafka().listen()).isEqualTo(Loopback.at(9092));
    assertThat(config.peer().advertise()).hasToString("127.0.0.1:9192");
    assertThat(config.admin().advertise()).hasToString("127.0.0.1:9292");
    assertThat(config.seeds()).containsExactly(config.peer().advertise());
    assertThat(config.link()).isEmpty();
    assertThat(config.store()).isEqualTo("segments");
    assertThat(config.dataDir()).isEqualTo(dir.resolve("data"));
    assertThat(config.clientThreads()).isBetween(0, 4);
    assertThat(config.checkpointBytes()).isEqualTo(128 << 20);
  }

  @Test
  void readsEverySetting() throws IOException {
    var config =
        load(
            """
            node.id=7
            cluster=Old
            zone=eu-1a
            host=rack4.box2
            data.dir=/var/my data
            secret.file=../key
            store=packs
            kafka.listen=0.0.0.0:1
            kafka.advertise=Kafka_7.example:11
            kafka.allow.unauthenticated=true
            allow.unencrypted=true
            peer.listen=[::1]:2
            peer.connect.from=127.0.0.9
            admin.listen=127.0.0.2:3
            seeds=a:1, b:2,
            link=c:3
            client.threads=0
            checkpoint.bytes=1000000
            """);

    assertThat(config.nodeId()).isEqualTo(7);
    assertThat(config.cluster()).isEqualTo("Old");
    assertThat(config.zone()).isEqualTo("eu-1a");
    assertThat(config.host()).isEqualTo("rack4.box2");
    assertThat(config.dataDir()).hasToString("/var/my data");
    assertThat(config.secretFile()).isEqualTo(dir.resolveSibling("key"));
    assertThat(config.store()).isEqualTo("packs");
    assertThat(config.kafka().listen().getAddress().isAnyLocalAddress()).isTrue();
    assertThat(config.kafka().advertise()).hasToString("kafka_7.example:11");
    assertThat(config.peer().advertise()).hasToString("[::1]:2");
    assertThat(config.peerConnectFrom()).contains(InetAddress.ofLiteral("127.0.0.9"));
    assertThat(config.admin().advertise()).hasToString("127.0.0.2:3");
    assertThat(config.seeds()).containsExactly(new Address("a", 1), new Address("b", 2));
    assertThat(config.link()).containsExactly(new Address("c", 3));
    assertThat(config.clientThreads()).isZero();
    assertThat(config.checkpointBytes()).isEqualTo(1_000_000);
  }

  @Test
  void readsAFileAsAnEditorLeavesIt() throws IOException {
    String untidy =
        "\uFEFFNode.ID = 7  \r\n\r\n# Ours\r\n  CLUSTER: old\t\r\ndata.dir=data \r\n"
            + "secret.file=key\r\nlink=\r\nStore=PACKS";

    assertThat(load(untidy)).isEqualTo(load(MINIMAL + "store=packs"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          kafka.lisen=127.0.0.1:1        | unknown setting 'kafka.lisen'
          Node.Id=7                      | node.id is set twice
          store=tape                     | store: 'tape' is neither segments nor packs
          client.threads=-1              | client.threads: '-1' is not a whole number from 0 to
          checkpoint.bytes=128MB         | checkpoint.bytes: '128MB' is not a whole number
          peer.listen=9192               | peer.listen: '9192' is not HOST:PORT
          peer.listen=127.0.0.1:65536    | peer.listen: '127.0.0.1:65536' is not HOST:PORT
          peer.listen=127.0.0.1:9092     | must all differ
          peer.listen=0.0.0.0:1          | peer.listen is a wildcard, so peer.advertise must be set
          admin.advertise=[::]:1         | admin.advertise: '[::]:1' is a wildcard
          seeds=a:1;b:2                  | seeds: 'a:1;b:2' is not HOST:PORT
          link=127.0.0.1:9192            | link: 127.0.0.1:9192 is in this node's own cluster
          kafka.listen=192.0.2.1:1       | set kafka.allow.unauthenticated=true
          kafka.allow.unauthenticated=ja | 'ja' is neither true nor false
          peer.listen=192.0.2.1:1        | peer.listen is beyond loopback, and has no TLS
          admin.listen=192.0.2.1:1       | or to accept that, allow.unencrypted=true
          kafka.sasl=GSSAPI              | kafka.sasl: 'GSSAPI' is not a list of SCRAM-SHA-256
          kafka.sasl.lease.ms=5000       | kafka.sasl is not set
          kafka.sasl.lease.ms=1          | kafka.sasl.lease.ms: '1' is not a whole number from 3000
          tls.ports=peer                 | tls.cert.file is not set
          tls.cert.file=node.pem         | tls.key.file is not set
          zone=a # the first             | zone: a value takes no quotes and no comment
          zone="a"                       | zone: a value takes no quotes and no comment
          zone=a\\nb                     | zone: 'a?b' is not a name
          """)
  void namesTheMistake(String line, String message) {
    assertThatThrownBy(() -> load(MINIMAL + line))
        .isInstanceOf(StartupException.class)
        .hasMessageStartingWith(dir.resolve("node.properties") + ": ")
        .hasMessageContaining(message)
        .hasMessageNotContaining("\n");
  }

  @Test
  void namesWhatIsMissing() {
    assertThatThrownBy(() -> load(MINIMAL.replace("cluster=old", "")))
        .hasMessageEndingWith("cluster is not set");
    assertThatThrownBy(() -> NodeConfig.load(dir.resolve("absent")))
        .hasMessageEndingWith("absent does not exist");
    assertThatThrownBy(() -> load(MINIMAL).readSecret())
        .hasMessage("secret.file: " + dir.resolve("key") + " does not exist");
  }

  @Test
  void refusesAnotherEncoding() throws IOException {
    Path file = Files.writeString(dir.resolve("wide"), MINIMAL, UTF_16);

    assertThatThrownBy(() -> NodeConfig.load(file)).hasMessageEndingWith("not UTF-8 text");
  }

  @Test
  void readsTheSecretAndNeverShowsIt() throws IOException {
    Files.writeString(dir.resolve("key"), "\uFEFF0123456789abcdef\r\n");
    var secret = new Secret(load(MINIMAL).readSecret());
    assertThat(secret.matches("0123456789abcdef")).isTrue();
    assertThat(secret.matches("0123456789abcde")).isFalse();
    assertThat(secret.toString()).doesNotContain("0123");

    Files.writeString(dir.resolve("key"), "hunter2");
    assertThatThrownBy(() -> load(MINIMAL).readSecret())
        .hasMessageContaining("16 to 1024")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void theManualListsEverySetting() throws IOException {
    String manual = Files.readString(Path.of("../docs/reference.md"));

    assertThat(NodeConfig.KEYS)
        .allSatisfy(
            key ->
                assertThat(manual)
                    .containsAnyOf(
                        "`" + key + "`",
                        "`" + key.replaceFirst("^(kafka|listener.NAME)\\.", "") + "`"));
  }

  private NodeConfig load(String text) throws IOException {
    return NodeConfig.load(Files.writeString(dir.resolve("node.properties"), text));
  }
}
