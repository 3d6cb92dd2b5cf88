package dev.baton.faults.rig;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.server.AdminClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The processes of two linked clusters, driven through {@code baton local}. It knows which nodes it
 * has stopped, so that it notices any that stop by themselves.
 */
public final class Realm {
  public static final String OLD = "old";
  public static final String NEW = "new";

  private static final Path BATON = Path.of(System.getProperty("baton.home", ""), "bin", "baton");
  private static final int METRICS_TIMEOUT_MS = 60_000;
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(5);

  private final Path folder;
  private final Map<String, String> environment;
  private final List<Node> nodes = new ArrayList<>();
  private final Map<Node, Long> pids = new HashMap<>();
  private final Set<Node> frozen = new HashSet<>();
  private String secret = "";

  public Realm(Path folder) throws IOException, InterruptedException {
    this.folder = Files.createDirectories(folder);
    environment = Map.of("LD_PRELOAD", compileFsyncShim().toString());
  }

  /** Creates {@link #OLD} on segments and {@link #NEW} on packs. */
  public void create(int oldNodes, int newNodes, int zones)
      throws IOException, InterruptedException {
    up(OLD, oldNodes, List.of("--store", "segments", "--zones", zones));
    up(NEW, newNodes, List.of("--store", "packs", "--zones", zones, "--link", OLD));
    secret = Files.readString(folder.resolve("secret"));
  }

  public List<Node> nodes() {
    return List.copyOf(nodes);
  }

  public List<Node> cluster(String name) {
    return nodes.stream().filter(node -> node.cluster().equals(name)).toList();
  }

  public Node node(int id) {
    return nodes.stream().filter(node -> node.id() == id).findAny().orElseThrow();
  }

  /** The nodes that have been neither killed nor frozen. */
  public List<Node> awake() {
    return nodes.stream().filter(n -> pids.containsKey(n) && !frozen.contains(n)).toList();
  }

  public List<Node> stopped() {
    return nodes.stream().filter(node -> !pids.containsKey(node)).toList();
  }

  public static String bootstrap(List<Node> nodes) {
    return nodes.stream().map(Node::kafka).collect(Collectors.joining(","));
  }

  public AdminClient admin(List<Node> toAsk) {
    return new AdminClient(toAsk.stream().map(Node::admin).toList(), secret, ADMIN_TIMEOUT);
  }

  /** The value of one of a node's metrics that has no labels. */
  public double metric(Node node, String name) throws IOException {
    var request = URI.create("http://" + node.admin() + "/metrics").toURL().openConnection();
    request.setRequestProperty("Authorization", "Bearer " + secret.strip());
    request.setReadTimeout(METRICS_TIMEOUT_MS);
    try (var answer = request.getInputStream()) {
      return new String(answer.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith(name + " "))
          .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
          .findAny()
          .orElseThrow(() -> new Broken("node " + node + " has no metric " + name));
    }
  }

  /** Kills the nodes at one instant, and waits until they have let go of their files. */
  public void kill(List<Node> victims) throws InterruptedException {
    List<ProcessHandle> processes = victims.stream().flatMap(n -> process(n).stream()).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    while (processes.stream().anyMatch(ProcessHandle::isAlive)) {
      Thread.sleep(5);
    }
    victims.forEach(pids::remove);
    victims.forEach(frozen::remove);
  }

  /** Also ends the nodes of a cluster whose creation failed. */
  public void killAll() throws IOException, InterruptedException {
    kill(nodes);
    local("down");
  }

  public void freeze(List<Node> victims) throws IOException, InterruptedException {
    signal("STOP", victims);
    frozen.addAll(victims);
  }

  public void thaw() throws IOException, InterruptedException {
    signal("CONT", List.copyOf(frozen));
    frozen.clear();
  }

  /** Starts stopped nodes, and does not wait until they serve. */
  public void start(List<Node> stopped) throws IOException, InterruptedException {
    if (!stopped.isEmpty()) {
      remember(local("start", "--no-wait", "--json", stopped), stopped);
    }
  }

  public boolean isAlive(Node node) {
    return process(node).isPresent();
  }

  /** Fails if a node has stopped by itself. */
  public void requireNoCrash() throws IOException {
    for (Node node : nodes) {
      if (pids.containsKey(node) && !isAlive(node)) {
        throw new Broken("node " + node + " stopped by itself: " + lastWords(node));
      }
    }
  }

  /** The latest complaint in the node's log. */
  public String lastWords(Node node) throws IOException {
    return Files.readAllLines(node.folder().resolve("node.log")).reversed().stream()
        .takeWhile(line -> !line.startsWith("--- started"))
        .filter(line -> line.matches("baton: .*|\\S.*(ERROR|Exception|Error).*"))
        .findFirst()
        .orElse("it logged no error");
  }

  /** The file whose presence makes the node's next fsync fail. That fsync removes it. */
  public static Path fsyncTrap(Node node) {
    return node.folder().resolve("fail-next-fsync");
  }

  long pid(Node node) {
    return process(node).orElseThrow(() -> new Broken("node " + node + " is not running")).pid();
  }

  private void up(String cluster, int size, List<Object> options)
      throws IOException, InterruptedException {
    String listing =
        local("up", "--cluster", cluster, "--nodes", size, "--own-addresses", "--json", options);
    for (JsonNode row : new ObjectMapper().readTree(listing)) {
      nodes.add(
          new Node(
              cluster,
              row.get("id").asInt(),
              Path.of(row.get("data").asText()),
              row.get("kafka").asText(),
              row.get("peer").asText(),
              row.get("admin").asText()));
    }
    remember(listing, cluster(cluster));
  }

  /** A node that is already dead gets a pid that no process has, and so counts as crashed. */
  private void remember(String listing, List<Node> started) throws IOException {
    for (JsonNode row : new ObjectMapper().readTree(listing)) {
      Node node = node(row.get("id").asInt());
      if (started.contains(node)) {
        pids.put(node, row.get("pid").asLong(Integer.MAX_VALUE));
      }
    }
  }

  private Optional<ProcessHandle> process(Node node) {
    return Optional.ofNullable(pids.get(node)).flatMap(ProcessHandle::of);
  }

  private void signal(String name, List<Node> victims) throws IOException, InterruptedException {
    List<Long> living = victims.stream().filter(this::isAlive).map(pids::get).toList();
    if (!living.isEmpty()) {
      Shell.run("sh", "-c", "kill -s \"$0\" \"$@\"", name, living);
    }
  }

  private String local(String verb, Object... arguments) throws IOException, InterruptedException {
    List<Object> words = new ArrayList<>(List.of(BATON, "local", verb, folder));
    words.addAll(List.of(arguments));
    return Shell.runWith(environment, words.toArray());
  }

  private Path compileFsyncShim() throws IOException, InterruptedException {
    Path source = folder.resolveSibling("failing-fsync.c");
    Path library = folder.resolveSibling("failing-fsync.so");
    try (InputStream text = Realm.class.getResourceAsStream("failing-fsync.c")) {
      Files.copy(Objects.requireNonNull(text), source);
    }
    Shell.run("gcc", "-shared", "-fPIC", "-Wall", "-Werror", "-o", library, source);
    return library;
  }
}
