package dev.baton.kafka.access;

import dev.baton.core.model.Rights;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.clients.OffsetFetchErrors;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Api;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.Operations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.resource.Resource;
import org.jspecify.annotations.Nullable;

/**
 * What a rule finds about one request, and the words in which it says so. A handler never sees a
 * refused item, so nothing that it does or answers can show whether that item exists.
 */
final class Authorization {
  /** Writes one item's refusal into the response. */
  interface Refusal<A, T> {
    void addTo(A response, T item, short errorCode);
  }

  static final String CLUSTER_NAME = Resource.CLUSTER_NAME;

  private static final Map<Acl.Resource, Integer> MEANINGFUL_OPERATIONS =
      Map.of(
          Acl.Resource.TOPIC,
          Operations.ON_TOPIC,
          Acl.Resource.GROUP,
          Operations.ON_GROUP,
          Acl.Resource.CLUSTER,
          Operations.ON_CLUSTER);

  private final Session session;
  private final MetadataCache metadataCache;
  private final Exchange exchange;
  private final Object request;
  private final Runnable handler;
  private final List<Runnable> cuts = new ArrayList<>();
  private final List<Consumer<Object>> amendments = new ArrayList<>();
  private @Nullable ApiMessage ownAnswer;
  private @Nullable String denial;
  private boolean refusesAnything;
  private boolean needsCurrentCatalog;

  Authorization(
      Session session,
      MetadataCache metadataCache,
      Exchange exchange,
      Object request,
      Runnable handler) {
    this.session = session;
    this.metadataCache = metadataCache;
    this.exchange = exchange;
    this.request = request;
    this.handler = handler;
  }

  Session session() {
    return session;
  }

  MetadataCache metadataCache() {
    return metadataCache;
  }

  /** Has the request screened again once the catalog is current, if it has not been yet. */
  void requireCurrentCatalog() {
    needsCurrentCatalog = true;
  }

  boolean needsCurrentCatalog() {
    return needsCurrentCatalog || refusesAnything;
  }

  short version() {
    return exchange.version();
  }

  /** {@code NONE}, or the error with which Kafka denies this. */
  Errors check(Acl.Operation operation, Acl.Resource type, String name) {
    if (session.use(operation, type, name)) {
      return Errors.NONE;
    }
    refusesAnything = true;
    if (denial == null) {
      denial = "%s on %s \"%.255s\" for %s".formatted(operation, type, name, session.user());
    }
    return switch (type) {
      case TOPIC -> Errors.TOPIC_AUTHORIZATION_FAILED;
      case GROUP -> Errors.GROUP_AUTHORIZATION_FAILED;
      case TRANSACTIONAL_ID -> Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
      default -> Errors.CLUSTER_AUTHORIZATION_FAILED;
    };
  }

  Errors cluster(Acl.Operation operation) {
    return check(operation, Acl.Resource.CLUSTER, CLUSTER_NAME);
  }

  Errors group(Acl.Operation operation, String name) {
    return check(operation, Acl.Resource.GROUP, name);
  }

  Errors topic(Acl.Operation operation, String name) {
    return check(operation, Acl.Resource.TOPIC, name);
  }

  /**
   * An unknown id is refused here too. Ids can be guessed, and a handler that kept one, as a fetch
   * session does, would serve the topic unchecked once it is created.
   *
   * @param unsure the API's way to say "try again"
   */
  Errors topic(Acl.Operation operation, @Nullable String name, Uuid id, Errors unsure) {
    if (name != null && id.equals(Uuid.ZERO_UUID)) {
      return topic(operation, name);
    }
    String known = nameOf(null, id);
    if (known == null) {
      refusesAnything = true;
      return exchange.isCatalogConfirmed() ? Errors.UNKNOWN_TOPIC_ID : unsure;
    }
    Errors byId = topic(operation, known);
    return byId != Errors.NONE || name == null || name.isEmpty() ? byId : topic(operation, name);
  }

  /** Null for an id that the catalog does not show. */
  @Nullable String nameOf(@Nullable String name, Uuid id) {
    if (id.equals(Uuid.ZERO_UUID)) {
      return name;
    }
    Topic topic = metadataCache.topic(null, id);
    return topic == null ? null : topic.getName();
  }

  /** For choosing between rights, and for what an answer shows. It is never a refusal. */
  boolean may(Acl.Operation operation, Acl.Resource type, @Nullable String name) {
    return name != null && (session.operations(type, name) & Rights.bit(operation)) != 0;
  }

  /** The value of an authorized-operations field. */
  int operations(Acl.Resource type, String name) {
    return session.operations(type, name) & MEANINGFUL_OPERATIONS.getOrDefault(type, 0);
  }

  /** Refuses the whole request, unless the verdict is {@code NONE}. Says whether it goes on. */
  boolean require(Errors verdict) {
    if (verdict != Errors.NONE) {
      answer(errorResponse(verdict));
    }
    return verdict == Errors.NONE;
  }

  /** Answers in the handler's place. */
  void answer(ApiMessage response) {
    ownAnswer = response;
  }

  /** Has refused items taken out of the request, and put into the answer. Gives their number. */
  <A, T> int strip(
      Collection<T> items, Function<T, Errors> verdict, Class<A> type, Refusal<A, T> refusal) {
    Map<T, Errors> refused = null;
    for (T item : items) {
      Errors error = verdict.apply(item);
      if (error != Errors.NONE) {
        refused = refused == null ? new IdentityHashMap<>() : refused;
        refused.put(item, error);
      }
    }
    if (refused == null) {
      return 0;
    }
    Map<T, Errors> errors = refused;
    cuts.add(() -> items.removeIf(errors::containsKey));
    amend(type, answer -> errors.forEach((item, e) -> refusal.addTo(answer, item, e.code())));
    return errors.size();
  }

  /** As {@link #strip}, for a handler that lays out its own answer. */
  void screenTopics(Acl.Operation operation) {
    screenTopics((name, id) -> topic(operation, name, id, Errors.NOT_LEADER_OR_FOLLOWER));
  }

  void screenTopics(Api.TopicCheck verdict) {
    var step = (Api.TopicStep) handler;
    if (!step.allTopicsPass(verdict)) {
      cuts.add(() -> step.refuseTopics(verdict));
    }
  }

  /** Has the request changed before the handler sees it. */
  void cut(Runnable change) {
    cuts.add(change);
  }

  /** Has the answer changed as it leaves, by the rights of that moment. */
  <A> void amend(Class<A> type, Consumer<A> change) {
    amendments.add(response -> change.accept(type.cast(response)));
  }

  boolean refusesAnything() {
    return refusesAnything;
  }

  /** The first thing that was denied, in words. */
  @Nullable String denial() {
    return denial;
  }

  /** Makes the cuts. Gives the answer, if the handler is not to run. */
  @Nullable ApiMessage carryOut() {
    cuts.forEach(Runnable::run);
    return ownAnswer;
  }

  void amend(Object response) {
    amendments.forEach(change -> change.accept(response));
  }

  /** Kafka's request classes know where each API and version carries its errors. */
  private ApiMessage errorResponse(Errors error) {
    try {
      var bytes = MessageUtil.toByteBufferAccessor((ApiMessage) request, version());
      var parsed =
          AbstractRequest.parseRequest(exchange.header().apiKey(), version(), bytes).request;
      return OffsetFetchErrors.adapt(
          exchange.client().profile(),
          parsed.data(),
          parsed.getErrorResponse(error.exception()).data());
    } catch (RuntimeException malformed) {
      // Whatever Kafka's own checks throw, it must not pass for a broken invariant.
      throw new InvalidRequestException("The request is malformed", malformed);
    }
  }
}
