package dev.baton.groups.adopted;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.core.api.Broker;
import dev.baton.core.api.SourceGroups;
import dev.baton.core.api.SourceGroups.Failure;
import dev.baton.core.api.SourceGroups.Position;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.KafkaQuestion;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.groups.offsets.Committers;
import dev.baton.groups.offsets.GroupTopicIndex;
import dev.baton.groups.offsets.OffsetStore;
import dev.baton.groups.proto.GroupTopics;
import dev.baton.groups.request.TopicIds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and replaces all of a group's offsets on Baton, while no client can change them. */
public final class OffsetCopies {
  private static final int CALLS_AT_A_TIME = 250;

  /**
   * @param changed where the last change was a client's, and not an import
   * @param rewound where the offset has been higher since its import
   */
  record Stored(
      Map<PartitionId, Position> offsets, Set<PartitionId> changed, Set<PartitionId> rewound) {
    boolean hasClientsCommit() {
      return !changed.isEmpty();
    }
  }

  private final Broker broker;
  private final GroupTopicIndex topicIndex;
  private final OffsetStore store;
  private final Committers committers;
  private final ImportedCommits imported;

  public OffsetCopies(
      Broker broker,
      GroupTopicIndex topicIndex,
      OffsetStore store,
      Committers committers,
      ImportedCommits imported) {
    this.broker = broker;
    this.topicIndex = topicIndex;
    this.store = store;
    this.committers = committers;
    this.imported = imported;
  }

  /** Those that may have offsets here. */
  Set<String> groups() {
    return topicIndex.groups();
  }

  /** It changes when the group is deleted. */
  long creationOf(String group) {
    return topicIndex.of(group).getCreation();
  }

  /** Takes no more commits of the group. Earlier ones are sent before any later entry commits. */
  void close(String group) {
    store.close(group);
  }

  void open(String group) {
    committers.forget(group);
    store.reopen(group);
  }

  /** It waits for the commits that have been sent, and shuts earlier terms out. */
  void read(String group, Consumer<Stored> done, Consumer<Failure> failed) {
    store.afterCommits(group, () -> readNow(group, done, failed));
  }

  private void readNow(String group, Consumer<Stored> done, Consumer<Failure> failed) {
    GroupTopics entry = topicIndex.of(group);
    var commits = new LinkedHashMap<PartitionId, Commit>();
    inSlices(
        topicIndex.livePartitions(entry),
        (some, next) ->
            askEach(
                some,
                (partition, answer) -> store.read(partition, group, answer),
                (partition, reply) -> commits.put(partition, reply.getCommit()),
                next),
        () -> {
          commits.values().removeIf(it -> it.getGroupCreation() != entry.getCreation());
          done.accept(storedOf(commits));
        },
        failed);
  }

  private static void askEach(
      List<PartitionId> some,
      BiConsumer<PartitionId, Consumer<Reply>> ask,
      BiConsumer<PartitionId, Reply> onAnswer,
      Consumer<Reply> done) {
    var failures = new ArrayList<Reply>();
    var gather = new Gather();
    for (PartitionId partition : some) {
      ask.accept(
          partition,
          gather.part(
              Replies.then(
                  it -> onAnswer.accept(partition, it),
                  it -> failures.add(ImportedCommits.unstored(partition, it)))));
    }
    gather.then(() -> done.accept(failures.isEmpty() ? Replies.OK : failures.getFirst()));
  }

  private Stored storedOf(Map<PartitionId, Commit> commits) {
    var offsets = new LinkedHashMap<PartitionId, Position>();
    commits.forEach(
        (partition, it) -> {
          Topic topic = broker.catalog().topic(partition.topic());
          if (topic != null && it.hasOffset() && it.getOffset() >= 0) {
            offsets.put(
                partition,
                new Position(topic.getName(), partition.index(), it.getOffset(), it.getMetadata()));
          }
        });
    return new Stored(
        offsets,
        where(commits, it -> it.getGeneration() != Adoptions.IMPORTED_GENERATION),
        where(commits, it -> it.getRewoundFrom() > 0));
  }

  private static Set<PartitionId> where(Map<PartitionId, Commit> commits, Predicate<Commit> such) {
    return commits.entrySet().stream()
        .filter(it -> such.test(it.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** It changes with Kafka's offsets, and when one of their topics is copied afresh. */
  long digestOf(List<Position> theirs) {
    long digest = 0;
    for (Position it : theirs) {
      PartitionId partition = partitionOf(it);
      digest +=
          Hashing.xxh3_64()
              .hashStream()
              .putInt(partition == null ? -1 : partition.topic())
              .putInt(it.partition())
              .putLong(it.offset())
              .putString(it.metadata())
              .getAsLong();
    }
    return digest;
  }

  /**
   * Finds the partitions of Kafka's offsets. It leaves one out only if Kafka has deleted its topic,
   * and not if the catalog has yet to copy that.
   */
  void place(
      List<Position> theirs, Consumer<Map<PartitionId, Position>> done, Consumer<Failure> failed) {
    if (theirs.stream().allMatch(it -> partitionOf(it) != null)) {
      done.accept(placed(theirs));
    } else {
      broker.confirmWithKafka(
          KafkaQuestion.Kind.ALL_COPIED,
          Replies.then(
              _ -> done.accept(placed(theirs)),
              _ -> failed.accept(new Failure("the catalog has yet to copy one of its topics"))));
    }
  }

  private Map<PartitionId, Position> placed(List<Position> theirs) {
    var placed = new LinkedHashMap<PartitionId, Position>();
    for (Position position : theirs) {
      PartitionId partition = partitionOf(position);
      if (partition != null) {
        placed.put(partition, position);
      }
    }
    return placed;
  }

  private @Nullable PartitionId partitionOf(Position position) {
    Topic topic = broker.catalog().topic(position.topic());
    return topic != null && TopicIds.has(topic, position.partition())
        ? new PartitionId(topic.getNumber(), position.partition())
        : null;
  }

  /**
   * Gives what Baton's offsets are to be, by Kafka's. Kafka drops those of a topic that it deletes,
   * so Baton's stay as they are there (G10).
   */
  void translate(
      SourceGroups kafka,
      Stored ours,
      List<Position> theirs,
      Consumer<Map<PartitionId, Position>> done,
      Consumer<Failure> failed) {
    Predicate<Position> isOfDeleted =
        it -> Stream.ofNullable(broker.catalog().topic(it.topic())).anyMatch(kafka::hasDeleted);
    var kept = new LinkedHashMap<>(ours.offsets());
    kept.values().removeIf(isOfDeleted.negate());
    place(
        theirs.stream().filter(isOfDeleted.negate()).toList(),
        placed -> {
          // Comparing fails for a topic whose deletion this node has yet to hear of.
          var compared = new LinkedHashMap<>(ours.offsets());
          compared.keySet().removeAll(kept.keySet());
          compared.putAll(placed);
          lower(
              compared,
              wanted -> {
                wanted.keySet().retainAll(placed.keySet());
                wanted.replaceAll((_, it) -> it.withEpoch(Position.NO_EPOCH));
                wanted.putAll(kept);
                done.accept(wanted);
              },
              failed);
        },
        failed);
  }

  /**
   * Lowers each offset to where its partition's two logs may begin to differ, so that the group
   * skips nothing on the other side (G9). Call it after the offsets were read.
   */
  void lower(
      Map<PartitionId, Position> offsets,
      Consumer<Map<PartitionId, Position>> done,
      Consumer<Failure> failed) {
    var lowered = new LinkedHashMap<>(offsets);
    inSlices(
        List.copyOf(offsets.keySet()),
        (some, next) ->
            askEach(
                some,
                (partition, answer) -> broker.call(partition, Requests.COMPARE_WITH_KAFKA, answer),
                (partition, reply) -> {
                  if (reply.hasSameTo()) {
                    lowered.computeIfPresent(partition, (_, it) -> atMost(it, reply.getSameTo()));
                  }
                  lowered.computeIfPresent(partition, (_, it) -> withKafkasEpoch(it, reply));
                },
                next),
        () -> done.accept(lowered),
        failed);
  }

  /**
   * By it, the group's consumers notice an unclean election on Kafka after they have gone back.
   * After a rebalance, librdkafka commits no position of an earlier epoch than the last commit's.
   */
  private static Position withKafkasEpoch(Position position, Reply comparison) {
    return comparison.hasKafkaEpoch()
            && position.offset() >= comparison.getKafkaEpochFrom()
            && position.offset() <= comparison.getOffset()
        ? position.withEpoch(comparison.getKafkaEpoch())
        : position;
  }

  /** The metadata describes the offset that it came with. */
  private static Position atMost(Position position, long offset) {
    return position.offset() <= offset
        ? position
        : new Position(position.topic(), position.partition(), offset, "");
  }

  /** Writes every partition, so that no earlier write can land afterwards. */
  void replace(
      String group, Map<PartitionId, Position> wanted, Runnable done, Consumer<Failure> failed) {
    write(group, partitionsOf(group, wanted), wanted, done, failed);
  }

  /** Writes only what differs from {@code ours}. */
  void refresh(
      String group,
      Stored ours,
      Map<PartitionId, Position> wanted,
      Runnable done,
      Consumer<Failure> failed) {
    Set<PartitionId> changed = partitionsOf(group, wanted);
    changed.removeIf(it -> Objects.equals(ours.offsets().get(it), wanted.get(it)));
    write(group, changed, wanted, done, failed);
  }

  private Set<PartitionId> partitionsOf(String group, Map<PartitionId, Position> wanted) {
    var all = new LinkedHashSet<>(topicIndex.livePartitions(topicIndex.of(group)));
    all.addAll(wanted.keySet());
    return all;
  }

  private void write(
      String group,
      Collection<PartitionId> partitions,
      Map<PartitionId, Position> wanted,
      Runnable done,
      Consumer<Failure> failed) {
    inSlices(
        List.copyOf(partitions),
        (some, next) -> {
          var commits = new LinkedHashMap<PartitionId, Commit.Builder>();
          some.forEach(it -> commits.put(it, commitOf(group, wanted.get(it))));
          imported.store(group, commits, next);
        },
        done,
        failed);
  }

  /** Each side counts its own leader epochs, so none is carried over. */
  private static Commit.Builder commitOf(String group, @Nullable Position position) {
    Commit.Builder commit = ImportedCommits.of(group).setLeaderEpoch(-1);
    return position == null
        ? commit
        : commit.setOffset(position.offset()).setMetadata(position.metadata());
  }

  private static void inSlices(
      List<PartitionId> all,
      BiConsumer<List<PartitionId>, Consumer<Reply>> step,
      Runnable done,
      Consumer<Failure> failed) {
    if (all.isEmpty()) {
      done.run();
      return;
    }
    int count = Math.min(all.size(), CALLS_AT_A_TIME);
    step.accept(
        all.subList(0, count),
        Replies.then(
            _ -> inSlices(all.subList(count, all.size()), step, done, failed),
            it -> failed.accept(new Failure(it.getReason()))));
  }
}
