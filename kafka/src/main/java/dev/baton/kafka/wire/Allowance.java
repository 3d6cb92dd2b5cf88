package dev.baton.kafka.wire;

import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * What one connection has in flight, against its own limits and the node's. A request counts from
 * the moment that its size is read until its answer is written.
 */
final class Allowance {
  /** Ordinary requests have fewer, and never cause a rest. */
  private static final int FREE_FIELDS = 1_000;

  private final NodeRoom room;
  private final AtomicLong nodeBytes;
  private double owedRestMs;
  private int requests;
  private long bytes;

  Allowance(NodeRoom room) {
    this.room = room;
    this.nodeBytes = room.requestBytes;
  }

  boolean isConnectionFull() {
    return requests >= Limits.CONNECTION_REQUESTS_IN_FLIGHT
        || bytes >= Limits.CONNECTION_BYTES_IN_FLIGHT;
  }

  /** False while the node as a whole has no room for the request. */
  boolean reserve(int requestBytes, short apiKey) {
    if (apiKey == ApiKeys.FETCH.id && room.isFullOfAnswers()) {
      return false;
    }
    boolean exempt = requests == 0 && requestBytes <= Limits.SMALL_REQUEST_BYTES;
    if (nodeBytes.addAndGet(requestBytes) > Limits.NODE_BYTES_IN_FLIGHT && !exempt) {
      nodeBytes.addAndGet(-requestBytes);
      room.requestsDelayed.incrementAndGet();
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

  /**
   * How long the connection must rest after a request that was far more work than its size shows.
   * Otherwise a few kilobytes of them, pipelined, would keep a loop from all its other clients.
   */
  int restMsAfter(int requestBytes, int fields, long expandedBytes) {
    long excessBytes = expandedBytes - (long) Limits.FREE_EXPANSION * requestBytes;
    if (fields <= FREE_FIELDS && excessBytes <= 0) {
      return 0;
    }
    owedRestMs += (double) fields / Limits.FIELDS_PER_REST_MS;
    owedRestMs += (double) Math.max(excessBytes, 0) / Limits.EXPANDED_BYTES_PER_REST_MS;
    int restMs = (int) owedRestMs;
    owedRestMs -= restMs;
    return restMs;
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
