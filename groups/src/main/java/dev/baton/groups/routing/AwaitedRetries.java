package dev.baton.groups.routing;

import dev.baton.core.api.Sender;
import dev.baton.core.proto.Token;
import dev.baton.groups.proto.Origin;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * One connection's requests that were refused as late. The next of the same kind is a retry, and
 * shows that its client was alive after the refusal. Each kind has its own, as a member's
 * heartbeats and commits can take turns.
 */
final class AwaitedRetries {
  private record Refusal(long atMs, @Nullable Token token) {}

  private final Map<ApiKeys, Refusal> refusals = new HashMap<>(0);

  /** The retry is given the token, if there is one. */
  void await(ApiKeys kind, long nowMs, @Nullable Token token) {
    refusals.put(kind, new Refusal(nowMs, token));
  }

  /** Returns the origin with what this request shows of it. */
  Origin take(ApiKeys kind, Sender sender, Origin origin) {
    Refusal refusal = refusals.get(kind);
    if (refusal == null || !sender.isWaiting()) {
      return origin;
    }
    refusals.remove(kind);
    var next = origin.toBuilder().setAliveAtMs(Math.max(origin.getAliveAtMs(), refusal.atMs()));
    Token token = refusal.token();
    if (token != null && isLater(token, origin)) {
      next.setAfterEpoch(token.getShardEpoch()).setAfterCounter(token.getCounter());
    }
    return next.build();
  }

  private static boolean isLater(Token token, Origin origin) {
    return token.getShardEpoch() == origin.getAfterEpoch()
        ? token.getCounter() > origin.getAfterCounter()
        : token.getShardEpoch() > origin.getAfterEpoch();
  }
}
