package dev.baton.kafka.metadata;

import static java.util.Objects.requireNonNullElse;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.ListenerInfo;
import dev.baton.core.proto.Topic;
import dev.baton.groups.routing.CoordinatorLocator;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.memory.AnswerTurns;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.routing.Endpoints;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.routing.PositionChecks;
import dev.baton.kafka.routing.ShownRacks;
import dev.baton.kafka.shedding.ForcedRefresh;
import dev.baton.kafka.shedding.LagMonitors;
import dev.baton.kafka.stranding.Detours;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.Lookup;
import dev.baton.kafka.wire.Operations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBrokerCollection;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopicCollection;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Metadata and DescribeCluster. Every node answers for the whole realm. */
public final class MetadataApi {

  private static final short FIRST_VERSION_WITH_TOPIC_IDS = 12;

  /** The highest that kafkajs knows. */
  private static final short KAFKAJS_VERSION = 6;

  /** Routes can change during a check, and its result can lie through a stall. */
  private static final int MAX_CHECKS = 3;

  private final Mirror mirror;
  private final Leaders leaders;
  private final MetadataCache metadataCache;
  private final ForcedRefresh refresh;
  private final Detours detours;
  private final LagMonitors monitors;
  private final TopicViews views;
  private final NewLeads newLeads;
  private final AnswerTurns turns;
  private final AutomaticTopics automaticTopics;
  private final Map<ListenerInfo, BrokerLists> brokerLists = new HashMap<>();

  public MetadataApi(
      Mirror mirror,
      MetadataCache metadataCache,
      Leaders leaders,
      ForcedRefresh refresh,
      Detours detours,
      LagMonitors monitors) {
    this.monitors = monitors;
    this.refresh = refresh;
    this.detours = detours;
    this.mirror = mirror;
    this.leaders = leaders;
    this.metadataCache = metadataCache;
    this.views = new TopicViews(mirror, metadataCache, leaders);
    this.newLeads = new NewLeads(mirror, leaders);
    this.automaticTopics = new AutomaticTopics(mirror, metadataCache);
    this.turns = new AnswerTurns(mirror.scheduler());
  }

  /** Such a request is refused whole, with nothing in the answer but what it asked. */
  public static boolean usesIdsTooEarly(MetadataRequestData request, short version) {
    return version < FIRST_VERSION_WITH_TOPIC_IDS
        && request.topics() != null
        && request.topics().stream().anyMatch(MetadataApi::isById);
  }

  /** A topic that was asked for by its id is refused without a name. */
  public static MetadataResponseTopic refusal(MetadataRequestTopic asked, short errorCode) {
    return new MetadataResponseTopic()
        .setName(isById(asked) ? null : asked.name())
        .setTopicId(asked.topicId())
        .setErrorCode(errorCode);
  }

  public void serve(Exchange exchange, MetadataRequestData request) {
    boolean wantsAll =
        request.topics() == null || (exchange.version() == 0 && request.topics().isEmpty());
    List<MetadataRequestTopic> named =
        wantsAll ? List.of() : request.topics().stream().distinct().toList();
    if (usesIdsTooEarly(request, exchange.version())) {
      var refused = new MetadataResponseTopicCollection(named.size() + 1);
      for (MetadataRequestTopic asked : named) {
        String name = requireNonNullElse(asked.name(), "");
        refused.add(refusal(asked, Errors.INVALID_REQUEST.code()).setName(name));
      }
      exchange.answer(
          new MetadataResponseData()
              .setErrorCode(Errors.INVALID_REQUEST.code())
              .setTopics(refused));
      return;
    }
    boolean lacksAny = named.stream().anyMatch(asked -> find(asked) == null);
    if (lacksAny && exchange.awaitCatalog()) {
      return;
    }
    if (lacksAny && exchange.isCatalogConfirmed()) {
      Runnable next = () -> answerInTime(exchange, request, named, wantsAll);
      Runnable inTurn =
          () -> turns.join(exchange.client()::whenRoomForAnswers, () -> exchange.guard(next));
      automaticTopics.createMissing(exchange, request, named, next, inTurn);
    } else {
      answerInTime(exchange, request, named, wantsAll);
    }
  }

  private void answerInTime(
      Exchange exchange,
      MetadataRequestData request,
      List<MetadataRequestTopic> named,
      boolean wantsAll) {
    ClientProfile profile = exchange.client().profile();
    if (mayBePlainProducer(profile)) {
      Supplier<Stream<Topic>> topics =
          wantsAll
              ? () -> mirror.catalog().topics().stream()
              : () -> named.stream().map(this::find).filter(Objects::nonNull);
      whenCurrent(exchange, topics, MAX_CHECKS, () -> answer(exchange, request, named, wantsAll));
    } else {
      answer(exchange, request, named, wantsAll);
    }
  }

  /**
   * Old news would send a plain producer back to an earlier leader, past the batches that the
   * present one holds. So its answer is made only once it can be written, from confirmed routes.
   */
  private void whenCurrent(
      Exchange exchange, Supplier<Stream<Topic>> topics, int checksLeft, Runnable answer) {
    if (!exchange.isNextToBeAnswered()) {
      exchange.whenNextToBeAnswered(
          () -> goOn(exchange, () -> whenCurrent(exchange, topics, checksLeft, answer)));
      return;
    }
    List<PartitionId> inDoubt =
        topics.get().flatMap(topic -> newLeads.inDoubt(topic.getNumber()).stream()).toList();
    if (inDoubt.isEmpty() || checksLeft == 0) {
      answer.run();
    } else {
      Runnable again = () -> whenCurrent(exchange, topics, checksLeft - 1, answer);
      newLeads.confirm(
          inDoubt,
          () -> turns.join(exchange.client()::whenRoomForAnswers, () -> exchange.guard(again)));
    }
  }

  private static boolean mayBePlainProducer(ClientProfile profile) {
    return profile.hasProducedWithoutIdempotence() || !profile.hasDoneWork();
  }

  /**
   * Most libraries drop their connection to a broker that is no longer listed, and send again what
   * they had in flight there. A producer refreshes over any connection, also one that has carried
   * no batch, so only a connection that has shown its client to be unharmed counts as that.
   */
  private static boolean mayBeHarmedByUnlisting(Client client) {
    ClientProfile profile = client.profile();
    return profile.isHarmedByUnknownOutcome()
        || !(profile.isIdempotentProducer() || client.resident() != null || profile.usesGroups());
  }

  private void goOn(Exchange exchange, Runnable step) {
    mirror.scheduler().soon(() -> exchange.guard(step));
  }

  private void answer(
      Exchange exchange,
      MetadataRequestData request,
      List<MetadataRequestTopic> named,
      boolean wantsAll) {
    var response =
        new MetadataResponseData()
            .setTopics(new MetadataResponseTopicCollection(named.size() + 1))
            .setClusterId(metadataCache.clusterId())
            .setControllerId(metadataCache.controllerId());
    ClientProfile profile = exchange.client().profile();
    if (metadataCache.successor() != null) {
      profile.toldOfSuccessor();
    }
    ListenerInfo listener = exchange.client().usedListener();
    Endpoints endpoints = metadataCache.endpoints(listener);
    Map<Integer, Endpoint> serving = endpoints.serving();
    // Java keeps its connection to a broker that is not listed, and is better off not knowing.
    var alsoListed = new HashSet<Endpoint>();
    if (!profile.has(Trait.KEEPS_UNLISTED_BROKERS)) {
      metadataCache.shedding().forEach(node -> alsoListed.add(endpoints.of(node)));
      if (mayBeHarmedByUnlisting(exchange.client())) {
        mirror.stalledBrokers().forEach(node -> alsoListed.add(endpoints.of(node)));
      }
    }
    if (!serving.containsKey(mirror.self().getId())
        && CoordinatorLocator.isNeededInListings(mirror)) {
      alsoListed.add(endpoints.of(mirror.self()));
    }
    if (wantsAll) {
      mirror
          .catalog()
          .topics()
          .forEach(topic -> addTopic(exchange, response, topic, endpoints, alsoListed));
    } else if (named.isEmpty()) {
      correctAdminClient(exchange, response, endpoints, alsoListed);
    }
    for (MetadataRequestTopic asked : named) {
      Topic topic = find(asked);
      if (topic == null) {
        response.topics().add(missing(exchange, asked));
      } else {
        addTopic(exchange, response, topic, endpoints, alsoListed);
      }
    }
    BrokerList withRacks =
        brokerLists.computeIfAbsent(listener, _ -> new BrokerLists()).of(serving, alsoListed);
    boolean hidesRacks = ShownRacks.areLeftOut(profile, request, mirror.catalog());
    BrokerList list = hidesRacks ? withRacks.withoutRacks() : withRacks;
    boolean kafkajsRefresh =
        exchange.version() == KAFKAJS_VERSION
            && profile.has(Trait.RETRIES_PARTLY)
            && !named.isEmpty();
    if (kafkajsRefresh && !leaders.leadsAnything()) {
      profile.toldOfVacancy(mirror.scheduler().nowMs());
    }
    response.setBrokers(
        kafkajsRefresh && !profile.isIdempotentProducer()
            ? withoutVacated(list.brokers(), response.controllerId())
            : list.brokers());
    if (request.allowAutoTopicCreation() && !wantsAll) {
      expectIfStuck(exchange.client(), response);
    }
    var standIns = detours.standInsFor(exchange.client(), Lookup.LEADERS);
    if (standIns != null) {
      profile.forgetSuccessor();
      boolean mayBeKafkajs =
          exchange.version() == KAFKAJS_VERSION
              && profile.has(Trait.REJOINS_TO_FOLLOW)
              && !profile.has(Trait.GREETS_IN_OLDEST_VERSION)
              && !profile.has(Trait.FOLLOWS_BY_COMMITS);
      response.setBrokers(withStandIns(response.brokers(), standIns, mayBeKafkajs));
    }
    MetadataResponseData told = refresh.answerMetadata(exchange.client(), response);
    Operations.allowAll(request, told);
    if (list.isListedIn(told)) {
      exchange.answer(told, () -> list.layOut(told, exchange.version()));
    } else {
      exchange.answer(hidesRacks ? told.setBrokers(BrokerList.withoutRacks(told.brokers())) : told);
    }
  }

  /** A client that has never worked here shows a failure to connect only by asking again. */
  private void expectIfStuck(Client client, MetadataResponseData response) {
    ClientProfile profile = client.profile();
    if (profile.has(Trait.ADMIN_CREATES_NO_TOPICS)
        && profile.keepsLookingUp(mirror.scheduler().nowMs())) {
      response.topics().stream()
          .flatMap(shown -> Stream.ofNullable(metadataCache.topic(shown.name(), shown.topicId())))
          .flatMap(topic -> Stream.ofNullable(mirror.route(new PartitionId(topic.getNumber(), 0))))
          .findFirst()
          .ifPresent(route -> detours.expect(client, route, false));
    }
  }

  /**
   * kafkajs gives all nodes that are listed at its bootstrap address one id, and silently drops the
   * messages for the others. It compares hosts as text, so it gets them in another spelling.
   */
  private static MetadataResponseBrokerCollection withStandIns(
      MetadataResponseBrokerCollection brokers,
      IntFunction<@Nullable Endpoint> standIns,
      boolean respell) {
    var shown = new MetadataResponseBrokerCollection(brokers.size());
    for (var node : brokers) {
      Endpoint standIn = standIns.apply(node.nodeId());
      shown.add(
          standIn == null ? node.duplicate() : (respell ? standIn.respelt() : standIn).toBroker());
    }
    return shown;
  }

  /** Admin clients refresh only their brokers, and go on using the leaders that they remember. */
  private void correctAdminClient(
      Exchange exchange,
      MetadataResponseData response,
      Endpoints endpoints,
      Set<Endpoint> alsoListed) {
    ClientProfile profile = exchange.client().profile();
    if (profile.has(Trait.AWAITS_REMEMBERED_LEADERS)) {
      alsoListed.addAll(endpoints.departed());
    }
    Set<Integer> numbers = monitors.topicsToTell(exchange.client());
    profile.adminCalls().told(numbers);
    for (int number : numbers) {
      Topic topic = mirror.catalog().topic(number);
      if (topic != null && !topic.getDeleting()) {
        addTopic(exchange, response, topic, endpoints, alsoListed);
      }
    }
  }

  /**
   * kafkajs disconnects from a broker that is not listed, once it has its answers, which shows that
   * it has followed. An idempotent one would fail the sends that it has queued for that broker.
   */
  private MetadataResponseBrokerCollection withoutVacated(
      MetadataResponseBrokerCollection all, int controller) {
    var needed = new MetadataResponseBrokerCollection();
    for (var node : all) {
      if (node.nodeId() == controller || !leaders.isVacated(node.nodeId())) {
        needed.add(node.duplicate());
      }
    }
    return needed;
  }

  public void describeCluster(Exchange exchange, DescribeClusterRequestData request) {
    var response = new DescribeClusterResponseData();
    EndpointType type = EndpointType.fromId(request.endpointType());
    if (type != EndpointType.BROKER) {
      Errors error =
          type == EndpointType.CONTROLLER
              ? Errors.MISMATCHED_ENDPOINT_TYPE
              : Errors.UNSUPPORTED_ENDPOINT_TYPE;
      response
          .setErrorCode(error.code())
          .setErrorMessage("Baton has no controller endpoints: use bootstrap.servers");
    } else {
      response
          .setClusterId(metadataCache.clusterId())
          .setControllerId(metadataCache.controllerId());
      for (Endpoint node :
          metadataCache.endpoints(exchange.client().usedListener()).serving().values()) {
        response
            .brokers()
            .add(
                new DescribeClusterBroker()
                    .setBrokerId(node.id())
                    .setHost(node.host())
                    .setPort(node.port())
                    .setRack(node.rack()));
      }
      Operations.allowAll(request, response);
    }
    exchange.answer(response);
  }

  private @Nullable Topic find(MetadataRequestTopic asked) {
    return metadataCache.topic(asked.name(), asked.topicId());
  }

  private void addTopic(
      Exchange exchange,
      MetadataResponseData response,
      Topic topic,
      Endpoints endpoints,
      Set<Endpoint> absentLeaders) {
    exchange.client().profile().usage().looksUp(topic.getNumber());
    TopicViews.View view = views.of(topic, endpoints.serving());
    boolean hidesEpochs =
        PositionChecks.hidesEpochs(exchange.client().profile(), exchange.version());
    response
        .topics()
        .add(
            new MetadataResponseTopic()
                .setName(topic.getName())
                .setTopicId(metadataCache.idOf(topic))
                .setPartitions(hidesEpochs ? views.withoutEpochs(topic, view) : view.partitions()));
    for (int leader : view.absentLeaders()) {
      Endpoint node = endpoints.known(leader);
      if (node != null) {
        absentLeaders.add(node);
      }
    }
  }

  static boolean isById(MetadataRequestTopic asked) {
    return asked.name() == null || !asked.topicId().equals(Uuid.ZERO_UUID);
  }

  private static MetadataResponseTopic missing(Exchange exchange, MetadataRequestTopic asked) {
    boolean byId = isById(asked);
    Errors error;
    if (!byId && !org.apache.kafka.common.internals.Topic.isValid(asked.name())) {
      error = Errors.INVALID_TOPIC_EXCEPTION;
    } else if (exchange.isCatalogConfirmed()) {
      error = byId ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION;
    } else {
      error = Errors.LEADER_NOT_AVAILABLE;
    }

    return refusal(asked, error.code());
  }
}
