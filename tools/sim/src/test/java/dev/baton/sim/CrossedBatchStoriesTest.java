package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A producer's first three batches have crossed a close, and it sends them again in reverse. */
class CrossedBatchStoriesTest extends Stories {
  private static final int WRITER = 7;

  private final Map<Integer, Long> offsets = new TreeMap<>();

  @Test
  void theyAreStoredInTheirFirstOrderAheadOfOneThatNeverLeft() {
    ScriptedProducer producer = crossAClose();

    send(producer, WRITER, 3, 2, 1, 0, 4);

    assertThat(offsets.values()).containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  @Test
  @ExpectedToFail(
      value = "only the former leader's memory had their order",
      withExceptions = AssertionError.class)
  void andSoByTheNextLeader() {
    ScriptedProducer producer = crossAClose();
    depose(Machine::pause).resume();
    scenario.runFor(1_000);

    send(producer, WRITER, 2, 1, 0);

    assertThat(offsets.values()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void oneThatNeverComesAgainHoldsOnlyItsWriterAndNotForLong() {
    ScriptedProducer producer = crossAClose();

    send(producer, WRITER, 2, 1);
    send(new ScriptedProducer(scenario, partition), WRITER + 1, 3);
    assertThat(offsets).containsOnlyKeys(3);
    scenario.runFor(1_500);

    assertThat(offsets.values()).containsExactly(1L, 2L, 0L);
  }

  /** A port lets the retries through only once their namesake's batches have been answered. */
  @Test
  void aNamesakeThatComesFirstDoesNotMakeTheLeaderForgetTheOrder() {
    ScriptedProducer producer = crossAClose();
    var namesake = new ScriptedProducer(scenario, partition);

    send(namesake, WRITER, 8);
    scenario.runFor(1_500);
    send(producer, WRITER, 2, 1);
    send(namesake, WRITER, 9);
    send(producer, WRITER, 0);

    assertThat(offsets.values()).containsExactly(2L, 3L, 4L, 0L, 1L);
  }

  private ScriptedProducer crossAClose() {
    start(3, 0);
    var producer = new ScriptedProducer(scenario, partition);
    for (int batch = 0; batch < 3; batch++) {
      int checksum = producer.plain(batch).getWrite().getRecords().getChecksum();
      var notice = Request.Barrier.newBuilder().setWriter(WRITER).setCrossedBatch(checksum);
      call(Request.newBuilder().setBarrier(notice).build(), _ -> {});
    }
    return producer;
  }

  private void send(ScriptedProducer producer, int writer, int... batches) {
    for (int batch : batches) {
      Request signed = producer.plain(batch).toBuilder().setWriter(writer).build();
      call(signed, reply -> offsets.put(batch, reply.getOffset()));
    }
  }

  private void call(Request request, Consumer<Reply> done) {
    Incarnation port = follower(0).process();
    port.run(() -> port.broker().call(partition, request, done));
    scenario.runFor(100);
  }
}
