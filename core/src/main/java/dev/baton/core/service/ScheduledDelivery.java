package dev.baton.core.service;

import dev.baton.core.history.Reader;
import dev.baton.core.leg.FullDisks;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Replies;
import dev.baton.core.model.ScheduleHorizon;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Deliver;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.state.Schedule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader's delivery of scheduled messages. When some are due it reads their payloads, from a
 * source that still has them if need be, and appends them in one Deliver entry.
 */
final class ScheduledDelivery {
  private static final int MAX_MESSAGES = 1_000;
  private static final int MAX_BYTES = 4 << 20;
  private static final long RETRY_MS = 100;
  private static final long FULL_DISK_RETRY_MS = 500;

  /** Long waits are taken in steps, in case the wall clock is set meanwhile. */
  private static final long MAX_WAIT_MS = 10_000;

  /** A time that the other members' clocks do not show within this has not passed by them. */
  private static final long MAX_CLOCK_LAG_MS = 1_000;

  private static final long CLOCK_POLL_MS = 10;

  /** An entry with scheduled messages that the state does not show yet. */
  private record Unfolded(long index, long soonestMs) {}

  private final Deque<Unfolded> unfolded = new ArrayDeque<>(0);
  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private final Reader reader;
  private final MemberClocks clocks;
  private final Retention retention;
  private final WriteBudget.Account budget;
  private Scheduler.@Nullable Timer timer;
  private long timerDueMs = Long.MAX_VALUE;
  private long lastAppendMs;
  private boolean knowsInherited;
  private long latestPassedMs;
  private long latestPassedAtMs;

  /** One delivery at a time, and none until the inherited entries have committed. */
  private boolean busy = true;

  ScheduledDelivery(
      Host host,
      Replica replica,
      Leadership term,
      Reader reader,
      MemberClocks clocks,
      Retention retention,
      WriteBudget.Account budget) {
    this.host = host;
    this.replica = replica;
    this.term = term;
    this.reader = reader;
    this.clocks = clocks;
    this.retention = retention;
    this.budget = budget;
    term.whenEnded(this::cancelTimer);
    term.whenOpen(this::resume);
  }

  /**
   * The time to give a batch, which picks its messages' lanes. Messages for one time are delivered
   * from the longest lane first, which is their order only if that time never falls.
   */
  long appendMsFor(Records records, long nowMs) {
    if (records.getScheduledCount() == 0) {
      return nowMs;
    }
    if (lastAppendMs == 0) {
      lastAppendMs =
          replica.tail().stream()
              .map(Entry::getRecords)
              .filter(inherited -> inherited.getScheduledCount() > 0)
              .mapToLong(Records::getAppendTimeMs)
              .reduce(replica.state().data().schedule().lastAppendMs(), Math::max);
    }
    lastAppendMs = Math.max(lastAppendMs, nowMs);
    long latestDueMs =
        records.getScheduledList().stream().mapToLong(Scheduled::getDueMs).max().orElseThrow();
    // Any time from then on picks the same lanes, and the batch's other records age from it.
    return Math.max(nowMs, Math.min(lastAppendMs, latestDueMs));
  }

  /**
   * The other members' clocks are known only as of their last envelopes. A record whose time has
   * just passed waits for them, or it would be scheduled, and fall behind its producer's next.
   */
  WriteBudget.Wait waitForClocks(Records sent) {
    if (!sent.hasPast()) {
      return WriteBudget.Wait.NONE;
    }
    long dueMs = sent.getPast().getDueMs();
    long untilMs = host.scheduler().nowMs() + MAX_CLOCK_LAG_MS;
    return () -> {
      long leftMs = untilMs - host.scheduler().nowMs();
      return leftMs > Math.max(dueMs - host.scheduler().wallClockMs(), 0)
          ? Math.min(Math.max(dueMs, 0) - latestPassedMs(), CLOCK_POLL_MS)
          : 0;
    };
  }

  /** A slow envelope does not take back what a faster one has just shown. */
  private long latestPassedMs() {
    long nowMs = host.scheduler().nowMs();
    long passedMs = clocks.passedMs();
    if (passedMs >= latestPassedMs || nowMs - latestPassedAtMs > MAX_CLOCK_LAG_MS) {
      latestPassedMs = passedMs;
      latestPassedAtMs = nowMs;
    }
    return latestPassedMs;
  }

  /**
   * Gives the batch as it is to be appended now. Records whose time is past stay in their places
   * among their producer's others, unless that would put them ahead of one that is due no later. It
   * is marked as too far ahead if most members' clocks find it so, whatever its port found.
   */
  Records settleTimes(Records sent) {
    if (sent.getScheduledCount() == 0) {
      return sent;
    }
    Records.Builder records = sent.toBuilder().clearPast();
    long nowMs = clocks.appendMs();
    if (nowMs >= sent.getTooFar().getUntilMs()) {
      ScheduleHorizon.markIfTooFar(records.clearTooFar(), nowMs);
    }
    Records.Past past = sent.getPast();
    if (sent.hasPast() && past.getDueMs() <= latestPassedMs() && !wouldOvertake(sent)) {
      records
          .setPayload(past.getPayload())
          .setChecksum(past.getChecksum())
          .setMaxTimestamp(past.getMaxTimestamp())
          .clearScheduled()
          .addAllScheduled(
              sent.getScheduledList().stream()
                  .filter(message -> message.getDueMs() > past.getDueMs())
                  .toList());
    }
    return records.build();
  }

  /** Another producer's open transaction holds nothing up, as nobody waits for its messages. */
  private boolean wouldOvertake(Records sent) {
    long dueMs = sent.getPast().getDueMs();
    Schedule schedule = replica.state().data().schedule();
    return soonestMs() <= dueMs
        || (sent.hasTransactional()
            && schedule.withholdsAnyDueBy(sent.getTransactional().getId(), dueMs));
  }

  /** To be called just after the batch has been proposed. */
  void onProposed(Records records) {
    if (records.getScheduledCount() > 0) {
      unfolded().add(new Unfolded(term.lastIndex(), soonestMs(records)));
    }
  }

  /** Of all messages that are pending, or will be once the log has committed. */
  private long soonestMs() {
    if (!knowsInherited) {
      knowsInherited = true;
      replica.tail().forEach(entry -> onProposed(entry.getRecords()));
    }
    return unfolded().stream()
        .mapToLong(Unfolded::soonestMs)
        .reduce(replica.state().data().schedule().nextDueMs(), Math::min);
  }

  private Deque<Unfolded> unfolded() {
    while (!unfolded.isEmpty() && unfolded.getFirst().index() <= replica.state().index()) {
      unfolded.removeFirst();
    }
    return unfolded;
  }

  private static long soonestMs(Records records) {
    return records.getScheduledList().stream()
        .mapToLong(Scheduled::getDueMs)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  void onScheduled(Records records) {
    wakeBy(soonestMs(records));
  }

  /** A transaction has ended, and its messages may be due. */
  void onMarker() {
    wakeBy(replica.state().data().schedule().nextDueMs());
  }

  private void wakeBy(long soonestMs) {
    if (!busy && soonestMs < timerDueMs) {
      wakeAt(soonestMs);
    }
  }

  private void resume() {
    busy = false;
    wakeAt(replica.state().data().schedule().nextDueMs());
  }

  private void wakeAt(long dueMs) {
    cancelTimer();
    if (dueMs != Long.MAX_VALUE && term.takesWrites()) {
      timerDueMs = dueMs;
      long passedMs = clocks.passedMs();
      // Where clocks differ, some may be about to be set.
      boolean agree = host.scheduler().wallClockMs() - passedMs < RETRY_MS;
      long waitMs = Math.clamp(dueMs - passedMs, 0, agree ? MAX_WAIT_MS : RETRY_MS);
      timer = host.scheduler().after(waitMs, this::collect);
    }
  }

  private void collect() {
    Schedule schedule = replica.state().data().schedule();
    if (schedule.nextDueMs() > clocks.passedMs()) {
      resume();
      return;
    }
    busy = true;
    // The messages' sizes are known only once they have been read.
    long bytes = Math.min(Math.min(schedule.payloadBytes(), MAX_BYTES), budget.diskRoomBytes());
    budget.whenRoomFor(bytes, () -> startRound(bytes), () -> {});
  }

  private void startRound(long maxBytes) {
    if (FullDisks.refusingMember(host.directory(), replica.route().getLeg(), host.node()) != 0) {
      host.scheduler().after(FULL_DISK_RETRY_MS, this::resume);
    } else if (host.journal().isOverrun()) {
      host.scheduler().after(RETRY_MS, this::resume);
    } else {
      new Round(replica.state().data().schedule().due(clocks.passedMs(), MAX_MESSAGES), maxBytes)
          .start();
    }
  }

  private void cancelTimer() {
    timerDueMs = Long.MAX_VALUE;
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /**
   * The reading of one delivery's payloads. Neighbours in a lane share a read. Each read gets a
   * part of the round's bytes. A message that is larger than all of them gets a round of its own
   * size.
   */
  private final class Round {
    private static final int READS_AT_ONCE = 16;
    private static final int BYTES_PER_NEIGHBOUR = 2 << 10;
    private static final int SLACK_PER_MESSAGE = 256;

    private final List<Schedule.Ticket> due;
    private final Deque<List<Schedule.Ticket>> unread = new ArrayDeque<>();
    private final Map<Schedule.Ticket, Batch> payloads = new HashMap<>();
    private final long maxBytes;
    private long bytes;
    private long reservedBytes;
    private long largestRead;
    private boolean isFull;
    private int reading;

    Round(List<Schedule.Ticket> due, long maxBytes) {
      this.due = due;
      this.maxBytes = Math.max(maxBytes, 1);
      budget.take(this.maxBytes);
      for (Schedule.Ticket ticket : due) {
        Schedule.Ticket last = unread.isEmpty() ? null : unread.getLast().getLast();
        if (last == null || last.lane() != ticket.lane() || last.offset() + 1 != ticket.offset()) {
          unread.add(new ArrayList<>());
        }
        unread.getLast().add(ticket);
      }
    }

    void start() {
      while (!unread.isEmpty() && mayRead()) {
        List<Schedule.Ticket> run = unread.removeFirst();
        long neighbourBytes = Math.min((run.size() - 1L) * BYTES_PER_NEIGHBOUR, freeBytes());
        long allowed =
            payloads.isEmpty()
                ? freeBytes()
                : Math.min(2 * largestRead + neighbourBytes, freeBytes());
        var memory = new ReadMemory(allowed + (long) run.size() * SLACK_PER_MESSAGE);
        reading++;
        reservedBytes += allowed;
        reader.fetch(
            replica,
            replica.id().lane(run.getFirst().lane()),
            run.getFirst().offset(),
            (int) neighbourBytes,
            memory,
            batches -> host.scheduler().soon(() -> onRead(run, allowed, memory, batches)));
      }
      if (reading == 0) {
        deliver();
      }
    }

    private long freeBytes() {
      return maxBytes - bytes - reservedBytes;
    }

    /** The reads so far show how many more at once are likely to fit. */
    private boolean mayRead() {
      return !isFull
          && freeBytes() > (reading == 0 ? 0 : largestRead)
          && reading < Math.min(READS_AT_ONCE, payloads.size() + 1);
    }

    private void onRead(
        List<Schedule.Ticket> run, long allowed, ReadMemory memory, List<Batch> batches) {
      reading--;
      reservedBytes -= allowed;
      long refused = batches.isEmpty() ? memory.refusedCost() : 0;
      if (refused > 0 && payloads.isEmpty()) {
        budget.giveBack(maxBytes);
        budget.whenRoomFor(refused, () -> startRound(refused), () -> {});
        return;
      }
      int found = Math.min(run.size(), batches.size());
      long before = bytes;
      for (int i = 0; i < found; i++) {
        payloads.put(run.get(i), batches.get(i));
        bytes += batches.get(i).getPayload().size();
      }
      largestRead = Math.max(largestRead, Math.max(bytes - before, refused));
      isFull |= refused > 0 && refused > maxBytes - bytes;
      if ((found > 0 || refused > 0) && found < run.size()) {
        unread.addFirst(run.subList(found, run.size()));
      }
      start();
    }

    /** It stops at a payload that no holder could give, which keeps the messages in order. */
    private void deliver() {
      budget.giveBack(maxBytes);
      if (!term.takesWrites()) {
        return;
      }
      long nowMs = clocks.passedMs();
      long appendMs = clocks.appendMs();
      Deliver.Builder deliver = Deliver.newBuilder().setAppendTimeMs(appendMs);
      long closes = retention.chunkToClose(appendMs);
      if (closes >= 0) {
        deliver.setClosesChunk(closes);
      }
      long size = 0;
      for (Schedule.Ticket ticket : due) {
        Batch payload = payloads.get(ticket);
        if (payload == null || ticket.dueMs() > nowMs || size >= MAX_BYTES) {
          break;
        }
        deliver.addMessages(Deliver.Message.newBuilder().setLane(ticket.lane()).setBatch(payload));
        size += payload.getSerializedSize();
      }
      if (deliver.getMessagesCount() == 0) {
        host.scheduler().after(RETRY_MS, ScheduledDelivery.this::resume);
        return;
      }
      host.observer().on(Observer.Event.DELIVERED, replica.id());
      budget.take(bytes);
      term.propose(
          Entry.newBuilder().setDeliver(deliver),
          reply -> {
            budget.giveBack(bytes);
            if (Replies.isOk(reply)) {
              timeLateness(due.subList(0, deliver.getMessagesCount()));
            }
            retention.onAppended();
            resume();
          });
    }

    private void timeLateness(List<Schedule.Ticket> delivered) {
      long nowMs = host.scheduler().wallClockMs();
      for (Schedule.Ticket ticket : delivered) {
        host.observer().timed(Observer.Timing.LATENESS, nowMs - ticket.dueMs());
      }
    }
  }
}
