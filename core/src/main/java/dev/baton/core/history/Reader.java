package dev.baton.core.history;

import dev.baton.core.api.Broker;
import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Status;
import dev.baton.core.state.DataContent;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Reads records for consumers. Committed records are facts, so any replica may serve them, and one
 * that lacks some gets them from a node that has them. That is how the source is drained.
 */
public final class Reader {
  private static final int SCAN_BYTES = 256 << 10;

  private final Host host;
  private final Replicas replicas;
  private final Calls calls;
  private final HistoryPeers peers;

  public Reader(Host host, Replicas replicas, Calls calls, HistoryPeers peers) {
    this.host = host;
    this.replicas = replicas;
    this.calls = calls;
    this.peers = peers;
  }

  public void read(
      PartitionId partition, long offset, int maxBytes, Consumer<Broker.Reading> done) {
    Replica replica = replicas.get(partition);
    if (replica == null) {
      done.accept(failure(Status.NO_LEADER));
      return;
    }
    DataContent data = replica.state().data();
    if (offset < data.startOffset()) {
      done.accept(reading(replica, Status.OFFSET_OUT_OF_RANGE, List.of()));
    } else if (offset < data.endOffset()) {
      fetch(
          replica,
          partition,
          offset,
          maxBytes,
          batches -> done.accept(reading(replica, Status.OK, batches)));
    } else if (offset == data.endOffset()) {
      done.accept(reading(replica, Status.OK, List.of()));
    } else {
      // This replica may only be behind, and a false "out of range" makes a consumer skip or
      // rewind.
      calls.call(
          partition,
          Requests.BARRIER,
          bounds -> {
            boolean beyond = Replies.isOk(bounds) && offset > bounds.getOffset();
            done.accept(
                reading(replica, beyond ? Status.OFFSET_OUT_OF_RANGE : Status.OK, List.of()));
          });
    }
  }

  public void readByTime(
      PartitionId partition, long offset, long timestamp, Consumer<Broker.Reading> done) {
    calls.call(
        partition,
        Requests.BARRIER,
        bounds -> {
          Replica replica = replicas.get(partition);
          if (replica == null
              || !Replies.isOk(bounds)
              || replica.state().index() < bounds.getIndex()) {
            done.accept(failure(Status.NO_LEADER));
            return;
          }
          if (timestamp == Long.MAX_VALUE) {
            long start = replica.state().data().startOffset();
            findHighest(
                replica,
                offset,
                Long.MIN_VALUE,
                offset,
                found -> {
                  // The highest timestamp may have expired during the search.
                  if (found.status() == Status.OK && found.startOffset() != start) {
                    readByTime(partition, offset, timestamp, done);
                  } else {
                    done.accept(found);
                  }
                });
          } else {
            search(replica, offset, timestamp, done);
          }
        });
  }

  /** A chunk's own highest timestamp counts only if none of its records has been passed over. */
  private void findHighest(
      Replica replica, long from, long highest, long searchFrom, Consumer<Broker.Reading> done) {
    DataContent data = replica.state().data();
    long offset = Math.max(from, data.startOffset());
    List<Chunk> chunks =
        data.records().chunks().stream().filter(c -> c.getEndOffset() > offset).toList();
    long ofWholeChunks =
        chunks.stream()
            .filter(c -> c.getFirstOffset() >= offset)
            .mapToLong(Chunk::getMaxTimestamp)
            .reduce(highest, Math::max);
    if (chunks.isEmpty() || chunks.getFirst().getMaxTimestamp() <= ofWholeChunks) {
      search(replica, searchFrom, ofWholeChunks, done);
      return;
    }
    fetch(
        replica,
        replica.id(),
        offset,
        SCAN_BYTES,
        batches -> {
          if (batches.isEmpty()) {
            done.accept(failure(Status.NO_LEADER));
          } else {
            // Another node may give batches that no chunk here has yet, which a search would not
            // find.
            long seen =
                batches.stream()
                    .filter(batch -> batch.getBaseOffset() < data.endOffset())
                    .mapToLong(Batch::getMaxTimestamp)
                    .reduce(highest, Math::max);
            host.scheduler()
                .soon(() -> findHighest(replica, endOf(batches), seen, searchFrom, done));
          }
        });
  }

  /** The chunks narrow the search, then the store's index, and then the batches are scanned. */
  private void search(Replica replica, long from, long timestamp, Consumer<Broker.Reading> done) {
    DataContent data = replica.state().data();
    long offset = Math.max(from, data.startOffset());
    Optional<Chunk> chunk =
        data.records().chunks().stream()
            .filter(c -> c.getEndOffset() > offset && c.getMaxTimestamp() >= timestamp)
            .findFirst();
    if (chunk.isEmpty()) {
      done.accept(reading(replica, Status.OK, List.of()));
      return;
    }
    host.store()
        .skipOlder(
            replica.id(),
            Math.max(offset, chunk.get().getFirstOffset()),
            timestamp,
            start -> {
              if (start >= chunk.get().getEndOffset()) {
                search(replica, start, timestamp, done);
              } else {
                fetch(
                    replica,
                    replica.id(),
                    start,
                    SCAN_BYTES,
                    batches -> scan(replica, batches, timestamp, done));
              }
            });
  }

  private void scan(
      Replica replica, List<Batch> batches, long timestamp, Consumer<Broker.Reading> done) {
    Optional<Batch> found =
        batches.stream().filter(b -> b.getMaxTimestamp() >= timestamp).findFirst();
    if (batches.isEmpty()) {
      done.accept(failure(Status.NO_LEADER));
    } else if (found.isPresent()) {
      done.accept(reading(replica, Status.OK, List.of(found.get())));
    } else {
      host.scheduler().soon(() -> search(replica, endOf(batches), timestamp, done));
    }
  }

  /** Reads one of the replica's histories here, or else from a node that has it. */
  public void fetch(
      Replica replica, PartitionId key, long offset, int maxBytes, Consumer<List<Batch>> done) {
    host.store()
        .read(
            key,
            offset,
            maxBytes,
            stored -> {
              // Consumers check what they read, but a delivery would hand a wrong payload to every
              // replica.
              List<Batch> batches =
                  key.equals(replica.id()) ? stored : Digests.intactPrefix(stored);
              if (batches.isEmpty()) {
                host.observer().on(Observer.Event.HISTORY_PROXIED, replica.id());
                peers.fetch(replica, key, offset, maxBytes, 0, done);
              } else {
                done.accept(batches);
              }
            });
  }

  /** A store may hold records that its replica's state has yet to reach. */
  private static Broker.Reading reading(Replica replica, Status status, List<Batch> batches) {
    DataContent data = replica.state().data();
    long end = batches.isEmpty() ? data.endOffset() : Math.max(data.endOffset(), endOf(batches));
    return new Broker.Reading(status, batches, data.startOffset(), end);
  }

  private static long endOf(List<Batch> batches) {
    return batches.getLast().getBaseOffset() + batches.getLast().getCount();
  }

  private static Broker.Reading failure(Status status) {
    return new Broker.Reading(status, List.of(), -1, -1);
  }
}
