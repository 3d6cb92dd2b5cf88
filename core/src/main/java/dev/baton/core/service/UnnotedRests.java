package dev.baton.core.service;

import dev.baton.core.history.Reader;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Replies;
import dev.baton.core.model.SplitBatches;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Gap;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.state.DataContent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rests that a recovery has kept but had no room to note (see {@link SplitBatches}). A
 * leader reads their names from the store, latest first, when a batch may be a retry of one. That
 * producer's batches wait meanwhile, so that they keep their order.
 */
final class UnnotedRests implements SplitBatches.NextSequences {
  /** These bound the wait and the memory. A producer retries only its latest batches. */
  private static final long MAX_BYTES = 256 << 20;

  private static final int MAX_RESTS = 100_000;
  private static final int MAX_WAITING = 1_000;
  private static final int READ_BYTES = 1 << 20;

  private record Waiter(Records batch, Consumer<Reply> done) {}

  private record Range(long from, long to) {}

  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private final Reader reader;
  private final List<Waiter> waiters = new ArrayList<>(0);
  private @Nullable LongHashSet waitingProducers;

  /** How many records each rest has, by its stand-in. Null until all have been read. */
  private @Nullable Long2LongHashMap counts;

  UnnotedRests(Host host, Replica replica, Leadership term, Reader reader) {
    this.term = term;
    this.host = host;
    this.replica = replica;
    this.reader = reader;
  }

  /** As the producer table has it, or as it would if it had noted every rest. */
  @Override
  public int of(long standIn, int epoch) {
    int noted = replica.state().data().producers().nextSequence(standIn, epoch);
    return noted > 0 || counts == null ? noted : (int) counts.get(standIn);
  }

  /** Whether every record's time had passed at the first try, so that nothing is left to store. */
  boolean isAllOf(Records batch) {
    return counts != null
        && batch.hasProducerId()
        && batch.getScheduledCount() > 0
        && counts.get(SplitBatches.standIn(SplitBatches.name(batch))) == batch.getCount();
  }

  boolean holds(Records batch) {
    return batch.hasProducerId()
        && (mayRepeatOne(batch)
            || (waitingProducers != null && waitingProducers.contains(batch.getProducerId())));
  }

  /** The batch is given to {@code again} after the search, or refused with no effect. */
  void await(Records batch, Consumer<Reply> done, BiConsumer<Records, Consumer<Reply>> again) {
    if (waiters.size() == MAX_WAITING) {
      done.accept(Replies.of(Status.OVERLOADED, "recovered records are being searched"));
      return;
    }
    waiters.add(new Waiter(batch, done));
    if (waitingProducers == null) {
      waitingProducers = new LongHashSet();
      host.scheduler().soon(() -> new Search(again).next());
    }
    waitingProducers.add(batch.getProducerId());
  }

  private boolean mayRepeatOne(Records batch) {
    if (counts != null || batch.getScheduledCount() == 0) {
      return false;
    }
    DataContent data = replica.state().data();
    long producer = batch.getProducerId();
    return data.records().gaps().stream().anyMatch(it -> it.getUnnotedTo() > data.startOffset())
        && !(data.hasWrittenSinceLoss(producer)
            && data.producers().nextSequence(producer, batch.getProducerEpoch())
                == batch.getFirstSequence());
  }

  private final class Search {
    private final BiConsumer<Records, Consumer<Reply>> again;
    private final Deque<Range> unread = new ArrayDeque<>();
    private final Long2LongHashMap found = new Long2LongHashMap(0);
    private long bytes;

    Search(BiConsumer<Records, Consumer<Reply>> again) {
      this.again = again;
      DataContent data = replica.state().data();
      for (Gap gap : data.records().gaps()) {
        for (Chunk chunk : data.records().chunks()) {
          long from = Math.max(chunk.getFirstOffset(), gap.getUnnotedFrom());
          long to = Math.min(chunk.getEndOffset(), gap.getUnnotedTo());
          if (from < to) {
            unread.push(new Range(from, to));
          }
        }
      }
    }

    void next() {
      Range range = unread.poll();
      if (range == null || !term.takesWrites() || bytes >= MAX_BYTES || found.size() >= MAX_RESTS) {
        counts = term.takesWrites() ? found : null;
        finish(waiter -> again.accept(waiter.batch(), waiter.done()));
      } else {
        read(range);
      }
    }

    /** A chunk is read to its end whatever the limits, as its latest batches come last. */
    private void read(Range range) {
      long from = Math.max(range.from(), replica.state().data().startOffset());
      if (from >= range.to()) {
        host.scheduler().soon(this::next);
      } else {
        ReadMemory memory = ReadMemory.unlimited();
        reader.fetch(replica, replica.id(), from, READ_BYTES, memory, it -> note(range, it));
      }
    }

    private void note(Range range, List<Batch> batches) {
      if (batches.isEmpty()) {
        finish(waiter -> waiter.done().accept(Replies.of(Status.NO_LEADER)));
        return;
      }
      for (Batch batch : batches) {
        bytes += batch.getPayload().size();
        if (batch.getBaseOffset() < range.to()) {
          SplitBatches.standInOf(batch).ifPresent(standIn -> found.put(standIn, batch.getCount()));
        }
      }
      long end = batches.getLast().getBaseOffset() + batches.getLast().getCount();
      host.scheduler().soon(() -> read(new Range(end, range.to())));
    }

    private void finish(Consumer<Waiter> action) {
      List<Waiter> all = List.copyOf(waiters);
      waiters.clear();
      waitingProducers = null;
      all.forEach(
          term.takesWrites() ? action : it -> it.done().accept(Replies.of(Status.NO_LEADER)));
    }
  }
}
