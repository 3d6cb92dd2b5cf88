package dev.baton.kafka.wire;

import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.memory.NodeRoom;
import dev.baton.kafka.memory.SharedBytes;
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
  private final SharedBytes.Line forPartitionRoom;
  private final Runnable resume;
  private double owedRestMs;
  private int requests;
  private long bytes;

  // Of the requests in flight, those that may rightly go unanswered for long.
  private int joins;
  private int fetches;

  /** What has been reserved since the oldest join or sync in flight. */
  private long bytesBehindJoin;

  /** The next request's part of {@link NodeRoom#partitions}. */
  private int reservedPartitionBytes;

  ConnectionBudget(NodeRoom room, ClientLoop loop, Runnable resume) {
    this.room = room;
    this.loop = loop;
    this.forPartitionRoom = room.partitions.lineOf(loop.events());
    this.resume = resume;
  }

  /**
   * Whether the next request must wait for earlier ones. Answers go in order, so whatever starts
   * behind a join or a long poll keeps its part of the node's room for as long as that lasts.
   */
  boolean mustAwaitAnswers(int requestBytes, short apiKey) {
    if (requests >= Limits.CONNECTION_REQUESTS_IN_FLIGHT
        || bytes >= Limits.CONNECTION_BYTES_IN_FLIGHT) {
      return true;
    }
    if (joins > 0) {
      return apiKey == ApiKeys.PRODUCE.id
          || bytesBehindJoin + requestBytes > Limits.SMALL_REQUEST_BYTES
          || partitionBytes(apiKey, requestBytes) > 0;
    }
    // A request of any other kind ends the poll.
    return fetches > 0 && apiKey == ApiKeys.FETCH.id && partitionBytes(apiKey, requestBytes) > 0;
  }

  boolean awaitsOtherMembers() {
    return joins > 0;
  }

  /** False while the node has no room for the request. The connection is resumed when it has. */
  boolean reserve(int requestBytes, short apiKey) {
    if (!reservePartitions(requestBytes, apiKey)) {
      forPartitionRoom.join(resume);
      return false;
    }
    if (requests == 0 && requestBytes <= Limits.SMALL_REQUEST_BYTES) {
      loop.forRequestRoom().addRoughly(requestBytes);
    } else if (!loop.forRequestRoom().takeOrJoin(requestBytes, resume)) {
      return false;
    }
    stopWaiting();
    requests++;
    bytes += requestBytes;
    bytesBehindJoin = joins > 0 ? bytesBehindJoin + requestBytes : 0;
    return true;
  }

  boolean hasReservedPartitions() {
    return reservedPartitionBytes > 0;
  }

  /** The next request will not start. */
  void skipNext() {
    stopWaiting();
    returnPartitions();
  }

  /** The next request will not start soon. */
  void returnPartitions() {
    if (hasReservedPartitions()) {
      room.partitions.add(-reservedPartitionBytes);
      reservedPartitionBytes = 0;
    }
  }

  /** False while clients have too much unread for a large answer to be made. It is then resumed. */
  boolean hasRoomForAnswer(short apiKey) {
    if (room.unsent.isFull() && ApiKeys.hasId(apiKey) && answerBytes(ApiKeys.forId(apiKey)) > 0) {
      loop.forAnswerRoom().join(resume);
      return false;
    }
    return true;
  }

  private boolean reservePartitions(int requestBytes, short apiKey) {
    int wanted = partitionBytes(apiKey, requestBytes);
    if (wanted == 0 || hasReservedPartitions()) {
      return true;
    }
    if (forPartitionRoom.claimFront() && room.partitions.take(wanted)) {
      reservedPartitionBytes = wanted;
    }
    return hasReservedPartitions();
  }

  private static int partitionBytes(short apiKey, int requestBytes) {
    if (!ApiKeys.hasId(apiKey)) {
      return 0;
    }
    return switch (ApiKeys.forId(apiKey)) {
      case FETCH, LIST_OFFSETS, OFFSET_FOR_LEADER_EPOCH ->
          requestBytes > Limits.FEW_PARTITIONS_BYTES
              ? Limits.PARTITION_EXPANSION * requestBytes
              : 0;
      // Whatever waits for a leader, or is sent on to one, is copied.
      case PRODUCE -> requestBytes > Limits.REQUEST_BYTES ? 3 * requestBytes : 0;
      case DESCRIBE_LOG_DIRS,
          DESCRIBE_PRODUCERS,
          LIST_CONFIG_RESOURCES,
          LIST_PARTITION_REASSIGNMENTS,
          LIST_GROUPS,
          LIST_TRANSACTIONS,
          DESCRIBE_ACLS,
          DESCRIBE_CLIENT_QUOTAS,
          DESCRIBE_USER_SCRAM_CREDENTIALS ->
          Limits.LISTING_BYTES;
      default -> 0;
    };
  }

  private void stopWaiting() {
    forPartitionRoom.leave(resume);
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

  void expectAnswer(Exchange exchange) {
    count(exchange.header().apiKey(), 1);
    exchange.partitionBytes = reservedPartitionBytes;
    reservedPartitionBytes = 0;
  }

  void answered(Exchange exchange) {
    count(exchange.header().apiKey(), -1);
    if (exchange.partitionBytes > 0) {
      room.partitions.add(-exchange.partitionBytes);
    }
    if (exchange.whenWritten != null) {
      exchange.whenWritten.run();
    }
  }

  private void count(ApiKeys api, int more) {
    bytes += (long) more * answerBytes(api);
    joins += api == ApiKeys.JOIN_GROUP || api == ApiKeys.SYNC_GROUP ? more : 0;
    fetches += api == ApiKeys.FETCH ? more : 0;
  }

  /** These requests are small, but a client that pipelines them could pile up huge answers. */
  private static int answerBytes(ApiKeys api) {
    return switch (api) {
      case FETCH -> Limits.FETCH_BYTES;
      case METADATA,
          DESCRIBE_CONFIGS,
          DESCRIBE_ACLS,
          DESCRIBE_CLIENT_QUOTAS,
          DESCRIBE_LOG_DIRS,
          DESCRIBE_USER_SCRAM_CREDENTIALS,
          DESCRIBE_GROUPS,
          CONSUMER_GROUP_DESCRIBE,
          LIST_GROUPS,
          DESCRIBE_TRANSACTIONS,
          DESCRIBE_PRODUCERS,
          LIST_CONFIG_RESOURCES,
          LIST_PARTITION_REASSIGNMENTS,
          ELECT_LEADERS,
          LIST_TRANSACTIONS,
          OFFSET_FETCH ->
          1 << 20;
      default -> 0;
    };
  }
}
