package dev.baton.core.history;

import dev.baton.core.codec.PackedBatches;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Meter;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Chunk;
import dev.baton.core.state.History;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * Fills the holes in this node's store, a few partitions at a time. It keeps no progress of its
 * own: the store knows what is missing, so after a crash the copy resumes where it stopped.
 *
 * <p>The reads are spread over the holders, as each has a disk and a network of its own. Reads that
 * no partition waits for go to those under way, so that a large one is not left to one connection.
 */
final class Copier {
  private static final int READ_BYTES = 1 << 20;
  private static final int READS_AT_ONCE = 12;
  private static final long RETRY_MS = 500;

  /** One pass over a replica's holes. {@code passedOver} marks those that no holder could fill. */
  private record Job(
      Replica replica,
      int skip,
      Map<PartitionId, Long> passedOver,
      Set<PartitionId> copiedTo,
      SideCopies sideCopies,
      Runnable done) {}

  private record Waiting(Job job, SideCopies.Copy copy) {}

  private final Host host;
  private final HistoryPeers peers;
  private final Verifier verifier;
  private final BackgroundPacer.Flow repairs;
  private final BackgroundPacer.Flow copies;
  private final CongestedCopies congested;
  private final Shortfalls shortfalls;
  private final Runnable onNoRoom;
  private final Meter copied = new Meter();

  /** History that has too few copies goes first, and no move's limit applies to it. */
  private final JobsBySource urgent = new JobsBySource();

  private final JobsBySource paced = new JobsBySource();
  private final Int2IntCounterMap readsBySource = new Int2IntCounterMap(0);
  private final Deque<Waiting> sideCopies = new ArrayDeque<>();
  private int reading;
  private boolean retryDue;
  private boolean wasLow;

  Copier(
      Host host,
      HistoryPeers peers,
      Verifier verifier,
      BackgroundPacer pacer,
      LongSupplier pacedBytesPerSecond,
      Runnable onNoRoom) {
    this.onNoRoom = onNoRoom;
    this.host = host;
    this.peers = peers;
    this.verifier = verifier;
    this.repairs = pacer.flow(BackgroundPacer.Work.REPAIR, this::next);
    this.copies = pacer.flow(BackgroundPacer.Work.COPY, pacedBytesPerSecond, this::next);
    this.congested = new CongestedCopies(host.directory(), host.scheduler());
    this.shortfalls = new Shortfalls(host);
  }

  Meter copied() {
    return copied;
  }

  /** Runs {@code done} when the holes are filled, or after a pause if no holder could help. */
  void copy(Replica replica, int skip, Runnable done) {
    enqueue(
        new Job(replica, skip, new HashMap<>(0), new HashSet<>(0), new SideCopies(), done), false);
    next();
  }

  /** A holder may have gone, and left some history short of copies. */
  void onReset() {
    paced.removeIf(job -> isUrgent(job.replica())).forEach(job -> enqueue(job, false));
    next();
  }

  /** Scheduled messages go ahead of records, since some may soon be due. */
  private void enqueue(Job job, boolean underWay) {
    Deque<Job> queue =
        (isUrgent(job.replica()) ? urgent : paced).of(peers.firstHolder(job.replica(), job.skip()));
    Verifier.Hole hole = nextHole(job);
    if (underWay || (hole != null && !hole.history().key().equals(job.replica().id()))) {
      queue.addFirst(job);
    } else {
      queue.addLast(job);
    }
  }

  private boolean isUrgent(Replica replica) {
    return replica.mayTakePart() && !host.routes().formerHoldersAreUp(replica.route());
  }

  private void next() {
    while (reading < Math.min(READS_AT_ONCE, peers.roomForTransfers()) && hasRoom()) {
      if (urgent.isEmpty() && paced.isEmpty()) {
        if (!readAside()) {
          return;
        }
        continue;
      }
      JobsBySource jobs = urgent.isEmpty() ? paced : urgent;
      BackgroundPacer.Flow flow = urgent.isEmpty() ? copies : repairs;
      Job job = flow.allows() ? jobs.poll(it -> !urgent.isEmpty() || mayReadFrom(it)) : null;
      if (job == null) {
        return;
      }
      Verifier.Hole hole = nextHole(job);
      if (hole == null) {
        job.sideCopies().endAll();
        job.passedOver().forEach((key, end) -> shortfalls.onFailedTry(job.replica(), key, end));
        if (!job.passedOver().isEmpty() && !job.copiedTo().isEmpty()) {
          // The flush that follows the last hole may never come.
          host.store().flush(List.copyOf(job.copiedTo()), () -> {});
        }
        host.scheduler().after(job.passedOver().isEmpty() ? 0 : RETRY_MS, job.done());
      } else {
        read(job, hole, flow);
      }
    }
  }

  /** Even urgent history waits, as a full disk would stop all of the node's partitions. */
  private boolean hasRoom() {
    boolean low = host.directory().nodeState().getDiskLow();
    if (low && !wasLow) {
      host.scheduler().soon(onNoRoom);
    }
    wasLow = low;
    if (low) {
      retryLater();
    }
    return !low;
  }

  private boolean mayReadFrom(int source) {
    boolean may = congested.mayReadFrom(source);
    if (!may) {
      retryLater();
    }
    return may;
  }

  private void retryLater() {
    if (!retryDue) {
      retryDue = true;
      host.scheduler()
          .after(
              RETRY_MS,
              () -> {
                retryDue = false;
                next();
              });
    }
  }

  private void read(Job job, Verifier.Hole hole, BackgroundPacer.Flow flow) {
    job.sideCopies()
        .beforeRead(hole, host.store())
        .ifPresent(copy -> sideCopies.add(new Waiting(job, copy)));
    // Finishing one partition before starting another releases the source sooner.
    fetch(job, hole, flow, batches -> store(job, hole, batches), () -> enqueue(job, true));
  }

  /** Returns whether it is worth calling again. */
  private boolean readAside() {
    sideCopies.removeIf(it -> it.copy().hasEnded());
    Waiting first = sideCopies.peek();
    if (first == null) {
      return false;
    }
    Job job = first.job();
    boolean isUrgent = isUrgent(job.replica());
    BackgroundPacer.Flow flow = isUrgent ? repairs : copies;
    if (!flow.allows()
        || !(isUrgent || mayReadFrom(peers.firstHolder(job.replica(), job.skip())))) {
      return false;
    }
    sideCopies.remove();
    Verifier.Hole hole = first.copy().nextHole(host.store());
    // A snapshot may have replaced the state that the hole was found in.
    if (hole != null
        && historyOf(job, hole).equals(hole.history())
        && HistoryRepair.keepsHistory(host, job.replica())) {
      fetch(
          job,
          hole,
          flow,
          batches -> {
            if (!first.copy().hasEnded()) {
              add(job, hole, batches);
            }
          },
          () -> sideCopies.add(first));
    }
    return true;
  }

  /** A read is paid for in advance, or one allowance would let all the reads go at once. */
  private void fetch(
      Job job,
      Verifier.Hole hole,
      BackgroundPacer.Flow flow,
      Consumer<PackedBatches> store,
      Runnable requeue) {
    int deposit = flow.stepBytes(READ_BYTES);
    flow.spend(deposit);
    int source = peers.firstHolder(job.replica(), job.skip());
    congested.spend(source, deposit);
    reading++;
    readsBySource.incrementAndGet(source);
    peers.fetchPacked(
        job.replica(),
        hole.history().key(),
        hole.offset(),
        deposit,
        job.skip(),
        host.store().takesBlocks(),
        batches -> {
          readsBySource.decrementAndGet(source);
          flow.spend(batches.payloadBytes() - deposit);
          congested.spend(source, batches.payloadBytes() - deposit);
          store.accept(batches);
          host.store()
              .whenRoom(
                  () -> {
                    reading--;
                    requeue.run();
                    next();
                  });
        });
  }

  private Verifier.@Nullable Hole nextHole(Job job) {
    return HistoryRepair.keepsHistory(host, job.replica())
        ? verifier.firstHole(job.replica(), job.passedOver())
        : null;
  }

  /** A snapshot may have replaced the state since the hole was found. */
  private static History historyOf(Job job, Verifier.Hole hole) {
    return job.replica().state().content().histories().stream()
        .filter(current -> current.key().equals(hole.history().key()))
        .findFirst()
        .orElse(hole.history());
  }

  private void store(Job job, Verifier.Hole hole, PackedBatches batches) {
    History history = historyOf(job, hole);
    if (batches.isEmpty()) {
      long chunkEnd =
          history.chunks().stream()
              .mapToLong(Chunk::getEndOffset)
              .filter(end -> end > hole.offset())
              .findFirst()
              .orElse(history.endOffset());
      job.passedOver().put(history.key(), chunkEnd);
    } else {
      shortfalls.onCopied(history.key());
    }
    add(job, hole, batches);
  }

  private void add(Job job, Verifier.Hole hole, PackedBatches batches) {
    if (batches.isEmpty()) {
      return;
    }
    History history = historyOf(job, hole);
    job.copiedTo().add(history.key());
    host.observer().on(Observer.Event.HISTORY_COPIED, job.replica().id());
    if (!job.replica().isDropped()) {
      // What lies beyond the state comes with its entries, unless its cluster is abandoned first.
      long from = Math.max(history.retainedFrom(), history.skipGaps(hole.offset()));
      host.store().addCopied(history.key(), batches, from, hole.endOffset());
    }
    host.observer().copied(batches.payloadBytes());
    copied.add(batches.payloadBytes(), host.scheduler().nowMs());
  }

  /** Waiting jobs, by the holder that each would ask first. */
  private final class JobsBySource {
    private final SortedMap<Integer, Deque<Job>> queues = new TreeMap<>();

    boolean isEmpty() {
      return queues.isEmpty();
    }

    /** The queue to add a job to. */
    Deque<Job> of(int source) {
      return queues.computeIfAbsent(source, _ -> new ArrayDeque<>());
    }

    /** The first job of the holder with the fewest reads under way. */
    @Nullable Job poll(IntPredicate mayAsk) {
      List<Integer> sources = queues.keySet().stream().filter(mayAsk::test).toList();
      if (sources.isEmpty()) {
        return null;
      }
      int source = Collections.min(sources, Comparator.comparingInt(readsBySource::get));
      Deque<Job> queue = of(source);
      if (queue.size() == 1) {
        queues.remove(source);
      }
      return queue.remove();
    }

    List<Job> removeIf(Predicate<Job> test) {
      var removed = new ArrayList<Job>();
      queues.values().forEach(queue -> queue.removeIf(job -> test.test(job) && removed.add(job)));
      queues.values().removeIf(Deque::isEmpty);
      return removed;
    }
  }
}
