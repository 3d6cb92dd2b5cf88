package dev.baton.server;

import static dev.baton.server.Loopback.SECRET;
import static dev.baton.server.Loopback.address;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A whole node whose config links it to another. */
@Timeout(60)
class LinkedNodeTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<Socket> ports = new ArrayList<>();

  @TempDir Path dir;

  @AfterEach
  void nothingWasFatal() {
    CloseHelper.closeAll(ports);
    assertThat(failures).isEmpty();
  }

  @Test
  void aNodeDoesNotJoinTheClusterThatItLinksToUnderTheSameName() throws Exception {
    String peer = freeAddress();
    String admin = freeAddress();
    try (var _ = start(1, peer, admin, "")) {
      client(admin).init();
      String linkedAdmin = freeAddress();

      try (var _ = start(2, freeAddress(), linkedAdmin, "link=" + peer)) {
        assertThat(outcomeOfInit(linkedAdmin)).contains("whose cluster is named main too");
        assertThat(client(linkedAdmin).status().stage()).isEqualTo("starting");
      }
    }
  }

  private static String outcomeOfInit(String admin) throws InterruptedException {
    while (true) {
      try {
        client(admin).init();
        return "done";
      } catch (AdminException failure) {
        if (failure.kind() == AdminException.Kind.REFUSED) {
          return String.valueOf(failure.getMessage());
        }
        Thread.sleep(50);
      }
    }
  }

  private static AdminClient client(String admin) {
    return new AdminClient(List.of(admin), SECRET, Duration.ofSeconds(Loopback.PATIENCE_SECONDS));
  }

  private RunningNode start(int id, String peer, String admin, String more) throws IOException {
    Files.writeString(dir.resolve("secret"), SECRET);
    String settings =
        """
        node.id=%d
        cluster=main
        data.dir=data-%d
        secret.file=secret
        client.threads=0
        kafka.listen=%s
        peer.listen=%s
        admin.listen=%s
        %s
        """
            .formatted(id, id, freeAddress(), peer, admin, more);
    Path file = Files.writeString(dir.resolve(id + ".properties"), settings);
    return RunningNode.start(NodeConfig.load(file), failures::add);
  }

  private String freeAddress() throws IOException {
    ports.add(Loopback.deadPort());
    return address(ports.getLast().getLocalPort());
  }
}
