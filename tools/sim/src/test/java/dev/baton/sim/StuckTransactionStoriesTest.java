package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sim.kafka.Library;
import dev.baton.sim.kafka.TransactionalProducer;
import org.junit.jupiter.api.Test;

/** What status says while a transaction holds up {@code read_committed} consumers. */
class StuckTransactionStoriesTest extends TransactionStories {
  @Test
  void aCoordinatorThatDoesNotAnswerIsNamedUntilItDoes() {
    leaveOpen();
    var mend = wires.drop((_, _, it) -> it.getCall().getRequest().hasResolve());

    scenario.runFor(15_000);
    assertThat(problems()).contains("ledger-0", "wait at offset 0", "does not answer");

    mend.mend();
    scenario.runFor(30_000);
    assertThat(problems()).isEqualTo("[]");
  }

  @Test
  void oneThatItsProducerLeavesOpenIsListedUntilItEnds() {
    leaveOpen();

    scenario.runFor(60_000);
    assertThat(problems()).isEqualTo("[]");
    scenario.runFor(20_000);
    assertThat(problems()).contains("abort --topic ledger --partition 0 --start-offset 0");

    begin(Library.KAFKAJS);
    scenario.runFor(5_000);
    assertThat(problems()).isEqualTo("[]");
  }

  private void leaveOpen() {
    startWithPorts(0);
    useIdCoordinatedElsewhere();
    var producer = new TransactionalProducer(kafka.clients(), Library.KAFKAJS, id, 600_000);
    succeeds(producer::init);
    producer.begin();
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
  }

  private String problems() {
    return follower(0).process().status().problems().toString();
  }
}
