package dev.baton.core.state;

import static dev.baton.core.testing.SampleTransactions.batch;
import static dev.baton.core.testing.SampleTransactions.marker;
import static dev.baton.core.testing.SampleTransactions.name;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Begin;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Transaction;
import dev.baton.core.testing.Samples;
import org.junit.jupiter.api.Test;

/** An old client's batch does not name its transaction, and a loss can take the Begin that did. */
class StoredTransactionsTest {
  private static final Transaction COMMITTED = name(1, 0, 1);
  private static final Transaction NEXT = name(1, 0, 2);

  private PartitionState state = new PartitionState(Samples.emptyPartition());

  @Test
  void aStoredBatchIsNotCommittedByTheMarkerOfAnEmptyTransactionBeforeIt() {
    apply(Entry.newBuilder().setBegin(Begin.newBuilder().setTransaction(COMMITTED)));
    Batch stored = Batch.newBuilder().setCount(1).setPayload(batch(NEXT, 0).getPayload()).build();

    new StoredTransactions(state.data()).add(StoredTransactions.Header.of(stored));
    apply(Entry.newBuilder().setMarker(marker(COMMITTED, true)));

    assertThat(state.data().stability().openFrom()).isZero();
  }

  @Test
  void noBatchJoinsATransactionThatWasOpenAtALoss() {
    apply(Entry.newBuilder().setBegin(Begin.newBuilder().setTransaction(COMMITTED)));
    Snapshot.Builder recovered = state.snapshot().toBuilder();
    recovered.getDataBuilder().getTransactionsBuilder().getOpenBuilder(0).setBeforeLoss(true);
    state = new PartitionState(recovered.build());

    assertThat(apply(Entry.newBuilder().setRecords(batch(NEXT, 0))))
        .isEqualTo(Status.NOT_IN_TRANSACTION);
  }

  private Status apply(Entry.Builder entry) {
    entry.setLeg(1).setTerm(1).setFeatureLevel(FeatureLevel.TRANSACTIONS);
    return state.apply(entry.build(), BatchSink.NONE).getStatus();
  }
}
