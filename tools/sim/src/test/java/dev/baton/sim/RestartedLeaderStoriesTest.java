package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.sim.check.transaction.SentTransaction.Outcome;
import dev.baton.sim.client.Errands;
import dev.baton.sim.kafka.CommittedReader;
import dev.baton.sim.kafka.Library;
import dev.baton.sim.kafka.TransactionalProducer;
import dev.baton.sim.world.Machine;
import org.junit.jupiter.api.Test;

/** Until there is an election, the route names a leader that has restarted since. */
class RestartedLeaderStoriesTest extends TransactionStories {
  @Test
  void itServesNoRecordWhoseDeletionItHadAcknowledged() {
    startWithPorts(0);
    TransactionalProducer producer = begin(Library.JAVA_4);
    succeeds(done -> producer.send(LEDGER, ONE_RECORD, done));
    succeeds(done -> producer.end(Outcome.COMMIT, done));
    scenario.runFor(3_000);
    Machine restarted = leader();
    kafka.clients().checks().deletionAsked(LEDGER, 2);
    var admin = new Errands(scenario.clients());
    scenario.<Reply>insist(
        "a deletion", (via, next) -> admin.trim(via, partition, 2, next), Replies::isOk);

    wires.alter(
        (_, _, it) -> isOurs(it) && it.hasVoteRequest(), it -> it.toBuilder().clearKind().build());
    restarted.kill();
    restarted.start();
    scenario.runUntil("it serves", () -> restarted.process().isServing());
    assertThat(restarted.process().broker().startOffset(partition)).isZero();
    var reader = new CommittedReader(kafka.clients(), Library.JAVA_4, LEDGER);
    reader.readFrom(restarted.id());
    kafka.<Boolean>await("a fetch ends", done -> reader.fetch(() -> done.accept(true)));

    assertThat(reader.records()).isEmpty();
  }
}
