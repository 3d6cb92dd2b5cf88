package dev.baton.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.history.BackgroundPacer.Work;
import dev.baton.core.testing.ManualScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pacers share a resource, whose queue they learn of two intervals late. */
class BackgroundPacerTest {
  private static final long MB = 1_000_000;
  private static final long LIMIT_MS = 25;
  private static final long FEEDBACK_MS = 300;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<BackgroundPacer> pacers = new ArrayList<>();
  private final Queue<Integer> news = new ArrayDeque<>(List.of(0, 0));
  private long capacity = 500 * MB;
  private long live;
  private long queuedBytes;
  private long longestQueueMs;
  private long backgroundBytes;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 30})
  void anyNumberOfNodesTogetherTakeWhatIsSpare(int nodes) {
    live = 250 * MB;
    Stream.generate(this::node).limit(nodes).forEach(it -> new Greedy(it, Work.COPY));
    run(15);
    longestQueueMs = 0;

    assertThat(megabytesPerSecondIn(60)).isBetween(200L, 250L);
    assertThat(longestQueueMs).isLessThan(150);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void theyFallToATwentiethOfAFullResourceAndReturn(int nodes) {
    Stream.generate(this::node).limit(nodes).forEach(it -> new Greedy(it, Work.COPY));
    run(60);

    live = capacity;
    run(3);
    assertThat(megabytesPerSecondIn(20)).isBetween(20L, 30L);

    live = 0;
    run(10);
    assertThat(megabytesPerSecondIn(20)).isGreaterThan(375L);
  }

  @Test
  void aNodeWithRoomIsAtFullSpeedWithinTwoSeconds() {
    capacity = 100_000 * MB;
    new Greedy(node(), Work.COPY, 1_000 * MB);
    run(2);

    assertThat(megabytesPerSecondIn(1)).isBetween(950L, 1_010L);
  }

  @Test
  void workThatBeginsOnAFullNodeBeginsAtItsFloor() {
    BackgroundPacer pacer = node();
    live = capacity + MB;
    run(60);
    new Greedy(pacer, Work.COPY);

    assertThat(megabytesPerSecondIn(2)).isBetween(20L, 30L);
  }

  @Test
  void flowsShareTheRateByTheirWeights() {
    BackgroundPacer pacer = node();
    var copy = new Greedy(pacer, Work.COPY);
    var verify = new Greedy(pacer, Work.VERIFY);
    run(60);

    assertThat((double) copy.bytes / verify.bytes).isBetween(3.5, 4.5);
  }

  @Test
  void whatALimitedFlowLeavesGoesToTheOthers() {
    BackgroundPacer pacer = node();
    var limited = new Greedy(pacer, Work.COPY, 20 * MB);
    new Greedy(pacer, Work.VERIFY);
    run(20);

    assertThat(megabytesPerSecondIn(20)).isGreaterThan(375L);
    assertThat(limited.bytes / 40 / MB).isBetween(19L, 20L);
  }

  private BackgroundPacer node() {
    pacers.add(new BackgroundPacer(scheduler));
    return pacers.getLast();
  }

  private long megabytesPerSecondIn(int seconds) {
    long before = backgroundBytes;
    run(seconds);
    return (backgroundBytes - before) / seconds / MB;
  }

  private void run(int seconds) {
    for (long ms = 0; ms < seconds * 1000L; ms += BackgroundPacer.INTERVAL_MS) {
      scheduler.runFor(BackgroundPacer.INTERVAL_MS);
      // What does not fit in the buffer waits at its source.
      queuedBytes = Math.clamp(queuedBytes + inInterval(live - capacity), 0, capacity / 5);
      long queueMs = 1000 * queuedBytes / capacity;
      longestQueueMs = Math.max(longestQueueMs, queueMs);
      news.add((int) (100 * queueMs / LIMIT_MS));
      int percent = news.remove();
      pacers.forEach(it -> it.onInterval(percent, FEEDBACK_MS, inInterval(live) / pacers.size()));
    }
  }

  private static long inInterval(long bytesPerSecond) {
    return bytesPerSecond * BackgroundPacer.INTERVAL_MS / 1000;
  }

  /** Takes all that it is allowed. */
  private final class Greedy {
    private static final long STEP_BYTES = MB / 10;

    private final BackgroundPacer.Flow flow;
    long bytes;

    Greedy(BackgroundPacer pacer, Work work) {
      this(pacer, work, Long.MAX_VALUE);
    }

    Greedy(BackgroundPacer pacer, Work work, long maxBytesPerSecond) {
      flow = pacer.flow(work, () -> maxBytesPerSecond, this::work);
      scheduler.soon(this::work);
    }

    private void work() {
      while (flow.allows()) {
        flow.spend(STEP_BYTES);
        bytes += STEP_BYTES;
        backgroundBytes += STEP_BYTES;
        queuedBytes += STEP_BYTES;
      }
    }
  }
}
