package dev.baton.control.inquiry;

import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Survey;
import dev.baton.control.trial.Trials;
import dev.baton.core.api.DiskUsage;
import dev.baton.core.api.GroupShard;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.history.HistoryRepair;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.Meter;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerPosition;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.service.ShardService;
import dev.baton.core.state.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts this node's part in a move when someone asks: its bytes, disk and links. */
public final class NodeCounter {
  private final Host host;
  private final Replicas replicas;
  private final CatalogCopy catalog;
  private final Calls calls;
  private final Meter copied;
  private final Meter copiedFirst;
  private final Trials trials;

  private DiskSpace disk = new DiskSpace(0, 0);
  private long latestMoveId;
  private long copiedBeforeMove;

  public NodeCounter(
      Host host,
      Replicas replicas,
      CatalogCopy catalog,
      Calls calls,
      HistoryRepair repair,
      Trials trials) {
    this.calls = calls;
    this.host = host;
    this.replicas = replicas;
    this.catalog = catalog;
    this.copied = repair.copied();
    this.copiedFirst = repair.copiedFirst();
    this.trials = trials;
  }

  public void setDiskSpace(DiskSpace space) {
    disk = space;
  }

  DiskSpace diskSpace() {
    return disk;
  }

  /** As this node's replica knows them, if the node is a member. */
  public Optional<List<ProducerPosition>> producers(PartitionId partition) {
    return Optional.ofNullable(replicas.get(partition))
        .filter(replica -> Routes.member(replica.route().getLeg(), host.node()) != null)
        .map(replica -> replica.state().data().producerPositions());
  }

  public void diskUsage(Consumer<DiskUsage> done) {
    var partitions = new ArrayList<DiskUsage.Partition>();
    Slices.run(
        host.scheduler(),
        replicas.all().iterator(),
        replica -> {
          Topic topic = catalog.topic(replica.id().topic());
          if (topic != null && replica.id().isData() && !replica.isDropped()) {
            partitions.add(
                new DiskUsage.Partition(
                    topic.getName(),
                    replica.id().index(),
                    heldBytes(replica),
                    missingOffsets(replica)));
          }
        },
        () -> done.accept(new DiskUsage(disk, partitions)));
  }

  long heldBytes(Replica replica) {
    return bytes(replica) - (isWhole(replica) ? 0 : missingBytes(host, replica));
  }

  private long missingOffsets(Replica replica) {
    return isWhole(replica)
        ? 0
        : replica.state().content().histories().stream()
            .filter(history -> !history.key().isScheduleLane())
            .mapToLong(
                it -> it.chunks().stream().mapToLong(chunk -> missing(host, it, chunk)).sum())
            .sum();
  }

  /** This saves asking the store about each chunk. */
  private boolean isWhole(Replica replica) {
    return host.routes().holders().has(replica.route(), host.node());
  }

  public void onCatalogChanged() {
    long moveId = catalog.content().move().getFirstId();
    if (moveId != latestMoveId) {
      latestMoveId = moveId;
      copiedBeforeMove = copied.total();
    }
  }

  void count(Inquiry.Count asked, Consumer<NodeCount.Builder> done) {
    Move move = asked.getMove();
    NodeCount.Builder count =
        NodeCount.newBuilder().setDiskFreeBytes(disk.freeBytes()).setDiskBytes(disk.totalBytes());
    Optional.ofNullable(replicas.control())
        .ifPresent(_ -> count.setBlockedUsers(catalog.blockedUsers()));
    // After a move back, the source may still be copying for the move before.
    if (host.cluster().equals(move.getTo())) {
      count
          .setCopiedBytes(copied.total() - copiedBeforeMove)
          .setCrossingBytesPerSecond(copiedFirst.lastingPerSecond(host.scheduler().nowMs()))
          .setLastingBytesPerSecond(copied.lastingPerSecond(host.scheduler().nowMs()))
          .setCopyBytesPerSecond(
              asked.getForPlan()
                  ? attainableCopyRate()
                  : copied.steadyPerSecond(host.scheduler().nowMs()));
    }
    Optional.ofNullable(host.peers().clusterLinks().between(move.getFrom(), move.getTo()))
        .ifPresent(link -> count.setLink(link.figures()));
    Inquiries.nodesOf(host, move).stream()
        .filter(node -> !host.directory().isUp(node))
        .forEach(count::addUnreachable);
    var out = new Way(move);
    var back = new Way(MoveScope.wayBack(move).build());
    count.setWayBackBytes(0).setTried(trials.latest(move));
    var written = new WritesByMinute(host.scheduler().wallClockMs());
    var heap = new HeapTally(host);
    Slices.run(
        host.scheduler(),
        replicas.all().iterator(),
        replica -> {
          addBytes(replica, out, back, asked.getForPlan() ? written : null, count);
          addHeap(replica, out, heap);
        },
        () -> {
          count.setHeap(heap.count()).putAllBytesByMinute(written.toMap());
          done.accept(count);
        });
  }

  /** Only a plan has {@code written}. */
  private void addBytes(
      Replica replica,
      Way out,
      Way back,
      @Nullable WritesByMinute written,
      NodeCount.Builder count) {
    Topic topic = catalog.topic(replica.id().topic());
    if (replica.isDropped() || topic == null) {
      return;
    }
    Route route = replica.route();
    var item = new Survey.Item(replica.id(), topic, route);
    if (Routes.isStandby(route, host.node())) {
      count.setStandbyBytes(count.getStandbyBytes() + bytes(replica) - missingBytes(host, replica));
    }
    count.setWayBackBytes(count.getWayBackBytes() + back.unsentReplicaBytes(replica, item));
    count.setUnsentReplicaBytes(
        count.getUnsentReplicaBytes() + out.unsentReplicaBytes(replica, item));
    if (out.isCopyingHere(item)) {
      long missing = missingBytes(host, replica);
      count.setMissingBytes(count.getMissingBytes() + missing);
      if (Routes.isFirstToCopy(route, host.node())) {
        count.setCrossingBytes(count.getCrossingBytes() + missing);
      }
    } else if (replica.leadership() != null && out.scope.isToTake(item)) {
      boolean begun = out.copiesOnTarget(route) > 0;
      count.setUnsentBytes(count.getUnsentBytes() + (begun ? 0 : bytes(replica)));
      if (written != null) {
        if (replica.id().isData()) {
          replica.state().data().records().chunks().forEach(written::add);
        }
        long others = count.getTopicBytesOrDefault(topic.getNumber(), 0);
        count.putTopicBytes(topic.getNumber(), others + bytes(replica));
      }
    }
  }

  /** A shadow on the target is left to its leader to count, as the copy that it will become. */
  private void addHeap(Replica replica, Way out, HeapTally heap) {
    Topic topic = catalog.topic(replica.id().topic());
    if (replica.isDropped() || topic == null) {
      return;
    }
    var item = new Survey.Item(replica.id(), topic, replica.route());
    GroupShard.Coordinator coordinator =
        calls.localService(replica.id()) instanceof ShardService shard ? shard.coordinator() : null;
    if (!out.scope.isToTake(item)) {
      heap.addStaying(replica.state().content(), coordinator);
      return;
    }
    if (replica.mayTakePart()) {
      heap.weighLeaving(item, replica.state().content(), coordinator);
    }
    if (replica.leadership() != null) {
      int members = out.target.replicas(item.id(), topic.getReplicas());
      heap.addUnsent(replica.state().content(), coordinator, members);
    }
  }

  /** One direction between the move's clusters. */
  private final class Way {
    final MoveScope scope;
    final String to;
    final Placer target;

    Way(Move move) {
      scope = new MoveScope(move);
      to = move.getTo();
      target = new Placer(to, host.directory());
    }

    boolean isCopyingHere(Survey.Item item) {
      return host.cluster().equals(to)
          && scope.selects(item)
          && (scope.isOnSource(item) ? item.route().getCopyFirst() : item.route().getUnreleased());
    }

    /** The leader counts the copies that do not exist, and each holder the holes in its own. */
    long unsentReplicaBytes(Replica replica, Survey.Item item) {
      if (!scope.isToTake(item) || isCopyingHere(item)) {
        return 0;
      }
      if (replica.leadership() != null) {
        int members = target.replicas(item.id(), item.topic().getReplicas());
        return bytes(replica) * Math.max(0, members - copiesOnTarget(item.route()))
            + withheldBytes(replica);
      }
      return host.cluster().equals(to) && Routes.otherHolders(item.route()).contains(host.node())
          ? missingBytes(host, replica) + withheldBytes(replica)
          : 0;
    }

    /** A holder that lags does not know what it lacks. This goes by the mean size of an entry. */
    private static long withheldBytes(Replica replica) {
      long entries = replica.withheldEntries();
      return entries == 0 ? 0 : entries * Math.ceilDiv(bytes(replica), replica.state().index());
    }

    /** A node that is to copy first counts what it lacks only once it has been sent the state. */
    long copiesOnTarget(Route route) {
      HistoryHolders holders = host.routes().holders();
      Stream<Integer> copying =
          route.getPlanned().getNodesList().stream()
              .filter(_ -> route.getCopyFirst())
              .filter(
                  node ->
                      holders.has(route, node)
                          || holders.lacks(route, node)
                          || !makesReports(node));
      return Stream.concat(Routes.otherHolders(route).stream(), copying)
          .distinct()
          .filter(host.directory()::isUp)
          .map(host.directory()::info)
          .filter(node -> node != null && node.getCluster().equals(to))
          .count();
    }
  }

  private boolean makesReports(int node) {
    NodeInfo info = host.directory().info(node);
    return info == null || info.getMaxFeatureLevel() >= FeatureLevel.HISTORY_REPORTS;
  }

  static long bytes(Replica replica) {
    return replica.state().content().histories().stream().mapToLong(History::bytes).sum();
  }

  static long missingBytes(Host host, Replica replica) {
    return replica.state().content().histories().stream()
        .mapToLong(history -> missingBytes(host, history))
        .sum();
  }

  /** Zero if it is not known. A rate that the last move's limit held down says little. */
  private long attainableCopyRate() {
    long measured = copied.sustainedPerSecond().orElse(0);
    return measured > MoveScope.copyBytesPerSecond(catalog.content()) / 2
        ? Math.max(measured, MoveScope.ASSUMED_COPY_BYTES_PER_SECOND)
        : measured;
  }

  private static long missingBytes(Host host, History history) {
    long missing = 0;
    for (Chunk chunk : history.chunks()) {
      long records = chunk.getEndOffset() - chunk.getFirstOffset();
      missing += chunk.getBytes() * missing(host, history, chunk) / records;
    }
    return missing;
  }

  /** A chunk is copied from its start, while live writes may add to its end. */
  private static long missing(Host host, History history, Chunk chunk) {
    long end = chunk.getEndOffset();
    long missing = 0;
    long from = host.store().firstMissing(history.key(), chunk.getFirstOffset());
    while (from < end) {
      long to = Math.clamp(host.store().firstHeld(history.key(), from), from + 1, end);
      missing += to - from;
      from = host.store().firstMissing(history.key(), to);
    }
    return missing;
  }
}
