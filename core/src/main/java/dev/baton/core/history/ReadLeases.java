package dev.baton.core.history;

import static java.util.Objects.requireNonNull;

import dev.baton.core.call.Calls;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Topic;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica that is far behind from serving a compacted topic. One that was away, or has an
 * old disk, still lists values whose tombstones the others have since removed. A consumer that read
 * those and went on elsewhere would keep a deleted key for good.
 *
 * <p>So a replica serves only while it has all that had committed a short time ago, and tombstones
 * are kept for that time longer. That lasts after the topic's policy has changed, as an old disk
 * can turn up at any time.
 */
public final class ReadLeases {
  private static final long MIN_MS = 1_000;
  private static final long MAX_MS = 60_000;

  /** A sound replica hears of a commit a moment after its leader. */
  private static final long CATCH_UP_MS = 100;

  private static final long POLL_MS = 2;

  /**
   * When a replica was last known to be up to date. A higher {@code delete.retention.ms} does not
   * lengthen a lease, as tombstones may have gone under the lower one.
   */
  private record Lease(long atMs, long lengthMs) {}

  private final Scheduler scheduler;
  private final Calls calls;
  private final IntFunction<@Nullable Topic> topics;

  /** Oldest first. */
  private final SequencedMap<PartitionId, Lease> leases = new LinkedHashMap<>();

  public ReadLeases(Scheduler scheduler, Calls calls, IntFunction<@Nullable Topic> topics) {
    this.scheduler = scheduler;
    this.calls = calls;
    this.topics = topics;
  }

  public static long lengthMs(CleanupPolicy policy) {
    return Math.clamp(policy.tombstoneMs() / 8, MIN_MS, MAX_MS);
  }

  boolean appliesTo(PartitionId partition) {
    Topic topic = topics.apply(partition.topic());
    return topic != null && (topic.getWasCompacted() || CleanupPolicy.compacts(topic));
  }

  boolean needsRenewal(Replica replica) {
    if (!appliesTo(replica.id())) {
      return false;
    }
    Lease lease = leases.get(replica.id());
    return lease == null
        || nowMs() - lease.atMs() >= Math.min(lease.lengthMs(), presentLengthMs(replica.id()));
  }

  void renew(Replica replica, Runnable renewed, Runnable refused) {
    var lease = new Lease(nowMs(), presentLengthMs(replica.id()));
    calls.call(
        replica.id(),
        Requests.BARRIER,
        reply ->
            whenCaughtUp(
                replica,
                reply.getIndex(),
                CATCH_UP_MS,
                () -> {
                  if (Replies.isOk(reply) && replica.state().index() >= reply.getIndex()) {
                    grant(replica.id(), lease);
                  }
                  (needsRenewal(replica) ? refused : renewed).run();
                }));
  }

  private void whenCaughtUp(Replica replica, long index, long patienceMs, Runnable orGivenUp) {
    if (replica.state().index() >= index || patienceMs <= 0) {
      orGivenUp.run();
    } else {
      scheduler.after(POLL_MS, () -> whenCaughtUp(replica, index, patienceMs - POLL_MS, orGivenUp));
    }
  }

  private void grant(PartitionId partition, Lease lease) {
    leases.putLast(partition, lease);
    while (lease.atMs() - leases.firstEntry().getValue().atMs() > MAX_MS) {
      leases.pollFirstEntry();
    }
  }

  private long presentLengthMs(PartitionId partition) {
    return lengthMs(CleanupPolicy.of(requireNonNull(topics.apply(partition.topic()))));
  }

  private long nowMs() {
    return scheduler.nowMs() + scheduler.lostMs();
  }
}
