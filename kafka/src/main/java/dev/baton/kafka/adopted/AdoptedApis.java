package dev.baton.kafka.adopted;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.KafkaQuestion;
import dev.baton.core.proto.Reply;
import dev.baton.kafka.admin.RelayedChange;
import dev.baton.kafka.metadata.AutomaticTopics;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Api;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.RefusalLog;
import dev.baton.kafka.wire.RequestReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/**
 * Stands before some of a client loop's APIs until Kafka is retired. Baton's nodes are brokers of
 * that cluster meanwhile, so clients must hear the same of it from all, and its brokers fetch here.
 */
public final class AdoptedApis {
  private static final List<ApiKeys> RELAYED =
      List.of(
          ApiKeys.METADATA,
          ApiKeys.DESCRIBE_CLUSTER,
          ApiKeys.FIND_COORDINATOR,
          ApiKeys.CREATE_TOPICS,
          ApiKeys.CREATE_PARTITIONS,
          ApiKeys.DELETE_TOPICS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS,
          ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
          ApiKeys.LIST_PARTITION_REASSIGNMENTS,
          ApiKeys.ELECT_LEADERS,
          ApiKeys.ALTER_CLIENT_QUOTAS,
          ApiKeys.DESCRIBE_CLIENT_QUOTAS);

  /** These are relayed too, but only for a client that has logged in. */
  private static final List<ApiKeys> OF_ACCESS =
      List.of(
          ApiKeys.CREATE_ACLS,
          ApiKeys.DELETE_ACLS,
          ApiKeys.DESCRIBE_ACLS,
          ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
          ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS);

  /**
   * Those that are relayed if Baton is only a client of Kafka. Its nodes are then the only brokers
   * that clients hear of, and its users are its own.
   */
  private static final List<ApiKeys> RELAYED_AS_CLIENT =
      List.of(
          ApiKeys.CREATE_TOPICS,
          ApiKeys.CREATE_PARTITIONS,
          ApiKeys.DELETE_TOPICS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS,
          ApiKeys.ALTER_CLIENT_QUOTAS,
          ApiKeys.CREATE_ACLS,
          ApiKeys.DELETE_ACLS);

  private static final short FIRST_FETCH_WITH_BROKER_EPOCH = 15;
  private static final long BIND_PATIENCE_MS = 10_000;
  private static final long BIND_RETRY_MS = 100;

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final KafkaSide kafka;
  private final RefusalLog log = new RefusalLog(AdoptedApis.class);

  public AdoptedApis(Mirror mirror, MetadataCache metadataCache, KafkaSide kafka) {
    this.metadataCache = metadataCache;
    this.mirror = mirror;
    this.kafka = kafka;
  }

  /** The access rules must be put round the result. */
  public void wrap(Map<ApiKeys, Api> apis) {
    if (isAsClient()) {
      RELAYED_AS_CLIENT.forEach(key -> apis.put(key, relayed(requireNonNull(apis.get(key)))));
      apis.put(ApiKeys.API_VERSIONS, barringBaton(requireNonNull(apis.get(ApiKeys.API_VERSIONS))));
      apis.put(ApiKeys.METADATA, creatingOnKafka(requireNonNull(apis.get(ApiKeys.METADATA))));
      return;
    }
    Stream.concat(RELAYED.stream(), OF_ACCESS.stream())
        .forEach(key -> apis.put(key, relayed(requireNonNull(apis.get(key)))));
    apis.put(ApiKeys.FETCH, withFollowers(requireNonNull(apis.get(ApiKeys.FETCH))));
    apis.put(ApiKeys.LIST_GROUPS, afterCuts(requireNonNull(apis.get(ApiKeys.LIST_GROUPS))));
  }

  /**
   * An operator may point Kafka's name at Baton, which answers under the same cluster id. A node
   * would then cut at the end of its own copy, and write its batches back to itself.
   */
  private Api barringBaton(Api own) {
    return own.withHandler(
        (exchange, request) ->
            exchange.header().clientId().startsWith(Adoptions.CLIENT_ID)
                ? () ->
                    answer(
                        exchange,
                        CompletableFuture.failedFuture(
                            new KafkaException(
                                "it is a node of Baton that looks for Kafka; give the adoption's file addresses that lead there")))
                : own.handler().prepare(exchange, request));
  }

  /** Kafka creates a missing topic if it would for its own clients. This one asks again. */
  private Api creatingOnKafka(Api own) {
    return own.withHandler(
        (exchange, request) -> {
          Runnable answer = own.handler().prepare(exchange, request);
          var asked = (MetadataRequestData) request;
          // Only then have the access rules checked the right to create.
          if (!isUnderWay()
              || !metadataCache.createsTopics()
              || !asked.allowAutoTopicCreation()
              || asked.topics() == null) {
            return answer;
          }
          List<MetadataRequestData.MetadataRequestTopic> missing =
              asked.topics().stream()
                  .filter(
                      it ->
                          AutomaticTopics.isMissing(metadataCache, it)
                              && !Topic.isInternal(it.name()))
                  .toList();
          return () -> {
            if (!missing.isEmpty()) {
              var _ =
                  kafka.relay(
                      new MetadataRequestData().setTopics(missing), exchange.version(), exchange);
            }
            answer.run();
          };
        });
  }

  private boolean isAsClient() {
    return Adoptions.isAsClient(mirror.catalog().adoptedKafka());
  }

  /** In its cut, neither Kafka nor a shard lists a group. */
  private Api afterCuts(Api own) {
    return own.withHandler(
        (exchange, request) -> {
          Runnable list = own.handler().prepare(exchange, request);
          return Adoptions.hasGroupsOnKafka(mirror.catalog().adoptedKafka())
              ? () -> listAfterCuts(exchange, list)
              : list;
        });
  }

  private void listAfterCuts(Exchange exchange, Runnable list) {
    var notYet =
        new ListGroupsResponseData().setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    var _ =
        kafka
            .awaitGroups()
            .thenAcceptAsync(
                arrived -> exchange.guard(arrived ? list : () -> exchange.answer(notYet)),
                mirror::fromAnyThread);
  }

  private Api relayed(Api own) {
    return own.withHandler(
        (exchange, request) ->
            isUnderWay() && !lacksLogin(exchange) && !(canAnswerAlone(request) && kafka.isSilent())
                ? () -> relay(exchange, (ApiMessage) request)
                : own.handler().prepare(exchange, request));
  }

  private void relay(Exchange exchange, ApiMessage request) {
    if (exchange.header().apiKey().forwardable && exchange.awaitCatalogToChange()) {
      return;
    }
    answer(
        exchange,
        RelayedChange.record(
                mirror, exchange, request, () -> kafka.relay(request, exchange.version(), exchange))
            .thenCompose(response -> onceBinding(request, exchange.version(), response)));
  }

  /** Kafka would take the request for that of Baton's super user. */
  private static boolean lacksLogin(Exchange exchange) {
    return OF_ACCESS.contains(exchange.header().apiKey()) && exchange.client().login() == null;
  }

  /**
   * What must be in the catalog before the change is acknowledged. Other changes can do no harm
   * meanwhile, since writes, expiry and compaction ask Kafka themselves.
   */
  private Optional<KafkaQuestion.Kind> bindingPart(ApiMessage request) {
    return switch (request) {
      case CreateAclsRequestData _,
          DeleteAclsRequestData _,
          AlterUserScramCredentialsRequestData _ ->
          Optional.of(KafkaQuestion.Kind.REVOCATIONS_COPIED);
      case AlterConfigsRequestData _ -> Optional.of(KafkaQuestion.Kind.ALL_COPIED);
      case IncrementalAlterConfigsRequestData alter
          when alter.resources().stream()
              .flatMap(it -> it.configs().stream())
              .anyMatch(it -> it.name().equals(TopicSetting.MIN_INSYNC_REPLICAS)) ->
          Optional.of(KafkaQuestion.Kind.ALL_COPIED);
      // Baton answers Metadata itself then, so the client looks for its change here.
      default -> Optional.of(KafkaQuestion.Kind.ALL_COPIED).filter(_ -> isAsClient());
    };
  }

  private CompletableFuture<ApiMessage> onceBinding(
      ApiMessage request, short version, ApiMessage response) {
    var copied = new CompletableFuture<Reply>();
    bindingPart(request)
        .ifPresentOrElse(
            kind ->
                mirror.fromAnyThread(
                    () ->
                        awaitCopy(
                            kind, mirror.scheduler().nowMs() + BIND_PATIENCE_MS, copied::complete)),
            () -> copied.complete(Replies.OK));
    return copied.thenApply(
        reply -> Replies.isOk(reply) ? response : timedOut(request, version, reply));
  }

  private void awaitCopy(KafkaQuestion.Kind kind, long deadlineMs, Consumer<Reply> done) {
    mirror.<Reply>ask(
        (core, answer) -> core.confirmWithKafka(kind, answer),
        reply -> {
          if (Replies.isOk(reply) || mirror.scheduler().nowMs() >= deadlineMs) {
            done.accept(reply);
          } else {
            mirror.scheduler().after(BIND_RETRY_MS, () -> awaitCopy(kind, deadlineMs, done));
          }
        });
  }

  private static ApiMessage timedOut(ApiMessage request, short version, Reply cause) {
    return AbstractRequest.parseRequest(
            ApiKeys.forId(request.apiKey()),
            version,
            MessageUtil.toByteBufferAccessor(request, version))
        .request
        .getErrorResponse(
            Errors.REQUEST_TIMED_OUT.exception(
                "Kafka has answered, but the change may not bind Baton's nodes yet: "
                    + cause.getReason()))
        .data();
  }

  /**
   * The clients of what Baton has taken must not stall when Kafka is down. But transactions stay
   * Kafka's until it is retired, or a transactional id could have a producer on each side.
   */
  private static boolean canAnswerAlone(Object request) {
    return request instanceof MetadataRequestData
        || request instanceof DescribeClusterRequestData
        || (request instanceof FindCoordinatorRequestData find
            && find.keyType() == CoordinatorType.GROUP.id());
  }

  private Api withFollowers(Api own) {
    Api.Parser<Object> parser = (in, version) -> parseFetch(own, in, version);
    return new Api(
        own.minVersion(),
        own.maxVersion(),
        parser,
        (exchange, request) ->
            request instanceof FetchRequestData ofBroker
                ? () -> answer(exchange, kafka.serveFollower(ofBroker))
                : own.handler().prepare(exchange, request));
  }

  /** Only a broker's fetch stays in Kafka's class. The first reading has bounded its size. */
  private Object parseFetch(Api own, RequestReader in, short version) {
    if (version < FIRST_FETCH_WITH_BROKER_EPOCH || !isUnderWay()) {
      return own.parser().parse(in, version);
    }
    ByteBuffer body = in.buffer().duplicate();
    Object ofConsumer = own.parser().parse(in, version);
    var whole = new FetchRequestData(new ByteBufferAccessor(body), version);
    return whole.replicaState().replicaId() >= 0 ? whole : ofConsumer;
  }

  /** Without Kafka's answer the connection is closed, which makes every client ask elsewhere. */
  private void answer(Exchange exchange, CompletableFuture<ApiMessage> answer) {
    var _ =
        answer.whenCompleteAsync(
            (response, failure) -> {
              if (failure == null) {
                readdress(response, exchange.client().usedListener().getName());
                exchange.answer(response);
              } else {
                log.warn("Closing " + exchange.client().describe() + ": " + failure.getMessage());
                exchange.client().bar();
                exchange.finish();
              }
            },
            mirror::fromAnyThread);
  }

  /**
   * Kafka has named its brokers by the listener that Baton dials, which the client may not reach.
   */
  private void readdress(ApiMessage response, String listener) {
    IntFunction<Optional<Endpoint>> at = id -> Optional.ofNullable(kafka.broker(id, listener));
    switch (response) {
      case MetadataResponseData all ->
          all.brokers()
              .forEach(
                  it ->
                      at.apply(it.nodeId())
                          .ifPresent(to -> it.setHost(to.host()).setPort(to.port())));
      case DescribeClusterResponseData all ->
          all.brokers()
              .forEach(
                  it ->
                      at.apply(it.brokerId())
                          .ifPresent(to -> it.setHost(to.host()).setPort(to.port())));
      case FindCoordinatorResponseData one when !one.host().isEmpty() ->
          at.apply(one.nodeId()).ifPresent(to -> one.setHost(to.host()).setPort(to.port()));
      case FindCoordinatorResponseData all ->
          all.coordinators()
              .forEach(
                  it ->
                      at.apply(it.nodeId())
                          .ifPresent(to -> it.setHost(to.host()).setPort(to.port())));
      default -> {}
    }
  }

  private boolean isUnderWay() {
    return Adoptions.isUnderWay(mirror.catalog().adoptedKafka());
  }
}
