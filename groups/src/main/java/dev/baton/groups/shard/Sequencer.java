package dev.baton.groups.shard;

import dev.baton.core.api.GroupShard;
import dev.baton.core.proto.Token;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.Moment;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.request.Term;
import org.apache.kafka.common.protocol.Errors;

/**
 * Numbers a term's writes and refusals, and says what a request is known to have been sent after.
 *
 * <p>Its arrival says nothing. It may have lain unread at a paused node, or been stuck on its way,
 * while its client gave the connection up and carried on elsewhere. But a request was sent after
 * its connection opened, and a retry after the refusal that caused it.
 */
public final class Sequencer {
  private final GroupShard shard;
  private final Term term;
  private long counter;

  public Sequencer(GroupShard shard) {
    this.shard = shard;
    term = new Term(shard.epoch(), shard.broker().scheduler().nowMs());
  }

  public Term term() {
    return term;
  }

  public Token next() {
    return next(shard.broker().scheduler().nowMs());
  }

  public Token next(long nowMs) {
    counter = Math.max(counter + 1, term.counterAt(nowMs));
    return Token.newBuilder()
        .setShard(shard.index())
        .setShardEpoch(term.epoch())
        .setCounter(counter)
        .build();
  }

  /** Whether a client of this node sent the request in this term, and no sooner than that. */
  public boolean wasSentHereSince(PendingRequest pending, Moment since) {
    Origin origin = pending.origin();
    return pending.isLocal()
        && origin.getAliveAtMs() >= term.openedAtMs()
        && !new Moment(origin.getAliveAtMs(), origin.getNumber()).isBefore(since);
  }

  public static boolean wasSentAfter(PendingRequest pending, int epoch, long counter) {
    Origin origin = pending.origin();
    return origin.getAfterEpoch() == epoch
        ? origin.getAfterCounter() > counter
        : origin.getAfterEpoch() > epoch;
  }

  public Errors refuseAsLate(PendingRequest pending) {
    return pending.refuseAsLate(next());
  }

  /** For a request that would undo newer ones if it were old, and that its client repeats. */
  void requireSentInThisTerm(PendingRequest pending) {
    // A node that forwards can pause with no end to the term, so there only a retry will do.
    Origin origin = pending.origin();
    boolean retried =
        origin.getAliveAtMs() > origin.getOpenedAtMs() && wasSentAfter(pending, term.epoch(), 0);
    if (!retried && !wasSentHereSince(pending, Moment.EARLIEST)) {
      throw refuseAsLate(pending).exception();
    }
  }
}
