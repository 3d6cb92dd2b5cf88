package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What copying history may cost the node that copies. */
class CopyStoriesTest extends Stories {
  @Test
  void aSmallNodeAsksForNoMoreAtOnceThanItCouldHoldOfTheLargestBatches() {
    start(Layout.of(3, 0), 12, it -> it.limitHeap(64 << 20));
    scenario.clients().partitions().forEach(each -> scenario.write(each, 2));
    Map<Integer, Integer> unanswered = new HashMap<>();
    List<Integer> atOnce = new ArrayList<>();
    wires.drop(
        (from, to, message) -> {
          if (message.hasHistoryRequest()) {
            atOnce.add(unanswered.merge(from, 1, Integer::sum));
          } else if (message.hasHistoryReply()) {
            unanswered.merge(to, -1, Integer::sum);
          }
          return false;
        });

    Machine emptied = follower(0);
    emptied.kill();
    emptied.wipe();
    emptied.start();
    scenario.runFor(10_000);

    assertThat(atOnce).hasSizeGreaterThan(11).containsOnly(1);
  }
}
