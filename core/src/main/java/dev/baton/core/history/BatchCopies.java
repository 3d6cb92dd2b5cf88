package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.TransferRequest;
import dev.baton.core.state.History;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the members that store a batch, for a {@code min.insync.replicas} above a majority.
 *
 * <p>A member's place in the log does not show that: a snapshot, or a full disk, takes it past
 * records that it then lacks. So each is asked. One that lacks the batch copies it ahead of the
 * rest of its history, as a producer is waiting.
 */
public final class BatchCopies {
  /** Of a batch whose offset is unknown. This many cover all that a search for it would read. */
  private static final int LATEST_CHUNKS = 2;

  private static final int READ_BYTES = 1 << 20;

  /** Questions that wait for their copies. Further ones get a no, and their producers retry. */
  private static final int MAX_QUEUED = 10_000;

  private record Question(Replica replica, long offset, Consumer<Boolean> done) {}

  private final Host host;
  private final Replicas replicas;
  private final HistoryPeers peers;
  private final HistoryRepair repair;

  /** The first is being copied. */
  private final Deque<Question> queued = new ArrayDeque<>();

  private int flushing;

  BatchCopies(Host host, Replicas replicas, HistoryPeers peers, HistoryRepair repair) {
    this.host = host;
    this.replicas = replicas;
    this.peers = peers;
    this.repair = repair;
    peers.onAskedIfStored(this::answer);
  }

  /**
   * Says whether so many of the nodes store the batch.
   *
   * @param index of an entry that has committed, and is no earlier than the batch's
   * @param offset the batch's, or negative if that is unknown
   */
  public void count(
      PartitionId partition,
      List<Integer> nodes,
      long index,
      long offset,
      int wanted,
      Consumer<Boolean> done) {
    if (nodes.size() < wanted) {
      done.accept(false);
      return;
    }
    var tally = new Tally(wanted, nodes.size() - wanted, done);
    for (int node : nodes) {
      if (node == host.node()) {
        answer(partition, index, offset, tally::add);
      } else {
        peers.askIfStored(node, partition, index, offset, tally::add);
      }
    }
  }

  private void answer(PartitionId partition, long index, long offset, Consumer<Boolean> done) {
    Replica replica = replicas.get(partition);
    if (replica == null || replica.state().index() < index) {
      done.accept(false);
    } else if (firstHole(replica, offset) == null) {
      if (repair.mayHaveUnflushedCopies(partition) || !queued.isEmpty() || flushing > 0) {
        flush(replica, done);
      } else {
        done.accept(true);
      }
    } else if (queued.size() == MAX_QUEUED) {
      done.accept(false);
    } else {
      queued.add(new Question(replica, offset, done));
      if (queued.size() == 1) {
        copyNext();
      }
    }
  }

  private void copyNext() {
    Question question = queued.getFirst();
    Replica replica = question.replica();
    Verifier.Hole hole = firstHole(replica, question.offset());
    if (replica.isDropped() || (hole != null && !hasRoomFor(question))) {
      endFirst().accept(false);
    } else if (hole == null) {
      flush(replica, endFirst());
    } else {
      PartitionId key = hole.history().key();
      peers.fetchPacked(
          replica,
          key,
          TransferRequest.newBuilder()
              .setOffset(hole.offset())
              .setMaxBytes(question.offset() < 0 ? READ_BYTES : 1)
              .setUrgent(true),
          batches -> {
            // The state may have changed meanwhile, and no longer list those offsets.
            Verifier.Hole now = firstHole(replica, question.offset());
            if (!replica.isDropped() && hole.equals(now)) {
              host.store().addCopied(key, batches, hole.offset(), hole.endOffset());
              if (hole.equals(firstHole(replica, question.offset()))) {
                endFirst().accept(false);
                return;
              }
            }
            host.store().whenRoom(this::copyNext);
          });
    }
  }

  /** A low disk copies no history, but takes one batch as it would a new one. */
  private boolean hasRoomFor(Question question) {
    NodeState state = host.directory().nodeState();
    return !(question.offset() < 0 ? state.getDiskLow() : state.getDiskFull());
  }

  private Consumer<Boolean> endFirst() {
    Question ended = queued.removeFirst();
    if (!queued.isEmpty()) {
      host.scheduler().soon(this::copyNext);
    }
    return ended.done();
  }

  /** No journal has what was copied. */
  private void flush(Replica replica, Consumer<Boolean> done) {
    flushing++;
    host.store()
        .flush(
            HistoryRepair.keys(replica),
            () -> {
              flushing--;
              done.accept(true);
            });
  }

  /** A batch that has expired or been compacted is lacking nowhere. */
  private Verifier.@Nullable Hole firstHole(Replica replica, long offset) {
    if (offset >= 0) {
      return holeIn(replica.state().data().records(), offset, offset + 1);
    }
    for (History history : replica.state().content().histories()) {
      List<Chunk> chunks = history.chunks();
      if (!chunks.isEmpty() && !history.key().equals(replica.id().cleaned())) {
        long from = chunks.get(Math.max(chunks.size() - LATEST_CHUNKS, 0)).getFirstOffset();
        Verifier.Hole hole = holeIn(history, from, Long.MAX_VALUE);
        if (hole != null) {
          return hole;
        }
      }
    }
    return null;
  }

  private Verifier.@Nullable Hole holeIn(History history, long from, long to) {
    long missing = Holes.firstMissing(host.store(), history, from);
    long end = Math.min(Math.min(to, history.endOffset()), history.gapAfter(missing));
    return missing < end
        ? new Verifier.Hole(
            history, missing, Math.min(end, host.store().firstHeld(history.key(), missing)))
        : null;
  }

  /** Gives the verdict once, as soon as the answers decide it. */
  private static final class Tally {
    private final Consumer<Boolean> done;
    private int needed;
    private int spare;

    Tally(int needed, int spare, Consumer<Boolean> done) {
      this.needed = needed;
      this.spare = spare;
      this.done = done;
    }

    void add(boolean isStored) {
      if (isStored ? --needed == 0 : --spare == -1) {
        done.accept(isStored);
      }
    }
  }
}
