package dev.baton.groups.shard;

import static java.util.Objects.requireNonNull;
import static org.apache.kafka.coordinator.group.classic.ClassicGroupState.STABLE;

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
import dev.baton.groups.proto.TopicEnds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;

/** Keeps in a shard's log where a topic's partitions ended as a group's generation began. */
final class LoggedEnds {
  static final long UNKNOWN = -1;
  static final long SOUGHT = -2;

  record EndsKey(int topic, String group, long generation) {
    private ByteString encode() {
      return ShardLog.ENDS_PREFIX.concat(ByteString.copyFromUtf8(topic + " " + group));
    }
  }

  private final GroupShard shard;
  private final Broker broker;
  private final ShardLog log;
  private final KafkaShard kafka;

  /** Who waits for the partitions of a topic to give their ends. */
  private final Map<EndsKey, List<Runnable>> waiting = new HashMap<>();

  private final Map<EndsKey, TopicEnds> unlogged = new HashMap<>();

  LoggedEnds(GroupShard shard, ShardLog log, KafkaShard kafka) {
    this.shard = shard;
    this.broker = shard.broker();
    this.log = log;
    this.kafka = kafka;
  }

  static long endOf(TopicEnds ends, int index) {
    return index < ends.getOffsetsCount() ? ends.getOffsets(index) : UNKNOWN;
  }

  static void setEnd(TopicEnds.Builder ends, int index, long end) {
    while (ends.getOffsetsCount() <= index) {
      ends.addOffsets(UNKNOWN);
    }
    ends.setOffsets(index, end);
  }

  /** Whether the partition's member is known to have started at its logged end. */
  static boolean isStart(TopicEnds ends, int index) {
    return BitSet.valueOf(ends.getStartedAt().asReadOnlyByteBuffer()).get(index);
  }

  static void setStart(TopicEnds.Builder ends, int index, boolean isStart) {
    BitSet starts = BitSet.valueOf(ends.getStartedAt().asReadOnlyByteBuffer());
    starts.set(index, isStart);
    ends.setStartedAt(ByteString.copyFrom(starts.toByteArray()));
  }

  /**
   * Zero unless the group is a stable classic one. Its members count too: a static one restarts in
   * the same generation, and a new group of that name has the same numbers again.
   */
  long generationOf(String name) {
    if (!(kafka.group(name) instanceof ClassicGroup group && group.isInState(STABLE))) {
      return 0;
    }
    long members = group.allMemberIds().stream().mapToLong(String::hashCode).sum();
    return (members << 32) + group.generationId();
  }

  /** For any generation. It costs no step for each member. */
  boolean hasAny(int topic, String group) {
    return shard.state().containsKey(new EndsKey(topic, group, 0).encode())
        || unlogged.keySet().stream().anyMatch(it -> it.topic() == topic);
  }

  TopicEnds of(EndsKey key) {
    TopicEnds ends = unlogged.get(key);
    if (ends == null) {
      ByteString logged = shard.state().getOrDefault(key.encode(), ByteString.EMPTY);
      ends = ShardLog.parse(TopicEnds.parser(), logged);
    }
    return ends.getGeneration() == key.generation()
        ? ends
        : TopicEnds.newBuilder().setGeneration(key.generation()).build();
  }

  boolean isCurrent(EndsKey key) {
    return !log.isEnded() && key.generation() != 0 && key.generation() == generationOf(key.group());
  }

  /** Does nothing once the generation is over, nor makes an entry that has no ends or no room. */
  void update(EndsKey key, Consumer<TopicEnds.Builder> change) {
    if (!isCurrent(key)) {
      return;
    }
    TopicEnds known = of(key);
    TopicEnds.Builder builder = known.toBuilder();
    change.accept(builder);
    TopicEnds ends = builder.build();
    boolean fits = known.getOffsetsCount() > 0 || kafka.budget().hasRoomToSpare();
    if (fits && ends.getOffsetsCount() > 0 && !ends.equals(known)) {
      unlogged.put(key, ends);
      var write = KeyedWrite.newBuilder();
      write.addPairsBuilder().setKey(key.encode()).setValue(ends.toByteString());
      log.append(write, () -> unlogged.remove(key, ends));
    }
  }

  /** Takes the whole topic at once, so that a generation costs one write for it. */
  void learn(EndsKey key, Runnable done) {
    Topic topic = broker.catalog().topic(key.topic());
    if (waiting.containsKey(key)) {
      waiting.get(key).add(done);
      return;
    } else if (topic == null || !kafka.budget().hasRoomToSpare()) {
      done.run();
      return;
    }
    waiting.put(key, new ArrayList<>(List.of(done)));
    TopicEnds known = of(key);
    var learnt = new HashMap<Integer, Long>();
    var gather = new Gather();
    for (int next = 0; next < topic.getFirstLegsCount(); next++) {
      int index = next;
      if (endOf(known, index) < 0) {
        broker.call(
            new PartitionId(key.topic(), index),
            Requests.BARRIER,
            gather.part(it -> learnt.put(index, endIn(it))));
      }
    }
    gather.then(
        () -> {
          update(key, ends -> learnt.forEach((index, end) -> setEnd(ends, index, end)));
          requireNonNull(waiting.remove(key)).forEach(Runnable::run);
        });
  }

  /** Drops those of past generations. */
  void sweep() {
    var write = KeyedWrite.newBuilder();
    ShardLog.forEachUnder(
        shard,
        ShardLog.ENDS_PREFIX,
        (text, _) -> {
          String[] parts = text.split(" ", 2);
          var key = new EndsKey(Integer.parseInt(parts[0]), parts[1], generationOf(parts[1]));
          if (of(key).getOffsetsCount() == 0 || broker.catalog().topic(key.topic()) == null) {
            write.addPairsBuilder().setKey(key.encode());
          }
        });
    // One at a time, as a group's name may be long.
    write.getPairsList().forEach(it -> log.append(KeyedWrite.newBuilder().addPairs(it), () -> {}));
  }

  /** A member that reads only committed records starts before any open transaction. */
  private static long endIn(Reply bounds) {
    if (!Replies.isOk(bounds)) {
      return UNKNOWN;
    }
    return bounds.hasStableOffset() ? bounds.getStableOffset() : bounds.getOffset();
  }
}
