package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.CleanedState;
import dev.baton.core.proto.Compact;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Open;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Trim;
import dev.baton.core.proto.WriteOff;
import dev.baton.core.testing.Samples;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompactionFoldTest {
  private PartitionState state = new PartitionState(Samples.emptyPartition());

  @Test
  void aPartitionThatWasNeverCompactedWritesNothingThatEarlierBuildsLack() {
    write(5);
    apply(Entry.newBuilder().setTrim(Trim.newBuilder().setBeforeOffset(5)));
    apply(Entry.newBuilder().setOpen(Open.newBuilder().setLeader(1)));

    assertThat(state.snapshot().getData().hasCleaned()).isFalse();
  }

  @Test
  void aSealEndsThePassAndItsSlotsAreNotReservedAgain() {
    write(5);
    long abandoned = offer(5);

    var renewal = Seal.newBuilder().setNext(Samples.leg(2, Samples.CLUSTER, List.of(1, 2, 3)));
    apply(Entry.newBuilder().setSeal(renewal));

    assertThat(swap(abandoned)).isEqualTo(Status.REFUSED);
    assertThat(offer(5)).isGreaterThanOrEqualTo(abandoned + Slots.RESERVED);
  }

  @Test
  void aWriteOffEndsThePassAndTakesTheEndBackToTheLastCleanedRecord() {
    write(5);
    swap(offer(5));
    write(3);
    long slot = offer(8);

    var lost =
        WriteOff.newBuilder()
            .setKey(Samples.PARTITION.packed())
            .setChunk(state.data().records().first());
    apply(Entry.newBuilder().setWriteOff(lost));

    assertThat(swap(slot)).isEqualTo(Status.REFUSED);
    assertThat(state.data().endOffset()).isEqualTo(5);
    assertThat(state.data().records().nextOffset()).isEqualTo(8);
  }

  @Test
  void aWindowMustEndWithAClosedChunk() {
    write(5);
    apply(Entry.newBuilder().setRecords(Samples.records("open", 2)));

    assertThat(Stream.of(4, 7, 5).map(this::clean))
        .containsExactly(Status.REFUSED, Status.REFUSED, Status.OK);
  }

  @Test
  void marksAreThinnedEvenlyAndKeepTheOldestAndTheLatest() {
    write(5);
    swap(offer(5));
    for (int i = 1; i <= 1_000; i++) {
      apply(Compact.newBuilder().setMark(Compact.Mark.newBuilder().setOffset(i).setAtMs(i)));
    }

    List<Long> times = state.data().cleaned().marks().stream().map(Compact.Mark::getAtMs).toList();
    assertThat(times).hasSize(16).startsWith(1L).endsWith(1_000L);
    assertThat(IntStream.range(1, 16).mapToLong(i -> times.get(i) - times.get(i - 1)))
        .allMatch(it -> it < 1_000 / 7);
  }

  /** The node may already have taken the listed chunk out of the store that was set aside. */
  @Test
  void aRecoveryKeepsAListedChunkThatNoLaterSlotCoversAndIgnoresDeadSlots() {
    write(5);
    long dead = offer(5);
    swap(dead);
    long live = offer(5);
    swap(live);
    Chunk listed = state.data().firstChunk();
    Chunk later = found(live + 1, 5, 9);

    state
        .data()
        .skipTo(
            CleanedState.newBuilder()
                .addChunks(found(dead, 0, 4))
                .addChunks(later)
                .setCleanedTo(9)
                .build());
    assertThat(state.data().chunks()).containsExactly(listed, later);

    Chunk merged = found(live + 2, 0, 12);
    state.data().skipTo(CleanedState.newBuilder().addChunks(merged).setCleanedTo(12).build());
    assertThat(state.data().chunks()).containsExactly(merged);
  }

  private static Chunk found(long slot, long from, long to) {
    return Chunk.newBuilder()
        .setAddress(Slots.start(slot))
        .setFirstOffset(from)
        .setEndOffset(to)
        .setClosed(true)
        .build();
  }

  private void write(int records) {
    long first = state.data().endOffset();
    apply(Entry.newBuilder().setRecords(Samples.records("some", records)));
    apply(Compact.newBuilder().setCut(Compact.Cut.newBuilder().setFirstOffset(first)));
  }

  private Status clean(long end) {
    return apply(Compact.newBuilder().setClean(Compact.Clean.newBuilder().setEndOffset(end)));
  }

  /** Begins a pass, offers one chunk for all of it, and gives its slot. */
  private long offer(long end) {
    clean(end);
    long slot = state.data().cleaned().pass().getFirstSlot();
    var chunk = Chunk.newBuilder().setEndOffset(end).setAddress(Slots.start(slot)).setClosed(true);
    var offer = Compact.Offer.newBuilder().setFirstSlot(slot).setEndOffset(end).addChunks(chunk);
    assertThat(apply(Compact.newBuilder().setOffer(offer))).isEqualTo(Status.OK);
    return slot;
  }

  private Status swap(long slot) {
    return apply(Compact.newBuilder().setSwap(Compact.Swap.newBuilder().setFirstSlot(slot)));
  }

  private Status apply(Compact.Builder step) {
    return apply(Entry.newBuilder().setCompact(step));
  }

  /** Each entry meets a state that has just come from a snapshot. */
  private Status apply(Entry.Builder entry) {
    state = new PartitionState(state.snapshot());
    entry.setLeg(state.route().getLeg().getNumber()).setTerm(1);
    return state.apply(entry.build(), Samples.NO_STORE).getStatus();
  }
}
