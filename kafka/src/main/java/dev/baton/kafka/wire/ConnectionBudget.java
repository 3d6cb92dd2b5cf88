package dev.baton.kafka.wire;

import org.apache.kafka.common.protocol.ApiKeys;

/**
 * What one connection has in flight, against its own limits and the node's. A request counts from
 * the moment that its size is read until its answer is written.
 */
final class ConnectionBudget {
  /** Ordinary requests have fewer, and never cause a rest. */
  private static final int FREE_FIELDS = 1_000;

  private final NodeRoom room;
  private final ClientLoop loop;
  private final Runnable resume;
  private double owedRestMs;
  private int requests;
  private long bytes;

  ConnectionBudget(NodeRoom room, ClientLoop loop, Runnable resume) {
    this.room = room;
    this.loop = loop;
    this.resume = resume;
  }

  boolean isConnectionFull() {
    return requests >= Limits.CONNECTION_REQUESTS_IN_FLIGHT
        || bytes >= Limits.CONNECTION_BYTES_IN_FLIGHT;
  }

  /** False while the node has no room for the request. The connection is resumed when it has. */
  boolean reserve(int requestBytes, short apiKey) {
    if (apiKey == ApiKeys.FETCH.id && room.unsent.isFull()) {
      loop.forAnswerRoom().join(resume);
      return false;
    }
    if (requests == 0 && requestBytes <= Limits.SMALL_REQUEST_BYTES) {
      loop.forRequestRoom().addRoughly(requestBytes);
    } else if (!loop.forRequestRoom().claimFront() || !room.requests.take(requestBytes)) {
      loop.forRequestRoom().join(resume);
      return false;
    }
    stopWaiting();
    requests++;
    bytes += requestBytes;
    return true;
  }

  void stopWaiting() {
    loop.forRequestRoom().leave(resume);
    loop.forAnswerRoom().leave(resume);
  }

  /** A request has grown since it was granted, which holds later ones back. */
  void overdraw(int moreBytes) {
    room.requests.add(moreBytes);
    bytes += moreBytes;
  }

  void release(int requestBytes) {
    loop.forRequestRoom().addRoughly(-requestBytes);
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
