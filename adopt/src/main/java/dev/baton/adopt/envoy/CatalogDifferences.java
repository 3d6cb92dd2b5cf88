package dev.baton.adopt.envoy;

import static org.apache.kafka.common.internals.Topic.isInternal;

import com.google.protobuf.ByteString;
import dev.baton.adopt.link.KafkaSettings;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.survey.ServerConfigs;
import dev.baton.core.api.Catalog;
import dev.baton.core.model.RealmSettings;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Credential;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.User;
import dev.baton.groups.request.TopicIds;
import dev.baton.kafka.admin.ForeignSettings;
import dev.baton.kafka.quota.Quota;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.image.TopicImage;

/**
 * The changes that make the catalog's topics, configs, users and ACLs equal to Kafka's.
 *
 * @param nodes how many the cluster has for new topics
 */
record CatalogDifferences(KafkaView view, ServerConfigs configs, Catalog catalog, int nodes) {
  /** Keeps one entry of the catalog small. */
  private static final int MAX_ITEMS_IN_A_CHANGE = 1_000;

  sealed interface Change {
    record Defaults(Map<String, String> set, List<String> unset) implements Change {}

    record Access(AccessChange change) implements Change {}

    record Create(Topic topic, int partitions) implements Change {}

    record Grow(Topic topic, int partitions) implements Change {}

    record Configure(Topic topic, Map<String, String> set, List<String> unset) implements Change {}

    record Delete(Topic topic) implements Change {}
  }

  /** From older metadata than the catalog has had, a new topic would look deleted. */
  boolean areKnown() {
    return configs.isKnown() && view.offset() >= catalog.adoptedKafka().getMetadataOffset();
  }

  /**
   * Those that can be made side by side. Topics wait for the defaults, which set their retention.
   */
  List<Change> next() {
    if (!areKnown() || catalog.adoptedKafka().getRetired()) {
      return List.of();
    }
    List<Change> first =
        Stream.of(ofDefaults(), ofGroups(), ofQuotas(), ofAccess())
            .flatMap(Optional::stream)
            .toList();
    if (!first.isEmpty()) {
      return first;
    }
    Stream<Change> deletions =
        catalog.topics().stream()
            .filter(
                it ->
                    !it.getKafkaId().isEmpty()
                        && view.image().topics().getTopic(TopicIds.of(catalog, it)) == null)
            .map(Change.Delete::new);
    Stream<Change> others =
        view.image().topics().topicsById().values().stream()
            .filter(it -> !isInternal(it.name()))
            .flatMap(it -> ofTopic(it).stream());
    return Stream.concat(deletions, others).toList();
  }

  private Optional<Change> ofDefaults() {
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

  private Optional<Change> ofRealm(Map<String, String> wanted, List<String> unset) {
    wanted.entrySet().removeAll(catalog.realmConfigs().entrySet());
    return wanted.isEmpty() && unset.isEmpty()
        ? Optional.empty()
        : Optional.of(new Change.Defaults(wanted, unset));
  }

  /** A config that is left out here blocks the plan: see {@link Objections#toCluster}. */
  private Optional<Change> ofGroups() {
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
  private Optional<Change> ofQuotas() {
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
    Map<String, String> wanted = configsOf(theirs, ours.getReplicas());
    if (!wanted.equals(ours.getConfigsMap())) {
      List<String> unset =
          ours.getConfigsMap().keySet().stream().filter(it -> !wanted.containsKey(it)).toList();
      return Optional.of(new Change.Configure(ours, wanted, unset));
    }
    return ours.getFirstLegsCount() < partitions
        ? Optional.of(new Change.Grow(ours, partitions))
        : Optional.empty();
  }

  private Change creation(TopicImage theirs) {
    int factor =
        theirs.partitions().values().stream()
            .mapToInt(it -> it.replicas.length - it.addingReplicas.length)
            .max()
            .orElseThrow();
    int replicas = Math.min(factor, nodes);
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

  /**
   * Where there are too many for one change, the order never grants what neither side does: new
   * denials and lost grants come first, then what grants more, and last the users.
   */
  private Optional<Change> ofAccess() {
    var wanted = new LinkedHashSet<Acl>();
    view.image()
        .acls()
        .acls()
        .values()
        .forEach(it -> ForeignSettings.ofAcl(it.toBinding()).ifPresent(wanted::add));
    var present = new LinkedHashSet<>(catalog.access().acls());
    var steps = new ArrayList<Consumer<AccessChange.Builder>>();
    for (boolean restricts : List.of(true, false)) {
      wanted.stream()
          .filter(it -> it.getDeny() == restricts && !present.contains(it))
          .forEach(it -> steps.add(change -> change.addAddAcls(it)));
      present.stream()
          .filter(it -> it.getDeny() != restricts && !wanted.contains(it))
          .forEach(it -> steps.add(change -> change.addRemoveAcls(it)));
    }
    ofUsers().forEach(it -> steps.add(change -> change.addUsers(it)));
    AccessChange.Builder change = AccessChange.newBuilder();
    steps.stream().limit(MAX_ITEMS_IN_A_CHANGE).forEach(step -> step.accept(change));
    return steps.isEmpty() ? Optional.empty() : Optional.of(new Change.Access(change.build()));
  }

  private Stream<AccessChange.UserChange> ofUsers() {
    var wanted = new TreeMap<String, List<Credential>>();
    catalog.access().users().forEach(user -> wanted.put(user.getName(), new ArrayList<>()));
    view.image()
        .scram()
        .mechanisms()
        .forEach(
            (mechanism, users) ->
                users.forEach(
                    (name, keys) ->
                        wanted
                            .computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(
                                Credential.newBuilder()
                                    .setMechanism(mechanism.type())
                                    .setSalt(ByteString.copyFrom(keys.salt()))
                                    .setIterations(keys.iterations())
                                    .setStoredKey(ByteString.copyFrom(keys.storedKey()))
                                    .setServerKey(ByteString.copyFrom(keys.serverKey()))
                                    .build())));
    return wanted.entrySet().stream().flatMap(it -> ofUser(it.getKey(), it.getValue()).stream());
  }

  private Optional<AccessChange.UserChange> ofUser(String name, List<Credential> wanted) {
    User ours = Objects.requireNonNullElse(catalog.access().user(name), User.getDefaultInstance());
    List<Credential> present = ours.getCredentialsList();
    boolean isSuper =
        KafkaSettings.superUsers(catalog.adoptedKafka().getPropertiesMap()).contains(name);
    if (Set.copyOf(present).equals(Set.copyOf(wanted)) && ours.getSuperUser() == isSuper) {
      return Optional.empty();
    }
    return Optional.of(
        AccessChange.UserChange.newBuilder()
            .setName(name)
            .addAllRemoveMechanisms(present.stream().map(Credential::getMechanism).toList())
            .addAllSetCredentials(wanted)
            .setSuperUser(isSuper)
            .build());
  }
}
