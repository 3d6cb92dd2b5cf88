package dev.baton.adopt.importer;

import dev.baton.adopt.importer.KafkaSource.Bound;
import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.api.SourceKafka.End;
import dev.baton.core.api.SourceKafka.Measured;
import dev.baton.core.port.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Asks Kafka's leaders where their logs start, and where they end for a consumer. */
final class LogBounds {
  private final KafkaLeaders leaders;
  private final KafkaLink link;
  private final SharedRequests<OffsetQuestion, Measured> requests;

  LogBounds(Scheduler scheduler, KafkaLeaders leaders, KafkaLink link) {
    this.leaders = leaders;
    this.link = link;
    requests = new SharedRequests<>(scheduler, it -> it.partition().name(), this::send);
  }

  /** A new leader refuses until its high watermark has reached all that the last acknowledged. */
  void ask(KafkaPartition partition, Bound bound, Consumer<Measured> done) {
    requests.ask(partition.leader(), new OffsetQuestion(partition, bound), done);
  }

  private void send(int broker, List<OffsetQuestion> asked, Consumer<List<Measured>> done) {
    var request =
        ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
            .setTargetTimes(OffsetQuestion.toKafka(asked));
    leaders.deliver(
        leaders
            .send(link, broker, 0, request)
            .thenCompose(
                answer ->
                    leaders
                        .stillThere(link, broker, asked.stream().map(OffsetQuestion::partition))
                        .thenApply(ids -> read(asked, (ListOffsetsResponseData) answer, ids))),
        asked.size(),
        it -> it,
        done);
  }

  private List<Measured> read(
      List<OffsetQuestion> asked, ListOffsetsResponseData answer, Set<Uuid> topicIds) {
    var found = new HashMap<TopicPartition, Measured>();
    for (var topic : answer.topics()) {
      for (var part : topic.partitions()) {
        found.put(
            new TopicPartition(topic.name(), part.partitionIndex()),
            part.errorCode() == Errors.NONE.code()
                ? new End(part.offset())
                : leaders.failed(Errors.forCode(part.errorCode()).exception()));
      }
    }
    return asked.stream()
        .map(OffsetQuestion::partition)
        .map(
            it ->
                Optional.ofNullable(found.get(it.name()))
                    .filter(_ -> topicIds.contains(it.topicId()))
                    .orElseGet(() -> leaders.failed(Errors.UNKNOWN_TOPIC_ID.exception())))
        .toList();
  }
}
