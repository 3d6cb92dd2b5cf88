package dev.baton.sim.world;

import dev.baton.core.port.DataThreads;
import dev.baton.core.port.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A process's data threads. They run a fork's stripes one after another, in a seeded order. That
 * stands for every interleaving as long as the stripes share nothing that they write, which {@link
 * SharedWrites} checks in some forks.
 */
final class SimulatedThreads implements DataThreads {
  /** With none, the loop works alone. So every realm mixes small and large machines. */
  private static final List<Integer> STRIPES = List.of(0, 2, 3, 12);

  private static final double FORKED_SHARE = 0.8;
  private static final double LONG_TURNS_SHARE = 0.3;

  private final Realm realm;
  private final Dice dice;
  private final SharedWrites sharedWrites;
  private final List<Integer> order;
  private int current;

  SimulatedThreads(Realm realm, Dice dice, SharedWrites sharedWrites) {
    this.realm = realm;
    this.dice = dice;
    this.sharedWrites = sharedWrites;
    int stripes = realm.stripes().orElse(dice.pick(STRIPES));
    order = new ArrayList<>(IntStream.range(0, stripes).boxed().toList());
  }

  @Override
  public int stripes() {
    return order.size();
  }

  /**
   * In a long turn, timers, resets and other messages come between a step's queueing and its run.
   */
  @Override
  public void afterTurn(Scheduler loop, Runnable action) {
    if (dice.chance(LONG_TURNS_SHARE)) {
      loop.after(0, action);
    } else {
      loop.soon(action);
    }
  }

  @Override
  public boolean isWorthForking(int steps) {
    return dice.chance(FORKED_SHARE);
  }

  @Override
  public void forkAndJoin(int steps, IntConsumer stripe) {
    Collections.shuffle(order, dice);
    boolean watched = dice.nextDouble() < realm.watchedShareOfForks();
    if (watched) {
      realm.trace().count("loop: forks watched for shared writes");
      sharedWrites.beforeFork();
    }
    for (int next : order) {
      current = next;
      stripe.accept(next);
      if (watched) {
        sharedWrites.afterStripe(next);
      }
    }
  }

  @Override
  public int currentStripe() {
    return current;
  }
}
