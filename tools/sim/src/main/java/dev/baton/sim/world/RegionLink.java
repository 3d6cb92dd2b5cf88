package dev.baton.sim.world;

/** A long link that all wires and transfers between the clusters share, with a queue each way. */
public final class RegionLink {
  private static final class Way {
    long busyUntilMicros;
    long bytes;
    long transferredBytes;
  }

  private final Way toNew = new Way();
  private final Way toOld = new Way();
  private final int roundTripMs;
  private int bytesPerSecond;

  RegionLink(int roundTripMs, int bytesPerSecond) {
    this.roundTripMs = roundTripMs;
    this.bytesPerSecond = bytesPerSecond;
  }

  public void setBytesPerSecond(int rate) {
    bytesPerSecond = rate;
  }

  /** All that has been sent to a cluster. */
  public long bytesTo(String cluster) {
    return wayTo(cluster).bytes;
  }

  /** The part of that which was on the connections for copies. */
  public long transferredBytesTo(String cluster) {
    return wayTo(cluster).transferredBytes;
  }

  /** How long the next byte for a cluster would wait for those before it. */
  public long queueMsTo(String cluster, long nowMicros) {
    return Math.max(0, wayTo(cluster).busyUntilMicros - nowMicros) / 1000;
  }

  /** Gives the time until the bytes have crossed. */
  long carry(String toCluster, int bytes, boolean isTransfer, long nowMicros) {
    Way way = wayTo(toCluster);
    way.bytes += bytes;
    way.transferredBytes += isTransfer ? bytes : 0;
    way.busyUntilMicros =
        Math.max(way.busyUntilMicros, nowMicros) + bytes * 1_000_000L / bytesPerSecond;
    return way.busyUntilMicros - nowMicros + roundTripMs * 500L;
  }

  private Way wayTo(String cluster) {
    return cluster.equals(Layout.OLD) ? toOld : toNew;
  }
}
