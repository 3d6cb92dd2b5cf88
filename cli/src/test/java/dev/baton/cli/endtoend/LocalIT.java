package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.local.NodeListing;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LocalIT {
  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void managesRunningFrozenAndEmptiedNodes() throws Exception {
    realm.up("main", 3, "--own-addresses");
    List<NodeListing> nodes = realm.nodes();
    Program.await(
        "one node is listed as the controller",
        () -> realm.nodes().stream().filter(NodeListing::controller).count() == 1);

    realm.up("main", 3, "--own-addresses");
    assertThat(pids()).isEqualTo(nodes.stream().map(NodeListing::pid).toList());

    assertThat(Files.readString(Path.of("/proc/" + pids().getFirst() + "/cmdline")))
        .doesNotContain(Path.of(System.getProperty("baton.home"), "bench").toString());

    realm.local("stop", 1002);
    assertThat(realm.node(1002).pid()).isNull();
    Program.run("rm", "-r", realm.node(1002).data());
    realm.local("start", 1002);
    realm.awaitHealthy();

    realm.signal(1003, "STOP");
    assertThat(pids()).doesNotContainNull();
    assertThat(realm.status().node()).isNotEqualTo(1003);

    realm.local("down");
    assertThat(pids()).containsOnlyNulls();
  }

  @Test
  void saysWhyANodeCannotStart() throws Exception {
    realm.up("solo", 1);
    realm.local("down");
    int port = URI.create("kafka://" + realm.node(1001).kafka()).getPort();

    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.1"));
        Program start = Program.start(Program.BATON, "local", "start", realm.dir(), 1001)) {
      assertThat(start.awaitExit()).isEqualTo(1);
      assertThat(start.err()).hasLineCount(1).contains("node 1001 stopped", ":" + port);
    }
  }

  @Test
  void anAdminAddressNeedsTheRightSecret() throws Exception {
    realm.up("solo", 1);
    Path link = Files.createSymbolicLink(realm.dir().resolve("baton"), Program.BATON);
    Path wrong = Files.writeString(realm.dir().resolve("wrong"), "0".repeat(64));
    Map<String, String> right = Map.of("BATON_SECRET_FILE", realm.dir() + "/secret");
    String admin = realm.node(1001).admin();

    try (Program accepted = new Program(right, link, "status", "--admin", admin);
        Program refused = Program.start(link, "status", "--admin", admin, "--secret-file", wrong)) {
      assertThat(accepted.awaitSuccess()).contains("Cluster solo");
      assertThat(refused.awaitExit()).isEqualTo(1);
      assertThat(refused.err()).contains("secret");
    }
  }

  private List<Long> pids() throws Exception {
    return realm.nodes().stream().map(NodeListing::pid).toList();
  }
}
