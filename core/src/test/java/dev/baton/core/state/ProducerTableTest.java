package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.baton.core.model.ProducerOwners;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Producer;
import dev.baton.core.proto.Reply;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerTableTest {
  private static final long PRODUCER = 7;

  private ProducerTable table = new ProducerTable(DataState.getDefaultInstance());
  private long endOffset;
  private int fingerprint = 1;
  private boolean resumes;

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
      table.admit(PRODUCER + week, 0, 0, 1, 0, false, 0, endOffset++, week * 7L * 24 * 3_600_000L);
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
      table.admit(PRODUCER, 0, sequence, 1, 0, false, sequence < 8 ? 1001 : 2001, endOffset++, 0);
    }

    assertThat(send(0, 3, 1)).isEqualTo("already at 3");
    assertThat(send(0, 7, 1)).isEqualTo("already at 7");
    assertThat(send(0, 95, 1)).isEqualTo("already at 95");
  }

  @Property
  void packingLosesNothing(
      @ForAll int epoch,
      @ForAll int next,
      @ForAll int owner,
      @ForAll @Size(15) List<Long> numbers,
      @ForAll @Size(5) List<Integer> fingerprints,
      @ForAll @Size(max = 200) byte[] old) {
    Producer stored =
        Producer.newBuilder()
            .setEpoch(epoch)
            .setNextSequence(next)
            .addAllBatches(numbers)
            .addAllFingerprints(fingerprints)
            .build();

    byte[] row = Sequences.of(stored).pack(old, owner);

    assertThat(Sequences.of(row).stored().build()).isEqualTo(stored);
    assertThat(Sequences.ownerOf(Sequences.of(row).pack(row))).isEqualTo(owner);
  }

  @Test
  void aBatchOfAnotherSizeIsNotARetry() {
    send(0, 0, 2);

    assertThat(send(0, 0, 3)).isEqualTo("OUT_OF_SEQUENCE");
    assertThat(send(0, 1, 1)).isEqualTo("OUT_OF_SEQUENCE");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherRecordsOfTheSameSizeAreNotARetryEvenAfterASnapshot(boolean atLevelFour) {
    if (atLevelFour) {
      table.leaveLegacyRules();
    }
    send(0, 0, 2);
    restore();

    assertThat(send(0, 0, 2)).isEqualTo("already at 0");
    fingerprint = 2;
    assertThat(send(0, 0, 2)).isEqualTo("OUT_OF_SEQUENCE");
    assertThat(table.acknowledgement(PRODUCER, ProducerOwners.NONE, 0, 0, 2, fingerprint)).isNull();
    fingerprint = 0;
    assertThat(send(0, 0, 2)).as("through a node of 0.1.0").isEqualTo("already at 0");
  }

  @Test
  void aRetryThatIsTooOldIsToldWhereTheNextBatchThatIsRememberedLies() {
    IntStream.range(0, 8).forEach(sequence -> send(0, sequence, 1));

    assertThat(table.acknowledgement(PRODUCER, ProducerOwners.NONE, 0, 1, 1, 0))
        .returns(3L, Reply::getStoredBefore)
        .returns(true, Reply::getPresumedRetry);
  }

  @Test
  void aProducerThatResumesIsNeverToldThatAnEarlierBatchIsStored() {
    resumes = true;
    assertThat(send(0, 50, 1)).as("below feature level 4").isEqualTo("SEQUENCE_GAP");
    table.leaveLegacyRules();
    IntStream.range(50, 60)
        .forEach(sequence -> assertThat(send(0, sequence, 1)).isEqualTo("stored"));
    restore();

    assertThat(send(0, 49, 1)).isEqualTo("OUT_OF_SEQUENCE");
    assertThat(send(0, 50, 1)).isEqualTo("already at -1");
    assertThat(send(0, 61, 1)).isEqualTo("SEQUENCE_GAP");
    assertThat(send(1, 1, 1)).isEqualTo("SEQUENCE_GAP");
  }

  @Test
  void aKnownProducersBatchesAllocateNothing() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    for (int sequence = 0; sequence < 1_000_000; sequence++) {
      table.acknowledgement(PRODUCER, ProducerOwners.NONE, 0, sequence, 1, sequence);
      table.admit(PRODUCER, 0, sequence, 1, sequence, false, sequence >> 16, sequence, sequence);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(1_000_000);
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
      Reply verdict = subject.admit(PRODUCER, 0, batch * 3, 3, 0, false, 0, next, 0);
      assertThat(verdict == null).isEqualTo(batch == next);
      if (verdict == null) {
        next++;
      } else if (Replies.isOk(verdict)) {
        assertThat(verdict.getOffset()).isEqualTo(next - batch <= 5 ? batch : -1);
      }
    }
  }

  private String send(int epoch, int sequence, int count) {
    Reply verdict =
        table.admit(PRODUCER, epoch, sequence, count, fingerprint, resumes, 0, endOffset, 0);
    if (verdict == null) {
      endOffset += count;
      return "stored";
    }
    return Replies.isOk(verdict) ? "already at " + verdict.getOffset() : verdict.getStatus().name();
  }

  private void restore() {
    DataState.Builder state = DataState.newBuilder();
    table.writeTo(state);
    table = new ProducerTable(state.build());
  }
}
