package dev.baton.groups.transactions;

import dev.baton.core.proto.Token;
import dev.baton.groups.proto.AcceptedRequest;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.shard.Sequencer;

/**
 * The fence against a producer's late requests. Before KIP-890, nothing in a request says which of
 * the epoch's transactions it belongs to:
 *
 * <ol>
 *   <li>A producer sends EndTxn to a node that is paused and does not read it.
 *   <li>It gives the connection up, commits through another node, and begins its next transaction.
 *   <li>The first node wakes and forwards the EndTxn, which would commit half of that transaction.
 * </ol>
 *
 * So a row notes the last request that changed it, and another must be known to be newer. It has a
 * higher number on the same connection, or its connection opened after that request was accepted,
 * or its client has since been seen to wait for it: by its retry after a refusal, or by a probe.
 */
public final class RequestOrder {
  private final Sequencer sequencer;

  public RequestOrder(Sequencer sequencer) {
    this.sequencer = sequencer;
  }

  /** What the row must note of a request that changes it. */
  public AcceptedRequest accept(PendingRequest pending) {
    return AcceptedRequest.newBuilder()
        .setConnection(pending.origin().getConnection())
        .setNumber(pending.origin().getRequestNumber())
        .setToken(sequencer.next())
        .build();
  }

  /** Takes the last request's place when every request so far, on any connection, may be late. */
  public AcceptedRequest barrier() {
    return AcceptedRequest.newBuilder().setToken(sequencer.next()).build();
  }

  /** Whether the client's node has sent that very request again. */
  static boolean isRepeat(PendingRequest pending, AcceptedRequest last) {
    return last.getConnection() == pending.origin().getConnection()
        && last.getNumber() == pending.origin().getRequestNumber();
  }

  /** If the request may be older than the last, has a living client send it again. */
  public boolean turnsAway(PendingRequest pending, AcceptedRequest last) {
    if (!mayBeOlder(pending, last)) {
      return false;
    }
    turnAway(pending);
    return true;
  }

  /** The request comes again only if its client still waits for it. */
  public void turnAway(PendingRequest pending) {
    if (pending.origin().getCanConfirm()) {
      pending.doubt(sequencer.next());
    } else {
      pending.answer(pending.failure(sequencer.refuseAsLate(pending).exception()));
    }
  }

  private static boolean mayBeOlder(PendingRequest pending, AcceptedRequest last) {
    Origin origin = pending.origin();
    if (origin.getConnection() == last.getConnection()) {
      return origin.getRequestNumber() < last.getNumber();
    }
    Token token = last.getToken();
    boolean isConfirmed =
        origin.getConfirmedEpoch() == token.getShardEpoch()
            ? origin.getConfirmedCounter() > token.getCounter()
            : origin.getConfirmedEpoch() > token.getShardEpoch();
    return !isConfirmed
        && !Sequencer.wasSentAfter(pending, token.getShardEpoch(), token.getCounter());
  }
}
