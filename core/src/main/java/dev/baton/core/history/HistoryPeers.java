package dev.baton.core.history;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Broker;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Digests;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.MemoryPlan;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.PendingReplies;
import dev.baton.core.peer.SlowNodes;
import dev.baton.core.port.RecordStore;
import dev.baton.core.port.Transfers;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.HistoryReply;
import dev.baton.core.proto.HistoryRequest;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.TransferRequest;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Reads history from other nodes' stores, and serves them from this one. */
public final class HistoryPeers {
  private static final long SERVED_WITHIN_MS = 500;
  private static final int LEAST_SERVED_BYTES = 32 << 10;

  private static final HistoryReply NOTHING = HistoryReply.getDefaultInstance();

  private static final PackedBatches NO_BATCHES = PackedBatches.of(List.of());

  /** Asks one node, and gives its answer or else what stands for none. */
  private interface Question<T> {
    void ask(int node, Consumer<T> answer);
  }

  /** Says whether this node stores a batch. */
  interface StoredCheck {
    void check(PartitionId partition, long index, long offset, Consumer<Boolean> done);
  }

  private record AskedDigest(Member by, long id) {}

  private final Host host;
  private final Transfers transfers;
  private final PeerReads reads;
  private final LinkReads<HistoryReply> linkReads;
  private final LinkReads<PackedBatches> linkCopies;
  private final Set<AskedDigest> digests = new LinkedHashSet<>();

  /** The host bounds the transfers that it asks to have served. */
  private final PacedQueue served;

  private final long roomForTransfers;

  /** A search may wait for other nodes' reads, so it must never hold their room. */
  private final PeerReads searches;

  private PeerReads.Source searcher = (_, _, _, done) -> done.accept(HistoryReply.newBuilder());
  private Predicate<PartitionId> isWhole = _ -> false;
  private ToLongFunction<PartitionId> stoodInFrom = _ -> 0;
  private StoredCheck isStored = (_, _, _, done) -> done.accept(false);
  private Predicate<PartitionId> isCompacted = _ -> false;
  private BiConsumer<PartitionId, List<Batch>> onFetchedFromFar = (_, _) -> {};
  private final PendingReplies<HistoryReply> replies = new PendingReplies<>(NOTHING);
  private final PendingReplies<PackedBatches> transferred = new PendingReplies<>(NO_BATCHES);

  public HistoryPeers(Host host, Transfers transfers, BackgroundPacer pacer, MemoryPlan plan) {
    this.served = new PacedQueue(pacer, BackgroundPacer.Work.SERVING, Integer.MAX_VALUE);
    this.host = host;
    this.transfers = transfers;
    this.linkReads = LinkReads.forConsumers(host);
    this.linkCopies = LinkReads.forCopies(host);
    this.roomForTransfers = plan.limit(HeapShare.COPY_READS);
    this.reads = new PeerReads(host, plan.limit(HeapShare.PEER_READS), this::readStore);
    this.searches =
        new PeerReads(
            host,
            plan.limit(HeapShare.PEER_SEARCHES),
            (key, request, memory, done) -> searcher.read(key, request, memory, done));
  }

  /** Asks the partition's other holders in turn, and gives nothing if none has the offset. */
  void fetch(
      Replica replica, PartitionId key, long offset, int maxBytes, Consumer<List<Batch>> done) {
    var request = HistoryRequest.newBuilder().setOffset(offset).setMaxBytes(maxBytes);
    fetchFrom(
        HolderOrder.all(host, replica),
        key,
        request.setUrgent(key.isScheduleLane()),
        reply -> done.accept(reply.getBatchesList()));
  }

  /** Names what sees the batches that a {@link #fetch} has brought over a scarce link. */
  void onFetchedFromFar(BiConsumer<PartitionId, List<Batch>> listener) {
    onFetchedFromFar = listener;
  }

  /**
   * The same as a fetch for a node with no replica, which asks the leader and then the other
   * members.
   */
  void fetchFromLeader(
      PartitionId partition,
      long offset,
      int maxBytes,
      boolean committed,
      Consumer<HistoryReply> done) {
    Route route = host.routes().get(partition);
    var members = new LinkedHashSet<Integer>();
    if (route != null) {
      members.add(route.getLeader());
      members.addAll(Routes.nodes(route.getLeg()));
      members.addAll(Routes.formerNodes(route));
      members.remove(host.node());
    }
    var request = HistoryRequest.newBuilder().setOffset(offset).setMaxBytes(maxBytes);
    fetchFrom(members, partition, request.setForConsumer(true).setCommitted(committed), done);
  }

  private void fetchFrom(
      Collection<Integer> holders,
      PartitionId key,
      HistoryRequest.Builder request,
      Consumer<HistoryReply> done) {
    askInTurn(
        holders.iterator(),
        (node, answer) ->
            linkReads.read(
                node,
                request.getUrgent(),
                reply -> askIfUp(node, key, request, reply),
                reply -> {
                  List<Batch> intact = Digests.intactPrefix(reply.getBatchesList());
                  if (!intact.isEmpty()
                      && !request.getForConsumer()
                      && host.peers().clusterLinks().isFar(node)) {
                    onFetchedFromFar.accept(key, intact);
                  }
                  answer.accept(reply.toBuilder().clearBatches().addAllBatches(intact).build());
                }),
        reply -> reply.getBatchesCount() > 0,
        NOTHING,
        done);
  }

  /**
   * The same for a copy. The batches are lent for the call.
   *
   * @param request has the offset and the size. With blocks, the answer is good only for {@link
   *     RecordStore#addCopied}
   */
  public void fetchPacked(
      Replica replica,
      PartitionId key,
      TransferRequest.Builder request,
      Consumer<PackedBatches> done) {
    askInTurn(
        HolderOrder.all(host, replica).iterator(),
        (node, answer) ->
            linkCopies.read(
                node, request.getUrgent(), got -> transfer(node, key, request, got), answer),
        batches -> !batches.isEmpty(),
        NO_BATCHES,
        done);
  }

  /**
   * The same from these holders, for a caller that keeps within the link's limit by itself.
   *
   * @param onNothing told how long each holder took that gave nothing
   */
  void fetchPacked(
      List<Integer> holders,
      PartitionId key,
      TransferRequest.Builder request,
      LongConsumer onNothing,
      Consumer<PackedBatches> done) {
    askInTurn(
        holders.iterator(),
        (node, answer) -> {
          long askedAtMs = host.scheduler().nowMs();
          transfer(
              node,
              key,
              request,
              batches -> {
                if (batches.isEmpty()) {
                  onNothing.accept(host.scheduler().nowMs() - askedAtMs);
                }
                answer.accept(batches);
              });
        },
        batches -> !batches.isEmpty(),
        NO_BATCHES,
        done);
  }

  /** Changes the rate of the answers that are on their way from a node, if its build can. */
  void pace(int node, long bytesPerSecond) {
    NodeInfo info = host.directory().info(node);
    if (info != null && info.getMaxFeatureLevel() >= FeatureLevel.LINK_LIMIT) {
      transfers.pace(info.getPeerAddress(), bytesPerSecond);
    }
  }

  /** See {@link Broker#readByTime}. */
  void searchAtLeader(
      PartitionId partition,
      long offset,
      long timestamp,
      ReadMemory memory,
      Consumer<Broker.Reading> done) {
    Route route = host.routes().get(partition);
    if (route == null
        || route.getLeader() == host.node()
        || !host.directory().isUp(route.getLeader())) {
      done.accept(Reader.failure(Status.NO_LEADER));
      return;
    }
    askOnLink(
        route.getLeader(),
        partition,
        HistoryRequest.newBuilder().setOffset(offset).setTimestamp(timestamp),
        reply -> {
          memory.reuse();
          List<Batch> found =
              reply.hasStartOffset()
                  ? memory.copy(Digests.intactPrefix(reply.getBatchesList()))
                  : List.of();
          done.accept(
              reply.hasStartOffset() && found.size() == reply.getBatchesCount()
                  ? new Broker.Reading(
                      Status.OK,
                      found,
                      reply.getStartOffset(),
                      reply.getEndOffset(),
                      reply.getCleanedTo(),
                      reply.hasStableOffset() ? reply.getStableOffset() : reply.getEndOffset(),
                      List.of())
                  : Reader.failure(Status.NO_LEADER));
        });
  }

  /**
   * Names the partitions for which other nodes' {@link #fetchFromLeader} is served like a search.
   */
  void onAskedIfCompacted(Predicate<PartitionId> answer) {
    isCompacted = answer;
  }

  /** Names what serves other nodes' {@link #searchAtLeader}. */
  void onSearch(PeerReads.Source source) {
    searcher = source;
  }

  /** Finds out whether the node is up and has all of the partition's retained history. */
  void askIfWhole(int node, PartitionId partition, Consumer<Boolean> done) {
    if (host.directory().isUp(node)) {
      askOnLink(
          node,
          partition,
          HistoryRequest.newBuilder().setIfWhole(true),
          reply -> done.accept(reply.getWhole()));
    } else {
      done.accept(false);
    }
  }

  /** Gives an offset before which a node has no record, as it has only stood in, or else zero. */
  void askWhereItStoodIn(int node, PartitionId partition, LongConsumer done) {
    if (host.directory().isUp(node)) {
      var request = HistoryRequest.newBuilder().setIfWhole(true);
      askOnLink(node, partition, request, reply -> done.accept(reply.getStoodInFrom()));
    } else {
      done.accept(0);
    }
  }

  /** Names what answers other nodes' {@link #askIfWhole} and {@link #askWhereItStoodIn}. */
  void onAskedIfWhole(Predicate<PartitionId> whole, ToLongFunction<PartitionId> from) {
    isWhole = whole;
    stoodInFrom = from;
  }

  /** See {@link BatchCopies}. */
  void askIfStored(
      int node, PartitionId partition, long index, long offset, Consumer<Boolean> done) {
    if (host.directory().isUp(node)) {
      // The last release reads the batch instead, or says if it has all history. Either proves it.
      var request =
          HistoryRequest.newBuilder()
              .setStoredAsOfIndex(index)
              .setOffset(offset)
              .setMaxBytes(1)
              .setUrgent(true)
              .setIfWhole(offset < 0);
      askOnLink(
          node,
          partition,
          request,
          reply -> done.accept(reply.getWhole() || reply.getBatchesCount() > 0));
    } else {
      done.accept(false);
    }
  }

  /** Names what answers other nodes' {@link #askIfStored}. */
  void onAskedIfStored(StoredCheck answer) {
    isStored = answer;
  }

  /** How many of its copies' reads this node may have under way. */
  long roomForTransfers() {
    return roomForTransfers;
  }

  /** Finds out whether some other holder has a copy of the chunk with the right digest. */
  void findGoodCopy(Replica replica, PartitionId key, Chunk chunk, Consumer<Boolean> found) {
    var request =
        HistoryRequest.newBuilder()
            .setOffset(chunk.getFirstOffset())
            .setDigestTo(chunk.getEndOffset());
    askInTurn(
        HolderOrder.all(host, replica).iterator(),
        (node, answer) -> askOnLink(node, key, request, answer),
        reply -> reply.hasDigest() && reply.getDigest() == chunk.getDigest(),
        NOTHING,
        reply -> found.accept(reply.hasDigest()));
  }

  public void onTransfer(TransferRequest request, PackedBatches answer, Runnable done) {
    if (request.getToIncarnation() != host.self().getIncarnation()) {
      done.run();
      return;
    }
    var key = PartitionId.unpack(request.getPartition());
    answer.setTakesBlocks(request.getTakesBlocks());
    answer.setWantsCompression(request.getCompress());
    if (request.getUrgent()) {
      host.store().read(key, request.getOffset(), request.getMaxBytes(), answer, done);
      return;
    }
    int bytes = bytesToServe(request.getMaxBytes());
    served.add(
        bytes,
        spent ->
            host.store()
                .read(
                    key,
                    request.getOffset(),
                    bytes,
                    answer,
                    () -> {
                      spent.accept(answer.payloadBytes());
                      done.run();
                    }));
  }

  /** A node with little to spare gives small answers, as late ones would time out. */
  private int bytesToServe(int askedBytes) {
    long least = host.scheduler().scale().ofTraffic(LEAST_SERVED_BYTES);
    return (int) Math.min(askedBytes, Math.max(served.fairBytes(SERVED_WITHIN_MS), least));
  }

  public void onRequest(Member from, PartitionId key, HistoryRequest request) {
    var reply = HistoryReply.newBuilder().setId(request.getId());
    if (request.hasStoredAsOfIndex()) {
      isStored.check(
          key,
          request.getStoredAsOfIndex(),
          request.getOffset(),
          stored -> send(from, reply.setWhole(stored)));
    } else if (request.getIfWhole()) {
      send(from, reply.setWhole(isWhole.test(key)).setStoodInFrom(stoodInFrom.applyAsLong(key)));
    } else if (request.hasDigestTo()) {
      var asked = new AskedDigest(from, request.getId());
      digests.add(asked);
      host.store()
          .digest(
              key,
              request.getOffset(),
              request.getDigestTo(),
              digest -> {
                if (digests.remove(asked)) {
                  send(from, reply.setDigest(digest));
                }
              });
    } else if (request.getBackground()) {
      int bytes = bytesToServe(request.getMaxBytes());
      HistoryRequest smaller = request.toBuilder().setMaxBytes(bytes).build();
      served.add(bytes, spent -> reads.add(from, key, smaller, spent));
    } else {
      boolean needsState =
          request.hasTimestamp()
              || request.getCommitted()
              || (request.getForConsumer() && isCompacted.test(key));
      (needsState ? searches : reads).add(from, key, request, _ -> {});
    }
  }

  private void send(Member to, HistoryReply.Builder reply) {
    host.peers().send(to, PeerMessage.newBuilder().setHistoryReply(reply).build());
  }

  public void onReply(Member from, HistoryReply reply) {
    replies.onAnswer(from.getNode(), reply.getId(), reply);
  }

  public void onReset(int node) {
    reads.onReset(node);
    searches.onReset(node);
    stopAsking(node);
  }

  /** The node may have fallen silent, which a transfer's own connection is slow to show. */
  private void stopAsking(int node) {
    NodeInfo info = host.directory().info(node);
    if (info != null) {
      transfers.cancel(info.getPeerAddress());
    }
    transferred.onReset(node);
    replies.onReset(node);
  }

  /**
   * A starved node keeps its links up, yet takes seconds to answer, so the next holder is asked.
   */
  public void passOverStarved() {
    SlowNodes slow = host.directory().slowNodes();
    slow.all().stream().filter(slow::isStarved).forEach(this::stopAsking);
  }

  /** This node's disk hangs. Whoever waits for it, here or on a peer, asks the next holder. */
  public void giveUpReads() {
    host.store().giveUpReads();
    digests.forEach(asked -> send(asked.by(), HistoryReply.newBuilder().setId(asked.id())));
    digests.clear();
  }

  private void readStore(
      PartitionId key,
      HistoryRequest request,
      ReadMemory memory,
      Consumer<HistoryReply.Builder> done) {
    host.store()
        .readIntact(
            key,
            request.getOffset(),
            request.getMaxBytes(),
            memory,
            intact -> done.accept(HistoryReply.newBuilder().addAllBatches(intact.batches())));
  }

  private <T> void askInTurn(
      Iterator<Integer> holders,
      Question<T> question,
      Predicate<T> willDo,
      T nothing,
      Consumer<T> done) {
    while (holders.hasNext()) {
      int node = holders.next();
      if (host.directory().isUp(node)) {
        question.ask(
            node,
            answer -> {
              if (willDo.test(answer)) {
                done.accept(answer);
              } else {
                askInTurn(holders, question, willDo, nothing, done);
              }
            });
        return;
      }
    }
    done.accept(nothing);
  }

  private void askIfUp(
      int node, PartitionId key, HistoryRequest.Builder request, Consumer<HistoryReply> done) {
    if (host.directory().isUp(node)) {
      askOnLink(node, key, request, done);
    } else {
      done.accept(NOTHING);
    }
  }

  private void askOnLink(
      int node, PartitionId key, HistoryRequest.Builder request, Consumer<HistoryReply> done) {
    request.setId(replies.expect(node, done));
    var message = PeerMessage.newBuilder().setPartition(key.packed());
    host.peers().send(node, message.setHistoryRequest(request).build());
  }

  /** The link serves in its place if the transfer's connection fails. */
  private void transfer(
      int node, PartitionId key, TransferRequest.Builder asked, Consumer<PackedBatches> done) {
    if (!host.directory().isUp(node)) {
      done.accept(NO_BATCHES);
      return;
    }
    long id = transferred.expect(node, done);
    NodeInfo info = requireNonNull(host.directory().info(node));
    TransferRequest request =
        asked
            .setToIncarnation(requireNonNull(host.directory().incarnation(node)).getIncarnation())
            .setPartition(key.packed())
            .build();
    Runnable useLink =
        () ->
            askOnLink(
                node,
                key,
                HistoryRequest.newBuilder()
                    .setOffset(request.getOffset())
                    .setMaxBytes(request.getMaxBytes())
                    .setUrgent(true)
                    .setBackground(!request.getUrgent()),
                reply -> transferred.onAnswer(node, id, PackedBatches.of(reply.getBatchesList())));
    transfers.fetch(
        info.getPeerAddress(),
        request,
        batches -> {
          if (batches != null) {
            transferred.onAnswer(node, id, batches);
          } else if (transferred.isAwaited(node, id)) {
            useLink.run();
          }
        });
  }
}
