package dev.baton.bench.light;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.internals.ExponentialBackoff;

/** The defaults of the stock Java client, and the versions of the requests that it sends. */
final class Stock {
  /** Brokers may choose by this how to send a client elsewhere, and these behave like that one. */
  static final String SOFTWARE_NAME = "apache-kafka-java";

  static final ExponentialBackoff RETRY_BACKOFF = new ExponentialBackoff(100, 2, 1_000, 0.2);
  static final ExponentialBackoff RECONNECT_BACKOFF = new ExponentialBackoff(50, 2, 1_000, 0.2);
  static final int CONNECT_TIMEOUT_MS = 10_000;
  static final int REQUEST_TIMEOUT_MS = 30_000;
  static final int API_TIMEOUT_MS = 60_000;
  static final int METADATA_MAX_AGE_MS = 300_000;

  static final int PRODUCER_REQUESTS_IN_FLIGHT = 5;
  static final int BATCH_BYTES = 16_384;
  static final int REQUEST_BYTES = 1 << 20;
  static final int DELIVERY_TIMEOUT_MS = 120_000;

  static final int CONSUMER_REQUESTS_IN_FLIGHT = 100;
  static final int FETCH_WAIT_MS = 500;
  static final int FETCH_MIN_BYTES = 1;
  static final int FETCH_BYTES = 50 << 20;
  static final int PARTITION_FETCH_BYTES = 1 << 20;
  static final int HEARTBEAT_INTERVAL_MS = 3_000;
  static final int SESSION_TIMEOUT_MS = 45_000;
  static final int REBALANCE_TIMEOUT_MS = 300_000;

  /** One version of each request, so a broker must be as recent as Kafka 4.1. */
  static final Map<ApiKeys, Integer> VERSIONS =
      new EnumMap<>(
          Map.ofEntries(
              Map.entry(ApiKeys.API_VERSIONS, 4),
              Map.entry(ApiKeys.METADATA, 13),
              Map.entry(ApiKeys.INIT_PRODUCER_ID, 5),
              Map.entry(ApiKeys.PRODUCE, 13),
              Map.entry(ApiKeys.FETCH, 18),
              Map.entry(ApiKeys.LIST_OFFSETS, 10),
              Map.entry(ApiKeys.FIND_COORDINATOR, 6),
              Map.entry(ApiKeys.JOIN_GROUP, 9),
              Map.entry(ApiKeys.SYNC_GROUP, 5),
              Map.entry(ApiKeys.HEARTBEAT, 4),
              Map.entry(ApiKeys.LEAVE_GROUP, 5),
              Map.entry(ApiKeys.CONSUMER_GROUP_HEARTBEAT, 1),
              Map.entry(ApiKeys.OFFSET_COMMIT, 9),
              Map.entry(ApiKeys.OFFSET_FETCH, 9)));

  private Stock() {}

  static short version(ApiKeys api) {
    return requireNonNull(VERSIONS.get(api)).shortValue();
  }

  static boolean isRetriable(Errors error) {
    return error.exception() instanceof RetriableException;
  }
}
