package dev.baton.kafka.wire;

import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * What one connection has in flight, against its own limits and the node's. A request counts from
 * the moment that its size is read until its answer is written.
 */
final class Allowance {
  private final AtomicLong nodeBytes;
  private int requests;
  private long bytes;

  Allowance(AtomicLong nodeBytes) {
    this.nodeBytes = nodeBytes;
  }

  boolean isConnectionFull() {
    return requests >= Limits.CONNECTION_REQUESTS_IN_FLIGHT
        || bytes >= Limits.CONNECTION_BYTES_IN_FLIGHT;
  }

  /** False while the node as a whole has no room for the request. */
  boolean reserve(int requestBytes) {
    boolean exempt = requests == 0 && requestBytes <= Limits.SMALL_REQUEST_BYTES;
    if (nodeBytes.addAndGet(requestBytes) > Limits.NODE_BYTES_IN_FLIGHT && !exempt) {
      nodeBytes.addAndGet(-requestBytes);
      return false;
    }
    requests++;
    bytes += requestBytes;
    return true;
  }

  /** A request has grown since it was granted, which holds later ones back. */
  void overdraw(int moreBytes) {
    nodeBytes.addAndGet(moreBytes);
    bytes += moreBytes;
  }

  void release(int requestBytes) {
    nodeBytes.addAndGet(-requestBytes);
    requests--;
    bytes -= requestBytes;
  }

  void expectAnswer(ApiKeys api) {
    bytes += answerBytes(api);
  }

  void answered(ApiKeys api) {
    bytes -= answerBytes(api);
  }

  /** These requests are small, but a client that pipelines them could pile up huge answers. */
  private static int answerBytes(ApiKeys api) {
    return switch (api) {
      case FETCH -> Limits.FETCH_BYTES;
      case METADATA -> 1 << 20;
      default -> 0;
    };
  }
}
