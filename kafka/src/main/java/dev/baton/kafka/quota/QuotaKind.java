package dev.baton.kafka.quota;

import java.util.stream.Stream;
import org.apache.kafka.common.errors.InvalidRequestException;

/** What a quota limits, on each node by itself. */
public enum QuotaKind {
  PRODUCE("producer_byte_rate", 1),
  FETCH("consumer_byte_rate", 1),

  /** It is set in percent of one thread, and charged in nanoseconds. */
  REQUEST("request_percentage", 1e7),
  CONNECTION("connection_creation_rate", 1);

  /** Kafka's name for it. */
  public final String key;

  private final double unitsPerValue;

  QuotaKind(String key, double unitsPerValue) {
    this.key = key;
    this.unitsPerValue = unitsPerValue;
  }

  static QuotaKind named(String key) {
    return Stream.of(values())
        .filter(kind -> kind.key.equals(key))
        .findAny()
        .orElseThrow(
            () ->
                new InvalidRequestException(
                    "Baton has no quota %s. It has %s"
                        .formatted(key, Stream.of(values()).map(kind -> kind.key).toList())));
  }

  /** Throws unless Kafka would take the value too. */
  void check(double value) {
    if (!Double.isFinite(value) || value <= 0) {
      throw new InvalidRequestException(key + " must be a number above 0, not " + value);
    }
    if (this != REQUEST && value != Math.rint(value)) {
      throw new InvalidRequestException(key + " must be a whole number, not " + value);
    }
  }

  double unitsPerMs(double value) {
    return value / 1_000 * unitsPerValue;
  }
}
