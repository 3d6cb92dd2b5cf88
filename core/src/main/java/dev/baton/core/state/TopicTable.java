package dev.baton.core.state;

import com.google.protobuf.ByteString;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerRanges;
import dev.baton.core.model.RealmSettings;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.CatalogState;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.ProducerRange;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The catalog's topics. */
public final class TopicTable {
  public static final int MAX_PARTITIONS = 200_000;

  private static final int MAX_PURGED_NAMES = 1_000;

  private final NavigableMap<Integer, Topic> byNumber = new TreeMap<>();

  /** The same again, for the look-up that every request makes. */
  private final Int2ObjectHashMap<Topic> hashedByNumber = new Int2ObjectHashMap<>();

  private final Map<String, Topic> byName = new HashMap<>();
  private final Map<ByteString, Topic> byKafkaId = new HashMap<>();

  /** What a topic that is created again takes over, by name and oldest first. */
  private final SequencedMap<String, Topic> purged = new LinkedHashMap<>();

  private final Map<String, String> realmConfigs = new TreeMap<>();
  private final Map<String, String> inherited = new TreeMap<>();
  private int nextNumber;
  private int partitions;
  private int growths;
  private long bytes;
  private long realmConfigBytes;

  TopicTable(CatalogState state) {
    setRealmConfigs(state.getRealmConfigsMap(), List.of());
    state.getTopicsList().forEach(this::put);
    state.getPurgedTopicsList().forEach(topic -> purged.put(topic.getName(), topic));
    nextNumber = state.getNextTopic();
  }

  /** In order of creation, with the internal topics and those being deleted. */
  public Collection<Topic> all() {
    return Collections.unmodifiableCollection(byNumber.values());
  }

  /** Those that were created after the one with this number. */
  public Collection<Topic> after(int number) {
    return Collections.unmodifiableCollection(byNumber.tailMap(number, false).values());
  }

  /** Rises whenever a topic of this copy is given more partitions. */
  public int growths() {
    return growths;
  }

  public @Nullable Topic get(int number) {
    return hashedByNumber.get(number);
  }

  public @Nullable Topic get(String name) {
    return byName.get(name);
  }

  public @Nullable Topic withKafkaId(ByteString id) {
    return byKafkaId.get(id);
  }

  /** Whether the topic did exist, and every one of its partitions has had its final seal. */
  public boolean isPurged(int number) {
    return number >= PartitionId.FIRST_USER_TOPIC
        && number < nextNumber
        && !byNumber.containsKey(number);
  }

  /** Rises with each topic that is purged. */
  public int purges() {
    return nextNumber - byNumber.size();
  }

  public int partitions() {
    return partitions;
  }

  public Map<String, String> realmConfigs() {
    return Collections.unmodifiableMap(realmConfigs);
  }

  long bytes() {
    return bytes + realmConfigBytes;
  }

  Reply create(Topic topic) {
    Topic existing = byName.get(topic.getName());
    if (existing != null && existing.getNonce() != topic.getNonce()) {
      String state = existing.getDeleting() ? "is still being deleted" : "already exists";
      return Replies.of(Status.ALREADY_EXISTS, "topic '" + topic.getName() + "' " + state);
    }
    if (existing != null) {
      return Replies.OK;
    }
    // An adopted topic has the leader epochs and the producers that Kafka gives it.
    Topic former =
        topic.getKafkaId().isEmpty()
            ? purged.getOrDefault(topic.getName(), Topic.getDefaultInstance())
            : Topic.getDefaultInstance();
    Topic.Builder created =
        topic.toBuilder().setNumber(nextNumber++).setFirstEpoch(former.getFirstEpoch());
    return add(
        created.addAllFormerProducers(former.getFormerProducersList()), topic.getFirstLegsCount());
  }

  Reply grow(CatalogChange.Grow grow) {
    return change(
        grow.getTopic(),
        topic -> {
          List<Leg> legs = topic.getFirstLegsList();
          if (legs.size() == grow.getFromPartitions()) {
            growths++;
            return add(
                topic.toBuilder()
                    .addAllFirstLegs(grow.getFirstLegsList())
                    .putAllAssignments(grow.getAssignmentsMap()),
                grow.getFirstLegsCount());
          }
          return legs.subList(grow.getFromPartitions(), legs.size()).equals(grow.getFirstLegsList())
              ? Replies.OK
              : Replies.refused("the topic already has " + legs.size() + " partitions");
        });
  }

  Reply configure(CatalogChange.Configure configure, int featureLevel) {
    return change(
        configure.getTopic(),
        topic -> {
          Topic.Builder changed = topic.toBuilder().putAllConfigs(configure.getSetMap());
          configure.getUnsetList().forEach(changed::removeConfigs);
          return reconfigure(topic, changed.build(), featureLevel);
        });
  }

  Reply configureRealm(CatalogChange.Configure configure, int featureLevel) {
    setRealmConfigs(configure.getSetMap(), configure.getUnsetList());
    List.copyOf(byNumber.values()).forEach(topic -> reconfigure(topic, topic, featureLevel));
    return Replies.OK;
  }

  Reply assign(CatalogChange.Assign assign) {
    return change(
        assign.getTopic(),
        topic -> {
          var assignments = new TreeMap<>(topic.getAssignmentsMap());
          assignments.putAll(assign.getAssignmentsMap());
          assignments.values().removeIf(it -> it.getNodesCount() == 0);
          return put(
              topic.toBuilder()
                  .clearAssignments()
                  .putAllAssignments(assignments)
                  .setReplicas(
                      assign.getReplicas() > 0 ? assign.getReplicas() : topic.getReplicas())
                  .build());
        });
  }

  Reply delete(int number) {
    Topic topic = byNumber.get(number);
    return topic == null ? Replies.OK : put(topic.toBuilder().setDeleting(true).build());
  }

  Reply purge(int number, List<ProducerRange> lastProducers, int nextEpoch) {
    Topic topic = byNumber.remove(number);
    if (topic != null) {
      hashedByNumber.remove(number);
      byName.remove(topic.getName());
      byKafkaId.remove(topic.getKafkaId());
      bytes -= topic.getSerializedSize();
      partitions -= topic.getFirstLegsCount();
      remember(
          topic.getName(),
          ProducerRanges.union(topic.getFormerProducersList(), lastProducers, ProducerRanges.FEW),
          Math.max(topic.getFirstEpoch(), nextEpoch));
    }
    return Replies.OK;
  }

  void writeTo(CatalogState.Builder state) {
    byNumber.values().forEach(topic -> state.addTopics(inheriting(topic, Map.of())));
    state
        .putAllRealmConfigs(realmConfigs)
        .setNextTopic(nextNumber)
        .addAllPurgedTopics(purged.values());
  }

  private void remember(String name, List<ProducerRange> producers, int nextEpoch) {
    if (producers.isEmpty() && nextEpoch == 0) {
      return;
    }
    var next = Topic.newBuilder().setName(name).setFirstEpoch(nextEpoch);
    purged.putLast(name, next.addAllFormerProducers(producers).build());
    // Names that have no producers must not crowd out those that have.
    List<Topic> alike =
        purged.values().stream()
            .filter(it -> it.getFormerProducersList().isEmpty() == producers.isEmpty())
            .toList();
    if (alike.size() > MAX_PURGED_NAMES) {
      purged.remove(alike.getFirst().getName());
    }
  }

  private Reply change(int number, Function<Topic, Reply> change) {
    Topic topic = byNumber.get(number);
    return topic == null || topic.getDeleting()
        ? Replies.of(Status.NOT_FOUND, "the topic has been deleted")
        : change.apply(topic);
  }

  /** A replica that was away throughout learns only from this that tombstones may have gone. */
  private Reply reconfigure(Topic before, Topic after, int featureLevel) {
    boolean endsCompaction =
        featureLevel >= FeatureLevel.TRANSACTIONS
            && CleanupPolicy.compacts(before)
            && !CleanupPolicy.compacts(inheriting(after, inherited));
    return put(endsCompaction ? after.toBuilder().setWasCompacted(true).build() : after);
  }

  private Reply add(Topic.Builder topic, int newPartitions) {
    return partitions + newPartitions > MAX_PARTITIONS
        ? Replies.refused("a realm holds at most " + MAX_PARTITIONS + " partitions")
        : put(topic.build());
  }

  private void setRealmConfigs(Map<String, String> set, List<String> unset) {
    realmConfigs.putAll(set);
    unset.forEach(realmConfigs::remove);
    realmConfigBytes =
        realmConfigs.entrySet().stream()
            .mapToLong(it -> it.getKey().length() + it.getValue().length())
            .sum();
    inherited.clear();
    inherited.putAll(realmConfigs);
    inherited.keySet().removeIf(name -> !RealmSettings.isRealmWide(name));
  }

  private static Topic inheriting(Topic topic, Map<String, String> configs) {
    return topic.getNumber() < PartitionId.FIRST_USER_TOPIC
            || topic.getRealmConfigsMap().equals(configs)
        ? topic
        : topic.toBuilder().clearRealmConfigs().putAllRealmConfigs(configs).build();
  }

  private Reply put(Topic given) {
    Topic topic = inheriting(given, inherited);
    Topic old = byNumber.put(topic.getNumber(), topic);
    hashedByNumber.put(topic.getNumber(), topic);
    byName.put(topic.getName(), topic);
    if (!topic.getKafkaId().isEmpty()) {
      byKafkaId.put(topic.getKafkaId(), topic);
    }
    bytes += topic.getSerializedSize() - (old == null ? 0 : old.getSerializedSize());
    partitions += topic.getFirstLegsCount() - (old == null ? 0 : old.getFirstLegsCount());
    return Replies.OK;
  }
}
