package dev.baton.kafka;

import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeStats;
import dev.baton.groups.AnswerRooms;
import dev.baton.groups.GroupApi;
import dev.baton.kafka.adopted.AdoptedApis;
import dev.baton.kafka.adopted.KafkaSide;
import dev.baton.kafka.fetch.EpochEndApi;
import dev.baton.kafka.fetch.FetchApi;
import dev.baton.kafka.fetch.FetchMessage;
import dev.baton.kafka.fetch.ListOffsetsApi;
import dev.baton.kafka.group.GroupHandler;
import dev.baton.kafka.listener.PortSettings;
import dev.baton.kafka.metadata.ApiVersionsApi;
import dev.baton.kafka.metadata.MetadataApi;
import dev.baton.kafka.metrics.LoopCounters;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.ordering.ProducerTraffic;
import dev.baton.kafka.ordering.UnreadWrites;
import dev.baton.kafka.produce.ProduceApi;
import dev.baton.kafka.produce.ProduceMessage;
import dev.baton.kafka.produce.ProducerIdApi;
import dev.baton.kafka.quota.TokenBuckets;
import dev.baton.kafka.rejoin.FetchPauses;
import dev.baton.kafka.rejoin.Rejoins;
import dev.baton.kafka.roster.ClientLists;
import dev.baton.kafka.roster.Roster;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.shedding.ForcedRefresh;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.shedding.SharedByLoops;
import dev.baton.kafka.shedding.Shedder;
import dev.baton.kafka.socket.Stalls;
import dev.baton.kafka.stranding.Detours;
import dev.baton.kafka.stranding.SentClients;
import dev.baton.kafka.transaction.Enrolments;
import dev.baton.kafka.transaction.MarkersApi;
import dev.baton.kafka.transaction.TransactionApi;
import dev.baton.kafka.transaction.WakeUps;
import dev.baton.kafka.wire.Acceptor;
import dev.baton.kafka.wire.Api;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Clients;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.Throttles;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** All that serves the clients of one client loop, and its table of APIs. It lives on that loop. */
final class ClientServices implements AutoCloseable {
  /**
   * What all client loops use.
   *
   * @param groups belongs to the protocol loop
   * @param answerRooms likewise
   * @param lists likewise
   * @param sessionPartitions how many partitions all fetch sessions hold
   */
  record Shared(
      PortSettings settings,
      Optional<KafkaSide> adopted,
      GroupApi groups,
      AnswerRooms answerRooms,
      SharedByLoops shedding,
      FetchPauses pauses,
      Roster roster,
      ClientLists lists,
      SentClients sent,
      WakeUps wakeUps,
      Stalls stalls,
      TokenBuckets buckets,
      LongSupplier nanos,
      AtomicLong sessionPartitions) {}

  private final Mirror mirror;
  private final Map<ApiKeys, Api> apis = new EnumMap<>(ApiKeys.class);
  private final LoopCounters counters = new LoopCounters();
  private final Clients clients;
  private final MetadataCache metadataCache;
  private final Leaders leaders;
  private final Shared shared;
  private final Shedder shedder;
  private final Detours detours;
  private final Redirects redirects;
  private final ProducerTraffic traffic;
  private final UnreadWrites unreadWrites;
  private final ForcedRefresh refresh;
  private final Rejoins rejoins;
  private final FetchApi fetch;
  private final AccessServices access;

  ClientServices(Mirror mirror, Shared shared, Executor loop) {
    this.shared = shared;
    this.mirror = mirror;
    this.clients = new Clients(mirror, shared.settings().hasAcls(), shared.roster());
    this.metadataCache =
        new MetadataCache(mirror, id -> shared.adopted().flatMap(kafka -> kafka.placeholder(id)));
    this.leaders = new Leaders(mirror);

    this.shedder = new Shedder(mirror, clients, leaders, shared.shedding());
    this.detours = new Detours(mirror, metadataCache, shared.sent());
    this.redirects =
        new Redirects(
            mirror,
            metadataCache,
            leaders,
            detours,
            (id, listener) ->
                shared.adopted().map(kafka -> kafka.broker(id, listener)).orElse(null));
    this.traffic = new ProducerTraffic(mirror, clients, redirects, shared.shedding());
    this.unreadWrites = new UnreadWrites(mirror, clients, traffic);
    this.refresh =
        new ForcedRefresh(
            mirror, clients, metadataCache, leaders, shared.shedding(), shared.lists());
    this.rejoins = new Rejoins(mirror, metadataCache, leaders, shared.pauses());
    this.fetch =
        new FetchApi(
            mirror,
            metadataCache,
            leaders,
            redirects,
            rejoins,
            refresh,
            shared.stalls(),
            shared.sessionPartitions(),
            shared.shedding().loops());
    addMetadataApis();
    addDataApis();
    AdminApis.addTo(apis, mirror, metadataCache, redirects, detours, shared.adopted());
    AdminApis.addUsersAndAcls(apis, mirror);
    addCoordinatorApis();
    shared.adopted().ifPresent(kafka -> new AdoptedApis(mirror, metadataCache, kafka).wrap(apis));
    // This comes last, because it guards the APIs that the table has by now.
    this.access =
        new AccessServices(mirror, apis, clients, counters, metadataCache, shared.settings(), loop);
    shedder.start();
  }

  Acceptor.Handlers handlers() {
    var throttles =
        new Throttles(mirror, shared.buckets(), counters, shared.nanos(), leaders::hasJustLostLead);
    return new Acceptor.Handlers(mirror, apis(), clients, counters, throttles);
  }

  private Map<ApiKeys, Api> apis() {
    return Collections.unmodifiableMap(apis);
  }

  Clients clients() {
    return clients;
  }

  boolean isListenerMissingElsewhere(Client client) {
    return !detours.endpointsFor(client).lacking().isEmpty();
  }

  Scheduler scheduler() {
    return mirror.scheduler();
  }

  UnreadWrites unreadWrites() {
    return unreadWrites;
  }

  void addStats(NodeStats.Builder stats) {
    stats.setConnections(stats.getConnections() + clients.all().size());
    stats.setFetchSpacingMs(Math.max(stats.getFetchSpacingMs(), fetch.spacingMs()));
    shedder.addStats(stats);
  }

  /** Any thread may ask. */
  Optional<String> whyRefusing() {
    return access.whyRefusing();
  }

  @Override
  public void close() {
    access.close();
    shedder.close();
    leaders.close();
  }

  private void addMetadataApis() {
    var versions =
        new ApiVersionsApi(mirror, metadataCache, apis(), shared.shedding().monitors(), refresh);
    var metadata =
        new MetadataApi(
            mirror, metadataCache, leaders, refresh, detours, shared.shedding().monitors());
    apis.put(ApiKeys.API_VERSIONS, Api.of(0, 5, ApiVersionsRequestData.class, versions::serve));
    apis.put(ApiKeys.METADATA, Api.of(0, 13, MetadataRequestData.class, metadata::serve));
    apis.put(
        ApiKeys.DESCRIBE_CLUSTER,
        Api.of(0, 2, DescribeClusterRequestData.class, metadata::describeCluster));
  }

  private void addDataApis() {
    var enrolments = new Enrolments(mirror, shared.groups());
    var produce = new ProduceApi(mirror, metadataCache, redirects, traffic, refresh, enrolments);
    var offsets = new ListOffsetsApi(mirror, metadataCache, redirects);
    apis.put(
        ApiKeys.PRODUCE,
        Api.parsed(3, 13, ProduceMessage.class, ProduceMessage::new, produce::prepare));
    apis.put(
        ApiKeys.FETCH, Api.parsed(4, 18, FetchMessage.class, FetchMessage::new, fetch::prepare));
    apis.put(ApiKeys.LIST_OFFSETS, Api.of(1, 11, ListOffsetsRequestData.class, offsets::serve));
    apis.put(
        ApiKeys.OFFSET_FOR_LEADER_EPOCH,
        Api.of(
            2,
            4,
            OffsetForLeaderEpochRequestData.class,
            new EpochEndApi(mirror, metadataCache)::serve));
  }

  private void addCoordinatorApis() {
    var groups = new GroupHandler(mirror, rejoins, detours, shared.groups(), shared.answerRooms());
    var transactions = new TransactionApi(mirror, groups, detours, shared.wakeUps());
    var ids = new ProducerIdApi(mirror);
    var markers = new MarkersApi(mirror, metadataCache, shared.groups());
    addAll(
        GroupApi.supported(),
        (exchange, request) -> {
          if (request instanceof FindCoordinatorRequestData find) {
            transactions.find(exchange, find);
          } else {
            groups.serve(exchange, request);
          }
        });
    addAll(
        GroupApi.transactionApis(),
        (exchange, request) -> {
          if (request instanceof InitProducerIdRequestData init && init.transactionalId() == null) {
            ids.serve(exchange, init);
          } else {
            transactions.serve(exchange, request);
          }
        });
    apis.put(
        ApiKeys.WRITE_TXN_MARKERS, Api.of(1, 2, WriteTxnMarkersRequestData.class, markers::serve));
  }

  private void addAll(
      Map<ApiKeys, GroupApi.Versions> keys, BiConsumer<Exchange, ApiMessage> serve) {
    keys.forEach((key, v) -> apis.put(key, Api.of(v.min(), v.max(), ApiMessage.class, serve)));
  }
}
