package dev.baton.bench;

/** A running load. {@link #progress} and {@link #close} may be called from any thread. */
public final class Bench implements AutoCloseable {
  private Bench() {}

  /** Creates fresh topics and starts the clients. */
  public static Bench start(Load load, String bootstrap) {
    throw new UnsupportedOperationException();
  }

  /** Returns once the warm-up is over and timing has begun. */
  public void awaitWarm() throws InterruptedException {
    throw new UnsupportedOperationException();
  }

  public Progress progress() {
    throw new UnsupportedOperationException();
  }

  /** Stops producing, lets every group reach the end, closes the clients and checks the record. */
  public Report finish() throws InterruptedException {
    throw new UnsupportedOperationException();
  }

  /** After {@link #finish}, reads every message and commit again, with fresh clients. */
  public Report readBack(String bootstrap) throws InterruptedException {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
