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
import dev.baton.core.state.ProducerTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rests that a recovery has kept but had no room to note (see {@link SplitBatches}). A
 * leader reads their names from the store, latest first, when a batch may be a retry of one. That
 * producer's batches wait meanwhile, so that they keep their order.
 *
 * <p>It keeps the latest names for its term. If there are more than it can keep, it searches again
 * for each producer that sends an unknown one. No batch passes for new because a search gave up.
 */
final class UnnotedRests implements SplitBatches.NextSequences {
  /** It bounds the names, and the producers, that are kept. */
  private static final int MAX_KEPT = 100_000;

  /** In place of a count, for a name that was searched for in vain. */
  private static final int ABSENT = -1;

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

  /** How many records each rest has, by its stand-in. Null until a search has ended. */
  private @Nullable Long2LongHashMap counts;

  private boolean knowsAll;

  /** By producer, the sequence of a batch that no rest belongs to. Its later ones are new too. */
  private @Nullable Long2LongHashMap newFrom;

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
    return noted > 0 || counts == null ? noted : (int) Math.max(0, counts.get(standIn));
  }

  /** Whether every record's time had passed at the first try, so that nothing is left to store. */
  boolean isAllOf(Records batch) {
    return counts != null
        && batch.hasProducerId()
        && batch.getScheduledCount() > 0
        && counts.get(standInOf(batch)) == batch.getCount();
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
    if (knowsAll || batch.getScheduledCount() == 0 || isSettled(batch)) {
      return false;
    }
    DataContent data = replica.state().data();
    long producer = batch.getProducerId();
    return data.records().gaps().stream().anyMatch(it -> it.getUnnotedTo() > data.startOffset())
        && !(counts == null
            && data.hasWrittenSinceLoss(producer)
            && data.producers().nextSequence(producer, batch.getProducerEpoch())
                == batch.getFirstSequence());
  }

  private boolean isSettled(Records batch) {
    return counts != null
        && (!hasRest(batch) || counts.containsKey(standInOf(batch)) || followsNewOne(batch));
  }

  private boolean followsNewOne(Records batch) {
    long from = newFrom == null ? -1 : newFrom.get(batch.getProducerId());
    return from >= 0
        && from >> Integer.SIZE == batch.getProducerEpoch()
        && !ProducerTable.precedes(batch.getFirstSequence(), (int) from);
  }

  /** One whose records are all scheduled may have left no rest, which proves nothing. */
  private void noteAsNew(Records batch) {
    if (newFrom == null || newFrom.size() == MAX_KEPT) {
      newFrom = new Long2LongHashMap(-1);
    }
    if (!batch.getPayload().isEmpty() && !followsNewOne(batch)) {
      long epoch = batch.getProducerEpoch();
      newFrom.put(batch.getProducerId(), epoch << Integer.SIZE | batch.getFirstSequence());
    }
  }

  private static boolean hasRest(Records batch) {
    return !batch.getPayload().isEmpty() || batch.hasPast();
  }

  private static long standInOf(Records batch) {
    return SplitBatches.standIn(SplitBatches.name(batch));
  }

  private final class Search {
    private final BiConsumer<Records, Consumer<Reply>> again;
    private final Deque<Range> unread = new ArrayDeque<>();
    private final Long2LongHashMap found = new Long2LongHashMap(0);

    /** Those that had come when it began, by stand-in, until their rests are found. */
    private final Map<Long, Records> sought = new LinkedHashMap<>();

    private boolean hasSkipped;

    Search(BiConsumer<Records, Consumer<Reply>> again) {
      this.again = again;
      waiters.stream()
          .map(Waiter::batch)
          .filter(it -> it.getScheduledCount() > 0 && hasRest(it))
          .forEach(it -> sought.put(standInOf(it), it));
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
      boolean hasEnough = found.size() >= MAX_KEPT && sought.isEmpty();
      if (term.takesWrites() && !unread.isEmpty() && !hasEnough) {
        read(unread.remove());
        return;
      }
      if (term.takesWrites()) {
        counts = found;
        knowsAll = unread.isEmpty() && !hasSkipped;
        sought.keySet().forEach(standIn -> found.put((long) standIn, ABSENT));
        sought.values().forEach(UnnotedRests.this::noteAsNew);
      }
      finish(waiter -> again.accept(waiter.batch(), waiter.done()));
    }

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
        if (batch.getBaseOffset() < range.to()) {
          SplitBatches.standInOf(batch).ifPresent(standIn -> keep(standIn, batch.getCount()));
        }
      }
      long end = batches.getLast().getBaseOffset() + batches.getLast().getCount();
      host.scheduler().soon(() -> read(new Range(end, range.to())));
    }

    private void keep(long standIn, int count) {
      if (sought.remove(standIn) != null || found.size() < MAX_KEPT) {
        found.put(standIn, count);
      } else {
        hasSkipped = true;
      }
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
