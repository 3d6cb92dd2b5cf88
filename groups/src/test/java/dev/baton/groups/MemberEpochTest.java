package dev.baton.groups;

import static dev.baton.groups.Connection.TOPIC;
import static dev.baton.groups.Connection.joining;
import static dev.baton.groups.Connection.staying;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.offsets.Committer;
import dev.baton.groups.offsets.OffsetWriter;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** KIP-848 members, whose requests and answers cross changes of their epochs. */
final class MemberEpochTest extends RealmFixture {
  @Test
  void aFetchOfOffsetsWithAnEpochButNoMemberIsFromAnUnknownMember() {
    client.subscribe("a", TOPIC);
    var asked = new OffsetFetchRequestGroup().setGroupId(Connection.GROUP).setMemberEpoch(1);

    var answer =
        client.ask(
            new OffsetFetchRequestData().setGroups(List.of(asked)), OffsetFetchResponseData.class);

    assertThat(Errors.forCode(answer.groups().getFirst().errorCode()))
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatedCommitDoesNotRewindThoughTheEpochHasRisen(boolean takesNewEpoch) {
    realm.topic("other", 1);
    var joined = client.subscribe("a", TOPIC);
    var before = new Member("a", joined.memberEpoch());
    client.commit(before, 100);
    shard.elect(realm.two);
    var next = Connection.ofLibrdkafka(realm.two);
    assertThat(next.commit(before, 400)).isEqualTo(Errors.NONE);
    next.subscribe("b", "other");
    var after = new Member("a", next.beat(staying(joined)).memberEpoch());
    assertThat(after.generation()).isGreaterThan(before.generation());
    assertThat(next.commit(takesNewEpoch ? before : after, 500)).isEqualTo(Errors.NONE);

    assertThat(next.commit(takesNewEpoch ? after : before, 200)).isEqualTo(OffsetWriter.REFUSED);
    assertThat(next.committed()).isEqualTo(500);

    realm.clock.advance(Committer.GUARD_MS);
    assertThat(next.commit(after, 300)).isEqualTo(Errors.NONE);
    assertThat(next.commit(before, 200)).isEqualTo(OffsetWriter.REFUSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAbandonedHeartbeatDoesNotTakeTheAssignment(boolean memberWasHeard) {
    var first = client.subscribe("a", TOPIC);
    var waiting = client.subscribe("b", TOPIC);
    assertThat(count(waiting)).isZero();
    shard.handOff(realm.two);
    var a = new Connection(realm.two);
    var b = new Connection(realm.two);
    if (memberWasHeard) {
      b.beat(staying(waiting));
    }
    a.beat(staying(first).setTopicPartitions(owned(a.beat(staying(first)))));

    sendLate(staying(waiting));

    assertThat(
            Stream.generate(() -> b.beat(staying(waiting)))
                .limit(2)
                .mapToInt(MemberEpochTest::count)
                .max())
        .hasValue(1);
  }

  @Test
  void aMemberThatKeepsItsConnectionIsToldOnlyOfChanges() {
    realm.topic("other", 1);
    var joined = client.subscribe("a", TOPIC);
    realm.clock.advance(20_000);
    client.subscribe("b", "other");

    assertThat(client.beat(staying(joined)).assignment()).isNull();
  }

  @Test
  void anAbandonedHeartbeatDoesNotFenceItsMemberByRaisingTheEpoch() {
    realm.topic("other", 1);
    var joined = client.subscribe("a", TOPIC);
    shard.handOff(realm.two);
    var next = new Connection(realm.two);
    next.beat(staying(joined));
    next.subscribe("b", "other");

    sendLate(staying(joined));

    assertThat(next.beat(staying(joined)).errorCode()).isZero();
  }

  @Test
  void aJavaMemberHearsOfPartitionsBeforeItMustGiveThemUp() {
    realm.topic(TOPIC, 1);
    var java = Connection.ofJava(realm.one);
    var joined = java.subscribe("a", TOPIC);
    realm.topic(TOPIC, 2);
    var lost = java.beat(staying(joined));
    assertThat(count(lost)).isEqualTo(2);
    client.subscribe("b", TOPIC);

    var full =
        java.beat(
            joining("a")
                .setMemberEpoch(lost.memberEpoch())
                .setSubscribedTopicNames(List.of(TOPIC))
                .setTopicPartitions(owned(joined)));

    // Had it been told of one partition, it might have seen no change, and nothing to acknowledge.
    assertThat(count(full)).isEqualTo(2);
    assertThat(count(java.beat(staying(full)))).isEqualTo(1);
  }

  @Test
  void aJoinDuringAClassicGroupsFirstRebalanceMayBeRepeated() {
    var classic = client.sendJoin(client.newMemberId());
    var other = new Connection(realm.one);

    assertThat(other.subscribe("a", TOPIC).errorCode())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    assertThat(client.await(classic).errorCode()).isZero();
    assertThat(other.subscribe("a", TOPIC).errorCode()).isZero();
  }

  @Test
  void anEvictedMembersCommitIsRefusedForGoodAndNotAsLate() {
    var paused = Connection.ofJava(realm.one);
    var evicted = new Member("first", paused.subscribe("first", TOPIC).memberEpoch());
    realm.clock.advance(60_000);
    var next = Connection.ofJava(realm.one);
    var successor = new Member("second", next.subscribe("second", TOPIC).memberEpoch());
    assertThat(next.commit(successor, 100)).isEqualTo(Errors.NONE);

    assertThat(paused.commit(evicted, 10)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItRewindIfItIsRepeatedWithNoEpochOrANewOne(boolean rejoins) {
    var woken = wakeAfterASuccessorHasCommitted(100);
    int epoch = rejoins ? woken.subscribe("first", TOPIC).memberEpoch() : -1;

    assertThat(woken.commit(new Member("first", epoch), 10)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(woken.committed()).isEqualTo(100);
    assertThat(woken.commit(new Member("first", epoch), 101)).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itSeeksBackOnceItHasReadTheOffsetsOrCannotBeRepeating(boolean reads) {
    var woken = wakeAfterASuccessorHasCommitted(100);
    var joined = woken.subscribe("first", TOPIC);
    realm.clock.advance(30_000);
    woken.beat(staying(joined));
    if (reads) {
      var asked =
          new OffsetFetchRequestGroup()
              .setGroupId(Connection.GROUP)
              .setMemberId("first")
              .setMemberEpoch(joined.memberEpoch());
      woken.ask(
          new OffsetFetchRequestData().setGroups(List.of(asked)), OffsetFetchResponseData.class);
    } else {
      realm.clock.advance(31_000);
    }

    assertThat(woken.commit(new Member("first", joined.memberEpoch()), 10)).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatDropsItsEpochUntoldDoesNotRewindItsSuccessor(boolean leaves) {
    var slow = Connection.ofJava(realm.one);
    var before = slow.subscribe("first", TOPIC);
    if (leaves) {
      slow.beat(staying(before).setMemberEpoch(-1));
    }
    realm.clock.advance(60_000);
    commitAndLeave("second", 100);
    shard.handOff(realm.two);
    realm.clock.advance(300_000);
    var woken = Connection.ofJava(realm.two);

    assertThat(woken.commit(new Member("first", -1), 10)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(woken.committed()).isEqualTo(100);
    assertThat(woken.commit(new Member("first", -1), 101)).isEqualTo(Errors.NONE);
  }

  @Test
  void aFormerMemberLowersItsOwnOffsetAndANonMemberAnybodys() {
    commitAndLeave("first", 100);
    var former = Connection.ofJava(realm.one);

    assertThat(former.commit(new Member("first", -1), 50)).isEqualTo(Errors.NONE);
    assertThat(former.commit(new Member("first", -1), 40)).isEqualTo(Errors.NONE);
    assertThat(Connection.ofJava(realm.one).commit(new Member("namesake", -1), 20))
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(Connection.ofJava(realm.one).commit(Member.NONE, 10)).isEqualTo(Errors.NONE);
  }

  @Test
  void itDoesNotRewindIfTheCoordinatorChangesAgainBeforeItsRepeat() {
    wakeAfterASuccessorHasCommitted(100);
    shard.handOff(realm.one);
    var woken = Connection.ofJava(realm.one);

    woken.commit(new Member("first", woken.subscribe("first", TOPIC).memberEpoch()), 10);

    assertThat(woken.committed()).isEqualTo(100);
  }

  @Test
  void theShardForgetsAnEvictionOnceNoRepeatCanCome() {
    wakeAfterASuccessorHasCommitted(100);
    shard.handOff(realm.one);
    ByteString prefix = ByteString.fromHex("ff0c");
    assertThat(shard.state.keySet()).anyMatch(key -> key.startsWith(prefix));

    realm.clock.advance(61_000);

    assertThat(shard.state.keySet()).noneMatch(key -> key.startsWith(prefix));
  }

  @Test
  @ExpectedToFail("Java sends no leave if it closes between being sent on and finding the new node")
  void aMemberThatClosesJustAsItIsSentOnDoesNotKeepItsPartitions() {
    var java = Connection.ofJava(realm.one);
    var joined = java.subscribe("a", TOPIC);
    shard.handOff(realm.two);
    assertThat(java.beat(staying(joined)).errorCode()).isEqualTo(Errors.NOT_COORDINATOR.code());

    java.hungUp = true;
    realm.clock.advance(20_000);

    assertThat(count(new Connection(realm.two).subscribe("b", TOPIC))).isEqualTo(2);
  }

  /** franz-go sends both by one connection, which may be older than the term. */
  @Test
  void aRefusedHeartbeatAndARefusedCommitBothPassAtTheirRetries() {
    var first = new Connection(realm.one);
    var joined = first.subscribe("a", TOPIC);
    var member = new Member("a", joined.memberEpoch());
    first.commit(member, 1);
    var early = new Connection(realm.two);
    realm.clock.advance(10);
    shard.handOff(realm.two);
    var full =
        staying(joined).setRebalanceTimeoutMs(60_000).setSubscribedTopicNames(List.of(TOPIC));
    assertThat(early.beat(full).errorCode()).isNotZero();
    assertThat(early.commit(member, 2)).isNotEqualTo(Errors.NONE);

    assertThat(early.beat(full).errorCode()).isZero();
    assertThat(early.commit(member, 2)).isEqualTo(Errors.NONE);
  }

  private void commitAndLeave(String id, long offset) {
    var connection = Connection.ofJava(realm.one);
    var joined = connection.subscribe(id, TOPIC);
    connection.commit(new Member(id, joined.memberEpoch()), offset);
    connection.beat(staying(joined).setMemberEpoch(-1));
  }

  /** The member "first" finds its new coordinator, and hears that it has been evicted. */
  private Connection wakeAfterASuccessorHasCommitted(long offset) {
    var before = Connection.ofJava(realm.one).subscribe("first", TOPIC);
    realm.clock.advance(60_000);
    commitAndLeave("second", offset);
    shard.handOff(realm.two);
    var woken = Connection.ofJava(realm.two);
    assertThat(woken.beat(staying(before)).errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
    return woken;
  }

  /**
   * A node forwards a heartbeat, and does not send its member away, while commits wait behind it.
   */
  private void sendLate(ConsumerGroupHeartbeatRequestData beat) {
    assertThat(client.sendFetch(0)).isNotDone();
    var late = client.send(beat, 1, ConsumerGroupHeartbeatResponseData.class);
    client.await(client.sendFetch(0));
    assertThat(late.join().errorCode()).isZero();
  }

  private static List<ConsumerGroupHeartbeatRequestData.TopicPartitions> owned(
      ConsumerGroupHeartbeatResponseData told) {
    return told.assignment().topicPartitions().stream()
        .map(
            it ->
                new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                    .setTopicId(it.topicId())
                    .setPartitions(it.partitions()))
        .toList();
  }

  private static int count(ConsumerGroupHeartbeatResponseData told) {
    return told.assignment() == null
        ? 0
        : owned(told).stream().mapToInt(it -> it.partitions().size()).sum();
  }
}
