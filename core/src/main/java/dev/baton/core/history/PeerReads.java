package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.proto.HistoryReply;
import dev.baton.core.proto.HistoryRequest;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Reads records for other nodes, which may ask for far more than their links can carry. Requests
 * wait, and not answers: a read counts from its start until its answer has left, against its peer's
 * share and the node's. Peers take turns.
 */
final class PeerReads {
  /** Enough to keep a link busy, and little enough that a slow one leaves room for the others. */
  private static final long PEER_BYTES = 6 << 20;

  private static final int MIN_READ_BYTES = 64 << 10;
  private static final int MAX_READ_BYTES = 2 << 20;

  interface Source {
    void read(
        PartitionId key,
        HistoryRequest request,
        ReadMemory memory,
        Consumer<HistoryReply.Builder> done);
  }

  private record Read(
      Member from, PartitionId key, HistoryRequest request, long bytes, LongConsumer onRead) {}

  private static final class Peer {
    final Deque<Read> urgent = new ArrayDeque<>();
    final Deque<Read> others = new ArrayDeque<>();
    long heldBytes;

    boolean isReady() {
      return heldBytes < PEER_BYTES && !(urgent.isEmpty() && others.isEmpty());
    }
  }

  private final Host host;
  private final long limitBytes;
  private final Source source;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private final SequencedSet<Peer> turns = new LinkedHashSet<>();
  private long heldBytes;
  private boolean starting;

  PeerReads(Host host, long limitBytes, Source source) {
    this.host = host;
    this.limitBytes = limitBytes;
    this.source = source;
  }

  /** {@code onRead} is told the size of the answer, which is zero if a reset drops the request. */
  void add(Member from, PartitionId key, HistoryRequest request, LongConsumer onRead) {
    Peer peer = peers.computeIfAbsent(from.getNode(), _ -> new Peer());
    int bytes = Math.clamp(request.getMaxBytes(), MIN_READ_BYTES, MAX_READ_BYTES);
    (request.getUrgent() ? peer.urgent : peer.others)
        .add(new Read(from, key, request, bytes, onRead));
    startSome(peer);
  }

  /** The peer asks again for what it still wants. */
  void onReset(int node) {
    Peer peer = peers.get(node);
    if (peer != null) {
      List<Read> dropped = Stream.concat(peer.urgent.stream(), peer.others.stream()).toList();
      peer.urgent.clear();
      peer.others.clear();
      dropped.forEach(read -> read.onRead().accept(0));
    }
  }

  private void startSome(Peer changed) {
    turns.add(changed);
    if (starting) {
      return;
    }
    starting = true;
    while (heldBytes < limitBytes && !turns.isEmpty()) {
      Peer peer = turns.removeFirst();
      if (peer.isReady()) {
        turns.add(peer);
        start(peer, (peer.urgent.isEmpty() ? peer.others : peer.urgent).remove());
      }
    }
    starting = false;
  }

  private void start(Peer peer, Read read) {
    hold(peer, read.bytes());
    var memory = new ReadMemory(read.bytes());
    HistoryRequest request = read.request();
    source.read(
        read.key(),
        request,
        memory,
        reply -> {
          if (reply.getBatchesCount() == 0 && memory.refusedCost() > 0) {
            peer.urgent.addFirst(
                new Read(read.from(), read.key(), request, memory.refusedCost(), read.onRead()));
          } else {
            answer(peer, read.from(), reply.setId(request.getId()), memory.usedBytes());
            read.onRead().accept(memory.usedBytes());
          }
          release(peer, read.bytes());
        });
  }

  private void answer(Peer peer, Member to, HistoryReply.Builder reply, long bytes) {
    hold(peer, bytes);
    host.peers().send(to, PeerMessage.newBuilder().setHistoryReply(reply).build());
    host.peers().whenBulkSent(to.getNode(), () -> release(peer, bytes));
  }

  private void hold(Peer peer, long bytes) {
    peer.heldBytes += bytes;
    heldBytes += bytes;
  }

  private void release(Peer peer, long bytes) {
    hold(peer, -bytes);
    startSome(peer);
  }
}
