package dev.baton.core.api;

import dev.baton.core.model.DiskSpace;
import java.util.List;

/**
 * One node's disk, and the users' partitions on it.
 *
 * @param space all zero until the disk has been measured
 */
public record DiskUsage(DiskSpace space, List<Partition> partitions) {
  /**
   * {@code bytes} counts the batches that the node holds, scheduled ones too, as they were sent.
   * {@code missingOffsets} counts those of the history that it has yet to copy.
   */
  public record Partition(String topic, int index, long bytes, long missingOffsets) {}
}
