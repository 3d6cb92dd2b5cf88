package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.proto.Standing;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member that may have to rejoin began with no commit when the partitions ended at 5. */
final class StartingPointTest extends RealmFixture {
  private Member member;

  @BeforeEach
  void beginAndFallBehind() {
    realm.endOffset = 5;
    client.rejoinsToFollow = true;
    member = client.join();
    assertThat(startsOf(client, 0)).isEmpty();
    realm.endOffset = 9;
  }

  @Test
  void theNextCoordinatorKnowsWhereItStarted() {
    shard.handOff(realm.two);

    Connection forwarded = rejoin(realm.one);

    assertThat(startsOf(forwarded, 1)).containsExactly(5L);
    assertThat(forwarded.standing.getStarts(0).getGroupCommits()).isFalse();
  }

  @Test
  void aPartitionWithACommitHasNoStart() {
    client.commit(member, 7);

    Connection again = rejoin(realm.one);

    assertThat(startsOf(again, 0)).isEmpty();
    assertThat(startsOf(again, 1)).containsExactly(5L);
    assertThat(again.standing.getStarts(0).getGroupCommits()).isTrue();
  }

  @Test
  void eachSeekToTheEndIsANewStart() {
    client.commit(member, 7);
    for (long end : new long[] {9, 12}) {
      client.heartbeat(member);
      realm.clock.advance(31_000);
      realm.endOffset = end;
      client.commit(member, -1);
      startsOf(client, 0);
    }
    realm.endOffset = 15;
    shard.handOff(realm.two);

    Connection again = rejoin(realm.two);

    assertThat(startsOf(again, 0)).containsExactly(12L);
    assertThat(startsOf(again, 1)).containsExactly(5L);
  }

  @Test
  void saramaAsksByAnotherConnectionThanItJoinedBy() {
    rejoin(realm.two);

    assertThat(startsOf(connect(realm.one), 0)).containsExactly(5L);
  }

  @Test
  void aNewGenerationStartsAnew() {
    client.leave(member);
    member = client.join();
    startsOf(client, 0);
    realm.endOffset = 12;

    assertThat(startsOf(rejoin(realm.one), 0)).containsExactly(9L);
  }

  @Test
  void aPartitionThatIsDownFailsNothingAndIsAskedAgain() {
    client.leave(member);
    member = client.join();
    realm.downIndex = 1;
    startsOf(client, 0);
    realm.downIndex = -1;
    realm.endOffset = 12;
    startsOf(client, 1);

    Connection again = rejoin(realm.one);

    assertThat(startsOf(again, 0)).containsExactly(9L);
    assertThat(startsOf(again, 1)).containsExactly(12L);
  }

  @Test
  void oneThatAsksLongAfterAnyJoinIsAnOutsider() {
    rejoin(realm.one);
    realm.clock.advance(31_000);

    Connection admin = connect(realm.one);

    assertThat(startsOf(admin, 0)).isEmpty();
    assertThat(admin.standing.getOutsider()).isTrue();
  }

  @Test
  void theSweepDropsThemOnlyOnceTheGenerationIsOver() {
    for (long ms = 0; ms <= GroupAdmin.SWEEP_INTERVAL_MS; ms += 30_000) {
      client.heartbeat(member);
      realm.clock.advance(30_000);
    }
    assertThat(startsOf(rejoin(realm.one), 0)).containsExactly(5L);

    client.leave(member);
    realm.clock.advance(GroupAdmin.SWEEP_INTERVAL_MS);

    assertThat(shard.state.keySet()).noneMatch(it -> it.startsWith(ByteString.fromHex("ff0b")));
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

  private static List<Long> startsOf(Connection by, int partition) {
    by.standing = Standing.getDefaultInstance();
    by.committed(partition);
    return by.standing.getStartsList().stream().map(Standing.Start::getOffset).toList();
  }
}
