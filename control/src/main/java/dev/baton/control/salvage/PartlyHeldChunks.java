package dev.baton.control.salvage;

import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.state.Chunks;
import dev.baton.core.state.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Cuts a manifest's chunks where its store has a hole. Members take back only whole chunks from a
 * store that is set aside, so they would lose the records around the hole too.
 *
 * <p>Digests are sums, so the hole's is what the other parts leave, and another disk can still fill
 * it. A chunk with two holes has no such answer, and stays whole.
 */
record PartlyHeldChunks(RecordStore store, PartitionId partition) {
  void cut(Snapshot manifest, Consumer<Snapshot> done) {
    var digests = new Gather();
    List<Chunk.Builder> uncleaned = cut(manifest.getData().getChunksList(), digests);
    List<Chunk.Builder> cleaned = cut(manifest.getData().getCleaned().getChunksList(), digests);
    digests.then(
        () -> {
          Snapshot.Builder result = manifest.toBuilder();
          DataState.Builder data = result.getDataBuilder().clearChunks();
          uncleaned.forEach(data::addChunks);
          cleaned.forEach(data.getCleanedBuilder().clearChunks()::addChunks);
          done.accept(result.build());
        });
  }

  private List<Chunk.Builder> cut(List<Chunk> chunks, Gather digests) {
    var parts = new ArrayList<Chunk.Builder>();
    chunks.forEach(chunk -> parts.addAll(cut(chunk, digests)));
    return parts;
  }

  private List<Chunk.Builder> cut(Chunk chunk, Gather digests) {
    PartitionId key = Slots.key(partition, chunk);
    Chunk stored = Slots.asStored(chunk);
    long start = stored.getFirstOffset();
    long end = stored.getEndOffset();
    long holeFrom = store.firstMissing(key, start);
    long holeTo = Math.min(store.firstHeld(key, holeFrom), end);
    if (holeFrom >= end || store.firstMissing(key, holeTo) < end) {
      return List.of(chunk.toBuilder());
    }
    Chunk.Builder hole = partOf(chunk, holeFrom, holeTo);
    var parts = new ArrayList<>(List.of(hole));
    if (start < holeFrom) {
      parts.addFirst(heldPart(chunk, start, holeFrom, hole, digests));
    }
    if (holeTo < end) {
      parts.addLast(heldPart(chunk, holeTo, end, hole, digests));
    }
    return parts;
  }

  private Chunk.Builder heldPart(
      Chunk whole, long fromAddress, long toAddress, Chunk.Builder hole, Gather digests) {
    Chunk.Builder part = partOf(whole, fromAddress, toAddress);
    Consumer<Long> share =
        digests.part(
            digest -> {
              part.setDigest(digest);
              hole.setDigest(hole.getDigest() - digest);
            });
    store.digest(Slots.key(partition, whole), fromAddress, toAddress, share::accept);
    return part;
  }

  private static Chunk.Builder partOf(Chunk whole, long fromAddress, long toAddress) {
    long shift = Slots.address(whole, 0);
    return Chunks.partOf(whole, fromAddress - shift, toAddress - shift);
  }
}
