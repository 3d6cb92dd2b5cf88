package dev.baton.core.leg;

import static java.util.Objects.requireNonNull;

import dev.baton.core.stripe.Stripe;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has the replicas of one stripe wait for the journal. Their actions run in that stripe, in the
 * journal's order, and all those of one fork cost the loop a single wait.
 */
final class SyncWaiters {
  private record Group(boolean awaitsStore, List<Runnable> actions) implements Runnable {
    @Override
    public void run() {
      actions.forEach(Runnable::run);
    }
  }

  private final Host host;
  private final @Nullable Stripe stripe;
  private final List<Group> staged = new ArrayList<>();

  SyncWaiters(Host host, @Nullable Stripe stripe) {
    this.host = host;
    this.stripe = stripe;
  }

  /**
   * @param awaitsStore whether the action also waits while the store is behind
   * @param action must be fit to run forked
   */
  void add(boolean awaitsStore, Runnable action) {
    if (stripe == null) {
      await(awaitsStore, action);
    } else if (host.stripes().isForked()) {
      groupFor(awaitsStore).actions().add(action);
    } else {
      awaitInStripe(awaitsStore, action);
    }
  }

  /** After a join, once the journal has the records that these wait for. */
  void submitStaged() {
    if (!staged.isEmpty()) {
      staged.forEach(group -> awaitInStripe(group.awaitsStore(), group));
      staged.clear();
    }
  }

  private Group groupFor(boolean awaitsStore) {
    if (staged.isEmpty() || staged.getLast().awaitsStore() != awaitsStore) {
      staged.add(new Group(awaitsStore, new ArrayList<>()));
    }
    return staged.getLast();
  }

  private void awaitInStripe(boolean awaitsStore, Runnable action) {
    await(awaitsStore, () -> requireNonNull(stripe).soon(action));
  }

  private void await(boolean awaitsStore, Runnable action) {
    if (awaitsStore) {
      host.journal().whenDurableAndCaughtUp(action);
    } else {
      host.journal().whenDurable(action);
    }
  }
}
