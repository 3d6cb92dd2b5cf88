package dev.baton.core.testing;

import dev.baton.core.port.DataThreads;
import java.util.function.IntConsumer;

/** Forks for any work at all, and runs its two stripes one after the other. */
public final class AlwaysForking implements DataThreads {
  private int current;

  @Override
  public int stripes() {
    return 2;
  }

  @Override
  public boolean isWorthForking(int steps) {
    return true;
  }

  @Override
  public void forkAndJoin(int steps, IntConsumer stripe) {
    for (current = 0; current < stripes(); current++) {
      stripe.accept(current);
    }
  }

  @Override
  public int currentStripe() {
    return current;
  }
}
