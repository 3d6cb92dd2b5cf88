package dev.baton.core.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.leg.Host;
import dev.baton.core.model.MemoryPlan;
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
  private final Host host = realm.start(1).host;
  private final OutOfOrderBatches.Room room =
      new OutOfOrderBatches.Room(host.stripes(), new MemoryPlan(256 << 20));
  private final OutOfOrderBatches outOfOrder = partition(0);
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

  @Test
  void allOfANodesPartitionsShareItsRoomForGaps() {
    OutOfOrderBatches second = partition(1);
    OutOfOrderBatches quiet = partition(2);
    for (long producer = 0; producer < 40_000; producer++) {
      sendAhead(producer);
      sendAhead(second, producer);
    }
    sendAhead(quiet, -1);
    realm.scheduler.runFor(11_000);

    sendAhead(second, 0);
    sendAhead(quiet, -1);
    realm.scheduler.runFor(1_000);

    assertThat(answers.get(0L)).isEqualTo(Status.SEQUENCE_GAP);
    assertThat(answers.get(-1L)).isEqualTo(Status.OUT_OF_SEQUENCE);
  }

  private OutOfOrderBatches partition(int index) {
    return new OutOfOrderBatches(
        host,
        new PartitionId(PartitionId.FIRST_USER_TOPIC, index),
        room,
        (_, _) -> {},
        (_, done) -> done.accept(Replies.of(Status.OUT_OF_SEQUENCE)));
  }

  private void sendAhead(long producer) {
    sendAhead(outOfOrder, producer);
  }

  private void sendAhead(OutOfOrderBatches partition, long producer) {
    partition.answerOrPark(
        Records.newBuilder().setProducerId(producer).setFirstSequence(1).build(),
        Replies.of(Status.SEQUENCE_GAP),
        reply -> answers.put(producer, reply.getStatus()));
  }
}
