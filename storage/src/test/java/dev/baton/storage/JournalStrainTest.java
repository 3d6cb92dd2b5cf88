package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JournalStrainTest {
  private static final long MS = 1_000_000;

  private long nowNanos = -5 * MS;
  private final JournalStrain strain = new JournalStrain(nowNanos);

  @Test
  void itTakesSeveralSlowSyncsAndEndsWhenTheJournalIsIdle() {
    sync(100, 1);
    sync(1, 10);
    assertThat(strain.isStrained(nowNanos)).isFalse();
    sync(10, 10);
    assertThat(strain.isStrained(nowNanos)).isTrue();
    assertThat(strain.isStrained(nowNanos + 1_000 * MS)).isFalse();
  }

  private void sync(int times, long ms) {
    for (int n = 0; n < times; n++) {
      strain.onSync(nowNanos, nowNanos + ms * MS);
      nowNanos += ms * MS;
    }
  }
}
