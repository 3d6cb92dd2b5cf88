package dev.baton.core.leg;

import dev.baton.core.model.Hot;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Member;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/**
 * Tells a leader when more members than a quorum have what has committed. Only those who ask wait
 * for that, so one slow member holds up no other write.
 */
public final class InSyncReplicas {
  /** A member that is waited for this long is out of sync until it has caught up. */
  private static final long MAX_LAG_MS = 5_000;

  /** Under steady writes, a member that is a little slower than the others is never fully there. */
  private static final long CAUGHT_UP_MS = 1_000;

  /** A seal ends the term, and with it the count. It waits for what is nearly there. */
  private static final long SEAL_PATIENCE_MS = 1_000;

  private static final long REVIEW_MS = 100;

  private record Waiter(long index, int copies, long sinceMs, Consumer<Boolean> done) {}

  /** A member that was waited for in vain is out of sync while it lacks this entry. */
  private record Overdue(long index, long sinceMs) {}

  private final Replica replica;
  private final IntToLongFunction matchIndex;
  @Hot private final Deque<Waiter> waiters = new ArrayDeque<>(0);

  /** By node, so that one that stays behind raises the bar for no other. */
  private final Map<Integer, Overdue> overdue = new HashMap<>(0);

  private boolean reviewDue;
  private boolean ended;

  InSyncReplicas(Replica replica, IntToLongFunction matchIndex) {
    this.replica = replica;
    this.matchIndex = matchIndex;
  }

  /** Whether more may be wanted than this node's copy of the catalog says. */
  public boolean isMinimumInDoubt() {
    return replica.host().directory().lacksMinInSyncRaise();
  }

  /** How far the member has confirmed the log in this term. */
  public long syncedIndex(int node) {
    return matchIndex.applyAsLong(node);
  }

  /** Whether each member that has synced an entry after this one has also stored its records. */
  public boolean areStoredAfter(long index) {
    return index >= replica.feeds().unstoredIndex();
  }

  public int membersInSync() {
    return countInSync(false);
  }

  /** One that is leaving may end before it has synced a batch that is appended now. */
  public int membersThatStayInSync() {
    return countInSync(true);
  }

  private int countInSync(boolean mustStay) {
    NodeDirectory directory = replica.host().directory();
    int count = 0;
    for (Member member : replica.persistent().leg().getMembersList()) {
      int node = member.getNode();
      boolean isThere = directory.isUp(node) && !(mustStay && directory.isLeaving(node));
      count += isThere && !isFull(node) && keepsUp(node) ? 1 : 0;
    }
    return count;
  }

  /** A member whose disk is full acknowledges records that it does not store. */
  private boolean isFull(int node) {
    return FullDisks.isFull(replica.host().directory(), node);
  }

  private boolean keepsUp(int node) {
    Overdue bar = overdue.isEmpty() ? null : overdue.get(node);
    if (bar == null || matchIndex.applyAsLong(node) >= bar.index()) {
      return true;
    }
    if (nowMs() - bar.sinceMs() > CAUGHT_UP_MS) {
      overdue.put(node, new Overdue(replica.persistent().commitIndex(), nowMs()));
    }
    return false;
  }

  private void noteOverdue(long index) {
    for (Member member : replica.persistent().leg().getMembersList()) {
      int node = member.getNode();
      if (matchIndex.applyAsLong(node) < index && keepsUp(node)) {
        overdue.put(node, new Overdue(replica.persistent().commitIndex(), nowMs()));
      }
    }
  }

  /**
   * Says whether this many members have synced all that has committed by now, once that is known.
   */
  public void await(int copies, Consumer<Boolean> done) {
    if (ended) {
      done.accept(false);
      return;
    }
    waiters.add(new Waiter(replica.persistent().commitIndex(), copies, nowMs(), done));
    review();
  }

  /** Answers in order, as far as the members' progress and the time allow. */
  void review() {
    while (!waiters.isEmpty()) {
      Waiter first = waiters.getFirst();
      boolean met = isMet(first);
      if (!met && nowMs() - first.sinceMs() > MAX_LAG_MS) {
        noteOverdue(first.index());
      } else if (!met && membersInSync() >= first.copies()) {
        reviewLater();
        return;
      }
      waiters.removeFirst().done().accept(met);
    }
  }

  boolean isAwaited() {
    return !waiters.isEmpty();
  }

  boolean holdsSeal() {
    return !waiters.isEmpty() && nowMs() - waiters.getFirst().sinceMs() < SEAL_PATIENCE_MS;
  }

  void end() {
    ended = true;
    while (!waiters.isEmpty()) {
      waiters.removeFirst().done().accept(false);
    }
  }

  private boolean isMet(Waiter waiter) {
    int count = 0;
    for (Member member : replica.persistent().leg().getMembersList()) {
      int node = member.getNode();
      count += !isFull(node) && matchIndex.applyAsLong(node) >= waiter.index() ? 1 : 0;
    }
    return count >= waiter.copies();
  }

  private void reviewLater() {
    if (!reviewDue) {
      reviewDue = true;
      replica
          .host()
          .scheduler()
          .after(
              REVIEW_MS,
              () -> {
                reviewDue = false;
                replica.flushSoon();
              });
    }
  }

  private long nowMs() {
    return replica.host().scheduler().nowMs();
  }
}
