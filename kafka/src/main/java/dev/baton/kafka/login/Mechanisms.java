package dev.baton.kafka.login;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The SASL mechanisms that a listener can offer. */
public final class Mechanisms {
  /** It sends the password itself, so it needs TLS wherever the network can be overheard. */
  public static final String PLAIN = "PLAIN";

  /** Whoever overhears a token can use it, so this needs TLS as PLAIN does. */
  public static final String OAUTHBEARER = "OAUTHBEARER";

  public static final List<String> KNOWN =
      List.of("SCRAM-SHA-256", "SCRAM-SHA-512", PLAIN, OAUTHBEARER);

  private Mechanisms() {}

  /** Throws {@link IllegalArgumentException} unless all that the list names are known. */
  public static List<String> parse(String list) {
    List<String> named =
        Stream.of(list.toUpperCase(Locale.ROOT).split("\\s*,\\s*")).distinct().toList();
    if (named.isEmpty() || !KNOWN.containsAll(named)) {
      throw new IllegalArgumentException(
          "'" + String.join(",", named) + "' is not a list of " + String.join(", ", KNOWN));
    }
    return named;
  }
}
