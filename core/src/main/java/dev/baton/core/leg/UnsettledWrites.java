package dev.baton.core.leg;

import dev.baton.core.model.Ballot;
import dev.baton.core.model.Hot;
import dev.baton.core.model.Replies;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Status;
import dev.baton.core.state.TermHistory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Batches without sequence numbers that were appended in a term that has ended. The next leader
 * mostly commits them, and a producer that is told "unknown" stores them again. So their answers
 * wait, through a short cut too, for this replica to fold in their places. One whose place has gone
 * to another entry has had no effect, and is sent on to that leader.
 */
final class UnsettledWrites {
  private static final long CHECK_MS = 1_000;

  /**
   * For a slow or starved node, which reads the next leader's entries late. Most clients wait for
   * 30 s. kafka-go gives up after 10 s and retries, which an earlier answer would not prevent.
   */
  private static final long STARVED_WAIT_MS = 20_000;

  private static final Reply UNKNOWN = Replies.of(Status.OUTCOME_UNKNOWN);

  private static final Reply DISPLACED = Replies.of(Status.NO_LEADER);

  private record Write(long index, long leg, long term, long sinceMs, Consumer<Reply> done) {}

  private final Host host;
  @Hot private final Deque<Write> writes = new ArrayDeque<>(0);
  private boolean expiryDue;

  UnsettledWrites(Host host) {
    this.host = host;
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  void add(long index, long leg, long term, Consumer<Reply> done) {
    writes.add(new Write(index, leg, term, host.scheduler().nowMs(), done));
    expireLater();
  }

  /** An entry is the one that was appended at its index if it has that leg and term. */
  void onFolded(long index, long leg, long term, Reply outcome) {
    while (!writes.isEmpty()) {
      Write first = writes.getFirst();
      boolean ofItsTerm = leg == first.leg() && term == first.term();
      boolean ofLaterTerm = leg > first.leg() || (leg == first.leg() && term > first.term());
      if (index < first.index() && !ofLaterTerm) {
        return;
      }
      answerFirst(index > first.index() ? UNKNOWN : ofItsTerm ? outcome : DISPLACED);
    }
  }

  /** By then all that the snapshot vouches for has been folded in. */
  void onInstalled(Snapshot snapshot) {
    long index = snapshot.getIndex();
    var committed = new TermHistory(snapshot);
    while (!writes.isEmpty() && writes.getFirst().index() <= index) {
      Write first = writes.getFirst();
      Ballot stored = committed.at(first.index());
      boolean mayBeIt = stored.equals(Ballot.NONE) || stored.is(first.leg(), first.term());
      answerFirst(mayBeIt ? UNKNOWN : DISPLACED);
    }
    Ballot last = committed.at(index);
    onFolded(index, last.leg(), last.term(), UNKNOWN);
  }

  private void expireLater() {
    if (!expiryDue && !writes.isEmpty()) {
      expiryDue = true;
      host.scheduler().after(CHECK_MS, this::expire);
    }
  }

  private void expire() {
    expiryDue = false;
    long waitMs = isBehind() ? STARVED_WAIT_MS : NodeDirectory.STALL_MS;
    while (!writes.isEmpty() && host.scheduler().nowMs() - writes.getFirst().sinceMs() >= waitMs) {
      answerFirst(UNKNOWN);
    }
    expireLater();
  }

  private boolean isBehind() {
    return host.directory().starvation().isOn() || host.directory().isSlow(host.node());
  }

  /** Not from within the fold. */
  private void answerFirst(Reply reply) {
    Consumer<Reply> done = writes.removeFirst().done();
    host.scheduler().soon(() -> done.accept(reply));
  }
}
