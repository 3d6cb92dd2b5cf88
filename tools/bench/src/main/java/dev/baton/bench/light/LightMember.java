package dev.baton.bench.light;

import dev.baton.bench.check.Event;
import dev.baton.bench.check.Reader;
import dev.baton.bench.client.Group;
import dev.baton.bench.client.Recorder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One consumer, from its start until it has left: the partitions it owns, and where it is in each.
 */
final class LightMember {
  private static final int LEAVE_TIMEOUT_MS = 5_000;

  final String groupId;
  final String description;
  final @Nullable String instanceId;
  final Client client;
  final Coordinator coordinator;
  final Fetcher fetcher;

  private final CrowdPlan.GroupPlan plan;
  private final Reader reader;
  private final Recorder recorder;
  private final Map<TopicPartition, Position> positions = new LinkedHashMap<>();
  private final Membership membership;
  private final Committer committer;
  private boolean joined;
  private boolean stopping;

  /** Starts at once. */
  LightMember(CrowdPlan.GroupPlan plan, int number, Loop loop) {
    Group group = plan.group();
    boolean classic = group.protocol() == GroupProtocol.CLASSIC;
    this.plan = plan;
    groupId = group.name();
    instanceId = plan.isStatic() && !plan.assigned() ? "instance-" + number : null;
    reader = new Reader(groupId, number);
    String protocol = plan.assigned() ? "assign" : group.protocol().name();
    description =
        reader + " (%s, %s commits)".formatted(protocol, plan.commit()).toLowerCase(Locale.ROOT);
    recorder = loop.recorder;
    client = new Client(Client.BENCH, loop, group.partitions(), Stock.CONSUMER_REQUESTS_IN_FLIGHT);
    coordinator = new Coordinator(client, groupId, classic);
    fetcher = new Fetcher(client, group, reader, positions);
    if (plan.assigned()) {
      membership = new Membership.Assigned(this, number, group.members());
    } else {
      membership = classic ? new ClassicMembership(this) : new ConsumerMembership(this);
    }
    committer = new Committer(this, membership, positions.values());
    committer.start(
        plan.commit(), TimeUnit.NANOSECONDS.toMillis(group.commitIntervalNanos()), () -> !stopping);
    client.start(this::resume);
  }

  static boolean isRebalance(Errors error) {
    return switch (error) {
      case REBALANCE_IN_PROGRESS, ILLEGAL_GENERATION, UNKNOWN_MEMBER_ID, STALE_MEMBER_EPOCH -> true;
      default -> false;
    };
  }

  boolean isStable() {
    return joined && !stopping && membership.isStable();
  }

  boolean isClosed() {
    return client.isClosed();
  }

  boolean hasRead() {
    return fetcher.hasRead();
  }

  int ownedPartitions() {
    return positions.size();
  }

  List<Route> owned() {
    return positions.values().stream().map(position -> position.route).toList();
  }

  /** Commits, leaves and closes. */
  void stop(Runnable closed) {
    if (stopping) {
      return;
    }
    stopping = true;
    fetcher.stop();
    Runnable close =
        () -> {
          client.close();
          closed.run();
        };
    committer.commitSync(
        () -> {
          positions.clear();
          client.after(LEAVE_TIMEOUT_MS, close);
          membership.leave(close);
        });
  }

  /** Takes partitions, and starts on each from the group's commit. */
  void gain(List<Route> routes) {
    if (stopping) {
      return;
    }
    List<Position> gained = routes.stream().map(Position::new).toList();
    for (Position position : gained) {
      position.route.partition.record(new Event.Assigned(reader));
      positions.put(position.route.name(), position);
    }
    reportRebalance("assigned", gained.size());
    if (!gained.isEmpty()) {
      fetchCommits(gained, 0);
    }
  }

  /** Commits, and then gives partitions up. */
  void revoke(List<Route> routes, Runnable then) {
    committer.commitSync(
        () -> {
          routes.forEach(route -> positions.remove(route.name()));
          then.run();
        });
  }

  /** The group has gone on without this member. */
  void loseAll() {
    reportRebalance("lost", positions.size());
    positions.clear();
  }

  /** Whether an error follows from comings and goings that are the bench's own doing. */
  boolean expects(Errors error) {
    // A static member's id stays taken for a while if its predecessor's farewell was lost.
    boolean explained = isRebalance(error) || error == Errors.UNRELEASED_INSTANCE_ID;
    return explained && (stopping || plan.habit() != CrowdPlan.Habit.STEADY);
  }

  void reportUnlessRetriable(String operation, Errors error) {
    if (!Stock.isRetriable(error) && !expects(error)) {
      recorder.error(operation, description, error.exception());
    }
  }

  private void resume() {
    if (!joined && !stopping && client.routes.allHaveLeaders()) {
      joined = true;
      membership.join();
    }
    coordinator.resume();
    fetcher.resume();
  }

  private void reportRebalance(String kind, int partitions) {
    if (!stopping && (plan.habit() == CrowdPlan.Habit.STEADY || kind.equals("lost"))) {
      recorder.rebalanced(reader, kind, partitions);
    }
  }

  private void fetchCommits(List<Position> gained, int failures) {
    coordinator.call(
        () -> commitsQuestion(gained),
        OffsetFetchResponseData.class,
        LightMember::firstErrorCode,
        answer -> startAt(gained, answer.groups().getFirst()),
        error -> {
          if (!isRebalance(error)) {
            reportUnlessRetriable("fetch commits", error);
          }
          if (gained.stream().anyMatch(positions::containsValue)) {
            client.after(
                Stock.RETRY_BACKOFF.backoff(failures), () -> fetchCommits(gained, failures + 1));
          }
        });
  }

  private OffsetFetchRequestData commitsQuestion(List<Position> gained) {
    Map<String, OffsetFetchRequestData.OffsetFetchRequestTopics> topics = new HashMap<>();
    for (Position position : gained) {
      TopicPartition name = position.route.name();
      topics
          .computeIfAbsent(
              name.topic(), new OffsetFetchRequestData.OffsetFetchRequestTopics()::setName)
          .partitionIndexes()
          .add(name.partition());
    }
    var group =
        new OffsetFetchRequestData.OffsetFetchRequestGroup()
            .setGroupId(groupId)
            .setTopics(List.copyOf(topics.values()));
    if (membership instanceof ConsumerMembership) {
      group.setMemberId(membership.memberId()).setMemberEpoch(membership.generation());
    }
    return new OffsetFetchRequestData().setRequireStable(true).setGroups(List.of(group));
  }

  private static int firstErrorCode(OffsetFetchResponseData answer) {
    var group = answer.groups().getFirst();
    return IntStream.concat(
            IntStream.of(group.errorCode()),
            group.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .mapToInt(partition -> partition.errorCode()))
        .filter(code -> code != Errors.NONE.code())
        .findFirst()
        .orElse(Errors.NONE.code());
  }

  /** A partition with no commit, or one that the answer leaves out, starts at 0. */
  private void startAt(
      List<Position> gained, OffsetFetchResponseData.OffsetFetchResponseGroup answer) {
    Map<TopicPartition, Long> commits = new HashMap<>();
    for (var topic : answer.topics()) {
      for (var each : topic.partitions()) {
        commits.put(
            new TopicPartition(topic.name(), each.partitionIndex()), each.committedOffset());
      }
    }
    for (Position position : gained) {
      position.next = Math.max(0, commits.getOrDefault(position.route.name(), 0L));
      position.committed = position.next;
    }
    fetcher.resume();
  }
}
