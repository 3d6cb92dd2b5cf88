package dev.baton.adopt.importer;

import dev.baton.adopt.importer.KafkaSource.Bound;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.UpstreamChange;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a held partition take writes only while it is lately known that no Kafka broker leads it.
 *
 * <p>If Baton is cut off from Kafka, or paused, Kafka shows the partition as offline, and its
 * operator may run an unclean election. No ISR prevents that, so Baton must have stopped by then.
 * While Kafka's controllers are silent, the word of all the partition's Kafka replicas will do.
 */
final class WriteLease {
  /** By default Kafka fences a node 9 s after its last heartbeat, and those are 1 s apart. */
  static final long LENGTH_MS = 8_000;

  private static final long RENEW_MS = 1_500;

  /** Longer than the metadata log's long poll, and well within a lease. */
  private static final long ASK_BROKERS_AFTER_MS = 3_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Context context;
  private final IsrRules rules;
  private final PartitionId id;
  private long confirmedAtMs = NEVER;
  private long askAtMs = NEVER;
  private long grantedUntilMs = NEVER;

  /** Each term of the partition begins with no lease, and with a new version of its route. */
  private long grantedVersion = -1;

  WriteLease(Context context, IsrRules rules, PartitionId id) {
    this.context = context;
    this.rules = rules;
    this.id = id;
  }

  /** It begins with the proof, so that the first write need not wait for it. */
  void review(Route route) {
    Upstream.Phase phase = route.getUpstream().getPhase();
    if (!Adoptions.isUnreleased(route)
        || (phase != Upstream.Phase.PROVED && phase != Upstream.Phase.ADOPTED)) {
      return;
    }
    long nowMs = context.scheduler.nowMs();
    long heardAtMs = Math.max(nowMs - context.kafka.metadataAgeMs(), confirmedAtMs);
    KafkaPartition seen = context.kafka.partition(id);
    if (seen == null
        || seen.leaderEpoch() < route.getLeaderEpoch()
        || !context.kafka.isBaton(seen.leader())
        || rules.isBreached(seen, route.getUpstream())) {
      grant(route, NEVER);
      return;
    }
    grant(route, heardAtMs + LENGTH_MS);
    if (nowMs - heardAtMs >= ASK_BROKERS_AFTER_MS && nowMs >= askAtMs) {
      askBrokers(seen, nowMs);
    }
  }

  private void grant(Route route, long untilMs) {
    if (route.getVersion() != grantedVersion || Math.abs(untilMs - grantedUntilMs) >= RENEW_MS) {
      grantedVersion = route.getVersion();
      grantedUntilMs = untilMs;
      var lease = UpstreamChange.Lease.newBuilder().setNode(context.self).setUntilMs(untilMs);
      context.logs.write(
          id,
          UpstreamChange.newBuilder().setLease(lease),
          reply -> grantedVersion = Replies.isOk(reply) ? grantedVersion : -1);
    }
  }

  /** A broker answers only while it is in this leader epoch, and so has not been elected. */
  private void askBrokers(KafkaPartition seen, long nowMs) {
    askAtMs = Long.MAX_VALUE;
    List<Integer> brokers = rules.kafkasReplicas(seen);
    var answers = new ArrayList<Long>();
    var gather = new Gather();
    for (int broker : brokers) {
      context.kafka.offset(broker, seen, Bound.END, gather.part(it -> it.ifPresent(answers::add)));
    }
    gather.then(
        () -> {
          askAtMs = nowMs + RENEW_MS;
          if (answers.size() == brokers.size()) {
            confirmedAtMs = nowMs;
          }
        });
  }
}
