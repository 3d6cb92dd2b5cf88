package dev.baton.kafka.wire;

import dev.baton.kafka.socket.Stalls;

/** The earliest time at which a connection's next request can have been sent to this machine. */
final class Arrivals {
  private final Stalls stalls;

  /** When a backlog last began to be read: at the accept, or at the first bytes after a stall. */
  private long backlogAtMs;

  private long afterMs;
  private boolean kernelHasMore;

  /** Make it as the port accepts the socket, which may have waited there with a request. */
  Arrivals(Stalls stalls, long waitedMs) {
    this.stalls = stalls;
    this.backlogAtMs = stalls.nowMs();
    this.afterMs = Math.min(stalls.polledAtMs(), backlogAtMs - waitedMs);
  }

  /** Bytes that join others, here or in the kernel, count as being as old as those. */
  void received(boolean behindOthers, boolean moreToRead) {
    long polledAtMs = stalls.polledAtMs();
    if (stalls.mayHaveLostPacketsSince(backlogAtMs)) {
      backlogAtMs = stalls.nowMs();
    }
    if (!behindOthers && !kernelHasMore && polledAtMs > backlogAtMs) {
      afterMs = polledAtMs;
    }
    kernelHasMore = moreToRead;
  }

  long afterMs() {
    return afterMs;
  }

  long nowMs() {
    return stalls.nowMs();
  }

  /** Any thread may ask. */
  boolean hasStalledSince(long timeMs) {
    return stalls.anySince(timeMs);
  }
}
