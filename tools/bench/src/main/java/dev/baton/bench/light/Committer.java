package dev.baton.bench.light;

import dev.baton.bench.check.Event;
import dev.baton.bench.client.Recorder;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;

/** One member's commits. Each request carries the positions of the moment at which it is sent. */
final class Committer {
  /** {@code auto.commit.interval.ms} is five times the interval of the presets. */
  private static final int AUTO_INTERVAL_FACTOR = 5;

  private final LightMember member;
  private final Membership membership;
  private final Collection<Position> positions;
  private final Loop loop;
  private final Recorder recorder;
  private int unanswered;

  Committer(LightMember member, Membership membership, Collection<Position> positions) {
    this.member = member;
    this.membership = membership;
    this.positions = positions;
    this.loop = member.client.loop;
    this.recorder = loop.recorder;
  }

  void start(CrowdPlan.Commit style, long intervalMs, BooleanSupplier running) {
    switch (style) {
      case SYNC -> loop.every(intervalMs, running, this::commitSyncIfIdle);
      case ASYNC -> loop.every(intervalMs, running, this::commitAsync);
      case AUTO -> loop.every(intervalMs * AUTO_INTERVAL_FACTOR, running, this::commitAuto);
    }
  }

  /** Holds up fetching until the commit is acknowledged or has failed for good. */
  void commitSync(Runnable then) {
    if (!hasNews()) {
      then.run();
      return;
    }
    unanswered++;
    member.fetcher.hold();
    long beganNanos = loop.nowNanos();
    insist(
        loop.nanosIn(Stock.API_TIMEOUT_MS),
        0,
        error -> {
          finish(beganNanos, error);
          then.run();
          member.fetcher.release();
        });
  }

  private void commitSyncIfIdle() {
    if (unanswered == 0) {
      commitSync(() -> {});
    }
  }

  private void insist(long deadlineNanos, int failures, Consumer<Errors> done) {
    send(
        this::isNews,
        error -> {
          if (Stock.isRetriable(error) && loop.nowNanos() < deadlineNanos) {
            member.client.after(
                Stock.RETRY_BACKOFF.backoff(failures),
                () -> insist(deadlineNanos, failures + 1, done));
          } else {
            done.accept(error);
          }
        });
  }

  private void commitAsync() {
    if (hasNews() && unanswered < Stock.CONSUMER_REQUESTS_IN_FLIGHT) {
      unanswered++;
      long beganNanos = loop.nowNanos();
      send(this::isNews, error -> finish(beganNanos, error));
    }
  }

  private void commitAuto() {
    if (unanswered == 0 && !positions.isEmpty()) {
      unanswered++;
      long beganNanos = loop.nowNanos();
      commitAuto(position -> position.next != Position.UNKNOWN, beganNanos);
    }
  }

  /** After a failure that may pass, the stock consumer commits again after one back-off. */
  private void commitAuto(Predicate<Position> chosen, long beganNanos) {
    send(
        chosen,
        error -> {
          if (Stock.isRetriable(error)) {
            member.client.after(
                Stock.RETRY_BACKOFF.backoff(0), () -> commitAuto(chosen, beganNanos));
          } else {
            finish(beganNanos, error);
          }
        });
  }

  private void finish(long beganNanos, Errors error) {
    unanswered--;
    if (error == Errors.NONE || !member.expects(error)) {
      recorder.committed(member.description, beganNanos, error.exception());
    }
  }

  private boolean hasNews() {
    return positions.stream().anyMatch(this::isNews);
  }

  private boolean isNews(Position position) {
    return position.next != position.committed && position.next != Position.UNKNOWN;
  }

  private void send(Predicate<Position> chosen, Consumer<Errors> done) {
    Map<Position, Long> offsets = new LinkedHashMap<>();
    var request = new OffsetCommitRequestData();
    member.coordinator.call(
        () -> {
          positions.stream().filter(chosen).forEach(each -> offsets.put(each, each.next));
          return fill(request, offsets);
        },
        OffsetCommitResponseData.class,
        answer -> record(offsets, answer).code(),
        _ -> done.accept(Errors.NONE),
        error -> {
          if (request.generationIdOrMemberEpoch() == membership.generation()) {
            membership.refused(error);
          }
          done.accept(error);
        });
  }

  private OffsetCommitRequestData fill(
      OffsetCommitRequestData request, Map<Position, Long> offsets) {
    Map<String, OffsetCommitRequestData.OffsetCommitRequestTopic> topics = new HashMap<>();
    offsets.forEach(
        (position, offset) -> {
          TopicPartition name = position.route.name();
          position.route.partition.record(new Event.CommitSent(member.groupId, offset));
          topics
              .computeIfAbsent(
                  name.topic(), new OffsetCommitRequestData.OffsetCommitRequestTopic()::setName)
              .partitions()
              .add(
                  new OffsetCommitRequestData.OffsetCommitRequestPartition()
                      .setPartitionIndex(name.partition())
                      .setCommittedOffset(offset));
        });
    return request
        .setGroupId(member.groupId)
        .setMemberId(membership.memberId())
        .setGenerationIdOrMemberEpoch(membership.generation())
        .setGroupInstanceId(member.instanceId)
        .setTopics(List.copyOf(topics.values()));
  }

  /** Records each partition that was acknowledged, and returns the first error of the others. */
  private Errors record(Map<Position, Long> offsets, OffsetCommitResponseData answer) {
    Map<TopicPartition, Errors> outcomes = new HashMap<>();
    for (var topic : answer.topics()) {
      for (var each : topic.partitions()) {
        outcomes.put(
            new TopicPartition(topic.name(), each.partitionIndex()),
            Errors.forCode(each.errorCode()));
      }
    }
    Errors first = Errors.NONE;
    for (var sent : offsets.entrySet()) {
      Position position = sent.getKey();
      Errors error = outcomes.getOrDefault(position.route.name(), Errors.UNKNOWN_SERVER_ERROR);
      if (error == Errors.NONE) {
        position.committed = sent.getValue();
        position.route.partition.record(
            new Event.CommitAcknowledged(member.groupId, sent.getValue()));
      } else if (first == Errors.NONE) {
        first = error;
      }
    }
    return first;
  }
}
