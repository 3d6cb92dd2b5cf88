package dev.baton.core.service;

import dev.baton.core.flow.Credit;
import dev.baton.core.flow.Intake;
import dev.baton.core.flow.Rank;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.Hot;
import dev.baton.core.proto.NodeState;
import dev.baton.core.stripe.StripedCount;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the bytes that a node's leaders have on their way to a commit, by its heap and by the
 * members' disks. Each byte is held several times over in both. What does not fit waits: partitions
 * take turns, and each keeps its order. So they do for the {@link Credit} that the node gives its
 * own leaders.
 */
final class WriteBudget {
  /** So that a quiet partition never waits behind the busy ones. */
  private static final int SMALL_BYTES = 8 << 10;

  /** What a write waits for besides room. It must end by itself, as later writes wait behind it. */
  interface Wait {
    Wait NONE = () -> 0;

    /** When to ask again. Unless that is positive, the wait is over. */
    long leftMs();
  }

  private record Waiter(long bytes, Wait first, Runnable start, Runnable abandoned) {}

  private final Host host;
  private final long limitBytes;
  private final SequencedSet<Account> turns = new LinkedHashSet<>();
  private final StripedCount usedBytes;
  private final StripedCount waitingBytes;

  /** Those that hold more than {@link #SMALL_BYTES}. */
  private final StripedCount busyAccounts;

  private final Intake intake;
  private boolean turnsDue;
  private boolean awaitsCredit;

  WriteBudget(Host host, long limitBytes) {
    this.host = host;
    this.intake = host.peers().intake();
    this.limitBytes = limitBytes;
    usedBytes = new StripedCount(host.stripes());
    waitingBytes = new StripedCount(host.stripes());
    busyAccounts = new StripedCount(host.stripes());
  }

  Account open(Leadership term) {
    var account = new Account(term.members(), term::writeWaitMs);
    term.whenEnded(account::close);
    return account;
  }

  private void giveTurnsSoon() {
    if (!turnsDue && !awaitsCredit && !turns.isEmpty()) {
      turnsDue = true;
      host.scheduler().soon(this::giveTurns);
    }
  }

  private boolean hasCredit() {
    return intake.own().room(Rank.LIVE) > 0;
  }

  private void onCredit() {
    awaitsCredit = false;
    giveTurns();
  }

  private void giveTurns() {
    turnsDue = false;
    while (!turns.isEmpty() && !awaitsCredit) {
      if (!hasCredit()) {
        awaitsCredit = true;
        intake.own().whenRoom(Rank.LIVE, this::onCredit);
        return;
      }
      Account next = turns.getFirst();
      long waitMs = Math.max(next.waiters.getFirst().first().leftMs(), next.handoff.leftMs());
      if (waitMs > 0) {
        turns.removeFirst().rest(waitMs);
        continue;
      }
      long bytes = next.waiters.getFirst().bytes();
      if (next.hasShareFor(bytes) && !next.fits(bytes)) {
        return;
      }
      // One that is over its share is back as soon as some of that has committed.
      turns.removeFirst();
      if (next.hasShareFor(bytes)) {
        Waiter waiter = next.waiters.removeFirst();
        waitingBytes.add(-bytes);
        next.queueUp();
        waiter.start().run();
      }
    }
  }

  /** One term's part of the budget. */
  final class Account {
    private final Quorum members;
    @Hot private final Wait handoff;
    @Hot private final Deque<Waiter> waiters = new ArrayDeque<>(0);
    private long bytesHeld;
    private boolean closed;
    private boolean rests;

    Account(Quorum members, Wait handoff) {
      this.handoff = handoff;
      this.members = members;
    }

    /** Runs the first action, which then calls {@link #take}, or the second if the term ends. */
    void whenRoomFor(long bytes, Runnable start, Runnable abandoned) {
      whenRoomFor(bytes, Wait.NONE, start, abandoned);
    }

    void whenRoomFor(long bytes, Wait first, Runnable start, Runnable abandoned) {
      if (closed) {
        abandoned.run();
      } else if (hasRoomFor(bytes, first)) {
        start.run();
      } else {
        waiters.add(new Waiter(bytes, first, start, abandoned));
        waitingBytes.add(bytes);
        reviewTurns();
      }
    }

    /** Whether {@link #whenRoomFor} would start the write at once. */
    boolean hasRoomFor(long bytes, Wait first) {
      boolean small = bytesHeld + bytes <= SMALL_BYTES;
      return !closed
          && waiters.isEmpty()
          && first.leftMs() <= 0
          && handoff.leftMs() <= 0
          && hasCredit()
          && (small || (turns.isEmpty() && hasShareFor(bytes) && fits(bytes)));
    }

    /** Each port admits only so much, but any number of nodes may forward theirs to this one. */
    boolean isQueueFull() {
      return waitingBytes.get() > host.memory().limit(HeapShare.WRITES_AWAITING_ROOM);
    }

    long bytesHeld() {
      return bytesHeld;
    }

    void take(long bytes) {
      intake.spendOwn(bytes);
      hold(bytes);
    }

    private void hold(long bytes) {
      if (!closed) {
        boolean wasBusy = bytesHeld > SMALL_BYTES;
        bytesHeld += bytes;
        busyAccounts.add(Boolean.compare(bytesHeld > SMALL_BYTES, wasBusy));
        usedBytes.add(bytes);
      }
    }

    void giveBack(long bytes) {
      hold(-bytes);
      reviewTurns();
    }

    /** The most that the members' disks can take on top of what they have. */
    long diskRoomBytes() {
      return Shares.leastOfMembers(host, members, NodeState::getWriteShare);
    }

    /** A partition whose members are slow leaves half to the others. */
    private boolean hasShareFor(long bytes) {
      return bytesHeld == 0 || bytesHeld + bytes <= limitBytes / 2;
    }

    /** Nobody waits for small writes to end: they pass the line, so they may never do so. */
    private boolean fits(long bytes) {
      return busyAccounts.get() == 0
          || usedBytes.get() + bytes <= Math.min(limitBytes, diskRoomBytes());
    }

    private void reviewTurns() {
      if (!waiters.isEmpty() || !turns.isEmpty()) {
        host.stripes()
            .onLoop(
                () -> {
                  queueUp();
                  giveTurnsSoon();
                });
      }
    }

    private void rest(long forMs) {
      rests = true;
      host.scheduler()
          .after(
              forMs,
              () -> {
                rests = false;
                reviewTurns();
              });
    }

    private void queueUp() {
      if (!waiters.isEmpty() && !rests) {
        turns.add(this);
      }
    }

    private void close() {
      hold(-bytesHeld);
      closed = true;
      turns.remove(this);
      while (!waiters.isEmpty()) {
        waitingBytes.add(-waiters.getFirst().bytes());
        waiters.removeFirst().abandoned().run();
      }
      giveTurnsSoon();
    }
  }
}
