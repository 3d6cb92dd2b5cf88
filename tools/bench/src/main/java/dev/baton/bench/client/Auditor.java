package dev.baton.bench.client;

import dev.baton.bench.check.Event;
import dev.baton.bench.check.PartitionLedger;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * Asks the brokers for end offsets and committed offsets, and records their answers. Each question
 * has at most one request in flight, so a stalled coordinator holds up only the questions about its
 * own groups.
 */
public final class Auditor implements AutoCloseable {
  private static final Duration RETRY = Duration.ofMillis(20);

  private final Admin admin;
  private final Recorder recorder;
  private final List<Question> questions;
  private final Question starts = new Question(this::askStarts);
  private volatile boolean closed;
  private int turn;

  /** A question is about all end offsets, or about the commits of so many groups. */
  public Auditor(Admin admin, List<Group> groups, int groupsAQuestion, Recorder recorder) {
    this.admin = admin;
    this.recorder = recorder;
    this.questions =
        Stream.concat(
                Stream.of(new Question(this::askEnds)),
                groups.stream()
                    .gather(Gatherers.windowFixed(groupsAQuestion))
                    .map(some -> new Question(() -> askCommits(some))))
            .toList();
  }

  /** Takes up to so many questions in turn, and asks each that is not still awaiting its answer. */
  public synchronized void audit(int most) {
    for (int n = Math.min(most, questions.size()); n > 0; n--) {
      questions.get(turn).askIfIdle();
      turn = (turn + 1) % questions.size();
    }
  }

  /** Asks for all start offsets, unless it still awaits them. */
  public synchronized void auditStarts() {
    starts.askIfIdle();
  }

  /** Whether every question, asked after this call began, got an answer in time. */
  public boolean auditAll(Duration timeout) throws InterruptedException {
    return insist(Stream.concat(questions.stream(), Stream.of(starts)).toList(), timeout);
  }

  /** The same, for end offsets alone. */
  public boolean auditEnds(Duration timeout) throws InterruptedException {
    return insist(questions.subList(0, 1), timeout);
  }

  @Override
  public void close() {
    closed = true;
    admin.close(Duration.ZERO);
  }

  private synchronized boolean insist(List<Question> asked, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = recorder.clock.nowNanos() + timeout.toNanos();
    long beganNanos = recorder.clock.nowNanos();
    while (!closed && recorder.clock.nowNanos() < deadlineNanos) {
      List<Question> open = asked.stream().filter(q -> !q.answeredSince(beganNanos)).toList();
      if (open.isEmpty()) {
        return true;
      }
      open.forEach(Question::askIfIdle);
      Thread.sleep(RETRY);
    }
    return false;
  }

  private CompletableFuture<Boolean> askEnds() {
    Map<TopicPartition, OffsetSpec> latest = new HashMap<>();
    for (PartitionLedger partition : recorder.partitions) {
      partition.record(new Event.EndAuditBegan());
      latest.put(partition.name(), OffsetSpec.latest());
    }
    return onAnswer(
        "end offsets",
        admin.listOffsets(latest).all(),
        ends ->
            ends.forEach(
                (name, end) ->
                    recorder.partition(name).record(new Event.EndAudited(end.offset()))));
  }

  private CompletableFuture<Boolean> askStarts() {
    Map<TopicPartition, OffsetSpec> earliest = new HashMap<>();
    recorder.partitions.forEach(partition -> earliest.put(partition.name(), OffsetSpec.earliest()));
    return onAnswer(
        "start offsets",
        admin.listOffsets(earliest).all(),
        found ->
            found.forEach(
                (name, start) ->
                    recorder.partition(name).record(new Event.StartAudited(start.offset()))));
  }

  private CompletableFuture<Boolean> askCommits(List<Group> groups) {
    Map<String, ListConsumerGroupOffsetsSpec> asked = new HashMap<>();
    for (Group group : groups) {
      group.partitions().forEach(each -> each.record(new Event.CommitAuditBegan(group.name())));
      asked.put(group.name(), new ListConsumerGroupOffsetsSpec());
    }
    var answers = admin.listConsumerGroupOffsets(asked);
    return groups.stream()
        .map(group -> onCommits(group, answers.partitionsToOffsetAndMetadata(group.name())))
        .reduce((one, other) -> one.thenCombine(other, Boolean::logicalAnd))
        .orElseThrow();
  }

  private CompletableFuture<Boolean> onCommits(
      Group group, KafkaFuture<Map<TopicPartition, OffsetAndMetadata>> answer) {
    return onAnswer(
        "commits of " + group.name(),
        answer,
        commits -> {
          for (PartitionLedger partition : group.partitions()) {
            OffsetAndMetadata commit = commits.get(partition.name());
            long offset = commit == null ? Event.NO_COMMIT : commit.offset();
            partition.record(new Event.CommitAudited(group.name(), offset));
          }
        });
  }

  private <T> CompletableFuture<Boolean> onAnswer(
      String subject, KafkaFuture<T> answer, Consumer<T> record) {
    return answer
        .toCompletionStage()
        .thenAccept(record)
        .handle(
            (_, error) -> {
              if (error == null) {
                recorder.audits.increment();
              } else if (!closed) {
                Throwable cause = error instanceof CompletionException ? error.getCause() : null;
                recorder.error("audit", subject, cause == null ? error : cause);
              }
              return error == null;
            })
        .toCompletableFuture();
  }

  private final class Question {
    private final Supplier<CompletableFuture<Boolean>> request;
    private CompletableFuture<Boolean> answered = CompletableFuture.completedFuture(false);
    private long askedNanos;

    Question(Supplier<CompletableFuture<Boolean>> request) {
      this.request = request;
    }

    void askIfIdle() {
      if (answered.isDone() && !closed) {
        askedNanos = recorder.clock.nowNanos();
        answered = request.get();
      }
    }

    boolean answeredSince(long nanos) {
      return askedNanos >= nanos && answered.getNow(false);
    }
  }
}
