package dev.baton.core.flow;

/**
 * How much queueing a kind of entry puts up with. All share a node's link, loop and disk, first
 * come first served. Once the queue there is longer than a rank bears, its {@link Window} shrinks
 * to its floor, and leaves the rest to the ranks above.
 */
public enum Rank {
  /** A leader's own copy, and the copies that a write waits for. */
  LIVE(0, 300, 512 << 10),

  /** For a member that the quorum can do without, and for the nodes that a handoff waits for. */
  SPARE_COPY(1, 125, 16 << 10),

  /** For former members and standbys, and snapshots for members that were left behind. */
  BACKGROUND(2, 50, 8 << 10);

  /** Its place in arrays and masks. */
  public final int index;

  final long queueMs;
  final int floorBytes;

  Rank(int index, long queueMs, int floorBytes) {
    this.index = index;
    this.queueMs = queueMs;
    this.floorBytes = floorBytes;
  }
}
