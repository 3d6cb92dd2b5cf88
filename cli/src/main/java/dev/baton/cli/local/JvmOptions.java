package dev.baton.cli.local;

import static dev.baton.cli.console.Failure.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node's {@code jvm.options} says.
 *
 * @param cores null to size its threads for all of the host's
 */
public record JvmOptions(long heapBytes, @Nullable Integer cores) {
  private static final long MIN_HEAP_BYTES = 64L << 20;

  public JvmOptions {
    require(heapBytes >= MIN_HEAP_BYTES, "--heap must be at least 64m");
    require(cores == null || cores >= 1, "--cores must be at least 1");
  }

  /** For one of several nodes on this machine, none of which may act as if it had all the cores. */
  public static JvmOptions sharing(int nodes, long heapBytes) {
    return new JvmOptions(
        heapBytes,
        Math.clamp(Runtime.getRuntime().availableProcessors() / Math.max(nodes, 1), 2, 3));
  }

  public void writeTo(Path nodeFolder) throws IOException {
    List<String> options = new ArrayList<>(List.of("-Xmx" + (heapBytes >> 20) + "m"));
    if (cores != null) {
      options.add("-XX:ActiveProcessorCount=" + cores);
    }
    Files.write(nodeFolder.resolve(LocalNode.JVM_OPTIONS), options);
  }
}
