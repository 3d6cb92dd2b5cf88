package dev.baton.core.lineage;

import dev.baton.core.codec.AckMessage;
import dev.baton.core.codec.AppendMessage;
import dev.baton.core.codec.ReplicaMessage;
import dev.baton.core.peer.Peers;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Request;
import java.util.function.Predicate;

/**
 * Lets a retired or removed node ask, but not tell. It keeps nothing, so what it says of a
 * partition is old, or comes from a snapshot on which it has run since. It is still taught, as it
 * may only have missed the news.
 */
public record DepartedSenders(Predicate<Member> hasDeparted, Peers.Listener next)
    implements Peers.Listener {
  @Override
  public void onAppend(Member from, AppendMessage append) {
    if (!hasDeparted.test(from)) {
      next.onAppend(from, append);
    }
  }

  /** One that names a term would unseat a leader, and no such node is a member. */
  @Override
  public void onAck(Member from, AckMessage ack) {
    if (ack.term == 0 || !hasDeparted.test(from)) {
      next.onAck(from, ack);
    }
  }

  @Override
  public void onMessage(Member from, PeerMessage message) {
    if (!hasDeparted.test(from) || isHarmless(message)) {
      next.onMessage(from, message);
    } else if (message.getFinding().hasHoldings()) {
      PeerMessage.Builder withoutRoutes = message.toBuilder();
      withoutRoutes.getFindingBuilder().getHoldingsBuilder().clearCopies().clearDeparted();
      next.onMessage(from, withoutRoutes.build());
    }
  }

  @Override
  public boolean takesForked(Member from, ReplicaMessage message) {
    return next.takesForked(from, message);
  }

  @Override
  public void prefetch(long[] partitions, int count) {
    next.prefetch(partitions, count);
  }

  @Override
  public void onReset(int node) {
    next.onReset(node);
  }

  private static boolean isHarmless(PeerMessage message) {
    return switch (message.getKindCase()) {
      case FACTS_REQUEST, ROUTE_REQUEST, HISTORY_REQUEST, PROBE, PROBE_REPLY -> true;
      case CALL -> isHarmless(message.getCall().getRequest());
      case FINDING -> !message.getFinding().hasHoldings();
      case INQUIRY ->
          !message.getInquiry().hasClaim()
              && !message.getInquiry().hasSalvage()
              && !message.getInquiry().hasRecover();
      default -> false;
    };
  }

  /** It registers and enlists to learn of its end, and may have carried out the command itself. */
  private static boolean isHarmless(Request request) {
    Entry write = request.getWrite();
    return request.hasBarrier()
        || write.getControlChange().hasRegister()
        || write.getCatalogChange().hasEnlist()
        || write.getCatalogChange().hasAction();
  }
}
