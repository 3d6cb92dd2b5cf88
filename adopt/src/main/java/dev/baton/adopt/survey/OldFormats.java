package dev.baton.adopt.survey;

import dev.baton.adopt.link.Fetches;
import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Time;

/**
 * Finds logs with records from before Kafka 0.11, which Baton cannot store. Kafka has written none
 * since 3.0, so it reads each log's first batch, and never again that of a log which has passed.
 */
final class OldFormats {
  /** The plan must be answered before an operator's request times out. */
  private static final long PATIENCE_MS = 3_000;

  private static final int PARTITIONS_IN_A_FETCH = 200;

  /** Kafka sends a larger batch only for the first partition of a fetch. */
  private static final int PARTITION_BYTES = 32 << 10;

  /** {@code unread} counts the logs for which the time ran out, or whose leader did not answer. */
  record Found(List<TopicPartition> old, long unread) {}

  private record Start(KafkaPartition partition, long offset) {}

  private final KafkaLink link;
  private final Set<TopicIdPartition> passed = ConcurrentHashMap.newKeySet();

  OldFormats(KafkaLink link) {
    this.link = link;
  }

  CompletableFuture<Found> among(List<KafkaPartition> partitions, KafkaView view) {
    long deadlineMs = Time.SYSTEM.hiResClockMs() + PATIENCE_MS;
    var old = new ConcurrentLinkedQueue<TopicPartition>();
    List<KafkaPartition> due =
        partitions.stream().filter(it -> !view.isBaton(it.leader()) && !hasPassed(it)).toList();
    var reads = new ArrayList<CompletableFuture<?>>();
    for (Node broker : view.liveBrokers()) {
      List<KafkaPartition> led = due.stream().filter(it -> it.leader() == broker.id()).toList();
      if (!led.isEmpty()) {
        reads.add(starts(broker, led).thenCompose(starts -> read(broker, starts, deadlineMs, old)));
      }
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) ->
                new Found(
                    List.copyOf(old),
                    due.stream().filter(it -> !hasPassed(it)).count() - old.size()));
  }

  private boolean hasPassed(KafkaPartition partition) {
    return passed.contains(idOf(partition));
  }

  private static TopicIdPartition idOf(KafkaPartition partition) {
    return new TopicIdPartition(partition.topicId(), partition.name());
  }

  private CompletableFuture<Map<TopicIdPartition, Start>> starts(
      Node broker, List<KafkaPartition> led) {
    var byName = new HashMap<TopicPartition, KafkaPartition>();
    var asked = new HashMap<TopicPartition, ListOffsetsRequestData.ListOffsetsPartition>();
    for (KafkaPartition it : led) {
      byName.put(it.name(), it);
      asked.put(
          it.name(),
          new ListOffsetsRequestData.ListOffsetsPartition()
              .setPartitionIndex(it.index())
              .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP));
    }
    return link.send(
            broker,
            ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(asked)))
        .thenApply(
            response -> {
              var starts = new LinkedHashMap<TopicIdPartition, Start>();
              for (var topic : ((ListOffsetsResponseData) response.data()).topics()) {
                for (var answer : topic.partitions()) {
                  KafkaPartition partition =
                      byName.get(new TopicPartition(topic.name(), answer.partitionIndex()));
                  if (partition != null && answer.errorCode() == Errors.NONE.code()) {
                    starts.put(idOf(partition), new Start(partition, answer.offset()));
                  }
                }
              }
              return starts;
            });
  }

  private CompletableFuture<Void> read(
      Node broker,
      Map<TopicIdPartition, Start> unread,
      long deadlineMs,
      Queue<TopicPartition> old) {
    if (unread.isEmpty() || Time.SYSTEM.hiResClockMs() > deadlineMs) {
      return CompletableFuture.allOf();
    }
    List<Start> asked = unread.values().stream().limit(PARTITIONS_IN_A_FETCH).toList();
    var request = new FetchRequestData();
    asked.forEach(it -> Fetches.add(request, it.partition(), it.offset(), PARTITION_BYTES));
    return link.send(broker, new FetchRequest.SimpleBuilder(request))
        .thenCompose(
            response -> {
              var parts = Fetches.partsOf((FetchResponseData) response.data());
              for (Start start : asked) {
                if (parts
                    .apply(start.partition())
                    .filter(it -> judge(start, it, old))
                    .isPresent()) {
                  unread.remove(idOf(start.partition()));
                }
              }
              unread.remove(idOf(asked.getFirst().partition()));
              return read(broker, unread, deadlineMs, old);
            });
  }

  /** Returns false if the log's first batch did not fit the answer. */
  private boolean judge(
      Start start, FetchResponseData.PartitionData got, Queue<TopicPartition> old) {
    if (got.errorCode() != Errors.NONE.code()) {
      return true;
    }
    var batches = FetchResponse.recordsOrFail(got).batches().iterator();
    if (!batches.hasNext() && start.offset() < got.highWatermark()) {
      return false;
    }
    if (batches.hasNext() && batches.next().magic() < RecordBatch.MAGIC_VALUE_V2) {
      old.add(start.partition().name());
    } else {
      passed.add(idOf(start.partition()));
    }
    return true;
  }
}
