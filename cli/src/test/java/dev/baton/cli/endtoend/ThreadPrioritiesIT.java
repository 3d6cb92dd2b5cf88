package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Priorities go by threads' names, so a thread that is renamed would silently lose its own. */
class ThreadPrioritiesIT {
  /** In a thread's {@code stat}, counted from the field after its name. */
  private static final int NICE_FIELD = 16;

  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void theProtocolLoopAndTheJournalGoAheadOfClientsStoresAndCompilers() throws Exception {
    realm.up("main", 1);
    int node = realm.nodes().getFirst().id();
    Path config = Path.of(realm.node(node).data()).resolveSibling("node.properties");
    realm.kill(node);
    Files.writeString(config, "client.threads=1\n", StandardOpenOption.APPEND);
    realm.local("start", node);
    realm.awaitHealthy();
    var threads = Path.of("/proc/" + realm.nodes().getFirst().pid() + "/task");
    int base = niceByName(threads).get("protocol");

    Program.await(
        "the client loop yields", () -> niceByName(threads).getOrDefault("clients", base) > base);

    assertThat(niceByName(threads))
        .containsEntry("protocol", base)
        .containsEntry("baton-journal", base)
        .containsEntry("transfers", base)
        .containsEntry("clients", Math.min(base + 5, 19))
        .containsEntry("baton-storage", Math.min(base + 10, 19))
        .containsEntry("C1 CompilerThre", Math.min(base + 10, 19));
  }

  /** The highest value among the threads of each name, without their numbers. */
  private static Map<String, Integer> niceByName(Path folder) throws IOException {
    var values = new HashMap<String, Integer>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(folder)) {
      for (Path thread : threads) {
        try {
          String stat = Files.readString(thread.resolve("stat"));
          int nameEnd = stat.lastIndexOf(')');
          values.merge(
              stat.substring(stat.indexOf('(') + 1, nameEnd).replaceAll("-\\d.*", ""),
              Integer.parseInt(stat.substring(nameEnd + 2).split(" ", -1)[NICE_FIELD]),
              Math::max);
        } catch (NoSuchFileException _) {
          // It has ended.
        }
      }
    }
    return values;
  }
}
