package dev.baton.core.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Status;
import dev.baton.core.testing.TestRealm;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OutOfOrderBatchesTest {
  private final TestRealm realm = new TestRealm();
  private final OutOfOrderBatches outOfOrder =
      new OutOfOrderBatches(
          realm.start(1).host, new PartitionId(PartitionId.FIRST_USER_TOPIC, 0), (_, _) -> {});
  private final Map<Long, Status> answers = new HashMap<>();

  @Test
  void anOldGapIsCalledRealUnlessTooManyOthersHavePushedItOut() {
    for (long producer = 0; producer <= OutOfOrderBatches.MAX_GAPS; producer++) {
      sendAhead(producer);
    }
    realm.scheduler.runFor(11_000);

    sendAhead(1);
    sendAhead(0);
    realm.scheduler.runFor(1_000);

    assertThat(answers.get(1L)).isEqualTo(Status.OUT_OF_SEQUENCE);
    assertThat(answers.get(0L)).isEqualTo(Status.SEQUENCE_GAP);
  }

  private void sendAhead(long producer) {
    outOfOrder.answerOrPark(
        Records.newBuilder().setProducerId(producer).setFirstSequence(1).build(),
        Replies.of(Status.SEQUENCE_GAP),
        reply -> answers.put(producer, reply.getStatus()));
  }
}
