package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.ProducerOwners;
import dev.baton.core.model.ProducerRanges;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.ForgetProducers;
import dev.baton.core.proto.Refuse;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a table keeps of the producers whose rows it gives up. */
class IdleProducersTest {
  private static final long HOUR_MS = 3_600_000;

  private ProducerTable table = new ProducerTable(DataState.getDefaultInstance());

  @Test
  void aRetryIsKnownByItsSequenceAndANewBatchGoesOnInItsEpoch() {
    send(1, 0, 0xA);
    send(1, 1, 0xB);

    forgetAll();

    assertThat(table.size()).isZero();
    assertThat(ProducerRanges.cover(table.everyone(), 1, 0)).isTrue();
    assertThat(table.isNewcomer(1, 0)).as("it needs room again").isTrue();
    assertThat(send(1, 1, 0xB)).returns(Status.OK, Reply::getStatus).returns(1L, Reply::getOffset);
    assertThat(send(1, 1, 0xC)).returns(Status.OUT_OF_SEQUENCE, Reply::getStatus);
    assertThat(send(1, 0, 0xA)).returns(true, Reply::getPresumedRetry);
    assertThat(send(1, 3, 0xD)).returns(Status.SEQUENCE_GAP, Reply::getStatus);
    assertThat(send(1, 2, 0xC)).isNull();
  }

  @Test
  void itsOwnerAndItsRefusalsComeBackWithIt() {
    send(1, 0, 0xA);
    table.owners().claim(1, ProducerOwners.of("ann"));
    var refusal = Refuse.newBuilder().setProducerId(1).setFirstSequence(1).setCount(1);
    table.refuse(refusal.build(), 7);

    forgetAll();

    assertThat(table.refuse(refusal.setOwner(ProducerOwners.of("eve")).build(), 8))
        .returns(true, Reply::getHasOtherOwner);
    assertThat(table.bar(1, 0, 1, 0, false, 0)).returns(7L, Reply::getRefusedAtIndex);
  }

  @Test
  void soDoesWhereItResumed() {
    table.leaveLegacyRules();
    table.admit(1, 0, 5, 1, 0xA, true, 0, 0, 0);

    forgetAll();

    assertThat(send(1, 4, 0xB)).returns(Status.OUT_OF_SEQUENCE, Reply::getStatus);
  }

  @Test
  void theyTakeBoundedRoomAndTheOldestAreDroppedAndRefused() {
    int rows = 1_000;
    int all = 10 * rows;
    for (int producer = 0; producer < all; producer++) {
      send(producer, 0, producer);
      if (table.size() == rows) {
        forgetAll();
      }
    }

    assertThat(table.idleBytes()).isLessThan(60L * rows);
    for (int producer = 0; producer < all; producer++) {
      boolean isKept = producer >= all - IdleProducers.KEPT_PER_ROW * rows;
      assertThat(table.mayHaveDropped(producer, 0)).isEqualTo(!isKept);
      assertThat(send(producer, 1, 0)).isEqualTo(isKept ? null : ProducerTable.FORGOTTEN);
    }
  }

  @Property(tries = 10)
  void noRetryIsStoredHoweverProducersSleepAndWake(@ForAll long seed) {
    table = new ProducerTable(DataState.getDefaultInstance());
    var random = new Random(seed);
    int[] next = new int[1_500];
    for (int step = 1; step <= 6_000; step++) {
      int producer = random.nextInt(next.length);
      if (next[producer] > 0) {
        assertThat(send(producer, next[producer] - 1, step))
            .returns(Status.OUT_OF_SEQUENCE, Reply::getStatus);
      }
      assertThat(send(producer, next[producer]++, -step)).isNull();
      if (step % 600 == 0) {
        forgetAll();
      }
    }
  }

  /** A batch of one record, whose offset is its sequence. */
  private @Nullable Reply send(long producer, int sequence, int fingerprint) {
    table.recall(producer);
    long nowMs = table.advance(1, 0);
    return table.admit(producer, 0, sequence, 1, fingerprint, false, 0, sequence, nowMs);
  }

  /** The table then comes from a snapshot, as after a handoff. */
  private void forgetAll() {
    var order = ForgetProducers.newBuilder().setElapsedMs(2 * HOUR_MS).setIdleMs(HOUR_MS);
    table.forget(order.setAtMost(Integer.MAX_VALUE).setKeepsIdle(true).build());
    var state = DataState.newBuilder();
    table.writeTo(state);
    table = new ProducerTable(state.build());
  }
}
