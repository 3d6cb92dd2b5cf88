package dev.baton.core.history;

import dev.baton.core.api.Broker;
import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.HistoryReply;
import dev.baton.core.proto.HistoryRequest;
import dev.baton.core.proto.Status;
import dev.baton.core.state.Chunks;
import dev.baton.core.state.CleanedChunks;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.Slots;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads records for consumers. Committed records are facts, so any replica may serve them, and one
 * that lacks some gets them from a node that has them. That is how the source is drained.
 */
public final class Reader {

  private final Host host;
  private final Replicas replicas;
  private final Calls calls;
  private final HistoryPeers peers;
  private final HistoryRepair repair;
  private final ReadLeases leases;
  private final AbortSearch aborts;
  private final BatchCopies copies;

  public Reader(
      Host host,
      Replicas replicas,
      Calls calls,
      HistoryPeers peers,
      HistoryRepair repair,
      ReadLeases leases) {
    this.leases = leases;
    this.host = host;
    this.replicas = replicas;
    this.calls = calls;
    this.peers = peers;
    this.repair = repair;
    this.aborts = new AbortSearch(host, this);
    this.copies = new BatchCopies(host, replicas, peers, repair);
    peers.onSearch(this::searchForPeer);
    peers.onAskedIfCompacted(this::isCompacted);
  }

  public void read(
      PartitionId partition,
      long offset,
      int maxBytes,
      ReadMemory memory,
      Consumer<Broker.Reading> done) {
    Replica replica = replicas.get(partition);
    if (replica == null) {
      done.accept(failure(Status.NO_LEADER));
      return;
    }
    DataContent data = replica.state().data();
    if (offset < data.startOffset()) {
      done.accept(reading(replica, Status.OFFSET_OUT_OF_RANGE, List.of()));
    } else if (offset < data.endOffset() && leases.needsRenewal(replica)) {
      leases.renew(
          replica,
          () -> read(partition, offset, maxBytes, memory, done),
          () -> done.accept(failure(Status.NO_LEADER)));
    } else if (data.records().skipGaps(offset) < data.endOffset()) {
      fetch(
          replica,
          partition,
          offset,
          maxBytes,
          memory,
          batches -> done.accept(reading(replica, Status.OK, batches)));
    } else if (offset <= data.records().nextOffset()) {
      done.accept(reading(replica, Status.OK, List.of()));
    } else {
      // This replica may only be behind. A false "out of range" makes a consumer skip or rewind.
      calls.call(
          partition,
          Requests.BARRIER,
          bounds -> {
            if (Replies.isOk(bounds)
                && offset > Math.max(bounds.getOffset(), bounds.getNextOffset())) {
              done.accept(reading(replica, Status.OFFSET_OUT_OF_RANGE, List.of()));
            } else if (offset > replica.state().data().records().nextOffset()) {
              done.accept(failure(Status.NO_LEADER));
            } else {
              done.accept(reading(replica, Status.OK, List.of()));
            }
          });
    }
  }

  /** See {@link Broker#readCommitted}. */
  public void readCommitted(
      PartitionId partition,
      long offset,
      int maxBytes,
      ReadMemory memory,
      Consumer<Broker.Reading> done) {
    Replica replica = replicas.get(partition);
    if (replica == null) {
      done.accept(failure(Status.NO_LEADER));
      return;
    }
    DataContent data = replica.state().data();
    if (data.stableOffset() <= offset && offset < data.endOffset()) {
      done.accept(reading(replica, Status.OK, List.of()));
      return;
    }
    long cleanedTo = data.cleaned().cleanedTo();
    read(
        partition,
        offset,
        maxBytes,
        memory,
        got -> {
          if (got.batches().isEmpty()) {
            done.accept(got);
          } else if (got.cleanedTo() != cleanedTo || !replica.equals(replicas.get(partition))) {
            // This state has forgotten the batches' aborts in a swap, or has never heard of them.
            readCommitted(partition, offset, maxBytes, memory, done);
          } else {
            addAborts(replica, got, done);
          }
        });
  }

  /** The store may be ahead of the state, which then cannot say what became of those batches. */
  private void addAborts(Replica replica, Broker.Reading got, Consumer<Broker.Reading> done) {
    List<Batch> stable =
        got.batches().stream().takeWhile(it -> Chunks.end(it) <= got.stableOffset()).toList();
    if (stable.isEmpty() || endOf(stable) <= got.cleanedTo()) {
      done.accept(with(got, stable, List.of()));
      return;
    }
    aborts.find(
        replica,
        stable.getFirst().getBaseOffset(),
        endOf(stable),
        found ->
            done.accept(
                with(got, found.isPresent() ? stable : List.of(), found.orElse(List.of()))));
  }

  private static Broker.Reading with(
      Broker.Reading got, List<Batch> batches, List<AbortedTransaction> aborted) {
    return new Broker.Reading(
        got.status(),
        batches,
        got.startOffset(),
        got.endOffset(),
        got.cleanedTo(),
        got.stableOffset(),
        aborted);
  }

  public ReadLeases leases() {
    return leases;
  }

  public BatchCopies copies() {
    return copies;
  }

  public AbortSearch aborts() {
    return aborts;
  }

  /** See {@link Broker#readAtLeader} and {@link Broker#readCommittedAtLeader}. */
  public void readAtLeader(
      PartitionId partition,
      long offset,
      int maxBytes,
      boolean committed,
      ReadMemory memory,
      Consumer<Broker.Reading> done) {
    calls.call(
        partition,
        Requests.BARRIER,
        bounds -> {
          long start = bounds.getStartOffset();
          long stable = bounds.hasStableOffset() ? bounds.getStableOffset() : bounds.getOffset();
          if (!Replies.isOk(bounds) || offset < start || offset > bounds.getOffset()) {
            done.accept(failure(Status.NO_LEADER));
          } else if (offset >= (committed ? stable : bounds.getOffset())) {
            done.accept(
                new Broker.Reading(
                    Status.OK, List.of(), start, bounds.getOffset(), 0, stable, List.of()));
          } else {
            peers.fetchFromLeader(
                partition,
                offset,
                maxBytes,
                committed,
                reply -> {
                  List<Batch> got = reply.getBatchesList();
                  memory.reuse();
                  done.accept(
                      got.isEmpty()
                          ? failure(Status.NO_LEADER)
                          : new Broker.Reading(
                              Status.OK,
                              memory.copy(got),
                              start,
                              Math.max(bounds.getOffset(), endOf(got)),
                              reply.getCleanedTo(),
                              committed ? Math.max(stable, endOf(got)) : stable,
                              reply.getAbortedList()));
                });
          }
        });
  }

  /** The leader searches in place of a node that has no replica, or one that is behind. */
  public void readByTime(
      PartitionId partition,
      long offset,
      long timestamp,
      ReadMemory memory,
      Consumer<Broker.Reading> done) {
    search(
        partition,
        offset,
        timestamp,
        memory,
        done,
        () -> peers.searchAtLeader(partition, offset, timestamp, memory, done));
  }

  private void searchForPeer(
      PartitionId partition,
      HistoryRequest request,
      ReadMemory memory,
      Consumer<HistoryReply.Builder> done) {
    HistoryReply.Builder reply = HistoryReply.newBuilder();
    Consumer<Broker.Reading> answer =
        found -> {
          if (found.status() == Status.OK) {
            reply.setStartOffset(found.startOffset()).setEndOffset(found.endOffset());
          }
          if (found.stableOffset() < found.endOffset()) {
            reply.setStableOffset(found.stableOffset());
          }
          reply.addAllAborted(found.aborted());
          done.accept(reply.addAllBatches(found.batches()).setCleanedTo(found.cleanedTo()));
        };
    if (request.hasTimestamp()) {
      search(
          partition,
          request.getOffset(),
          request.getTimestamp(),
          memory,
          answer,
          () -> done.accept(reply));
    } else if (request.getCommitted()) {
      readCommitted(partition, request.getOffset(), request.getMaxBytes(), memory, answer);
    } else {
      read(partition, request.getOffset(), request.getMaxBytes(), memory, answer);
    }
  }

  private boolean isCompacted(PartitionId partition) {
    Replica replica = replicas.get(partition);
    return leases.appliesTo(partition)
        || (replica != null && replica.state().data().cleaned().exists());
  }

  private void search(
      PartitionId partition,
      long offset,
      long timestamp,
      ReadMemory memory,
      Consumer<Broker.Reading> done,
      Runnable ifBehind) {
    calls.call(
        partition,
        Requests.BARRIER,
        bounds -> {
          Replica replica = replicas.get(partition);
          if (!Replies.isOk(bounds)) {
            done.accept(failure(Status.NO_LEADER));
            return;
          }
          if (replica == null || replica.state().index() < bounds.getIndex()) {
            ifBehind.run();
            return;
          }
          if (timestamp != Long.MAX_VALUE) {
            new TimeSearch(host, this, replica, memory, done).findFirst(offset, timestamp);
            return;
          }
          long start = replica.state().data().startOffset();
          CleanedChunks cleaned = replica.state().data().cleaned();
          // Retention or compaction may have removed the highest timestamp during the search.
          Consumer<Broker.Reading> unlessRemoved =
              found -> {
                boolean compacted =
                    found.batches().isEmpty() && !cleaned.equals(replica.state().data().cleaned());
                if (found.status() == Status.OK && (compacted || found.startOffset() != start)) {
                  search(partition, offset, timestamp, memory, done, ifBehind);
                } else {
                  done.accept(found);
                }
              };
          new TimeSearch(host, this, replica, memory, unlessRemoved)
              .findHighest(offset, Long.MIN_VALUE, offset);
        });
  }

  /**
   * Reads one of the replica's histories here, or else from a node that has it. It gives no batch
   * that fails its checksum: most consumers check none.
   */
  public void fetch(
      Replica replica,
      PartitionId key,
      long from,
      int maxBytes,
      ReadMemory memory,
      Consumer<List<Batch>> done) {
    if (!key.equals(replica.id())) {
      fetchStored(replica, key, from, maxBytes, memory, done);
      return;
    }
    DataContent data = replica.state().data();
    CleanedChunks cleaned = data.cleaned();
    Consumer<List<Batch>> unlessReplaced =
        batches -> {
          if (batches.isEmpty() && !cleaned.equals(replica.state().data().cleaned())) {
            fetch(replica, key, from, maxBytes, memory, done);
          } else {
            done.accept(batches);
          }
        };
    Chunk chunk = cleaned.chunkAfter(from);
    if (chunk != null) {
      fetch(
          replica, chunk, Math.max(from, chunk.getFirstOffset()), maxBytes, memory, unlessReplaced);
    } else {
      long offset = data.records().skipGaps(Math.max(from, cleaned.cleanedTo()));
      fetchStored(replica, key, offset, maxBytes, memory, unlessReplaced);
    }
  }

  /** The same within one chunk of the records, cleaned or not. */
  public void fetch(
      Replica replica,
      Chunk chunk,
      long offset,
      int maxBytes,
      ReadMemory memory,
      Consumer<List<Batch>> done) {
    fetchStored(
        replica,
        Slots.key(replica.id(), chunk),
        Slots.address(chunk, offset),
        maxBytes,
        memory,
        stored -> done.accept(Slots.toOffsets(chunk, stored)));
  }

  /** Has a chunk of the records checked, as a read of it did not match its digest. */
  public void repair(Replica replica, Chunk chunk) {
    repairAt(replica, Slots.key(replica.id(), chunk), Slots.address(chunk, chunk.getFirstOffset()));
  }

  void fetchStored(
      Replica replica,
      PartitionId key,
      long offset,
      int maxBytes,
      ReadMemory memory,
      Consumer<List<Batch>> done) {
    memory.reuse();
    host.store()
        .readIntact(
            key,
            offset,
            maxBytes,
            memory,
            intact -> {
              intact.corruptOffset().ifPresent(corrupt -> repairAt(replica, key, corrupt));
              if (!intact.batches().isEmpty() || memory.refusedCost() > 0) {
                done.accept(intact.batches());
              } else {
                fetchFromPeers(replica, key, offset, maxBytes, memory, done);
              }
            });
  }

  private void fetchFromPeers(
      Replica replica,
      PartitionId key,
      long offset,
      int maxBytes,
      ReadMemory memory,
      Consumer<List<Batch>> done) {
    memory.reuse();
    host.observer().on(Observer.Event.HISTORY_PROXIED, replica.id());
    peers.fetch(
        replica,
        key,
        offset,
        maxBytes,
        got -> done.accept(memory.copy(beforeGap(replica, key, offset, got))));
  }

  /** Has the chunk checked now, which replaces it if another node has a better copy. */
  private void repairAt(Replica replica, PartitionId key, long offset) {
    HistoryRepair.pieces(replica)
        .filter(piece -> piece.key().equals(key) && piece.chunk().getEndOffset() > offset)
        .findFirst()
        .ifPresent(piece -> repair.scrub(replica, piece, () -> {}));
  }

  /** A node that is back on a disk from before a recovery may still have records in the gap. */
  private static List<Batch> beforeGap(
      Replica replica, PartitionId key, long offset, List<Batch> batches) {
    long gap =
        key.equals(replica.id())
            ? replica.state().data().records().gapAfter(offset)
            : Long.MAX_VALUE;
    return gap == Long.MAX_VALUE
        ? batches
        : batches.stream().filter(batch -> batch.getBaseOffset() < gap).toList();
  }

  /** A store may hold records that its replica's state has yet to reach. */
  static Broker.Reading reading(Replica replica, Status status, List<Batch> batches) {
    DataContent data = replica.state().data();
    long end = batches.isEmpty() ? data.endOffset() : Math.max(data.endOffset(), endOf(batches));
    return new Broker.Reading(
        status,
        batches,
        data.startOffset(),
        end,
        data.cleaned().cleanedTo(),
        data.stableOffset(),
        List.of());
  }

  static long endOf(List<Batch> batches) {
    return batches.getLast().getBaseOffset() + batches.getLast().getCount();
  }

  static Broker.Reading failure(Status status) {
    return new Broker.Reading(status, List.of(), -1, -1);
  }
}
