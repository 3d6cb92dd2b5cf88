package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.Awaited;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.HistoryReply;
import dev.baton.core.proto.HistoryRequest;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads history from other nodes' stores, and serves them from this one. */
public final class HistoryPeers {
  private static final HistoryReply NOTHING = HistoryReply.getDefaultInstance();

  private final Host host;
  private final Awaited<HistoryReply> awaited = new Awaited<>(NOTHING);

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
    askInTurn(
        key,
        holders(replica, skip).iterator(),
        HistoryRequest.newBuilder().setOffset(offset).setMaxBytes(maxBytes),
        reply -> reply.getBatchesCount() > 0,
        reply -> done.accept(reply.getBatchesList()));
  }

  /** The node that a fetch would ask first, or zero. */
  int firstHolder(Replica replica, int skip) {
    return holders(replica, skip).stream().filter(host.directory()::isUp).findFirst().orElse(0);
  }

  /** Finds out whether some other holder has a copy of the chunk with the right digest. */
  void findGoodCopy(Replica replica, PartitionId key, Chunk chunk, Consumer<Boolean> found) {
    askInTurn(
        key,
        holders(replica).iterator(),
        HistoryRequest.newBuilder()
            .setOffset(chunk.getFirstOffset())
            .setDigestTo(chunk.getEndOffset()),
        reply -> reply.hasDigest() && reply.getDigest() == chunk.getDigest(),
        reply -> found.accept(reply.hasDigest()));
  }

  public void onRequest(Member from, PartitionId key, HistoryRequest request) {
    HistoryReply.Builder reply = HistoryReply.newBuilder().setId(request.getId());
    Consumer<HistoryReply.Builder> send =
        answer -> host.peers().send(from, PeerMessage.newBuilder().setHistoryReply(answer).build());
    if (request.hasDigestTo()) {
      host.store()
          .digest(
              key,
              request.getOffset(),
              request.getDigestTo(),
              digest -> send.accept(reply.setDigest(digest)));
    } else {
      host.store()
          .read(
              key,
              request.getOffset(),
              request.getMaxBytes(),
              batches -> send.accept(reply.addAllBatches(Digests.intactPrefix(batches))));
    }
  }

  public void onReply(Member from, HistoryReply reply) {
    awaited.onAnswer(from.getNode(), reply.getId(), reply);
  }

  public void onReset(int node) {
    awaited.onReset(node);
  }

  private void askInTurn(
      PartitionId key,
      Iterator<Integer> holders,
      HistoryRequest.Builder request,
      Predicate<HistoryReply> willDo,
      Consumer<HistoryReply> done) {
    while (holders.hasNext()) {
      int node = holders.next();
      if (host.directory().isUp(node)) {
        long id =
            awaited.expect(
                node,
                reply -> {
                  if (willDo.test(reply)) {
                    done.accept(reply);
                  } else {
                    askInTurn(key, holders, request, willDo, done);
                  }
                });
        var message = PeerMessage.newBuilder().setPartition(key.packed());
        host.peers().send(node, message.setHistoryRequest(request.setId(id)).build());
        return;
      }
    }
    done.accept(NOTHING);
  }

  private List<Integer> holders(Replica replica, int skip) {
    var holders = new ArrayList<>(holders(replica));
    Collections.rotate(holders, -skip);
    return holders;
  }

  /** The leader comes first, so that history crosses between clusters only once. */
  private Set<Integer> holders(Replica replica) {
    Route route = replica.route();
    var holders = new LinkedHashSet<Integer>();
    if (EarlyCopies.isDue(host, replica)) {
      holders.add(route.getPlanned().getNodes(0));
    } else if (Routes.isStandby(route, host.node())) {
      holders.addAll(route.getStandbys().getNodesList());
    }
    holders.add(route.getLeader());
    holders.addAll(Routes.formerNodes(route));
    holders.addAll(Routes.nodes(route.getLeg()));
    holders.addAll(route.getStandbys().getNodesList());
    holders.remove(host.node());
    return holders;
  }
}
