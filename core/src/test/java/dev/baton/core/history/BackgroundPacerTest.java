package dev.baton.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.history.BackgroundPacer.Work;
import dev.baton.core.testing.ManualScheduler;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class BackgroundPacerTest {
  private static final long MB = 1_000_000;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final BackgroundPacer pacer = new BackgroundPacer(scheduler);

  /** From the megabytes a second of background work to the longest wait of a write. */
  private LongUnaryOperator waitMs = _ -> 0;

  private boolean hasRoom = true;
  private long bytesInInterval;

  @Test
  void workRisesToWhereWritesBeginToWait() {
    waitMs = rate -> rate > 500 ? 40 : 8;
    var copy = new Greedy(Work.COPY, Long.MAX_VALUE);
    run(20);

    assertThat(copy.megabytesPerSecondIn(30)).isBetween(350L, 500L);
  }

  @Test
  void allWorkTogetherStaysWithinThatRate() {
    waitMs = rate -> rate > 120 ? 40 : 8;
    var repair = new Greedy(Work.REPAIR, Long.MAX_VALUE);
    var verify = new Greedy(Work.VERIFY, Long.MAX_VALUE);
    run(60);

    assertThat((repair.bytes + verify.bytes) / 60 / MB).isBetween(80L, 120L);
    assertThat(repair.bytes / verify.bytes).isBetween(6L, 9L);
  }

  @Test
  void writesThatWaitLongerForAnotherReasonDoNotSlowTheWorkForLong() {
    waitMs = _ -> 5;
    var copy = new Greedy(Work.COPY, 300 * MB);
    run(20);
    waitMs = _ -> 60;
    run(30);

    assertThat(copy.megabytesPerSecondIn(30)).isBetween(260L, 300L);
  }

  @Test
  void aFullNodeDoesOnlyTheMinimum() {
    waitMs = _ -> 500;
    hasRoom = false;
    var repair = new Greedy(Work.REPAIR, Long.MAX_VALUE);
    run(5);

    assertThat(repair.megabytesPerSecondIn(30)).isBetween(48L, 52L);
  }

  @Test
  void withNoWritesOnlyAFlowsOwnLimitHoldsIt() {
    var limited = new Greedy(Work.COPY, 20 * MB);
    var free = new Greedy(Work.VERIFY, 2_000 * MB);
    run(2);

    assertThat(limited.megabytesPerSecondIn(10)).isBetween(19L, 20L);
    assertThat(free.megabytesPerSecondIn(10)).isBetween(1_900L, 2_000L);
  }

  private void run(int seconds) {
    for (long ms = 0; ms < seconds * 1000L; ms += BackgroundPacer.INTERVAL_MS) {
      scheduler.runFor(BackgroundPacer.INTERVAL_MS);
      long rate = bytesInInterval * 1000 / BackgroundPacer.INTERVAL_MS / MB;
      bytesInInterval = 0;
      pacer.onInterval(waitMs.applyAsLong(rate), hasRoom);
    }
  }

  /** Takes all that it is allowed. */
  private final class Greedy {
    private final BackgroundPacer.Flow flow;
    long bytes;

    Greedy(Work work, long maxBytesPerSecond) {
      flow = pacer.flow(work, () -> maxBytesPerSecond, this::work);
      scheduler.soon(this::work);
    }

    long megabytesPerSecondIn(int seconds) {
      long before = bytes;
      run(seconds);
      return (bytes - before) / seconds / MB;
    }

    private void work() {
      while (flow.allows()) {
        flow.spend(MB / 4);
        bytes += MB / 4;
        bytesInInterval += MB / 4;
      }
    }
  }
}
