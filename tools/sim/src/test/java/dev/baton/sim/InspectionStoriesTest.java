package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Inspection;
import dev.baton.sim.world.Incarnation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A long inspection shares the nodes with others, and ends with its caller. */
class InspectionStoriesTest extends Stories {
  /** A chunk of 16 KiB then takes about eight seconds. */
  private static final long SLOW_BYTES_PER_SECOND = 2_000;

  @BeforeEach
  void storeSeveralChunks() {
    start(3, 0);
    configure("retention.bytes", 128 << 10);
    while (scenario.readAll(partition).stream().mapToInt(it -> it.getPayload().size()).sum()
        < 100_000) {
      scenario.write(partition, 40);
    }
  }

  @Test
  void aFastInspectionPassesASlowOneWhichKeepsItsOwnRate() {
    slowPage();
    long startMs = realm.timeline().nowMs();

    assertThat(scenario.inspect(Inspection.Depth.ALL).orElseThrow()).hasSize(1);

    assertThat(realm.timeline().nowMs() - startMs).isLessThan(2_000);
    assertThat(slowPage().remaining()).isOne();
  }

  @Test
  void nodesStopReadingWhenTheCallerStopsAskingAndGoOnWhenItReturns() {
    Inspection first = slowPage();
    long bytes = first.bytesAhead() + first.bytesLeft();
    assertThat(first.bytesAhead()).isPositive();

    scenario.runFor(26_000);

    Inspection page = slowPage();
    assertThat(page.bytesAhead()).isLessThan(first.bytesAhead() * 5 / 2);
    while (page.remaining() > 0) {
      page = slowPage();
    }
    assertThat(page.partitions().getFirst().verdict()).isEqualTo(Inspection.Verdict.INTACT);
    assertThat(page.partitions().getFirst().bytesRead()).isEqualTo(bytes);
  }

  private Inspection slowPage() {
    var request =
        new Inspection.Request(1, 0, Inspection.Depth.ALL, List.of(), SLOW_BYTES_PER_SECOND);
    var pages = new ArrayList<Inspection>();
    Incarnation server = leader().process();
    server.run(() -> server.operator().inspect(request, pages::add, _ -> {}));
    scenario.runUntil("a page", () -> !pages.isEmpty());
    return pages.getFirst();
  }
}
