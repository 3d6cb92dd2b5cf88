package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static dev.baton.groups.Connection.TOPIC;
import static dev.baton.groups.Connection.staying;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.groups.Connection.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a classic group owes its members must be in its log. */
final class RosterTest extends RealmFixture {
  private static final List<String> PROTOCOLS = List.of("range", "sticky");

  /** A member that does whatever its test says next, and remembers what it was told. */
  private final class Consumer {
    final String instance;
    final Connection connection = new Connection(realm.one);
    String id = "";
    int generation = -1;
    byte[] metadata = subscription(20);
    CompletableFuture<?> waiting = CompletableFuture.completedFuture(null);

    Consumer(String instance) {
      this.instance = instance;
    }

    JoinGroupRequestData request() {
      var request = joinRequest(id, PROTOCOLS).setGroupInstanceId(instance);
      request.protocols().forEach(protocol -> protocol.setMetadata(metadata));
      return request;
    }

    void join() {
      waiting =
          connection
              .send(request(), 9, JoinGroupResponseData.class)
              .thenAccept(
                  told -> {
                    boolean known =
                        told.errorCode() == 0
                            || told.errorCode() == Errors.MEMBER_ID_REQUIRED.code();
                    id = known ? told.memberId() : "";
                    generation = told.errorCode() == 0 ? told.generationId() : -1;
                  });
    }

    void sync() {
      var sync =
          new SyncGroupRequestData()
              .setGroupId(GROUP)
              .setMemberId(id)
              .setGroupInstanceId(instance)
              .setGenerationId(generation);
      waiting = connection.send(sync, 3, SyncGroupResponseData.class);
    }

    Errors heartbeat(Connection through) {
      var beat =
          new HeartbeatRequestData()
              .setGroupId(GROUP)
              .setMemberId(id)
              .setGroupInstanceId(instance)
              .setGenerationId(generation);
      return Errors.forCode(through.ask(beat, HeartbeatResponseData.class).errorCode());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void afterEveryOperationACoordinatorLoadedFromTheLogAnswersAlike(int seed) {
    var random = new Random(seed);
    var consumers = new ArrayList<>(Stream.of("a", "b", null, null).map(Consumer::new).toList());
    int compared = 0;
    for (int step = 0; step < 150; step++) {
      int index = random.nextInt(consumers.size());
      Consumer one = consumers.get(index);
      switch (one.waiting.isDone() ? random.nextInt(9) : -1) {
        case 0, 1, 2, 3 -> one.join();
        case 4, 5 -> one.sync();
        case 6 -> one.connection.leave(new Member(one.id, one.generation));
        case 7 -> consumers.set(index, new Consumer(one.instance));
        default -> realm.clock.advance(random.nextInt(30_000));
      }
      realm.clock.advance(500);

      var second = copyOfLog();
      String state = describe(client).groupState();
      assertThat(describe(second).groupState().equals("Stable"))
          .as("step %d", step)
          .isEqualTo(state.equals("Stable"));
      for (Consumer consumer : consumers) {
        if (consumer.generation > 0) {
          Errors live = consumer.heartbeat(client);
          boolean restarts = live == Errors.NONE && !state.equals("Stable");
          assertThat(consumer.heartbeat(second))
              .as("step %d", step)
              .isEqualTo(restarts ? Errors.REBALANCE_IN_PROGRESS : live);
          compared++;
        }
      }
      assertThat(
              second
                  .ask(joinRequest("", List.of("sticky")), JoinGroupResponseData.class)
                  .errorCode())
          .isEqualTo(Errors.MEMBER_ID_REQUIRED.code());
    }
    assertThat(compared).isGreaterThan(50);
  }

  @Test
  void aStaticMemberThatWasGivenANewIdInARebalanceIsNotFenced() {
    var old = new Consumer("a");
    old.join();
    client.await(old.waiting);
    var restarted = new Consumer("a");
    old.sync();
    client.await(old.waiting);
    new Consumer("b").join();
    restarted.join();
    client.await(restarted.waiting);

    shard.handOff(realm.two);

    assertThat(restarted.heartbeat(new Connection(realm.two)))
        .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRebalanceAfterTheLastKip848MemberOutlastsAHandoff(boolean expires) {
    Member classic = client.join();
    var joined = client.subscribe("a", TOPIC);
    if (expires) {
      realm.clock.advance(30_000);
      client.heartbeat(classic);
      realm.clock.advance(15_100);
    } else {
      client.beat(staying(joined).setMemberEpoch(-1));
    }
    assertThat(describe(client).groupState()).isEqualTo("PreparingRebalance");

    shard.handOff(realm.two);

    assertThat(describe(new Connection(realm.two)).groupState()).isEqualTo("PreparingRebalance");
  }

  @Test
  void aGroupThatAnEarlierBuildLoggedAsksItsMembersForTheirAssignors() {
    var member = new Consumer("a");
    member.join();
    client.await(member.waiting);
    member.sync();
    client.await(member.waiting);
    shard.current().state().keySet().removeIf(RosterTest::isOfRoster);
    shard.handOff(realm.one);
    var sticky = joinRequest("", List.of("sticky"));

    assertThat(client.ask(sticky, JoinGroupResponseData.class).errorCode())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    assertThat(member.heartbeat(client)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    member.join();
    client.await(member.waiting);

    assertThat(client.ask(sticky, JoinGroupResponseData.class).errorCode())
        .isEqualTo(Errors.MEMBER_ID_REQUIRED.code());
    assertThat(
            client.ask(joinRequest("", List.of("other")), JoinGroupResponseData.class).errorCode())
        .isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL.code());
  }

  @Test
  void aRosterIsVoidOnceAnEarlierBuildHasLoggedItsGroup() {
    var joined = client.await(client.sendJoin(client.newMemberId()));
    var stale = new HashMap<>(shard.current().state());
    stale.keySet().removeIf(key -> !isOfRoster(key));
    assertThat(stale).isNotEmpty();
    Member member = client.sync(joined);
    shard.current().state().putAll(stale);

    shard.handOff(realm.one);

    assertThat(client.heartbeat(member)).isEqualTo(Errors.NONE);
    client.leave(member);
    assertThat(shard.current().state().keySet()).noneMatch(RosterTest::isOfRoster);
  }

  @Test
  void aWideGroupsRosterHoldsItsTopicsOnce() {
    byte[] metadata = subscription(1_000);
    var consumers = IntStream.range(0, 50).mapToObj(it -> new Consumer("m" + it)).toList();
    consumers.forEach(member -> member.metadata = metadata);
    // Room for the first joins, with two protocols each, but not for Kafka's record as well.
    shard.heapLimitBytes = 5L * consumers.size() * metadata.length / 2;
    for (int round = 0; round < 2; round++) {
      consumers.forEach(Consumer::join);
      consumers.forEach(member -> client.await(member.waiting));
      consumers.forEach(Consumer::sync);
      consumers.forEach(member -> client.await(member.waiting));
    }
    var newcomer = new Consumer("newcomer");
    newcomer.metadata = metadata;
    var leaver = consumers.getLast();
    leaver.connection.leave(new Member(leaver.id, leaver.generation));
    consumers.subList(1, 49).forEach(Consumer::join);

    newcomer.join();
    consumers.getFirst().join();

    client.await(newcomer.waiting);
    assertThat(newcomer.generation).isPositive();
    shard.handOff(realm.one);
    realm.clock.advance(100);
    var joins =
        Stream.concat(consumers.stream().limit(49), Stream.of(newcomer))
            .map(
                member ->
                    new Connection(realm.one)
                        .send(member.request(), 9, JoinGroupResponseData.class))
            .toList();
    assertThat(joins.stream().map(client::await).flatMap(told -> told.members().stream()))
        .hasSize(50)
        .allMatch(member -> Arrays.equals(member.metadata(), metadata));
    realm.clock.advance(600_000);
    assertThat(shard.current().state().keySet()).noneMatch(RosterTest::isOfRoster);
  }

  private Connection copyOfLog() {
    var other = new FakeRealm();
    other.topic(TOPIC, 2);
    other.shardOf(GROUP).current().state().putAll(shard.current().state());
    other.shardOf(GROUP).handOff(other.one);
    return new Connection(other.one);
  }

  private static byte[] subscription(int topics) {
    var names = IntStream.range(0, topics).mapToObj(it -> "events.of.tenant." + it).toList();
    return Utils.toArray(ConsumerProtocol.serializeSubscription(new Subscription(names)));
  }

  private static boolean isOfRoster(ByteString key) {
    return key.byteAt(0) < 0 && key.byteAt(1) >= 8;
  }

  private static DescribeGroupsResponseData.DescribedGroup describe(Connection through) {
    return through
        .ask(
            new DescribeGroupsRequestData().setGroups(List.of(GROUP)),
            DescribeGroupsResponseData.class)
        .groups()
        .getFirst();
  }

  private static JoinGroupRequestData joinRequest(String member, List<String> protocols) {
    var request = Connection.joinRequest(member);
    var range = request.protocols().find("range");
    request.protocols().clear();
    protocols.forEach(name -> request.protocols().add(range.duplicate().setName(name)));
    return request;
  }
}
