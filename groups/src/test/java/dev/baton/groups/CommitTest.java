package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static dev.baton.groups.Connection.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.Connection.Member;
import dev.baton.groups.offsets.Committer;
import dev.baton.groups.offsets.OffsetWriter;
import dev.baton.groups.request.TopicIds;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

final class CommitTest extends RealmFixture {
  @Test
  void onlyTheFirstCommitToATopicWritesToTheShard() {
    Member member = client.join();
    assertThat(client.committed()).isEqualTo(-1);
    int appends = shard.appends;
    for (int offset = 1; offset <= 5; offset++) {
      assertThat(client.commit(member, offset)).isEqualTo(Errors.NONE);
    }
    assertThat(shard.appends).isEqualTo(appends + 1);
    assertThat(client.committed()).isEqualTo(5);
    assertThat(client.committed(1)).isEqualTo(-1);
  }

  @Test
  void aMembersUnchangedOffsetIsWrittenOnlyOnceForEachLeaderOfItsPartition() {
    Member member = client.join();
    client.commit(member, 5);
    int calls = realm.one.dataCalls;

    assertThat(client.commit(member, 5)).isEqualTo(Errors.NONE);
    assertThat(realm.one.dataCalls).isEqualTo(calls);

    realm.partitionEpoch++;
    client.commit(member, 5);
    client.commit(member, 5);
    assertThat(realm.one.dataCalls).isEqualTo(calls + 1);
  }

  @Test
  void anOffsetIsWrittenAgainWithOtherMetadataOrAfterAFailure() {
    Member member = client.join();
    var noted = Connection.commitRequest(member, 0, 5);
    noted.topics().getFirst().partitions().getFirst().setCommittedMetadata("note");
    client.commit(member, 5);
    int calls = realm.one.dataCalls;

    client.await(client.sendCommit(noted));
    client.commit(member, 5);
    assertThat(realm.one.dataCalls).isEqualTo(calls + 2);

    realm.partitionsDown = true;
    assertThat(client.commit(member, 6)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    realm.partitionsDown = false;
    assertThat(client.commit(member, 6)).isEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(6);
  }

  @Test
  void aDeposedCoordinatorDoesNotTakeAnOffsetForUnchanged() {
    Member member = client.join();
    client.commit(member, 5);
    realm.one.staleTerm = shard.elect(realm.two);
    new Connection(realm.two).commit(member, 9);

    assertThat(client.commit(member, 5)).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @Test
  void aCommitOutlastsAHandoffOfThreeSeconds() {
    Member member = client.join();
    client.commit(member, 1);
    realm.partitionsOpenAtMs = realm.clock.nowMs() + 3_000;
    assertThat(client.commit(member, 2)).isEqualTo(Errors.NONE);

    realm.shardsDown = true;
    var held = client.sendCommit(member, 3);
    realm.clock.advance(1_999);
    realm.shardsDown = false;
    assertThat(client.await(held)).isEqualTo(Errors.NONE);
  }

  @Test
  void aCoordinatorThatMissedATopicsReturnNeitherCallsItUnknownNorUsesTheOldOne() {
    client.commit(Member.NONE, 1);
    realm.one.lagging = true;
    realm.deleteTopic(TOPIC);
    realm.topic(TOPIC, 1);

    realm.catalogDown = true;
    assertThat(client.commit(Member.NONE, 2)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    realm.catalogDown = false;
    assertThat(client.commit(Member.NONE, 2)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(client.committed()).isEqualTo(-1);
    assertThat(client.commit(Member.NONE, 2)).isEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(2);

    realm.deleteTopic(TOPIC);
    assertThat(client.commit(Member.NONE, 3)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  @Test
  void refusesStrangersOldGenerationsAndHugeMetadata() {
    Member member = client.join();
    assertThat(client.commit(new Member("x", 1), 1)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(client.commit(Member.NONE, 1)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(client.commit(new Member(member.id(), 0), 1)).isEqualTo(Errors.ILLEGAL_GENERATION);
    var huge = Connection.commitRequest(member, 0, 1);
    huge.topics().get(0).partitions().get(0).setCommittedMetadata("m".repeat(5_000));
    assertThat(client.await(client.sendCommit(huge))).isEqualTo(Errors.OFFSET_METADATA_TOO_LARGE);
    assertThat(client.await(client.sendCommit(huge.setMemberId("x"))))
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(client.committed()).isEqualTo(-1);
  }

  @Test
  void commitsThatQueueUpTravelTogetherAndKeepTheirOwnOutcomes() {
    Member member = client.join();
    var outcomes = new ArrayList<CompletableFuture<Errors>>();
    for (int offset = 1; offset <= 100; offset++) {
      outcomes.add(client.sendCommit(Connection.commitRequest(member, offset % 2, offset)));
    }
    var missing = client.sendCommit(Connection.commitRequest(member, 2, 1));
    assertThat(client.await(missing)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(outcomes).allMatch(outcome -> outcome.getNow(null) == Errors.NONE);
    assertThat(realm.one.dataCalls).isEqualTo(3);
    assertThat(client.committed(0)).isEqualTo(100);
    assertThat(client.committed(1)).isEqualTo(99);
  }

  @Test
  void aRepeatedCommitThatQueuesBehindANewerOneDoesNotTakeItsPlace() {
    Member member = client.join();
    var outcomes = Stream.of(1, 3, 2).map(offset -> client.sendCommit(member, offset)).toList();

    assertThat(outcomes.stream().map(client::await))
        .containsExactly(Errors.NONE, Errors.NONE, OffsetWriter.REFUSED);
    assertThat(client.committed()).isEqualTo(3);
  }

  @Test
  void aCommitWithHugeMetadataFailsAloneInAQueue() {
    Member member = client.join();
    var requests =
        Stream.of(1, 2, 3, 4).map(offset -> Connection.commitRequest(member, 0, offset)).toList();
    requests.get(2).topics().get(0).partitions().get(0).setCommittedMetadata("m".repeat(5_000));
    var outcomes = requests.stream().map(client::sendCommit).toList();

    assertThat(outcomes.stream().map(client::await))
        .containsExactly(Errors.NONE, Errors.NONE, Errors.OFFSET_METADATA_TOO_LARGE, Errors.NONE);
  }

  @Test
  void aReadWaitsForCommitsInFlight() {
    client.commit(Member.NONE, 1);
    realm.one.dataDelayMs = 500;
    var slow = client.sendCommit(Member.NONE, 2);
    realm.one.dataDelayMs = 1;
    assertThat(new Connection(realm.one).committed()).isEqualTo(2);
    assertThat(slow).isCompletedWithValue(Errors.NONE);
  }

  @Test
  void aCommitThatIsOvertakenDoesNotRewind() {
    client.commit(Member.NONE, 1);
    realm.one.dataDelayMs = 500;
    var slow = client.sendCommit(Member.NONE, 2);
    realm.one.dataDelayMs = 1;
    assertThat(new Connection(realm.one).commit(Member.NONE, 3)).isEqualTo(Errors.NONE);
    assertThat(client.await(slow)).isEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(3);
  }

  @Test
  void aLowerCommitIsRefusedJustAfterAChangeOfCoordinatorAndAppliesLater() {
    Member member = client.join();
    realm.clock.advance(Committer.GUARD_MS);
    client.commit(member, 50);
    assertThat(client.commit(member, 40)).isEqualTo(Errors.NONE);
    shard.handOff(realm.one);
    assertThat(client.commit(member, 30)).isEqualTo(OffsetWriter.REFUSED);
    assertThat(client.committed()).isEqualTo(40);
    realm.clock.advance(Committer.GUARD_MS);
    assertThat(client.commit(member, 30)).isEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(30);
  }

  @Test
  void aJavaMembersSeekBackJustAfterAChangeOfCoordinatorOnlyHasToWait() {
    var java = Connection.ofJava(realm.one);
    Member member = java.join();
    java.commit(member, 50);
    shard.handOff(realm.one);
    assertThat(java.commit(member, 30)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(java.committed()).isEqualTo(50);
    realm.clock.advance(Committer.GUARD_MS);
    assertThat(java.commit(member, 30)).isEqualTo(Errors.NONE);
  }

  @Test
  void aCommitThatItsPartitionRefusesForGoodIsNotRetried() {
    realm.partitionsFull = true;
    assertThat(client.commit(Member.NONE, 1)).isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);
  }

  @Test
  void aCommitRepeatedAfterAnErrorDoesNotRewind() {
    Member member = client.join();
    realm.clock.advance(Committer.GUARD_MS);
    realm.partitionsDown = true;
    assertThat(client.commit(member, 1)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    realm.partitionsDown = false;
    assertThat(client.commit(member, 2)).isEqualTo(Errors.NONE);
    assertThat(client.commit(member, 1)).isEqualTo(OffsetWriter.REFUSED);
  }

  @Test
  void norDoesItOnThePartitionsThatHadStoredIt() {
    Member member = client.join();
    realm.clock.advance(Committer.GUARD_MS);
    var both = Connection.commitRequest(member, 0, 1);
    var first = both.topics().getFirst().partitions().getFirst();
    both.topics().getFirst().setPartitions(List.of(first, first.duplicate().setPartitionIndex(1)));
    realm.downIndex = 1;
    assertThat(client.await(client.sendCommit(both))).isEqualTo(Errors.NONE);
    realm.downIndex = -1;
    assertThat(client.commit(member, 2)).isEqualTo(Errors.NONE);

    client.await(client.sendCommit(both));

    assertThat(client.committed()).isEqualTo(2);
  }

  @Test
  void anAdminsResetAppliesJustAfterAChangeOfCoordinator() {
    client.commit(Member.NONE, 50);
    shard.handOff(realm.two);
    assertThat(new Connection(realm.two).commit(Member.NONE, 20)).isEqualTo(Errors.NONE);
    assertThat(new Connection(realm.two).commit(Member.NONE, 10)).isEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(10);
  }

  @Test
  void anAssignConsumerDoesNotRewindByRepeatingOldCommitsAfterAFailover() {
    commitPosition(Connection.ofLibrdkafka(realm.one), 50);
    shard.elect(realm.two);
    realm.clock.advance(60_000);
    var again = Connection.ofLibrdkafka(realm.two);

    assertThat(commitPosition(again, 70)).isEqualTo(Errors.NONE);
    assertThat(commitPosition(again, 60)).isEqualTo(OffsetWriter.REFUSED);
    assertThat(again.committed()).isEqualTo(70);
  }

  @Test
  void norByRepeatingOneThatFailed() {
    var consumer = Connection.ofLibrdkafka(realm.one);
    commitPosition(consumer, 50);
    realm.partitionsDown = true;
    assertThat(commitPosition(consumer, 60)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    realm.partitionsDown = false;

    assertThat(commitPosition(consumer, 70)).isEqualTo(Errors.NONE);
    assertThat(commitPosition(consumer, 60)).isEqualTo(OffsetWriter.REFUSED);
  }

  @Test
  void oneThatRestartsLongAfterAChangeMayReadFromTheBeginning() {
    commitPosition(Connection.ofLibrdkafka(realm.one), 50);
    shard.handOff(realm.two);
    realm.clock.advance(200_000);

    assertThat(commitPosition(Connection.ofLibrdkafka(realm.two), 1)).isEqualTo(Errors.NONE);
  }

  private static Errors commitPosition(Connection consumer, long offset) {
    var request = Connection.commitRequest(Member.NONE, 0, offset);
    request.topics().getFirst().partitions().getFirst().setCommittedLeaderEpoch(3);
    return consumer.await(consumer.sendCommit(request));
  }

  @Test
  void aJavaAdminsResetAppliesThoughItsLastOneWasForwarded() {
    var admin = Connection.ofJava(realm.one);
    admin.commit(Member.NONE, 30);
    shard.handOff(realm.two);
    assertThat(admin.commit(Member.NONE, 20)).isEqualTo(Errors.NONE);
    assertThat(Connection.ofJava(realm.two).commit(Member.NONE, 10)).isEqualTo(Errors.NONE);
    assertThat(client.committed()).isEqualTo(10);
  }

  @Test
  void refusesAConnectionThatTheMemberHasLeft() {
    Member member = client.join();
    shard.handOff(realm.three);
    assertThat(new Connection(realm.three).commit(member, 5)).isEqualTo(Errors.NONE);
    assertThat(client.commit(member, 9)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(client.committed()).isEqualTo(5);
  }

  @Test
  void aMemberMayReturnToAnOlderConnectionWhoseNodeNowCoordinates() {
    shard.handOff(realm.two);
    var newer = new Connection(realm.two);
    Member member = newer.join();
    shard.handOff(realm.one);
    assertThat(newer.commit(member, 5)).isEqualTo(Errors.NONE);
    assertThat(client.commitPatiently(member, 6)).isEqualTo(Errors.NONE);
  }

  @Test
  void saysUnknownTopicOrNoOffsetOnlyAsAFact() {
    realm.one.lagging = true;
    realm.topic(TOPIC, 4);
    realm.catalogDown = true;
    var grown = Connection.commitRequest(Member.NONE, 3, 7);
    assertThat(client.await(client.sendCommit(grown)).exception())
        .isInstanceOf(RetriableException.class)
        .isNotEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.exception());
    assertUnsure(3);
    realm.catalogDown = false;
    assertThat(client.await(client.sendCommit(grown))).isEqualTo(Errors.NONE);
    realm.partitionsDown = true;
    assertUnsure(3);
    realm.partitionsDown = false;
    assertThat(client.committed(3)).isEqualTo(7);
  }

  @Test
  void aRecreatedTopicHasNoOffsets() {
    client.commit(Member.NONE, 7);
    realm.deleteTopic(TOPIC);
    assertThat(client.commit(Member.NONE, 8)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    realm.topic(TOPIC, 2);
    assertThat(client.committed()).isEqualTo(-1);
  }

  /** The partition would refuse that epoch, as one of the deleted topic. */
  @Test
  void inARecreatedTopicAnEpochOfZeroIsNoneIfItMayBeADefault() {
    assertThat(storedForZero(Connection.ofSarama(realm.one), 1)).isZero();
    realm.topics.put(TOPIC, orders.toBuilder().setFirstEpoch(1).build());
    realm.topic("other", 1);

    assertThat(storedForZero(Connection.ofSarama(realm.one), 2)).isEqualTo(-1);
    assertThat(storedForZero(new Connection(realm.one), 3)).isEqualTo(-1);
    assertThat(storedForZero(Connection.ofLibrdkafka(realm.one), 4)).isZero();
    assertThat(storedForZero(Connection.ofJava(realm.one), 5)).isZero();
  }

  @Test
  void thePartitionHearsIfALibraryReadsNoEpochs() {
    storedForZero(Connection.ofSarama(realm.one), 1);
    assertThat(realm.lastWrite.getEpochIsUnread()).isTrue();

    storedForZero(new Connection(realm.one), 2);
    assertThat(realm.lastWrite.getEpochIsUnread()).isFalse();
  }

  @Test
  void orIfAnAdminClientSetsTheOffset() {
    var java = Connection.ofJava(realm.one);
    storedForZero(java, 1);
    assertThat(realm.lastWrite.getEpochIsUnread()).isFalse();

    java.clientId = "adminclient-1";
    storedForZero(java, 2);
    assertThat(realm.lastWrite.getEpochIsUnread()).isTrue();

    var librdkafka = Connection.ofLibrdkafka(realm.one);
    librdkafka.admin = true;
    storedForZero(librdkafka, 3);
    assertThat(realm.lastWrite.getEpochIsUnread()).isTrue();
  }

  private static int storedForZero(Connection by, long offset) {
    var request = Connection.commitRequest(Member.NONE, 0, offset);
    request.topics().getFirst().partitions().getFirst().setCommittedLeaderEpoch(0);
    assertThat(by.await(by.sendCommit(request))).isEqualTo(Errors.NONE);
    var read = by.await(by.sendFetch(0));
    return read.topics().getFirst().partitions().getFirst().committedLeaderEpoch();
  }

  @Test
  void commitsAndFetchesByTopicId() {
    Uuid id = TopicIds.of(realm.one.catalog(), orders);
    var commit = Connection.commitRequest(Member.NONE, 1, 7);
    commit.topics().get(0).setTopicId(id);
    commit.topics().get(0).partitions().get(0).setCommittedMetadata("é").setCommittedLeaderEpoch(4);
    client.ask(commit, OffsetCommitResponseData.class);

    var all = new OffsetFetchRequestGroup().setGroupId(GROUP).setTopics(null);
    var fetch =
        new OffsetFetchRequestData().setGroups(List.of(all, all.duplicate().setGroupId("b")));
    var expected =
        new OffsetFetchResponsePartitions()
            .setPartitionIndex(1)
            .setCommittedOffset(7)
            .setCommittedLeaderEpoch(4)
            .setMetadata("é");
    assertThat(client.ask(fetch, OffsetFetchResponseData.class).groups())
        .containsExactlyInAnyOrder(
            new OffsetFetchResponseGroup().setGroupId("b"),
            new OffsetFetchResponseGroup()
                .setGroupId(GROUP)
                .setTopics(
                    List.of(
                        new OffsetFetchResponseTopics()
                            .setTopicId(id)
                            .setPartitions(List.of(expected)))));

    commit.topics().get(0).setTopicId(new Uuid(1, orders.getNumber()));
    var refused = client.ask(commit, OffsetCommitResponseData.class);
    assertThat(refused.topics().get(0).partitions().get(0).errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_ID.code());
  }

  private void assertUnsure(int partition) {
    var group = client.await(client.sendFetch(partition));
    assertThat(group.errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    assertThat(group.topics()).isEmpty();
  }
}
