package dev.baton.adopt.importer;

import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.api.SourceKafka;
import dev.baton.core.api.SourceKafka.End;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.api.SourceKafka.Measured;
import dev.baton.core.port.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.jspecify.annotations.Nullable;

/**
 * Asks Kafka's leaders where their leader epochs end, as a consumer does after an election. The
 * present epoch ends with the log, above the high watermark if a follower lags.
 */
final class EpochEnds {
  private static final Failed UNKNOWN_EPOCH = new Failed("Kafka's leader may be a former one");

  private record Question(KafkaPartition partition, int epoch) {}

  private final KafkaLeaders leaders;
  private final KafkaLink link;
  private final SharedRequests<Question, Measured> requests;

  EpochEnds(Scheduler scheduler, KafkaLeaders leaders, KafkaLink link) {
    this.leaders = leaders;
    this.link = link;
    requests = new SharedRequests<>(scheduler, it -> it.partition().name(), this::send);
  }

  void ask(KafkaPartition partition, int epoch, Consumer<Measured> done) {
    int asked = epoch == SourceKafka.PRESENT_EPOCH ? partition.leaderEpoch() : epoch;
    requests.ask(partition.leader(), new Question(partition, asked), done);
  }

  private void send(int broker, List<Question> asked, Consumer<List<Measured>> done) {
    var topics = new HashMap<String, OffsetForLeaderTopic>();
    for (Question question : asked) {
      topics
          .computeIfAbsent(
              question.partition.topic(), name -> new OffsetForLeaderTopic().setTopic(name))
          .partitions()
          .add(
              new OffsetForLeaderPartition()
                  .setPartition(question.partition.index())
                  .setCurrentLeaderEpoch(question.partition.leaderEpoch())
                  .setLeaderEpoch(question.epoch));
    }
    var all = new OffsetForLeaderTopicCollection(topics.size());
    all.addAll(topics.values());
    leaders.deliver(
        leaders
            .send(link, broker, 0, OffsetsForLeaderEpochRequest.Builder.forConsumer(all))
            .thenCompose(
                answer ->
                    leaders
                        .stillThere(link, broker, asked.stream().map(Question::partition))
                        .thenApply(
                            ids -> read(asked, (OffsetForLeaderEpochResponseData) answer, ids))),
        asked.size(),
        it -> it,
        done);
  }

  private List<Measured> read(
      List<Question> asked, OffsetForLeaderEpochResponseData answer, Set<Uuid> topicIds) {
    var found = new HashMap<TopicPartition, EpochEndOffset>();
    for (var topic : answer.topics()) {
      topic
          .partitions()
          .forEach(it -> found.put(new TopicPartition(topic.topic(), it.partition()), it));
    }
    return asked.stream()
        .map(
            it ->
                outcome(
                    it,
                    topicIds.contains(it.partition.topicId())
                        ? found.get(it.partition.name())
                        : null))
        .toList();
  }

  /** Baton does not know where an earlier epoch ended in what it has read. */
  private Measured outcome(Question question, @Nullable EpochEndOffset end) {
    Errors error = end == null ? Errors.UNKNOWN_TOPIC_ID : Errors.forCode(end.errorCode());
    if (end == null || error != Errors.NONE) {
      return leaders.failed(error.exception());
    } else if (end.endOffset() < 0) {
      return UNKNOWN_EPOCH;
    }
    return new End(end.leaderEpoch() == question.epoch ? end.endOffset() : 0);
  }
}
