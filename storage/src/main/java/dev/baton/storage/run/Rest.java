package dev.baton.storage.run;

import dev.baton.core.port.Scale;

/** What long work in the background does between its steps, to leave the disk to the journal. */
public interface Rest {
  /** Returns false if storage has stopped, and the work should too. The time may be zero. */
  boolean take(long ms);

  /** What the node has to spare for this work. It is above zero, and may change at any time. */
  default long spareBytesPerSecond() {
    return Long.MAX_VALUE;
  }

  /** Counts the bytes of a step. */
  default void spend(long bytes) {}

  default Scale scale() {
    return Scale.FULL;
  }
}
