package dev.baton.groups.offsets;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.groups.proto.Origin;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.message.OffsetCommitRequestData;

/**
 * Keeps a client's old commits from undoing its newer ones. Tokens cannot do that, since both kinds
 * of old commit reach the coordinator late, and so get a late token:
 *
 * <ol>
 *   <li>One that was stuck on a connection that the client has since abandoned. It is refused.
 *   <li>One that the client itself repeats after newer ones, as librdkafka does after an error. It
 *       looks just like a seek back, so lower offsets are refused for a while after anything that
 *       can cause such an error: a new coordinator, a new connection, or a failed commit.
 * </ol>
 */
public final class ReplayGuard {
  public static final long GUARD_MS = 10_000;

  enum Verdict {
    STORE,
    STORE_UNLESS_LOWER,
    ABANDONED_CONNECTION
  }

  /** Who sends a commit. One that is not a member assigns its own partitions, or is an admin. */
  record Sender(long committer, boolean member, Origin origin) {
    static Sender of(OffsetCommitRequestData request, Origin origin) {
      boolean member = request.generationIdOrMemberEpoch() >= 0;
      var hash = Hashing.xxh3_64().hashStream().putInt(request.generationIdOrMemberEpoch());
      if (member) {
        hash.putString(request.memberId());
      } else {
        hash.putString(origin.getClientId()).putString(origin.getClientHost());
      }
      return new Sender(hash.getAsLong() | 1, member, origin);
    }
  }

  private record Last(Sender sender, long admittedMs, long guardedUntilMs) {}

  private final Scheduler scheduler;
  private final int node;
  private final long openedMs;
  private final Map<String, Map<PartitionId, Last>> groups = new HashMap<>();

  public ReplayGuard(Broker broker) {
    scheduler = broker.scheduler();
    node = broker.self().getId();
    openedMs = scheduler.nowMs();
  }

  /** Judges a commit that has passed validation, and remembers its sender. */
  Verdict admit(String group, PartitionId partition, Sender sender) {
    var partitions = groups.computeIfAbsent(group, _ -> new HashMap<>());
    Last last = partitions.get(partition);
    long nowMs = scheduler.nowMs();
    long guardedUntilMs = sender.member() ? openedMs + GUARD_MS : 0;
    if (last != null && last.sender().committer() == sender.committer()) {
      Origin previous = last.sender().origin();
      guardedUntilMs = last.guardedUntilMs();
      if (previous.getConnection() != sender.origin().getConnection()) {
        if (isAbandoned(sender.origin(), last)) {
          return Verdict.ABANDONED_CONNECTION;
        }
        // An admin's resets must apply, so a non-member is suspected only when it has changed
        // nodes. Java's never is: without a heartbeat thread, its commits cannot pass each other.
        if (sender.member() || (previous.getNode() != node && !sender.origin().getJava())) {
          guardedUntilMs = nowMs + GUARD_MS;
        }
      }
    }
    partitions.put(partition, new Last(sender, nowMs, guardedUntilMs));
    return nowMs < guardedUntilMs ? Verdict.STORE_UNLESS_LOWER : Verdict.STORE;
  }

  /** The sender was told to try again, and may do so out of order. */
  void failed(String group, PartitionId partition) {
    var partitions = groups.get(group);
    Last last = partitions == null ? null : partitions.get(partition);
    if (partitions != null && last != null && last.sender().member()) {
      long untilMs = scheduler.nowMs() + GUARD_MS;
      partitions.put(partition, new Last(last.sender(), last.admittedMs(), untilMs));
    }
  }

  public void forget(String group) {
    groups.remove(group);
  }

  /**
   * Age alone does not prove it: clocks differ, and some clients come back to a long-lived
   * connection when its node becomes their coordinator. So a connection to this node is judged only
   * against another to this node, by which commit came in first, and is never shut out for good.
   * That order is by the monotonic clock, which an earlier run of this node may have had far ahead.
   */
  private boolean isAbandoned(Origin origin, Last last) {
    Origin previous = last.sender().origin();
    if (origin.getConnectedAtMs() >= previous.getConnectedAtMs()) {
      return false;
    }
    long previousMs = Math.min(previous.getReceivedAtMs(), last.admittedMs());
    return origin.getNode() != node
        || (previous.getNode() == node && origin.getReceivedAtMs() <= previousMs);
  }
}
