package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.Origin;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A kafkajs member's coordinator moves. It rejoins by a new connection, and is told commit 50. */
class SeekAfterRejoinTest extends OnFakeRealm {
  private static final String MEMBER = "member";

  private RawClient before;
  private RawClient after;

  @BeforeEach
  void beAMemberForAWhile() throws IOException {
    realm.leadGroupsAt(1);
    before = new RawClient(realm.old, "kafkajs");
    after = new RawClient(realm.old, "kafkajs");
    realm.answerGroupsWith(new HeartbeatResponseData(), 3);
    for (int beat = 0; beat < 6; beat++) {
      heartbeat();
      realm.skipMs(3_000);
    }
  }

  @AfterEach
  void hangUp() throws IOException {
    before.close();
    after.close();
  }

  /** The answer to the first may have been lost, which its node cannot know. */
  @Test
  void aLowerCommitIsGuardedAgainstThoughNoneHasFailed() throws IOException {
    commit(before, 49, Errors.NONE);
    commit(before, 50, Errors.NONE);
    realm.moveGroups();
    rejoin();

    assertThat(commit(after, 49, Errors.NONE).getKeepsOrder()).isFalse();
  }

  @Test
  void oneThatItMayHaveMixedUpIsRefusedWithAnotherRejoin() throws IOException {
    sendAway();
    rejoin();

    Origin origin = commit(after, 50, Errors.NONE);

    assertThat(origin.getKeepsOrder()).isFalse();
    assertThat(origin.getMayBeForced()).isTrue();
  }

  @Test
  void oneBelowWhatItWasToldIsRefusedInAWayThatTheApplicationHearsOf() throws IOException {
    realm.moveGroups();
    rejoin();

    Origin origin = commit(after, 49, Errors.NONE);

    assertThat(origin.getKeepsOrder()).isFalse();
    assertThat(origin.getMayBeForced()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "it is byte for byte the repeat of a commit whose answer was lost",
      withExceptions = AssertionError.class)
  void aSeekPassesAfterAPlannedChange() throws IOException {
    sendAway();
    rejoin();

    assertThat(commit(after, 10, Errors.NONE).getKeepsOrder()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "it is byte for byte a position that kafkajs has mixed up as it rejoined",
      withExceptions = AssertionError.class)
  void aSeekToWhatItHasReadSinceItsRejoinPassesToo() throws IOException {
    sendAway();
    rejoin();
    commit(after, 60, Errors.NONE);

    assertThat(commit(after, 55, Errors.NONE).getKeepsOrder()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "nothing shows that it has no commit to repeat",
      withExceptions = AssertionError.class)
  void soDoesOneBetweenTheChangeAndItsRejoin() throws IOException {
    realm.moveGroups();

    assertThat(commit(before, 49, Errors.NONE).getKeepsOrder()).isTrue();
  }

  private void sendAway() throws IOException {
    realm.moveGroups();
    assertThat(heartbeat()).isEqualTo(Errors.NOT_COORDINATOR);
  }

  private Errors heartbeat() throws IOException {
    var beat = new HeartbeatRequestData().setMemberId(MEMBER);
    return Errors.forCode(before.call(beat, 3, HeartbeatResponseData.class).errorCode());
  }

  private void rejoin() throws IOException {
    realm.answerGroupsWith(new JoinGroupResponseData(), 5);
    after.call(new JoinGroupRequestData().setMemberId(MEMBER), 5, JoinGroupResponseData.class);
    var told =
        new OffsetFetchResponseTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new OffsetFetchResponsePartition().setCommittedOffset(50)));
    realm.answerGroupsWith(new OffsetFetchResponseData().setTopics(List.of(told)), 4);
    after.call(new OffsetFetchRequestData(), 4, OffsetFetchResponseData.class);
  }

  /** Returns what the coordinator is told of the commit. */
  private Origin commit(RawClient by, long offset, Errors outcome) throws IOException {
    var result =
        new OffsetCommitResponseTopic()
            .setName(TOPIC)
            .setPartitions(
                List.of(new OffsetCommitResponsePartition().setErrorCode(outcome.code())));
    realm.answerGroupsWith(new OffsetCommitResponseData().setTopics(List.of(result)), 5);
    var topic =
        new OffsetCommitRequestTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset)));
    var commit =
        new OffsetCommitRequestData()
            .setMemberId(MEMBER)
            .setGenerationIdOrMemberEpoch(1)
            .setTopics(List.of(topic));
    by.call(commit, 5, OffsetCommitResponseData.class);
    return GroupCall.parseFrom(realm.get(() -> realm.old.lastRequest).getGroup()).getOrigin();
  }
}
