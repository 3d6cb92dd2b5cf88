package dev.baton.storage.run;

/** What long work in the background does between its steps, to leave the disk to the journal. */
public interface Rest {
  /** Returns false if storage has stopped, and the work should too. The time may be zero. */
  boolean take(long ms);
}
