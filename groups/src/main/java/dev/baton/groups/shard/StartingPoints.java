package dev.baton.groups.shard;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static org.apache.kafka.coordinator.group.classic.ClassicGroupState.STABLE;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.groups.proto.GroupTopics;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.proto.StartAtEnd;
import dev.baton.groups.proto.TopicEnds;
import dev.baton.groups.request.PendingRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;

/**
 * Gives a member its position back, where that is known, after a change of leader or coordinator
 * has made its library rejoin. Such a member forgets its positions. Where it has no commit and
 * starts at the latest offset, it would ask for the end again, and skip what came meanwhile.
 *
 * <p>A member asks for the end only after it has been told that it has no commit. The shard logs
 * where the partitions end before that, once in a generation. OffsetFetch gives that end if the
 * member {@linkplain #onStartAtEnd has shown} that it starts there, or if no record lies before it,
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
  private static final long UNKNOWN = -1;
  private static final long SOUGHT = -2;

  private record Key(int topic, String group) {
    static Key parse(String text) {
      String[] parts = text.split(" ", 2);
      return new Key(Integer.parseInt(parts[0]), parts[1]);
    }

    ByteString encode() {
      return ShardLog.ENDS_PREFIX.concat(ByteString.copyFromUtf8(topic + " " + group));
    }
  }

  private final GroupShard shard;
  private final Broker broker;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final long termSinceMs;

  /** By a hash of group, host and client id, as an OffsetFetch names no member. Oldest first. */
  private final SequencedMap<Long, Long> syncedAtMs = new LinkedHashMap<>();

  /** The same for joins that kept their generation. */
  private final SequencedMap<Long, Long> rejoinedAtMs = new LinkedHashMap<>();

  /** Who waits for the partitions of a topic to give their ends. */
  private final Map<Key, List<Runnable>> waiting = new HashMap<>();

  private final Map<Key, TopicEnds> unlogged = new HashMap<>();

  public StartingPoints(GroupShard shard, ShardLog log, KafkaShard kafka) {
    this.shard = shard;
    this.broker = shard.broker();
    this.log = log;
    this.kafka = kafka;
    termSinceMs = broker.scheduler().nowMs();
  }

  /** Call it once the group has had the join. */
  public void onJoin(Origin origin, String name, String member) {
    if (origin.getRejoinsToFollow()
        && kafka.group(name) instanceof ClassicGroup group
        && group.isInState(STABLE)
        && group.hasMember(member)) {
      note(rejoinedAtMs, origin, name);
    }
  }

  public void onSync(Origin origin, String group) {
    if (origin.getRejoinsToFollow()) {
      note(syncedAtMs, origin, group);
    }
  }

  /**
   * For an OffsetFetch that finds no commit on those partitions, gives the positions that are
   * known. It may be handed back instead.
   */
  public void find(
      PendingRequest pending,
      String group,
      GroupTopics committed,
      List<PartitionId> partitions,
      Consumer<Map<PartitionId, Long>> done) {
    Origin origin = pending.origin();
    // The join may have gone to the last coordinator.
    boolean rejoined =
        isRecent(rejoinedAtMs, origin, group) || (origin.getMayBeForced() && isRecent(termSinceMs));
    boolean outsider = !rejoined && !isRecent(termSinceMs) && !isRecent(syncedAtMs, origin, group);
    long generation = generationOf(group);
    var positions = new HashMap<PartitionId, Long>();
    var known = new HashMap<Key, TopicEnds>();
    var gather = new Gather();
    for (PartitionId partition : generation == 0 ? List.<PartitionId>of() : partitions) {
      var key = new Key(partition.topic(), group);
      TopicEnds ends = known.computeIfAbsent(key, _ -> entryOf(key, generation));
      long end = endOf(ends.getOffsetsList(), partition.index());
      // A member that has sought to the end asks long after its sync, as an outsider does.
      if (end == SOUGHT || (end == UNKNOWN && !outsider)) {
        gather.partStarted();
        learn(key, generation, gather::partDone);
      } else if (rejoined) {
        boolean hasOffsets = committed.getTopicsList().contains(partition.topic());
        broker.call(
            partition,
            Requests.BARRIER,
            gather.part(
                bounds -> {
                  if (Replies.isOk(bounds)
                      && goesOnFrom(ends, partition.index(), hasOffsets, bounds)) {
                    positions.put(partition, Math.max(end, bounds.getStartOffset()));
                  }
                }));
      }
    }
    gather.then(() -> log.afterWrites(pending, () -> done.accept(positions)));
  }

  /** A group that commits what it reads has read nothing where it has no commit. */
  private static boolean goesOnFrom(TopicEnds ends, int index, boolean hasOffsets, Reply bounds) {
    long end = endOf(ends.getOffsetsList(), index);
    boolean wasEmpty = end <= bounds.getStartOffset();
    boolean commits = ends.getCommitted() || (wasEmpty && hasOffsets);
    return (wasEmpty || startedAt(ends).get(index))
        && (commits || bounds.getOffset() - end <= MAX_REPLAYED_RECORDS);
  }

  /** For a member's first position on a partition. A reset does not show that a group commits. */
  public void onFirstCommit(String group, int topic) {
    var key = new Key(topic, group);
    if (!unlogged.containsKey(key) && !shard.state().containsKey(key.encode())) {
      return;
    }
    TopicEnds ends = entryOf(key, generationOf(group));
    if (ends.getOffsetsCount() > 0 && !ends.getCommitted()) {
      store(key, ends.toBuilder().setCommitted(true).build());
    }
  }

  /** It holds for that member's partitions alone, as another may be set to start elsewhere. */
  public void onStartAtEnd(StartAtEnd start) {
    long generation = generationOf(start.getGroup());
    if (!(kafka.group(start.getGroup()) instanceof ClassicGroup group
        && group.hasMember(start.getMember()))) {
      return;
    }
    Map<String, List<TopicPartition>> assigned =
        ClassicAssignments.partitionsIn(group.member(start.getMember()).assignment()).stream()
            .collect(groupingBy(TopicPartition::topic));
    for (String name : start.getTopicsList()) {
      Topic topic = broker.catalog().topic(name);
      List<TopicPartition> partitions = assigned.remove(name);
      if (topic != null && partitions != null) {
        markStarts(new Key(topic.getNumber(), start.getGroup()), generation, partitions);
      }
    }
  }

  private void markStarts(Key key, long generation, List<TopicPartition> partitions) {
    TopicEnds ends = entryOf(key, generation);
    BitSet started = startedAt(ends);
    partitions.stream()
        .mapToInt(TopicPartition::partition)
        .filter(index -> index >= 0 && index < ends.getOffsetsCount())
        .forEach(started::set);
    if (!started.equals(startedAt(ends))) {
      store(key, ends.toBuilder().setStartedAt(ByteString.copyFrom(started.toByteArray())).build());
    }
  }

  private static BitSet startedAt(TopicEnds ends) {
    return BitSet.valueOf(ends.getStartedAt().asReadOnlyByteBuffer());
  }

  /** A member seeks to the end by a negative commit. It then asks again, and starts anew. */
  public void onSeekToEnd(String group, List<PartitionId> partitions) {
    long generation = generationOf(group);
    var changed = new LinkedHashMap<Key, List<Long>>();
    for (PartitionId partition : generation == 0 ? List.<PartitionId>of() : partitions) {
      List<Long> ends =
          changed.computeIfAbsent(
              new Key(partition.topic(), group), key -> new ArrayList<>(endsOf(key, generation)));
      while (ends.size() <= partition.index()) {
        ends.add(UNKNOWN);
      }
      ends.set(partition.index(), SOUGHT);
    }
    changed.forEach(
        (key, ends) -> {
          List<Long> known = endsOf(key, generation);
          if (!ends.equals(known) && (!known.isEmpty() || kafka.budget().hasRoomToSpare())) {
            store(
                key,
                entryOf(key, generation).toBuilder().clearOffsets().addAllOffsets(ends).build());
          }
        });
  }

  /** Drops those of past generations. */
  public void sweep() {
    var write = KeyedWrite.newBuilder();
    ShardLog.forEachUnder(
        shard,
        ShardLog.ENDS_PREFIX,
        (text, _) -> {
          Key key = Key.parse(text);
          if (endsOf(key, generationOf(key.group())).isEmpty()
              || broker.catalog().topic(key.topic()) == null) {
            write.addPairsBuilder().setKey(key.encode());
          }
        });
    // One at a time, as a group's name may be long.
    write.getPairsList().forEach(it -> log.append(KeyedWrite.newBuilder().addPairs(it), () -> {}));
  }

  /** Takes the whole topic at once, so that a generation costs one write for it. */
  private void learn(Key key, long generation, Runnable done) {
    Topic topic = broker.catalog().topic(key.topic());
    if (waiting.containsKey(key)) {
      waiting.get(key).add(done);
      return;
    } else if (topic == null || !kafka.budget().hasRoomToSpare()) {
      done.run();
      return;
    }
    waiting.put(key, new ArrayList<>(List.of(done)));
    List<Long> known = endsOf(key, generation);
    var ends = TopicEnds.newBuilder().setGeneration(generation);
    var gather = new Gather();
    for (int next = 0; next < topic.getFirstLegsCount(); next++) {
      int index = next;
      ends.addOffsets(endOf(known, index));
      if (ends.getOffsets(index) < 0) {
        broker.call(
            new PartitionId(key.topic(), index),
            Requests.BARRIER,
            gather.part(it -> ends.setOffsets(index, endIn(it))));
      }
    }
    gather.then(
        () -> {
          if (!ends.getOffsetsList().equals(known)) {
            store(key, ends.setStartedAt(entryOf(key, generation).getStartedAt()).build());
          }
          requireNonNull(waiting.remove(key)).forEach(Runnable::run);
        });
  }

  /** A member that reads only committed records starts before any open transaction. */
  private static long endIn(Reply bounds) {
    if (!Replies.isOk(bounds)) {
      return UNKNOWN;
    }
    return bounds.hasStableOffset() ? bounds.getStableOffset() : bounds.getOffset();
  }

  private void store(Key key, TopicEnds ends) {
    unlogged.put(key, ends);
    var write = KeyedWrite.newBuilder();
    write.addPairsBuilder().setKey(key.encode()).setValue(ends.toByteString());
    log.append(write, () -> unlogged.remove(key, ends));
  }

  private List<Long> endsOf(Key key, long generation) {
    return entryOf(key, generation).getOffsetsList();
  }

  private TopicEnds entryOf(Key key, long generation) {
    TopicEnds ends = unlogged.get(key);
    if (ends == null) {
      ByteString logged = shard.state().getOrDefault(key.encode(), ByteString.EMPTY);
      ends = ShardLog.parse(TopicEnds.parser(), logged);
    }
    return ends.getGeneration() == generation
        ? ends
        : TopicEnds.newBuilder().setGeneration(generation).build();
  }

  private static long endOf(List<Long> ends, int index) {
    return index < ends.size() ? ends.get(index) : UNKNOWN;
  }

  /**
   * Zero unless the group is a stable classic one. Its members count too: a static one restarts in
   * the same generation, and a new group of that name has the same numbers again.
   */
  private long generationOf(String name) {
    if (!(kafka.group(name) instanceof ClassicGroup group && group.isInState(STABLE))) {
      return 0;
    }
    long members = group.allMemberIds().stream().mapToLong(String::hashCode).sum();
    return (members << 32) + group.generationId();
  }

  private void note(SequencedMap<Long, Long> times, Origin origin, String group) {
    times.putLast(nameOf(origin, group), broker.scheduler().nowMs());
    while (times.size() > MAX_RECENT || !isRecent(times.firstEntry().getValue())) {
      times.pollFirstEntry();
    }
  }

  private boolean isRecent(Map<Long, Long> times, Origin origin, String group) {
    Long atMs = times.get(nameOf(origin, group));
    return atMs != null && isRecent(atMs);
  }

  private boolean isRecent(long atMs) {
    return broker.scheduler().nowMs() - atMs <= ASKING_MS;
  }

  private static long nameOf(Origin origin, String group) {
    var hash = Hashing.xxh3_64().hashStream().putString(group);
    return hash.putString(origin.getClientHost()).putString(origin.getClientId()).getAsLong();
  }
}
