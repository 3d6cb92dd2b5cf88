package dev.baton.core.state;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Gap;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.ScheduleLane;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.proto.Transaction;
import dev.baton.core.proto.TransactionsState.Ongoing;
import dev.baton.core.proto.TransactionsState.Withheld;
import dev.baton.core.proto.WriteOff;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A partition's pending scheduled messages.
 *
 * <p>Their payloads are histories like any other, so they are stored, copied and verified by the
 * same code. A history frees its space from the front, and so one message due next month would pin
 * all that followed it. Hence the lanes: each takes delays up to eight times those of the one
 * before.
 */
public final class Schedule {
  /** A pending message. Among equal times, the one that was produced first comes first. */
  public record Ticket(long dueMs, int lane, long offset) implements Comparable<Ticket> {
    @Override
    public int compareTo(Ticket other) {
      if (dueMs != other.dueMs) {
        return Long.compare(dueMs, other.dueMs);
      }
      return lane != other.lane
          ? Integer.compare(other.lane, lane)
          : Long.compare(offset, other.offset);
    }
  }

  /** The first lane takes delays below 2 to this power, in milliseconds. */
  private static final int FIRST_LANE_BITS = 13;

  private static final int BITS_PER_LANE = 3;
  private static final long CHUNK_BYTES = 4 << 20;

  /** Added to a message's time while its transaction is open, so that it never comes due. */
  private static final long WITHHELD_MS = 1L << 62;

  /** What one run of an open transaction's messages takes, with its copies in a snapshot. */
  private static final int RUN_BYTES = 128;

  private record Lane(History history, DueTimes dueTimes) {}

  /** An open transaction's id, and the true time of its soonest message. */
  private record Withholder(String id, long soonestMs) {}

  private final PartitionId partition;
  private final Map<Integer, Lane> lanes = new TreeMap<>();
  private final Map<Long, Withholder> withholdersByProducer = new HashMap<>(0);
  private long withheldRuns;

  Schedule(PartitionId partition, List<ScheduleLane> stored, List<Ongoing> transactions) {
    this.partition = partition;
    stored.forEach(lane -> lanes.put(lane.getNumber(), lane(lane)));
    for (Ongoing open : transactions) {
      withheldRuns += open.getWithheldCount();
      for (Withheld run : open.getWithheldList()) {
        offsetsOf(run)
            .map(timesOf(run)::dueMs)
            .min()
            .ifPresent(soonestMs -> noteWithheld(open.getTransaction(), soonestMs));
      }
    }
  }

  /** The most that a batch's scheduled messages add to {@link #indexBytes}. */
  public static long indexBytesOf(Records batch) {
    long messages = batch.getScheduledCount();
    long runs = batch.hasTransactional() ? Math.min(messages, PartitionId.LANES) : 0;
    return messages * Long.BYTES + runs * RUN_BYTES;
  }

  /** Whether it has ever had a message. */
  public boolean isUsed() {
    return !lanes.isEmpty();
  }

  public long pending() {
    return sum(DueTimes::pending);
  }

  /** The memory that the index takes, which some delivered messages still add to. */
  public long indexBytes() {
    return sum(DueTimes::bytes) + withheldRuns * RUN_BYTES;
  }

  /** The size of the lanes' payloads, some delivered ones included. */
  public long payloadBytes() {
    return histories().mapToLong(History::bytes).sum();
  }

  /**
   * A size that some stored message has at least. All but the last of a chunk fit in {@link
   * #CHUNK_BYTES}, so the largest is over this by less than that.
   */
  public long leastOfLargestBytes() {
    return histories()
        .flatMap(history -> history.chunks().stream())
        .mapToLong(
            chunk ->
                Math.max(
                    chunk.getBytes() - CHUNK_BYTES,
                    chunk.getBytes() / Math.max(1, chunk.getEndOffset() - chunk.getFirstOffset())))
        .max()
        .orElse(0);
  }

  /** The latest time that any of the lanes' batches was given, or zero. */
  public long lastAppendMs() {
    return histories()
        .flatMap(history -> history.chunks().stream())
        .mapToLong(ChunkOrBuilder::getLastAppendMs)
        .max()
        .orElse(0);
  }

  /** Whether an open transaction of that id has a message whose time is no later. */
  public boolean withholdsAnyDueBy(String transactionalId, long dueMs) {
    return withholdersByProducer.values().stream()
        .anyMatch(it -> it.soonestMs() <= dueMs && it.id().equals(transactionalId));
  }

  /** The time of the soonest message outside open transactions, or else {@link Long#MAX_VALUE}. */
  public long nextDueMs() {
    long next = Long.MAX_VALUE;
    for (Lane lane : lanes.values()) {
      for (DueTimes.Page page : lane.dueTimes().pages()) {
        next = Math.min(next, page.soonestMs());
      }
    }
    return next >= WITHHELD_MS ? Long.MAX_VALUE : next;
  }

  /** The soonest messages that are due, in order. */
  public List<Ticket> due(long nowMs, int limit) {
    var pages = new TreeMap<Ticket, DueTimes.Page>();
    lanes.forEach(
        (number, lane) -> {
          for (DueTimes.Page page : lane.dueTimes().pages()) {
            if (page.soonestMs() <= nowMs) {
              pages.put(new Ticket(page.soonestMs(), number, page.firstOffset()), page);
            }
          }
        });
    var soonest = new TreeSet<Ticket>();
    for (Map.Entry<Ticket, DueTimes.Page> page : pages.entrySet()) {
      // A page's key is a lower bound for all its tickets.
      if (soonest.size() == limit && page.getKey().compareTo(soonest.last()) > 0) {
        break;
      }
      page.getValue()
          .forEachDue(
              soonest.size() == limit ? soonest.last().dueMs() : nowMs,
              (offset, dueMs) -> {
                soonest.add(new Ticket(dueMs, page.getKey().lane(), offset));
                if (soonest.size() > limit) {
                  soonest.removeLast();
                }
              });
    }
    return List.copyOf(soonest);
  }

  boolean hasLanes() {
    return !lanes.isEmpty();
  }

  Stream<History> histories() {
    return lanes.values().stream().map(Lane::history);
  }

  void add(Scheduled message, long nowMs, BatchSink store) {
    add(message, message.getDueMs(), nowMs, store);
  }

  /** Adds a message of an open transaction. It waits for {@link #settle}. */
  void withhold(Scheduled message, Ongoing.Builder open, long nowMs, BatchSink store) {
    long dueMs = WITHHELD_MS + Math.clamp(message.getDueMs(), 0, WITHHELD_MS / 2);
    Ticket added = add(message, dueMs, nowMs, store);
    noteWithheld(open.getTransaction(), dueMs);
    // Until others' messages come between, a transaction has one run in each lane.
    int count = open.getWithheldCount();
    for (int i = count - 1; i >= Math.max(0, count - PartitionId.LANES); i--) {
      Withheld run = open.getWithheld(i);
      if (run.getLane() == added.lane() && run.getTo() == added.offset()) {
        open.setWithheld(i, run.toBuilder().setTo(added.offset() + 1));
        return;
      }
    }
    withheldRuns++;
    open.addWithheld(
        Withheld.newBuilder()
            .setLane(added.lane())
            .setFrom(added.offset())
            .setTo(added.offset() + 1));
  }

  /** Lets an ended transaction's messages come due, or else removes them. */
  void settle(Ongoing ended, boolean commit) {
    for (Withheld run : ended.getWithheldList()) {
      DueTimes times = timesOf(run);
      offsetsOf(run).forEach(commit ? offset -> times.shift(offset, -WITHHELD_MS) : times::remove);
    }
    withheldRuns -= ended.getWithheldCount();
    withholdersByProducer.remove(ended.getTransaction().getProducerId());
    dropDelivered();
  }

  private void noteWithheld(Transaction name, long withheldDueMs) {
    withholdersByProducer.merge(
        name.getProducerId(),
        new Withholder(name.getId(), withheldDueMs - WITHHELD_MS),
        (known, added) -> known.soonestMs() <= added.soonestMs() ? known : added);
  }

  private DueTimes timesOf(Withheld run) {
    return requireNonNull(lanes.get(run.getLane())).dueTimes();
  }

  private static LongStream offsetsOf(Withheld run) {
    return LongStream.range(run.getFrom(), run.getTo());
  }

  private Ticket add(Scheduled message, long dueMs, long nowMs, BatchSink store) {
    int delayBits = Long.SIZE - Long.numberOfLeadingZeros(Math.max(message.getDueMs() - nowMs, 0));
    int number =
        Math.clamp(
            Math.ceilDiv(delayBits - FIRST_LANE_BITS, BITS_PER_LANE), 0, PartitionId.LANES - 1);
    Lane lane =
        lanes.computeIfAbsent(
            number, _ -> lane(ScheduleLane.newBuilder().setNumber(number).build()));
    ChunkOrBuilder open = lane.history().open();
    if (open != null && open.getBytes() >= CHUNK_BYTES) {
      lane.history().closeChunk();
    }
    Batch.Builder batch =
        Batch.newBuilder()
            .setCount(1)
            .setMaxTimestamp(message.getTimestamp())
            .setPayload(message.getPayload())
            .setChecksum(
                message.hasChecksum()
                    ? message.getChecksum()
                    : Digests.checksum(message.getPayload()));
    long offset = lane.history().append(batch, nowMs, store);
    lane.dueTimes().add(offset, dueMs);
    return new Ticket(dueMs, number, offset);
  }

  /** Returns whether the message was still pending. */
  boolean remove(int lane, long offset) {
    return requireNonNull(lanes.get(lane)).dueTimes().remove(offset);
  }

  /** The same for a delivery that a recovery keeps, though the log has no entry for it. */
  public boolean noteDelivered(PartitionId laneKey, long offset) {
    boolean wasPending =
        lanes.values().stream()
            .anyMatch(it -> it.history().key().equals(laneKey) && it.dueTimes().remove(offset));
    dropDelivered();
    return wasPending;
  }

  /** Forgets a lane's messages below an offset, and returns how many were pending. */
  long giveUp(PartitionId laneKey, long beforeOffset) {
    long before = pending();
    for (Lane lane : lanes.values()) {
      DueTimes times = lane.dueTimes();
      while (lane.history().key().equals(laneKey)
          && times.firstPending().orElse(beforeOffset) < beforeOffset) {
        times.remove(times.firstPending().orElseThrow());
      }
    }
    dropDelivered();
    return before - pending();
  }

  /** Forgets the messages that a write-off takes from a lane, and returns how many were pending. */
  long writeOff(PartitionId laneKey, WriteOff order) {
    long before = pending();
    for (Lane lane : lanes.values()) {
      if (lane.history().key().equals(laneKey)) {
        for (Gap lost : lane.history().writeOff(order)) {
          LongStream.range(lost.getFrom(), lost.getTo()).forEach(lane.dueTimes()::remove);
        }
      }
    }
    dropDelivered();
    return before - pending();
  }

  void dropDelivered() {
    for (Lane lane : lanes.values()) {
      lane.history().dropBefore(lane.dueTimes().firstPending().orElse(lane.history().endOffset()));
    }
  }

  void writeTo(DataState.Builder state) {
    lanes.forEach(
        (number, lane) ->
            state.addLanes(
                ScheduleLane.newBuilder()
                    .setNumber(number)
                    .setEndOffset(lane.history().endOffset())
                    .addAllChunks(lane.history().chunks())
                    .addAllGaps(lane.history().gaps())
                    .addAllPages(
                        lane.dueTimes().pages().stream().map(DueTimes.Page::stored).toList())));
  }

  private Lane lane(ScheduleLane stored) {
    return new Lane(
        new History(
            partition.lane(stored.getNumber()),
            stored.getChunksList(),
            stored.getEndOffset(),
            stored.getGapsList()),
        new DueTimes(stored.getPagesList()));
  }

  private long sum(ToLongFunction<DueTimes> count) {
    return lanes.isEmpty() ? 0 : lanes.values().stream().map(Lane::dueTimes).mapToLong(count).sum();
  }
}
