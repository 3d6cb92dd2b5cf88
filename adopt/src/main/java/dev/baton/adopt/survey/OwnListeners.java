package dev.baton.adopt.survey;

import dev.baton.adopt.link.KafkaView;
import dev.baton.core.proto.ListenerInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * A node's Kafka listeners, and which of them stands for each listener of Kafka's brokers.
 *
 * @param unrestricted the names of those at which no ACL applies
 */
public record OwnListeners(List<ListenerInfo> all, List<String> unrestricted) {
  /** The one of the same name, or else the first. */
  public ListenerInfo standInFor(String ofKafka) {
    return all.stream()
        .filter(it -> isNamesake(it.getName(), ofKafka))
        .findFirst()
        .orElse(all.getFirst());
  }

  /** Kafka's listener whose addresses a client is given if it has come to this one of Baton's. */
  public String counterpartOf(String own, KafkaView view) {
    return view.listenerNames().stream()
        .filter(it -> standInFor(it).getName().equals(own))
        .max(
            Comparator.comparing((String it) -> isNamesake(own, it))
                .thenComparing(view.listener()::equals))
        .orElse(view.listener());
  }

  /** Without any, Baton enforces no ACLs. */
  boolean haveLogins() {
    return all.stream().anyMatch(it -> it.getMechanismsCount() > 0 || it.getNeedsCertificate());
  }

  /** Baton's names have only letters and digits. */
  static String nameFor(String ofKafka) {
    return ofKafka.toLowerCase(Locale.ROOT).replace("_", "").replace("-", "");
  }

  private static boolean isNamesake(String own, String ofKafka) {
    return own.equalsIgnoreCase(nameFor(ofKafka));
  }
}
