package dev.baton.storage.store;

import dev.baton.core.port.Scale;
import dev.baton.storage.host.Workers;
import dev.baton.storage.run.Rest;
import java.util.concurrent.atomic.AtomicLong;

/** Passes what the node has to spare from the protocol loop to merges and deletions. */
final class TidyPace implements Rest {
  private final Workers workers;
  private final AtomicLong spentBytes = new AtomicLong();
  private volatile long spareBytesPerSecond = Long.MAX_VALUE;

  TidyPace(Workers workers) {
    this.workers = workers;
  }

  /** Gives the bytes that have been spent since the last call. */
  long set(long bytesPerSecond) {
    spareBytesPerSecond = bytesPerSecond;
    return spentBytes.getAndSet(0);
  }

  @Override
  public boolean take(long ms) {
    return workers.rest(ms);
  }

  @Override
  public long spareBytesPerSecond() {
    return spareBytesPerSecond;
  }

  @Override
  public void spend(long bytes) {
    spentBytes.addAndGet(bytes);
  }

  @Override
  public Scale scale() {
    return workers.scale();
  }
}
