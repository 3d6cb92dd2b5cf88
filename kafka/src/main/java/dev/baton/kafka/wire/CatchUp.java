package dev.baton.kafka.wire;

/**
 * Whether a connection's next request has been waiting in its client, behind one that waited here.
 * Such a request keeps the connection's place in the {@link TurnQueue}.
 *
 * <p>A producer retries its batches one by one, after a reconnect, a handoff or a failover. Were
 * each to join the end of the queue, the last would wait six times as long as anyone else. A
 * producer whose window is full would wait twice as long.
 *
 * <p>Timestamps only hint at a retry, as a client may set any. So each place is kept for a bounded
 * number of requests.
 */
final class CatchUp {
  /** The requests that an idempotent producer may have in flight. */
  private static final int WINDOW = 5;

  /** ApiVersions, a login, Metadata, five retries, and the five batches that waited behind them. */
  private static final int RECONNECT_REQUESTS = 16;

  /** A batch that arrives so much older than its connection's freshest has been sent before. */
  private static final int RETRY_AGE_MS = 200;

  /** The least age of any batch so far. It includes the difference between the clocks. */
  private double freshestAgeMs = Double.POSITIVE_INFINITY;

  private int requestsLeft = RECONNECT_REQUESTS;
  private int extensions;

  boolean keepsPlace() {
    return requestsLeft > 0;
  }

  void onNewPlace() {
    extensions = 0;
  }

  void onAdmitted() {
    requestsLeft = Math.max(requestsLeft - 1, 0);
  }

  /** For an admitted write, with the timestamp at which the oldest of its batches ends. */
  void onWrite(long timestamp, long arrivedAfterMs, long nowMs) {
    if (timestamp < 0) {
      return;
    }
    if ((double) arrivedAfterMs - timestamp > freshestAgeMs + RETRY_AGE_MS && extensions < WINDOW) {
      // Other partitions' batches may fill the window before the next retry can follow.
      extend(WINDOW + 1);
    }
    freshestAgeMs = Math.min(freshestAgeMs, (double) nowMs - timestamp);
  }

  void onTurnOfWrites(long requests) {
    if (requests >= WINDOW && extensions == 0) {
      extend(1);
    }
  }

  private void extend(int requests) {
    extensions++;
    requestsLeft = Math.max(requestsLeft, requests);
  }
}
