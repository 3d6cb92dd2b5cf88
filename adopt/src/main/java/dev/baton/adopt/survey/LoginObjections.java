package dev.baton.adopt.survey;

import static dev.baton.adopt.survey.Objections.when;
import static dev.baton.core.model.AdoptedProperties.ALLOW_EVERYONE;
import static dev.baton.core.model.AdoptedProperties.SUPER_USERS;

import dev.baton.adopt.link.KafkaSettings;
import dev.baton.adopt.link.KafkaView;
import dev.baton.core.model.Listeners;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.security.auth.KafkaPrincipal;

/**
 * Whatever would change who may do what, once Kafka's clients come to one node of Baton.
 *
 * @param supplied the lines of the brokers' files that the operator has repeated
 */
public record LoginObjections(
    KafkaView view, ServerConfigs configs, OwnListeners own, Map<String, String> supplied) {
  /** ZooKeeper's has the same rules, and gives way to the other in Kafka's migration to KRaft. */
  private static final Set<String> AUTHORIZERS =
      Set.of(
          "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
          "kafka.security.authorizer.AclAuthorizer");

  private static final String REPEAT = " to the adoption's file, and repeat any baton init --adopt";

  /** The settings, by listener, against which nothing would stand that they can mend. */
  static Map<String, Map<String, String>> fittingListeners(KafkaView view, ServerConfigs configs) {
    List<BrokerListener> theirs = BrokerListener.allOf(view, configs);
    boolean haveLogins = theirs.stream().anyMatch(it -> it.hasSasl() || it.namesByCertificate());
    var all = new TreeMap<String, Map<String, String>>();
    for (BrokerListener listener : theirs) {
      var settings = new TreeMap<String, String>();
      new ListenerNeeds(listener, Map.of())
          .needs.stream()
              .filter(it -> !it.value().isEmpty())
              .forEach(it -> settings.put(it.key(), it.value()));
      if (!listener.hasSasl()
          && !listener.namesByCertificate()
          && (haveLogins || configs.hasAuthorizer())) {
        settings.put("anonymous", "acls");
      }
      all.put(OwnListeners.nameFor(listener.name()), settings);
    }
    if (configs.hasAuthorizer() && !haveLogins) { // Only a listener with logins turns ACLs on.
      all.put("logins", Map.of("protocol", "SASL_PLAINTEXT", "sasl", "SCRAM-SHA-512"));
    }
    return all;
  }

  Stream<String> refusals() {
    return Stream.of(
            theirs().flatMap(it -> needsOf(it).refusals.stream()), toOwnSettings(), toRights())
        .flatMap(it -> it);
  }

  /** The part of the refusals that can differ from node to node. */
  public Stream<String> toOwnSettings() {
    return theirs().flatMap(this::toListener);
  }

  Stream<String> doubts() {
    return theirs().flatMap(it -> needsOf(it).doubts.stream());
  }

  private Stream<BrokerListener> theirs() {
    return BrokerListener.allOf(view, configs).stream();
  }

  private ListenerNeeds needsOf(BrokerListener theirs) {
    return new ListenerNeeds(theirs, own.settingsOf(own.standInFor(theirs.name())));
  }

  private Stream<String> toListener(BrokerListener theirs) {
    var standIn = own.standInFor(theirs.name());
    Map<String, String> settings = own.settingsOf(standIn);
    List<ListenerNeeds.Need> unmet =
        needsOf(theirs).needs.stream()
            .filter(it -> !it.isMetBy().test(settings.getOrDefault(it.key(), "")))
            .toList();
    String name = OwnListeners.nameFor(theirs.name());
    // A listener that stands in for want of a namesake may have to stay as it is for another.
    Stream<String> mendable =
        standIn.getName().equals(name) || unmet.isEmpty()
            ? unmet.stream().map(it -> remedy(theirs, it.cause(), change(name, it)))
            : Stream.of(
                remedy(
                    theirs,
                    unmet.getFirst().cause() + ", unlike Baton's " + standIn.getName(),
                    "give every node a listener.%s, as baton check-kafka prints it"
                        .formatted(name)));
    boolean liftsAcls =
        configs.hasAuthorizer()
            && "unrestricted".equals(settings.get("anonymous"))
            && !KafkaSettings.superUsers(supplied).contains(KafkaPrincipal.ANONYMOUS.getName());
    return Stream.concat(
        mendable,
        when(
            liftsAcls,
            remedy(
                theirs,
                "enforces ACLs",
                "set " + Listeners.prefixOf(standIn.getName()) + ".anonymous=acls")));
  }

  private static String remedy(BrokerListener theirs, String cause, String remedy) {
    return "Kafka's listener %s %s; %s".formatted(theirs.name(), cause, remedy);
  }

  private static String change(String listener, ListenerNeeds.Need need) {
    return need.value().isEmpty()
        ? "remove %s.%s on every node".formatted(Listeners.prefixOf(listener), need.key())
        : "on every node, set " + line(listener, need.key(), need.value());
  }

  /** As a node's config has it. */
  static String line(String listener, String key, String value) {
    return "%s.%s=%s".formatted(Listeners.prefixOf(listener), key, value.replace("\\", "\\\\"));
  }

  private Stream<String> toRights() {
    Stream<String> ofTokens =
        when(
            !view.image().delegationTokens().isEmpty(),
            "Kafka has delegation tokens, which Baton does not accept; give their holders SCRAM passwords, and expire the tokens");
    if (!configs.hasAuthorizer()) {
      return Stream.concat(
          ofTokens,
          when(
              own.haveLogins() && !configs.allowsAll(),
              "only Kafka's controllers have an authorizer, and Baton enforces ACLs on all requests or none; add ACLs for the clients, and give the brokers the same authorizer.class.name"));
    }
    String everyone = supplied.get(ALLOW_EVERYONE);
    return Stream.of(
            ofTokens,
            configs.valuesOf(ServerConfigs.AUTHORIZER).stream()
                .filter(it -> !it.isBlank() && !AUTHORIZERS.contains(it))
                .map(
                    it ->
                        "Baton cannot run the authorizer %s; write its rules as ACLs, and change to Kafka's StandardAuthorizer"
                            .formatted(it)),
            when(
                !own.haveLogins(),
                "Kafka enforces ACLs, and Baton does so only with logins; give every node a listener with sasl, and the others anonymous=acls"),
            when(isSet(ALLOW_EVERYONE) && everyone == null, hidden(ALLOW_EVERYONE)),
            when(
                isSet(ALLOW_EVERYONE) && everyone != null && !everyone.equalsIgnoreCase("false"),
                "Kafka sets %s, and Baton refuses whatever no ACL allows; add ACLs for all that clients use, and remove that line from the brokers"
                    .formatted(ALLOW_EVERYONE)),
            when(isSet(SUPER_USERS) && !supplied.containsKey(SUPER_USERS), hidden(SUPER_USERS)))
        .flatMap(it -> it);
  }

  static String hidden(String config) {
    return "Kafka sets %s, and shows it to nobody; add that line%s".formatted(config, REPEAT);
  }

  private boolean isSet(String config) {
    return !configs.valuesOf(config).isEmpty();
  }
}
