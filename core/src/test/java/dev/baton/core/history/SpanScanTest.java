package dev.baton.core.history;

import static dev.baton.core.testing.SampleTransactions.batch;
import static dev.baton.core.testing.SampleTransactions.marker;
import static dev.baton.core.testing.SampleTransactions.name;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.TransactionsState.Span;
import dev.baton.core.state.AbortSketch;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpanScanTest {
  private SpanScan scan = new SpanScan(0);

  @Test
  void itNeedReadOnlyUntilWhatWasOpenHasEnded() {
    write(0, 1);
    write(1, 2);
    assertThat(scan.hasSettledAllBefore(1)).isFalse();

    end(2, 1, false);
    write(0, 1);

    assertThat(scan.hasSettledAllBefore(1)).isTrue();
    assertThat(scan.hasSettledAllBefore(2)).isFalse();
    assertThat(scan.aborted(0, 1)).map(AbortedTransaction::getMarkerOffset).containsExactly(2L);
  }

  @Test
  void aCommitAfterLostRecordsDoesNotShowThoseBeforeThem() {
    write(0, 1);
    scan.skipTo(5);
    write(5, 1);
    end(6, 1, true);

    assertThat(scan.aborted(0, 1)).map(AbortedTransaction::getFirstOffset).containsExactly(0L);
    assertThat(scan.aborted(5, 7)).isEmpty();
  }

  @Test
  void whatIsOpenAtLostRecordsIsHiddenUpToItsLastRecord() {
    ByteString payload = batch(name(1, 0, 0), 0).getPayload();
    scan.add(Batch.newBuilder().setCount(5).setPayload(payload).build());
    scan.skipTo(9);

    assertThat(scan.aborted(4, 5)).map(AbortedTransaction::getMarkerOffset).containsExactly(4L);
  }

  @Test
  void aSketchClearsNoAbortedTransactionAndAllOthersBeforeOneSmallGap() {
    for (int seed = 0; seed < 500; seed++) {
      checkASketch(new Random(seed), 1 + seed % 4);
    }
  }

  private void checkASketch(Random random, int gaps) {
    scan = new SpanScan(0);
    Span.Builder span = Span.newBuilder().setTo(1_000);
    var sketch = new AbortSketch(span.build());
    var lost = new BitSet();
    random.ints(gaps, 0, 200).forEach(from -> lost.set(from, from + 1 + random.nextInt(40)));
    List<BitSet> open = Stream.generate(BitSet::new).limit(5).toList();
    var aborted = new BitSet();
    for (int offset = 0; offset < span.getTo(); offset++) {
      int producer = random.nextInt(open.size());
      BitSet batches = open.get(producer);
      if (lost.get(offset)) {
        scan.skipTo(offset + 1L);
      }
      if (batches.isEmpty() || random.nextInt(3) > 0) {
        batches.set(offset);
        write(offset, producer);
        continue;
      }
      boolean commit = random.nextBoolean();
      end(offset, producer, commit);
      if (!commit) {
        sketch.add(batches.nextSetBit(0));
        aborted.or(batches);
      }
      batches.clear();
    }
    sketch.writeTo(span);

    List<AbortedTransaction> wronglyHidden =
        scan.aborted(0, span.getTo()).stream()
            .filter(it -> !aborted.get((int) it.getFirstOffset()))
            .toList();
    List<AbortedTransaction> cleared = scan.cleared(span.build(), List.of());
    assertThat(cleared).isSubsetOf(wronglyHidden);
    if (gaps == 1) {
      assertThat(cleared).isEqualTo(wronglyHidden);
    }
  }

  private void write(long offset, long producer) {
    add(offset, batch(name(producer, 0, 0), 0).getPayload());
  }

  private void end(long offset, long producer, boolean commit) {
    add(
        offset,
        ByteString.copyFrom(BatchHeaders.controlBatch(marker(name(producer, 0, 0), commit))));
  }

  private void add(long offset, ByteString payload) {
    scan.add(Batch.newBuilder().setBaseOffset(offset).setCount(1).setPayload(payload).build());
  }
}
