package dev.baton.core.leg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.baton.core.codec.AppendMessage;
import dev.baton.core.codec.EncodedEntry;
import dev.baton.core.codec.EntryPool;
import dev.baton.core.model.Ballot;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.NoOp;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.state.PartitionState;
import dev.baton.core.testing.RandomLog;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PersistentStateTest {
  private static final int LENGTH = 80;

  private final TestNode node = new TestRealm().start(1);
  private final PersistentState persistent = open(node, Samples.emptyPartition());

  @Property(tries = 100)
  void replayFromAnyCheckpointGivesTheLiveState(@ForAll Random random) {
    var truth = new RandomLog(random, LENGTH);
    TestNode liveNode = new TestRealm().start(1);
    PersistentState live = open(liveNode, Samples.emptyPartition());
    live.checkpoint();
    follow(truth, live, random);

    List<JournalRecord> journal = liveNode.journal.records();
    for (int first = 0; first < journal.size(); first++) {
      if (journal.get(first).hasCheckpoint()) {
        TestNode restarted = new TestRealm().start(1);
        PersistentState replayed =
            open(restarted, journal.get(first).getCheckpoint().getSnapshot());
        journal.subList(first, journal.size()).forEach(replayed::replay);

        assertThat(replayed.state().route()).isEqualTo(live.state().route());
        assertThat(replayed.commitIndex()).isLessThanOrEqualTo(live.commitIndex());
        // A commit point that changes no route is written only with the next entry.
        replayed.commit(live.commitIndex(), PersistentState.Outcomes.IGNORE);
        assertThat(replayed.state().snapshot())
            .isEqualTo(truth.snapshots.get((int) live.commitIndex()));
        assertThat(tail(replayed)).isEqualTo(tail(live));
        assertThat(replayed.term()).isEqualTo(live.term());
        assertThat(replayed.mayVoteFor(Samples.member(3)))
            .isEqualTo(live.mayVoteFor(Samples.member(3)));
        if (first == 0) {
          long from = firstUnreleasedOffset(truth, live);
          assertThat(restarted.store.batches(Samples.PARTITION).tailMap(from))
              .isEqualTo(liveNode.store.batches(Samples.PARTITION).tailMap(from));
        }
      }
    }
  }

  @Test
  void aReplayStoresNothingForWhichTheDiskHadNoRoom() {
    add(persistent, 0, List.of(Samples.entry(1, "acknowledged")), 0);
    persistent.withoutStoringAfter(
        1,
        () -> {
          add(persistent, 1, List.of(Samples.entry(1, "skipped")), 2);
          persistent.commit(2, PersistentState.Outcomes.IGNORE);
        });

    TestNode restarted = new TestRealm().start(1);
    PersistentState replayed = open(restarted, Samples.emptyPartition());
    node.journal.records().forEach(replayed::replay);

    assertThat(replayed.commitIndex()).isEqualTo(2);
    assertThat(restarted.store.batches(Samples.PARTITION))
        .hasSize(1)
        .isEqualTo(node.store.batches(Samples.PARTITION));
  }

  @Test
  void storesThePartOfItsTailThatASnapshotVouchesFor() {
    add(
        persistent,
        0,
        List.of(Samples.entry(1, "acknowledged"), Samples.entry(1, "overwritten")),
        0);

    persistent.install(
        stateAfter(Samples.entry(1, "acknowledged"), Samples.entry(2, "b"), Samples.entry(2, "c")));

    assertThat(node.store.batches(Samples.PARTITION).values())
        .extracting(batch -> batch.getPayload().toStringUtf8())
        .containsExactly("acknowledged");
    assertThat(persistent.commitIndex()).isEqualTo(3);
    assertThat(tail(persistent)).isEmpty();
  }

  @Test
  void keepsATailThatReachesBeyondASnapshot() {
    add(persistent, 0, List.of(Samples.entry(1, "a"), Samples.entry(1, "b")), 0);

    persistent.install(stateAfter(Samples.entry(1, "a")));

    assertThat(tail(persistent)).containsExactly(Samples.entry(1, "b"));
  }

  @Test
  void aLateCopyOfEarlierEntriesDoesNotCutTheTail() {
    add(persistent, 0, List.of(Samples.entry(1, "a"), Samples.entry(1, "b")), 0);
    add(persistent, 0, List.of(Samples.entry(1, "a")), 0);

    assertThat(tail(persistent)).hasSize(2);
    assertThat(node.journal.records()).hasSize(1);
  }

  @Test
  void refusesEntriesThatLeaveAGapOrContradictItsLog() {
    add(persistent, 0, List.of(Samples.entry(1, "a"), Samples.entry(1, "b")), 0);
    persistent.commit(1, PersistentState.Outcomes.IGNORE);
    List<Entry> rival = List.of(Samples.entry(2, "rival"));

    assertThat(continuesWith(3, new Ballot(1, 1), rival)).isFalse();
    assertThat(continuesWith(2, new Ballot(1, 2), rival)).isFalse();
    assertThat(continuesWith(0, Ballot.NONE, rival)).isFalse();
    assertThat(continuesWith(1, new Ballot(1, 1), rival)).isTrue();
  }

  @Test
  void votesOnceInATermAndForOneIncarnation() {
    persistent.enterTerm(2, Samples.member(2));

    assertThat(persistent.mayVoteFor(Samples.member(2))).isTrue();
    assertThat(persistent.mayVoteFor(Samples.member(3))).isFalse();
    assertThat(persistent.mayVoteFor(Samples.member(2).toBuilder().setIncarnation(9).build()))
        .isFalse();
    assertThatIllegalStateException().isThrownBy(() -> persistent.enterTerm(1, null));
  }

  @Test
  void aCommittedSealDropsItsNoOpsAndStartsTheTermsAgain() {
    Seal.Builder seal =
        Seal.newBuilder().setNext(Samples.leg(2, Samples.CLUSTER, List.of(1, 2, 4)));
    persistent.enterTerm(5, Samples.member(2));
    add(
        persistent,
        0,
        List.of(
            Entry.newBuilder().setLeg(1).setTerm(1).setSeal(seal).build(),
            Entry.newBuilder().setLeg(1).setTerm(5).setNoOp(NoOp.getDefaultInstance()).build()),
        0);

    persistent.commit(2, PersistentState.Outcomes.IGNORE);

    assertThat(persistent.log().lastIndex()).isEqualTo(1);
    assertThat(persistent.term()).isEqualTo(Ballot.FIRST_TERM);
    assertThat(persistent.mayVoteFor(Samples.member(4))).isTrue();
  }

  /** Takes a follower's steps at random, with tails from leaders that are later deposed. */
  private static void follow(RandomLog truth, PersistentState live, Random random) {
    int agreed = 0;
    for (int step = random.nextInt(60); step > 0; step--) {
      int ahead = Math.min(agreed + random.nextInt(8), LENGTH);
      switch (random.nextInt(8)) {
        case 0 -> live.checkpoint();
        case 1 -> live.enterTerm(live.term() + 1, Samples.member(2 + random.nextInt(2)));
        case 2 ->
            add(live, agreed, List.of(Samples.entry(1_000 + step, "doomed")), live.commitIndex());
        case 3 -> {
          int index = Math.min((int) live.commitIndex() + 1 + random.nextInt(12), LENGTH);
          live.install(truth.snapshots.get(index));
          agreed = Math.max(agreed, index);
        }
        case 4, 5 ->
            live.commit(
                random.nextLong(live.commitIndex(), agreed + 1), PersistentState.Outcomes.IGNORE);
        default -> {
          add(live, agreed, truth.entries.subList(agreed, ahead), live.commitIndex());
          agreed = ahead;
        }
      }
    }
  }

  /**
   * A snapshot does not vouch for the legs before a released one, so a replay may leave a hole
   * there. Every member of the released leg has shown that it holds those records.
   */
  private static long firstUnreleasedOffset(RandomLog truth, PersistentState persistent) {
    List<Snapshot.TermStart> terms = persistent.state().snapshot().getTermsList();
    int index = terms.isEmpty() ? 0 : (int) terms.getFirst().getIndex() - 1;
    return truth.snapshots.get(index).getData().getEndOffset();
  }

  private static PersistentState open(TestNode node, Snapshot snapshot) {
    return new PersistentState(node.host, new EntryPool(1 << 20), node.store, snapshot);
  }

  private static List<Entry> tail(PersistentState persistent) {
    return persistent.tail();
  }

  private static Snapshot stateAfter(Entry... entries) {
    var state = new PartitionState(Samples.emptyPartition());
    Stream.of(entries).forEach(entry -> state.apply(entry, Samples.NO_STORE));
    return state.snapshot();
  }

  private static void add(
      PersistentState to, long after, List<Entry> entries, long committedThrough) {
    to.add(
        after,
        entries.stream().map(EncodedEntry::of).toList(),
        after + entries.size(),
        committedThrough);
  }

  private boolean continuesWith(long after, Ballot previous, List<Entry> entries) {
    var append = new AppendMessage();
    append.previousIndex = after;
    append.previousLeg = previous.leg();
    append.previousTerm = previous.term();
    entries.forEach(entry -> append.entries.add(EncodedEntry.of(entry)));
    return persistent.continuesWith(append);
  }
}
