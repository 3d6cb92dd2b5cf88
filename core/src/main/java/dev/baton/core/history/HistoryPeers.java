package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.HistoryReply;
import dev.baton.core.proto.HistoryRequest;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Reads history from other nodes' stores, and serves them from this one. */
public final class HistoryPeers {
  private final Host host;
  private final Map<Integer, Map<Long, Consumer<List<Batch>>>> awaited = new HashMap<>();
  private long lastId;

  public HistoryPeers(Host host) {
    this.host = host;
  }

  /**
   * Asks the partition's other holders in turn, and gives nothing if none has the offset.
   *
   * @param skip how many holders to pass over at first, because their copies failed a check
   */
  void fetch(
      Replica replica,
      PartitionId key,
      long offset,
      int maxBytes,
      int skip,
      Consumer<List<Batch>> done) {
    var holders = new ArrayList<>(holders(replica));
    Collections.rotate(holders, -skip);
    var request = HistoryRequest.newBuilder().setOffset(offset).setMaxBytes(maxBytes);
    askNext(key, holders.iterator(), request, done);
  }

  public void onRequest(Member from, PartitionId partition, HistoryRequest request) {
    host.store()
        .read(
            partition,
            request.getOffset(),
            request.getMaxBytes(),
            batches -> {
              var reply = HistoryReply.newBuilder().setId(request.getId()).addAllBatches(batches);
              host.peers().send(from, PeerMessage.newBuilder().setHistoryReply(reply).build());
            });
  }

  public void onReply(Member from, HistoryReply reply) {
    Map<Long, Consumer<List<Batch>>> requests = awaited.get(from.getNode());
    Consumer<List<Batch>> done = requests == null ? null : requests.remove(reply.getId());
    if (done != null) {
      done.accept(reply.getBatchesList());
    }
  }

  public void onReset(int node) {
    Map<Long, Consumer<List<Batch>>> lost = awaited.remove(node);
    if (lost != null) {
      lost.values().forEach(done -> done.accept(List.of()));
    }
  }

  private void askNext(
      PartitionId partition,
      Iterator<Integer> holders,
      HistoryRequest.Builder request,
      Consumer<List<Batch>> done) {
    if (!holders.hasNext()) {
      done.accept(List.of());
      return;
    }
    int node = holders.next();
    if (!host.directory().isUp(node)) {
      askNext(partition, holders, request, done);
      return;
    }
    awaited
        .computeIfAbsent(node, _ -> new LinkedHashMap<>())
        .put(
            ++lastId,
            batches -> {
              if (batches.isEmpty()) {
                askNext(partition, holders, request, done);
              } else {
                done.accept(batches);
              }
            });
    var message = PeerMessage.newBuilder().setPartition(partition.packed());
    host.peers().send(node, message.setHistoryRequest(request.setId(lastId)).build());
  }

  /** The leader comes first, so that history crosses between clusters only once. */
  private Set<Integer> holders(Replica replica) {
    Route route = replica.route();
    var holders = new LinkedHashSet<Integer>();
    holders.add(route.getLeader());
    holders.addAll(Routes.formerNodes(route));
    holders.addAll(Routes.nodes(route.getLeg()));
    holders.remove(host.node());
    return holders;
  }
}
