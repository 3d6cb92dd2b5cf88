package dev.baton.adopt.link;

import dev.baton.core.model.AdoptedProperties;
import java.io.File;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Notices when the settings for Kafka change, as when an operator gives the file a new password, or
 * its trust store a new CA.
 */
public final class SettingsWatch {
  /** With the times at which its key and trust stores were written. */
  private record Reading(KafkaSettings settings, Map<String, Long> storesWrittenMs) {}

  private @Nullable Reading inUse;
  private @Nullable Reading lastRead;

  /** Kept until the next poll, by which time the new links share them. */
  private @Nullable OpenLogins justOpened;

  /**
   * Gives the settings with which to connect anew, if there are any. A change counts once two calls
   * have seen it, so that a half-written file ends no connection. It blocks, and throws as {@link
   * KafkaSettings#read} does. Calls must not overlap.
   */
  public Optional<KafkaSettings> poll(Map<String, String> ofCatalog) {
    if (justOpened != null) {
      justOpened.close();
    }
    KafkaSettings settings = KafkaSettings.read(ofCatalog);
    var read =
        new Reading(
            settings,
            settings.properties().entrySet().stream()
                .filter(it -> it.getKey().endsWith("store.location"))
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey, it -> new File(it.getValue().strip()).lastModified())));
    boolean isSteady = inUse == null || read.equals(lastRead);
    lastRead = read;
    if (!isSteady || read.equals(inUse)) {
      return Optional.empty();
    }
    justOpened = new OpenLogins(settings);
    inUse = read;
    return Optional.of(settings);
  }

  /** Takes what the last poll took, and leaves out the super users that the file no longer has. */
  public Map<String, String> withoutDemoted(Map<String, String> ofCatalog) {
    var left = new HashMap<>(ofCatalog);
    Reading steady = inUse;
    if (steady != null && steady.equals(lastRead)) {
      left.computeIfPresent(
          AdoptedProperties.SUPER_USERS, steady.settings().properties()::getOrDefault);
    }
    return left;
  }
}
