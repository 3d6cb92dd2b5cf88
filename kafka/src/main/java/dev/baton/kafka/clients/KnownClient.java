package dev.baton.kafka.clients;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.core.model.Listeners;
import dev.baton.core.proto.ClientRecord;

/**
 * What all connections of a client have in common, on any node. Processes that share all of it
 * cannot be told apart.
 *
 * @param key a hash of the id, user, host and listener, by which nodes name the client to each
 *     other
 * @param hostKey the same for all clients of its host and listener
 */
public record KnownClient(long key, long hostKey, String clientId, String user, String host) {
  private static final int MAX_TEXT_LENGTH = 200;

  /** A firewall may pass one listener and not another, so their clients never count as one. */
  public static KnownClient of(String clientId, String user, String host, String listener) {
    // Releases before 0.7.0 have only the default listener, and hash the host alone.
    String origin = listener.equals(Listeners.DEFAULT) ? host : host + " " + listener;
    long key =
        Hashing.xxh3_64()
            .hashStream()
            .putString(clientId)
            .putString(user)
            .putString(origin)
            .getAsLong();
    return new KnownClient(
        key, Hashing.xxh3_64().hashCharsToLong(origin), printable(clientId), printable(user), host);
  }

  public ClientRecord.Builder newRecord() {
    return ClientRecord.newBuilder()
        .setClient(key)
        .setClientId(clientId)
        .setUser(user)
        .setHost(host);
  }

  /** A client chooses this text, so it is cut short, and loses what a terminal would act on. */
  public static String printable(String text) {
    return printable(text, MAX_TEXT_LENGTH);
  }

  static String printable(String text, int maxLength) {
    char[] shown = text.substring(0, Math.min(text.length(), maxLength)).toCharArray();
    for (int i = 0; i < shown.length; i++) {
      shown[i] =
          switch (Character.getType(shown[i])) {
            case Character.CONTROL,
                Character.FORMAT,
                Character.SURROGATE,
                Character.LINE_SEPARATOR,
                Character.PARAGRAPH_SEPARATOR ->
                '?';
            default -> shown[i];
          };
    }
    return new String(shown);
  }
}
