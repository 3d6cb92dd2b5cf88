package dev.baton.core.history;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.ReadLease;
import dev.baton.core.call.Calls;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Topic;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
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
  /** A sound replica hears of a commit a moment after its leader. */
  private static final long CATCH_UP_MS = 100;

  private static final long POLL_MS = 2;

  private final Scheduler scheduler;
  private final Calls calls;
  private final IntFunction<@Nullable Topic> topics;

  /** Oldest first. */
  private final SequencedMap<PartitionId, ReadLease> leases = new LinkedHashMap<>();

  public ReadLeases(Scheduler scheduler, Calls calls, IntFunction<@Nullable Topic> topics) {
    this.scheduler = scheduler;
    this.calls = calls;
    this.topics = topics;
  }

  boolean appliesTo(PartitionId partition) {
    Topic topic = topics.apply(partition.topic());
    return topic != null && ReadLease.isNeededFor(topic);
  }

  public ReadLease of(PartitionId partition) {
    return leases.getOrDefault(partition, ReadLease.NONE);
  }

  boolean needsRenewal(Replica replica) {
    Topic topic = topics.apply(replica.id().topic());
    return topic != null && !of(replica.id()).allows(topic, scheduler);
  }

  void renew(Replica replica, Runnable renewed, Runnable refused) {
    var lease = ReadLease.fromNow(requireNonNull(topics.apply(replica.id().topic())), scheduler);
    confirm(
        replica,
        isCurrent -> {
          if (isCurrent) {
            grant(replica.id(), lease);
          }
          (needsRenewal(replica) ? refused : renewed).run();
        });
  }

  /** Tells whether the replica has come to show all that had committed at the time of the call. */
  public void confirm(Replica replica, Consumer<Boolean> done) {
    calls.call(
        replica.id(),
        Requests.BARRIER,
        reply ->
            whenCaughtUp(
                replica,
                reply.getIndex(),
                CATCH_UP_MS,
                () ->
                    done.accept(
                        Replies.isOk(reply) && replica.state().index() >= reply.getIndex())));
  }

  private void whenCaughtUp(Replica replica, long index, long patienceMs, Runnable orGivenUp) {
    if (replica.state().index() >= index || patienceMs <= 0) {
      orGivenUp.run();
    } else {
      scheduler.after(POLL_MS, () -> whenCaughtUp(replica, index, patienceMs - POLL_MS, orGivenUp));
    }
  }

  private void grant(PartitionId partition, ReadLease lease) {
    leases.putLast(partition, lease);
    while (lease.atMs() - leases.firstEntry().getValue().atMs() > ReadLease.MAX_MS) {
      leases.pollFirstEntry();
    }
  }
}
