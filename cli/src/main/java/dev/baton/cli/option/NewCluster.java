package dev.baton.cli.option;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a cluster, whether it runs on this machine or on a fleet. */
public final class NewCluster {
  @Option(names = "--cluster", required = true, paramLabel = "NAME", description = "Its name.")
  public String name = "";

  @Option(names = "--store", paramLabel = "FORMAT", description = "segments (default) or packs.")
  public String store = "segments";

  @Option(names = "--link", paramLabel = "CLUSTER", description = "Join this cluster's realm.")
  public @Nullable String link;

  @Option(
      names = "--heap",
      paramLabel = "SIZE",
      description = "Each node's heap, taken at the start. Default: up to 1g, as needed.")
  @Nullable Size heap;

  public @Nullable Long heapBytes() {
    return heap == null ? null : heap.bytes();
  }
}
