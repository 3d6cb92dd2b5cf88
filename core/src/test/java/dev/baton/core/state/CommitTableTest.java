package dev.baton.core.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Commit;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Fence;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class CommitTableTest {
  private final CommitTable table = new CommitTable(List.of(), List.of());

  @Property
  void theHighestTokenWinsInAnyOrder(
      @ForAll @Size(min = 1) List<@IntRange(max = 29) Integer> tokens) {
    var subject = new CommitTable(List.of(), List.of());
    tokens.forEach(token -> subject.commit(commit(token / 10, token % 10, token).build()));

    assertThat(requireNonNull(subject.of("group")).getOffset())
        .isEqualTo((long) Collections.max(tokens));
  }

  @Test
  void aRetryIsAcknowledgedUntilALaterCommitIsStored() {
    send(commit(1, 1, 10));
    assertThat(send(commit(1, 1, 10))).isEqualTo(Status.OK);

    send(commit(1, 2, 20));
    assertThat(send(commit(1, 1, 10))).isEqualTo(Status.SUPERSEDED);
  }

  @Test
  void aFenceShutsOutEarlierCoordinatorsOfItsShardOnly() {
    table.raise(Fence.newBuilder().setShardEpoch(3).build());
    table.raise(Fence.newBuilder().setShardEpoch(1).build());

    assertThat(send(commit(2, 1, 10))).isEqualTo(Status.FENCED);
    assertThat(send(commit(2, 1, 10).setGroup("other").setToken(Token.newBuilder().setShard(1))))
        .isEqualTo(Status.OK);
    assertThat(send(commit(3, 1, 10))).isEqualTo(Status.OK);
  }

  @Test
  void aCommitRaisesTheFenceAndASnapshotKeepsBoth() {
    send(commit(3, 1, 10));
    DataState.Builder state = DataState.newBuilder();
    table.writeTo(state);
    var restored = new CommitTable(state.getCommitsList(), state.getFencesList());

    assertThat(restored.of("group")).isEqualTo(commit(3, 1, 10).build());
    assertThat(restored.commit(commit(2, 9, 10).setGroup("other").build()).getStatus())
        .isEqualTo(Status.FENCED);
  }

  @Test
  void onlyTheSameCommitterCanBeForbiddenToRewind() {
    send(commit(1, 1, 50).setCommitter(7));

    assertThat(send(commit(1, 2, 40).setCommitter(7).setForbidRewind(true)))
        .isEqualTo(Status.REWIND);
    assertThat(send(commit(1, 3, 40).setCommitter(7))).isEqualTo(Status.OK);
    assertThat(send(commit(1, 4, 30).setCommitter(8).setForbidRewind(true))).isEqualTo(Status.OK);
    assertThat(send(commit(1, 5, 20).setCommitter(8).setGroupCreation(2).setForbidRewind(true)))
        .isEqualTo(Status.OK);
  }

  @Test
  void aLateCommitCannotBringBackADeletedOffset() {
    send(commit(1, 2, 0).clearOffset());

    assertThat(send(commit(1, 1, 10))).isEqualTo(Status.SUPERSEDED);
    assertThat(requireNonNull(table.of("group")).hasOffset()).isFalse();
  }

  @Test
  void dropsTheCommitOfADeletedGroupButNotThatOfItsSuccessor() {
    send(commit(1, 1, 10).setGroupCreation(2));
    Commit.Builder drop = Commit.newBuilder().setGroup("group").setDrop(true);

    send(drop.setGroupCreation(1));
    assertThat(table.all()).hasSize(1);
    send(drop.setGroupCreation(2));
    assertThat(table.all()).isEmpty();
  }

  private Status send(Commit.Builder commit) {
    return table.commit(commit.build()).getStatus();
  }

  private static Commit.Builder commit(int shardEpoch, int counter, long offset) {
    return Commit.newBuilder()
        .setGroup("group")
        .setOffset(offset)
        .setToken(Token.newBuilder().setShardEpoch(shardEpoch).setCounter(counter));
  }
}
