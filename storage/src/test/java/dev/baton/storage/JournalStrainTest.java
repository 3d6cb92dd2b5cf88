package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JournalStrainTest {
  private static final long MS = 1_000_000;

  private long nowNanos = -5 * MS;
  private final JournalStrain strain = new JournalStrain(nowNanos);

  @Test
  void itLastsWhileSyncsTakeMostOfTheTime() {
    sync(100, 10, 20);
    assertThat(strain.isStrained(nowNanos)).isFalse();
    sync(200, 2, 1);
    assertThat(strain.isStrained(nowNanos)).isTrue();
    assertThat(strain.isStrained(nowNanos + 2_000 * MS)).isFalse();
  }

  private void sync(int times, long ms, long gapMs) {
    for (int n = 0; n < times; n++) {
      strain.onSync(nowNanos, nowNanos + ms * MS);
      nowNanos += (ms + gapMs) * MS;
    }
  }
}
