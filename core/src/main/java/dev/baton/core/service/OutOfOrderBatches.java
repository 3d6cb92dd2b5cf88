package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.Hot;
import dev.baton.core.model.MemoryPlan;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.stripe.StripedCount;
import dev.baton.core.stripe.Stripes;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Parks batches that have overtaken their predecessors, and appends them again once those are in.
 *
 * <p>This happens whenever a client turns to a new leader while its earlier batches are still being
 * forwarded. Told "out of sequence", most clients would start a new epoch and store a batch twice.
 */
final class OutOfOrderBatches {
  /**
   * As long as clients wait before a retry. A longer stay could hold up the predecessor itself, as
   * a connection's answers keep their order, and it has only five requests in flight.
   */
  private static final long PARK_MS = 100;

  private static final int MAX_PARKED_PER_PRODUCER = 16;

  /**
   * After this long the client has probably dropped a batch, and needs to hear so to recover. The
   * time proves nothing: only the logged refusal keeps a late copy from being stored.
   */
  private static final long REAL_GAP_MS = 10_000;

  /** A producer may never fill its gap. One whose gap is forgotten only retries for longer. */
  static final int MAX_GAPS = 50_000;

  /** The gaps of all the partitions that a node leads. */
  static final class Room {
    /** So that crowded partitions keep no other from calling a gap real. */
    private static final int FREE_GAPS = 4;

    private final long limit;
    @Hot private final StripedCount gaps;

    Room(Stripes stripes, MemoryPlan memory) {
      limit = memory.limit(HeapShare.SEQUENCE_GAPS);
      gaps = new StripedCount(stripes);
    }

    private boolean isOverdrawnBy(int ownGaps) {
      return ownGaps > MAX_GAPS || (gaps.get() > limit && ownGaps > FREE_GAPS);
    }
  }

  private record Parked(Records records, Consumer<Reply> done, Scheduler.Timer timeout) {}

  private record Gap(long sinceMs, Map<Long, Parked> parked) {}

  private final Host host;
  private final PartitionId partition;
  private final Room room;
  private final BiConsumer<Records, Consumer<Reply>> append;
  private final BiConsumer<Records, Consumer<Reply>> refuse;
  @Hot private final SequencedMap<Long, Gap> gaps = new LinkedHashMap<>();
  private long lastTicket;

  OutOfOrderBatches(
      Host host,
      PartitionId partition,
      Room room,
      BiConsumer<Records, Consumer<Reply>> append,
      BiConsumer<Records, Consumer<Reply>> refuse) {
    this.refuse = refuse;
    this.room = room;
    this.host = host;
    this.partition = partition;
    this.append = append;
  }

  /** An ended term refuses each of them, which sends it on to the next leader. */
  void unparkAll() {
    List.copyOf(gaps.keySet()).forEach(this::unpark);
  }

  /** Whether a copy of this batch may yet be appended from here. */
  boolean holdsCopyOf(Records batch) {
    Gap gap = gaps.get(batch.getProducerId());
    return gap != null
        && gap.parked().values().stream()
            .anyMatch(it -> it.records().getFirstSequence() == batch.getFirstSequence());
  }

  void answerOrPark(Records records, Reply reply, Consumer<Reply> done) {
    if (reply.getStatus() == Status.SEQUENCE_GAP) {
      park(records, reply, done);
      return;
    }
    done.accept(reply);
    // A barred batch has no gap before it. Refusing those behind it would bar its retry again.
    boolean inTurn = Replies.isOk(reply) || reply.getRefusedAtIndex() > 0;
    if (!gaps.isEmpty() && inTurn && records.hasProducerId()) {
      unpark(records.getProducerId());
    }
  }

  private void park(Records records, Reply gapReply, Consumer<Reply> done) {
    long nowMs = host.scheduler().nowMs();
    Gap gap = gaps.get(records.getProducerId());
    if (gap == null) {
      gap = new Gap(nowMs, new LinkedHashMap<>());
      add(records.getProducerId(), gap);
    }
    Map<Long, Parked> parked = gap.parked();
    if (nowMs - gap.sinceMs() > REAL_GAP_MS) {
      host.stripes().onLoop(() -> refuse.accept(records, done));
    } else if (records.getPredecessor() == Records.Predecessor.REFUSED
        || parked.size() == MAX_PARKED_PER_PRODUCER) {
      done.accept(gapReply);
    } else {
      host.observer().on(Observer.Event.BATCH_PARKED, partition);
      long ticket = ++lastTicket;
      Runnable giveUp =
          () -> {
            parked.remove(ticket);
            done.accept(gapReply);
          };
      parked.put(ticket, new Parked(records, done, host.scheduler().after(PARK_MS, giveUp)));
    }
  }

  private void add(long producer, Gap gap) {
    gaps.put(producer, gap);
    room.gaps.add(1);
    if (room.isOverdrawnBy(gaps.size())) {
      gaps.pollFirstEntry();
      room.gaps.add(-1);
    }
  }

  private void unpark(long producer) {
    Gap gap = gaps.remove(producer);
    if (gap != null) {
      room.gaps.add(-1);
      gap.parked().values().stream()
          .sorted(Comparator.comparingInt(parked -> parked.records().getFirstSequence()))
          .forEach(
              parked -> {
                parked.timeout().cancel();
                host.stripes().onLoop(() -> append.accept(parked.records(), parked.done()));
              });
    }
  }
}
