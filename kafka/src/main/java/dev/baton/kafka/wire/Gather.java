package dev.baton.kafka.wire;

/** Waits for all parts of a request, any of which may finish before the next has started. */
public final class Gather {
  private final Runnable whenAllDone;
  private int unfinished = 1;

  public Gather(Runnable whenAllDone) {
    this.whenAllDone = whenAllDone;
  }

  public void partStarted() {
    unfinished++;
  }

  public void partDone() {
    if (--unfinished == 0) {
      whenAllDone.run();
    }
  }

  public void allStarted() {
    partDone();
  }
}
