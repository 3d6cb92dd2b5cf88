package dev.baton.control.placement;

import static java.util.Objects.requireNonNullElse;

import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.NodeState.Drain;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Hands over all that this node leads, while it is drained, is about to stop, or alone has lost an
 * adopted Kafka. Each handoff is a renewal with another member first, so nothing is copied and no
 * controller is asked. It keeps a window of them under way, as the controller's queue does, and a
 * place stays taken until the clients have followed ({@link LeadWindows}).
 *
 * <pre>
 * UNDRAINED     --its duty, or a signal-->        HANDING_OVER
 * HANDING_OVER  --it leads nothing-->             SHEDDING      no client is sent to it
 * SHEDDING      --no client depends on it-->      EMPTY         no client sees it as a broker
 * any           --it wins an election-->          HANDING_OVER
 * any           --it is back in service-->        UNDRAINED
 * </pre>
 */
public final class Drainer {
  /** One that {@code isPaced} waits for its turn, so that clients move a few at a time. */
  private record Lead(Leadership term, long nextTryMs, boolean isPaced) {}

  private static final long TURN_MS = 20;
  private static final long IDLE_TURN_MS = 100;

  /** Nodes that drain together share these places, as a whole zone's would swamp the rest. */
  private static final int WINDOW = 12;

  /** A node that leads very many partitions has one place for so many of them. */
  private static final int LEADS_PER_PLACE = 64;

  /** For a node that is about to end. */
  private static final int HURRY = 2;

  private static final long RETRY_MS = 500;

  /** Lets the new routes spread, and the Kafka port count its clients. */
  private static final long MIN_SHEDDING_MS = 1_000;

  private final Host host;
  private final Replicas replicas;
  private final CatalogCopy catalog;

  /** What this node still leads, by the time of the next try. */
  private final SequencedMap<Replica, Lead> led = new LinkedHashMap<>();

  /** When each place in the window is free again. */
  private final Map<Replica, Long> places = new HashMap<>();

  private final Set<Replica> withoutHeir = new HashSet<>();
  private final List<Runnable> awaitingStop = new ArrayList<>();
  private long ledAtMs;

  public Drainer(Host host, Replicas replicas, CatalogCopy catalog) {
    this.catalog = catalog;
    this.host = host;
    this.replicas = replicas;
  }

  /** Call this when the node's duty may have changed. */
  public void reconsider() {
    if (!isWanted() || drain() != Drain.UNDRAINED) {
      return;
    }
    enter(Drain.HANDING_OVER);
    ledAtMs = host.scheduler().nowMs();
    // Group shards go first, as their clients take longest to leave.
    for (Replica replica :
        replicas.all().stream().sorted(Comparator.comparing(it -> !it.id().isData())).toList()) {
      Leadership term = replica.leadership();
      if (term != null) {
        putFirst(replica, term, true);
      }
    }
    var placer = new Placer(host.cluster(), host.directory());
    long together =
        host.directory().nodesOf(host.cluster()).stream()
            .filter(node -> host.directory().isDraining(node.getId()))
            .count();
    long window =
        Math.max(
            Math.ceilDiv(host.scheduler().scale().ofPartitions(WINDOW), Math.max(1, together)),
            led.size() / LEADS_PER_PLACE);
    // A whole cluster's signals come at once, and the pause lets its nodes hear of each other's.
    placer.countAll(host, () -> host.scheduler().after(IDLE_TURN_MS, () -> turn(placer, window)));
  }

  /** Drains for the rest of this run, and answers when waiting longer would help nobody. */
  public void prepareToStop(Runnable done) {
    host.directory().setNodeState(host.directory().nodeState().toBuilder().setStopping(true));
    host.peers().announceNodeState();
    awaitingStop.add(done);
    reconsider();
  }

  /** Whether some partition that goes on without this node may not have all its history yet. */
  public boolean mayHaveAwaitedRecords() {
    return replicas.all().stream()
        .filter(replica -> replica.id().isData())
        .map(Replica::route)
        .anyMatch(
            it -> it.getUnreleased() && TemporaryMembers.hasQuorumThatStays(host.directory(), it));
  }

  /**
   * A drained node wins the elections in which its log is the longest. It hands those on at once,
   * while their clients are looking for a leader anyway, or each fault would begin its drain anew.
   */
  public void onLeading(Replica replica, Leadership term) {
    if (drain() != Drain.UNDRAINED) {
      putFirst(replica, term, false);
    }
  }

  private void putFirst(Replica replica, Leadership term, boolean isPaced) {
    led.putFirst(replica, new Lead(term, Long.MIN_VALUE, isPaced));
    term.whenEnded(
        () -> {
          led.remove(replica);
          withoutHeir.remove(replica);
          ledAtMs = host.scheduler().nowMs();
          places.replace(replica, ledAtMs + LeadWindows.CLIENTS_FOLLOW_MS);
        });
  }

  private void turn(Placer placer, long window) {
    if (!isWanted()) {
      led.values().forEach(lead -> lead.term().handOverTo(0));
      led.clear();
      withoutHeir.clear();
      enter(Drain.UNDRAINED);
      return;
    }
    long nowMs = host.scheduler().nowMs();
    places.values().removeIf(freeAtMs -> freeAtMs <= nowMs);
    while (!led.isEmpty()
        && led.firstEntry().getValue().nextTryMs() <= nowMs
        && (!led.firstEntry().getValue().isPaced() || hasPlace(window))) {
      Replica replica = led.firstEntry().getKey();
      Lead lead = led.firstEntry().getValue();
      led.putLast(replica, new Lead(lead.term(), nowMs + RETRY_MS, true));
      int heir = chooseHeir(replica, placer);
      if (lead.isPaced() && heir != 0) {
        places.put(replica, nowMs + RETRY_MS);
      }
      lead.term().handOverTo(heir);
    }
    boolean shed =
        nowMs - ledAtMs >= MIN_SHEDDING_MS
            && host.directory().nodeState().getDependentClients() == 0;
    enter(!led.isEmpty() ? Drain.HANDING_OVER : shed ? Drain.EMPTY : Drain.SHEDDING);
    if (!awaitingStop.isEmpty()
        && (drain() == Drain.EMPTY || isInVain())
        && !awaitsTemporaryMembers()) {
      awaitingStop.forEach(Runnable::run);
      awaitingStop.clear();
    }
    long nextMs = led.isEmpty() ? IDLE_TURN_MS : TURN_MS;
    host.scheduler().after(nextMs, () -> turn(placer, window));
  }

  /** A group shard sends hundreds of members looking for their coordinator, so it goes alone. */
  private boolean hasPlace(long window) {
    return isStopping()
        ? places.size() < HURRY * window
        : places.size() < window
            && places.keySet().stream()
                .noneMatch(it -> it.id().topic() == PartitionId.GROUPS_TOPIC);
  }

  private boolean isStopping() {
    return host.directory().isStopping(host.node());
  }

  /** Zero if no member may lead. */
  private int chooseHeir(Replica replica, Placer placer) {
    Route route = replica.route();
    List<Integer> members = Routes.nodes(route.getLeg());
    Optional<Integer> heir =
        members.stream()
            .filter(this::mayLead)
            .min(
                Comparator.comparing((Integer node) -> host.directory().isSlow(node))
                    .thenComparing(node -> HealthGate.isDiskLow(host.directory(), node))
                    .thenComparing(node -> !Balancer.isSettled(host, node))
                    .thenComparingInt(placer::leads));
    if (heir.isPresent()) {
      withoutHeir.remove(replica);
      placer.reassign(route, members, heir.get());
    } else {
      withoutHeir.add(replica);
    }
    return heir.orElse(0);
  }

  /** Whether nobody is left to take over, as when the whole cluster is stopping. */
  private boolean isInVain() {
    return host.directory().nodeState().getStage() != NodeState.Stage.SERVING
        || (!led.isEmpty() && withoutHeir.size() == led.size())
        || host.directory().nodesOf(host.cluster()).stream().noneMatch(it -> mayLead(it.getId()));
  }

  private boolean awaitsTemporaryMembers() {
    return replicas.all().stream()
        .anyMatch(
            replica ->
                TemporaryMembers.isAwaited(host.directory(), replica.route(), topicOf(replica)));
  }

  private Topic topicOf(Replica replica) {
    return requireNonNullElse(catalog.topic(replica.id().topic()), Topic.getDefaultInstance());
  }

  private boolean mayLead(int node) {
    NodeState nodeState = host.directory().nodeState(node);
    return nodeState != null
        && nodeState.getStage() == NodeState.Stage.SERVING
        && !host.directory().isDraining(node);
  }

  private boolean isWanted() {
    return isStopping()
        || host.directory().duties().of(host.node()) != Duty.IN_SERVICE
        || host.directory().nodeState().getKafka().getDraining();
  }

  private Drain drain() {
    return host.directory().nodeState().getDrain();
  }

  private void enter(Drain next) {
    if (drain() != next) {
      host.directory().setNodeState(host.directory().nodeState().toBuilder().setDrain(next));
      host.peers().announceNodeState();
      host.observer().log("drain: " + next.name().toLowerCase(Locale.ROOT).replace('_', ' '));
    }
  }
}
