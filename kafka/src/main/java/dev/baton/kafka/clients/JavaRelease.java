package dev.baton.kafka.clients;

import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * The releases of Apache's Java client that Baton must tell apart, oldest first. A connection's
 * requests prove a lower bound. The version that it gives is only a claim: a shaded jar gives none,
 * and Confluent numbers its builds differently.
 */
enum JavaRelease {
  BEFORE_4,
  FROM_4_0,
  FROM_4_4;

  private static final Pattern NUMBERS = Pattern.compile("(\\d{1,4})\\.(\\d{1,4})\\.");

  /** Confluent Platform 7.6 holds Kafka 3.6, and 8.0 holds 4.0. */
  private static final Pattern CONFLUENT = Pattern.compile("-(ccs|ce)\\b");

  private static final int CONFLUENT_LEAD = 4;

  static JavaRelease claimedBy(String version) {
    var numbers = NUMBERS.matcher(version);
    if (!numbers.lookingAt()) {
      return BEFORE_4;
    }
    int lead = CONFLUENT.matcher(version).find() ? CONFLUENT_LEAD : 0;
    int major = Integer.parseInt(numbers.group(1)) - lead;
    int minor = Integer.parseInt(numbers.group(2));
    return major < 4 ? BEFORE_4 : major == 4 && minor < 4 ? FROM_4_0 : FROM_4_4;
  }

  /** The oldest release that can send such a request. */
  static JavaRelease provedBy(ApiKeys key, short version) {
    return switch (key) {
      case API_VERSIONS -> version >= 5 ? FROM_4_4 : BEFORE_4;
      case CONSUMER_GROUP_HEARTBEAT -> version >= 1 ? FROM_4_0 : BEFORE_4;
      case METADATA -> version >= 13 ? FROM_4_0 : BEFORE_4;
      case PRODUCE -> version >= 12 ? FROM_4_0 : BEFORE_4;
      case LIST_OFFSETS -> version >= 10 ? FROM_4_0 : BEFORE_4;
      default -> BEFORE_4;
    };
  }

  JavaRelease atLeast(JavaRelease other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
