package dev.baton.adopt.importer;

import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.standby.Standbys;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Who may be in one partition's ISR in Kafka, and so whom Kafka may elect. */
final class IsrRules {
  /** A follower that keeps up is at the end at least once in each of its long polls. */
  static final long NEAR_MS = 1_500;

  /** After so long with writes closed, the partition goes back without a broker that lags. */
  static final long STRAGGLER_MS = 500;

  private final Context context;
  private final KafkaSource kafka;
  private final PartitionId id;

  IsrRules(Context context, PartitionId id) {
    this.context = context;
    this.kafka = context.kafka;
    this.id = id;
  }

  boolean isKafkas(int broker) {
    return broker >= 0 && !kafka.isBaton(broker);
  }

  /** The replicas that Kafka may elect cleanly. */
  Stream<Integer> electable(KafkaPartition seen) {
    return Stream.concat(seen.isr().stream(), seen.elr().stream());
  }

  /**
   * The ISR that would keep Kafka from electing its own brokers, or none if no ISR would. Below
   * {@code min.insync.replicas}, those that leave the ISR stay eligible.
   */
  List<Integer> lockedIsr(KafkaPartition seen) {
    List<Integer> nodes =
        seen.replicas().stream()
            .filter(node -> kafka.isBaton(node) && kafka.liveEpoch(node).isPresent())
            .toList();
    return nodes.contains(seen.leader())
            && nodes.size() >= kafka.minInSync(seen)
            && !kafka.allowsUncleanElection(seen)
        ? nodes
        : List.of();
  }

  /**
   * Whether no Kafka broker can lead, and none has since the proof. In a later epoch that is known
   * only from a node that never fetched, which nothing but the lock can have put in the ISR.
   */
  boolean isLocked(KafkaPartition seen, Route proved) {
    List<Integer> followers = proved.getUpstream().getFollowersList();
    return electable(seen).noneMatch(this::isKafkas)
        && (seen.leaderEpoch() == proved.getLeaderEpoch()
            || electable(seen).anyMatch(node -> !followers.contains(node)));
  }

  /** After the lock, only an unclean election makes one of Kafka's brokers electable. */
  boolean isBreached(KafkaPartition seen, Upstream upstream) {
    return upstream.getPhase() == Upstream.Phase.ADOPTED
        && seen.leaderEpoch() > upstream.getAdoptedEpoch()
        && electable(seen).anyMatch(this::isKafkas);
  }

  List<Integer> kafkasReplicas(KafkaPartition seen) {
    return seen.replicas().stream().filter(this::isKafkas).toList();
  }

  /** Whether Kafka's replicas are all up, and only Baton's leader can put one back in the ISR. */
  boolean areAllShutOut(KafkaPartition seen) {
    List<Integer> brokers = kafkasReplicas(seen);
    return kafka.isBaton(seen.leader())
        && !brokers.isEmpty()
        && brokers.stream()
            .allMatch(it -> !seen.isr().contains(it) && kafka.liveEpoch(it).isPresent());
  }

  /** Whether enough of Kafka's brokers keep up for writes to be closed only briefly. */
  boolean standbysAreNear(KafkaPartition seen) {
    return standbys(seen, this::isNear).size() >= needed(seen);
  }

  /**
   * The ISR that lets Kafka elect brokers that have every write and deletion, or none while too few
   * do.
   */
  List<Integer> unlockedIsr(KafkaPartition seen, Upstream upstream, long closedForMs) {
    long start = context.logs.startOffset(id);
    long end = Standbys.logEnd(upstream, context.logs.endOffset(id));
    List<Integer> level =
        standbys(
            seen,
            at ->
                end >= 0 && at.position().offset() >= end && at.position().startOffset() >= start);
    boolean awaitsMore =
        closedForMs < STRAGGLER_MS && !level.containsAll(standbys(seen, this::isNear));
    return level.size() < needed(seen) || awaitsMore
        ? List.of()
        : Stream.concat(Stream.of(seen.leader()), level.stream()).toList();
  }

  private boolean isNear(Standbys.Progress at) {
    return at.levelAtMs() >= 0 && context.scheduler.nowMs() - at.levelAtMs() <= NEAR_MS;
  }

  /**
   * With fewer, Kafka would refuse {@code acks=all} writes once it leads. Kafka 3's metadata lacks
   * a {@code min.insync.replicas} from the brokers' files, so it takes half of the replicas anyway.
   */
  private long needed(KafkaPartition seen) {
    long brokers = kafkasReplicas(seen).size();
    return Math.max(1, Math.clamp(kafka.minInSync(seen), (brokers + 1) / 2, brokers));
  }

  /** A broker that has restarted since its fetch may have lost what it had not synced. */
  private List<Integer> standbys(KafkaPartition seen, Predicate<Standbys.Progress> such) {
    return seen.replicas().stream()
        .filter(this::isKafkas)
        .filter(
            broker -> {
              Standbys.Progress at = context.standbys.of(id, broker);
              return at != null
                  && at.position().leaderEpoch() == seen.leaderEpoch()
                  && kafka.liveEpoch(broker).equals(OptionalLong.of(at.position().brokerEpoch()))
                  && such.test(at);
            })
        .toList();
  }
}
