package dev.baton.groups.shard;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.baton.core.api.Broker;
import dev.baton.core.model.Invariants;
import dev.baton.core.model.Rights;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.RequestContext;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ResolvedRegularExpression;
import org.jspecify.annotations.Nullable;

/**
 * Finds the topics of groups' regular expressions, a slice in each turn of the loop. That is the
 * only task which Kafka gives its executor. Its own way would take one turn, however long.
 */
final class RegexResolver implements CoordinatorExecutor<CoordinatorRecord> {
  private static final String KEY_SUFFIX = "-regex";
  private static final String TIMER = "regexes";

  /** At worst, a few milliseconds. */
  private static final int STEPS_PER_TURN = 500_000;

  private static final int STEPS_TO_COMPILE_ONE = 20;

  /** So many groups take turns, and hold a compiled expression meanwhile. */
  private static final int AT_ONCE = 4;

  private final class Job {
    final String group;
    final RequestContext asker;
    final TaskOperation<CoordinatorRecord, Object> operation;
    final Map<String, ResolvedRegularExpression> resolved = new HashMap<>();
    final Queue<String> regexes = new ArrayDeque<>();
    final Set<String> found = new HashSet<>();
    List<Topic> topics = List.of();
    long version = -1;
    int next;
    int size;
    @Nullable Pattern pattern;

    Job(String group, RequestContext asker, TaskOperation<CoordinatorRecord, Object> operation) {
      this.group = group;
      this.asker = asker;
      this.operation = operation;
    }

    /** Returns whether it is done. */
    boolean advance() {
      if (version < 0 && groups.apply(group) instanceof ConsumerGroup consumers) {
        regexes.addAll(consumers.subscribedRegularExpressions().keySet());
        topics = List.copyOf(broker.catalog().topics());
        version = broker.catalog().version();
      }
      Predicate<String> visible = visibleTo(asker);
      for (long steps = 0; steps < STEPS_PER_TURN && !regexes.isEmpty(); ) {
        if (next == 0 && pattern == null) {
          steps += compile();
        } else if (pattern != null && next < topics.size()) {
          String name = topics.get(next++).getName();
          steps += (long) size * name.length();
          if (pattern.matches(name) && visible.test(name)) {
            found.add(name);
          }
        } else {
          finishOne();
        }
      }
      return regexes.isEmpty();
    }

    /** An earlier build may have stored one that is too costly. Its members are refused. */
    private long compile() {
      try {
        size = RegexCost.of(regexes.element());
        pattern = Pattern.compile(regexes.element());
      } catch (InvalidRegularExpression | PatternSyntaxException refused) {
        finishOne();
      }
      return (long) size * STEPS_TO_COMPILE_ONE;
    }

    private void finishOne() {
      long nowMs = broker.scheduler().wallClockMs();
      resolved.put(
          regexes.remove(), new ResolvedRegularExpression(Set.copyOf(found), version, nowMs));
      found.clear();
      pattern = null;
      next = 0;
    }

    /** About how many topics the group gains. */
    long growth() {
      long topicCount = resolved.values().stream().mapToLong(it -> it.topics().size()).sum();
      if (groups.apply(group) instanceof ConsumerGroup consumers) {
        for (var old : consumers.resolvedRegularExpressions().values()) {
          topicCount -= old.topics().size();
        }
      }
      return topicCount;
    }
  }

  private final Broker broker;
  private final LoopTasks tasks;
  private final ShardBudget budget;
  private final Function<String, @Nullable Group> groups;
  private final Set<String> scheduled = new HashSet<>();
  private final Queue<Job> waiting = new ArrayDeque<>();
  private final Queue<Job> running = new ArrayDeque<>();
  private @Nullable RequestContext asker;

  RegexResolver(
      Broker broker,
      LoopTasks tasks,
      ShardBudget budget,
      Function<String, @Nullable Group> groups) {
    this.broker = broker;
    this.tasks = tasks;
    this.budget = budget;
    this.groups = groups;
  }

  /** Says whose request Kafka is about to handle. */
  void setAsker(RequestContext asker) {
    this.asker = asker;
  }

  /**
   * Records that make a group's expressions due, if a clock that was ahead has dated them. Kafka
   * would resolve none until that date.
   */
  List<CoordinatorRecord> redate(String name) {
    if (!(groups.apply(name) instanceof ConsumerGroup group)
        || group.lastResolvedRegularExpressionRefreshTimeMs() <= broker.scheduler().wallClockMs()) {
      return List.of();
    }
    return group.resolvedRegularExpressions().entrySet().stream()
        .map(
            it ->
                GroupCoordinatorRecordHelpers.newConsumerGroupRegularExpressionRecord(
                    name,
                    it.getKey(),
                    new ResolvedRegularExpression(
                        it.getValue().topics(), it.getValue().version(), 0)))
        .toList();
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R> boolean schedule(
      String key, TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
    Invariants.check(key.endsWith(KEY_SUFFIX), "Kafka's only task resolves expressions", key);
    if (!scheduled.add(key)) {
      return false;
    }
    String group = key.substring(0, key.length() - KEY_SUFFIX.length());
    waiting.add(
        new Job(
            group,
            Objects.requireNonNull(asker),
            (TaskOperation<CoordinatorRecord, Object>) operation));
    tasks.scheduleIfAbsent(TIMER, 0, TimeUnit.MILLISECONDS, false, this::takeTurn);
    return true;
  }

  @Override
  public boolean isScheduled(String key) {
    return scheduled.contains(key);
  }

  @Override
  public void cancel(String key) {
    scheduled.remove(key);
  }

  private CoordinatorResult<Void, CoordinatorRecord> takeTurn() {
    if (running.size() < AT_ONCE && !waiting.isEmpty()) {
      running.add(waiting.remove());
    }
    Job job = running.poll();
    if (job == null) {
      return new CoordinatorResult<>(List.of());
    }
    tasks.schedule(TIMER, 1, TimeUnit.MILLISECONDS, false, this::takeTurn);
    String key = job.group + KEY_SUFFIX;
    // Should this turn fail, the group's next heartbeat asks again.
    if (!scheduled.remove(key)) {
      return new CoordinatorResult<>(List.of());
    } else if (job.advance()) {
      budget.requireForTopics(job.growth());
      return job.operation.onComplete(job.resolved, null);
    }
    scheduled.add(key);
    running.add(job);
    return new CoordinatorResult<>(List.of());
  }

  /** A member is given only topics that its user may know of. */
  private Predicate<String> visibleTo(RequestContext context) {
    String user = context.call().origin().getUser();
    if (user.isEmpty()) {
      return _ -> true;
    }
    Rights rights = broker.catalog().access().rightsOf(user);
    InetAddress address = context.clientAddress();
    return topic -> rights.allows(Acl.Operation.DESCRIBE, Acl.Resource.TOPIC, topic, address);
  }
}
