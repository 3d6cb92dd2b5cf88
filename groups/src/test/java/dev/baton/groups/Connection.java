package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Sender;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.AnswerRoom;
import dev.baton.groups.request.Asker;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.request.Moment;
import dev.baton.groups.routing.GroupClient;
import dev.baton.groups.routing.GroupClient.Kind;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/** A client's connection to a node. Requests and responses pass through Kafka's encoding. */
final class Connection {
  static final String GROUP = "billing";
  static final String TOPIC = "orders";

  private static final short NAMED_TOPICS_VERSION = 9;

  /** A group's member, or with {@link #NONE} a client that assigns its own partitions. */
  record Member(String id, int generation) {
    static final Member NONE = new Member("", -1);
  }

  long sparedMs;
  boolean mayBeForced;
  boolean admin;
  boolean seeksByCommit;
  boolean rejoinsToFollow;
  String assignor = "range";
  String clientId = "app";

  /** What it gives itself as its group's leader. */
  List<TopicPartition> assigned = List.of();

  Set<Integer> newBrokers = Set.of();
  AnswerRoom room = new AnswerRoom(64 << 20, 64 << 20);

  /** Whether its node can see that the client has given the connection up. */
  boolean hungUp;

  /** The client has closed it, but only a probe shows that, after a second. */
  boolean closeIsHeldBack;

  private final class End implements Sender {
    private boolean beingProbed;

    @Override
    public boolean isWaiting() {
      return !hungUp;
    }

    @Override
    public void probe() {
      beingProbed = closeIsHeldBack;
      clock.after(
          1_000,
          () -> {
            beingProbed = false;
            hungUp |= closeIsHeldBack;
          });
    }

    @Override
    public boolean isBeingProbed() {
      return beingProbed;
    }
  }

  final FakeNode node;
  private final FakeClock clock;
  private final GroupClient client;

  Connection(FakeNode node) {
    this(node, Kind.AWAITS_ANSWERS, 1);
  }

  static Connection ofJava(FakeNode node) {
    return new Connection(node, Kind.JAVA, 1);
  }

  static Connection ofLibrdkafka(FakeNode node) {
    return new Connection(node, Kind.PIPELINES, 1);
  }

  static Connection ofKafkajs(FakeNode node) {
    var connection = new Connection(node);
    connection.seeksByCommit = true;
    return connection;
  }

  static Connection resuming(FakeNode node) {
    return new Connection(node, Kind.RESUMES, 1);
  }

  static Connection ofSarama(FakeNode node) {
    return new Connection(node, Kind.KEEPS_ORDER, 1);
  }

  /** One that opens in the same millisecond as the last. */
  static Connection atOnce(FakeNode node) {
    return new Connection(node, Kind.AWAITS_ANSWERS, 0);
  }

  private Connection(FakeNode node, Kind kind, long afterMs) {
    this.node = node;
    clock = (FakeClock) node.scheduler();
    clock.advance(afterMs);
    long number = ++node.accepted;
    client =
        new GroupClient(
            ((long) node.self().getId() << 32) + (number << 16),
            "127.0.0.1",
            "",
            kind,
            new Moment(clock.nowMs(), number),
            clock.wallClockMs());
  }

  <R extends ApiMessage> CompletableFuture<R> send(ApiMessage request, int version, Class<R> type) {
    var call = new ClientCall(Origin.getDefaultInstance(), (short) version, request);
    ApiMessage parsed = ClientCall.parse(call.key(), call.version(), call.encode(request)).data();
    var future = new CompletableFuture<R>();
    node.api.handle(
        client,
        new Asker(
            new End(),
            sparedMs,
            room,
            newBrokers,
            mayBeForced,
            admin,
            seeksByCommit,
            rejoinsToFollow),
        new RequestHeader(call.key(), call.version(), clientId, 0),
        parsed,
        response -> {
          R decoded = type.cast(call.decodeResponse(call.encode(response)));
          assertThat(future.complete(decoded)).as("answered once").isTrue();
        });
    return future;
  }

  boolean mustReconnect() {
    return client.mustReconnect();
  }

  <R extends ApiMessage> R ask(ApiMessage request, Class<R> type) {
    return await(send(request, request.highestSupportedVersion(), type));
  }

  <T> T await(CompletableFuture<T> future) {
    for (int ms = 0; ms < 5_000 && !future.isDone(); ms++) {
      clock.advance(1);
    }
    assertThat(future).isDone();
    return future.join();
  }

  static JoinGroupRequestData joinRequest(String member) {
    var request =
        new JoinGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(member)
            .setProtocolType("consumer")
            .setSessionTimeoutMs(45_000)
            .setRebalanceTimeoutMs(60_000);
    var subscription = new ConsumerPartitionAssignor.Subscription(List.of(TOPIC));
    request
        .protocols()
        .add(
            new JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(subscription))));
    return request;
  }

  String newMemberId() {
    var response = ask(joinRequest(""), JoinGroupResponseData.class);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.MEMBER_ID_REQUIRED);
    return response.memberId();
  }

  CompletableFuture<JoinGroupResponseData> sendJoin(String member) {
    return send(withAssignor(joinRequest(member)), 9, JoinGroupResponseData.class);
  }

  private JoinGroupRequestData withAssignor(JoinGroupRequestData join) {
    var protocol = join.protocols().iterator().next().duplicate().setName(assignor);
    join.protocols().clear();
    join.protocols().add(protocol);
    return join;
  }

  /** Joins the classic group as its only member. */
  Member join() {
    return sync(await(sendJoin(newMemberId())));
  }

  Member sync(JoinGroupResponseData joined) {
    var sync =
        new SyncGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(joined.memberId())
            .setGenerationId(joined.generationId());
    if (!assigned.isEmpty()) {
      var assignment = ConsumerProtocol.serializeAssignment(new Assignment(assigned));
      sync.assignments()
          .add(
              new SyncGroupRequestData.SyncGroupRequestAssignment()
                  .setMemberId(joined.memberId())
                  .setAssignment(Utils.toArray(assignment)));
    }
    assertThat(await(send(sync, 3, SyncGroupResponseData.class)).errorCode()).isZero();
    return new Member(joined.memberId(), joined.generationId());
  }

  CompletableFuture<Errors> sendHeartbeat(Member member) {
    var request =
        new HeartbeatRequestData()
            .setGroupId(GROUP)
            .setMemberId(member.id())
            .setGenerationId(member.generation());
    return send(request, 4, HeartbeatResponseData.class)
        .thenApply(response -> Errors.forCode(response.errorCode()));
  }

  Errors heartbeat(Member member) {
    return await(sendHeartbeat(member));
  }

  void leave(Member member) {
    var identity = new LeaveGroupRequestData.MemberIdentity().setMemberId(member.id());
    ask(
        new LeaveGroupRequestData().setGroupId(GROUP).setMembers(List.of(identity)),
        LeaveGroupResponseData.class);
  }

  /** Of a KIP-848 member that joins, and has yet to say what it subscribes to. */
  static ConsumerGroupHeartbeatRequestData joining(String member) {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(GROUP)
        .setMemberId(member)
        .setRebalanceTimeoutMs(60_000)
        .setTopicPartitions(List.of());
  }

  static ConsumerGroupHeartbeatRequestData staying(ConsumerGroupHeartbeatResponseData last) {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(GROUP)
        .setMemberId(last.memberId())
        .setMemberEpoch(last.memberEpoch());
  }

  ConsumerGroupHeartbeatResponseData beat(ConsumerGroupHeartbeatRequestData request) {
    return ask(request, ConsumerGroupHeartbeatResponseData.class);
  }

  /** Joins by KIP-848. */
  ConsumerGroupHeartbeatResponseData subscribe(String member, String... topics) {
    return beat(joining(member).setSubscribedTopicNames(List.of(topics)));
  }

  static OffsetCommitRequestData commitRequest(Member member, int partition, long offset) {
    var offsets =
        List.of(
            new OffsetCommitRequestPartition()
                .setPartitionIndex(partition)
                .setCommittedOffset(offset));
    return new OffsetCommitRequestData()
        .setGroupId(GROUP)
        .setMemberId(member.id())
        .setGenerationIdOrMemberEpoch(member.generation())
        .setTopics(List.of(new OffsetCommitRequestTopic().setName(TOPIC).setPartitions(offsets)));
  }

  CompletableFuture<Errors> sendCommit(OffsetCommitRequestData request) {
    return send(request, NAMED_TOPICS_VERSION, OffsetCommitResponseData.class)
        .thenApply(done -> Errors.forCode(done.topics().get(0).partitions().get(0).errorCode()));
  }

  CompletableFuture<Errors> sendCommit(Member member, long offset) {
    return sendCommit(commitRequest(member, 0, offset));
  }

  Errors commit(Member member, long offset) {
    return await(sendCommit(member, offset));
  }

  /** Commits as clients do that stay with their node, and so tries again once. */
  Errors commitPatiently(Member member, long offset) {
    Errors error = commit(member, offset);
    return error.exception() instanceof RetriableException ? commit(member, offset) : error;
  }

  CompletableFuture<OffsetFetchResponseGroup> sendFetch(int partition) {
    var topic =
        new OffsetFetchRequestTopics().setName(TOPIC).setPartitionIndexes(List.of(partition));
    var group = new OffsetFetchRequestGroup().setGroupId(GROUP).setTopics(List.of(topic));
    return send(
            new OffsetFetchRequestData().setGroups(List.of(group)),
            NAMED_TOPICS_VERSION,
            OffsetFetchResponseData.class)
        .thenApply(response -> response.groups().get(0));
  }

  long committed(int partition) {
    var group = await(sendFetch(partition));
    assertThat(Errors.forCode(group.errorCode())).isEqualTo(Errors.NONE);
    var result = group.topics().get(0).partitions().get(0);
    assertThat(result.errorCode()).isZero();
    return result.committedOffset();
  }

  long committed() {
    return committed(0);
  }

  Errors deleteGroup() {
    var request = new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP));
    return Errors.forCode(
        ask(request, DeleteGroupsResponseData.class).results().find(GROUP).errorCode());
  }

  List<String> listGroups() {
    var response = ask(new ListGroupsRequestData(), ListGroupsResponseData.class);
    assertThat(response.errorCode()).isZero();
    return response.groups().stream().map(ListedGroup::groupId).toList();
  }
}
