package dev.baton.core.compaction;

import dev.baton.core.leg.Replica;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.port.Cleaner;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Compact;
import dev.baton.core.state.Chunks;
import dev.baton.core.state.Slots;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One node's choice of the records that a pass keeps: its key map, and the reads that feed it. The
 * leader and the checker each make their own. After a failure or {@link #close}, no callback runs.
 */
final class Selection {
  /** Takes some of a chunk's batches. It runs {@code next} to be given more. */
  interface Step {
    void take(List<Batch> batches, Runnable next);
  }

  private final Resources resources;
  private final Replica replica;
  private final Consumer<String> failed;
  private final Cleaner.KeyMap keys;
  private boolean hasKeys;
  private boolean closed;

  Selection(Resources resources, Replica replica, Consumer<String> failed) {
    this.resources = resources;
    this.replica = replica;
    this.failed = failed;
    this.keys = resources.cleaner.open(why -> fail(node() + " cannot clean its records: " + why));
  }

  /**
   * Notes the keys of the chunks up to an offset that have not been cleaned before.
   *
   * @param full given the chunk at which the map became full: in two parts if the first has fitted
   */
  void noteKeys(long endOffset, Runnable done, Consumer<List<Chunk>> full) {
    List<Chunk> dirty = replica.state().data().records().chunks();
    noteKeys(dirty.stream().filter(it -> it.getEndOffset() <= endOffset).iterator(), done, full);
  }

  /** Whether it is known without a look that a chunk loses nothing. */
  boolean keepsAllOf(Chunk chunk, Compact.Clean pass) {
    return !hasKeys
        && Slots.isCleaned(chunk)
        && !Window.hasTombstoneBefore(chunk, pass.getTombstonesBefore());
  }

  /** Counts what a chunk keeps and loses, but only until the count so far is {@code enough}. */
  void tally(
      Chunk chunk,
      Compact.Clean pass,
      Predicate<Cleaner.Tally> enough,
      Consumer<Cleaner.Tally> done) {
    var sum = new Cleaner.Tally[] {Cleaner.Tally.NONE};
    Runnable finish = () -> done.accept(sum[0]);
    scan(
        chunk,
        (batches, next) ->
            withCommitted(
                chunk,
                batches,
                pass.getEndOffset(),
                committed ->
                    keys.tally(
                        committed.batches(),
                        pass.getTombstonesBefore(),
                        unlessClosed(
                            part -> {
                              sum[0] = sum[0].plus(committed.complete(part));
                              (enough.test(sum[0]) ? finish : next).run();
                            }))),
        finish);
  }

  void rewrite(
      Chunk chunk, List<Batch> batches, Compact.Clean pass, Consumer<Cleaner.Rewritten> done) {
    withCommitted(
        chunk,
        batches,
        pass.getEndOffset(),
        committed ->
            keys.rewrite(
                committed.batches(),
                pass.getTombstonesBefore(),
                unlessClosed(left -> done.accept(committed.complete(left)))));
  }

  /** Passes all of a chunk to the step. It fails unless that has matched the chunk's digest. */
  void scan(Chunk chunk, Step step, Runnable done) {
    scan(chunk, chunk.getFirstOffset(), 0, step, done);
  }

  void fail(String cause) {
    if (!closed) {
      close();
      failed.accept(cause);
    }
  }

  void close() {
    if (!closed) {
      closed = true;
      keys.close();
    }
  }

  private void noteKeys(Iterator<Chunk> chunks, Runnable done, Consumer<List<Chunk>> full) {
    if (!chunks.hasNext()) {
      done.run();
      return;
    }
    hasKeys = true;
    Chunk chunk = chunks.next();
    Chunk.Builder noted = Chunk.newBuilder();
    Chunk.Builder rest = Chunk.newBuilder();
    scan(
        chunk,
        (batches, next) -> {
          Consumer<Integer> divide =
              fitted -> {
                for (int i = 0; i < batches.size(); i++) {
                  Chunks.add(i < fitted ? noted : rest, batches.get(i), chunk);
                }
                next.run();
              };
          if (!Chunks.isEmpty(rest)) {
            divide.accept(0);
          } else {
            noteCommitted(chunk, batches, unlessClosed(divide));
          }
        },
        () -> {
          if (Chunks.isEmpty(rest)) {
            noteKeys(chunks, done, full);
          } else {
            full.accept(
                Chunks.isEmpty(noted) ? List.of(chunk) : List.of(noted.build(), rest.build()));
          }
        });
  }

  /** Gives the number of batches before the first whose keys do not fit. */
  private void noteCommitted(Chunk chunk, List<Batch> all, Consumer<Integer> done) {
    withCommitted(
        chunk,
        all,
        /* windowEnd= */ 0,
        committed -> {
          List<Batch> shown = committed.batches();
          keys.note(
              shown,
              fitted ->
                  done.accept(
                      fitted == shown.size() ? all.size() : all.indexOf(shown.get(fitted))));
        });
  }

  private void withCommitted(
      Chunk chunk, List<Batch> batches, long windowEnd, Consumer<CommittedBatches> done) {
    Consumer<List<AbortedTransaction>> filter =
        aborted -> done.accept(CommittedBatches.of(batches, aborted, windowEnd));
    if (Slots.isCleaned(chunk)) {
      filter.accept(List.of());
      return;
    }
    long from = batches.getFirst().getBaseOffset();
    Runnable unknown = () -> fail(node() + " cannot read all that follows offset " + from);
    resources
        .reader
        .aborts()
        .find(
            replica,
            from,
            Chunks.end(batches.getLast()),
            unlessClosed(found -> found.ifPresentOrElse(filter, unknown)));
  }

  private void scan(Chunk chunk, long offset, long digest, Step step, Runnable done) {
    if (closed) {
      return;
    }
    if (offset < chunk.getEndOffset()) {
      read(
          chunk,
          offset,
          batches -> {
            long sum = digest + batches.stream().mapToLong(it -> Chunks.digest(chunk, it)).sum();
            step.take(batches, () -> scan(chunk, Chunks.end(batches.getLast()), sum, step, done));
          });
    } else if (digest == chunk.getDigest()) {
      done.run();
    } else {
      resources.reader.repair(replica, chunk);
      fail(node() + " has a wrong digest for the records from offset " + chunk.getFirstOffset());
    }
  }

  private void read(Chunk chunk, long offset, Consumer<List<Batch>> done) {
    Consumer<List<Batch>> got =
        unlessClosed(
            batches -> {
              if (batches.isEmpty()) {
                fail(node() + " cannot read the records at offset " + offset);
              } else {
                done.accept(batches);
              }
            });
    resources.reads.add(
        Math.min(chunk.getBytes(), Resources.READ_BYTES),
        spent ->
            resources.reader.fetch(
                replica,
                chunk,
                offset,
                Resources.READ_BYTES,
                ReadMemory.unlimited(),
                batches -> {
                  resources.host.scheduler().soon(() -> got.accept(batches));
                  spent.accept(batches.stream().mapToLong(it -> it.getPayload().size()).sum());
                }));
  }

  private <T> Consumer<T> unlessClosed(Consumer<T> callback) {
    return result -> {
      if (!closed) {
        callback.accept(result);
      }
    };
  }

  private String node() {
    return "node " + resources.host.node();
  }
}
