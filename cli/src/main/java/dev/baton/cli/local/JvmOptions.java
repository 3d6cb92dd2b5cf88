package dev.baton.cli.local;

import static dev.baton.cli.console.Failure.require;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node's {@code jvm.options} says.
 *
 * @param touched the node takes its whole heap at the start. Fresh memory is slow in a virtual
 *     machine, and a node would otherwise first touch it just as a move brings it load
 * @param cores null to size its threads for all of the host's
 * @param pauseThreads null to follow {@code cores}. A paused node may use its whole share
 */
public record JvmOptions(
    long heapBytes, boolean touched, @Nullable Integer cores, @Nullable Integer pauseThreads) {
  private static final long DEFAULT_HEAP_BYTES = 1L << 30;
  private static final long MIN_HEAP_BYTES = 64L << 20;

  /** A local cluster touches its heaps only if the machine has room for so many like it. */
  private static final int CLUSTERS_THAT_FIT = 8;

  public JvmOptions {
    require(heapBytes >= MIN_HEAP_BYTES, "--heap must be at least 64m");
    require(cores == null || cores >= 1, "--cores must be at least 1");
  }

  /** For one of several nodes on this machine, none of which may act as if it had it all. */
  public static JvmOptions sharing(int nodes, @Nullable Long heapBytes) {
    var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return sharing(
        nodes, heapBytes, machine.getAvailableProcessors(), machine.getTotalMemorySize());
  }

  static JvmOptions sharing(int nodes, @Nullable Long heapBytes, int cores, long memoryBytes) {
    int sharers = Math.max(nodes, 1);
    long roomBytes = memoryBytes / CLUSTERS_THAT_FIT / sharers;
    return new JvmOptions(
        orDefault(heapBytes),
        heapBytes != null && heapBytes <= roomBytes,
        Math.clamp(cores / sharers, 2, 3),
        Math.clamp(cores / sharers, 2, 8));
  }

  /** For a host whose memory is unknown, so only a node that has it alone may take its heap. */
  public static JvmOptions onHost(int nodes, @Nullable Long heapBytes, @Nullable Integer cores) {
    return new JvmOptions(orDefault(heapBytes), heapBytes != null && nodes == 1, cores, null);
  }

  private static long orDefault(@Nullable Long heapBytes) {
    return heapBytes == null ? DEFAULT_HEAP_BYTES : heapBytes;
  }

  public void writeTo(Path nodeFolder) throws IOException {
    List<String> options = new ArrayList<>(List.of("-Xmx" + (heapBytes >> 20) + "m"));
    if (touched) {
      options.addAll(List.of("-Xms" + (heapBytes >> 20) + "m", "-XX:+AlwaysPreTouch"));
    }
    if (cores != null) {
      options.add("-XX:ActiveProcessorCount=" + cores);
    }
    if (pauseThreads != null) {
      options.add("-XX:ParallelGCThreads=" + pauseThreads);
    }
    Files.write(nodeFolder.resolve(LocalNode.JVM_OPTIONS), options);
  }
}
