package dev.baton.core.history;

import static java.util.Objects.requireNonNull;

import dev.baton.core.codec.PackedBatches;
import dev.baton.core.flow.Allowance;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Meter;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.ClusterLink;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.TransferRequest;
import dev.baton.core.state.History;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fills the holes in this node's store, a few partitions at a time. It keeps no progress of its
 * own: the store knows what is missing, so after a crash the copy resumes where it stopped.
 *
 * <p>The reads are spread over the holders, as each has a disk and a network of its own. Reads that
 * no partition waits for go to those under way, so that a large one is not left to one connection.
 *
 * <p>A read needs room at this node, on the way ({@link CopyLinks}) and at the holder, which
 * answers when it has some. Only history that is down to its last copy waits for none of them, but
 * even that keeps within an operator's limit on the link between clusters.
 */
final class Copier {
  private static final int READ_BYTES = 1 << 20;
  private static final long RETRY_MS = 500;

  /**
   * An answer from far is paced, and lasts this long, so the round trip between two costs little.
   */
  private static final long FAR_READ_MS = 700;

  /** A holder that has not answered for this long has reads enough. */
  private static final long LATE_MS = 1_000;

  /** One pass over a replica's holes. {@code passedOver} marks those that no holder could fill. */
  private record Job(
      Replica replica,
      HolderOrder holders,
      RecentHoles recent,
      boolean onlyRecent,
      Map<PartitionId, Long> passedOver,
      Set<PartitionId> copiedTo,
      SideCopies sideCopies,
      ObjLongConsumer<PartitionId> onAdded,
      Runnable done) {}

  private record Waiting(Job job, SideCopies.Copy copy) {}

  private final Host host;
  private final HistoryPeers peers;
  private final Verifier verifier;
  private final CopyLimits limits;
  private final BackgroundPacer.Flow copies;
  private final CopyLinks links;
  private final Shortfalls shortfalls;
  private final KeptReads keptReads;
  private final Runnable onNoRoom;
  private final Runnable wake = this::next;
  private final Meter copied = new Meter();
  private final Meter copiedFirst = new Meter();
  private final Map<CopyNeed, JobsBySource> waiting = new EnumMap<>(CopyNeed.class);
  private final List<Job> paused = new ArrayList<>();

  /** When each of the reads under way began, by the holder that it asks first. */
  private final Map<Integer, Deque<Long>> readsBySource = new HashMap<>();

  private final Deque<Waiting> sideCopies = new ArrayDeque<>();

  /** An answer has a whole batch at least, so it may be far larger than what was asked for. */
  private long largeAnswerBytes;

  private int reading;
  private boolean retryDue;
  private boolean wasLow;

  Copier(
      Host host,
      HistoryPeers peers,
      Verifier verifier,
      BackgroundPacer pacer,
      CopyLimits limits,
      Runnable onNoRoom) {
    this.onNoRoom = onNoRoom;
    this.host = host;
    this.peers = peers;
    this.verifier = verifier;
    this.limits = limits;
    this.copies = pacer.flow(BackgroundPacer.Work.COPY, limits::bytesPerSecond, this::next);
    this.links = new CopyLinks(host, this::next);
    this.shortfalls = new Shortfalls(host);
    this.keptReads = new KeptReads(host);
    peers.onFetchedFromFar(keptReads::onRead);
    largeAnswerBytes = host.scheduler().scale().ofTraffic(READ_BYTES);
    for (CopyNeed need : CopyNeed.values()) {
      waiting.put(need, new JobsBySource());
    }
  }

  void onInterval() {
    links.onInterval(largeAnswerBytes);
    long answers = Math.max(1, answersFromFar());
    for (int source : readsBySource.keySet()) {
      if (host.peers().clusterLinks().isFar(source)) {
        // Both rates hold back an answer that is under way, as they do a read that waits. Otherwise
        // other nodes would take this one's share of the limit while a large batch crosses.
        links.from(source).allows();
        links.limitFrom(source).noteHeldBack();
        peers.pace(source, Math.ceilDiv(links.bytesPerSecondFrom(source), answers));
      }
    }
  }

  Meter copied() {
    return copied;
  }

  Meter copiedFirst() {
    return copiedFirst;
  }

  /**
   * Runs {@code done} when the holes are filled, or after a pause if no holder could help.
   *
   * @param onAdded told the history and the first offset of each addition to the store
   */
  void copy(
      Replica replica,
      int skip,
      RecentHoles recent,
      boolean onlyRecent,
      ObjLongConsumer<PartitionId> onAdded,
      Runnable done) {
    var job =
        new Job(
            replica,
            new HolderOrder(host, replica, skip),
            recent,
            onlyRecent,
            new HashMap<>(0),
            new HashSet<>(0),
            new SideCopies(),
            onAdded,
            done);
    if (skip == 0 && !onlyRecent) {
      keptReads.begin(replica, (hole, batches) -> add(job, hole, batches));
    }
    enqueue(job, false);
    next();
  }

  /** A holder may have gone, and left some history short of copies. */
  void onReset() {
    var changed = new ArrayList<Job>();
    waiting.forEach((need, jobs) -> changed.addAll(jobs.removeIf(job -> needOf(job) != need)));
    changed.forEach(job -> enqueue(job, false));
    next();
  }

  /** Scheduled messages go ahead of records, since some may soon be due. */
  private void enqueue(Job job, boolean underWay) {
    Deque<Job> queue = requireNonNull(waiting.get(needOf(job))).of(sourceOf(job));
    Verifier.Hole hole = nextHole(job);
    if (underWay || (hole != null && !hole.history().key().equals(job.replica().id()))) {
      queue.addFirst(job);
    } else {
      queue.addLast(job);
    }
  }

  private CopyNeed needOf(Job job) {
    CopyNeed need = CopyNeed.of(host, job.replica());
    return need == CopyNeed.PLANNED && job.recent().next() != null ? CopyNeed.REPAIR : need;
  }

  private int sourceOf(Job job) {
    return job.holders().first();
  }

  private boolean isPaused(Job job) {
    return isPausedByOperator(job) || isPausedBeforeSeal(job) || waitsForLeader(job);
  }

  /** The members have all the history, so no copy of a planned node is a repair. */
  private boolean isPausedBeforeSeal(Job job) {
    return job.replica().route().getCopyPaused()
        && EarlyCopies.isDue(host, job.replica())
        && nextHole(job) != null;
  }

  /** A leader that has lost its lead leaves the link to its successor, as any follower does. */
  private boolean waitsForLeader(Job job) {
    return job.replica().leadership() == null
        && !job.replica().leaderHasHistory()
        && job.holders().isFirstFar()
        && job.recent().next() == null
        && needOf(job) != CopyNeed.LAST_COPY
        && nextHole(job) != null;
  }

  /**
   * A pause can last for days, so it holds only while each former member says that it has all the
   * history. A holder that is being drained or removed may be waiting for the release.
   */
  private boolean isPausedByOperator(Job job) {
    Route route = job.replica().route();
    return limits.isPaused(route)
        && Routes.formerNodes(route).stream().noneMatch(host.directory()::isDraining)
        && Routes.nodes(route.getLeg()).stream().noneMatch(host.directory()::isDraining)
        && Routes.formerNodes(route).stream().allMatch(it -> host.routes().holders().has(route, it))
        && needOf(job) == CopyNeed.PLANNED
        && nextHole(job) != null;
  }

  private void next() {
    while (reading < peers.roomForTransfers() && hasRoom()) {
      if (!startJob() && !readAside()) {
        return;
      }
    }
  }

  /** Takes the next step of the most pressing job that may take one, and says if there was one. */
  private boolean startJob() {
    for (Map.Entry<CopyNeed, JobsBySource> jobs : waiting.entrySet()) {
      CopyNeed need = jobs.getKey();
      Job job = jobs.getValue().poll(source -> mayRead(need, source));
      if (job != null) {
        step(job, need);
        return true;
      }
    }
    return false;
  }

  private void step(Job job, CopyNeed queuedAs) {
    Verifier.Hole hole = nextHole(job);
    if (hole == null) {
      job.sideCopies().endAll();
      keptReads.end(job.replica());
      job.passedOver().forEach((key, end) -> shortfalls.onFailedTry(job.replica(), key, end));
      if ((job.onlyRecent() || !job.passedOver().isEmpty()) && !job.copiedTo().isEmpty()) {
        // The flush that follows the last hole may never come.
        host.store().flush(List.copyOf(job.copiedTo()), () -> {});
      }
      boolean failed = job.recent().hasPassedOver() || !job.passedOver().isEmpty();
      host.scheduler().after(failed ? RETRY_MS : 0, job.done());
    } else if (needOf(job) != queuedAs) {
      enqueue(job, true);
    } else if (isPaused(job)) {
      paused.add(job);
      retryLater();
    } else {
      read(job, hole);
    }
  }

  /** If not, {@link #next} runs again when that may have changed. */
  private boolean mayRead(CopyNeed need, int source) {
    Allowance limit = links.limitFrom(source);
    if (limit.room() == 0) {
      limit.whenRoom(wake);
      return false;
    }
    if (need == CopyNeed.LAST_COPY) {
      return true;
    }
    Deque<Long> reads = readsBySource.get(source);
    return (reads == null || host.scheduler().nowMs() - reads.getFirst() < LATE_MS)
        && links.from(source).allows()
        && copies.allows();
  }

  /** Even the last copy waits, as a full disk would stop all of the node's partitions. */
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

  private void retryLater() {
    if (!retryDue) {
      retryDue = true;
      host.scheduler()
          .after(
              RETRY_MS,
              () -> {
                retryDue = false;
                resume();
                next();
              });
    }
  }

  private void resume() {
    var resumed = new ArrayList<Job>();
    paused.removeIf(job -> !isPaused(job) && resumed.add(job));
    resumed.forEach(job -> job.holders().askNearAgain());
    resumed.forEach(job -> enqueue(job, false));
    if (!paused.isEmpty()) {
      retryLater();
    }
  }

  private void read(Job job, Verifier.Hole hole) {
    job.sideCopies()
        .beforeRead(hole, host.store())
        .ifPresent(copy -> sideCopies.add(new Waiting(job, copy)));
    boolean isRecent = job.recent().next() != null;
    // Finishing one partition before starting another releases the source sooner.
    List<Integer> asked = job.holders().next();
    fetch(
        job, hole, batches -> store(job, hole, isRecent, asked, batches), () -> enqueue(job, true));
  }

  /** Returns whether it is worth calling again. */
  private boolean readAside() {
    sideCopies.removeIf(it -> it.copy().hasEnded() || isPaused(it.job()));
    Waiting first = sideCopies.peek();
    if (first == null || !mayRead(needOf(first.job()), sourceOf(first.job()))) {
      return false;
    }
    sideCopies.remove();
    Job job = first.job();
    Verifier.Hole hole = first.copy().nextHole(host.store());
    // A snapshot may have replaced the state that the hole was found in.
    if (hole != null
        && historyOf(job, hole).equals(hole.history())
        && HistoryRepair.keepsHistory(host, job.replica())) {
      fetch(
          job,
          hole,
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
  private void fetch(Job job, Verifier.Hole hole, Consumer<PackedBatches> store, Runnable requeue) {
    int source = sourceOf(job);
    boolean isUrgent = needOf(job) == CopyNeed.LAST_COPY;
    List<BackgroundPacer.Flow> flows = isUrgent ? List.of() : List.of(copies, links.from(source));
    boolean isFar = host.peers().clusterLinks().isFar(source);
    int fullBytes = host.scheduler().scale().ofTraffic(READ_BYTES);
    long rate = links.bytesPerSecondFrom(source);
    int askedBytes =
        isFar && !isUrgent
            ? Math.clamp(
                Math.min(rate * FAR_READ_MS / 1000, (long) copies.bytesIn(FAR_READ_MS)),
                1,
                fullBytes)
            : flows.stream().mapToInt(flow -> flow.stepBytes(READ_BYTES)).min().orElse(fullBytes);
    // Over a narrow link, two large batches that came side by side would come at twice the rate.
    long expectedBytes = Math.max(isFar ? fullBytes : askedBytes, largeAnswerBytes);
    long deposit = Math.min(expectedBytes, hole.history().bytes());
    flows.forEach(flow -> flow.spend(deposit));
    Allowance limit = links.limitFrom(source);
    limit.spend(deposit);
    Route route = job.replica().route();
    links.onRead(
        source, Routes.isStandby(route, host.node()) && !Routes.isPlannedOn(route, host.cluster()));
    reading++;
    Long beganAtMs = host.scheduler().nowMs();
    Deque<Long> reads = readsBySource.computeIfAbsent(source, _ -> new ArrayDeque<>());
    reads.add(beganAtMs);
    peers.fetchPacked(
        job.holders().next(),
        hole.history().key(),
        TransferRequest.newBuilder()
            .setOffset(hole.offset())
            .setMaxBytes(askedBytes)
            .setTakesBlocks(isFar || host.store().takesBlocks())
            .setCompress(isFar)
            .setUrgent(isUrgent)
            .setBytesPerSecond(
                isUrgent ? 0 : isFar ? Math.ceilDiv(rate, answersFromFar() + 1) : rate),
        // Part of an answer may have crossed before its holder was lost.
        waitedMs -> limit.spend(Math.min(deposit, (long) (rate / 1000.0 * waitedMs))),
        batches -> {
          reads.remove(beganAtMs);
          if (reads.isEmpty()) {
            readsBySource.remove(source);
          }
          long bytes = batches.payloadBytes();
          long sentBytes = batches.bytes().remaining();
          flows.forEach(flow -> flow.spend((flow == copies ? bytes : sentBytes) - deposit));
          limit.spend(sentBytes - deposit);
          if (bytes > 0) {
            largeAnswerBytes = Math.max(bytes > askedBytes ? bytes : 0, largeAnswerBytes / 2);
          }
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

  /**
   * How many answers are coming over a scarce link, and so share its rate. A read that is younger
   * than a round trip takes none of it yet.
   */
  private long answersFromFar() {
    long nowMs = host.scheduler().nowMs();
    long answers = 0;
    for (Map.Entry<Integer, Deque<Long>> reads : readsBySource.entrySet()) {
      ClusterLink link = host.peers().clusterLinks().with(reads.getKey());
      if (link != null && link.isScarce()) {
        answers +=
            reads.getValue().stream().filter(it -> nowMs - it > link.leastRoundTripMs()).count();
      }
    }
    return answers;
  }

  private int readsFrom(int source) {
    Deque<Long> reads = readsBySource.get(source);
    return reads == null ? 0 : reads.size();
  }

  private Verifier.@Nullable Hole nextHole(Job job) {
    if (!HistoryRepair.keepsHistory(host, job.replica())) {
      return null;
    }
    Verifier.Hole recent = job.recent().next();
    return recent != null || job.onlyRecent()
        ? recent
        : verifier.firstHole(job.replica(), job.passedOver());
  }

  /** A snapshot may have replaced the state since the hole was found. */
  private static History historyOf(Job job, Verifier.Hole hole) {
    return job.replica().state().content().histories().stream()
        .filter(current -> current.key().equals(hole.history().key()))
        .findFirst()
        .orElse(hole.history());
  }

  private void store(
      Job job, Verifier.Hole hole, boolean isRecent, List<Integer> asked, PackedBatches batches) {
    History history = historyOf(job, hole);
    if (batches.isEmpty()) {
      long chunkEnd =
          history.chunks().stream()
              .mapToLong(Chunk::getEndOffset)
              .filter(end -> end > hole.offset())
              .findFirst()
              .orElse(history.endOffset());
      if (job.holders().crossAfter(asked, chunkEnd)) {
        return;
      }
      if (isRecent) {
        job.recent().passOver(chunkEnd);
      } else {
        job.passedOver().put(history.key(), chunkEnd);
      }
    } else {
      shortfalls.onCopied(history.key());
    }
    add(job, hole, batches);
    job.holders().onReached(host.store().firstMissing(history.key(), hole.offset()));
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
      job.onAdded().accept(history.key(), from);
    }
    host.observer().copied(batches.payloadBytes());
    copied.add(batches.payloadBytes(), host.scheduler().nowMs());
    if (Routes.isFirstToCopy(job.replica().route(), host.node())) {
      copiedFirst.add(batches.payloadBytes(), host.scheduler().nowMs());
    }
  }

  /** Waiting jobs, by the holder that each would ask first. */
  private final class JobsBySource {
    private final SortedMap<Integer, Deque<Job>> queues = new TreeMap<>();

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
      int source = Collections.min(sources, Comparator.comparingInt(Copier.this::readsFrom));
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
