package dev.baton.cli.fleet;

import static dev.baton.cli.local.LocalNode.ADMIN_OFFSET;
import static dev.baton.cli.local.LocalNode.CONFIG;
import static dev.baton.cli.local.LocalNode.PEER_OFFSET;

import dev.baton.cli.console.Failure;
import dev.baton.cli.console.PrivateFiles;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.RealmFolder;
import dev.baton.server.NodeConfig;
import dev.baton.server.StartupException;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;

/**
 * The configs of all the nodes of a realm, for the operator to copy to every host. It is laid out
 * as a {@link RealmFolder}, and so is the share of it that a host installs.
 */
public record FleetPlan(RealmFolder folder) {
  private record Place(String host, int zone, int port) {
    String address(int portOffset) {
      return host + ":" + (port + portOffset);
    }
  }

  public static FleetPlan existing(Path path) {
    RealmFolder folder = new RealmFolder(path);
    if (!Files.isRegularFile(folder.secretFile())) {
      throw new Failure("no plan in " + path + "; 'baton fleet plan' makes one");
    }
    return new FleetPlan(folder);
  }

  /** Writes the cluster's configs, whole or not at all. */
  public void add(FleetSpec spec) throws IOException, StartupException {
    Files.createDirectories(folder.path());
    folder.createSecretIfMissing();
    Path target = folder.path().resolve(spec.cluster());
    if (Files.exists(target)) {
      throw new Failure(target + " exists already");
    }
    List<Place> places = places(spec, folder.nodes());
    int id = folder.nextClustersFirstId();
    Properties shared = sharedConfig(spec, places);
    Path draft = Files.createTempDirectory(folder.path(), "." + spec.cluster());
    for (Place place : places) {
      Path node = Files.createDirectory(draft.resolve(Integer.toString(id)));
      spec.jvm().writeTo(node);
      try (Writer writer = Files.newBufferedWriter(node.resolve(CONFIG))) {
        config(spec, shared, id++, place).store(writer, null);
      }
      NodeConfig.load(node.resolve(CONFIG)); // A mistake shows here, and not on every host.
    }
    Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Each node's address for a port, which is {@code kafka}, {@code peer} or {@code admin}. */
  public List<String> addresses(String cluster, String port) throws IOException {
    return folder.cluster(cluster).stream().map(node -> node.setting(port + ".advertise")).toList();
  }

  public String oldestCluster() throws IOException {
    return folder.nodes().stream()
        .findFirst()
        .orElseThrow(() -> new Failure("the plan has no cluster"))
        .cluster();
  }

  /** Copies a host's nodes to its own folder, and returns them as they are there. Data stays. */
  public List<LocalNode> install(String host, RealmFolder own) throws IOException {
    List<LocalNode> nodes =
        folder.nodes().stream().filter(node -> node.setting("host").equals(host)).toList();
    if (nodes.isEmpty()) {
      throw new Failure("the plan has no node on " + host);
    }
    if (!Files.exists(own.secretFile())) {
      Files.createDirectories(own.path());
      PrivateFiles.write(own.secretFile(), Files.readString(folder.secretFile()));
    } else if (Files.mismatch(folder.secretFile(), own.secretFile()) >= 0) {
      throw new Failure(own.path() + " holds the nodes of another plan");
    }
    for (LocalNode node : nodes) {
      Path copy =
          Files.createDirectories(own.path().resolve(folder.path().relativize(node.folder())));
      for (String file : List.of(LocalNode.JVM_OPTIONS, CONFIG)) {
        Files.copy(
            node.folder().resolve(file), copy.resolve(file), StandardCopyOption.REPLACE_EXISTING);
      }
    }
    return own.nodes(nodes.stream().map(LocalNode::id).toList());
  }

  /** Deals the nodes out to the hosts in turn, so that the seeds are on different ones. */
  private static List<Place> places(FleetSpec spec, List<LocalNode> others) {
    Set<String> taken = new HashSet<>();
    for (String port : List.of("kafka", "peer", "admin")) {
      others.forEach(node -> taken.add(node.setting(port + ".advertise")));
    }
    List<Place> places = new ArrayList<>();
    for (int n = 0; n < spec.hosts().size() * spec.nodesPerHost(); n++) {
      int host = n % spec.hosts().size();
      int port = spec.basePort() + n / spec.hosts().size();
      Place place = new Place(spec.hosts().get(host), host % spec.zones() + 1, port);
      for (int offset : List.of(0, PEER_OFFSET, ADMIN_OFFSET)) {
        if (taken.contains(place.address(offset))) {
          throw new Failure(
              place.address(offset) + " is in the plan already; choose another --base-port");
        }
      }
      places.add(place);
    }
    return places;
  }

  private Properties sharedConfig(FleetSpec spec, List<Place> places) throws IOException {
    Properties config = new Properties();
    config.put("cluster", spec.cluster());
    config.put("store", spec.store());
    config.put("data.dir", LocalNode.DATA);
    config.put("secret.file", "../../secret");
    config.put(
        "seeds", LocalNode.seeds(places.stream().map(each -> each.address(PEER_OFFSET)).toList()));
    if (spec.link() != null) {
      config.put("link", LocalNode.seeds(addresses(spec.link(), "peer")));
    }
    return config;
  }

  private static Properties config(FleetSpec spec, Properties shared, int id, Place place) {
    Place listener = spec.listenByName() ? place : new Place("0.0.0.0", place.zone(), place.port());
    Properties config = new Properties();
    config.putAll(shared);
    config.put("node.id", Integer.toString(id));
    config.put("host", place.host());
    config.put("zone", "zone-" + place.zone());
    config.put("kafka.listen", listener.address(0));
    config.put("kafka.advertise", place.address(0));
    config.put("peer.listen", listener.address(PEER_OFFSET));
    config.put("peer.advertise", place.address(PEER_OFFSET));
    config.put("admin.listen", listener.address(ADMIN_OFFSET));
    config.put("admin.advertise", place.address(ADMIN_OFFSET));
    config.putAll(spec.settings());
    return config;
  }
}
