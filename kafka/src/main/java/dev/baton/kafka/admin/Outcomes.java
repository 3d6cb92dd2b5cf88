package dev.baton.kafka.admin;

import dev.baton.core.api.Sender;
import dev.baton.core.model.Gather;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Exchange;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** The outcomes of an admin request's items, each of which succeeds or fails by itself. */
final class Outcomes {
  /** Checks an item and starts its change. It refuses by throwing an {@link ApiException}. */
  interface Item {
    void start(Consumer<Reply> done);
  }

  /** A cause may quote the request, and must still fit in a Kafka string. */
  private static final int CAUSE_CHARS = 1_000;

  /** Further refusals in one answer give only their codes. */
  private static final int MAX_CAUSES = 1_000;

  private final MetadataCache metadataCache;
  private final Runnable answer;
  private final Gather gather = new Gather();
  private final Map<Object, Long> mentions;
  private final ApiError obstacle;
  private int causes;

  /** {@code subjects} are what the items are about. Kafka refuses those that appear twice. */
  Outcomes(Exchange exchange, MetadataCache metadataCache, ApiMessage response, List<?> subjects) {
    this.obstacle = obstacleTo(exchange);
    this.metadataCache = metadataCache;
    this.answer = () -> exchange.answer(response);
    this.mentions =
        subjects.stream()
            .collect(Collectors.groupingBy(Function.<Object>identity(), Collectors.counting()));
  }

  /** Why none of the request can be judged by the catalog as this loop now has it, if so. */
  static ApiError obstacleTo(Exchange exchange) {
    if (!exchange.isCatalogConfirmed()) {
      Errors error = exchange.isChange() ? Errors.NOT_CONTROLLER : Errors.REQUEST_TIMED_OUT;
      return new ApiError(error, "This node cannot reach the catalog");
    }
    return exchange.isChange() && !exchange.isWaiting()
        ? new ApiError(Errors.NOT_CONTROLLER, Sender.GAVE_UP)
        : ApiError.NONE;
  }

  void attempt(Object subject, Item item, Consumer<ApiError> outcome) {
    Consumer<ApiError> done = gather.part(outcome);
    if (obstacle.isFailure()) {
      done.accept(obstacle);
      return;
    }
    try {
      if (mentions.getOrDefault(subject, 0L) > 1) {
        throw new InvalidRequestException("The request names this topic more than once");
      }
      item.start(reply -> done.accept(errorOf(reply)));
    } catch (ApiException e) {
      String cause =
          ++causes > MAX_CAUSES ? null : ("%." + CAUSE_CHARS + "s").formatted(e.getMessage());
      done.accept(new ApiError(Errors.forException(e), cause));
    }
  }

  void answerWhenDone() {
    gather.then(answer);
  }

  /** The same after one more step, which is given the answer to run. */
  void answerWhenDone(Consumer<Runnable> lastStep) {
    gather.then(() -> lastStep.accept(answer));
  }

  /** The topic, or else a refusal. */
  Topic existing(@Nullable String name, Uuid id) {
    Topic topic = metadataCache.topic(name, id);
    if (topic != null) {
      return topic;
    }
    throw MetadataCache.missing(true, null, id).exception("No topic " + (name == null ? id : name));
  }

  static ApiError errorOf(Reply reply) {
    Errors error =
        switch (reply.getStatus()) {
          case OK -> Errors.NONE;
          case ALREADY_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
          case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
          case OFFSET_OUT_OF_RANGE -> Errors.OFFSET_OUT_OF_RANGE;
          case REFUSED ->
              reply.getUnfitNodes() ? Errors.INVALID_REPLICA_ASSIGNMENT : Errors.INVALID_REQUEST;
          // Admin clients try again after this code, and give up after a timeout.
          case NO_LEADER -> Errors.NOT_CONTROLLER;
          default -> Errors.REQUEST_TIMED_OUT;
        };
    return new ApiError(error, reply.getReason().isEmpty() ? null : reply.getReason());
  }
}
