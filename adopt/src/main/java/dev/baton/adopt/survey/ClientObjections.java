package dev.baton.adopt.survey;

import static dev.baton.adopt.survey.Objections.when;
import static org.apache.kafka.common.internals.Topic.isInternal;
import static org.apache.kafka.server.config.ServerTopicConfigSynonyms.TOPIC_CONFIG_SYNONYMS;

import dev.baton.adopt.fence.OriginalAcls;
import dev.baton.adopt.link.KafkaView;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.model.AdoptedProperties;
import dev.baton.core.model.Listeners;
import dev.baton.core.proto.Acl;
import dev.baton.kafka.admin.ForeignSettings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.TopicConfig;

/** The objections that hold only where Baton is a client of Kafka. */
record ClientObjections(
    KafkaView view, ServerConfigs configs, OwnListeners own, Map<String, String> supplied) {
  private static final int NAMED_USERS = 5;

  /** Baton forwards every write under its own login, so it must check what Kafka would have. */
  Stream<String> toLogins() {
    if (!configs.hasAuthorizer()) {
      return Stream.empty();
    }
    return Stream.concat(
        when(
            !own.haveLogins(),
            "Kafka enforces ACLs, and Baton does so only with logins; give every node a listener with sasl, and the others anonymous=acls"),
        own.all().stream()
            .filter(it -> "unrestricted".equals(own.settingsOf(it).get("anonymous")))
            .map(
                it ->
                    "Kafka enforces ACLs; set %s.anonymous=acls"
                        .formatted(Listeners.prefixOf(it.getName()))));
  }

  /** Baton allows nothing for want of an ACL, unless it is told that Kafka does. */
  Stream<String> toOpenResources() {
    String everyone = supplied.get(AdoptedProperties.ALLOW_EVERYONE);
    if (everyone == null) {
      return when(
          configs.hasAuthorizer() && !configs.valuesOf(AdoptedProperties.ALLOW_EVERYONE).isEmpty(),
          LoginObjections.hidden(AdoptedProperties.ALLOW_EVERYONE));
    } else if (!OriginalAcls.allowsEveryone(supplied, view).orElseThrow()) {
      return when(
          OriginalAcls.saysEveryoneIsAllowed(supplied).orElseThrow(),
          "Baton's file has %s=true, but Kafka refuses what no ACL covers, and so does Baton; correct the file, and repeat baton init --adopt"
              .formatted(AdoptedProperties.ALLOW_EVERYONE));
    }
    List<Acl> acls =
        view.image().acls().acls().values().stream()
            .flatMap(it -> ForeignSettings.ofAcl(it.toBinding(), true).stream())
            .toList();
    return OriginalAcls.objection(acls).stream();
  }

  /** Other authorizers than Kafka's own know groups and roles, and Baton has only users. */
  Stream<String> toDenials() {
    return view.image().acls().acls().values().stream()
        .filter(it -> it.permissionType() == AclPermissionType.DENY)
        .map(it -> it.principal())
        .filter(it -> !it.startsWith("User:"))
        .distinct()
        .sorted()
        .limit(NAMED_USERS)
        .map(
            "Baton cannot tell whom the denials for %s bind; replace them by denials for users"
                ::formatted);
  }

  /** Kafka tells a client no password, and none of its super users. */
  Check toUsers() {
    var named = new TreeSet<String>();
    view.image().acls().acls().values().stream()
        .filter(it -> it.permissionType() == AclPermissionType.ALLOW)
        .forEach(it -> named.add(it.principal()));
    named.remove("User:*");
    String some = named.stream().limit(NAMED_USERS).collect(Collectors.joining(", "));
    return Check.of(
        "users",
        Result.WARNING,
        when(
            configs.hasAuthorizer(),
            "Baton copies Kafka's ACLs, but no passwords and no super users; give each application a login on Baton under its name on Kafka"
                + (named.isEmpty() ? "" : ", such as " + some)),
        "Kafka lets everyone do everything");
  }

  Stream<String> toUnreadable() {
    return view.polled().stream()
        .flatMap(it -> it.unreadable().entrySet().stream())
        .filter(it -> !isInternal(it.getKey()))
        .map(it -> "topic %s: %s".formatted(it.getKey(), it.getValue()));
  }

  Stream<String> toTopic(String topic) {
    return Stream.concat(toRewriting(topic), toElections(topic));
  }

  /** What Kafka would store otherwise than Baton has, so that the topic could not go back. */
  private Stream<String> toRewriting(String topic) {
    return when(
        inForce(topic, TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG).equals("LogAppendTime"),
        "Kafka would give new timestamps to the records that Baton writes back; set its message.timestamp.type to CreateTime until Kafka is retired");
  }

  private Stream<String> toElections(String topic) {
    return when(
        Boolean.parseBoolean(inForce(topic, TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG)),
        "Kafka could lose records that Baton has acknowledged; set its unclean.leader.election.enable to false");
  }

  private String inForce(String topic, String name) {
    String ofBrokers = Objects.requireNonNullElse(TOPIC_CONFIG_SYNONYMS.get(name), name);
    return view.configs(topic)
        .getOrDefault(name, configs.valuesOf(ofBrokers).stream().findFirst().orElse(""));
  }
}
