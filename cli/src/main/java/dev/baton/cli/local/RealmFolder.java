package dev.baton.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.baton.cli.console.Failure;
import dev.baton.cli.console.PrivateFiles;
import dev.baton.server.AdminAccess;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The folder of a local realm, which is all that is known of it between commands.
 *
 * <pre>
 * DIR/secret, and in a secured realm what {@link RealmSecurity} adds
 * DIR/CLUSTER/ID/node.properties, jvm.options, node.log, process, data/
 * </pre>
 */
public record RealmFolder(Path path) {
  /** A cluster's ids lie between two multiples of this. */
  public static final int IDS_PER_CLUSTER = 1000;

  public RealmFolder {
    path = path.toAbsolutePath().normalize();
  }

  public static RealmFolder existing(Path path) {
    RealmFolder folder = new RealmFolder(path);
    if (!Files.isRegularFile(folder.secretFile())) {
      throw new Failure("no local realm in " + path + "; 'baton local up' makes one");
    }
    return folder;
  }

  public Path secretFile() {
    return path.resolve("secret");
  }

  public RealmSecurity security() {
    return new RealmSecurity(path);
  }

  /** What commands use on this realm's admin ports. */
  public AdminAccess access() throws IOException {
    return security().isOn() ? security().access() : AdminAccess.read(secretFile(), null);
  }

  /** Every node, in order of id, and so of its cluster's age. */
  public List<LocalNode> nodes() throws IOException {
    List<LocalNode> nodes = new ArrayList<>();
    for (Path cluster : subfolders(path)) {
      for (Path node : subfolders(cluster)) {
        if (Files.exists(node.resolve(LocalNode.CONFIG))) {
          nodes.add(LocalNode.read(node));
        }
      }
    }
    nodes.sort(Comparator.comparingInt(LocalNode::id));
    return nodes;
  }

  public List<LocalNode> nodes(List<Integer> ids) throws IOException {
    List<LocalNode> named = nodes().stream().filter(node -> ids.contains(node.id())).toList();
    for (int id : ids) {
      if (named.stream().noneMatch(node -> node.id() == id)) {
        throw new Failure("no node " + id + " in " + path);
      }
    }
    return named;
  }

  public List<LocalNode> cluster(String name) throws IOException {
    List<LocalNode> nodes = nodes().stream().filter(node -> node.cluster().equals(name)).toList();
    if (nodes.isEmpty()) {
      throw new Failure("no cluster " + name + " in " + path);
    }
    return nodes;
  }

  /** The id of the first node of the cluster that is made next. */
  public int nextClustersFirstId() throws IOException {
    List<LocalNode> nodes = nodes();
    return (nodes.isEmpty() ? 1 : nodes.getLast().id() / IDS_PER_CLUSTER + 1) * IDS_PER_CLUSTER + 1;
  }

  /** The nodes that are worth asking. A stopped node's ports may be someone else's by now. */
  public List<LocalNode> awakeNodes() throws IOException {
    List<LocalNode> awake = nodes().stream().filter(node -> node.process().isAwake()).toList();
    if (awake.isEmpty()) {
      throw new Failure("no node is running in " + path + "; 'baton local start' starts them");
    }
    return awake;
  }

  /** Keeps other commands from creating or starting nodes until the result is closed. */
  FileChannel lock() throws IOException {
    FileChannel channel = FileChannel.open(path.resolve(".lock"), CREATE, WRITE);
    try {
      channel.lock();
    } catch (IOException failed) {
      channel.close();
      throw failed;
    }
    return channel;
  }

  public void createSecretIfMissing() throws IOException {
    if (!Files.exists(secretFile())) {
      PrivateFiles.write(secretFile(), PrivateFiles.newSecret() + "\n");
    }
  }

  /** Leaves out hidden folders, which are drafts, and others' folders such as lost+found. */
  private static List<Path> subfolders(Path parent) throws IOException {
    try (Stream<Path> children = Files.list(parent)) {
      return children
          .filter(child -> Files.isDirectory(child) && Files.isReadable(child))
          .filter(child -> !child.getFileName().toString().startsWith("."))
          .toList();
    }
  }
}
