package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Request;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.StartAtEnd;
import dev.baton.groups.request.ClientCall;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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
  @ExpectedToFail(
      value = "no request says whether it starts at the earliest offset or at the latest",
      withExceptions = AssertionError.class)
  void oneThatBeganAtTheEndOfOlderRecordsGoesOnFromThere() {
    beginAtTheEndOfOlderRecords();

    assertThat(rejoin(realm.one).committed(1)).isEqualTo(9);
  }

  @Test
  void itDoesIfItHasShownThatItStartsAtTheEnd() {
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
    client.leave(member);
    member = client.join();
    client.committed(1);
    realm.endOffset = 20;
  }

  private void tellStartAtEnd(String id) {
    var start = StartAtEnd.newBuilder().setGroup(Connection.GROUP).addTopics(Connection.TOPIC);
    var call =
        GroupCall.newBuilder().setFormat(ClientCall.FORMAT).setStartAtEnd(start.setMember(id));
    realm.one.call(
        PartitionId.shardOf(Connection.GROUP),
        Request.newBuilder().setGroup(call.build().toByteString()).build(),
        _ -> {});
    realm.clock.advance(100);
  }

  private Connection rejoin(FakeNode node) {
    Connection connection = connect(node);
    connection.mayBeForced = true;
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
