package dev.baton.groups;

import dev.baton.core.api.SourceGroups;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One group at a Kafka's coordinator. A request takes 2 ms to get there, and as long back. */
final class FakeSource {
  private static final long WAY_MS = 2;

  /** By partition of {@link Connection#TOPIC}. */
  final Map<Integer, Long> offsets = new TreeMap<>();

  /** Of the commits that Baton has made. */
  final Map<Integer, Integer> epochs = new TreeMap<>();

  /** By node, what it tells the status. */
  final Map<FakeNode, String> notes = new HashMap<>();

  String topic = Connection.TOPIC;
  boolean isDown;
  boolean isTopicDeleted;
  boolean hasConsumerProtocol = true;

  /** Whether it has had a classic member, so that Kafka dates its offsets by the last leave. */
  boolean hasProtocolType;

  private final FakeClock clock;
  private boolean hasConsumers;
  private FakeNode holder;

  FakeSource(FakeClock clock) {
    this.clock = clock;
  }

  /** A consumer's. It returns whether Kafka lets it in. */
  boolean join() {
    hasConsumers = holder == null;
    hasProtocolType = true;
    return hasConsumers;
  }

  void leave() {
    hasConsumers = false;
  }

  /** A member's, or that of a consumer which assigns. It returns whether Kafka takes it. */
  boolean commit(long offset) {
    if (holder == null) {
      offsets.put(0, offset);
    }
    return holder == null;
  }

  boolean isHeld() {
    return holder != null;
  }

  /** A join that a paused node had in hand. */
  void joinLate(FakeNode node) {
    holder = node;
    hasProtocolType = true;
  }

  private SourceGroups.Standing standing() {
    if (isHeld() || hasConsumers) {
      return isHeld() ? SourceGroups.Standing.HELD : SourceGroups.Standing.HAS_MEMBERS;
    }
    return hasProtocolType
        ? SourceGroups.Standing.DATED_BY_LAST_LEAVE
        : SourceGroups.Standing.DATED_BY_COMMITS;
  }

  void expireBatonsSession() {
    holder = null;
  }

  SourceGroups seenBy(FakeNode node) {
    return new SourceGroups() {
      @Override
      public void describe(String group, Consumer<Standing> done, Consumer<Failure> failed) {
        arrive(
            failed,
            () -> {
              Standing found = standing();
              clock.after(WAY_MS, () -> done.accept(found));
            });
      }

      @Override
      public void dateByCommits(String group, Runnable done, Consumer<Failure> failed) {
        arrive(
            failed,
            () -> {
              boolean works = hasConsumerProtocol && !isHeld();
              hasProtocolType &= !works;
              clock.after(WAY_MS, works ? done : () -> failed.accept(new Failure("refused")));
            });
      }

      @Override
      public void read(String group, Consumer<List<Position>> done, Consumer<Failure> failed) {
        arrive(failed, () -> answerOffsets(done));
      }

      @Override
      public void hold(String group, Consumer<List<Position>> done, Consumer<Failure> failed) {
        arrive(
            failed,
            () -> {
              if (hasConsumers) {
                clock.after(WAY_MS, () -> failed.accept(Failure.HAS_MEMBERS));
              } else {
                holder = node;
                hasProtocolType = true;
                answerOffsets(done);
              }
            });
      }

      @Override
      public void commit(
          String group, List<Position> commits, Runnable done, Consumer<Failure> failed) {
        arrive(
            failed,
            () -> {
              if (node.equals(holder)) {
                commits.forEach(it -> epochs.put(it.partition(), it.leaderEpoch()));
                commits.forEach(it -> offsets.put(it.partition(), it.offset()));
                offsets.values().removeIf(it -> it < 0);
                clock.after(WAY_MS, done);
              } else {
                clock.after(WAY_MS, () -> failed.accept(new Failure("fenced")));
              }
            });
      }

      @Override
      public void leave(String group, Runnable done, Consumer<Failure> failed) {
        arrive(
            failed,
            () -> {
              holder = null;
              clock.after(WAY_MS, done);
            });
      }

      @Override
      public boolean hasDeleted(Topic ours) {
        return isTopicDeleted;
      }

      @Override
      public void note(int shard, String text) {
        notes.put(node, text);
      }
    };
  }

  private void arrive(Consumer<SourceGroups.Failure> failed, Runnable step) {
    clock.after(WAY_MS, isDown ? () -> failed.accept(new SourceGroups.Failure("no answer")) : step);
  }

  private void answerOffsets(Consumer<List<SourceGroups.Position>> done) {
    var all = new ArrayList<SourceGroups.Position>();
    offsets.forEach((index, it) -> all.add(new SourceGroups.Position(topic, index, it, "")));
    clock.after(WAY_MS, () -> done.accept(all));
  }
}
