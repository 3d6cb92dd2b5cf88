package dev.baton.core.compaction;

import dev.baton.core.codec.PackedBatches;
import dev.baton.core.history.HistoryPeers;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.TransferRequest;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Copies what the store lacks of some cleaned chunks, flushes them, and checks their digests.
 *
 * @param chunks by address
 * @param takeRoom says whether so many bytes may be stored
 */
record ChunkCopy(
    Resources resources,
    HistoryPeers peers,
    Replica replica,
    List<Chunk> chunks,
    BooleanSupplier isWanted,
    LongPredicate takeRoom,
    Consumer<Outcome> done) {
  enum Outcome {
    HELD,
    UNWANTED,
    NO_HOLDER,
    NO_ROOM,
    WRONG_DIGEST
  }

  void start() {
    for (Chunk chunk : chunks) {
      long from = store().firstMissing(key(), chunk.getFirstOffset());
      if (from < chunk.getEndOffset()) {
        fetch(chunk, from);
        return;
      }
    }
    store().flush(List.of(key()), () -> ifWanted(() -> verify(chunks.iterator())));
  }

  private void fetch(Chunk chunk, long from) {
    int bytes = (int) Math.min(chunk.getBytes(), Resources.READ_BYTES);
    resources.copies.add(
        bytes,
        spent ->
            peers.fetchPacked(
                replica,
                key(),
                TransferRequest.newBuilder().setOffset(from).setMaxBytes(bytes),
                batches -> {
                  long got = batches.payloadBytes();
                  ifWanted(() -> add(batches, from, chunk.getEndOffset()));
                  spent.accept(got);
                }));
  }

  private void add(PackedBatches batches, long from, long to) {
    if (batches.isEmpty()) {
      done.accept(Outcome.NO_HOLDER);
    } else if (!takeRoom.test(batches.payloadBytes())) {
      done.accept(Outcome.NO_ROOM);
    } else {
      store().addCopied(key(), batches, from, to);
      store().whenRoom(() -> ifWanted(this::start));
    }
  }

  private void verify(Iterator<Chunk> left) {
    if (!left.hasNext()) {
      done.accept(Outcome.HELD);
      return;
    }
    Chunk chunk = left.next();
    Runnable next = () -> verify(left);
    Runnable wrong = () -> done.accept(Outcome.WRONG_DIGEST);
    resources.reads.add(
        chunk.getBytes(),
        spent ->
            store()
                .digest(
                    key(),
                    chunk.getFirstOffset(),
                    chunk.getEndOffset(),
                    digest -> {
                      spent.accept(chunk.getBytes());
                      ifWanted(digest == chunk.getDigest() ? next : wrong);
                    }));
  }

  private void ifWanted(Runnable step) {
    if (isWanted.getAsBoolean()) {
      step.run();
    } else {
      done.accept(Outcome.UNWANTED);
    }
  }

  private RecordStore store() {
    return resources.host.store();
  }

  private PartitionId key() {
    return replica.id().cleaned();
  }
}
