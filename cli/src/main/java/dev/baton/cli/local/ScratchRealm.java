package dev.baton.cli.local;

import dev.baton.cli.console.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local realm in a temporary folder, removed when it is closed, or on Ctrl-C or SIGTERM. */
public final class ScratchRealm implements AutoCloseable {
  private final LocalRealm realm;
  private final boolean keepsFolder;
  private final Thread onSignal = new Thread(this::removeOnSignal, "cleanup");

  /**
   * Far from the usual ports, so that no client of a real broker or another such realm strays in.
   * Some hosts give ports from 16,384 up to outgoing connections, which could take a node's.
   */
  private final int basePort = ThreadLocalRandom.current().nextInt(10_000, 16_000);

  private volatile boolean signalled;
  private boolean removed;

  public ScratchRealm(String prefix, boolean keepsFolder) throws IOException {
    this.realm = new LocalRealm(new RealmFolder(Files.createTempDirectory(prefix)));
    this.keepsFolder = keepsFolder;
    Runtime.getRuntime().addShutdownHook(onSignal);
  }

  public LocalRealm realm() {
    return realm;
  }

  /** A cluster of this realm with the default zones and heap. */
  public ClusterSpec spec(String name, int nodes, String store, @Nullable String link) {
    var jvm = JvmOptions.sharing(nodes, /* heapBytes= */ null);
    return new ClusterSpec(
        name,
        nodes,
        store,
        link,
        ClusterSpec.DEFAULT_ZONES,
        /* ownAddresses= */ false,
        basePort,
        jvm);
  }

  public static void deleteTree(Path root) throws IOException {
    try (Stream<Path> tree = Files.walk(root)) {
      for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  @Override
  public void close() throws IOException {
    // The process is about to end, and whatever the demo made of its nodes' deaths is no news.
    while (signalled) {
      LockSupport.park();
    }
    remove();
  }

  private void removeOnSignal() {
    signalled = true;
    try {
      remove();
    } catch (IOException | Failure failure) {
      System.err.println("baton: cannot clean up: " + Failure.describe(failure));
    }
  }

  private synchronized void remove() throws IOException {
    if (removed) {
      return;
    }
    removed = true;
    try (realm) {
      realm.abandon();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    if (!keepsFolder) {
      deleteTree(realm.folder().path());
    }
  }
}
