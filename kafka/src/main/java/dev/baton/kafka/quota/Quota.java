package dev.baton.kafka.quota;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.quota.ClientQuotaEntity.IP;

import java.net.InetAddress;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.jspecify.annotations.Nullable;

/**
 * One quota, without its value. The catalog keeps it as a realm config with a name such as {@code
 * quota/producer_byte_rate/client-id=/user=ann}.
 *
 * @param entity a name for each of Kafka's entity types, or {@link #DEFAULT}
 */
public record Quota(QuotaKind kind, Map<String, String> entity) {
  /** Kafka allows no entity an empty name. */
  public static final String DEFAULT = "";

  static final int MAX_NAME_CHARS = 255;

  private static final String PREFIX = "quota/";

  /** Throws {@link InvalidRequestException} unless it can be set. Null names are defaults. */
  public static Quota checked(String key, Map<String, ? extends @Nullable String> given) {
    QuotaKind kind = QuotaKind.named(key);
    if (given.isEmpty()) {
      throw new InvalidRequestException("A quota needs a user, a client-id or an ip");
    }
    if (given.containsKey(IP) && (given.size() > 1 || kind != QuotaKind.CONNECTION)) {
      throw new InvalidRequestException(
          "An ip has only a " + QuotaKind.CONNECTION.key + ", and goes with no user or client-id");
    }
    var entity = new TreeMap<String, String>();
    given.forEach((type, name) -> entity.put(type, checkedName(type, name)));
    return new Quota(kind, entity);
  }

  /** An address has many spellings, of which this gives the one that is stored. */
  public static String checkedName(String type, @Nullable String name) {
    if (!ClientQuotaEntity.isValidEntityType(type)) {
      throw new InvalidRequestException("Quotas are by user, client-id or ip, not by " + type);
    }
    if (name == null) {
      return DEFAULT;
    }
    if (name.isEmpty() || name.length() > MAX_NAME_CHARS) {
      throw new InvalidRequestException(
          "A quota's %s has 1 to %d characters".formatted(type, MAX_NAME_CHARS));
    }
    try {
      return type.equals(IP) ? InetAddress.ofLiteral(name).getHostAddress() : name;
    } catch (IllegalArgumentException e) {
      throw new InvalidRequestException(name + " is not an IP address", e);
    }
  }

  public static boolean isStoredAs(String realmConfig) {
    return realmConfig.startsWith(PREFIX);
  }

  static Quota storedAs(String realmConfig) {
    String[] parts = realmConfig.substring(PREFIX.length()).split("[/=]", -1);
    var entity = new TreeMap<String, String>();
    for (int i = 1; i < parts.length; i += 2) {
      entity.put(parts[i], URLDecoder.decode(parts[i + 1], UTF_8));
    }
    return new Quota(QuotaKind.named(parts[0]), entity);
  }

  public String storedName() {
    var name = new StringJoiner("/").add(PREFIX + kind.key);
    new TreeMap<>(entity)
        .forEach((type, own) -> name.add(type + "=" + URLEncoder.encode(own, UTF_8)));
    return name.toString();
  }

  /** Throws {@link InvalidRequestException} unless the quota can have that value. */
  public String storedValue(double value) {
    kind.check(value);
    return Double.toString(value);
  }
}
