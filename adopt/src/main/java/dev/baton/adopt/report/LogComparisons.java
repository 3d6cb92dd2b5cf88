package dev.baton.adopt.report;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Adopter.KafkaSide.Compared;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Inspection.Verdict;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import dev.baton.kafka.wire.OutgoingRecords;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Reads held partitions back from both sides, one at a time, on a thread of its own. */
public final class LogComparisons {
  private static final int PAGE_BYTES = 1 << 20;

  /** Time for Kafka's follower to fetch the latest writes, or for Baton to elect a leader. */
  private static final int TRIES = 50;

  private static final long RETRY_MS = 100;

  private final Broker broker;
  private final KafkaCluster kafka;
  private final KafkaLink link;
  private final Executor loop;

  /** An inspection asks for a page of partitions at a time, which bounds the queue. */
  private final Executor worker =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("kafka-report").daemon().factory());

  public LogComparisons(Broker broker, KafkaCluster kafka, Executor loop) {
    this.broker = broker;
    this.kafka = kafka;
    this.loop = loop;
    link = kafka.newLink("report");
  }

  /** See {@link Adopter.KafkaSide#compare}. */
  public void compare(
      PartitionId partition,
      long bytesPerSecond,
      BooleanSupplier isWanted,
      Consumer<Compared> done) {
    Topic topic = broker.catalog().topic(partition.topic());
    KafkaPartition theirs =
        topic == null
            ? null
            : kafka.view().partition(TopicIds.of(broker.catalog(), topic), partition.index());
    if (topic == null || theirs == null) {
      done.accept(new Compared(Verdict.UNANSWERED, "this node has not found it in Kafka"));
      return;
    }
    var job = new Job(partition, theirs, CleanupPolicy.compacts(topic), bytesPerSecond, isWanted);
    worker.execute(
        () -> {
          Compared outcome = job.run();
          loop.execute(() -> done.accept(outcome));
        });
  }

  private final class Job {
    private final PartitionId partition;
    private final KafkaPartition theirs;
    private final boolean compacted;
    private final long bytesPerSecond;
    private final BooleanSupplier isWanted;

    Job(
        PartitionId partition,
        KafkaPartition theirs,
        boolean compacted,
        long bytesPerSecond,
        BooleanSupplier isWanted) {
      this.partition = partition;
      this.theirs = theirs;
      this.compacted = compacted;
      this.bytesPerSecond = bytesPerSecond;
      this.isWanted = isWanted;
    }

    Compared run() {
      try {
        Reply bounds = onLoop(done -> broker.call(partition, Requests.BARRIER, done));
        Optional<Node> replica =
            kafka.view().liveBrokers().stream()
                .filter(it -> theirs.replicas().contains(it.id()))
                .min(Comparator.comparingInt(it -> theirs.replicas().indexOf(it.id())));
        if (!Replies.isOk(bounds) || replica.isEmpty()) {
          return new Compared(
              Verdict.UNANSWERED, "it has no leader on Baton, or no live replica on Kafka");
        }
        Function<Attempt, LogCursor> cursor =
            side ->
                new LogCursor(
                    offset -> read(side, offset),
                    bounds.getStartOffset(),
                    bounds.getOffset(),
                    compacted);
        return LogCursor.firstDifference(
                cursor.apply(offset -> readKafka(replica.get(), offset)),
                cursor.apply(this::readBaton))
            .map(it -> new Compared(Verdict.DAMAGED, it + ", by broker " + replica.get().id()))
            .orElse(Compared.EQUAL);
      } catch (RuntimeException | InterruptedException e) {
        return new Compared(
            Verdict.UNANSWERED,
            "not compared with Kafka: " + Errors.maybeUnwrapException(e).getMessage());
      }
    }

    private LogCursor.Page read(Attempt side, long offset) throws InterruptedException {
      for (int triesLeft = TRIES; ; triesLeft--) {
        try {
          LogCursor.Page page = side.read(offset);
          long bytes = page.batches().stream().mapToLong(RecordBatch::sizeInBytes).sum();
          NANOSECONDS.sleep(bytes * 1_000_000_000 / bytesPerSecond);
          return page;
        } catch (RetriableException e) {
          if (triesLeft == 1) {
            throw e;
          }
          MILLISECONDS.sleep(RETRY_MS);
        }
      }
    }

    /** Only this replica id lets a follower answer, and beyond its high watermark. */
    private LogCursor.Page readKafka(Node replica, long offset) {
      var wanted =
          new FetchRequestData.FetchPartition()
              .setPartition(theirs.index())
              .setFetchOffset(offset)
              .setPartitionMaxBytes(PAGE_BYTES);
      var topic =
          new FetchRequestData.FetchTopic()
              .setTopicId(theirs.topicId())
              .setPartitions(List.of(wanted));
      var request = new FetchRequestData().setMaxBytes(PAGE_BYTES).setTopics(List.of(topic));
      request.replicaState().setReplicaId(FetchRequest.FUTURE_LOCAL_REPLICA_ID);
      var answer =
          (FetchResponseData)
              link.send(replica, new FetchRequest.SimpleBuilder(request)).join().data();
      Errors.forCode(answer.errorCode()).maybeThrow();
      FetchResponseData.PartitionData got = answer.responses().getFirst().partitions().getFirst();
      var batches = new ArrayList<RecordBatch>();
      long start = got.logStartOffset();
      if (got.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
        start = startInKafka(replica);
      } else {
        Errors.forCode(got.errorCode()).maybeThrow();
        FetchResponse.recordsOrFail(got).batches().forEach(batches::add);
      }
      if (batches.isEmpty() && start <= offset) {
        throw new TimeoutException(
            "its broker %d has not reached offset %d".formatted(replica.id(), offset));
      }
      return new LogCursor.Page(batches, start, Long.MAX_VALUE);
    }

    private long startInKafka(Node replica) {
      var wanted =
          new ListOffsetsRequestData.ListOffsetsPartition()
              .setPartitionIndex(theirs.index())
              .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP);
      var topic =
          new ListOffsetsRequestData.ListOffsetsTopic()
              .setName(theirs.topic())
              .setPartitions(List.of(wanted));
      var request =
          ListOffsetsRequest.Builder.forReplica(
                  ApiKeys.LIST_OFFSETS.latestVersion(false),
                  ListOffsetsRequest.DEBUGGING_REPLICA_ID)
              .setTargetTimes(List.of(topic));
      var answer = (ListOffsetsResponseData) link.send(replica, request).join().data();
      return answer.topics().getFirst().partitions().getFirst().offset();
    }

    private LogCursor.Page readBaton(long offset) {
      Broker.Reading got =
          onLoop(
              done -> {
                if (broker.endOffset(partition) > offset) {
                  broker.read(partition, offset, PAGE_BYTES, done);
                } else {
                  broker.readAtLeader(partition, offset, PAGE_BYTES, ReadMemory.unlimited(), done);
                }
              });
      var batches = new ArrayList<RecordBatch>();
      got.batches().forEach(it -> OutgoingRecords.copyOf(it).batches().forEach(batches::add));
      long start = got.startOffset();
      if (batches.isEmpty()) {
        start =
            this.<Reply>onLoop(done -> broker.call(partition, Requests.BARRIER, done))
                .getStartOffset();
        if (start <= offset) {
          throw new TimeoutException("Baton does not give offset " + offset);
        }
      }
      return new LogCursor.Page(batches, start, got.cleanedTo());
    }

    private <T> T onLoop(Consumer<Consumer<T>> question) {
      var answer = new CompletableFuture<T>();
      loop.execute(
          () -> {
            if (isWanted.getAsBoolean()) {
              question.accept(answer::complete);
            } else {
              answer.completeExceptionally(new KafkaException("nobody waits for the report"));
            }
          });
      return answer.join();
    }
  }

  /** One try at a side's page. It throws a {@link RetriableException} if another may help. */
  private interface Attempt {
    LogCursor.Page read(long offset);
  }
}
