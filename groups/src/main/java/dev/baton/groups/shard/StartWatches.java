package dev.baton.groups.shard;

import static dev.baton.core.model.ConsumerStarts.IN_DOUBT;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.core.api.Broker;
import dev.baton.core.model.ConsumerStarts;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.ConsumerStart.Step;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.groups.proto.TopicEnds;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds out whether members with no commit start at the end. It announces each to its partition's
 * leader, which sees the look-ups that follow, and then asks that leader a few times.
 *
 * <p>The leader's count is enough only for kafkajs, which looks up at once. Any other member may be
 * slow to begin, while a namesake outside the group starts at the end. Given that end, it would
 * skip its backlog. So its own connection must first have shown that it starts there too.
 */
final class StartWatches {
  private static final long FIRST_REVIEW_MS = 500;

  /** The waits double, so the last is after half a minute. An application may start late. */
  private static final int REVIEWS = 6;

  /** kafkajs makes its look-up at once. */
  private static final int REVIEWS_OF_KAFKAJS = 4;

  /** Past this, a member's start stays unknown. */
  private static final int MAX_WATCHES = 4_096;

  /** The members of one client id, on one topic. */
  record Members(LoggedEnds.EndsKey key, String clientId, boolean isKafkajs) {
    private Request barrier(Step step) {
      var hash = Hashing.xxh3_64().hashStream().putString(key.group()).putLong(key.generation());
      return ConsumerStarts.barrier(
          ConsumerStarts.step(step, clientId, hash.getAsLong()).setAsksForOneBound(isKafkajs));
    }
  }

  private final Broker broker;
  private final LoggedEnds ends;

  /** Those that still take partitions, as Sarama asks for one commit at a time. */
  private final Map<Members, Watch> unreviewed = new HashMap<>();

  private final Set<Watch> watches = new LinkedHashSet<>();

  StartWatches(Broker broker, LoggedEnds ends) {
    this.broker = broker;
    this.ends = ends;
  }

  /** For a member that has a position, so that its look-up is not taken for another's. */
  void announce(Members members, PartitionId partition) {
    if (!members.isKafkajs()) {
      broker.call(partition, members.barrier(Step.TOLD), _ -> {});
    }
  }

  /** The member must not be told that it has no commit before the gather is done. */
  void watch(Members members, PartitionId partition, Gather gather) {
    broker.call(
        partition,
        members.barrier(Step.TOLD),
        gather.part(
            bounds -> {
              if (Replies.isOk(bounds) && bounds.getOffset() > bounds.getStartOffset()) {
                add(members, partition.index());
              }
            }));
  }

  /**
   * A member has begun past the first offset of a partition. If it was told of no commit there, it
   * is set to start at the end, and Sarama has one such setting for all that it is assigned.
   */
  void onOwnFetch(LoggedEnds.EndsKey key, int index, Supplier<List<PartitionId>> assignment) {
    List<Watch> ofGroup =
        watches.stream()
            .filter(it -> it.members.key().generation() == key.generation())
            .filter(it -> it.members.key().group().equals(key.group()))
            .toList();
    if (ofGroup.stream().noneMatch(it -> it.members.key().equals(key) && it.awaitsSign(index))) {
      return;
    }
    List<PartitionId> assigned = assignment.get();
    if (assigned.contains(new PartitionId(key.topic(), index))) {
      for (Watch watch : ofGroup) {
        assigned.stream()
            .filter(it -> it.topic() == watch.members.key().topic())
            .forEach(it -> watch.begun.set(it.index()));
      }
    }
  }

  private void add(Members members, int index) {
    Watch watch = unreviewed.get(members);
    if (watch == null && watches.size() < MAX_WATCHES) {
      watch = new Watch(members);
      watches.add(watch);
      unreviewed.put(members, watch);
      watch.schedule();
    }
    if (watch != null) {
      watch.partitions.set(index);
    }
  }

  private final class Watch {
    private final Members members;
    private final BitSet partitions = new BitSet();

    /** Those whose member has shown by its own connection that it has begun at the end. */
    private final BitSet begun = new BitSet();

    /** Those whose start this watch has logged, and may yet take back. */
    private final BitSet marked = new BitSet();

    private int reviews;

    Watch(Members members) {
      this.members = members;
    }

    boolean awaitsSign(int index) {
      return partitions.get(index) && !members.isKafkajs() && !begun.get(index);
    }

    void schedule() {
      if (reviews < (members.isKafkajs() ? REVIEWS_OF_KAFKAJS : REVIEWS)) {
        broker.scheduler().after(FIRST_REVIEW_MS << reviews++, this::review);
      } else {
        watches.remove(this);
      }
    }

    private void review() {
      unreviewed.remove(members, this);
      LoggedEnds.EndsKey key = members.key();
      if (!ends.isCurrent(key)) {
        watches.remove(this);
        return;
      }
      Request question = members.barrier(Step.REVIEW);
      var verdicts = new HashMap<Integer, Reply>();
      var gather = new Gather();
      for (int index : partitions.stream().filter(it -> !awaitsSign(it)).toArray()) {
        broker.call(
            new PartitionId(key.topic(), index),
            question,
            gather.part(reply -> verdicts.put(index, reply)));
      }
      gather.then(
          () -> {
            ends.update(key, entry -> enter(verdicts, entry));
            schedule();
          });
    }

    /** A leader that has not heard of the member says nothing, and the last verdict stands. */
    private void enter(Map<Integer, Reply> verdicts, TopicEnds.Builder entry) {
      TopicEnds known = entry.build();
      verdicts.forEach(
          (index, verdict) -> {
            long end = LoggedEnds.endOf(known, index);
            if (end < 0 || !verdict.hasStartedAt()) {
              return;
            }
            if (verdict.getStartedAt() == IN_DOUBT && marked.get(index)) {
              marked.clear(index);
              LoggedEnds.setStart(entry, index, false);
            } else if (verdict.getStartedAt() >= end && !LoggedEnds.isStart(known, index)) {
              marked.set(index);
              LoggedEnds.setStart(entry, index, true);
              LoggedEnds.setEnd(entry, index, verdict.getStartedAt());
            }
          });
    }
  }
}
