package dev.baton.adopt.survey;

import dev.baton.adopt.link.KafkaView;
import dev.baton.core.proto.ListenerInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * A node's Kafka listeners, and which of them stands for each listener of Kafka's brokers.
 *
 * @param written each one's settings, by its name and then by what follows its prefix
 */
public record OwnListeners(List<ListenerInfo> all, Map<String, Map<String, String>> written) {
  /** Those that a node with these settings would have, but for their addresses. */
  static OwnListeners of(Map<String, Map<String, String>> written) {
    var all = new ArrayList<ListenerInfo>();
    written.forEach(
        (name, settings) ->
            all.add(
                ListenerInfo.newBuilder()
                    .setName(name)
                    .setProtocol(settings.get("protocol"))
                    .addAllMechanisms(
                        BrokerListener.items(Set.of(settings.getOrDefault("sasl", ""))))
                    .setNeedsCertificate(settings.containsKey("client.ca.file"))
                    .build()));
    return new OwnListeners(all, written);
  }

  /** With the protocol, the mechanisms and what anonymous clients may do, in one spelling. */
  Map<String, String> settingsOf(ListenerInfo listener) {
    var settings = new HashMap<>(written.getOrDefault(listener.getName(), Map.of()));
    settings.put("protocol", listener.getProtocol());
    settings.put("sasl", String.join(",", listener.getMechanismsList()));
    settings.computeIfPresent("anonymous", (_, it) -> it.toLowerCase(Locale.ROOT));
    return settings;
  }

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
  public boolean haveLogins() {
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
