package dev.baton.core.history;

import static dev.baton.core.testing.SampleTransactions.batch;
import static dev.baton.core.testing.SampleTransactions.marker;
import static dev.baton.core.testing.SampleTransactions.name;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import org.junit.jupiter.api.Test;

class SpanScanTest {
  private final SpanScan scan = new SpanScan(0);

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
