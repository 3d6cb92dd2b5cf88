package dev.baton.core.history;

import static dev.baton.core.history.Reader.endOf;
import static dev.baton.core.history.Reader.failure;
import static dev.baton.core.history.Reader.reading;

import dev.baton.core.api.Broker;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Status;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.Slots;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** One look-up of a batch by its timestamp. */
record TimeSearch(
    Host host, Reader reader, Replica replica, ReadMemory memory, Consumer<Broker.Reading> done) {
  private static final int SCAN_BYTES = 256 << 10;

  /** A chunk's own highest timestamp counts only if none of its records has been passed over. */
  void findHighest(long from, long highest, long searchFrom) {
    DataContent data = replica.state().data();
    long offset = Math.max(from, data.startOffset());
    List<Chunk> chunks = data.chunksBetween(offset, Long.MAX_VALUE);
    long ofWholeChunks =
        chunks.stream()
            .filter(c -> c.getFirstOffset() >= offset)
            .mapToLong(Chunk::getMaxTimestamp)
            .reduce(highest, Math::max);
    if (chunks.isEmpty() || chunks.getFirst().getMaxTimestamp() <= ofWholeChunks) {
      findFirst(searchFrom, ofWholeChunks);
      return;
    }
    reader.fetch(
        replica,
        replica.id(),
        offset,
        SCAN_BYTES,
        memory,
        batches -> {
          if (batches.isEmpty()) {
            done.accept(failure(Status.NO_LEADER));
          } else {
            // Another node may give batches that no chunk here has yet, which no search finds.
            long seen =
                batches.stream()
                    .filter(batch -> batch.getBaseOffset() < data.endOffset())
                    .mapToLong(Batch::getMaxTimestamp)
                    .reduce(highest, Math::max);
            host.scheduler().soon(() -> findHighest(endOf(batches), seen, searchFrom));
          }
        });
  }

  /** The chunks narrow the search, then the store's index, and then the batches are scanned. */
  void findFirst(long from, long timestamp) {
    DataContent data = replica.state().data();
    long offset = Math.max(from, data.startOffset());
    Optional<Chunk> chunk =
        data.chunks().stream()
            .filter(c -> c.getEndOffset() > offset && c.getMaxTimestamp() >= timestamp)
            .findFirst();
    if (chunk.isEmpty()) {
      done.accept(reading(replica, Status.OK, List.of()));
      return;
    }
    host.store()
        .skipOlder(
            Slots.key(replica.id(), chunk.get()),
            Slots.address(chunk.get(), Math.max(offset, chunk.get().getFirstOffset())),
            timestamp,
            address -> {
              long start = address - Slots.address(chunk.get(), 0);
              if (start >= chunk.get().getEndOffset()) {
                findFirst(start, timestamp);
              } else {
                reader.fetch(
                    replica,
                    replica.id(),
                    start,
                    SCAN_BYTES,
                    memory,
                    batches -> scan(batches, timestamp));
              }
            });
  }

  private void scan(List<Batch> batches, long timestamp) {
    Optional<Batch> found =
        batches.stream().filter(b -> b.getMaxTimestamp() >= timestamp).findFirst();
    if (batches.isEmpty()) {
      done.accept(failure(Status.NO_LEADER));
    } else if (found.isPresent()) {
      done.accept(reading(replica, Status.OK, List.of(found.get())));
    } else {
      host.scheduler().soon(() -> findFirst(endOf(batches), timestamp));
    }
  }
}
