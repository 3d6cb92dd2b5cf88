package dev.baton.groups;

import dev.baton.core.api.Broker;
import dev.baton.core.api.RealmView;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Transaction;
import dev.baton.groups.request.AnswerRoom;
import dev.baton.groups.request.Asker;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.request.TransactionCalls;
import dev.baton.groups.routing.CoordinatorLocator;
import dev.baton.groups.routing.GroupClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Kafka's group and transaction requests, on whichever node a client reached. Every node takes
 * every request, and sends it to the coordinator of the group's or transactional id's shard.
 */
public final class GroupApi {
  public record Versions(short min, short max) {}

  private interface Merge<R> {
    void add(R whole, PartitionId shard, ApiMessage part);
  }

  private interface Listing<R> {
    /** A part that another node lists counts here only if it has failed. */
    void add(R whole, ApiMessage part, boolean isListed);
  }

  private record Sender(GroupClient client, Asker asker, RequestHeader header) {}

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

  private static final Map<ApiKeys, Versions> TRANSACTION_APIS =
      Collections.unmodifiableMap(
          new EnumMap<>(
              Map.ofEntries(
                  versions(ApiKeys.INIT_PRODUCER_ID, 0, 5),
                  versions(ApiKeys.ADD_PARTITIONS_TO_TXN, 0, 3),
                  versions(ApiKeys.ADD_OFFSETS_TO_TXN, 0, 4),
                  versions(ApiKeys.END_TXN, 0, 5),
                  versions(ApiKeys.TXN_OFFSET_COMMIT, 0, 5),
                  versions(ApiKeys.DESCRIBE_TRANSACTIONS, 0, 0),
                  versions(ApiKeys.LIST_TRANSACTIONS, 0, 2))));

  private final Broker broker;
  private final CoordinatorLocator locator;

  public GroupApi(Broker broker) {
    this.broker = broker;
    this.locator = new CoordinatorLocator(broker);
  }

  public static Map<ApiKeys, Versions> supported() {
    return SUPPORTED;
  }

  /** What a transaction's coordinator takes. InitProducerId must have a transactional id. */
  public static Map<ApiKeys, Versions> transactionApis() {
    return TRANSACTION_APIS;
  }

  /** Whether another node coordinates the group, and is ready for its members. */
  public static boolean isServedElsewhere(RealmView realm, String group) {
    return CoordinatorLocator.routeElsewhere(realm, PartitionId.shardOf(group)) != null;
  }

  /** Takes a request of a {@link #supported} key and version. A connection's come in order. */
  public void handle(
      GroupClient client,
      Asker asker,
      RequestHeader header,
      ApiMessage request,
      Consumer<ApiMessage> done) {
    if (request instanceof FindCoordinatorRequestData find) {
      done.accept(locator.find(find, header.apiVersion()));
      return;
    }
    String key = ClientCall.soleKey(request, header.apiVersion());
    if (key == null) {
      split(new Sender(client, asker, header), request, done);
    } else {
      client.queue(PartitionId.shardOf(key), broker, locator).send(header, request, asker, done);
    }
  }

  /**
   * Enrols partitions in the transaction of a producer's epoch, as KIP-890's second version has
   * brokers do. No write to them may be acknowledged before this gives {@code NONE}. Any other code
   * is a fact too, except {@code COORDINATOR_NOT_AVAILABLE}.
   */
  public void enrol(
      String transactionalId,
      long producerId,
      short epoch,
      List<PartitionId> partitions,
      Consumer<Errors> done) {
    TransactionCalls.enrol(
        broker,
        TransactionCalls.name(transactionalId, producerId, epoch),
        partitions,
        /* opens= */ true,
        answer -> done.accept(answer.error()));
  }

  /** See {@link TransactionCalls#enrolRecreated}. The codes are those of {@link #enrol}. */
  public void enrolRecreated(
      String transactionalId,
      long producerId,
      short epoch,
      PartitionId partition,
      Consumer<Errors> done) {
    TransactionCalls.enrolRecreated(
        broker, TransactionCalls.name(transactionalId, producerId, epoch), partition, done);
  }

  /** Aborts an open transaction for an operator, as its timeout would. */
  public void abort(Transaction open, Consumer<Errors> done) {
    TransactionCalls.abort(broker, open, answer -> done.accept(answer.error()));
  }

  private void split(Sender sender, ApiMessage request, Consumer<ApiMessage> done) {
    switch (request) {
      case OffsetFetchRequestData fetch ->
          scatter(
              sender,
              byShard(
                  fetch.groups(),
                  OffsetFetchRequestGroup::groupId,
                  own ->
                      new OffsetFetchRequestData()
                          .setGroups(own)
                          .setRequireStable(fetch.requireStable())),
              new OffsetFetchResponseData(),
              (all, _, part) -> all.groups().addAll(((OffsetFetchResponseData) part).groups()),
              done);
      case DescribeGroupsRequestData describe ->
          scatter(
              sender,
              byShard(
                  describe.groups(),
                  id -> id,
                  own -> new DescribeGroupsRequestData().setGroups(own)),
              new DescribeGroupsResponseData(),
              (all, _, part) -> all.groups().addAll(((DescribeGroupsResponseData) part).groups()),
              done);
      case ConsumerGroupDescribeRequestData describe ->
          scatter(
              sender,
              byShard(
                  describe.groupIds(),
                  id -> id,
                  own -> new ConsumerGroupDescribeRequestData().setGroupIds(own)),
              new ConsumerGroupDescribeResponseData(),
              (all, _, part) ->
                  all.groups().addAll(((ConsumerGroupDescribeResponseData) part).groups()),
              done);
      case DeleteGroupsRequestData delete ->
          scatter(
              sender,
              byShard(
                  delete.groupsNames(),
                  id -> id,
                  own -> new DeleteGroupsRequestData().setGroupsNames(own)),
              new DeleteGroupsResponseData(),
              (all, _, part) ->
                  ((DeleteGroupsResponseData) part)
                      .results()
                      .forEach(result -> all.results().add(result.duplicate())),
              done);
      case DescribeTransactionsRequestData describe ->
          scatter(
              sender,
              byShard(
                  describe.transactionalIds(),
                  id -> id,
                  own -> new DescribeTransactionsRequestData().setTransactionalIds(own)),
              new DescribeTransactionsResponseData(),
              (all, _, part) ->
                  all.transactionStates()
                      .addAll(((DescribeTransactionsResponseData) part).transactionStates()),
              done);
      case ListGroupsRequestData _ ->
          list(sender, request, new ListGroupsResponseData(), GroupApi::addGroups, done);
      case ListTransactionsRequestData _ ->
          list(
              sender, request, new ListTransactionsResponseData(), GroupApi::addTransactions, done);
      default ->
          throw new IllegalArgumentException("Not a group request: " + sender.header().apiKey());
    }
  }

  private static void addGroups(ListGroupsResponseData all, ApiMessage response, boolean isListed) {
    var part = (ListGroupsResponseData) response;
    if (isListed) {
      all.groups().addAll(part.groups());
    }
    if (part.errorCode() != Errors.NONE.code()) {
      all.setErrorCode(part.errorCode());
    }
  }

  private static void addTransactions(
      ListTransactionsResponseData all, ApiMessage response, boolean isListed) {
    var part = (ListTransactionsResponseData) response;
    if (isListed) {
      all.transactionStates().addAll(part.transactionStates());
    }
    if (part.errorCode() == Errors.NONE.code()) {
      all.setUnknownStateFilters(part.unknownStateFilters());
    } else {
      all.setErrorCode(part.errorCode());
    }
  }

  private <R extends ApiMessage> void list(
      Sender sender,
      ApiMessage request,
      R response,
      Listing<R> listing,
      Consumer<ApiMessage> done) {
    var parts = new TreeMap<PartitionId, ApiMessage>();
    var sure = new HashSet<PartitionId>();
    Set<Integer> newBrokers = sender.asker().newBrokers();
    long overlapMs = CoordinatorLocator.overlapMs(sender.client(), request);
    for (PartitionId shard : locator.shardsToAsk(newBrokers, overlapMs)) {
      parts.put(shard, request);
      if (locator.lists(shard, newBrokers, overlapMs)) {
        sure.add(shard);
      }
    }
    scatter(
        sender,
        parts,
        response,
        (all, shard, part) ->
            listing.add(
                all, part, sure.contains(shard) || locator.lists(shard, newBrokers, overlapMs)),
        done);
  }

  private <R extends ApiMessage> void scatter(
      Sender sender,
      Map<PartitionId, ApiMessage> parts,
      R response,
      Merge<R> merge,
      Consumer<ApiMessage> done) {
    AnswerRoom room = sender.asker().room();
    room.divideAmong(parts.size());
    var left = new ArrayDeque<>(parts.entrySet());
    var gather = new Gather();
    for (int lanes = room.isFilledInTurn() ? 1 : parts.size(); lanes > 0; lanes--) {
      askNext(
          sender,
          left,
          (shard, part) -> merge.add(response, shard, part),
          gather.<Boolean>part(_ -> {}));
    }
    gather.then(() -> done.accept(response));
  }

  private void askNext(
      Sender sender,
      Queue<Map.Entry<PartitionId, ApiMessage>> left,
      BiConsumer<PartitionId, ApiMessage> merge,
      Consumer<Boolean> done) {
    var next = left.poll();
    if (next == null) {
      done.accept(true);
      return;
    }
    AnswerRoom room = sender.asker().room();
    sender
        .client()
        .queue(next.getKey(), broker, locator)
        .send(
            sender.header(),
            next.getValue(),
            sender.asker(),
            part -> {
              if (room.isFilledInTurn()) {
                room.use(part.size(new ObjectSerializationCache(), sender.header().apiVersion()));
              }
              merge.accept(next.getKey(), part);
              askNext(sender, left, merge, done);
            });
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

  private static Map.Entry<ApiKeys, Versions> versions(ApiKeys key, int min, int max) {
    return Map.entry(key, new Versions((short) min, (short) max));
  }
}
