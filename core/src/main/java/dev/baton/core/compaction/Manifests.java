package dev.baton.core.compaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.state.PartitionState;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Keeps a compacted partition's snapshot in the store, beside the chunks that it lists.
 *
 * <p>A recovery with no journal can tell the state from records as their producers sent them, but
 * not from cleaned ones: a crash may bring replaced slots back, a missing slot looks like offsets
 * that were cleaned away, and removed batches took their sequences along. So nothing is freed until
 * a manifest that can do without it is durable.
 *
 * <p>Each is one batch, whose offset is its index in the log. Every node writes its own.
 */
public record Manifests(RecordStore store, PartitionId partition) {
  /** Groups' commits are left out, as they can be far larger than the rest. */
  void add(PartitionState state) {
    Snapshot.Builder manifest = state.snapshotToEncode().toBuilder();
    // Such a snapshot has its commits ready encoded, as unknown fields.
    manifest.getDataBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance()).clearFences();
    ByteString payload = manifest.build().toByteString();
    store.add(
        partition.manifests(),
        Batch.newBuilder()
            .setBaseOffset(state.index())
            .setCount(1)
            .setPayload(payload)
            .setChecksum(Digests.checksum(payload))
            .build());
  }

  /** The index of the latest that is held below another, or -1. */
  long latestBefore(long index) {
    PartitionId key = partition.manifests();
    long latest = -1;
    for (long at = store.firstHeld(key, 0); at < index; at = store.firstHeld(key, at + 1)) {
      latest = at;
    }
    return latest;
  }

  /** Gives the latest that is intact. An earlier one is true too, but may list freed chunks. */
  public void read(Consumer<Optional<Snapshot>> done) {
    readBefore(Long.MAX_VALUE, done);
  }

  private void readBefore(long end, Consumer<Optional<Snapshot>> done) {
    long index = latestBefore(end);
    if (index < 0) {
      done.accept(Optional.empty());
      return;
    }
    store.read(
        partition.manifests(),
        index,
        1,
        batches -> {
          if (Digests.intactPrefix(batches).isEmpty()) {
            readBefore(index, done);
          } else {
            done.accept(Optional.of(parse(batches.getFirst().getPayload())));
          }
        });
  }

  private static Snapshot parse(ByteString payload) {
    try {
      return Snapshot.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a manifest matches its checksum, but is no snapshot", e);
    }
  }
}
