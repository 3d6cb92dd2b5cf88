package dev.baton.core.flow;

/** Which of one peer's envelopes this node has done, as it tells that peer. */
public final class Returns {
  /** The last envelope that had a cost, and the last of those that is done. */
  private long taken;

  private long done;

  /** When the first envelope was done that the peer has yet to hear of, or -1. */
  private long untoldSinceMs = -1;

  public void onTaken(long sequence) {
    taken = sequence;
  }

  public void onDone(long sequence, long nowMs) {
    done = sequence;
    untoldSinceMs = untoldSinceMs < 0 ? nowMs : untoldSinceMs;
  }

  /** With no work left, that is all that has come, so a lost envelope keeps no credit. */
  public long doneThrough(long receivedSequence) {
    return done == taken ? receivedSequence : done;
  }

  /** How long the news that leaves now has waited, which the peer must not take for a queue. */
  public long takeDelayMs(long nowMs) {
    long delayMs = untoldSinceMs < 0 ? 0 : nowMs - untoldSinceMs;
    untoldSinceMs = -1;
    return delayMs;
  }
}
