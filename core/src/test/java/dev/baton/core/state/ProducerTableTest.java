package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Producer;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.testing.Samples;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
  private static final long PRODUCER = 7;

  private ProducerTable table = new ProducerTable(DataState.getDefaultInstance());
  private long endOffset;

  @Test
  void aRetryOfTheLastFiveBatchesGetsItsOffsetEvenAfterASnapshot() {
    for (int sequence = 0; sequence < 12; sequence += 2) {
      assertThat(send(0, sequence, 2)).isEqualTo("stored");
    }
    DataState.Builder state = DataState.newBuilder();
    table.writeTo(state);
    table = new ProducerTable(state.build());

    assertThat(send(0, 10, 2)).isEqualTo("already at 10");
    assertThat(send(0, 2, 2)).isEqualTo("already at 2");
    assertThat(send(0, 0, 2)).isEqualTo("already at -1");
    assertThat(send(0, 12, 1)).isEqualTo("stored");
  }

  @Test
  void anIdleProducerShrinksToItsLastBatchAndCarriesOnAfterMonths() {
    send(0, 0, 1);
    send(0, 1, 1);
    for (int week = 1; week <= 20; week++) {
      Records.Builder other = Records.newBuilder().setProducerId(PRODUCER + week).setCount(1);
      table.admit(other.setAppendTimeMs(week * 7L * 24 * 3_600_000L).build(), endOffset++);
    }
    DataState.Builder state = DataState.newBuilder();
    table.writeTo(state);

    assertThat(state.getProducers(0).getBatchesList()).hasSize(3).startsWith(1L);
    assertThat(send(0, 1, 1)).isEqualTo("already at 1");
    assertThat(send(0, 2, 1)).isEqualTo("stored");
  }

  @Test
  void batchesStuckAtTheOldLeaderOutliveAnyNumberSentToTheNewOne() {
    for (int sequence = 0; sequence < 100; sequence++) {
      Records.Builder batch =
          Records.newBuilder().setProducerId(PRODUCER).setCount(1).setFirstSequence(sequence);
      table.admit(batch.setReceivedBy(sequence < 8 ? 1001 : 2001).build(), endOffset++);
    }

    assertThat(send(0, 3, 1)).isEqualTo("already at 3");
    assertThat(send(0, 7, 1)).isEqualTo("already at 7");
    assertThat(send(0, 95, 1)).isEqualTo("already at 95");
  }

  @Property
  void compressionLosesNothing(
      @ForAll int epoch,
      @ForAll int next,
      @ForAll @Size(15) List<Long> numbers,
      @ForAll @Size(max = 200) byte[] old) {
    Producer stored =
        Producer.newBuilder().setEpoch(epoch).setNextSequence(next).addAllBatches(numbers).build();

    byte[] compressed = new Sequences(stored).compress(old);

    assertThat(new Sequences(compressed).stored().build()).isEqualTo(stored);
  }

  @Test
  void aBatchOfAnotherSizeIsNotARetry() {
    send(0, 0, 2);

    assertThat(send(0, 0, 3)).isEqualTo("OUT_OF_SEQUENCE");
    assertThat(send(0, 1, 1)).isEqualTo("OUT_OF_SEQUENCE");
  }

  @Test
  void aBatchThatOvertakesWaitsForItsPredecessor() {
    assertThat(send(0, 2, 1)).isEqualTo("SEQUENCE_GAP");
    assertThat(send(0, 0, 1)).isEqualTo("stored");
    assertThat(send(0, 2, 1)).isEqualTo("SEQUENCE_GAP");
    assertThat(send(0, 1, 1)).isEqualTo("stored");
    assertThat(send(0, 2, 1)).isEqualTo("stored");
  }

  @Test
  void aNewEpochStartsAtZeroAndOnlyThenShutsOutTheOld() {
    send(0, 0, 1);

    assertThat(send(1, 1, 1)).isEqualTo("SEQUENCE_GAP");
    assertThat(send(0, 1, 1)).isEqualTo("stored");
    assertThat(send(1, 0, 1)).isEqualTo("stored");
    assertThat(send(0, 2, 1)).isEqualTo("STALE_PRODUCER_EPOCH");
  }

  @Test
  void sequencesWrapToZeroAsKafkasDo() {
    int last = Integer.MAX_VALUE;
    table =
        new ProducerTable(
            DataState.newBuilder()
                .addProducers(
                    Producer.newBuilder().setId(PRODUCER).setNextSequence(last - 1).build())
                .build());

    assertThat(send(0, 1, 1)).isEqualTo("SEQUENCE_GAP");
    assertThat(send(0, last - 1, 3)).isEqualTo("stored");
    assertThat(send(0, 1, 1)).isEqualTo("stored");
    assertThat(send(0, last - 1, 3)).isEqualTo("already at 0");
  }

  @Property
  void storesEachBatchOnceAndInOrderHoweverTheyArrive(
      @ForAll @Size(max = 200) List<@IntRange(max = 9) Integer> arrivals) {
    var subject = new ProducerTable(DataState.getDefaultInstance());
    int next = 0;
    for (int batch : arrivals) {
      Reply verdict = subject.admit(batch(0, batch * 3, 3), next);
      assertThat(verdict == null).isEqualTo(batch == next);
      if (verdict == null) {
        next++;
      } else if (Replies.isOk(verdict)) {
        assertThat(verdict.getOffset()).isEqualTo(next - batch <= 5 ? batch : -1);
      }
    }
  }

  private String send(int epoch, int sequence, int count) {
    Reply verdict = table.admit(batch(epoch, sequence, count), endOffset);
    if (verdict == null) {
      endOffset += count;
      return "stored";
    }
    return Replies.isOk(verdict) ? "already at " + verdict.getOffset() : verdict.getStatus().name();
  }

  private static Records batch(int epoch, int sequence, int count) {
    return Samples.records("", count)
        .setProducerId(PRODUCER)
        .setProducerEpoch(epoch)
        .setFirstSequence(sequence)
        .build();
  }
}
