package dev.baton.core.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import com.sun.management.ThreadMXBean;
import dev.baton.core.codec.CommitView;
import dev.baton.core.codec.EntryPool;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Fence;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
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
    tokens.forEach(
        token -> subject.commit(CommitView.of(commit(token / 10, token % 10, token).build()), 0));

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
  void aTransactionsCommitPassesAFenceButNoLaterCommit() {
    table.raise(Fence.newBuilder().setShardEpoch(3).build());
    assertThat(send(commit(2, 1, 10).setDecided(true))).isEqualTo(Status.OK);
    assertThat(send(commit(2, 2, 20))).isEqualTo(Status.FENCED);

    send(commit(3, 1, 30));
    assertThat(send(commit(2, 3, 40).setDecided(true))).isEqualTo(Status.SUPERSEDED);
  }

  @Test
  void aSnapshotToEncodeHasEveryCommitAndNoCopyOfThem() throws InvalidProtocolBufferException {
    for (int i = 0; i < 4_000; i++) {
      send(commit(3, 1, i).setGroup("group-" + i).setMetadata("m".repeat(4_000)));
    }
    DataState.Builder copied = DataState.newBuilder();
    table.writeTo(copied);
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();

    DataState.Builder lent = DataState.newBuilder();
    table.lendTo(lent);

    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(table.heapBytes() / 4);
    assertThat(DataState.parseFrom(lent.build().toByteArray())).isEqualTo(copied.build());
  }

  @Test
  void aCommitRaisesTheFenceAndASnapshotKeepsBoth() {
    send(commit(3, 1, 10));
    DataState.Builder state = DataState.newBuilder();
    table.writeTo(state);
    var restored = new CommitTable(state.getCommitsList(), state.getFencesList());

    assertThat(restored.of("group")).isEqualTo(commit(3, 1, 10).build());
    assertThat(
            restored
                .commit(CommitView.of(commit(2, 9, 10).setGroup("other").build()), 0)
                .getStatus())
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

  /** Through one pool, whose view each entry leaves to the next. */
  @Property
  void keepsEachGroupsLastCommitWhole(@ForAll long seed) {
    var random = new Random(seed);
    var pool = new EntryPool(1 << 20);
    var subject = new CommitTable(List.of(), List.of());
    var expected = new LinkedHashMap<String, Commit>();
    for (int counter = 1; counter < 40; counter++) {
      var commit =
          commit(1, counter, random.nextLong() >> random.nextInt(64))
              .setGroup(List.of("", "a", "b", "ab", "é").get(random.nextInt(5)))
              .setGroupCreation(random.nextInt(2))
              .setMetadata("ü".repeat(random.nextInt(2) * random.nextInt(100)))
              .setConnection(random.nextLong())
              .setDrop(random.nextInt(5) == 0);
      Commit sent = random.nextInt(5) == 0 ? commit.clearOffset().build() : commit.build();
      subject.commit(
          pool.read(pool.encode(Entry.newBuilder().setCommit(sent).build())).commit(), 0);
      if (sent.getDrop()) {
        expected.computeIfPresent(
            sent.getGroup(),
            (_, last) -> last.getGroupCreation() == sent.getGroupCreation() ? null : last);
      } else {
        expected.put(sent.getGroup(), sent);
      }

      assertThat(subject.all()).containsExactlyElementsOf(expected.values());
      assertThat(subject.heapBytes())
          .isEqualTo(new CommitTable(subject.all(), List.of()).heapBytes());
    }
  }

  @Test
  void listsOneShardsCommitsInPages() {
    List<String> groups = IntStream.range(100, 300).mapToObj(i -> i + "g".repeat(1_000)).toList();
    groups.reversed().forEach(group -> send(commit(1, 1, 5).setGroup(group)));
    send(commit(1, 1, 5).setToken(Token.newBuilder().setShard(1)));
    var listed = new ArrayList<String>();
    var page = Request.ListCommits.newBuilder();
    int pages = 0;

    for (Reply reply = table.list(page.build()); reply.getCommitsCount() > 0; pages++) {
      reply.getCommitsList().forEach(commit -> listed.add(commit.getGroup()));
      reply = table.list(page.setAfterGroup(listed.getLast()).build());
    }

    assertThat(listed).isEqualTo(groups);
    assertThat(pages).isGreaterThan(1);
  }

  @Test
  void aFullTableTakesACommittedTransactionsOffsetFromLevel10() {
    String metadata = "m".repeat(1 << 20);
    for (int group = 0; !table.isFull(0); group++) {
      send(commit(1, 1, 10).setGroup("other" + group).setMetadata(metadata));
    }
    var decided = CommitView.of(commit(1, 1, 10).setDecided(true).build());

    assertThat(table.commit(decided, FeatureLevel.TRANSACTIONS).getStatus())
        .isEqualTo(Status.REFUSED);
    assertThat(table.commit(decided, FeatureLevel.WHOLE_TRANSACTIONS).getStatus())
        .isEqualTo(Status.OK);
  }

  private Status send(Commit.Builder commit) {
    return table.commit(CommitView.of(commit.build()), 0).getStatus();
  }

  private static Commit.Builder commit(int shardEpoch, int counter, long offset) {
    return Commit.newBuilder()
        .setGroup("group")
        .setOffset(offset)
        .setToken(Token.newBuilder().setShardEpoch(shardEpoch).setCounter(counter));
  }
}
