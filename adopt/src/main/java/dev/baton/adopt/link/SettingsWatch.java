package dev.baton.adopt.link;

import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Notices when the settings for Kafka change, as when an operator gives the file a new password.
 */
public final class SettingsWatch {
  private @Nullable KafkaSettings inUse;
  private @Nullable KafkaSettings lastRead;

  /**
   * Gives the settings with which to connect anew, if there are any. A change counts once two calls
   * have seen it, so that a half-written file ends no connection. It blocks, and throws as {@link
   * KafkaSettings#read} does. Calls must not overlap.
   */
  public Optional<KafkaSettings> poll(Map<String, String> ofCatalog) {
    KafkaSettings read = KafkaSettings.read(ofCatalog);
    boolean isSteady = inUse == null || read.equals(lastRead);
    lastRead = read;
    if (!isSteady || read.equals(inUse)) {
      return Optional.empty();
    }
    read.verify();
    inUse = read;
    return Optional.of(read);
  }
}
