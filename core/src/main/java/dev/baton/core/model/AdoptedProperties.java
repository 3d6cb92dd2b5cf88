package dev.baton.core.model;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The part of an adopted Kafka's client properties that may be sent to a node and stored in the
 * catalog. Journals and backups keep whatever the catalog has held, so every other property stays
 * in the operator's file, which each node reads for itself.
 */
public final class AdoptedProperties {
  /** Names the file, if it has other properties, or super users that it may later take away. */
  public static final String FILE = "properties.file";

  /** As in a broker's file. Kafka shows it to nobody, so the operator must repeat it. */
  public static final String SUPER_USERS = "super.users";

  /** Likewise. */
  public static final String ALLOW_EVERYONE = "allow.everyone.if.no.acl.found";

  /** How Baton comes to Kafka: as its {@code brokers}, or as a {@code client}. */
  public static final String AS = "adopt.as";

  /** Baton's own on Kafka, where its login has no user name. It stays in the file. */
  public static final String PRINCIPAL = "adopt.principal";

  private static final Set<String> PUBLIC =
      Set.of(FILE, AS, "bootstrap.servers", "bootstrap.controllers", SUPER_USERS, ALLOW_EVERYONE);

  private AdoptedProperties() {}

  /** Throws an {@link IllegalArgumentException} if they name neither way. */
  public static boolean isAsClient(Map<String, String> properties) {
    return switch (properties.getOrDefault(AS, "brokers").strip().toLowerCase(Locale.ROOT)) {
      case "client" -> true;
      case "brokers" -> false;
      default -> throw new IllegalArgumentException(AS + " must be client or brokers");
    };
  }

  /** {@code all} are the properties in the file. */
  public static Map<String, String> publicPart(Map<String, String> all, String file) {
    Map<String, String> part = inLowerCase(all);
    if (part.keySet().retainAll(PUBLIC) || part.containsKey(SUPER_USERS)) {
      part.put(FILE, file);
    }
    return part;
  }

  /**
   * Kafka's client would pass over a name with a capital. Only a config provider's may have one.
   */
  public static Map<String, String> inLowerCase(Map<String, String> written) {
    var all = new TreeMap<String, String>();
    written.forEach(
        (name, value) ->
            all.put(
                name.startsWith("config.providers.") ? name : name.toLowerCase(Locale.ROOT),
                value));
    return all;
  }

  /** The refusal names no key, since a key of a malformed file can be part of a password. */
  public static void requirePublic(Map<String, String> properties) {
    if (!PUBLIC.containsAll(properties.keySet())) {
      throw new IllegalArgumentException(
          "adopt takes only %s; put the other properties in that file, on every node"
              .formatted(new TreeSet<>(PUBLIC)));
    }
  }
}
