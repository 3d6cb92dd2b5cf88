package dev.baton.adopt.envoy;

import static java.util.Comparator.comparing;
import static org.apache.kafka.common.internals.Topic.TRANSACTION_STATE_TOPIC_NAME;

import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A partition's route beside Kafka's metadata, from which the envoy's next step follows. Nothing
 * else is remembered, so a new envoy goes on wherever the last one stopped.
 *
 * <pre>
 * Baton's phase   Kafka's metadata                  Step
 * caught up       Kafka's replicas K, all in sync   reassign to Baton's members B, and K
 * caught up       B's leader is in the ISR          elect it; the importer then locks the ISR
 * not adopted     that has stalled, or is unwanted  cancel the reassignment
 * adopted         the ISR has only Baton's nodes    follow B and its leader
 * released        the same                          reassign to B, so that K deletes its copies
 * returned        the importer has put K in the ISR reassign to K
 * </pre>
 *
 * <p>Either side may be seen late, and a deposed envoy's request may arrive at any time. So no step
 * may be able to make two writers or lose a write. None takes Kafka's brokers out of an ISR, none
 * puts them into that of a partition which has had a writer, and none drops them before the
 * release.
 *
 * @param route the default instance for a partition that the catalog lacks
 * @param factor how many replicas Kafka's brokers should have between them
 * @param objection why no cut may begin or go on, if there is a reason
 * @param joinedMs for how long Baton's nodes have been replicas of a partition that is not adopted
 * @param electedMs for how long one of them has led it
 */
record Comparison(
    Route route,
    KafkaPartition kafka,
    Brokers brokers,
    int factor,
    Optional<String> objection,
    long joinedMs,
    long electedMs) {
  /** Nobody takes writes meanwhile, and a client must get through within 3 s. */
  static final long MAX_CLOSED_MS = 1_500;

  /** Kafka still takes the writes, but they may wait for the importer's fetches. */
  static final long MAX_JOINED_MS = 10_000;

  private static final Step REST = new Step.Rest();

  Step next() {
    Upstream.Phase phase = route.getUpstream().getPhase();
    boolean kafkaInSync = !brokers.ofKafka(kafka.isr()).isEmpty();
    if (route.hasUpstream() && route.getLeaderEpoch() > kafka.leaderEpoch()) {
      return REST; // The importer has read more of Kafka's metadata than the envoy.
    }
    if (phase == Upstream.Phase.ADOPTED || isDetached()) {
      return kafkaInSync ? REST : followBaton();
    }
    if (phase == Upstream.Phase.RETURNED && !kafkaInSync) {
      return followBaton();
    }
    if (brokers.ofBaton(kafka.replicas()).isEmpty()) {
      return isToBeCut() ? begin() : REST;
    }
    if (!kafkaInSync) {
      return isNew() ? mendNewPartition() : awaitUndo();
    }
    return whyGiveBack().map(this::giveBack).orElseGet(this::cut);
  }

  /** Whether Baton's nodes are its replicas, and yet take no writes. */
  boolean isChangingSides() {
    return route.getUpstream().getPhase() != Upstream.Phase.ADOPTED
        && !isDetached()
        && !brokers.ofBaton(kafka.replicas()).isEmpty();
  }

  boolean batonLeads() {
    return brokers.baton().contains(kafka.leader());
  }

  /** Kafka is retired, but clients may ask its brokers for leaders until they are stopped. */
  private boolean isDetached() {
    return route.hasLeg() && !route.hasUpstream();
  }

  private boolean isToBeCut() {
    Upstream upstream = route.getUpstream();
    return upstream.getPhase() == Upstream.Phase.SHADOWING
        && upstream.getWish().getOnBaton()
        && upstream.getCaughtUp();
  }

  private Step begin() {
    if (objection.isPresent()) {
      return new Step.Wait(objection.get());
    }
    if (kafka.isReassigning()) {
      return new Step.Wait("Kafka is reassigning it");
    }
    if (!hasAllOfKafkaInSync()) {
      return new Step.Wait("some of its replicas on Kafka are not in sync");
    }
    if (!brokers.baton().containsAll(members()) || !brokers.unfenced().containsAll(members())) {
      return new Step.Wait("Kafka does not count all of its members as live brokers");
    }
    // A cancel elects the first of Kafka's replicas, and only its leader has all acks=1 writes.
    return new Step.Begin(join(members(), join(List.of(kafka.leader()), kafka.replicas())));
  }

  /**
   * The importer counts towards min.insync.replicas, though its latest records are only in memory.
   */
  private boolean hasAllOfKafkaInSync() {
    return kafka.leader() >= 0 && kafka.isr().containsAll(brokers.ofKafka(kafka.replicas()));
  }

  private Optional<String> whyGiveBack() {
    Upstream.Phase phase = route.getUpstream().getPhase();
    if (phase == Upstream.Phase.RETURNED
        || phase == Upstream.Phase.BROKEN
        || brokers.ofBaton(kafka.adding()).isEmpty()) {
      return Optional.of("it belongs on Kafka");
    }
    if (batonLeads()) {
      return electedMs < MAX_CLOSED_MS
          ? Optional.empty()
          : Optional.of("it has taken no writes for " + MAX_CLOSED_MS + " ms");
    }
    if (!isToBeCut()) {
      return Optional.of("it is no longer ready to move");
    }
    if (kafka.replicas().getFirst() != route.getLeader()
        || !isSameSet(brokers.ofBaton(kafka.replicas()), members())
        || !brokers.unfenced().containsAll(members())) {
      return Optional.of("its members or leader on Baton have changed");
    }
    if (!hasAllOfKafkaInSync()) {
      return Optional.of("a replica on Kafka has left the ISR");
    }
    if (brokers.ofKafka(kafka.replicas()).getFirst() != kafka.leader()) {
      return Optional.of("a cancel after the election would not restore Kafka's new leader");
    }
    return joinedMs < MAX_JOINED_MS
        ? objection
        : Optional.of("its leader on Baton was not elected in time");
  }

  /** The importer can prove the fence only against the leader of the epoch that it has logged. */
  private Step cut() {
    boolean ready =
        !batonLeads()
            && kafka.isr().contains(route.getLeader())
            && route.getLeaderEpoch() == kafka.leaderEpoch();
    return ready ? new Step.Elect() : REST;
  }

  /** A second reassignment would still wait for the nodes that the first one adds. */
  private Step giveBack(String cause) {
    if (!brokers.ofBaton(kafka.adding()).isEmpty()) {
      return new Step.Cancel(cause);
    }
    List<Integer> home = home();
    if (!kafka.removing().containsAll(brokers.ofBaton(kafka.replicas()))
        || !kafka.replicas().getFirst().equals(home.getFirst())) {
      return new Step.Reassign(home);
    }
    return batonLeads() ? new Step.Elect() : REST;
  }

  /**
   * Baton never adopts the transaction log, so its nodes have a part of it only from its creation.
   */
  private boolean isNew() {
    return kafka.leaderEpoch() == 0
        || (kafka.topic().equals(TRANSACTION_STATE_TOPIC_NAME)
            && kafka.adding().containsAll(brokers.ofKafka(kafka.replicas())));
  }

  /** The importer puts one of Kafka's replicas back in the ISR, once all have shown their logs. */
  private Step awaitUndo() {
    List<Integer> own = brokers.ofKafka(kafka.replicas());
    if (route.hasUpstream() && own.isEmpty() && !home().isEmpty()) {
      return new Step.Reassign(home());
    }
    return kafka.leader() < 0 && brokers.unfenced().containsAll(own)
        ? awaitElectable()
        : new Step.Wait("no broker of Kafka is in sync, so all of " + own + " must be up");
  }

  /** An unclean election takes the first replica that is up, which is then Baton's leader. */
  private Step awaitElectable() {
    return new Step.Wait(
        ("Kafka can elect only %s. If that is lost for good, run an unclean election for the"
                + " partition while Baton's other nodes are up")
            .formatted(join(kafka.isr(), kafka.elr())));
  }

  /**
   * Kafka has created the partition on Baton's nodes alone. It has had no other leader, and that
   * one takes no writes. So it is empty, and any broker is in sync.
   */
  private Step mendNewPartition() {
    List<Integer> home = home();
    if (home.isEmpty() || !batonLeads()) {
      return new Step.Wait("no broker of Kafka is up");
    }
    return kafka.replicas().containsAll(home)
        ? new Step.SetIsr(
            join(kafka.isr(), home.stream().filter(brokers.unfenced()::contains).toList()))
        : new Step.Reassign(home);
  }

  /**
   * Its replicas on Kafka, those in sync first, and others for the seats that Baton's nodes had.
   */
  private List<Integer> home() {
    List<Integer> own =
        brokers.ofKafka(kafka.replicas()).stream()
            .sorted(comparing(id -> !kafka.isr().contains(id)))
            .toList();
    var spare = new ArrayList<>(brokers.ofKafka(brokers.unfenced()));
    spare.removeAll(own);
    Collections.sort(spare);
    Collections.rotate(spare, -kafka.index());
    return join(own, spare.subList(0, Math.clamp((long) factor - own.size(), 0, spare.size())));
  }

  private Step followBaton() {
    boolean released = route.getUpstream().getWish().getReleased();
    List<Integer> target =
        join(members(), released ? List.of() : brokers.ofKafka(kafka.replicas()));
    List<Integer> staying =
        kafka.replicas().stream().filter(id -> !kafka.removing().contains(id)).toList();
    List<Integer> missing =
        members().stream()
            .filter(id -> brokers.unfenced().contains(id) && !kafka.isr().contains(id))
            .toList();
    if (!brokers.baton().containsAll(members())) {
      return new Step.Wait("some of its members are not registered with Kafka");
    }
    boolean isOutdated =
        !Collections.disjoint(kafka.removing(), target) || !target.containsAll(kafka.adding());
    // Kafka 3 leaves the cut's own reassignment open. Cancelling that would be an unclean
    // election.
    if (isOutdated && !kafka.adding().containsAll(kafka.isr())) {
      return new Step.Cancel("its reassignment is out of date");
    }
    if (!isSameSet(staying, target) || staying.getFirst() != route.getLeader()) {
      return new Step.Reassign(target);
    }
    if (batonLeads() && !missing.isEmpty()) {
      return new Step.SetIsr(join(kafka.isr(), missing));
    }
    if (kafka.leader() != route.getLeader() && kafka.isr().contains(route.getLeader())) {
      return new Step.Elect();
    }
    if (kafka.leader() < 0 && brokers.unfenced().contains(route.getLeader())) {
      return awaitElectable();
    }
    return route.hasUpstream()
            && (!route.getUpstream().getWish().getOnBaton()
                || route.getUpstream().getPhase() == Upstream.Phase.RETURNED)
        ? new Step.Wait("too few of its replicas on Kafka have caught up with Baton")
        : REST;
  }

  /** The leader comes first. */
  private List<Integer> members() {
    return join(List.of(route.getLeader()), Routes.nodes(route.getLeg()));
  }

  private static List<Integer> join(List<Integer> first, List<Integer> then) {
    return Stream.concat(first.stream(), then.stream()).distinct().toList();
  }

  private static boolean isSameSet(List<Integer> one, List<Integer> other) {
    return one.size() == other.size() && one.containsAll(other);
  }
}
