package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Reply;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Client loops serve consumers from what their watchers have heard, and never ask the core. */
class WatcherStoriesTest extends Stories {
  @Test
  void watchersKnowEachNodesBoundsThroughAFailoverAMoveAndTheWayBack() {
    start(3, 3);
    List<Recorder> all = realm.machines().stream().map(Recorder::new).toList();
    scenario.write(partition, 5);
    requireCurrent(all);

    depose(this::isolateForAWhile);
    scenario.write(partition, 5);
    requireCurrent(all);

    scenario.<Reply>insist(
        "trim", (via, next) -> errands.trim(via, partition, 1, next), Replies::isOk);
    requireCurrent(all);

    for (String target : List.of(NEW, OLD)) {
      scenario.startMove(target.equals(NEW) ? OLD : NEW, target);
      awaitOpenOn(target);
      awaitRelease();
      requireCurrent(all);
      all.forEach(recorder -> recorder.batches.clear());
      scenario.write(partition, 5);
      requireCurrent(all);

      List<Batch> log = scenario.readAll(partition);
      assertThat(all.stream().filter(recorder -> recorder.endOffset >= 0))
          .hasSize(3)
          .allMatch(recorder -> recorder.batches.equals(log.subList(log.size() - 5, log.size())));
    }
  }

  @Test
  void aWatcherThatHasLeftHearsNoMoreAndTheOthersStillDo() {
    start(3, 0);
    var first = new Recorder(leader());
    var second = new Recorder(leader());

    first.watch.cancel();
    scenario.write(partition, 1);
    second.watch.cancel();
    scenario.write(partition, 1);
    var third = new Recorder(leader());
    scenario.write(partition, 1);

    List<Batch> log = scenario.readAll(partition);
    assertThat(first.batches).isEmpty();
    assertThat(second.batches).containsExactly(log.getFirst());
    assertThat(third.batches).containsExactly(log.getLast());
  }

  private void isolateForAWhile(Machine machine) {
    var cut = isolate(machine);
    realm.timeline().afterMs(5_000, cut::mend);
  }

  private void requireCurrent(List<Recorder> recorders) {
    scenario.runFor(10_000);
    for (Recorder recorder : recorders) {
      assertThat(recorder.startOffset).isEqualTo(recorder.broker.startOffset(partition));
      assertThat(recorder.endOffset).isEqualTo(recorder.broker.endOffset(partition));
    }
  }

  private final class Recorder implements Broker.Watcher {
    final Broker broker;
    final Broker.Watch watch;
    final List<Batch> batches = new ArrayList<>();
    long startOffset = -1;
    long endOffset = -1;

    Recorder(Machine machine) {
      broker = machine.process().broker();
      watch = broker.watch(partition, this);
    }

    @Override
    public void onBatch(Batch batch) {
      batches.add(batch);
    }

    @Override
    public void onBounds(long start, long end) {
      startOffset = start;
      endOffset = end;
    }
  }
}
