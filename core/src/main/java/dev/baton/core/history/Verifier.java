package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Chunk;
import dev.baton.core.state.History;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks stored chunks against the digests in the state, and removes those that differ. */
final class Verifier {
  private final Host host;

  Verifier(Host host) {
    this.host = host;
  }

  /** The first retained offset that the store lacks, or the end offset. */
  long firstMissing(History history) {
    return Math.min(
        host.store().firstMissing(history.key(), history.retainedFrom()), history.endOffset());
  }

  /** The first of the replica's histories that the store does not hold whole. */
  @Nullable History withHole(Replica replica) {
    for (History history : replica.state().content().histories()) {
      if (firstMissing(history) < history.endOffset()) {
        return history;
      }
    }
    return null;
  }

  /** Nothing may be copied into the chunk meanwhile. Where it fails, it is left with a hole. */
  void verify(Replica replica, PartitionId key, Chunk chunk, Consumer<Boolean> passed) {
    host.store()
        .digest(
            key,
            chunk.getFirstOffset(),
            chunk.getEndOffset(),
            digest -> {
              boolean good = digest == chunk.getDigest() || isExpired(replica, key, chunk);
              // Damage that the store found costs only its block. The rest may be the last good
              // copy.
              if (!good
                  && host.store().firstMissing(key, chunk.getFirstOffset())
                      >= chunk.getEndOffset()) {
                host.observer().on(Observer.Event.DIGEST_MISMATCH, replica.id());
                host.observer()
                    .log(
                        key
                            + ": the digest differs from offset "
                            + chunk.getFirstOffset()
                            + ", so those records are copied again");
                host.store().remove(key, chunk.getFirstOffset(), chunk.getEndOffset());
              }
              passed.accept(good);
            });
  }

  private static boolean isExpired(Replica replica, PartitionId key, Chunk chunk) {
    return replica.state().content().histories().stream()
        .anyMatch(
            history -> history.key().equals(key) && chunk.getEndOffset() <= history.retainedFrom());
  }
}
