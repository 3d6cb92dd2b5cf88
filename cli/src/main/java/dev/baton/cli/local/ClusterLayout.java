package dev.baton.cli.local;

import static dev.baton.cli.local.RealmFolder.IDS_PER_CLUSTER;

import dev.baton.cli.console.Failure;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gives a new cluster's nodes their ids, zones and addresses, and writes their folders. */
final class ClusterLayout {

  private final RealmFolder realm;
  private final ClusterSpec spec;

  ClusterLayout(RealmFolder realm, ClusterSpec spec) {
    this.realm = realm;
    this.spec = spec;
  }

  /** Creates the cluster, or checks that the one of that name is what was asked for. */
  List<LocalNode> createIfMissing(Ports ports) throws IOException {
    List<LocalNode> existing = realm.nodes();
    if (existing.stream().noneMatch(node -> node.cluster().equals(spec.name()))) {
      existing.forEach(ports::avoid);
      create(realm.nextClustersFirstId(), ports);
    }
    List<LocalNode> nodes = realm.cluster(spec.name());
    String store = nodes.getFirst().store();
    if (nodes.size() != spec.nodes() || !store.equals(spec.store())) {
      throw new Failure(
          "cluster %s already exists, with --nodes %d --store %s"
              .formatted(spec.name(), nodes.size(), store));
    }
    return nodes;
  }

  private void create(int firstId, Ports ports) throws IOException {
    Path folder = realm.path().resolve(spec.name());
    if (Files.exists(folder)) {
      throw new Failure(folder + " exists, and is not a cluster");
    }
    String link = spec.link() == null ? "" : seeds(realm.cluster(spec.link()));
    List<LocalNode> nodes = new ArrayList<>();
    for (int id = firstId; id < firstId + spec.nodes(); id++) {
      String host = address(id);
      int port = ports.claim(InetAddress.ofLiteral(host), spec.basePort());
      nodes.add(
          new LocalNode(
              folder.resolve(Integer.toString(id)),
              spec.name(),
              id,
              spec.store(),
              host + ":" + port,
              host + ":" + (port + LocalNode.PEER_OFFSET),
              host + ":" + (port + LocalNode.ADMIN_OFFSET)));
    }

    // The cluster appears whole or not at all, so an interrupted command can be repeated.
    Path draft = Files.createTempDirectory(realm.path(), "." + spec.name());
    for (LocalNode node : nodes) {
      Path nodeDraft = draft.resolve(node.folder().getFileName());
      Files.createDirectories(nodeDraft.resolve(LocalNode.DATA));
      spec.jvm().writeTo(nodeDraft);
      String security = realm.security().equip(nodeDraft, node.id(), address(node.id()));
      Files.writeString(
          nodeDraft.resolve(LocalNode.CONFIG), config(node, seeds(nodes), link) + security);
    }
    Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Paths are relative, so that a copy of the realm's folder never uses the original's disks. */
  private String config(LocalNode node, String seeds, String link) {
    Map<String, Object> config = new LinkedHashMap<>();
    config.put("node.id", node.id());
    config.put("cluster", node.cluster());
    config.put("zone", "zone-" + ((node.id() % IDS_PER_CLUSTER - 1) % spec.zones() + 1));
    config.put("host", "host-" + node.id());
    config.put("data.dir", LocalNode.DATA);
    config.put("store", node.store());
    config.put("kafka.listen", node.kafka());
    config.put("peer.listen", node.peer());
    config.put("admin.listen", node.admin());
    config.put("secret.file", node.folder().relativize(realm.secretFile()));
    config.put("seeds", seeds);
    if (Runtime.getRuntime().availableProcessors() < 2 * spec.nodes()) {
      // With no core to spare, further loops would only cost wake-ups.
      config.put("client.threads", 0);
    }
    if (!link.isEmpty()) {
      config.put("link", link);
    }
    if (spec.ownAddresses()) {
      config.put("peer.connect.from", address(node.id()));
    }
    StringBuilder text = new StringBuilder();
    config.forEach((key, value) -> text.append(key).append('=').append(value).append('\n'));
    return text.toString();
  }

  /** The second byte follows the folder, so that one realm's firewall rules spare the others. */
  private String address(int id) {
    int realmByte = 1 + Math.floorMod(realm.path().toString().hashCode(), 254);
    return spec.ownAddresses()
        ? "127." + realmByte + "." + id / IDS_PER_CLUSTER + "." + id % IDS_PER_CLUSTER
        : "127.0.0.1";
  }

  private static String seeds(List<LocalNode> cluster) {
    return LocalNode.seeds(cluster.stream().map(LocalNode::peer).toList());
  }
}
