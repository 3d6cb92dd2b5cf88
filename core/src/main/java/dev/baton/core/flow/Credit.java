package dev.baton.core.flow;

import dev.baton.core.port.Scheduler;
import dev.baton.core.stripe.Stripes;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * What this node may still feed one node, which may be itself. What it has spent goes out in
 * numbered <em>lots</em>, which for a peer are envelopes. The receiver names the last lot that it
 * has done, so a lost word costs nothing.
 *
 * <p>Whoever has any room may overdraw it by one entry, so no entry is too large.
 */
public final class Credit {
  /** A feeder that has had to wait within this time counts the node as short. */
  private static final long SHORT_FOR_MS = 1_000;

  /** Credit that has been out for so many times a rank's time is overdue. */
  private static final int OVERDUE = 2;

  /** What background work is left on a link to a node whose store is behind. */
  private static final int BACKLOGGED_BYTES_PER_MS = 64;

  private static final Rank[] RANKS = Rank.values();

  @SuppressWarnings("ArrayRecordComponent") // Lots are never compared.
  private record Lot(long number, long atMs, long[] bytes) {}

  private final Scheduler scheduler;
  private final Stripes stripes;
  private final int divisor;
  private final int extraEntries;
  private final Window[] windows = new Window[RANKS.length];
  private final Queue<Lot> lots = new ArrayDeque<>(2);
  private long[] unsent = new long[RANKS.length];
  private long unsentBytes;
  private long lastSpentBytes;
  private long oldestAtMs = Long.MAX_VALUE;
  private long roundTripMs;
  private boolean isBacklogged;
  private long backgroundDueMs;
  private boolean servingDue;
  private final Runnable serve = this::serve;

  // Shared with all credits for one other cluster. Null inside a cluster.
  private @Nullable Allowance linkForAll;
  private @Nullable Allowance linkForBackground;

  private long waitedAtMs = Integer.MIN_VALUE;
  private long waitingSinceMs;
  private long returnedBytes;
  private long delayMs;

  /**
   * @param divisor of all sizes
   * @param extraEntries how many more than one may overdraw a window
   */
  Credit(Scheduler scheduler, Stripes stripes, int divisor, int extraEntries) {
    this.divisor = divisor;
    this.extraEntries = extraEntries;
    this.scheduler = scheduler;
    this.stripes = stripes;
    Arrays.setAll(windows, i -> new Window(RANKS[i], divisor));
  }

  /** The bytes that may be sent now. */
  public long room(Rank rank) {
    long room = roomAtNode(rank);
    if (linkForBackground != null && rank == Rank.BACKGROUND) {
      room = Math.min(room, linkForBackground.room());
    }
    return linkForAll == null ? room : Math.min(room, linkForAll.room());
  }

  /** From now on, entries also need room on the link to the node's cluster. */
  public void crossLink(Allowance forAll, Allowance forBackground) {
    linkForAll = forAll;
    linkForBackground = forBackground;
  }

  private long roomAtNode(Rank rank) {
    Window window = windows[rank.index];
    if (rank == Rank.BACKGROUND && isBacklogged) {
      return scheduler.taskMs() < backgroundDueMs ? 0 : window.room(true, 0);
    }
    return window.room(!window.isUnused() && isOverdue(rank), extraEntries * lastSpentBytes);
  }

  public void spend(Rank rank, long bytes) {
    if (stripes.isForked()) {
      stripes.onLoop(() -> spend(rank, bytes));
    } else {
      windows[rank.index].spend(bytes);
      unsent[rank.index] += bytes;
      unsentBytes += bytes;
      lastSpentBytes = bytes;
      if (linkForAll != null) {
        linkForAll.spend(bytes);
      }
      if (linkForBackground != null && rank == Rank.BACKGROUND) {
        linkForBackground.spend(bytes);
      }
      if (rank == Rank.BACKGROUND && isBacklogged) {
        backgroundDueMs = scheduler.taskMs() + bytes * divisor / BACKLOGGED_BYTES_PER_MS;
      }
    }
  }

  /** Runs the action in its turn, when there is room. Not for forked code. */
  public void whenRoom(Rank rank, Runnable action) {
    stripes.checkNotForked();
    if (!isShort()) {
      waitingSinceMs = scheduler.taskMs();
    }
    windows[rank.index].await(action);
    waitedAtMs = rank == Rank.BACKGROUND ? waitedAtMs : scheduler.taskMs();
    if (windows[rank.index].isUnused() || linkForAll != null) {
      serveSoon();
    }
  }

  /** Whether more than background work waits for the node, or has just done so. */
  public boolean isShort() {
    return isAwaited(Rank.LIVE)
        || isAwaited(Rank.SPARE_COPY)
        || scheduler.taskMs() - waitedAtMs < SHORT_FOR_MS;
  }

  public boolean isAwaited(Rank rank) {
    return windows[rank.index].hasWaiters();
  }

  /** Whether the node has kept something for far longer than the rank puts up with. */
  public boolean isOverdue(Rank rank) {
    return oldestAtMs < scheduler.taskMs() - roundTripMs - OVERDUE * rank.queueMs;
  }

  /** For how long the node has been {@link #isShort short} without a break. */
  public long usedUpForMs() {
    return isShort() ? scheduler.nowMs() - waitingSinceMs : 0;
  }

  /** All that has ever come back. */
  public long returnedBytes() {
    return returnedBytes;
  }

  /** How long credit is out beyond the link's round trip: the latest, or the oldest still out. */
  public long delayMs() {
    long outMs = lots.isEmpty() ? 0 : scheduler.nowMs() - oldestAtMs;
    return Math.max(0, Math.max(delayMs, outMs) - roundTripMs);
  }

  /**
   * Tells it of the way to a peer.
   *
   * @param roundTripMs that of the link with no queue
   * @param weight this feeder's share of a full node, against that of the node's own leaders
   */
  public void describePath(long roundTripMs, double weight) {
    this.roundTripMs = roundTripMs;
    windows[Rank.LIVE.index].setWeight(weight);
  }

  /**
   * A store's backlog makes no queue until it is half way to its limit, so background work is told.
   * Call this for each envelope from the node.
   */
  public void setBacklogged(boolean latest) {
    if (isBacklogged) {
      serveSoon();
    }
    isBacklogged = latest;
  }

  /** Gives a number to all that has been spent since the last lot, and returns its size. */
  public long closeLot(long number) {
    long bytes = unsentBytes;
    if (bytes > 0) {
      lots.add(new Lot(number, scheduler.nowMs(), unsent));
      oldestAtMs = lots.element().atMs;
      unsent = new long[RANKS.length];
      unsentBytes = 0;
    }
    return bytes;
  }

  /** Whether returned credit should travel even with nothing else, as it may soon be missed. */
  public boolean isRunningLow() {
    for (Window window : windows) {
      if (window.isHalfUsed()) {
        return true;
      }
    }
    return false;
  }

  /** The node has done the lots up to this one, and that word has waited so long to be sent. */
  public void onReturned(long number, long heldMs) {
    if (lots.isEmpty() || lots.element().number > number) {
      return;
    }
    long doneAtMs = scheduler.nowMs() - heldMs;
    while (!lots.isEmpty() && lots.element().number <= number) {
      Lot lot = lots.remove();
      delayMs = doneAtMs - lot.atMs;
      for (int i = 0; i < RANKS.length; i++) {
        windows[i].onReturned(lot.bytes[i], (double) delayMs / (roundTripMs + RANKS[i].queueMs));
        returnedBytes += lot.bytes[i];
      }
    }
    oldestAtMs = lots.isEmpty() ? Long.MAX_VALUE : lots.element().atMs;
    long wasOut = 0;
    for (Window window : windows) {
      wasOut += window.unreturned();
    }
    for (Window window : windows) {
      if (delayMs > roundTripMs + Rank.BACKGROUND.queueMs) {
        window.limitIfUnused(wasOut * (roundTripMs + window.rank.queueMs) / delayMs);
      }
      window.resize();
    }
    serveSoon();
  }

  /** The link was reset, so what was out may never come back. The windows keep their sizes. */
  public void forgive() {
    lots.clear();
    Arrays.fill(unsent, 0);
    unsentBytes = 0;
    oldestAtMs = Long.MAX_VALUE;
    delayMs = 0;
    for (Window window : windows) {
      window.forgive();
    }
    serveSoon();
  }

  private void serveSoon() {
    for (Window window : windows) {
      if (window.hasWaiters() && !servingDue) {
        servingDue = true;
        scheduler.soon(serve);
      }
    }
  }

  private void serve() {
    servingDue = false;
    for (Window window : windows) {
      window.serve(this);
      if (window.hasWaiters()) {
        awaitIfEmpty(linkForAll);
        awaitIfEmpty(window.rank == Rank.BACKGROUND ? linkForBackground : null);
      }
    }
  }

  private void awaitIfEmpty(@Nullable Allowance link) {
    if (link != null && link.room() == 0) {
      link.whenRoom(serve);
    }
  }
}
