package dev.baton.kafka.shedding;

import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.stranding.Detours;
import dev.baton.kafka.wire.Client;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides whether, when and where to send on the client of a partition led by another node. */
public final class Redirects {
  /**
   * A leader that is ready for clients.
   *
   * @param others nodes whose addresses the answer must give too
   */
  public record Redirect(Endpoint leader, int leaderEpoch, List<Endpoint> others) {
    public Redirect(Endpoint leader, int leaderEpoch) {
      this(leader, leaderEpoch, List.of());
    }

    /** For an answer with these parts, of which any redirect will do. */
    public static <T> List<Endpoint> othersOf(
        List<T> parts, Function<T, @Nullable Redirect> redirectOf) {
      for (int i = 0; i < parts.size(); i++) {
        Redirect redirect = redirectOf.apply(parts.get(i));
        if (redirect != null) {
          return redirect.others;
        }
      }
      return List.of();
    }
  }

  /** Lets the route spread first, since a client that is shed may ask any node where to go. */
  private static final long GRACE_MS = 100;

  /** Forwarding lasts as long as we like, so producers are spread widely. */
  private static final long PRODUCER_SPREAD_MS = 2_000;

  public static final long GOOD_MOMENT_MS = 2_000;

  /** Consumers read from this node's shadow replica, which may be released within a second. */
  private static final long CONSUMER_SPREAD_MS = 400;

  /** How long a request is held for a partition that is nowhere to be had. */
  private static final long HOLD_MS = 2_000;

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final Leaders leaders;
  private final Detours detours;
  private final BiFunction<Integer, String, @Nullable Endpoint> kafkasBrokers;
  private final int self;

  public Redirects(
      Mirror mirror,
      MetadataCache metadataCache,
      Leaders leaders,
      Detours detours,
      BiFunction<Integer, String, @Nullable Endpoint> kafkasBrokers) {
    this.kafkasBrokers = kafkasBrokers;
    this.detours = detours;
    this.mirror = mirror;
    this.metadataCache = metadataCache;
    this.leaders = leaders;
    this.self = mirror.self().getId();
  }

  public boolean isLedHere(Route route) {
    return route.getLeader() == self;
  }

  /** Null unless the client would be better off at once with the route's leader. */
  public @Nullable Redirect of(Client client, @Nullable Route route) {
    if (route == null
        || isLedHere(route)
        || !route.getOpen()
        || isComingHere(route)
        || Adoptions.isLeaderUnknownToKafka(route)) {
      return null;
    }
    Endpoint leader =
        metadataCache.endpoints(client.usedListener()).serving().get(route.getLeader());
    return leader == null ? null : new Redirect(leader, route.getLeaderEpoch(), othersFor(client));
  }

  private List<Endpoint> othersFor(Client client) {
    return client.profile().has(Trait.CLOSES_UNHINTED_BROKERS)
        ? metadataCache.inUse(client.usedListener())
        : List.of();
  }

  /**
   * For a request whose partition is led elsewhere: whether its client does not reach that node.
   */
  public boolean keepsStranded(Client client, @Nullable Route route) {
    return route != null && detours.keeps(client, route);
  }

  /**
   * The adopted Kafka's broker that leads, if one does. Only for a request that is refused anyway:
   * a client may hear of a cut before this node does.
   */
  public @Nullable Redirect toKafka(Client client, @Nullable Route route) {

    if (route == null || !route.getUpstream().hasKafkaLeader()) {
      return null;
    }
    Endpoint leader =
        kafkasBrokers.apply(route.getUpstream().getKafkaLeader(), client.usedListener().getName());
    return leader == null ? null : new Redirect(leader, route.getLeaderEpoch());
  }

  /** For a batch that is refused although no other node would do better. */
  public @Nullable Redirect forRetry(Client client, @Nullable Route route, Reply refusal) {
    // After any other refusal, a retry at once would only spin.
    boolean isOutOfTurn =
        refusal.getStatus() == Status.SEQUENCE_GAP || refusal.getRefusedAtIndex() > 0;
    return isOutOfTurn
            && route != null
            && isLedHere(route)
            && client.profile().has(Trait.RETRIES_SLOWLY_UNHINTED)
        ? here(client, route.getLeaderEpoch())
        : toKafka(client, route);
  }

  /** The producer is about to be closed, so that it turns to the partition's leader. */
  public void closing(Client client, PartitionId partition) {
    Route route = mirror.route(partition);
    if (route != null) {
      detours.expect(client, route, true);
    }
  }

  /** A hint that changes only the epoch that the client knows. With -1, it forgets that. */
  public Redirect here(Client client, int leaderEpoch) {
    return new Redirect(
        metadataCache.endpoints(client.usedListener()).of(mirror.self()),
        leaderEpoch,
        othersFor(client));
  }

  /** One that is still here so long after a change may be ignoring a recreated topic's epochs. */
  public Redirect forProducer(PartitionId partition, Client client, Redirect redirect) {
    return client.profile().has(Trait.KEEPS_EPOCH_OF_DELETED_TOPIC)
            && leaderAgeMs(partition) >= Leaders.NEWCOMERS_MS
        ? new Redirect(redirect.leader(), -1)
        : redirect;
  }

  public boolean isProducerDue(PartitionId partition, Client client) {
    return leaderAgeMs(partition) >= turnMs(client, PRODUCER_SPREAD_MS);
  }

  /** Whether a producer has been due for too long to wait for a good moment. */
  public boolean isProducerOverdue(PartitionId partition, Client client) {
    return mirror.isSlow()
        || leaderAgeMs(partition) >= turnMs(client, PRODUCER_SPREAD_MS) + GOOD_MOMENT_MS;
  }

  /** Zero or less once the consumer's turn has come. */
  public long consumerDueInMs(PartitionId partition, Client client) {
    return turnMs(client, CONSUMER_SPREAD_MS) - leaderAgeMs(partition);
  }

  /** A client that is refused and sent on refreshes its metadata, if only from another node. */
  public void sent(Client client, @Nullable Route route, Redirect redirect) {
    if (route != null && redirect.leader().id() != self) {
      detours.refused(client, route);
    }
    if (mirror.isSuccessor(redirect.leader().id())) {
      client.profile().toldOfSuccessor();
    }
  }

  /**
   * Any node can answer, but a client keeps to a leader until that one refuses or closes. One that
   * would fail the call is served, and counts as at work here until a close sends it on.
   */
  public boolean shed(PartitionId partition, Client client) {
    if (client.profile().has(Trait.KEEPS_LEADERS)) {
      client.profile().adminCalls().calledLeader(partition.topic(), mirror.scheduler().nowMs());
    }
    Redirect redirect = of(client, mirror.route(partition));
    if (redirect == null || consumerDueInMs(partition, client) > 0 || detours.isTakenBy(client)) {
      return false;
    }
    if (!client.profile().has(Trait.RETRIES_LOOKUPS)) {
      client.profile().served(mirror.scheduler().nowMs());
      return false;
    }
    sent(client, mirror.route(partition), redirect);
    return true;
  }

  /** Whether the route is so recent that things may yet fall into place. */
  public boolean isWorthHolding(PartitionId partition) {
    return leaderAgeMs(partition) < HOLD_MS;
  }

  /**
   * Whether to serve a consumer that cannot be sent to the leader. Past a change of leader, this
   * node's replica may get no entries, and the consumer would never learn of it.
   */
  public boolean isWorthServing(PartitionId partition, Route route) {
    return isWorthHolding(partition)
        || ((isComingHere(route) || Adoptions.isLeaderUnknownToKafka(route))
            && metadataCache.serving().containsKey(route.getLeader()));
  }

  /** Whether a producer that writes here may still have batches on their way from another node. */
  public boolean expectsNewcomers(PartitionId partition, @Nullable Route route) {
    if (route == null) {
      return false;
    }
    return isLedHere(route)
        ? route.getLeaderEpoch() > 0 && leaderAgeMs(partition) < Leaders.NEWCOMERS_MS
        : isComingHere(route) || !leaders.predecessors(partition).isEmpty();
  }

  /**
   * The change of leader that has brought a producer to this node.
   *
   * @param atMs when its epoch began, by the wall clock
   */
  public record Turn(int epoch, long atMs) {}

  /**
   * A producer may hear of a seal first. But at a former leader it is far more likely not to have
   * left yet.
   */
  public Turn turnHere(PartitionId partition) {
    Route route = mirror.route(partition);
    return route != null
            && !isLedHere(route)
            && isComingHere(route)
            && !leaders.formerLeaders(partition).contains(self)
        ? new Turn(route.getLeaderEpoch() + 1, mirror.scheduler().wallClockMs())
        : new Turn(leaders.ownEpoch(partition), leaders.ownEpochAtMs(partition));
  }

  /** Whether a batch that comes here now is forwarded to another node. */
  public boolean isPassedOn(PartitionId partition) {
    Route route = mirror.route(partition);
    return route != null && !isLedHere(route) && !isComingHere(route);
  }

  /** The other nodes at which a newcomer's earlier batches may be. */
  public Set<Integer> formerLeaders(PartitionId partition) {
    Set<Integer> predecessors = leaders.predecessors(partition);
    if (isPassedOn(partition) && !predecessors.isEmpty()) {
      // A node that has led only since has none of them.
      return predecessors;
    }
    var nodes = new HashSet<>(leaders.formerLeaders(partition));
    Route route = mirror.route(partition);
    if (route != null) {
      nodes.add(route.getLeader());
    }
    nodes.remove(self);
    return nodes;
  }

  /** See {@link Leaders#earlierLeaders}. */
  public Set<Integer> earlierLeaders(PartitionId partition) {
    return leaders.earlierLeaders(partition);
  }

  /** When this node took the partition over. Empty unless it leads, and had not just before. */
  public OptionalLong takenOverAtMs(PartitionId partition) {
    Route route = mirror.route(partition);
    return route != null && isLedHere(route) && !leaders.formerLeaders(partition).contains(self)
        ? OptionalLong.of(leaders.leaderSinceMs(partition))
        : OptionalLong.empty();
  }

  /** A client may hear of a seal before the next leader does, and must not be sent back. */
  private boolean isComingHere(Route route) {
    return route.getPlanned().getNodesCount() > 0 && route.getPlanned().getNodes(0) == self;
  }

  /** A slow node's clients gain nothing by staying. */
  private long turnMs(Client client, long spreadMs) {
    return mirror.isSlow() ? 0 : GRACE_MS + client.jitterMs(spreadMs);
  }

  public long leaderAgeMs(PartitionId partition) {
    long sinceMs = leaders.leaderSinceMs(partition);
    return mirror.scheduler().nowMs() - sinceMs;
  }
}
