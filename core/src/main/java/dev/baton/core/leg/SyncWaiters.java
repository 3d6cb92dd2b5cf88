package dev.baton.core.leg;

import dev.baton.core.codec.AckMessage;
import dev.baton.core.proto.Member;
import dev.baton.core.stripe.Stripe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Has the replicas of one stripe wait for the journal. They go on in that stripe, in the journal's
 * order.
 *
 * <p>What answers clients' writes is <em>held</em>: it also waits while the store is behind. It
 * lies in one flat queue, and a whole turn's part of that is one wait for the journal. That wait
 * begins after the turn's appends, so it covers the records of every replica that is in it.
 */
final class SyncWaiters {
  private final Host host;
  private final @Nullable Stripe stripe;
  private final Runnable awaitHeld = this::awaitHeld;

  /** The actions that a fork has added, and that do not wait for the store. */
  private final List<Runnable> staged = new ArrayList<>();

  /** The {@link Member} that gets a plain Ack, the {@link Leadership} of a sync, or an action. */
  private final Queue<Object> held = new ArrayDeque<>();

  /** The fields of those Acks, and the indexes of those syncs. */
  private final LongArrayQueue numbers = new LongArrayQueue();

  private final AckMessage outgoing = new AckMessage();

  // Counts of all that has ever been held: released <= awaited <= added.
  private long released;
  private long awaited;
  private long added;

  SyncWaiters(Host host, @Nullable Stripe stripe) {
    this.host = host;
    this.stripe = stripe;
  }

  /** The action waits only for the disk, and must be fit to run forked. */
  void add(Runnable action) {
    if (host.stripes().isForked()) {
      staged.add(action);
    } else {
      host.journal().whenDurable(inStripe(action));
    }
  }

  /** Sends a copy of the Ack once it is released. The result is for {@link #isHeld}. */
  long holdAck(Member to, AckMessage ack) {
    if (!ack.isPlain()) {
      AckMessage kept = ack.copy();
      return hold((Runnable) () -> host.peers().send(to, kept));
    }
    numbers.addLong(ack.partition);
    numbers.addLong(ack.leg);
    numbers.addLong(ack.term);
    numbers.addLong(ack.round);
    numbers.addLong(ack.index);
    return hold(to);
  }

  /** Tells the leader when its own copy of the log, up to that index, may count. */
  void holdSync(Leadership term, long index) {
    numbers.addLong(index);
    hold(term);
  }

  boolean isHeld(long place) {
    return place > released;
  }

  /** After a join, once the journal has the records that these wait for. */
  void submitStaged() {
    if (!staged.isEmpty()) {
      List<Runnable> actions = List.copyOf(staged);
      staged.clear();
      add(() -> actions.forEach(Runnable::run));
    }
  }

  private long hold(Object waiter) {
    if (added == awaited) {
      host.scheduler().soon(awaitHeld);
    }
    held.add(waiter);
    return ++added;
  }

  private void awaitHeld() {
    long through = added;
    awaited = through;
    host.journal().whenDurableAndCaughtUp(inStripe(() -> release(through)));
  }

  private void release(long through) {
    while (released < through) {
      released++;
      switch (held.remove()) {
        case Member to -> sendAck(to);
        case Leadership term -> term.onSynced(numbers.removeLong());
        case Object action -> ((Runnable) action).run();
      }
    }
  }

  private void sendAck(Member to) {
    outgoing.partition = numbers.removeLong();
    outgoing.leg = numbers.removeLong();
    outgoing.term = numbers.removeLong();
    outgoing.round = numbers.removeLong();
    outgoing.index = numbers.removeLong();
    host.peers().send(to, outgoing);
  }

  private Runnable inStripe(Runnable action) {
    Stripe own = stripe;
    return own == null ? action : () -> own.soon(action);
  }
}
