package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Deliver;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Trim;
import dev.baton.core.testing.MemoryStore;
import dev.baton.core.testing.RandomLog;
import dev.baton.core.testing.Samples;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PartitionStateTest {
  private final PartitionState state = new PartitionState(Samples.emptyPartition());
  private final MemoryStore store = new MemoryStore();

  @Property
  void aStateRestoredFromAnySnapshotCarriesOnLikeTheLiveOne(
      @ForAll Random random, @ForAll @IntRange(max = 100) int index) {
    var live = new RandomLog(random, 100);
    var restored = new PartitionState(live.snapshots.get(index));
    assertThat(restored.snapshot()).isEqualTo(live.snapshots.get(index));

    for (int next = index; next < live.entries.size(); next++) {
      assertThat(restored.apply(live.entries.get(next), Samples.NO_STORE))
          .isEqualTo(live.replies.get(next));
      assertThat(restored.snapshot()).isEqualTo(live.snapshots.get(next + 1));
    }
  }

  @Property
  void offsetsAreDenseAndEpochsOnlyRise(@ForAll Random random) {
    var replica = new PartitionState(Samples.emptyPartition());
    var stored = new MemoryStore();
    new RandomLog(random, 100).entries.forEach(entry -> replica.apply(entry, stored));

    long next = 0;
    for (Batch batch : stored.batches(Samples.PARTITION).values()) {
      assertThat(batch.getBaseOffset()).isEqualTo(next);
      next += batch.getCount();
    }
    assertThat(replica.data().endOffset()).isEqualTo(next);
    assertThat(
            stored.batches(Samples.PARTITION).values().stream().map(Batch::getLeaderEpoch).toList())
        .isSorted();
  }

  @Test
  void aRetriedMixedBatchIsScheduledOnceAndARepeatedDeliverAddsNothing() {
    Records.Builder mixed =
        Samples.records("now", 3).setProducerId(7).addScheduled(Scheduled.newBuilder().setDueMs(5));
    assertThat(apply(Entry.newBuilder().setRecords(mixed)).getOffset()).isEqualTo(-1);
    assertThat(apply(Entry.newBuilder().setRecords(mixed)).getOffset()).isEqualTo(-1);
    assertThat(state.data().endOffset()).isEqualTo(2);
    assertThat(state.data().schedule().pending()).isEqualTo(1);

    Batch waiting = store.batches(Samples.PARTITION.lane(0)).firstEntry().getValue();
    Deliver.Builder deliver =
        Deliver.newBuilder().addMessages(Deliver.Message.newBuilder().setBatch(waiting));
    apply(Entry.newBuilder().setDeliver(deliver));
    apply(Entry.newBuilder().setDeliver(deliver));

    assertThat(state.data().endOffset()).isEqualTo(3);
    assertThat(state.data().schedule().pending()).isZero();
  }

  @Test
  void aTrimNeverGoesBackOrPastTheEnd() {
    apply(Entry.newBuilder().setRecords(Samples.records("five", 5)));

    assertThat(trim(3).getStartOffset()).isEqualTo(3);
    assertThat(trim(1).getStartOffset()).isEqualTo(3);
    assertThat(trim(6).getStatus()).isEqualTo(Status.OFFSET_OUT_OF_RANGE);
    assertThat(state.data().startOffset()).isEqualTo(3);
  }

  @Test
  void aSealThatChangesMembersClosesTheChunkSoThatItIsVerified() {
    apply(Entry.newBuilder().setRecords(Samples.records("five", 5)));
    apply(
        Entry.newBuilder()
            .setSeal(Seal.newBuilder().setNext(Samples.leg(2, "green", List.of(4, 5, 6)))));

    assertThat(state.route().getSealOffset()).isEqualTo(5);
    assertThat(state.route().getVersion()).isEqualTo(2);
    assertThat(state.data().records().chunks()).singleElement().matches(Chunk::getClosed);
    assertThatIllegalStateException()
        .isThrownBy(() -> state.apply(Samples.entry(1, "of the sealed leg"), store))
        .withMessageContaining("open leg");
  }

  @Test
  void nothingFollowsAFinalSeal() {
    apply(Entry.newBuilder().setSeal(Seal.getDefaultInstance()));

    assertThatIllegalStateException().isThrownBy(() -> trim(0)).withMessageContaining("final seal");
  }

  private Reply trim(long offset) {
    return apply(Entry.newBuilder().setTrim(Trim.newBuilder().setBeforeOffset(offset)));
  }

  private Reply apply(Entry.Builder entry) {
    return state.apply(entry.setLeg(1).setTerm(1).build(), store);
  }
}
