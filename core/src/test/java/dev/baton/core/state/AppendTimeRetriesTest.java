package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.testing.Samples;
import org.junit.jupiter.api.Test;

class AppendTimeRetriesTest {
  private PartitionState state = new PartitionState(Samples.emptyPartition());

  @Test
  void aRetryLearnsWhetherItsFirstCopyMayHaveItsLeadersTime() {
    Records stamped = Samples.records("a", 1).setProducerId(1).build();
    Records later = Samples.records("b", 1).setProducerId(2).build();
    write(stamped.toBuilder().setSentTimestamp(5).build());
    write(later);

    assertThat(write(stamped)).matches(it -> it.getOffset() < it.getAppendTimesTo());
    assertThat(write(later)).matches(it -> it.getOffset() >= it.getAppendTimesTo());
  }

  private Reply write(Records batch) {
    state = new PartitionState(state.snapshot());
    Entry entry = Entry.newBuilder().setLeg(1).setTerm(1).setRecords(batch).build();
    return state.apply(entry, BatchSink.NONE);
  }
}
