package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.model.ReadMemory;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** A disk whose writes work, and whose reads do not return. */
class HungReadStoriesTest extends Stories {
  @Test
  void itsNodeGivesUpItsLeadsSoThatConsumersReadElsewhere() {
    start(3, 0, 6);
    scenario.write(partition, 5);
    // Only records that have left the store's buffer are read from files.
    scenario.runFor(10_000);
    realm.machines().forEach(it -> it.process().run(() -> it.process().store().flush(() -> {})));
    scenario.runFor(1_000);
    realm.machines().forEach(Machine::kill);
    realm.machines().forEach(Machine::start);
    scenario.runFor(60_000);
    Machine hung = leader();
    var answers = new ArrayList<Broker.Reading>();

    hung.drive().slowDownReads(600_000);
    hung.process()
        .run(
            () ->
                hung.process()
                    .broker()
                    .read(partition, 0, 1_000, ReadMemory.unlimited(), answers::add));
    scenario.runFor(10_000);

    assertThat(answers).isEmpty();
    assertThat(leader()).isNotEqualTo(hung);
    assertThat(readFrom(leader())).hasSize(5);
  }
}
