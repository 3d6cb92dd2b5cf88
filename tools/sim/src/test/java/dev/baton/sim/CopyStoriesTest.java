package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Inspection;
import dev.baton.core.port.RecordStore;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneLargePartitionIsCopiedAtSeveralPlacesAtOnce(boolean sourceDies) {
    start(3, 3);
    configure("retention.bytes", 720_000);
    while (scenario.readAll(partition).stream().mapToInt(it -> it.getPayload().size()).sum()
        < 620_000) {
      scenario.write(partition, 200);
    }
    Machine source = leader();
    int batches = scenario.readAll(partition).size();

    scenario.startMove(Layout.OLD, Layout.NEW);
    awaitOpenOn(Layout.NEW);
    RecordStore store = leader().process().store();
    scenario.runUntil(
        "records lie beyond a hole",
        () -> store.firstHeld(partition, store.firstMissing(partition, 0)) < Long.MAX_VALUE);
    if (sourceDies) {
      source.kill();
    }
    awaitRelease();

    assertThat(scenario.readAll(partition)).hasSize(batches);
    assertThat(scenario.inspect(Inspection.Depth.ALL).orElseThrow())
        .extracting(Inspection.Partition::verdict)
        .containsOnly(Inspection.Verdict.INTACT);
  }
}
