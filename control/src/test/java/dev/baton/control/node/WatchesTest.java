package dev.baton.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.testing.ManualScheduler;
import dev.baton.core.testing.Samples;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WatchesTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final Watches watches = new Watches(scheduler);
  private final List<Integer> told = new ArrayList<>();

  @Test
  void thoseThatAListenerCancelsAreNotToldAndTheRestAreOnce() {
    List<Broker.Watch> others = new ArrayList<>();
    watches.watch(Samples.PARTITION, () -> others.subList(0, 8).forEach(Broker.Watch::cancel));
    IntStream.range(0, 10)
        .forEach(i -> others.add(watches.watch(Samples.PARTITION, () -> told.add(i))));

    watches.onChanged(Samples.PARTITION);
    watches.onChanged(Samples.PARTITION);
    scheduler.runFor(1);

    assertThat(told).containsExactly(8, 9);
  }

  @Test
  void aPartitionCanBeWatchedAgainAfterItsLastWatcherHasLeft() {
    watches.watch(Samples.PARTITION, () -> told.add(1)).cancel();
    watches.watch(Samples.PARTITION, () -> told.add(2));

    watches.onChanged(Samples.PARTITION);
    scheduler.runFor(1);

    assertThat(told).containsExactly(2);
  }
}
