package dev.baton.sim;

import static dev.baton.sim.check.transaction.SentTransaction.Outcome.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sim.check.transaction.SentTransaction.Input;
import dev.baton.sim.kafka.GroupMember;
import dev.baton.sim.kafka.Library;
import dev.baton.sim.kafka.TransactionalId;
import dev.baton.sim.kafka.TransactionalProducer;
import dev.baton.sim.world.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Transactions that fill their parts of a small heap. */
class TransactionLimitStoriesTest extends TransactionStories {
  @Test
  void idleIdsKeepOutOnlyNewIds() {
    startWithPorts(Layout.roomy(3, 0), it -> it.limitHeap(4 << 20));
    TransactionalProducer known = begin(Library.LIBRDKAFKA);
    List<Errors> answers = IntStream.range(0, 1_600).mapToObj(this::initialize).toList();
    scenario.runFor(3_000);

    assertThat(answers).startsWith(Errors.NONE).endsWith(Errors.POLICY_VIOLATION);
    var consumer = new GroupMember(kafka.clients(), "group");
    succeeds(done -> consumer.takeOver(LEDGER, new ArrayList<>(), done));
    known.begin();
    succeeds(done -> known.send(LEDGER, ONE_RECORD, done));
    succeeds(done -> known.sendOffset(new Input("group", LEDGER, 0, 7), consumer, done));
    succeeds(done -> known.end(COMMIT, done));
  }

  private Errors initialize(int checkpoint) {
    var name = new TransactionalId("sink-" + checkpoint);
    var producer = new TransactionalProducer(kafka.clients(), Library.JAVA_4, name, TIMEOUT_MS);
    Errors answer = kafka.await("an id is taken or refused", producer::init);
    producer.die();
    return answer;
  }
}
