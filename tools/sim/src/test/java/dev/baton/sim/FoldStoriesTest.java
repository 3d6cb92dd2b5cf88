package dev.baton.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.sim.world.Machine;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

/** When followers fold in what has committed. */
class FoldStoriesTest extends Stories {
  private static final int BATCHES = 60;

  @Test
  void aFollowerWithoutConsumersFoldsSeveralBatchesAtOnceAndAllWhenTheyStop() {
    start(3, 0);
    scenario.runFor(2_000);
    Broker watched = brokerOf(follower(0));
    Broker unwatched = brokerOf(follower(1));
    watched.watch(partition, (_, _) -> {});
    var watchedEnds = new HashSet<Long>();
    var unwatchedEnds = new HashSet<Long>();

    for (int i = 0; i < BATCHES; i++) {
      scenario.write(partition, 1);
      watchedEnds.add(watched.endOffset(partition));
      unwatchedEnds.add(unwatched.endOffset(partition));
    }
    scenario.runFor(1_000);

    assertThat(watchedEnds).hasSizeGreaterThan(BATCHES * 3 / 4);
    assertThat(unwatchedEnds).hasSizeBetween(3, BATCHES / 2);
    assertThat(unwatched.endOffset(partition)).isEqualTo(brokerOf(leader()).endOffset(partition));
  }

  private static Broker brokerOf(Machine machine) {
    return requireNonNull(machine.process()).broker();
  }
}
