package dev.baton.groups;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.routing.Directory;
import dev.baton.groups.routing.Lanes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Kafka's group requests, on whichever node a client reached. Every node takes every request, and
 * sends it to the coordinator of the group's shard.
 */
public final class GroupApi {
  public record Versions(short min, short max) {}

  /**
   * A client's connection.
   *
   * @param host its IP address
   * @param user whom it has logged in as, or empty
   * @param connectionId random, and unique in the realm
   * @param connectedAtMs by the wall clock
   * @param spared whether its heartbeats are forwarded for a while, as the caller has a better way
   *     to shed it
   */
  public record Client(
      String host,
      String user,
      long connectionId,
      long connectedAtMs,
      boolean isJava,
      boolean spared) {
    public Client(String host, long connectionId, long connectedAtMs) {
      this(host, "", connectionId, connectedAtMs, false, false);
    }
  }

  /** Spelled out, so that a newer Kafka library cannot advertise what nobody has looked at. */
  private static final Map<ApiKeys, Versions> SUPPORTED =
      Collections.unmodifiableMap(
          new EnumMap<>(
              Map.ofEntries(
                  versions(ApiKeys.FIND_COORDINATOR, 0, 6),
                  versions(ApiKeys.JOIN_GROUP, 0, 9),
                  versions(ApiKeys.SYNC_GROUP, 0, 5),
                  versions(ApiKeys.HEARTBEAT, 0, 4),
                  versions(ApiKeys.LEAVE_GROUP, 0, 5),
                  versions(ApiKeys.CONSUMER_GROUP_HEARTBEAT, 0, 1),
                  versions(ApiKeys.CONSUMER_GROUP_DESCRIBE, 0, 1),
                  versions(ApiKeys.OFFSET_COMMIT, 2, 10),
                  versions(ApiKeys.OFFSET_FETCH, 1, 10),
                  versions(ApiKeys.OFFSET_DELETE, 0, 0),
                  versions(ApiKeys.DESCRIBE_GROUPS, 0, 6),
                  versions(ApiKeys.LIST_GROUPS, 0, 5),
                  versions(ApiKeys.DELETE_GROUPS, 0, 3))));

  private final Broker broker;
  private final Directory directory;
  private final Lanes lanes;

  public GroupApi(Broker broker) {
    this.broker = broker;
    this.directory = new Directory(broker);
    this.lanes = new Lanes(broker, directory);
  }

  public static Map<ApiKeys, Versions> supported() {
    return SUPPORTED;
  }

  /** Whether another node coordinates the group, and is ready for its members. */
  public boolean isServedElsewhere(String group) {
    return directory.routeElsewhere(PartitionId.shardOf(group)) != null;
  }

  /** Takes a request of a {@link #supported} key and version. A connection's come in order. */
  public void handle(
      Client client, RequestHeader header, ApiMessage request, Consumer<ApiMessage> done) {
    short version = header.apiVersion();
    var call = new ClientCall(origin(client, header), version, request);
    switch (request) {
      case FindCoordinatorRequestData find -> done.accept(directory.find(find, version));
      case JoinGroupRequestData join -> send(join.groupId(), call, done);
      case SyncGroupRequestData sync -> send(sync.groupId(), call, done);
      case HeartbeatRequestData beat ->
          lanes.send(PartitionId.shardOf(beat.groupId()), call, client.spared(), done);
      case LeaveGroupRequestData leave -> send(leave.groupId(), call, done);
      case ConsumerGroupHeartbeatRequestData beat -> send(beat.groupId(), call, done);
      case OffsetCommitRequestData commit -> send(commit.groupId(), call, done);
      case OffsetDeleteRequestData delete -> send(delete.groupId(), call, done);
      case OffsetFetchRequestData fetch when version < OffsetFetchRequest.BATCH_MIN_VERSION ->
          send(fetch.groupId(), call, done);
      case OffsetFetchRequestData fetch ->
          scatter(
              call,
              byShard(
                  fetch.groups(),
                  OffsetFetchRequestGroup::groupId,
                  own -> new OffsetFetchRequestData().setGroups(own)),
              new OffsetFetchResponseData(),
              (all, part) -> all.groups().addAll(((OffsetFetchResponseData) part).groups()),
              done);
      case DescribeGroupsRequestData describe ->
          scatter(
              call,
              byShard(
                  describe.groups(),
                  id -> id,
                  own -> new DescribeGroupsRequestData().setGroups(own)),
              new DescribeGroupsResponseData(),
              (all, part) -> all.groups().addAll(((DescribeGroupsResponseData) part).groups()),
              done);
      case ConsumerGroupDescribeRequestData describe ->
          scatter(
              call,
              byShard(
                  describe.groupIds(),
                  id -> id,
                  own -> new ConsumerGroupDescribeRequestData().setGroupIds(own)),
              new ConsumerGroupDescribeResponseData(),
              (all, part) ->
                  all.groups().addAll(((ConsumerGroupDescribeResponseData) part).groups()),
              done);
      case DeleteGroupsRequestData delete ->
          scatter(
              call,
              byShard(
                  delete.groupsNames(),
                  id -> id,
                  own -> new DeleteGroupsRequestData().setGroupsNames(own)),
              new DeleteGroupsResponseData(),
              (all, part) ->
                  ((DeleteGroupsResponseData) part)
                      .results()
                      .forEach(result -> all.results().add(result.duplicate())),
              done);
      case ListGroupsRequestData list -> list(call, list, done);
      default -> throw new IllegalArgumentException("Not a group request: " + header.apiKey());
    }
  }

  private void send(String group, ClientCall call, Consumer<ApiMessage> done) {
    lanes.send(PartitionId.shardOf(group), call, /* spared= */ false, done);
  }

  private void list(ClientCall call, ListGroupsRequestData request, Consumer<ApiMessage> done) {
    var parts = new TreeMap<PartitionId, ApiMessage>();
    directory.shardsToList().forEach(shard -> parts.put(shard, request));
    scatter(
        call,
        parts,
        new ListGroupsResponseData(),
        (all, response) -> {
          var part = (ListGroupsResponseData) response;
          all.groups().addAll(part.groups());
          if (part.errorCode() != Errors.NONE.code()) {
            all.setErrorCode(part.errorCode());
          }
        },
        done);
  }

  private <R extends ApiMessage> void scatter(
      ClientCall call,
      Map<PartitionId, ApiMessage> parts,
      R response,
      BiConsumer<R, ApiMessage> merge,
      Consumer<ApiMessage> done) {
    var gather = new Gather();
    parts.forEach(
        (shard, request) ->
            lanes.send(
                shard,
                call.with(request),
                /* spared= */ false,
                gather.part(part -> merge.accept(response, part))));
    gather.then(() -> done.accept(response));
  }

  /** Makes one request for each shard, from the distinct items that belong to it. */
  private static <T> Map<PartitionId, ApiMessage> byShard(
      List<T> items, Function<T, String> group, Function<List<T>, ApiMessage> request) {
    var shards = new TreeMap<PartitionId, List<T>>();
    for (T item : new LinkedHashSet<>(items)) {
      shards
          .computeIfAbsent(PartitionId.shardOf(group.apply(item)), _ -> new ArrayList<>())
          .add(item);
    }
    var requests = new TreeMap<PartitionId, ApiMessage>();
    shards.forEach((shard, own) -> requests.put(shard, request.apply(own)));
    return requests;
  }

  private Origin origin(Client client, RequestHeader header) {
    return Origin.newBuilder()
        .setNode(broker.self().getId())
        .setConnection(client.connectionId())
        .setConnectedAtMs(client.connectedAtMs())
        .setReceivedAtMs(broker.scheduler().nowMs())
        .setClientId(Objects.requireNonNullElse(header.clientId(), ""))
        .setClientHost(client.host())
        .setUser(client.user())
        .setJava(client.isJava())
        .build();
  }

  private static Map.Entry<ApiKeys, Versions> versions(ApiKeys key, int min, int max) {
    return Map.entry(key, new Versions((short) min, (short) max));
  }
}
