package dev.baton.adopt.fence;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.apache.kafka.common.internals.Topic.GROUP_METADATA_TOPIC_NAME;

import dev.baton.adopt.fence.GroupMember.Membership;
import dev.baton.adopt.fence.GroupOrders.Listing;
import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaRelay;
import dev.baton.adopt.link.KafkaView;
import dev.baton.core.api.Sender;
import dev.baton.core.api.SourceGroups;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.image.TopicImage;

/** The coordinators of a real Kafka. Call it on the protocol loop. */
final class LinkedGroups implements SourceGroups {
  /** Kafka answers a connection in order, and a join takes seconds, so each has one to itself. */
  private static final int MAX_JOINS = 64;

  private static final int SHARED = -1;
  private static final short SINGLE_FIND_VERSION = 3;

  private record Lane(int number, Node coordinator) {}

  private final KafkaCluster kafka;
  private final KafkaRelay relay;
  private final KafkaLink link;
  private final Executor loop;
  private final Map<Lane, Node> aliases = new HashMap<>();
  private final BitSet busyLanes = new BitSet();

  /** Of the groups that this node has held last. Shards bound their number. */
  private final Map<String, Membership> ids = new HashMap<>();

  private final SortedMap<Integer, String> notes = new TreeMap<>();

  LinkedGroups(KafkaCluster kafka, KafkaRelay relay, Executor loop) {
    this.kafka = kafka;
    this.relay = relay;
    this.loop = loop;
    link = kafka.newLink("groups", GroupMember.REBALANCE_MS + 5_000);
  }

  @Override
  public void describe(String group, Consumer<Standing> done, Consumer<Failure> failed) {
    tell(ask(group, SHARED, GroupMember::describe), done, failed);
  }

  @Override
  public void dateByCommits(String group, Runnable done, Consumer<Failure> failed) {
    tell(ask(group, SHARED, GroupMember::visitByConsumerProtocol), _ -> done.run(), failed);
  }

  @Override
  public void read(String group, Consumer<List<Position>> done, Consumer<Failure> failed) {
    tell(ask(group, SHARED, it -> it.read(false)), done, failed);
  }

  @Override
  public void hold(String group, Consumer<List<Position>> done, Consumer<Failure> failed) {
    if (group.isEmpty()) {
      ids.put(group, Membership.NONE);
    }
    Membership id = ids.get(group);
    tell(
        id == null
            ? join(group)
            : ask(group, SHARED, it -> it.readAs(id))
                .exceptionallyComposeAsync(it -> isOut(it) ? join(group) : failedFuture(it), loop),
        done,
        failed);
  }

  private static boolean isOut(Throwable failure) {
    return switch (Errors.forException(failure)) {
      case UNKNOWN_MEMBER_ID, FENCED_INSTANCE_ID, ILLEGAL_GENERATION, REBALANCE_IN_PROGRESS -> true;
      default -> false;
    };
  }

  private CompletableFuture<List<Position>> join(String group) {
    ids.remove(group);
    return inOwnLane(
        group,
        member ->
            member
                .joinAndSync()
                .thenComposeAsync(
                    id -> {
                      ids.put(group, id);
                      return member.readAs(id);
                    },
                    loop));
  }

  @Override
  public void commit(
      String group, List<Position> offsets, Runnable done, Consumer<Failure> failed) {
    Membership id = ids.get(group);
    if (id == null) {
      failed.accept(new Failure("this node does not hold it on Kafka"));
    } else {
      tell(ask(group, SHARED, it -> it.commitAs(id, offsets)), _ -> done.run(), failed);
    }
  }

  @Override
  public void leave(String group, Runnable done, Consumer<Failure> failed) {
    ids.remove(group);
    if (group.isEmpty()) {
      done.run();
    } else {
      tell(inOwnLane(group, GroupMember::leaveAsConsumer), _ -> done.run(), failed);
    }
  }

  @Override
  public boolean hasDeleted(Topic topic) {
    KafkaView view = kafka.view();
    return view.polled().isPresent() && view.hasDeleted(TopicIds.of(0, topic));
  }

  @Override
  public void note(int shard, String text) {
    notes.compute(shard, (_, _) -> text.isEmpty() ? null : text);
  }

  Optional<String> firstNote() {
    return notes.values().stream().findFirst();
  }

  /** It fails while a broker loads groups, or some are known to have no coordinator. */
  CompletableFuture<Listing> list() {
    KafkaView view = kafka.view();
    TopicImage log = view.image().topics().getTopic(GROUP_METADATA_TOPIC_NAME);
    if (view.liveBrokers().isEmpty()
        || (log != null && log.partitions().values().stream().anyMatch(it -> it.leader < 0))) {
      return failedFuture(new KafkaException("some have no coordinator"));
    }
    CompletableFuture<Listing> all = completedFuture(new Listing(new HashSet<>(), new HashSet<>()));
    for (Node broker : view.liveBrokers()) {
      var answer =
          link.send(
              alias(SHARED, broker), new ListGroupsRequest.Builder(new ListGroupsRequestData()));
      all = all.thenCombine(answer, (names, it) -> with(names, (ListGroupsResponseData) it.data()));
    }
    return all.whenCompleteAsync((_, _) -> {}, loop);
  }

  private static Listing with(Listing listing, ListGroupsResponseData answer) {
    Errors.forCode(answer.errorCode()).maybeThrow();
    for (var group : answer.groups()) {
      listing.all().add(group.groupId());
      if (GroupMember.standingOf(group.groupState(), group.protocolType()) == Standing.HELD) {
        listing.held().add(group.groupId());
      }
    }
    return listing;
  }

  private <T> CompletableFuture<T> inOwnLane(
      String group, Function<GroupMember, CompletableFuture<T>> steps) {
    int lane = busyLanes.nextClearBit(0);
    if (lane >= MAX_JOINS) {
      return failedFuture(new KafkaException("%d other groups are moving".formatted(MAX_JOINS)));
    }
    busyLanes.set(lane);
    return ask(group, lane, steps).whenCompleteAsync((_, _) -> busyLanes.clear(lane), loop);
  }

  private <T> CompletableFuture<T> ask(
      String group, int lane, Function<GroupMember, CompletableFuture<T>> steps) {
    return relay
        .send(new FindCoordinatorRequestData().setKey(group), SINGLE_FIND_VERSION, Sender.SELF)
        .thenComposeAsync(
            response -> {
              var found = (FindCoordinatorResponseData) response;
              Errors.forCode(found.errorCode()).maybeThrow();
              Node node = alias(lane, new Node(found.nodeId(), found.host(), found.port()));
              return steps.apply(new GroupMember(group, request -> link.send(node, request)));
            },
            loop);
  }

  /** A link has one connection for each id. */
  private Node alias(int lane, Node broker) {
    int next = aliases.size();
    return aliases.computeIfAbsent(
        new Lane(lane, broker), _ -> new Node(next, broker.host(), broker.port()));
  }

  /** The callbacks run outside the future, which would swallow what they throw. */
  private <T> void tell(CompletableFuture<T> outcome, Consumer<T> done, Consumer<Failure> failed) {
    var _ =
        outcome.whenComplete(
            (value, failure) ->
                loop.execute(
                    () -> {
                      if (failure == null) {
                        done.accept(value);
                      } else {
                        failed.accept(failureOf(failure));
                      }
                    }));
  }

  private static Failure failureOf(Throwable failure) {
    return GroupMember.hasMembers(failure)
        ? Failure.HAS_MEMBERS
        : new Failure(
            switch (Errors.forException(failure)) {
              case GROUP_AUTHORIZATION_FAILED, TOPIC_AUTHORIZATION_FAILED ->
                  "Baton's user lacks Read on it, or on one of its topics";
              case UNSTABLE_OFFSET_COMMIT -> "a transaction on Kafka has yet to commit its offsets";
              case INVALID_SESSION_TIMEOUT ->
                  "Kafka's group.max.session.timeout.ms is under a minute";
              default -> "" + Errors.maybeUnwrapException(failure).getMessage();
            });
  }
}
