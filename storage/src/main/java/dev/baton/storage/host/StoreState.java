package dev.baton.storage.host;

/** What the journal asks of its store, on the protocol loop, to time checkpoints and answers. */
public interface StoreState {
  Backlog backlog();

  /** How much should be written between flushes of everything, for those to cost little. */
  long bytesWorthAFlush();

  /** Whether a flush now would find little to write, only because the buffer has lately filled. */
  boolean isRefilling();
}
