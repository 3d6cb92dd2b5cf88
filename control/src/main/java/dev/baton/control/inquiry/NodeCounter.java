package dev.baton.control.inquiry;

import dev.baton.control.controller.HealthGate;
import dev.baton.control.controller.MoveScope;
import dev.baton.control.controller.Placer;
import dev.baton.control.controller.Survey;
import dev.baton.core.call.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.Meter;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ClientKind;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Standing;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.History;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Counts this node's part in a move when someone asks: its bytes, disk, links and clients. */
public final class NodeCounter {
  private final Host host;
  private final Replicas replicas;
  private final CatalogCopy catalog;
  private final Meter copied;
  private Supplier<List<ClientKind>> clients = List::of;
  private long diskFreeBytes;
  private long diskBytes;
  private long latestMoveId;
  private long copiedBeforeMove;

  public NodeCounter(Host host, Replicas replicas, CatalogCopy catalog, Meter copied) {
    this.host = host;
    this.replicas = replicas;
    this.catalog = catalog;
    this.copied = copied;
  }

  public void setClients(Supplier<List<ClientKind>> clients) {
    this.clients = clients;
  }

  public void setDiskSpace(long freeBytes, long totalBytes) {
    diskFreeBytes = freeBytes;
    diskBytes = totalBytes;
    Standing standing = host.directory().standing();
    boolean low = freeBytes < HealthGate.reserveBytes(totalBytes);
    if (low != standing.getDiskLow()) {
      host.directory().setStanding(standing.toBuilder().setDiskLow(low));
      host.observer()
          .log(low ? "the disk is nearly full, so moves' copies wait" : "the disk has room again");
    }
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
        NodeCount.newBuilder()
            .setDiskFreeBytes(diskFreeBytes)
            .setDiskBytes(diskBytes)
            .addAllClients(asked.getWithClients() ? clients.get() : List.of());
    // After a move back, the source may still be copying for the move before.
    if (host.cluster().equals(move.getTo())) {
      count
          .setCopiedBytes(copied.total() - copiedBeforeMove)
          .setCopyBytesPerSecond((long) copied.perSecond(host.scheduler().nowMs()));
    }
    Inquiries.nodesOf(host, move).stream()
        .filter(node -> !host.directory().isUp(node))
        .forEach(count::addUnreachable);
    var scope = new MoveScope(move);
    var target = new Placer(move.getTo(), host.directory());
    Slices.run(
        host.scheduler(),
        replicas.all().iterator(),
        replica -> addBytes(replica, scope, target, count),
        () -> done.accept(count));
  }

  private void addBytes(Replica replica, MoveScope scope, Placer target, NodeCount.Builder count) {
    Move move = scope.move();
    Topic topic = catalog.topic(replica.id().topic());
    Route route = replica.route();
    if (replica.isDropped()
        || topic == null
        || !scope.selects(new Survey.Item(replica.id(), topic, route))) {
      return;
    }
    List<History> histories = replica.state().content().histories();
    if (host.cluster().equals(move.getTo())) {
      if (route.getUnreleased() || route.getCopyFirst()) {
        count.setMissingBytes(count.getMissingBytes() + missingBytes(host, replica));
      }
    } else if (replica.leadership() != null
        && !route.getCopyFirst()
        && !Routes.hasHistoryOn(route, move.getTo())) {
      long bytes = histories.stream().mapToLong(History::bytes).sum();
      int members = target.replicas(replica.id(), topic.getReplicas());
      count.setUnsentBytes(count.getUnsentBytes() + bytes);
      count.setUnsentReplicaBytes(count.getUnsentReplicaBytes() + bytes * members);
    }
  }

  static long missingBytes(Host host, Replica replica) {
    return replica.state().content().histories().stream()
        .mapToLong(history -> missingBytes(host, history))
        .sum();
  }

  /** A chunk is copied from its start, so what follows its first gap counts as missing. */
  private static long missingBytes(Host host, History history) {
    long missing = 0;
    for (Chunk chunk : history.chunks()) {
      long gap = host.store().firstMissing(history.key(), chunk.getFirstOffset());
      long records = chunk.getEndOffset() - chunk.getFirstOffset();
      missing += chunk.getBytes() * Math.max(0, chunk.getEndOffset() - gap) / records;
    }
    return missing;
  }
}
