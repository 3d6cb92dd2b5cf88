package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Observer.Event;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A slow leader is deposed while its heirs' votes wait in a queue. Times are simulated. */
class CongestedElectionStoriesTest extends MaintenanceStories {
  private static final long CONGESTION_MS = 10_000;

  @Test
  void aSlowNodeWithClearLinksDoesNotWinItsPartitionsBack() {
    Machine slow = startBusy();
    long led = leadsOf(slow);
    long elected = count(Event.ELECTED);

    deposeAmongCongestedHeirs(slow, 600);
    scenario.runFor(CONGESTION_MS);

    assertThat(count(Event.ELECTED) - elected).isEqualTo(led);
  }

  @Test
  void aVoteCountsThoughItsCandidateHasTiredOfWaiting() {
    Machine slow = startBusy();
    long led = leadsOf(slow);
    long elected = count(Event.ELECTED);

    deposeAmongCongestedHeirs(slow, 400);
    scenario.runFor(1_000);

    // That is one round trip. The rest go to the other heir, whose log is longer.
    assertThat(count(Event.ELECTED) - elected).isGreaterThan(led / 3);
  }

  private Machine startBusy() {
    start(3, 0, 60);
    scenario.runFor(20_000);
    scenario
        .clients()
        .partitions()
        .forEach(it -> writeSteadily(new Producer(scenario.clients(), it)));
    scenario.runFor(3_000);
    return leader();
  }

  private void deposeAmongCongestedHeirs(Machine slow, long delayMs) {
    List<Machine> heirs = realm.allBut(List.of(slow));
    Wires.Mend widen = wires.narrow(slow, 8_000);
    scenario.runUntil(
        "it is found slow",
        () -> heirs.stream().anyMatch(it -> it.process().broker().brokers().size() < 3));
    widen.mend();
    slow.starve(10, 100);
    // The queue grows gradually, or the heirs would take each other for silent.
    for (long ms = 0; ms < CONGESTION_MS; ms += 10) {
      long queuedMs = Math.min(250 + ms * 4 / 5, delayMs);
      realm.timeline().afterMs(ms, () -> wires.stall(heirs, heirs, queuedMs));
    }
    realm.timeline().afterMs(CONGESTION_MS, slow::feed);
  }
}
