package dev.baton.storage.run;

import dev.baton.core.port.Scale;
import dev.baton.storage.host.Workers;

/** What long work in the background does between its steps, to leave the disk to the journal. */
public interface Rest {
  /** Returns false if storage has stopped, and the work should too. The time may be zero. */
  boolean take(long ms);

  /** Whether the journal is mostly in a sync, so that only what cannot wait should be done. */
  default boolean isJournalStrained() {
    return false;
  }

  default Scale scale() {
    return Scale.FULL;
  }

  static Rest among(Workers workers) {
    return new Rest() {
      @Override
      public boolean take(long ms) {
        return workers.rest(ms);
      }

      @Override
      public boolean isJournalStrained() {
        return workers.isJournalStrained();
      }

      @Override
      public Scale scale() {
        return workers.scale();
      }
    };
  }
}
