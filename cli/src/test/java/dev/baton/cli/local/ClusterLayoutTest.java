package dev.baton.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.server.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterLayoutTest {
  private static final int BASE_PORT = 31_000;
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  private RealmFolder realm;

  @BeforeEach
  void createRealm(@TempDir Path dir) throws IOException {
    realm = new RealmFolder(Files.createDirectory(dir.resolve("a \\: b = #c")));
    realm.createSecretIfMissing();
  }

  @Test
  void writesConfigsThatNodesAccept() throws Exception {
    List<LocalNode> old = create("old", 3, null, false);
    List<LocalNode> next = create("new", 5, "old", false);

    List<NodeConfig> configs = configs(next);
    assertThat(configs).map(NodeConfig::nodeId).containsExactly(2001, 2002, 2003, 2004, 2005);
    assertThat(configs)
        .map(NodeConfig::zone)
        .containsExactly("zone-1", "zone-2", "zone-3", "zone-1", "zone-2");
    assertThat(configs).map(NodeConfig::host).doesNotHaveDuplicates();
    NodeConfig last = configs.getLast();
    assertThat(last.dataDir()).isEqualTo(realm.path().resolve("new/2005/data"));
    assertThat(last.seeds()).map(Object::toString).isEqualTo(peers(next.subList(0, 3)));
    assertThat(last.link()).map(Object::toString).isEqualTo(peers(old));
  }

  @Test
  void neverReusesAPortOfTheRealm() throws IOException {
    create("old", 3, null, false);
    create("new", 120, "old", false);
    assertThat(realm.nodes().stream().flatMap(n -> Stream.of(n.kafka(), n.peer(), n.admin())))
        .hasSize(3 * 123)
        .doesNotHaveDuplicates();
  }

  @Test
  void ownAddressesAreListenedOnAndConnectedFrom() throws Exception {
    List<NodeConfig> configs = configs(create("old", 3, null, true));
    assertThat(configs).map(NodeConfig::peerConnectFrom).doesNotHaveDuplicates();
    for (NodeConfig config : configs) {
      assertThat(config.peerConnectFrom()).contains(config.peer().listen().getAddress());
      assertThat(config.kafka().listen().getAddress().isLoopbackAddress()).isTrue();
    }
  }

  @Test
  void repeatingChangesNothingAndADifferentClusterIsRefused() throws IOException {
    List<LocalNode> first = create("old", 3, null, false);
    String secret = Files.readString(realm.secretFile());

    realm.createSecretIfMissing();
    assertThat(realm.secretFile()).hasContent(secret);
    assertThat(create("old", 3, null, false)).isEqualTo(first);
    assertThatThrownBy(() -> create("old", 4, null, false)).hasMessageContaining("--nodes 3");
  }

  @Test
  void commandsReadAnEditedConfigAsItsNodeDoes() throws Exception {
    List<LocalNode> nodes = create("old", 1, null, false);
    Path file = nodes.getFirst().folder().resolve(LocalNode.CONFIG);

    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("cluster=", "Cluster = "));

    assertThat(configs(nodes)).map(NodeConfig::cluster).containsExactly("old");
    assertThat(realm.nodes()).isEqualTo(nodes);
  }

  @ParameterizedTest
  @CsvSource({"cluster=old, cluster=Old, old", "node.id=1002, node.id=\"1002\", 1002"})
  void aConfigThatDisagreesWithItsFolderIsNamed(String right, String wrong, String folder)
      throws IOException {
    Path file = create("old", 3, null, false).get(1).folder().resolve(LocalNode.CONFIG);

    Files.writeString(file, Files.readString(file).replace(right, wrong));

    assertThatThrownBy(() -> realm.cluster("old"))
        .hasMessage("%s has %s, but lies in a folder named %s", file, wrong, folder);
  }

  @Test
  void onlyItsOwnerCanReadTheSecret() throws IOException {
    assertThat(Files.getPosixFilePermissions(realm.secretFile()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void skipsPortsThatAreClaimedOrInUse() throws IOException {
    try (Ports ours = new Ports();
        ServerSocket admin = new ServerSocket()) {
      int port;
      try (Ports others = new Ports()) {
        port = others.claim(LOOPBACK, BASE_PORT);
        assertThat(ours.claim(LOOPBACK, port)).isGreaterThan(port);
        admin.bind(new InetSocketAddress(LOOPBACK, port + LocalNode.ADMIN_OFFSET));
      }
      assertThat(ours.claim(LOOPBACK, port)).isGreaterThan(port);
    }
  }

  private List<LocalNode> create(String name, int nodes, String link, boolean ownAddresses)
      throws IOException {
    var spec =
        new ClusterSpec(
            name,
            nodes,
            "packs",
            link,
            3,
            ownAddresses,
            BASE_PORT,
            JvmOptions.sharing(nodes, /* heapBytes= */ null));
    try (Ports ports = new Ports()) {
      return new ClusterLayout(realm, spec).createIfMissing(ports);
    }
  }

  private static List<NodeConfig> configs(List<LocalNode> nodes) throws Exception {
    List<NodeConfig> configs = new ArrayList<>();
    for (LocalNode node : nodes) {
      configs.add(NodeConfig.load(node.folder().resolve(LocalNode.CONFIG)));
    }
    return configs;
  }

  private static List<String> peers(List<LocalNode> nodes) {
    return nodes.stream().map(LocalNode::peer).toList();
  }
}
