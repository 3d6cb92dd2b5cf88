package dev.baton.groups.shard;

import static dev.baton.groups.shard.LoggedEnds.SOUGHT;
import static dev.baton.groups.shard.LoggedEnds.UNKNOWN;
import static java.util.stream.Collectors.groupingBy;
import static org.apache.kafka.coordinator.group.classic.ClassicGroupState.STABLE;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.proto.StartAtEnd;
import dev.baton.groups.proto.TopicEnds;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.shard.LoggedEnds.EndsKey;
import dev.baton.groups.shard.StartWatches.Members;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;

/**
 * Gives a member its position back, where that is known, after a change of leader or coordinator
 * has made its library rejoin. Such a member forgets its positions. Where it has no commit and
 * starts at the latest offset, it would ask for the end again, and skip what came meanwhile.
 *
 * <p>A member asks for the end only after it has been told that it has no commit. The shard logs
 * where the partitions end before that, once in a generation. OffsetFetch gives that end if the
 * member {@linkplain StartWatches has shown} that it starts there, or if no record lies before it,
 * so that the earliest offset is the same. Anywhere else, either guess could make a member skip or
 * replay a whole log, so it says that there is no commit.
 */
public final class StartingPoints {
  /** From a member's sync until it has asked for all its commits, which Sarama does one by one. */
  private static final long ASKING_MS = 30_000;

  /**
   * A group that has never committed on a topic may be about to, or may commit nothing and have
   * read all its records. So it is sent back over this many at most.
   */
  private static final long MAX_REPLAYED_RECORDS = 100;

  private static final int MAX_RECENT = 4_096;

  /** No other library has one of this name. */
  public static final String KAFKAJS_ASSIGNOR = "RoundRobinAssigner";

  /**
   * What an OffsetFetch has read.
   *
   * @param consumedTopics those in which it has found an offset that was no reset
   */
  public record Found(
      List<PartitionId> committed, List<PartitionId> uncommitted, Set<Integer> consumedTopics) {}

  private final Broker broker;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final long termSinceMs;

  /** By a hash of group, host and client id, as an OffsetFetch names no member. Oldest first. */
  private final SequencedMap<Long, Long> syncedAtMs = new LinkedHashMap<>();

  private final SequencedMap<Long, Long> connectionsSyncedAtMs = new LinkedHashMap<>();

  /** By the same hash, for joins that kept their generation. */
  private final SequencedMap<Long, Long> rejoinedAtMs = new LinkedHashMap<>();

  /** By a hash of group and topic, when a member last read a commit that was no reset. */
  private final SequencedMap<Long, Long> consumedAtMs = new LinkedHashMap<>();

  private final LoggedEnds ends;
  private final StartWatches watches;

  public StartingPoints(GroupShard shard, ShardLog log, KafkaShard kafka) {
    this.broker = shard.broker();
    this.log = log;
    this.kafka = kafka;
    ends = new LoggedEnds(shard, log, kafka);
    watches = new StartWatches(broker, ends);
    termSinceMs = broker.scheduler().nowMs();
  }

  /** Call it once the group has had the join. */
  public void onJoin(Origin origin, String name, String member) {
    if (origin.getRejoinsToFollow()
        && kafka.group(name) instanceof ClassicGroup group
        && group.isInState(STABLE)
        && group.hasMember(member)) {
      note(rejoinedAtMs, nameOf(origin, name));
    }
  }

  public void onSync(Origin origin, String group) {
    if (origin.getRejoinsToFollow()) {
      note(syncedAtMs, nameOf(origin, group));
      note(connectionsSyncedAtMs, origin.getConnection());
    }
  }

  /**
   * Gives the positions that are known where an OffsetFetch has found no commit. It may be handed
   * back instead.
   */
  public void find(
      PendingRequest pending, String group, Found found, Consumer<Map<PartitionId, Long>> done) {
    new Search(pending.origin(), group, found)
        .run(positions -> log.afterWrites(pending, () -> done.accept(positions)));
  }

  /** For a member's first position on a partition. A reset does not show that a group commits. */
  public void onFirstCommit(String group, int topic) {
    if (ends.hasAny(topic, group)) {
      ends.update(new EndsKey(topic, group, ends.generationOf(group)), it -> it.setCommitted(true));
    }
  }

  /** It holds for that member's partitions alone, as another may be set to start elsewhere. */
  public void onStartAtEnd(StartAtEnd start) {
    long generation = ends.generationOf(start.getGroup());
    if (!(kafka.group(start.getGroup()) instanceof ClassicGroup group
        && group.hasMember(start.getMember()))) {
      return;
    }
    byte[] assignment = group.member(start.getMember()).assignment();
    if (start.hasFetchedTopic()) {
      var key = new EndsKey(start.getFetchedTopic(), start.getGroup(), generation);
      watches.onOwnFetch(key, start.getFetchedIndex(), () -> partitionsIn(assignment));
      return;
    }
    Map<String, List<TopicPartition>> assigned =
        ClassicAssignments.partitionsIn(assignment).stream()
            .collect(groupingBy(TopicPartition::topic));
    for (String name : start.getTopicsList()) {
      Topic topic = broker.catalog().topic(name);
      List<TopicPartition> partitions = assigned.remove(name);
      if (topic != null && partitions != null) {
        ends.update(
            new EndsKey(topic.getNumber(), start.getGroup(), generation),
            entry ->
                partitions.stream()
                    .mapToInt(TopicPartition::partition)
                    .filter(index -> index >= 0 && index < entry.getOffsetsCount())
                    .forEach(index -> LoggedEnds.setStart(entry, index, true)));
      }
    }
  }

  private List<PartitionId> partitionsIn(byte[] assignment) {
    var partitions = new ArrayList<PartitionId>();
    for (TopicPartition named : ClassicAssignments.partitionsIn(assignment)) {
      Topic topic = broker.catalog().topic(named.topic());
      if (topic != null
          && named.partition() >= 0
          && named.partition() < topic.getFirstLegsCount()) {
        partitions.add(new PartitionId(topic.getNumber(), named.partition()));
      }
    }
    return partitions;
  }

  /** A member seeks to the end by a negative commit. It then asks again, and starts anew. */
  public void onSeekToEnd(String group, List<PartitionId> partitions) {
    long generation = ends.generationOf(group);
    partitions.stream()
        .collect(groupingBy(PartitionId::topic))
        .forEach(
            (topic, sought) ->
                ends.update(
                    new EndsKey(topic, group, generation),
                    entry -> sought.forEach(it -> LoggedEnds.setEnd(entry, it.index(), SOUGHT))));
  }

  /** Drops those of past generations. */
  public void sweep() {
    ends.sweep();
  }

  /** One OffsetFetch's. */
  private final class Search {
    private final Origin origin;
    private final String group;
    private final Found found;
    private final long generation;
    private final boolean hasSynced;
    private final boolean hasRejoined;
    private final Map<PartitionId, Long> positions = new HashMap<>();
    private final Set<PartitionId> silent = new HashSet<>();

    Search(Origin origin, String group, Found found) {
      this.origin = origin;
      this.group = group;
      this.found = found;
      generation = ends.generationOf(group);
      hasSynced = isRecent(syncedAtMs, nameOf(origin, group));
      // The join may have gone to the last coordinator.
      hasRejoined =
          isRecent(rejoinedAtMs, nameOf(origin, group))
              || (origin.getMayBeForced() && isRecent(termSinceMs));
    }

    void run(Consumer<Map<PartitionId, Long>> done) {
      if (generation == 0) {
        done.accept(positions);
        return;
      }
      boolean isOutsider = !hasRejoined && !hasSynced && !isRecent(termSinceMs);
      if (!isOutsider) {
        found.consumedTopics().forEach(topic -> note(consumedAtMs, nameOf(group, topic)));
      }
      var known = new HashMap<EndsKey, TopicEnds>();
      var gather = new Gather();
      for (PartitionId partition : found.uncommitted()) {
        TopicEnds entry = known.computeIfAbsent(keyOf(partition), ends::of);
        long end = LoggedEnds.endOf(entry, partition.index());
        // A member that has sought to the end asks long after its sync, as an outsider does.
        if (end == SOUGHT || (end == UNKNOWN && !isOutsider)) {
          gather.partStarted();
          ends.learn(keyOf(partition), gather::partDone);
        } else if (hasRejoined) {
          broker.call(partition, Requests.BARRIER, gather.part(it -> resume(partition, entry, it)));
        }
      }
      gather.then(() -> announce(() -> done.accept(positions)));
    }

    /**
     * A group that commits what it reads has read nothing where it has no commit. An earlier
     * generation's commit is a weak sign of that, as kafkajs's admin client joins to set offsets.
     */
    private void resume(PartitionId partition, TopicEnds entry, Reply bounds) {
      if (!Replies.isOk(bounds)) {
        silent.add(partition);
        return;
      }
      long end = LoggedEnds.endOf(entry, partition.index());
      boolean wasEmpty = end <= bounds.getStartOffset();
      boolean wasConsumed =
          entry.getConsumed() || isRecent(consumedAtMs, nameOf(group, partition.topic()));
      boolean commits = entry.getCommitted() || (wasEmpty && wasConsumed);
      if ((wasEmpty || LoggedEnds.isStart(entry, partition.index()))
          && (commits || bounds.getOffset() - end <= MAX_REPLAYED_RECORDS)) {
        positions.put(partition, Math.max(end, bounds.getStartOffset()));
      }
    }

    private void announce(Runnable done) {
      boolean isKafkajs = !log.isEnded() && isKafkajs();
      if (log.isEnded() || !isMemberStarting(isKafkajs)) {
        done.run();
        return;
      }
      Function<PartitionId, Members> members =
          it -> new Members(keyOf(it), origin.getClientId(), isKafkajs);
      found.committed().forEach(it -> watches.announce(members.apply(it), it));
      var known = new HashMap<EndsKey, TopicEnds>();
      var gather = new Gather();
      for (PartitionId partition : found.uncommitted()) {
        TopicEnds entry = known.computeIfAbsent(keyOf(partition), this::withCommits);
        boolean isDown =
            silent.contains(partition) || LoggedEnds.endOf(entry, partition.index()) < 0;
        if (isDown || positions.containsKey(partition)) {
          watches.announce(members.apply(partition), partition);
        } else {
          watches.watch(members.apply(partition), partition, gather);
        }
      }
      found.consumedTopics().forEach(this::logConsumed);
      gather.then(done);
    }

    /** The member that has read the topic's commits may have asked before there was an entry. */
    private TopicEnds withCommits(EndsKey key) {
      if (isRecent(consumedAtMs, nameOf(group, key.topic()))) {
        logConsumed(key.topic());
      }
      return ends.of(key);
    }

    private void logConsumed(int topic) {
      if (ends.hasAny(topic, group)) {
        ends.update(new EndsKey(topic, group, generation), it -> it.setConsumed(true));
      }
    }

    /**
     * The look-ups of a kafkajs admin client can pass for a member's. Sarama may have synced by
     * another connection, and with the last coordinator.
     */
    private boolean isMemberStarting(boolean isKafkajs) {
      if (isKafkajs) {
        return isRecent(connectionsSyncedAtMs, origin.getConnection());
      }
      return hasSynced
          || (isRecent(termSinceMs)
              && kafka.group(group) instanceof ClassicGroup classic
              && classic.allMembers().stream()
                  .anyMatch(it -> it.clientId().equals(origin.getClientId())));
    }

    private boolean isKafkajs() {
      return origin.getClientId().equals("kafkajs")
          || (kafka.group(group) instanceof ClassicGroup classic
              && classic.allMembers().stream()
                  .allMatch(it -> it.supportedProtocols().find(KAFKAJS_ASSIGNOR) != null));
    }

    private EndsKey keyOf(PartitionId partition) {
      return new EndsKey(partition.topic(), group, generation);
    }
  }

  private void note(SequencedMap<Long, Long> times, long name) {
    times.putLast(name, broker.scheduler().nowMs());
    while (times.size() > MAX_RECENT || !isRecent(times.firstEntry().getValue())) {
      times.pollFirstEntry();
    }
  }

  private boolean isRecent(Map<Long, Long> times, long name) {
    Long atMs = times.get(name);
    return atMs != null && isRecent(atMs);
  }

  private boolean isRecent(long atMs) {
    return broker.scheduler().nowMs() - atMs <= ASKING_MS;
  }

  private static long nameOf(String group, int topic) {
    return Hashing.xxh3_64().hashStream().putString(group).putInt(topic).getAsLong();
  }

  private static long nameOf(Origin origin, String group) {
    var hash = Hashing.xxh3_64().hashStream().putString(group);
    return hash.putString(origin.getClientHost()).putString(origin.getClientId()).getAsLong();
  }
}
