package dev.baton.adopt.importer;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaView;
import dev.baton.core.api.RealmView;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;

/**
 * Finds the brokers that lead Kafka's partitions, and brings their answers to the protocol loop.
 */
final class KafkaLeaders {
  private record Call(KafkaPartition partition, Runnable fail) {}

  private final RealmView realm;
  private final KafkaCluster kafka;
  private final Executor loop;
  private final Set<Call> unanswered = Collections.newSetFromMap(new IdentityHashMap<>());

  KafkaLeaders(RealmView realm, KafkaCluster kafka, Executor loop) {
    this.realm = realm;
    this.kafka = kafka;
    this.loop = loop;
    kafka.onChange(() -> loop.execute(this::failOutdated));
  }

  /**
   * Makes the call at the partition's leader. It fails as soon as Kafka names another, since a
   * frozen broker would keep it until the link's timeout, and writes would wait for that.
   */
  <A> void call(
      PartitionId id,
      Function<Failed, A> failure,
      Consumer<A> done,
      BiConsumer<KafkaPartition, Consumer<A>> request) {
    Topic topic = realm.catalog().topic(id.topic());
    KafkaView view = kafka.view();
    KafkaPartition partition =
        topic == null ? null : view.partition(TopicIds.of(realm.catalog(), topic), id.index());
    if (partition == null || view.broker(partition.leader()) == null) {
      String cause = partition == null ? "Kafka does not describe it" : "it has no leader on Kafka";
      soon(() -> done.accept(failure.apply(new Failed(kafka.problem().orElse(cause)))));
      return;
    }
    var call =
        new Call(
            partition,
            () -> done.accept(failure.apply(new Failed("Kafka has elected another leader"))));
    unanswered.add(call);
    request.accept(
        partition,
        answer -> {
          if (unanswered.remove(call)) {
            done.accept(answer);
          }
        });
  }

  boolean isDeleted(PartitionId id) {
    Topic topic = realm.catalog().topic(id.topic());
    return topic != null && kafka.view().hasDeleted(TopicIds.of(realm.catalog(), topic));
  }

  private void failOutdated() {
    KafkaView view = kafka.view();
    for (Call call : List.copyOf(unanswered)) {
      KafkaPartition now = view.partition(call.partition.topicId(), call.partition.index());
      if (now != null && now.leader() != call.partition.leader() && unanswered.remove(call)) {
        call.fail.run();
      }
    }
  }

  void soon(Runnable task) {
    realm.scheduler().soon(task);
  }

  /**
   * A broker serves a connection's requests one at a time, so a link can have several to each.
   *
   * @param connection counts from zero
   */
  CompletableFuture<ApiMessage> send(
      KafkaLink link, int broker, int connection, AbstractRequest.Builder<?> request) {
    KafkaView.Broker known = kafka.view().broker(broker);
    return known == null
        ? CompletableFuture.failedFuture(Errors.BROKER_NOT_AVAILABLE.exception())
        : link.send(known.node(), connection, request).thenApply(AbstractResponse::data);
  }

  /**
   * Those of the topics that the broker still has. Ask it after an answer that went by names: an id
   * is never given again, so that answer was then not of a later topic with the same name.
   */
  CompletableFuture<Set<Uuid>> stillThere(
      KafkaLink link, int broker, Stream<KafkaPartition> asked) {
    List<String> names = asked.map(KafkaPartition::topic).distinct().toList();
    return names.isEmpty()
        ? CompletableFuture.completedFuture(Set.of())
        : send(link, broker, 0, new MetadataRequest.Builder(names, false))
            .thenApply(
                answer ->
                    ((MetadataResponseData) answer)
                        .topics().stream().map(it -> it.topicId()).collect(Collectors.toSet()));
  }

  /**
   * Gives each of so many questions its answer, or else what {@code failure} makes of the cause.
   */
  <A> void deliver(
      CompletableFuture<List<A>> answers,
      int questions,
      Function<Failed, A> failure,
      Consumer<List<A>> done) {
    var _ =
        answers
            .exceptionally(cause -> Collections.nCopies(questions, failure.apply(failed(cause))))
            .thenAcceptAsync(done, loop);
  }

  /** Any thread may call it. The leader may have changed, so the next poll comes early. */
  Failed failed(Throwable failure) {
    Throwable cause = Errors.maybeUnwrapException(failure);
    if (cause instanceof RetriableException) {
      var _ = kafka.freshButForConfigs();
    }
    return new Failed(
        cause instanceof AuthorizationException
            ? "Kafka's ACLs refuse Baton's user, which needs Read and Write on the topic"
            : String.valueOf(cause.getMessage()));
  }
}
