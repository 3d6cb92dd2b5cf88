package dev.baton.cli.local;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.files.SmallFiles;
import dev.baton.server.net.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Adds nodes to a local cluster, and puts away those that have been decommissioned. */
public record Resizing(LocalRealm realm) {
  private static final Pattern ZONE = Pattern.compile("\\w[\\w.-]{0,62}");

  /** Brings the cluster up to a size, and waits until all its nodes serve. */
  public List<LocalNode> grow(String cluster, int size, @Nullable String zone, Deadline deadline)
      throws IOException, InterruptedException {
    if (zone != null && !ZONE.matcher(zone).matches()) {
      throw new Failure("a zone's name is 1 to 63 letters, digits, '.', '-' and '_'");
    }
    try (Ports ports = new Ports()) {
      List<LocalNode> nodes = createMissing(cluster, size, zone, ports);
      realm.start(nodes, deadline);
      return nodes;
    }
  }

  /** Stops the nodes and hides their folders, which stay so that no id is used twice. */
  public void remove(List<Integer> ids) throws IOException, InterruptedException {
    List<LocalNode> nodes =
        realm.folder().nodes().stream().filter(node -> ids.contains(node.id())).toList();
    realm.stop(nodes);
    for (LocalNode node : nodes) {
      Files.move(node.folder(), removedFolder(node, node.id()));
    }
  }

  List<LocalNode> createMissing(String cluster, int size, @Nullable String zone, Ports ports)
      throws IOException {
    RealmFolder folder = realm.folder();
    try (var _ = folder.lock()) {
      int present = folder.cluster(cluster).size();
      if (size < present || size > ClusterSpec.MAX_NODES) {
        throw new Failure(
            "--nodes must be from the %d that cluster %s has now to %d"
                .formatted(present, cluster, ClusterSpec.MAX_NODES));
      }
      folder.nodes().forEach(ports::avoid);
      for (; present < size; present++) {
        List<LocalNode> nodes = folder.cluster(cluster);
        create(nodes, zone == null ? smallestZone(nodes) : zone, ports);
      }
      return folder.cluster(cluster);
    }
  }

  /**
   * The new node is a copy of the last in all but its id, zone, addresses, seeds and certificate.
   */
  private void create(List<LocalNode> present, String zone, Ports ports) throws IOException {
    LocalNode model = present.getLast();
    int id = model.id() + 1;
    while (Files.exists(removedFolder(model, id))) {
      id++;
    }
    Address kafka = Address.parse(model.kafka());
    String host =
        kafka.host().equals("127.0.0.1")
            ? kafka.host()
            : kafka
                .host()
                .replaceFirst("\\d+$", Integer.toString(id % RealmFolder.IDS_PER_CLUSTER));
    int port = ports.claim(InetAddress.ofLiteral(host), kafka.port());
    Map<String, Object> own =
        Map.of(
            "node.id",
            id,
            "zone",
            zone,
            "seeds",
            LocalNode.seeds(present.stream().map(LocalNode::peer).toList()),
            "host",
            "host-" + id,
            "kafka.listen",
            host + ":" + port,
            "peer.listen",
            host + ":" + (port + LocalNode.PEER_OFFSET),
            "admin.listen",
            host + ":" + (port + LocalNode.ADMIN_OFFSET),
            "peer.connect.from",
            host);
    var config = new ArrayList<String>();
    for (String line : SmallFiles.read(model.folder().resolve(LocalNode.CONFIG)).lines().toList()) {
      String key = line.strip().split("[=:\\s]", 2)[0].toLowerCase(Locale.ROOT);
      config.add(own.containsKey(key) ? key + "=" + own.get(key) : line);
    }
    Path draft = Files.createTempDirectory(model.folder().getParent(), "." + id);
    Files.write(draft.resolve(LocalNode.CONFIG), config);
    Files.copy(model.folder().resolve(LocalNode.JVM_OPTIONS), draft.resolve(LocalNode.JVM_OPTIONS));
    Builds.copy(model, draft);
    realm.folder().security().equip(draft, id, host);
    Files.move(
        draft, model.folder().resolveSibling(Integer.toString(id)), StandardCopyOption.ATOMIC_MOVE);
  }

  private static String smallestZone(List<LocalNode> nodes) {
    Map<String, Long> sizes =
        nodes.stream().collect(groupingBy(node -> node.setting("zone"), TreeMap::new, counting()));
    return Collections.min(sizes.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private static Path removedFolder(LocalNode sibling, int id) {
    return sibling.folder().resolveSibling(".removed-" + id);
  }
}
