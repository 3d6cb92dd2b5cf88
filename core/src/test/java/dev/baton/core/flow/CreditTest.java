package dev.baton.core.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.baton.core.port.DataThreads;
import dev.baton.core.stripe.Stripes;
import dev.baton.core.testing.ManualScheduler;
import org.junit.jupiter.api.Test;

/** Feeders that share one node, which does so many bytes a millisecond, in order. */
class CreditTest {
  private static final int ENTRY_BYTES = 1_000;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Stripes stripes = new Stripes(DataThreads.NONE, scheduler);
  private long bytesPerMs = 10_000;
  private double busyUntilMs;

  @Test
  void aDistantLinkFills() {
    bytesPerMs = 60_000;
    var feeder = new Feeder(Rank.BACKGROUND, 150, 1, 100_000);

    scheduler.runFor(5_000);

    assertThat(feeder.rateFor(2_000)).isCloseTo(bytesPerMs, withinPercentage(5));
  }

  @Test
  void lowerRanksGetWhatIsSpareAndAFloor() {
    var background = new Feeder(Rank.BACKGROUND, 1, 1, 20_000);
    var spare = new Feeder(Rank.SPARE_COPY, 1, 1, 20_000);
    scheduler.runFor(3_000);
    var live = new Feeder(Rank.LIVE, 1, 1, 6_000);

    scheduler.runFor(3_000);

    assertThat(live.waitingBytes).isLessThan(100_000);
    assertThat(spare.rateFor(2_000)).isBetween(3_500L, 4_000L);
    assertThat(background.rateFor(2_000)).isBetween(50L, 500L);
    assertThat(live.credit.delayMs()).isLessThan(200);
  }

  @Test
  void backgroundWorkYieldsToAStoreThatIsBehindBeforeThereIsAnyQueue() {
    var background = new Feeder(Rank.BACKGROUND, 1, 1, 5_000);
    background.isBacklogged = true;
    scheduler.runFor(1_000);
    assertThat(background.rateFor(2_000)).isBetween(10L, 200L);

    background.isBacklogged = false;

    assertThat(background.rateFor(1_000)).isGreaterThan(5_000);
  }

  @Test
  void aFullNodeIsSharedByWeightWhoeverCameFirst() {
    var first = new Feeder(Rank.LIVE, 1, 0.5, 20_000);
    scheduler.runFor(5_000);
    var second = new Feeder(Rank.LIVE, 1, 1, 20_000);

    scheduler.runFor(10_000);

    assertThat(first.rateFor(3_000)).isCloseTo(bytesPerMs / 3, withinPercentage(10));
    assertThat(second.rateFor(3_000)).isCloseTo(2 * bytesPerMs / 3, withinPercentage(10));
    assertThat(second.credit.delayMs()).isLessThan(500);
    assertThat(second.credit.usedUpForMs()).isGreaterThan(10_000);
  }

  @Test
  void aNodeThatStopsIsSentNoMoreUntilItsLinkIsReset() {
    var feeder = new Feeder(Rank.SPARE_COPY, 1, 1, 1_000);
    scheduler.runFor(1_000);
    long before = feeder.sentBytes;

    busyUntilMs = 1e9;
    scheduler.runFor(5_000);
    assertThat(feeder.sentBytes - before).isLessThan(300_000);

    busyUntilMs = 0;
    feeder.credit.forgive();
    scheduler.runFor(2_000);
    assertThat(feeder.waitingBytes).isLessThan(10_000);
  }

  private final class Feeder {
    final Credit credit = new Credit(scheduler, stripes, 1, 0);
    final Rank rank;
    final long roundTripMs;
    final long offeredPerMs;
    long waitingBytes;
    long sentBytes;
    long lots;
    boolean isBacklogged;

    Feeder(Rank rank, long roundTripMs, double weight, long offeredPerMs) {
      this.rank = rank;
      this.roundTripMs = roundTripMs;
      this.offeredPerMs = offeredPerMs;
      credit.describePath(roundTripMs, weight);
      offer();
    }

    long rateFor(long ms) {
      long before = credit.returnedBytes();
      scheduler.runFor(ms);
      return (credit.returnedBytes() - before) / ms;
    }

    private void offer() {
      waitingBytes += offeredPerMs;
      credit.setBacklogged(isBacklogged);
      if (!credit.isAwaited(rank)) {
        send();
      }
      scheduler.after(1, this::offer);
    }

    private void send() {
      for (; waitingBytes > 0 && credit.room(rank) > 0; waitingBytes -= ENTRY_BYTES) {
        credit.spend(rank, ENTRY_BYTES);
        sentBytes += ENTRY_BYTES;
      }
      if (waitingBytes > 0) {
        credit.whenRoom(rank, this::send);
      }
      long number = ++lots;
      double workMs = (double) credit.closeLot(number) / bytesPerMs;
      if (workMs > 0) {
        busyUntilMs = Math.max(busyUntilMs, (double) scheduler.nowMs()) + workMs;
        long backInMs = (long) busyUntilMs - scheduler.nowMs() + roundTripMs;
        scheduler.after(backInMs, () -> credit.onReturned(number, 0));
      }
    }
  }
}
