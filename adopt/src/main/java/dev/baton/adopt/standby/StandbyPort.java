package dev.baton.adopt.standby;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Answers the fetches of Kafka's brokers, on the protocol loop. They are outside the ISR, so no
 * producer waits for them. It keeps no fetch sessions, and looks for new records at a slow beat.
 */
public final class StandbyPort {
  private static final long BEAT_MS = 20;

  /** With no session, each fetch costs both sides work for every partition. */
  private static final long SPACING_MS = 200;

  private static final int MAX_WAIT_MS = 500;
  private static final int MAX_ANSWER_BYTES = 4 << 20;

  /** Each read may give one batch beyond its share. Brokers put those that got records last. */
  private static final int MAX_READS_AT_ONCE = 8;

  private final Broker broker;
  private final Standbys standbys;

  public StandbyPort(Broker broker, Standbys standbys) {
    this.broker = broker;
    this.standbys = standbys;
  }

  /** The request must be of version 15 or later, which gives the broker's epoch. */
  public void fetch(FetchRequestData request, Consumer<FetchResponseData> done) {
    var answer = new FetchResponseData();
    var reads = new ArrayList<StandbyRead>();
    for (FetchRequestData.FetchTopic asked : request.topics()) {
      Topic topic = TopicIds.find(broker.catalog(), asked.topicId());
      var parts = new FetchableTopicResponse().setTopicId(asked.topicId());
      answer.responses().add(parts);
      for (FetchRequestData.FetchPartition wanted : asked.partitions()) {
        if (topic == null || !TopicIds.has(topic, wanted.partition())) {
          parts
              .partitions()
              .add(FetchResponse.partitionResponse(wanted.partition(), Errors.UNKNOWN_TOPIC_ID));
        } else {
          var id = new PartitionId(topic.getNumber(), wanted.partition());
          // A broker gives the partition up if it gets more than fits one segment.
          wanted.setPartitionMaxBytes(
              Math.min(wanted.partitionMaxBytes(), Adoptions.segmentBytes(topic)));
          var read = new StandbyRead(broker, standbys, request.replicaState(), id, wanted);
          parts.partitions().add(read.answer());
          reads.add(read);
        }
      }
    }
    long deadlineMs = broker.scheduler().nowMs() + Math.min(request.maxWaitMs(), MAX_WAIT_MS);
    int maxBytes = Math.clamp(request.maxBytes(), 1, MAX_ANSWER_BYTES);
    reads.forEach(StandbyRead::check);
    awaitNews(
        reads,
        broker.scheduler().nowMs() + SPACING_MS,
        deadlineMs,
        () ->
            read(
                reads.stream().filter(StandbyRead::isBehind).toList(),
                maxBytes,
                () -> done.accept(answer)));
  }

  private void awaitNews(List<StandbyRead> reads, long earliestMs, long deadlineMs, Runnable done) {
    Runnable look =
        () -> {
          reads.forEach(StandbyRead::check);
          long nowMs = broker.scheduler().nowMs();
          if (nowMs >= deadlineMs
              || reads.stream()
                  .anyMatch(it -> it.isUrgent() || (it.isBehind() && nowMs >= earliestMs))) {
            done.run();
          } else {
            awaitNews(reads, earliestMs, deadlineMs, done);
          }
        };
    broker.scheduler().after(BEAT_MS, look);
  }

  private void read(List<StandbyRead> left, int maxBytes, Runnable done) {
    if (left.isEmpty() || maxBytes <= 0) {
      done.run();
      return;
    }
    List<StandbyRead> now = left.subList(0, Math.min(left.size(), MAX_READS_AT_ONCE));
    var gather = new Gather();
    for (StandbyRead read : now) {
      gather.partStarted();
      read.read(Math.max(1, maxBytes / now.size()), gather::partDone);
    }
    Runnable rest =
        () ->
            read(
                left.subList(now.size(), left.size()),
                maxBytes - now.stream().mapToInt(StandbyRead::bytes).sum(),
                done);
    gather.then(() -> broker.scheduler().soon(rest));
  }
}
