package dev.baton.kafka.routing;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Follows every partition's route, so that nothing else has to scan routes for changes. */
public final class Leaders implements AutoCloseable {
  /** Hears that a partition has another leader. It may only read from the broker. */
  public interface ChangeListener {
    void changed(PartitionId partition, Route before, Route now);
  }

  /** Covers the time in which the old leader sends on the producers that name their library. */
  public static final long NEWCOMERS_MS = 10_000;

  /** One that is not sent on comes at its own metadata refresh, by default within 5 minutes. */
  private static final long LATECOMERS_MS = 360_000;

  private final Mirror mirror;
  private final int self;
  private final Broker.Watch watch;
  private final Map<Integer, Followed> topics = new HashMap<>();
  private final Int2IntCounterMap ledByNode = new Int2IntCounterMap(0);
  private final Map<PartitionId, Integer> shardLeaders = new HashMap<>();
  private final IntHashSet haveLostLeads = new IntHashSet();
  private IntConsumer gainListener = _ -> {};
  private long catalogVersion = -1;
  private long lastChangeMs = Long.MIN_VALUE;
  private long lostLeadAtMs = Long.MIN_VALUE / 2;
  private ChangeListener changeListener = (_, _, _) -> {};

  public Leaders(Mirror mirror) {
    this.mirror = mirror;
    this.self = mirror.self().getId();
    this.watch = mirror.watchRoutes(this::onRouteChanged);
    IntStream.range(0, PartitionId.GROUP_SHARDS)
        .forEach(shard -> followShard(new PartitionId(PartitionId.GROUPS_TOPIC, shard)));
  }

  /** The listener gets a topic's number when this node takes one of its partitions over. */
  public void onGain(IntConsumer listener) {
    gainListener = listener;
  }

  public void onLeaderChange(ChangeListener listener) {
    changeListener = listener;
  }

  /** Counts users' partitions only. */
  public int countLedBy(int node) {
    return ledByNode.get(node);
  }

  /** Starts to follow new partitions, and forgets deleted ones. Free when there are none. */
  public void followCatalog() {
    if (catalogVersion == mirror.catalog().version()) {
      return;
    }
    catalogVersion = mirror.catalog().version();
    Map<Integer, Followed> deleted = new HashMap<>(topics);
    for (Topic topic : mirror.catalog().topics()) {
      deleted.remove(topic.getNumber());
      topics.computeIfAbsent(topic.getNumber(), _ -> new Followed()).grow(topic);
    }
    deleted.forEach(
        (number, followed) -> {
          followed.close();
          topics.remove(number);
        });
  }

  /** Rises whenever the topic grows, or one of its routes changes. */
  public long routesVersion(Topic topic) {
    followCatalog();
    Followed followed = topics.get(topic.getNumber());
    return followed == null ? 0 : followed.version;
  }

  /** When this node first saw the partition with its present leader. */
  public long leaderSinceMs(PartitionId id) {
    followCatalog();
    Followed followed = topics.get(id.topic());
    if (followed == null) {
      return 0;
    }
    return followed.partitions.get(id.index()).leaderSinceMs;
  }

  /** When any partition or group shard last changed its leader. */
  public long lastChangeMs() {
    followCatalog();
    return lastChangeMs;
  }

  /** Whether producers may still be turning from this node to a partition's new leader. */
  public boolean hasJustLostLead() {
    return mirror.scheduler().nowMs() - lostLeadAtMs < NEWCOMERS_MS;
  }

  /** The nodes that led it before the present leader, back to one that led it for long. */
  public Set<Integer> formerLeaders(PartitionId id) {
    followCatalog();
    Followed followed = topics.get(id.topic());
    return followed == null ? Set.of() : followed.partitions.get(id.index()).formerLeaders;
  }

  /**
   * The former leaders from which a producer may still be turning to this node, whether or not it
   * leads by now.
   */
  public Set<Integer> predecessors(PartitionId id) {
    followCatalog();
    Followed followed = topics.get(id.topic());
    Partition partition = followed == null ? null : followed.partitions.get(id.index());
    return partition == null || mirror.scheduler().nowMs() - partition.succeededAtMs >= NEWCOMERS_MS
        ? Set.of()
        : partition.predecessors;
  }

  /**
   * The former leaders that may still be forwarding for a producer which now comes to this node.
   */
  public Set<Integer> earlierLeaders(PartitionId id) {
    followCatalog();
    Followed followed = topics.get(id.topic());
    return followed == null ? Set.of() : followed.partitions.get(id.index()).earlierLeaders();
  }

  /** The epoch at which this node last took it over, or may have without knowing. */
  public int ownEpoch(PartitionId id) {
    followCatalog();
    Followed followed = topics.get(id.topic());
    return followed == null ? 0 : followed.partitions.get(id.index()).ownEpoch;
  }

  /** When {@link #ownEpoch} began, by the wall clock. */
  public long ownEpochAtMs(PartitionId id) {
    followCatalog();
    Followed followed = topics.get(id.topic());
    return followed == null ? 0 : followed.partitions.get(id.index()).ownEpochAtMs;
  }

  /** The topic's partitions that this node leads, and to which producers may still be turning. */
  public List<PartitionId> newLeads(int topic) {
    followCatalog();
    Followed followed = topics.get(topic);
    if (followed == null || mirror.scheduler().nowMs() - followed.gainedAtMs >= NEWCOMERS_MS) {
      return List.of();
    }
    return followed.partitions.stream()
        .filter(partition -> leads(partition.route) && !predecessors(partition.id).isEmpty())
        .map(partition -> partition.id)
        .toList();
  }

  /** Whether clients have a reason to be here: a partition or a group shard. */
  public boolean leadsAnything() {
    followCatalog();
    return countLedBy(self) > mirror.lostLeads().stream().filter(PartitionId::isData).count()
        || IntStream.range(0, PartitionId.GROUP_SHARDS)
            .anyMatch(shard -> leads(new PartitionId(PartitionId.GROUPS_TOPIC, shard)));
  }

  /** Whether that node has lost all that gave clients a reason to be there. */
  public boolean isVacated(int node) {
    followCatalog();
    return haveLostLeads.contains(node)
        && countLedBy(node) == 0
        && IntStream.range(0, PartitionId.GROUP_SHARDS)
            .mapToObj(shard -> mirror.route(new PartitionId(PartitionId.GROUPS_TOPIC, shard)))
            .noneMatch(route -> route != null && route.getLeader() == node);
  }

  public boolean leads(PartitionId id) {
    return leads(mirror.route(id)) && !mirror.lostLeads().contains(id);
  }

  @Override
  public void close() {
    watch.cancel();
    topics.values().forEach(Followed::close);
    topics.clear();
  }

  private void onRouteChanged(PartitionId id) {
    if (id.topic() == PartitionId.GROUPS_TOPIC) {
      followShard(id);
    }
    followCatalog();
    Followed followed = topics.get(id.topic());
    if (followed != null && id.index() < followed.partitions.size()) {
      followed.partitions.get(id.index()).update();
    }
  }

  private void followShard(PartitionId id) {
    Route route = mirror.route(id);
    if (route != null) {
      Integer before = shardLeaders.put(id, route.getLeader());
      if (before != null && before != route.getLeader()) {
        lastChangeMs = mirror.scheduler().nowMs();
      }
    }
  }

  /** Any planned change of leader starts a new leg. */
  static boolean isByElection(Route before, Route now) {
    return before.getLeg().getNumber() == now.getLeg().getNumber();
  }

  private boolean leads(@Nullable Route route) {
    return route != null && route.getLeader() == self;
  }

  private final class Followed {
    final List<Partition> partitions = new ArrayList<>();
    long version;
    long gainedAtMs = Long.MIN_VALUE / 2;

    void grow(Topic topic) {
      for (int index = partitions.size(); index < topic.getFirstLegsCount(); index++) {
        var partition = new Partition(this, new PartitionId(topic.getNumber(), index));
        partitions.add(partition);
        partition.update();
      }
    }

    void close() {
      for (Partition partition : partitions) {
        if (partition.route != null) {
          ledByNode.decrementAndGet(partition.route.getLeader());
        }
      }
    }
  }

  private final class Partition {
    final Followed topic;
    final PartitionId id;

    @Nullable Route route;
    long leaderSinceMs;
    Set<Integer> formerLeaders = Set.of();
    Set<Integer> predecessors = Set.of();
    long succeededAtMs;
    int ownEpoch;
    long ownEpochAtMs;

    /** When each node last lost the lead, until that is long ago. */
    Map<Integer, Long> lostAtMs = Map.of();

    Set<Integer> earlierLeaders = Set.of();
    long earlierLeadersAtMs;

    Partition(Followed topic, PartitionId id) {
      this.topic = topic;
      this.id = id;
    }

    Set<Integer> earlierLeaders() {
      return mirror.scheduler().nowMs() - earlierLeadersAtMs < LATECOMERS_MS
          ? earlierLeaders
          : Set.of();
    }

    private void noteLoss(int node, long nowMs) {
      var recent = new HashMap<>(lostAtMs);
      recent.put(node, nowMs);
      recent.values().removeIf(atMs -> nowMs - atMs >= LATECOMERS_MS);
      lostAtMs = Map.copyOf(recent);
      // A former leader's producers have not been to the nodes that led after it.
      if (recent.remove(self) == null || leads(route)) {
        earlierLeaders = Set.copyOf(recent.keySet());
        earlierLeadersAtMs = nowMs;
      }
    }

    void update() {
      Route before = route;
      Route now = mirror.route(id);
      if (now == null || (before != null && before.getVersion() == now.getVersion())) {
        return;
      }
      route = now;
      topic.version++;
      if (before == null || before.getLeader() != now.getLeader()) {
        long nowMs = mirror.scheduler().nowMs();
        if (before != null) {
          var former = new HashSet<>(Set.of(before.getLeader()));
          if (nowMs - leaderSinceMs < NEWCOMERS_MS) {
            former.addAll(formerLeaders);
          }
          formerLeaders = Set.copyOf(former);
          noteLoss(before.getLeader(), nowMs);
          // A member that has stalled may have led meanwhile, and never have seen that route.
          boolean wasFormer = former.remove(self);
          if (leads(now) || (!wasFormer && Routes.nodes(now.getLeg()).contains(self))) {
            predecessors = Set.copyOf(former);
            succeededAtMs = nowMs;
            ownEpoch = now.getLeaderEpoch() - (leads(now) ? 0 : 1);
            ownEpochAtMs = mirror.scheduler().wallClockMs();
          }
        }
        leaderSinceMs = nowMs;
        ledByNode.incrementAndGet(now.getLeader());
        if (before != null) {
          ledByNode.decrementAndGet(before.getLeader());
          lastChangeMs = nowMs;
          lostLeadAtMs = leads(before) ? nowMs : lostLeadAtMs;
          haveLostLeads.add(before.getLeader());
          changeListener.changed(id, before, now);
          if (leads(now)) {
            topic.gainedAtMs = nowMs;
            gainListener.accept(id.topic());
          }
        }
      }
    }
  }
}
