package dev.baton.bench.load;

import static dev.baton.bench.load.Load.require;
import static dev.baton.bench.load.Load.requireRange;

/**
 * Further partitions that are filled before the load starts, and then only probed. One group reads
 * them slowly until the load stops, and then to the end.
 */
public record Backlog(long bytes, int partitions) {
  public static final Backlog NONE = new Backlog(0, 48);

  public Backlog {
    require(bytes >= 0 && bytes <= 10_000_000_000_000L, "the backlog must be from 0 to 10 TB");
    requireRange("the backlog's partitions", partitions, 1, 100_000);
  }
}
