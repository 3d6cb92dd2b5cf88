package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.DataState;
import dev.baton.core.proto.ForgetProducers;
import dev.baton.core.proto.Refuse;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RefusalsTest {
  private static final long ID = 7;
  private static final long INDEX = 100;

  private ProducerTable table = new ProducerTable(DataState.getDefaultInstance());

  @Test
  void aRefusalIsInTheSnapshotUntilItsProducerIsPastIt() {
    table.refuse(batch(0, 0).build(), INDEX);
    table = new ProducerTable(snapshot());

    assertThat(table.bar(ID, 0, 0, 0, false, INDEX - 1)).returns(INDEX, Reply::getRefusedAtIndex);
    assertThat(table.bar(ID, 0, 0, 0, false, INDEX)).isNull();
    assertThat(store(0, 0)).isNull();
    assertThat(snapshot().getRefusalsList()).isEmpty();
  }

  @Test
  void aBatchThatIsStoredOrWhoseGapHasClosedIsNotRefused() {
    store(0, 0);

    assertThat(table.refuse(batch(0, 0).build(), INDEX).getStatus()).isEqualTo(Status.OK);
    assertThat(table.refuse(batch(0, 1).setForGap(true).build(), INDEX).getStatus())
        .isEqualTo(Status.NOT_YET);
    assertThat(snapshot().getRefusalsList()).isEmpty();
  }

  @Test
  void aRefusalInANewEpochKeepsThoseOfTheOldOne() {
    store(0, 0);
    table.refuse(batch(0, 1).build(), INDEX);
    table.refuse(batch(1, 5).build(), INDEX + 1);

    assertThat(table.bar(ID, 0, 1, 0, false, 0)).isNotNull();
    assertThat(table.bar(ID, 1, 0, 0, false, 0)).isNull();
  }

  @Test
  void aSpanOfRefusalsMayWrap() {
    table.refuse(batch(0, Integer.MAX_VALUE).build(), INDEX);
    table.refuse(batch(0, 1).build(), INDEX + 1);

    assertThat(table.bar(ID, 0, Integer.MAX_VALUE, 0, true, 0)).isNotNull();
    assertThat(table.bar(ID, 0, 1, 0, true, 0)).isNotNull();
    assertThat(table.bar(ID, 0, 2, 0, true, 0)).isNull();
  }

  @Test
  void aProducerThatHasStoredNothingTakesRoomUntilItIsForgottenAndThenStaysBarred() {
    table.refuse(batch(0, 0).build(), INDEX);
    forgetAfter(1_000);
    assertThat(table.size()).isOne();

    forgetAfter(3_600_000);

    assertThat(table.size()).isZero();
    assertThat(store(0, 0)).isEqualTo(ProducerTable.FORGOTTEN);
  }

  @Test
  void soDoesOneThatWasRefusedInALaterEpochThanItHasStored() {
    store(0, 0);
    table.refuse(batch(1, 0).build(), INDEX);

    forgetAfter(3_602_000);

    assertThat(table.size()).isZero();
    assertThat(store(1, 0)).isEqualTo(ProducerTable.FORGOTTEN);
  }

  private void forgetAfter(long ms) {
    table.forget(
        ForgetProducers.newBuilder().setElapsedMs(ms).setIdleMs(3_600_000).setAtMost(1).build());
  }

  private @Nullable Reply store(int epoch, int sequence) {
    return table.admit(ID, epoch, sequence, 1, 0, false, 0, sequence, 0);
  }

  private static Refuse.Builder batch(int epoch, int sequence) {
    return Refuse.newBuilder()
        .setProducerId(ID)
        .setProducerEpoch(epoch)
        .setFirstSequence(sequence)
        .setCount(1);
  }

  private DataState snapshot() {
    var state = DataState.newBuilder();
    table.writeTo(state);
    return state.build();
  }
}
