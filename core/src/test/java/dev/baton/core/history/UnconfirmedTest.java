package dev.baton.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnconfirmedTest {
  private static final int PERIOD_MS = 500;

  private record Committed(long atMs, long endOffset) {}

  /** A trickle with rare bursts, of small and large batches, which a receiver then works off. */
  @ParameterizedTest
  @ValueSource(ints = {10, 100, 3_000})
  void aLagIsNeverLessThanTheTruthNorMuchOlder(int samples) {
    var random = new Random(samples);
    var unconfirmed = new Unconfirmed();
    var log = new ArrayList<Committed>();
    log.add(new Committed(0, 0));
    unconfirmed.mark(0, 0, 0);
    long nowMs = 0;
    for (int sample = 0; sample < samples; sample++) {
      int entries = random.nextInt(10) == 0 ? 200 : 1;
      for (int i = 0; i < entries; i++) {
        long records = random.nextInt(20) == 0 ? 1_000 : 1;
        log.add(new Committed(nowMs + 1, log.getLast().endOffset() + records));
      }
      nowMs += PERIOD_MS;
      unconfirmed.mark(nowMs, log.size() - 1, log.getLast().endOffset());
    }

    long end = log.getLast().endOffset();
    for (int index = 0; index < log.size() - 1; index++) {
      unconfirmed.confirm(index);
      Unconfirmed.Lag lag = unconfirmed.lag(end).orElseThrow();
      assertThat(lag.records()).isGreaterThanOrEqualTo(end - log.get(index).endOffset());
      assertThat(log.get(index + 1).atMs() - lag.sinceMs())
          .isBetween(0L, Math.max(PERIOD_MS, nowMs / 30));
    }
    unconfirmed.confirm(log.size() - 1);
    assertThat(unconfirmed.lag(end)).isEmpty();
  }
}
