package dev.baton.adopt.envoy;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.Polled;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Sender;
import dev.baton.core.model.Gather;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Deletes a topic on both sides for a client of Baton's. The envoy would not follow Kafka in that
 * once Baton has taken the topic's writes: see {@link FrontSteps}.
 */
public record TopicDeletions(Broker broker, Adopter adopter, KafkaCluster kafka, Executor loop) {
  private static final long PATIENCE_MS = 5_000;
  private static final Set<Errors> GONE =
      Set.of(Errors.NONE, Errors.UNKNOWN_TOPIC_OR_PARTITION, Errors.UNKNOWN_TOPIC_ID);

  /** Any thread may call it. {@code onKafka} relays the request, and gives Kafka's answer. */
  public CompletableFuture<ApiMessage> onBothSides(
      Supplier<CompletableFuture<ApiMessage>> onKafka, Sender sender) {
    // Kafka's answer may be late, and a topic of the same name may have been made by then.
    return CompletableFuture.supplyAsync(() -> lastTopicNumber(broker), loop)
        .thenCompose(
            last ->
                onKafka
                    .get()
                    .thenComposeAsync(
                        answer -> follow((DeleteTopicsResponseData) answer, last, sender), loop));
  }

  static int lastTopicNumber(Broker broker) {
    return broker.catalog().topics().stream().mapToInt(Topic::getNumber).max().orElse(0);
  }

  private CompletableFuture<ApiMessage> follow(
      DeleteTopicsResponseData answer, int lastNumber, Sender sender) {
    var gather = new Gather();
    for (DeletableTopicResult result : answer.responses()) {
      Topic topic =
          result.name() != null
              ? broker.catalog().topic(result.name())
              : TopicIds.find(broker.catalog(), result.topicId());
      if (topic != null
          && topic.getNumber() <= lastNumber
          && GONE.contains(Errors.forCode(result.errorCode()))) {
        Consumer<Reply> part = gather.part((Reply reply) -> conclude(result, topic, reply));
        awaitGone(
            topic, broker.scheduler().nowMs() + PATIENCE_MS, () -> delete(topic, sender, part));
      }
    }
    var done = new CompletableFuture<ApiMessage>();
    gather.then(() -> done.complete(answer));
    return done;
  }

  /** A broker that has yet to hear of the deletion would bring the topic back, for a moment. */
  private void awaitGone(Topic topic, long deadlineMs, Runnable then) {
    if (kafka.view().hasDeleted(TopicIds.of(broker.catalog(), topic))
        || broker.catalog().topic(topic.getNumber()) == null
        || broker.scheduler().nowMs() >= deadlineMs) {
      then.run();
    } else {
      var _ =
          kafka
              .freshButForConfigs()
              .whenComplete((_, _) -> loop.execute(() -> awaitGone(topic, deadlineMs, then)));
    }
  }

  /** The offset goes first, so that no earlier poll brings the topic back. */
  private void delete(Topic topic, Sender sender, Consumer<Reply> done) {
    long past = Polled.offsetOnceCopied(broker.catalog().adoptedKafka().getMetadataOffset());
    adopter.change(
        AdoptionChange.newBuilder().setRaiseMetadataOffset(past).build(),
        Replies.then(_ -> adopter.topics().onBehalfOf(sender).delete(topic, done), done));
  }

  private void conclude(DeletableTopicResult result, Topic topic, Reply reply) {
    if (Replies.isOk(reply) || broker.catalog().topic(topic.getNumber()) == null) {
      result.setName(topic.getName()).setErrorCode(Errors.NONE.code()).setErrorMessage(null);
    } else {
      result
          .setErrorCode(Errors.REQUEST_TIMED_OUT.code())
          .setErrorMessage("Kafka has deleted it, and Baton may not have: " + reply.getReason());
    }
  }
}
