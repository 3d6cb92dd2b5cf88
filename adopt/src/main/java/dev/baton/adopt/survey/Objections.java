package dev.baton.adopt.survey;

import static org.apache.kafka.common.config.TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG;
import static org.apache.kafka.common.internals.Topic.GROUP_METADATA_TOPIC_NAME;

import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaView;
import dev.baton.core.api.Catalog;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.admin.ForeignSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.metadata.BrokerRegistration;

/**
 * What Baton cannot carry safely, as far as Kafka's metadata and configs show. The plan reports it,
 * and the envoy begins no cut while it stands, since Kafka may have changed since the plan.
 *
 * @param nodes the ids of Baton's nodes
 */
public record Objections(
    KafkaView view,
    ServerConfigs configs,
    OwnListeners listeners,
    Catalog catalog,
    List<Integer> nodes) {
  /**
   * With fewer, Kafka would end the reassignment before the cut, which then cannot be cancelled.
   */
  private static final int MIN_NODES = 3;

  private static final String MIGRATION = "zookeeper.metadata.migration.enable";

  /** Each stands against every partition. */
  public List<Check> toCluster() {
    if (view.polled().isEmpty()) {
      return toJoining();
    }
    return List.of(
        check(
            "logins",
            Stream.of(toOwnSettings(), asClient().toOpenResources(), asClient().toDenials())
                .flatMap(it -> it),
            "clients have the same rights on Baton as on Kafka"),
        asClient().toUsers(),
        toDefaults(),
        toClientLimits());
  }

  /** The part of {@link #toCluster} that can differ from node to node. */
  public Stream<String> toOwnSettings() {
    return view.polled().isPresent() ? asClient().toLogins() : logins().toOwnSettings();
  }

  private ClientObjections asClient() {
    return new ClientObjections(
        view, configs, listeners, catalog.adoptedKafka().getPropertiesMap());
  }

  private LoginObjections logins() {
    return new LoginObjections(view, configs, listeners, catalog.adoptedKafka().getPropertiesMap());
  }

  private Check toDefaults() {
    return check("defaults", unfitDefaults(), "Baton honours the brokers' defaults for topics");
  }

  private Check toClientLimits() {
    return check(
        "client limits",
        ClientLimits.exceededBy(configs),
        "Baton admits the consumers and transactions that Kafka does");
  }

  private List<Check> toJoining() {
    Check versions =
        check(
            "versions",
            new Releases(view, configs).refusals(),
            "Baton is tested with this version of Kafka");
    if (!configs.isKnown()) {
      // Below metadata.version 3.7 controllers do not register, and so cannot be asked.
      return List.of(
          versions,
          new Check(
              "reachability",
              Result.BLOCKED,
              "Kafka's brokers or controllers have not given their configs; Baton must reach both, as a super user"));
    }
    LoginObjections logins = logins();
    return List.of(
        versions,
        Check.of(
            "coordinators",
            Result.WARNING,
            when(
                view.hasOldCoordinator(),
                "as at any restart of a broker, Kafka 3 can tell a consumer that reads its offsets just as its group moves that it has none; start no consumer with partitions of its own choice during the release"),
            "Kafka hands its groups over cleanly"),
        check("zookeeper", unfinishedMigration(), "no migration from ZooKeeper is under way"),
        check("nodes", unfitNodes(), "no id is used on both sides"),
        check(
            "elections",
            uncleanControllers(),
            "Kafka's controllers elect only replicas that are in sync"),
        check("logins", logins.refusals(), "clients log in to Baton as they do to Kafka"),
        Check.of(
            "unverified",
            Result.WARNING,
            logins.doubts(),
            "Kafka shows all that decides who logs in"),
        check(
            "listeners",
            brokers().flatMap(this::mixedNetworks),
            "clients stay on the networks that they use"),
        toDefaults(),
        toClientLimits(),
        check("group configs", unfitGroupConfigs(), "Baton honours the configs of Kafka's groups"));
  }

  public Check toTopics(List<Topic> topics) {
    return check(
        "configs",
        Stream.concat(asClient().toUnreadable(), topics.stream().flatMap(this::toTopic)),
        "Baton honours the configs of these topics");
  }

  /** A partition has at least three members on Baton, but never more than there are nodes. */
  public Check toReplication(List<KafkaPartition> taken) {
    return check(
        "replication",
        taken.stream()
            .filter(
                it ->
                    it.replicas().stream()
                            .filter(id -> !view.isBaton(id) && !it.adding().contains(id))
                            .count()
                        > nodes.size())
            .map(
                it ->
                    "topic %s has more replicas than Baton has nodes; add nodes"
                        .formatted(it.topic())),
        "every partition keeps its number of replicas");
  }

  public Stream<String> toTopic(Topic topic) {
    Stream<String> refused =
        ForeignSettings.ofTopic(
            catalog, topic.getReplicas(), nodes.size(), view.configs(topic.getName()))
            .refused()
            .stream();
    return Stream.concat(
            view.polled().isPresent()
                ? asClient().toTopic(topic.getName())
                : when(view.allowsUncleanElection(topic.getName()), unclean("it")),
            refused
                .filter(it -> !it.startsWith(UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG))
                .map(Objections::withRemedy))
        .map(why -> "topic " + topic.getName() + ": " + why);
  }

  /** To turn tiering off would delete the remote segments. */
  private static String withRemedy(String refusedConfig) {
    return refusedConfig
        + (refusedConfig.contains("remote.")
            ? "; copy the topic to one without tiered storage"
            : "; change or delete that config on Kafka");
  }

  static Check check(String name, Stream<String> objections, String otherwise) {
    return Check.of(name, Result.BLOCKED, objections, otherwise);
  }

  static Stream<String> when(boolean holds, String objection) {
    return holds ? Stream.of(objection) : Stream.empty();
  }

  private Stream<BrokerRegistration> brokers() {
    return view.image().cluster().brokers().values().stream().filter(it -> !view.isBaton(it.id()));
  }

  private Stream<String> unfitNodes() {
    Stream<String> shared =
        nodes.stream()
            .filter(
                id ->
                    view.image().cluster().controllers().containsKey(id)
                        || (view.broker(id) != null && !view.isBaton(id)))
            .map(id -> "Kafka has a node " + id + " too; Baton's nodes need other ids");
    Stream<String> rival =
        view.nodeOfAnotherRealm(catalog.realmId()).stream()
            .map(
                id ->
                    "another realm has registered its node "
                        + id
                        + " with Kafka; finish that adoption, or stop that realm and run kafka-cluster.sh unregister for its nodes");
    return Stream.of(
            shared,
            rival,
            when(nodes.size() < MIN_NODES, "adopting Kafka takes at least " + MIN_NODES + " nodes"))
        .flatMap(it -> it);
  }

  /** Until its last step, Kafka can go back to ZooKeeper, which knows nothing of Baton's nodes. */
  private Stream<String> unfinishedMigration() {
    return controllersWith(MIGRATION)
        .map(
            id ->
                "Kafka's controller %d still writes to ZooKeeper; restart it without %s"
                    .formatted(id, MIGRATION));
  }

  private Stream<Integer> controllersWith(String flag) {
    return configs.controllers().entrySet().stream()
        .filter(it -> Boolean.parseBoolean(it.getValue().get(flag)))
        .map(Map.Entry::getKey);
  }

  private Stream<String> uncleanControllers() {
    return controllersWith(UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG)
        .map(id -> unclean("Kafka's controller " + id));
  }

  private static String unclean(String subject) {
    return "%s has %s on, so Kafka could take writes beside Baton; set it to false"
        .formatted(subject, UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG);
  }

  /**
   * Baton cannot tell the clients of two such listeners apart, and gives all the addresses of one.
   */
  private Stream<String> mixedNetworks(BrokerRegistration broker) {
    return broker.listeners().values().stream()
        .flatMap(
            it -> {
              String told =
                  listeners.counterpartOf(listeners.standInFor(it.listener()).getName(), view);
              return when(
                  broker.node(told).filter(other -> !other.host().equals(it.host())).isPresent(),
                  "the clients of Kafka's listener %s would be sent to the hosts of %s; give every node a listener.%s"
                      .formatted(it.listener(), told, OwnListeners.nameFor(it.listener())));
            });
  }

  private Stream<String> unfitGroupConfigs() {
    return Stream.concat(
        when(
            view.allowsUncleanElection(GROUP_METADATA_TOPIC_NAME),
            unclean(GROUP_METADATA_TOPIC_NAME)),
        view.groupConfigs().entrySet().stream()
            .flatMap(
                it ->
                    ForeignSettings.ofGroup(catalog, it.getKey(), it.getValue()).refused().stream()
                        .map(why -> "group '%s': %s".formatted(it.getKey(), withRemedy(why)))));
  }

  private Stream<String> unfitDefaults() {
    ServerConfigs inForce = configs.withDefaultsOf(view);
    Stream<String> disputed =
        inForce.topicDefaults().entrySet().stream()
            .filter(it -> it.getValue().size() > 1)
            .map(
                it ->
                    "Kafka's brokers give topics different defaults for %s: %s; give all brokers the same"
                        .formatted(it.getKey(), it.getValue()));
    Stream<String> refused =
        ForeignSettings.ofTopic(catalog, -1, nodes.size(), inForce.agreedTopicDefaults())
            .refused()
            .stream()
            // As a client, Baton minds only the topics that take this default.
            .filter(
                it ->
                    view.polled().isEmpty()
                        || !it.startsWith(UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG))
            .map(why -> "a default of Kafka's brokers: " + withRemedy(why));
    return Stream.concat(disputed, refused);
  }
}
