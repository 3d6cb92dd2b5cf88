package dev.baton.adopt.envoy;

import static org.apache.kafka.common.internals.Topic.isInternal;

import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.survey.ServerConfigs;
import dev.baton.core.api.Catalog;
import dev.baton.core.model.RealmSettings;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import dev.baton.kafka.admin.ForeignSettings;
import dev.baton.kafka.quota.Quota;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.image.TopicImage;

/**
 * The changes that make the catalog's topics, configs, users and ACLs equal to Kafka's.
 *
 * @param nodes how many the cluster has for new topics
 * @param haveLogins whether this node has any
 * @param keepsRetention see {@link KeptRetention}
 */
record CatalogDifferences(
    KafkaView view,
    ServerConfigs configs,
    Catalog catalog,
    int nodes,
    boolean haveLogins,
    Predicate<Topic> keepsRetention) {
  sealed interface Change {
    record Defaults(Map<String, String> set, List<String> unset) implements Change {}

    /** {@code revokes} if the catalog grants anything that Kafka does not. */
    record Access(AccessChange change, boolean revokes) implements Change {}

    record Create(Topic topic, int partitions) implements Change {}

    record Grow(Topic topic, int partitions) implements Change {}

    record Configure(Topic topic, Map<String, String> set, List<String> unset) implements Change {}

    record Delete(Topic topic) implements Change {}
  }

  CatalogDifferences {
    configs = configs.withDefaultsOf(view);
  }

  /** Why the catalog's defaults may delete what Kafka's would keep, though nothing differs. */
  Optional<String> doubt() {
    if (!configs.isKnown()) {
      return Optional.of("Kafka's brokers or controllers have not given their configs");
    }
    for (Topic topic : catalog.topics()) {
      Uuid id = TopicIds.of(catalog, topic);
      if (!topic.getKafkaId().isEmpty()
          && view.image().topics().getTopic(id) == null
          && !view.hasDeleted(id)) {
        return Optional.of(
            "Kafka does not describe topic %s: %s"
                .formatted(
                    topic.getName(),
                    view.polled()
                        .map(it -> it.unreadable().get(topic.getName()))
                        .orElse("its brokers do not all say that it is deleted")));
      }
    }
    return configs.topicDefaults().entrySet().stream()
        .filter(it -> KafkaView.DELETING_CONFIGS.contains(it.getKey()) && it.getValue().size() > 1)
        .map(it -> "Kafka's brokers differ in their defaults for " + it.getKey())
        .findFirst();
  }

  /** From older metadata than the catalog has had, a new topic would look deleted. */
  static boolean areKnown(KafkaView view, Catalog catalog) {
    return view.offset() >= catalog.adoptedKafka().getMetadataOffset();
  }

  /** The same, but also for a poll that has been outdated only by being copied. */
  static boolean mayAgree(KafkaView view, Catalog catalog) {
    return view.offsetOnceCopied() >= catalog.adoptedKafka().getMetadataOffset();
  }

  /**
   * Those that can be made side by side. Topics wait for the defaults, which set their retention.
   */
  List<Change> next() {
    if (!mayAgree(view, catalog) || catalog.adoptedKafka().getRetired()) {
      return List.of();
    }
    Stream<Change> others =
        Stream.<Optional<? extends Change>>of(
                new AccessDifferences(view, configs, catalog, haveLogins).next(),
                ofGroups(),
                ofQuotas())
            .flatMap(Optional::stream);
    Stream<Change> ofTopics =
        configs.isKnown()
            ? ofDefaults().map(this::afterKeeping).orElseGet(this::ofTopics)
            : Stream.empty();
    return Stream.concat(others, ofTopics).toList();
  }

  /** A topic that keeps its retention first takes for its own each default that is to fall. */
  private Stream<Change> afterKeeping(Change.Defaults change) {
    var defaults = new TreeMap<>(catalog.realmConfigs());
    defaults.putAll(change.set());
    change.unset().forEach(defaults::remove);
    List<Change> first =
        catalog.topics().stream()
            .filter(it -> !it.getDeleting())
            .flatMap(it -> configuration(it, it.getConfigsMap(), defaults).stream())
            .toList();
    return first.isEmpty() ? Stream.of(change) : first.stream();
  }

  private Optional<Change> configuration(
      Topic topic, Map<String, String> given, Map<String, String> defaults) {
    Map<String, String> own = topic.getConfigsMap();
    Map<String, String> kept =
        new KeptRetention(own, catalog.realmConfigs()).keptIn(new KeptRetention(given, defaults));
    Map<String, String> wanted = !kept.equals(given) && keepsRetention.test(topic) ? kept : given;
    List<String> unset = own.keySet().stream().filter(it -> !wanted.containsKey(it)).toList();
    return wanted.equals(own)
        ? Optional.empty()
        : Optional.of(new Change.Configure(topic, wanted, unset));
  }

  private Stream<Change> ofTopics() {
    Stream<Change> deletions =
        catalog.topics().stream()
            .filter(it -> !it.getKafkaId().isEmpty() && view.hasDeleted(TopicIds.of(catalog, it)))
            .map(Change.Delete::new);
    Stream<Change> others =
        view.image().topics().topicsById().values().stream()
            .filter(it -> !isInternal(it.name()))
            .flatMap(it -> ofTopic(it).stream());
    return Stream.concat(deletions, others);
  }

  private Optional<Change.Defaults> ofDefaults() {
    var wanted =
        new TreeMap<>(
            ForeignSettings.ofTopic(catalog, -1, nodes, configs.agreedTopicDefaults()).accepted());
    for (String name :
        List.of(
            RealmSettings.AUTO_CREATE_TOPICS,
            RealmSettings.PARTITIONS,
            RealmSettings.REPLICATION_FACTOR)) {
      configs.valuesOf(name).stream().findFirst().ifPresent(value -> wanted.put(name, value));
    }
    // While the brokers differ, as in a rolling change, the last agreed value stays.
    SortedMap<String, SortedSet<String>> given = configs.topicDefaults();
    List<String> unset =
        catalog.realmConfigs().keySet().stream()
            .filter(
                name ->
                    !wanted.containsKey(name)
                        && given.getOrDefault(name, Collections.emptySortedSet()).size() == 1)
            .toList();
    return ofRealm(wanted, unset);
  }

  private Optional<Change.Defaults> ofRealm(Map<String, String> wanted, List<String> unset) {
    wanted.entrySet().removeAll(catalog.realmConfigs().entrySet());
    return wanted.isEmpty() && unset.isEmpty()
        ? Optional.empty()
        : Optional.of(new Change.Defaults(wanted, unset));
  }

  /** A config that is left out here blocks the plan: see {@link Objections#toCluster}. */
  private Optional<Change.Defaults> ofGroups() {
    if (view.polled().isPresent()) {
      return Optional.empty(); // Few releases list them.
    }
    var wanted = new TreeMap<String, String>();
    view.groupConfigs()
        .forEach(
            (group, given) ->
                wanted.putAll(ForeignSettings.ofGroup(catalog, group, given).accepted()));
    return ofRealm(
        wanted,
        RealmSettings.groups(catalog.realmConfigs())
            .map(RealmSettings::sessionTimeoutOf)
            .filter(it -> !wanted.containsKey(it))
            .toList());
  }

  /** The plan warns of a quota that is left out here. */
  private Optional<Change.Defaults> ofQuotas() {
    var wanted = new TreeMap<String, String>();
    view.image()
        .clientQuotas()
        .entities()
        .forEach(
            (entity, given) ->
                wanted.putAll(ForeignSettings.ofQuotas(entity, given.quotas()).accepted()));
    return ofRealm(
        wanted,
        catalog.realmConfigs().keySet().stream()
            .filter(it -> Quota.isStoredAs(it) && !wanted.containsKey(it))
            .toList());
  }

  private Optional<Change> ofTopic(TopicImage theirs) {
    int partitions = theirs.partitions().size();
    Topic ours = TopicIds.find(catalog, theirs.id());
    if (ours == null) {
      return partitions == 0 || catalog.topic(theirs.name()) != null
          ? Optional.empty()
          : Optional.of(creation(theirs));
    }
    return configuration(ours, configsOf(theirs, ours.getReplicas()), catalog.realmConfigs())
        .or(
            () ->
                ours.getFirstLegsCount() < partitions
                    ? Optional.of(new Change.Grow(ours, partitions))
                    : Optional.empty());
  }

  private Change creation(TopicImage theirs) {
    int replicas = Math.min(KafkaView.replicationFactor(theirs), nodes);
    var topic =
        Topic.newBuilder()
            .setName(theirs.name())
            .setKafkaId(TopicIds.bytesOf(theirs.id()))
            .setReplicas(replicas)
            .putAllConfigs(configsOf(theirs, replicas));
    return new Change.Create(topic.build(), theirs.partitions().size());
  }

  /** A config that is left out here keeps the topic on Kafka: see {@link Objections#toTopic}. */
  private Map<String, String> configsOf(TopicImage topic, int replicas) {
    return ForeignSettings.ofTopic(catalog, replicas, nodes, view.configs(topic.name())).accepted();
  }
}
