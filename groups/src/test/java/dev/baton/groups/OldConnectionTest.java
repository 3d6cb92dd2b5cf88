package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.Connection.Member;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** kafkajs has long had a connection to the node that becomes its coordinator. */
final class OldConnectionTest extends RealmFixture {
  private Connection kept;
  private Member member;

  @BeforeEach
  void commitAndHandOff() {
    kept = new Connection(realm.two);
    kept.rejoinsToFollow = true;
    kept.mayBeForced = true;
    member = client.join();
    client.commit(member, 5);
    shard.handOff(realm.two);
  }

  @Test
  void itsFirstCommitThereIsTakenOnceItHasRejoinedByIt() {
    kept.sync(kept.await(kept.sendJoin(member.id())));

    assertThat(kept.commit(member, 6)).isEqualTo(Errors.NONE);
  }

  @Test
  void aJoinAloneMayBeAsLateAsTheCommitBehindIt() {
    kept.await(kept.sendJoin(member.id()));

    assertThat(kept.commit(member, 4)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  @Test
  void aSyncShowsNoMoreThanThatTheOldestOpenAnswerWasRead() {
    var first = kept.await(kept.sendJoin(member.id()));
    var newer = new Connection(realm.two);
    assertThat(newer.commitPatiently(member, 500)).isEqualTo(Errors.NONE);
    kept.await(kept.sendJoin(member.id()));
    kept.sync(first);

    kept.commit(member, 600);

    assertThat(newer.committed()).isEqualTo(500);
  }
}
