package dev.baton.adopt.report;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.adopt.link.Fetches;
import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.report.LogComparison.Mode;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Adopter.KafkaSide.Compared;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Inspection.Verdict;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import dev.baton.kafka.memory.ProcessMemory;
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

/** Reads partitions back from both sides, one at a time, on a thread of its own. */
public final class LogComparisons {
  private static final int PAGE_BYTES = 1 << 20;

  /** Time for Kafka's follower to fetch the latest writes, or for Baton to elect a leader. */
  private static final int TRIES = 50;

  private static final long RETRY_MS = 100;

  private static final long MAX_KEYS = ProcessMemory.PLAN.limit(HeapShare.COMPARED_KEYS);

  private final Broker broker;
  private final KafkaCluster kafka;
  private final KafkaLink link;
  private final Executor loop;

  /** Nobody asks twice for a partition, which bounds the queue. */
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
    boolean isCleaned = topic != null && (CleanupPolicy.compacts(topic) || topic.getWasCompacted());
    Mode mode = isCleaned ? Mode.COMPACTED : isAsClient() ? Mode.SAME_RECORDS : Mode.PLAIN;
    start(partition, mode, bytesPerSecond, isWanted, done);
  }

  /** The same before a cut, for a copy that Kafka's cleaner may have overtaken. */
  public void check(PartitionId partition, BooleanSupplier isWanted, Consumer<Compared> done) {
    start(partition, Mode.DOUBTED, Long.MAX_VALUE, isWanted, done);
  }

  /** Then only a leader answers, and only below its high watermark. */
  private boolean isAsClient() {
    return kafka.settings().isAsClient();
  }

  private void start(
      PartitionId partition,
      Mode mode,
      long bytesPerSecond,
      BooleanSupplier isWanted,
      Consumer<Compared> done) {
    Topic topic = broker.catalog().topic(partition.topic());
    Route route = broker.route(partition);
    KafkaPartition theirs =
        topic == null
            ? null
            : kafka.view().partition(TopicIds.of(broker.catalog(), topic), partition.index());
    if (route == null || theirs == null) {
      done.accept(new Compared(Verdict.UNANSWERED, "this node has not found it in Kafka"));
      return;
    }
    long copiedTo =
        Routes.isOnKafka(route) ? Long.MAX_VALUE : route.getUpstream().getAdoptedOffset();
    var job = new Job(partition, theirs, mode, copiedTo, bytesPerSecond, isWanted);
    worker.execute(
        () -> {
          Compared outcome = job.run();
          loop.execute(() -> done.accept(outcome));
        });
  }

  /** Over its quota, a fetch gets only the time to wait. That is waited out before the next try. */
  static FetchResponseData withinQuota(FetchResponseData answer) throws InterruptedException {
    if (answer.throttleTimeMs() > 0 && answer.responses().isEmpty()) {
      MILLISECONDS.sleep(answer.throttleTimeMs());
      throw new TimeoutException("its quota for Baton's user lets no fetch through");
    }
    return answer;
  }

  private final class Job {
    private final PartitionId partition;
    private final KafkaPartition theirs;
    private final Mode mode;

    /** Baton got what lies before it from a broker that may have cleaned more than the one read. */
    private final long copiedTo;

    private final long bytesPerSecond;
    private final BooleanSupplier isWanted;

    Job(
        PartitionId partition,
        KafkaPartition theirs,
        Mode mode,
        long copiedTo,
        long bytesPerSecond,
        BooleanSupplier isWanted) {
      this.partition = partition;
      this.theirs = theirs;
      this.mode = mode;
      this.copiedTo = copiedTo;
      this.bytesPerSecond = bytesPerSecond;
      this.isWanted = isWanted;
    }

    Compared run() {
      try {
        Reply bounds = onLoop(done -> broker.call(partition, Requests.BARRIER, done));
        Optional<Node> replica =
            kafka.view().liveBrokers().stream()
                .filter(it -> theirs.replicas().contains(it.id()))
                .min(
                    Comparator.comparingInt(
                        it ->
                            it.id() == theirs.leader() ? -1 : theirs.replicas().indexOf(it.id())));
        if (!Replies.isOk(bounds) || replica.isEmpty()) {
          return new Compared(
              Verdict.UNANSWERED, "it has no leader on Baton, or no live replica on Kafka");
        }
        long stable = stableOffset(bounds);
        // What has yet to be written back cannot differ, but all that was copied must be there.
        long end =
            isAsClient()
                ? Math.min(
                    stable,
                    Math.max(
                        copiedTo, boundInKafka(replica.get(), ListOffsetsRequest.LATEST_TIMESTAMP)))
                : stable;
        if (mode == Mode.DOUBTED && end < bounds.getOffset()) {
          return new Compared(
              Verdict.DAMAGED, "the transaction at offset " + end + " has no marker");
        }
        return new LogComparison(
                offset -> read(at -> readKafka(replica.get(), at, end), offset, end),
                offset -> read(at -> readBaton(at, end), offset, end),
                mode,
                MAX_KEYS)
            .firstDifference(bounds.getStartOffset(), end)
            .map(it -> new Compared(Verdict.DAMAGED, it + ", by broker " + replica.get().id()))
            .orElse(Compared.EQUAL);
      } catch (RuntimeException | InterruptedException e) {
        return new Compared(
            Verdict.UNANSWERED,
            "not compared with Kafka: " + Errors.maybeUnwrapException(e).getMessage());
      }
    }

    /** Past the end it must catch up with the writes, so it keeps no pace. */
    private LogCursor.Page read(Attempt side, long offset, long end) throws InterruptedException {
      for (int triesLeft = TRIES; ; triesLeft--) {
        try {
          LogCursor.Page page = side.read(offset);
          long bytes = page.batches().stream().mapToLong(RecordBatch::sizeInBytes).sum();
          NANOSECONDS.sleep(offset < end ? bytes * 1_000_000_000 / bytesPerSecond : 0);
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
    private LogCursor.Page readKafka(Node replica, long offset, long end)
        throws InterruptedException {
      var request = new FetchRequestData().setMaxBytes(PAGE_BYTES);
      Fetches.add(request, theirs, offset, PAGE_BYTES);
      if (!isAsClient()) {
        request.replicaState().setReplicaId(FetchRequest.FUTURE_LOCAL_REPLICA_ID);
      }
      FetchResponseData answer =
          withinQuota(
              (FetchResponseData)
                  link.send(replica, new FetchRequest.SimpleBuilder(request)).join().data());
      Errors.forCode(answer.errorCode()).maybeThrow();
      FetchResponseData.PartitionData got = answer.responses().getFirst().partitions().getFirst();
      var batches = new ArrayList<RecordBatch>();
      long start = got.logStartOffset();
      if (got.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
        start = boundInKafka(replica, ListOffsetsRequest.EARLIEST_TIMESTAMP);
      } else {
        Errors.forCode(got.errorCode()).maybeThrow();
        FetchResponse.recordsOrFail(got).batches().forEach(batches::add);
      }
      if (batches.isEmpty() && start <= offset && offset < end) {
        throw new TimeoutException(
            "its broker %d has not reached offset %d".formatted(replica.id(), offset));
      }
      return new LogCursor.Page(
          batches, start, Math.max(end, got.highWatermark()), Long.MAX_VALUE, List.of());
    }

    private long boundInKafka(Node replica, long timestamp) {
      var wanted =
          new ListOffsetsRequestData.ListOffsetsPartition()
              .setPartitionIndex(theirs.index())
              .setTimestamp(timestamp);
      var topic =
          new ListOffsetsRequestData.ListOffsetsTopic()
              .setName(theirs.topic())
              .setPartitions(List.of(wanted));
      var request =
          ListOffsetsRequest.Builder.forReplica(
                  ApiKeys.LIST_OFFSETS.latestVersion(false),
                  isAsClient()
                      ? ListOffsetsRequest.CONSUMER_REPLICA_ID
                      : ListOffsetsRequest.DEBUGGING_REPLICA_ID)
              .setTargetTimes(List.of(topic));
      var answer = (ListOffsetsResponseData) link.send(replica, request).join().data();
      var found = answer.topics().getFirst().partitions().getFirst();
      Errors.forCode(found.errorCode()).maybeThrow();
      return found.offset();
    }

    private LogCursor.Page readBaton(long offset, long comparedTo) {
      Broker.Reading got =
          onLoop(
              done -> {
                if (broker.endOffset(partition) > offset) {
                  broker.readCommitted(partition, offset, PAGE_BYTES, ReadMemory.unlimited(), done);
                } else {
                  broker.readCommittedAtLeader(
                      partition, offset, PAGE_BYTES, ReadMemory.unlimited(), done);
                }
              });
      var batches = new ArrayList<RecordBatch>();
      got.batches().forEach(it -> OutgoingRecords.copyOf(it).batches().forEach(batches::add));
      long cleanedTo = Math.max(got.cleanedTo(), copiedTo);
      if (!batches.isEmpty()) {
        return new LogCursor.Page(
            batches,
            got.startOffset(),
            Math.max(comparedTo, got.stableOffset()),
            cleanedTo,
            got.aborted());
      }
      Reply bounds = onLoop(done -> broker.call(partition, Requests.BARRIER, done));
      long end = stableOffset(bounds);
      if (!Replies.isOk(bounds) || (bounds.getStartOffset() <= offset && offset < end)) {
        throw new TimeoutException("Baton does not give offset " + offset);
      }
      return new LogCursor.Page(batches, bounds.getStartOffset(), end, cleanedTo, List.of());
    }

    private static long stableOffset(Reply bounds) {
      return bounds.hasStableOffset() ? bounds.getStableOffset() : bounds.getOffset();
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
    LogCursor.Page read(long offset) throws InterruptedException;
  }
}
