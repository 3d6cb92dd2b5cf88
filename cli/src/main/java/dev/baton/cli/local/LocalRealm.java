package dev.baton.cli.local;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Creates, starts and stops the nodes of a local realm. Closing it leaves them running. */
public final class LocalRealm implements AutoCloseable {
  /** Longer than a node takes to drain. */
  private static final Duration GRACE = Duration.ofSeconds(30);

  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);

  private final RealmFolder folder;
  private final Ports ports = new Ports();
  private boolean abandoned;

  public LocalRealm(RealmFolder folder) {
    this.folder = folder;
  }

  public RealmFolder folder() {
    return folder;
  }

  /** Gives a new realm TLS and credentials, which all its clusters will then use. */
  public void secure() throws IOException {
    Files.createDirectories(folder.path());
    try (var _ = folder.lock()) {
      if (folder.security().isOn()) {
        return;
      }
      if (!folder.nodes().isEmpty()) {
        throw new Failure(folder.path() + " has clusters that were made without --secure");
      }
      folder.security().create();
    }
  }

  /** A realm that adopts Kafka has Kafka's users, and gets none of its own. */
  public void leaveUsersToKafka() throws IOException {
    new RealmUsers(folder, List.of()).createNone();
  }

  /** Creates the cluster if it is new, starts what is stopped, and waits until all is served. */
  public List<LocalNode> up(ClusterSpec spec, Deadline deadline)
      throws IOException, InterruptedException {
    return up(spec, AdminClient::initWithAutomaticTopics, deadline);
  }

  /** One of the forms of {@link AdminClient#init}. */
  public interface Init {
    void send(AdminClient client) throws AdminException;
  }

  /** The form of {@code init} counts only for a realm's first cluster, at its first start. */
  public List<LocalNode> up(ClusterSpec spec, Init init, Deadline deadline)
      throws IOException, InterruptedException {
    List<LocalNode> nodes = create(spec);
    launch(nodes);
    Readiness readiness = new Readiness(folder, nodes, deadline);
    readiness.awaitConnected();
    readiness.initialize(init);
    readiness.awaitAvailable();
    new RealmUsers(folder, nodes).createOnce();
    return nodes;
  }

  /** Starts those of the nodes that are stopped, and waits until they serve. */
  public void start(List<LocalNode> nodes, Deadline deadline)
      throws IOException, InterruptedException {
    launch(nodes);
    new Readiness(folder, nodes, deadline).awaitServing();
  }

  /** Starts those of the nodes that are stopped, and does not wait. */
  public synchronized void launch(List<LocalNode> nodes) throws IOException, InterruptedException {
    requireNotAbandoned();
    try (var _ = folder.lock()) {
      List<LocalNode> stopped = nodes.stream().filter(node -> !node.process().isRunning()).toList();
      awaitGone(stopped);
      for (LocalNode node : stopped) {
        Files.createDirectories(node.data());
        node.process().launch(Builds.pinned(node).orElseGet(LocalRealm::batonCommand));
      }
    }
  }

  /** Starts stopped nodes in one JVM, which runs in the realm's folder, and waits for them. */
  public void startInOneProcess(List<LocalNode> nodes, String jvmOptions, Deadline deadline)
      throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of("cohost"));
    nodes.forEach(node -> arguments.add(node.folder().resolve(LocalNode.CONFIG).toString()));
    synchronized (this) {
      NodeProcess host = launchInFolder(jvmOptions, nodes.getFirst().log(), arguments);
      for (LocalNode node : nodes) {
        node.process().runsIn(host);
      }
    }
    new Readiness(folder, nodes, deadline).awaitAvailable();
  }

  /** Runs a baton command in the realm's folder, to its end. */
  public void runCommand(String jvmOptions, Deadline deadline, String... arguments)
      throws IOException, InterruptedException {
    NodeProcess command =
        launchInFolder(jvmOptions, folder.path().resolve("command.log"), List.of(arguments));
    while (!command.isGone()) {
      deadline.pauseOrFail("baton " + arguments[0] + " has not ended");
    }
  }

  private synchronized NodeProcess launchInFolder(
      String jvmOptions, Path log, List<String> arguments) throws IOException {
    requireNotAbandoned();
    var process = new NodeProcess(arguments.getFirst(), folder.path(), log);
    process.launch(batonCommand(), jvmOptions, arguments.toArray(String[]::new));
    return process;
  }

  /** Asks the nodes to stop, and gives them until the deadline. */
  public void awaitStop(List<LocalNode> nodes, Deadline deadline) throws InterruptedException {
    nodes.forEach(node -> node.process().terminate());
    awaitGone(nodes, deadline);
  }

  /** Asks the nodes to stop, and kills those that have not after a while. */
  public void stop(List<LocalNode> nodes) throws InterruptedException {
    nodes.forEach(node -> node.process().terminate());
    Deadline grace = Deadline.after(GRACE);
    while (!grace.hasPassed() && nodes.stream().anyMatch(node -> node.process().isAwake())) {
      Thread.sleep(20);
    }
    kill(nodes);
  }

  public void kill(List<LocalNode> nodes) throws InterruptedException {
    nodes.forEach(node -> node.process().kill());
    awaitGone(nodes);
  }

  /** Kills every node, and lets no other thread create or start one afterwards. */
  public synchronized void abandon() throws IOException, InterruptedException {
    abandoned = true;
    kill(folder.nodes());
  }

  @Override
  public synchronized void close() {
    ports.close();
  }

  /** Writes the cluster's folders if it is new, and starts nothing. */
  public synchronized List<LocalNode> create(ClusterSpec spec) throws IOException {
    requireNotAbandoned();
    Files.createDirectories(folder.path());
    try (var _ = folder.lock()) {
      folder.createSecretIfMissing();
      return new ClusterLayout(folder, spec).createIfMissing(ports);
    }
  }

  private void requireNotAbandoned() {
    if (abandoned) {
      throw new Failure("the realm is being removed");
    }
  }

  private static void awaitGone(List<LocalNode> nodes) throws InterruptedException {
    awaitGone(nodes, Deadline.after(KILL_TIMEOUT));
  }

  private static void awaitGone(List<LocalNode> nodes, Deadline deadline)
      throws InterruptedException {
    for (LocalNode node : nodes) {
      while (!node.process().isGone()) {
        deadline.pauseOrFail("node " + node.id() + " has not exited");
      }
    }
  }

  /** The launcher of the build that is running now. */
  public static Path batonCommand() {
    String home = System.getProperty("baton.home");
    if (home == null) {
      throw new Failure("baton.home is not set; run Baton through its launcher");
    }
    return Path.of(home, "bin", "baton");
  }
}
