package dev.baton.cli.local;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.core.api.RealmStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The signpost at a retired local cluster's Kafka addresses. Its folder, DIR/.signposts/CLUSTER,
 * keeps those addresses, so the cluster's own folder may be deleted once it has started.
 */
public record LocalSignpost(Path folder) {
  /** What a signpost does, with addresses as in {@code bootstrap.servers}. */
  public record Listing(String cluster, long pid, String listen, String to, String log) {}

  private static final String SIGNPOSTS = ".signposts";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Every signpost that the realm has had, running or not. */
  public static List<LocalSignpost> all(RealmFolder realm) throws IOException {
    Path parent = realm.path().resolve(SIGNPOSTS);
    if (!Files.isDirectory(parent)) {
      return List.of();
    }
    try (Stream<Path> folders = Files.list(parent)) {
      return folders.map(LocalSignpost::new).toList();
    }
  }

  /**
   * Points the cluster's addresses to the other clusters' nodes, in place of its own nodes or an
   * earlier signpost.
   */
  public static Listing start(RealmFolder realm, String cluster, RealmStatus status)
      throws IOException, InterruptedException {
    if (status.clusters().stream().noneMatch(c -> c.name().equals(cluster) && c.retired())) {
      throw new Failure("cluster " + cluster + " is not retired; see 'baton retire'");
    }
    List<String> targets =
        status.clusters().stream()
            .filter(other -> !other.retired())
            .flatMap(other -> other.nodes().stream())
            .map(RealmStatus.NodeStatus::kafka)
            .toList();
    var signpost = new LocalSignpost(realm.path().resolve(SIGNPOSTS).resolve(cluster));
    try (var _ = realm.lock()) {
      Path addresses = Files.createDirectories(signpost.folder).resolve("listen");
      if (!Files.exists(addresses)) {
        Files.writeString(addresses, LocalNode.bootstrap(realm.cluster(cluster)));
      }
      signpost.stop();
      try (var running = new LocalRealm(realm)) {
        running.stop(
            realm.nodes().stream().filter(node -> node.cluster().equals(cluster)).toList());
      }
      return signpost.launch(Files.readString(addresses), String.join(",", targets));
    }
  }

  private String cluster() {
    return folder.getFileName().toString();
  }

  public void stop() throws InterruptedException {
    NodeProcess process = process();
    process.kill();
    Deadline deadline = Deadline.after(TIMEOUT);
    while (!process.isGone()) {
      deadline.pauseOrFail("the signpost of " + cluster() + " has not exited");
    }
  }

  private Listing launch(String listen, String to) throws IOException, InterruptedException {
    NodeProcess process = process();
    Files.deleteIfExists(log());
    process.launch(LocalRealm.batonCommand(), "", "signpost", "--listen", listen, "--to", to);
    Deadline deadline = Deadline.after(TIMEOUT);
    while (!Files.readString(log()).contains("Pointing clients")) {
      process.requireRunning();
      deadline.pauseOrFail("the signpost has not started; see " + log());
    }
    process.requireRunning();
    return new Listing(cluster(), process.pid().orElseThrow(), listen, to, log().toString());
  }

  private Path log() {
    return folder.resolve("signpost.log");
  }

  private NodeProcess process() {
    return new NodeProcess("the signpost", folder, log());
  }
}
