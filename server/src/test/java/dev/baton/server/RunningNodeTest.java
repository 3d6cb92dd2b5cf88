package dev.baton.server;

import static dev.baton.server.Loopback.SECRET;
import static dev.baton.server.Loopback.address;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A whole node, on a real folder and real ports. */
@Timeout(60)
class RunningNodeTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @TempDir Path dir;
  private int kafkaPort;
  private int peerPort;
  private int adminPort;

  @BeforeEach
  void findPorts() throws IOException {
    try (var kafka = Loopback.listen();
        var peer = Loopback.listen();
        var admin = Loopback.listen()) {
      kafkaPort = kafka.getLocalPort();
      peerPort = peer.getLocalPort();
      adminPort = admin.getLocalPort();
    }
  }

  @AfterEach
  void nothingWasFatal() {
    assertThat(failures).isEmpty();
  }

  @Test
  void aTakenKafkaPortShowsBeforeTheFolderIsTouched() throws IOException {
    try (var taken = Loopback.listen()) {
      kafkaPort = taken.getLocalPort();

      assertThatThrownBy(this::start)
          .isInstanceOf(StartupException.class)
          .hasMessageStartingWith("cannot bind kafka.listen to " + address(kafkaPort));
    }
    assertThat(dir.resolve("data")).doesNotExist();
  }

  private RunningNode start() throws IOException {
    Files.writeString(dir.resolve("secret"), SECRET);
    String settings =
        """
        node.id=1
        cluster=solo
        data.dir=data
        secret.file=secret
        client.threads=0
        kafka.listen=%s
        peer.listen=%s
        admin.listen=%s
        """
            .formatted(address(kafkaPort), address(peerPort), address(adminPort));
    Path file = Files.writeString(dir.resolve("node.properties"), settings);
    return RunningNode.start(NodeConfig.load(file), failures::add);
  }
}
