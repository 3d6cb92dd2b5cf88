package dev.baton.storage.simulated;

import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.StorageSettings.TailLimits;

/** Storage's sizes in tests. */
public final class TestSettings {
  /** Small enough that a short simulation rolls, evicts, merges and holds back. */
  public static final StorageSettings TINY =
      new StorageSettings(
          16 << 10,
          16 << 10,
          4 << 10,
          256,
          2 << 10,
          64 << 10,
          new TailLimits(8 << 10, 2, 1 << 10),
          3,
          20);

  private TestSettings() {}
}
