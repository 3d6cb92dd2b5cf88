package dev.baton.kafka.login;

import java.util.List;

/**
 * Turns on authentication, and with it ACLs.
 *
 * @param leaseMs how long the node serves clients without confirming its users and ACLs
 */
public record SaslSettings(List<String> mechanisms, long leaseMs) {
  public static final long DEFAULT_LEASE_MS = 30_000;

  static final String PLAIN = "PLAIN";

  private static final List<String> KNOWN = List.of("SCRAM-SHA-256", "SCRAM-SHA-512", PLAIN);

  /** Throws {@link IllegalArgumentException} unless there are mechanisms, and all are known. */
  public SaslSettings {
    if (mechanisms.isEmpty() || !KNOWN.containsAll(mechanisms)) {
      throw new IllegalArgumentException(
          "'" + String.join(",", mechanisms) + "' is not a list of " + String.join(", ", KNOWN));
    }
    mechanisms = mechanisms.stream().distinct().toList();
  }

  /** PLAIN sends the password itself, so it needs TLS wherever the network can be overheard. */
  public boolean offersPlain() {
    return mechanisms.contains(PLAIN);
  }
}
