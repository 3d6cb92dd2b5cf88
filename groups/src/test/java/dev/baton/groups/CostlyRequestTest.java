package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static dev.baton.groups.Connection.TOPIC;
import static dev.baton.groups.Connection.joining;
import static dev.baton.groups.Connection.staying;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.proto.GroupTopics;
import dev.baton.groups.request.AnswerRoom;
import dev.baton.groups.shard.ShardLog;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Small requests that could cost a coordinator its heap, its loop or its log. */
final class CostlyRequestTest extends RealmFixture {
  static Stream<String> costlyRegexes() {
    return Stream.of(
        "(t{1000}){1000}",
        "t{1000}(?i){1000}",
        "t{1000}\\Q\\E{1000}",
        "([)]t{1000}){1000}",
        "(\\Q)\\Et{1000}){1000}",
        "[!-[:](t{1000}){1000}[:]",
        "(".repeat(8_000) + ")".repeat(8_000),
        "t?".repeat(16_000),
        "()".repeat(12_000),
        "(t?)*".repeat(1_000),
        "t{0}".repeat(8_000),
        "(?:^){1000}".repeat(16),
        "\\B".repeat(16_000),
        "(?i)\\x{1C80}");
  }

  @ParameterizedTest
  @MethodSource
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void costlyRegexes(String regex) {
    var refusal = client.beat(joining("a").setSubscribedTopicRegex(regex));
    assertThat(refusal.errorCode()).isEqualTo(Errors.INVALID_REGULAR_EXPRESSION.code());
  }

  static Stream<String> affordableRegexes() {
    return Stream.of(
        "(?i)ORD[[:alpha:]]{1,249}",
        "\\p{L}+(-\\d{4})?",
        ".{0,1000}.{0,1000}",
        "(".repeat(100) + TOPIC + ")".repeat(100),
        "t?".repeat(2_000) + TOPIC,
        "(t?)*".repeat(500) + TOPIC,
        "^*".repeat(1_000) + TOPIC,
        IntStream.range(0, 1_000)
                .mapToObj(it -> it + ".tenant.events.of.today|")
                .collect(Collectors.joining())
            + TOPIC);
  }

  @ParameterizedTest
  @MethodSource
  void affordableRegexes(String regex) {
    var joined = client.beat(joining("a").setSubscribedTopicRegex(regex));
    realm.clock.advance(100);
    assertThat(client.beat(staying(joined)).assignment().topicPartitions()).hasSize(1);
  }

  @Test
  void aRegexIsMatchedAgainstManyTopicsOverManyTurns() {
    IntStream.range(0, 50).forEach(it -> realm.topic("t".repeat(200) + it, 1));
    var joined = client.beat(joining("a").setSubscribedTopicRegex(".{0,1000}"));
    assertThat(client.beat(staying(joined)).assignment()).isNull();

    realm.clock.advance(100);

    assertThat(client.beat(staying(joined)).assignment().topicPartitions()).hasSize(51);
  }

  @Test
  void aCostlyRegexThatAnEarlierBuildStoredIsNeverCompiled() {
    String costly = "((t{1000}){1000}){1000}";
    String harmless = "x".repeat(costly.length());
    var joined = client.beat(joining("a").setSubscribedTopicRegex(harmless));
    shard
        .current()
        .state()
        .replaceAll(
            (_, value) ->
                ByteString.copyFrom(
                    value.toString(ISO_8859_1).replace(harmless, costly), ISO_8859_1));
    shard.handOff(realm.one);
    realm.clock.advance(11_000);

    var other = new Connection(realm.one);
    assertThat(other.subscribe("b", TOPIC).errorCode()).isZero();
    realm.clock.advance(100);
    assertThat(other.beat(staying(joined)).errorCode())
        .isEqualTo(Errors.INVALID_REGULAR_EXPRESSION.code());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -5})
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStaticMemberWithNoRebalanceTimeoutIsWaitedForQuietly(int timeoutMs) {
    var join = Connection.joinRequest("").setGroupInstanceId("a").setRebalanceTimeoutMs(timeoutMs);
    var other = new Connection(realm.one);
    var leaver = other.sendJoin(other.newMemberId());
    var joined = client.ask(join, JoinGroupResponseData.class);
    other.leave(new Member(other.await(leaver).memberId(), 1));

    realm.clock.advance(30_000);

    assertThat(
            client
                .ask(join.setMemberId(joined.memberId()), JoinGroupResponseData.class)
                .generationId())
        .isEqualTo(2);
  }

  @Test
  void aGroupThatAnEarlierBuildStoredUnderAnUnwritableIdIsDropped() {
    client.commit(Member.NONE, 1);
    var state = shard.current().state();
    var key = ShardLog.TOPIC_INDEX_PREFIX.concat(ByteString.copyFromUtf8("\ufffd".repeat(11_000)));
    state.put(
        key, GroupTopics.newBuilder().addTopics(orders.getNumber() + 1).build().toByteString());
    shard.handOff(realm.one);

    realm.clock.advance(GroupAdmin.SWEEP_INTERVAL_MS + 1_000);

    assertThat(client.listGroups()).containsExactly(GROUP);
    assertThat(state).doesNotContainKey(key);
  }

  @Test
  void subscribedNamesCountByWhatTheyTakeInMemory() {
    shard.heapLimitBytes = 1 << 20;
    String[] names = IntStream.range(0, 1_000).mapToObj(Integer::toString).toArray(String[]::new);
    String[] others = IntStream.range(0, 20_000).mapToObj(it -> "t" + it).toArray(String[]::new);
    assertThat(client.subscribe("wide", others).errorCode())
        .isEqualTo(Errors.GROUP_MAX_SIZE_REACHED.code());

    long admitted =
        IntStream.range(0, 30)
            .filter(it -> client.subscribe("m" + it, names).errorCode() == 0)
            .count();
    shard.handOff(realm.one);
    realm.clock.advance(100);

    assertThat(admitted).isBetween(2L, 12L);
    assertThat(new Connection(realm.one).subscribe("late", names).errorCode())
        .isEqualTo(Errors.GROUP_MAX_SIZE_REACHED.code());
  }

  @Test
  void soDoAMembersAssignors() {
    shard.heapLimitBytes = 1 << 20;
    var join = Connection.joinRequest(client.newMemberId());
    IntStream.range(0, 8_000)
        .forEach(it -> join.protocols().add(new JoinGroupRequestProtocol().setName("p" + it)));
    client.sync(client.ask(join, JoinGroupResponseData.class));
    var newcomer = Connection.joinRequest("");

    assertThat(client.ask(newcomer, JoinGroupResponseData.class).errorCode())
        .isEqualTo(Errors.GROUP_MAX_SIZE_REACHED.code());
    shard.handOff(realm.one);
    realm.clock.advance(100);
    assertThat(new Connection(realm.one).ask(newcomer, JoinGroupResponseData.class).errorCode())
        .isEqualTo(Errors.GROUP_MAX_SIZE_REACHED.code());
  }

  @Test
  void soDoAssignedPartitions() {
    shard.heapLimitBytes = 1 << 20;
    realm.topic(TOPIC, 10_000);
    assertThat(client.subscribe("a", TOPIC).errorCode()).isZero();
    assertThat(client.subscribe("b", TOPIC).errorCode())
        .isEqualTo(Errors.GROUP_MAX_SIZE_REACHED.code());
  }

  @Test
  void soDoTheIdsThatNobodyJoinsWith() {
    String group = "g".repeat(30_000);
    realm.shardOf(group).heapLimitBytes = 1 << 20;
    var join = Connection.joinRequest("").setGroupId(group);
    long admitted =
        Stream.generate(() -> client.ask(join, JoinGroupResponseData.class).errorCode())
            .limit(100)
            .filter(code -> code == Errors.MEMBER_ID_REQUIRED.code())
            .count();
    assertThat(admitted).isBetween(5L, 20L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOffsetFetchStopsReadingOnceItsAnswerIsTooLarge(boolean forwarded) {
    var commit = Connection.commitRequest(Member.NONE, 0, 1);
    commit.topics().getFirst().partitions().getFirst().setCommittedMetadata("m".repeat(4_000));
    client.await(client.sendCommit(commit));
    var topic =
        new OffsetFetchRequestData.OffsetFetchRequestTopics()
            .setName(TOPIC)
            .setPartitionIndexes(Collections.nCopies(10_000, 0));
    var group =
        new OffsetFetchRequestData.OffsetFetchRequestGroup()
            .setGroupId(GROUP)
            .setTopics(List.of(topic));
    var asker = new Connection(forwarded ? realm.two : realm.one);
    asker.room = new AnswerRoom(1 << 20, 1 << 20);

    var answer =
        asker.await(
            asker.send(
                new OffsetFetchRequestData().setGroups(List.of(group)),
                9,
                OffsetFetchResponseData.class));

    assertThat(answer.groups().getFirst().errorCode()).isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
    assertThat(asker.room.isExceeded()).isTrue();
    assertThat(realm.one.dataCalls).isLessThan(1_000);
  }

  @Test
  void aLargeDescriptionIsBuiltOnlyWhereThereIsRoomForIt() {
    var join = Connection.joinRequest(client.newMemberId());
    join.protocols().iterator().next().setMetadata(new byte[100_000]);
    client.sync(client.ask(join, JoinGroupResponseData.class));
    var describe = new DescribeGroupsRequestData().setGroups(List.of(GROUP, "other"));
    var asker = new Connection(realm.two);

    asker.room = new AnswerRoom(32 << 10, 32 << 10);
    assertThat(asker.ask(describe, DescribeGroupsResponseData.class).groups())
        .allMatch(it -> it.members().isEmpty());
    assertThat(asker.room.isExceeded()).isTrue();

    asker.room = new AnswerRoom(1 << 20, 200_000);
    assertThat(asker.ask(describe, DescribeGroupsResponseData.class).groups())
        .hasSize(2)
        .anyMatch(it -> it.members().size() == 1);
    assertThat(asker.room.isExceeded()).isFalse();
  }
}
