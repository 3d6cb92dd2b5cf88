package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.ConsumerStarts;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.ConsumerStart.Step;
import dev.baton.core.proto.Request;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.StartAtEnd;
import dev.baton.groups.request.ClientCall;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A member that may have to rejoin began with no commit when the partitions were empty, at 5. */
final class StartingPointTest extends RealmFixture {
  private static final long NONE = -1;

  private Member member;

  @BeforeEach
  void beginAndFallBehind() {
    realm.startOffset = 5;
    realm.endOffset = 5;
    client.rejoinsToFollow = true;
    client.assigned = List.of(new TopicPartition(Connection.TOPIC, 0));
    member = client.join();
    assertThat(client.committed(0)).isEqualTo(NONE);
    realm.endOffset = 9;
  }

  @Test
  void theNextCoordinatorKnowsWhereItStarted() {
    shard.handOff(realm.two);

    assertThat(rejoin(realm.one).committed(1)).isEqualTo(5);
  }

  @Test
  void aCommitStands() {
    client.commit(member, 7);

    Connection again = rejoin(realm.one);

    assertThat(again.committed(0)).isEqualTo(7);
    assertThat(again.committed(1)).isEqualTo(5);
  }

  /** It may have begun at 5 or at 9. */
  @Test
  void oneThatBeganWhenThereWereRecordsIsToldNothingUntilThoseAreDeleted() {
    client.leave(member);
    member = client.join();
    client.commit(member, 9);
    client.committed(1);
    realm.endOffset = 20;
    assertThat(rejoin(realm.one).committed(1)).isEqualTo(NONE);

    realm.startOffset = 11;

    assertThat(rejoin(realm.one).committed(1)).isEqualTo(11);
  }

  @Test
  void oneThatBeganAtTheEndOfOlderRecordsGoesOnFromThere() {
    assignBoth();
    beToldOfNoCommit();
    realm.endOffset = 10;
    startByOwnConnection(10);
    realm.endOffset = 20;
    realm.clock.advance(1_000);
    shard.handOff(realm.two);

    assertThat(rejoin(realm.two).committed(1)).isEqualTo(10);
  }

  @Test
  void soDoesOneWhoseCoordinatorChangedJustAfterItsSync() {
    assignBoth();
    client.leave(member);
    member = client.join();
    shard.handOff(realm.two);
    assertThat(connect(realm.two).committed(1)).isEqualTo(NONE);
    startByOwnConnection(9);

    assertThat(positionAfterRejoin()).isEqualTo(9);
  }

  @Test
  @ExpectedToFail(
      value = "it has sent what one that starts at the earliest offset sends",
      withExceptions = AssertionError.class)
  void soDoesOneThatWasPausedBeforeItsFirstFetch() {
    beToldOfNoCommit();
    lookUp(1);

    assertThat(positionAfterRejoin()).isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNamesakeAtTheEndDoesNotVouchForOneWithABacklog(boolean fetches) {
    beginOnTheOtherPartition();
    start(2, 9);
    lookUp(1);
    if (fetches) {
      show(Step.FETCHED, 1, 5);
    }

    assertThat(positionAfterRejoin()).isEqualTo(NONE);
  }

  @Test
  void norDoesAnotherGroupsMemberForOneThatHasYetToStart() {
    beginOnTheOtherPartition();
    show(Step.TOLD, 77, 0);
    start(2, 9);

    assertThat(positionAfterRejoin()).isEqualTo(NONE);
  }

  @Test
  void whatAConsumerOfNoGroupHasShownIsTakenBackWhenTheMemberStarts() {
    beginOnTheOtherPartition();
    start(2, 9);
    realm.clock.advance(5_000);
    start(1, 5);

    assertThat(positionAfterRejoin()).isEqualTo(NONE);
  }

  @Test
  void anotherGroupThatStartsLaterChangesNothing() {
    assignBoth();
    beToldOfNoCommit();
    startByOwnConnection(9);
    show(Step.TOLD, 77, 0);
    start(2, 5);

    assertThat(positionAfterRejoin()).isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 7})
  void aResetDoesNotLetItReadALongLogAgain(long offset) {
    client.leave(member);
    assertThat(client.commit(Member.NONE, offset).code()).isZero();
    realm.startOffset = 9;
    member = client.join();
    client.committed(1);
    realm.endOffset = 1_000;

    Connection again = rejoin(realm.one);
    again.committed(0);

    assertThat(again.committed(1)).isEqualTo(NONE);
  }

  @Test
  void aCommitOfAnEarlierGenerationShowsThatItHasNotReadALogThatWasEmpty() {
    client.commit(member, 9);
    client.leave(member);
    realm.startOffset = 9;
    member = client.join();
    client.committed(0);
    client.committed(1);
    realm.endOffset = 1_000;
    shard.handOff(realm.two);

    assertThat(rejoin(realm.two).committed(1)).isEqualTo(9);
  }

  @Test
  void aThousandGroupsThatStartWithItChangeNothing() {
    assignBoth();
    beToldOfNoCommit();
    startByOwnConnection(9);
    for (int other = 2; other <= 1_000; other++) {
      show(Step.TOLD, other, 0);
      start(other, 9);
    }

    assertThat(positionAfterRejoin()).isEqualTo(9);
  }

  @Test
  void aLaterConsumerOfNoGroupDoesNotVouchForOneThatIsSlowToBegin() {
    beginOnTheOtherPartition();
    realm.clock.advance(6_000);
    start(2, 9);

    assertThat(positionAfterRejoin()).isEqualTo(NONE);
  }

  @Test
  void norDoesOneThatStartsJustAsTheMemberIsTold() {
    beToldOfNoCommit();
    start(2, 9);

    assertThat(positionAfterRejoin()).isEqualTo(NONE);
  }

  @Test
  @ExpectedToFail(
      value = "it has sent what the slow member and its namesake of the last test send",
      withExceptions = AssertionError.class)
  void oneThatFetchesOnlyByOtherConnectionsGoesOnFromItsStart() {
    beToldOfNoCommit();
    start(1, 9);

    assertThat(positionAfterRejoin()).isEqualTo(9);
  }

  @Test
  void itsOwnFetchOfOnePartitionLetsTheCountDecideItsOthers() {
    beginOnTheOtherPartition();
    start(1, 9);

    assertThat(positionAfterRejoin()).isEqualTo(9);
  }

  @Test
  void itsOwnFetchFromACommitShowsNothing() {
    client.commit(member, 7);
    beginOnTheOtherPartition();
    start(2, 9);

    assertThat(positionAfterRejoin()).isEqualTo(NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norDoesAnyFetchForAPartitionThatItIsNotAssigned(int fetched) {
    beToldOfNoCommit();
    client.committed(0);
    tellOwnFetch(fetched);
    start(2, 9);

    assertThat(positionAfterRejoin()).isEqualTo(NONE);
  }

  /** Its coordinator leads none of its partitions, so its own connection shows nothing. */
  @ParameterizedTest
  @CsvSource({
    "RoundRobinAssigner, true, false, 9",
    "RoundRobinAssigner, true, true, -1",
    "RoundRobinAssigner, false, true, -1",
    "RoundRobinAssigner, false, false, -1",
    "range, true, false, -1"
  })
  void kafkajsGoesOnFromTheEndIfTheLeaderWasAskedForNothingElse(
      String assignor, boolean forEnd, boolean forStart, long position) {
    client.assignor = assignor;
    beToldOfNoCommit();
    if (forStart) {
      show(Step.ASKED_FOR_START, 1, 0);
    }
    if (forEnd) {
      show(Step.ASKED_FOR_END, 1, 0);
    }

    assertThat(positionAfterRejoin()).isEqualTo(position);
  }

  /** kafkajs's admin client sets offsets by joining the group. */
  @Test
  void aCommitOfAnEarlierGenerationDoesNotSendItFarBackToAnEnd() {
    assignBoth();
    client.commit(member, 9);
    client.leave(member);
    member = client.join();
    client.committed(0);
    client.committed(1);
    startByOwnConnection(9);
    realm.clock.advance(1_000);
    realm.endOffset = 1_000;
    shard.handOff(realm.two);

    assertThat(rejoin(realm.two).committed(1)).isEqualTo(NONE);
  }

  @Test
  void aSeekToTheEndDoesNotHideThatTheGroupCommits() {
    beToldOfNoCommit();
    tellStartAtEnd(member.id());
    client.await(client.sendCommit(Connection.commitRequest(member, 1, 9)));
    assertThat(client.commit(member, -1).code()).isZero();
    client.committed(0);
    realm.endOffset = 1_000;

    assertThat(rejoin(realm.one).committed(0)).isEqualTo(9);
  }

  @Test
  void soDoesOneWhoseOwnConnectionHasShownThatItStartsAtTheEnd() {
    beginAtTheEndOfOlderRecords();
    tellStartAtEnd(member.id());
    shard.handOff(realm.two);

    assertThat(rejoin(realm.two).committed(0)).isEqualTo(9);
    assertThat(rejoin(realm.two).committed(1)).as("not its partition").isEqualTo(NONE);
    realm.startOffset = 11;
    assertThat(rejoin(realm.two).committed(0)).isEqualTo(11);
  }

  @Test
  void onlyAMembersCommitLetsItGoFarBackToThatEnd() {
    client.leave(member);
    assertThat(client.commit(Member.NONE, -1).code()).isZero();
    member = client.join();
    client.committed(0);
    tellStartAtEnd(member.id());
    realm.endOffset = 1_000;

    assertThat(rejoin(realm.one).committed(0)).isEqualTo(NONE);
    client.await(client.sendCommit(Connection.commitRequest(member, 1, 50)));
    assertThat(rejoin(realm.one).committed(0)).isEqualTo(9);
  }

  @Test
  void whatAFormerMemberHasShownDoesNotCount() {
    String former = member.id();
    tellStartAtEnd(former);
    beginAtTheEndOfOlderRecords();
    tellStartAtEnd(former);

    assertThat(rejoin(realm.one).committed(1)).isEqualTo(NONE);
  }

  @Test
  void oneThatHasShownItGoesOnFromItsLastSeekToTheEnd() {
    beginAtTheEndOfOlderRecords();
    tellStartAtEnd(member.id());
    assertThat(client.commit(member, -1).code()).isZero();
    assertThat(client.committed(0)).isEqualTo(NONE);
    realm.endOffset = 30;

    assertThat(rejoin(realm.one).committed(0)).isEqualTo(20);
  }

  @Test
  void aGroupThatCommitsNothingDoesNotReadALongLogAgain() {
    realm.endOffset = 1_000;
    assertThat(rejoin(realm.one).committed(1)).isEqualTo(NONE);

    client.commit(member, 7);

    assertThat(rejoin(realm.one).committed(1)).isEqualTo(5);
  }

  @Test
  void aSeekToTheEndIsANewStart() {
    client.commit(member, 7);
    realm.clock.advance(10_000);
    assertThat(client.commit(member, -1).code()).isZero();
    assertThat(client.committed(0)).isEqualTo(NONE);
    realm.endOffset = 15;
    shard.handOff(realm.two);

    Connection again = rejoin(realm.two);

    assertThat(again.committed(0)).isEqualTo(NONE);
    assertThat(again.committed(1)).isEqualTo(5);
  }

  @Test
  void saramaAsksByAnotherConnectionThanItJoinedBy() {
    rejoin(realm.two);

    assertThat(connect(realm.one).committed(0)).isEqualTo(5);
  }

  @Test
  void aPartitionThatIsDownFailsNothingAndIsAskedAgain() {
    client.leave(member);
    member = client.join();
    realm.startOffset = 9;
    realm.downIndex = 1;
    client.committed(0);
    realm.downIndex = -1;
    client.committed(1);
    realm.endOffset = 12;

    assertThat(rejoin(realm.one).committed(1)).isEqualTo(9);
  }

  @Test
  void anAdminClientIsToldThatThereIsNoCommit() {
    rejoin(realm.one);
    assertThat(Connection.ofJava(realm.one).committed(0)).isEqualTo(NONE);

    realm.clock.advance(31_000);

    assertThat(connect(realm.one).committed(0)).isEqualTo(NONE);
  }

  @Test
  void theSweepDropsThemOnlyOnceTheGenerationIsOver() {
    for (long ms = 0; ms <= GroupAdmin.SWEEP_INTERVAL_MS; ms += 30_000) {
      client.heartbeat(member);
      realm.clock.advance(30_000);
    }
    assertThat(rejoin(realm.one).committed(0)).isEqualTo(5);

    client.leave(member);
    realm.clock.advance(GroupAdmin.SWEEP_INTERVAL_MS);

    assertThat(shard.state.keySet()).noneMatch(it -> it.startsWith(ByteString.fromHex("ff0b")));
  }

  private void beginAtTheEndOfOlderRecords() {
    beToldOfNoCommit();
    realm.endOffset = 20;
  }

  private void beToldOfNoCommit() {
    client.leave(member);
    member = client.join();
    assertThat(client.committed(1)).isEqualTo(NONE);
  }

  private void assignBoth() {
    client.assigned =
        List.of(new TopicPartition(Connection.TOPIC, 0), new TopicPartition(Connection.TOPIC, 1));
  }

  private void beginOnTheOtherPartition() {
    assignBoth();
    beToldOfNoCommit();
    client.committed(0);
    tellOwnFetch(0);
  }

  /** As Sarama does, where its coordinator leads partition 1. */
  private void startByOwnConnection(long offset) {
    start(1, offset);
    tellOwnFetch(1);
  }

  private long positionAfterRejoin() {
    realm.endOffset = 20;
    realm.clock.advance(5_000);
    return rejoin(realm.one).committed(1);
  }

  /** As kafka-go and Sarama do, on partition 1. */
  private void start(long connection, long offset) {
    lookUp(connection);
    show(Step.FETCHED, connection, offset);
  }

  private void lookUp(long connection) {
    show(Step.ASKED_FOR_END, connection, 0);
    show(Step.ASKED_FOR_START, connection, 0);
  }

  private void show(Step step, long sender, long offset) {
    realm.apply(
        new PartitionId(orders.getNumber(), 1),
        ConsumerStarts.barrier(ConsumerStarts.step(step, "app", sender).setOffset(offset)));
  }

  private void tellStartAtEnd(String id) {
    tell(StartAtEnd.newBuilder().setMember(id).addTopics(Connection.TOPIC));
  }

  private void tellOwnFetch(int index) {
    var start = StartAtEnd.newBuilder().setMember(member.id());
    tell(start.setFetchedTopic(orders.getNumber()).setFetchedIndex(index));
  }

  private void tell(StartAtEnd.Builder start) {
    var call =
        GroupCall.newBuilder()
            .setFormat(ClientCall.FORMAT)
            .setStartAtEnd(start.setGroup(Connection.GROUP));
    realm.one.call(
        PartitionId.shardOf(Connection.GROUP),
        Request.newBuilder().setGroup(call.build().toByteString()).build(),
        _ -> {});
    realm.clock.advance(100);
  }

  private Connection rejoin(FakeNode node) {
    Connection connection = connect(node);
    connection.mayBeForced = true;
    connection.assignor = client.assignor;
    assertThat(connection.sync(connection.await(connection.sendJoin(member.id()))))
        .isEqualTo(member);
    return connection;
  }

  private static Connection connect(FakeNode node) {
    var connection = new Connection(node);
    connection.rejoinsToFollow = true;
    return connection;
  }
}
