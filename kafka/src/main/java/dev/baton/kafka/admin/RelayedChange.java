package dev.baton.kafka.admin;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Exchange;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractResponse;

/** Audits the changes that an adopted Kafka makes for a client. Its own logs name only Baton. */
public final class RelayedChange {
  private RelayedChange() {}

  /** Gives Kafka's answer. If the request must be recorded and cannot be, it is not sent. */
  public static CompletableFuture<ApiMessage> record(
      Mirror mirror,
      Exchange exchange,
      ApiMessage request,
      Supplier<CompletableFuture<ApiMessage>> relay) {
    Map<String, String> subject = subjectOf(request);
    if (subject.isEmpty()) {
      return relay.get();
    }
    var recorded = new CompletableFuture<Boolean>();
    var concluded = new CompletableFuture<Boolean>();
    CompletableFuture<ApiMessage> answer = recorded.thenCompose(_ -> relay.get());
    short version = exchange.version();
    RecordedChange.make(
        mirror,
        exchange,
        subject,
        (_, done) -> {
          recorded.complete(true);
          var _ =
              answer
                  .thenApply(response -> outcomeOf(response, version))
                  .exceptionally(_ -> Replies.of(Status.OUTCOME_UNKNOWN))
                  .thenAcceptAsync(
                      outcome -> onProtocolLoop(mirror, () -> done.accept(outcome)),
                      mirror::fromAnyThread);
        },
        reply -> {
          recorded.completeExceptionally(
              new KafkaException("the change cannot be audited: " + reply.getStatus()));
          concluded.complete(true);
        });
    return concluded.thenCompose(_ -> answer);
  }

  private static void onProtocolLoop(Mirror mirror, Runnable task) {
    mirror.<Reply>ask(
        (_, done) -> {
          task.run();
          done.accept(Replies.OK);
        },
        _ -> {});
  }

  private static Map<String, String> subjectOf(ApiMessage request) {
    return switch (request) {
      case CreateAclsRequestData acls ->
          named("principals", acls.creations().stream().map(it -> it.principal()));
      case DeleteAclsRequestData acls ->
          named(
              "principals",
              acls.filters().stream().map(it -> Objects.toString(it.principalFilter(), "any")));
      case AlterUserScramCredentialsRequestData users ->
          named(
              "users",
              Stream.concat(
                  users.deletions().stream().map(it -> it.name()),
                  users.upsertions().stream().map(it -> it.name())));
      case DeleteTopicsRequestData topics ->
          named(
              "topic",
              Stream.concat(
                  topics.topicNames().stream(),
                  topics.topics().stream()
                      .map(it -> Objects.toString(it.name(), it.topicId().toString()))));
      default -> Map.of();
    };
  }

  private static Map<String, String> named(String kind, Stream<String> names) {
    return Map.of(kind, AccessChanges.few(names));
  }

  private static Reply outcomeOf(ApiMessage response, short version) {
    Map<Errors, Integer> errors =
        AbstractResponse.parseResponse(
                ApiKeys.forId(response.apiKey()),
                MessageUtil.toByteBufferAccessor(response, version),
                version)
            .errorCounts();
    if (errors.containsKey(Errors.REQUEST_TIMED_OUT)) {
      return Replies.of(Status.OUTCOME_UNKNOWN);
    }
    return errors.containsKey(Errors.NONE) ? Replies.OK : Replies.of(Status.REFUSED);
  }
}
