package dev.baton.kafka.fetch;

import dev.baton.core.api.Broker;
import dev.baton.core.api.ReadLease;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.kafka.fetch.FetchAnswer.Share;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.mirror.OutgoingBatch;
import dev.baton.kafka.mirror.ReadRoom;
import dev.baton.kafka.mirror.ReadRoom.Loan;
import dev.baton.kafka.rejoin.Rejoins;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.shedding.Redirects.Redirect;
import dev.baton.kafka.socket.Stalls;
import dev.baton.kafka.wire.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One Fetch request. It reads the session's changed partitions until it has enough bytes, an error
 * to report or no time left. A read at the leader is always waited for: a slow one that was dropped
 * would be dropped again by every later fetch.
 *
 * <p>Each read from the store first gets a loan of the node's {@link ReadRoom}. A poll waits for
 * one only while it holds none, and holds one only while nothing else keeps its answer from the
 * socket.
 */
final class LongPoll implements Runnable {
  /** What all of a client loop's fetches work with. */
  record Context(
      Mirror mirror,
      MetadataCache metadataCache,
      Redirects redirects,
      Rejoins rejoins,
      Stalls stalls,
      FetchSpacing spacing,
      ReadReplicas readReplicas) {}

  private record Leased(Broker.Reading reading, ReadLease lease) {}

  private record PendingRead(Share share, Tail tail, long bytes, boolean atLeader, long sinceMs) {}

  private interface Read {
    void start(
        Broker core,
        PartitionId partition,
        long offset,
        int maxBytes,
        Loan loan,
        Consumer<Broker.Reading> done);
  }

  /** How often a poll that holds room, and waits for more records, looks whether others need it. */
  private static final long HOLDING_CHECK_MS = 100;

  /** How long it waits for this node's store, if another node leads the partition. */
  private static final long HUNG_READ_MS = 1_000;

  /** What a waiting poll may keep of batches that the client loop shares, without counting it. */
  private static final int FREE_BYTES = 16 << 10;

  private final Context context;
  private final Mirror mirror;
  private final Exchange exchange;
  private final FetchSession session;
  private final Consumer<LongPoll> whenAnswered;
  private final ReadTurn turn;
  private final FetchRouting routing;
  private final FetchAnswer answer = new FetchAnswer();
  private List<PendingRead> reads = List.of();
  private final boolean readCommitted;
  private final int maxWaitMs;
  private final long startedAtMs;
  private int minBytes;
  private int maxBytes;

  /** Made when it first waits for room. */
  private @Nullable Consumer<Loan> onGranted;

  private Scheduler.@Nullable Timer deadline;
  private Scheduler.@Nullable Timer nextCheck;
  private long bytesBeingRead;
  private int largestBatchBytes;

  /** The part of the answer for which it holds loans. */
  private int countedBytes;

  /** What it has waited for, until its next read takes it. */
  private @Nullable Loan granted;

  /** The room that its next read wants and cannot have, or zero. */
  private long wantedBytes;

  /**
   * The first partition in line that has records. Its first batch may break both limits, or a
   * consumer could never get past it. The right goes by the order of asking, since reads from
   * memory would always end before those from a disk.
   */
  private @Nullable Share first;

  /** The answer goes out as soon as no read is in progress. */
  private boolean due;

  /** {@link #advance} is running, or is about to. */
  private boolean advancing;

  /** It looks at nothing yet, as its consumer has just been answered. See {@link FetchSpacing}. */
  private boolean resting;

  private boolean answered;

  LongPoll(
      Context context,
      Exchange exchange,
      FetchMessage request,
      FetchSession session,
      ReadTurn turn,
      EpochHints epochHints,
      Consumer<LongPoll> whenAnswered) {
    this.mirror = context.mirror();
    this.context = context;
    this.turn = turn;
    this.readCommitted = request.readsCommitted();
    this.routing = new FetchRouting(this, context, exchange, session, epochHints, request);
    this.exchange = exchange;
    this.session = session;
    this.whenAnswered = whenAnswered;
    this.maxBytes =
        Math.clamp(Math.min(request.maxBytes, exchange.fetchQuotaBytes()), 1, Limits.FETCH_BYTES);
    this.minBytes = Math.min(request.minBytes, maxBytes);
    this.maxWaitMs = Math.clamp(request.maxWaitMs, 0, Limits.FETCH_WAIT_MS);
    this.startedAtMs = mirror.scheduler().nowMs();
    this.due = maxWaitMs == 0 || session.size() == 0;
  }

  /** A full fetch is answered for every partition, and an incremental one for those with news. */
  void start(boolean full) {
    session.setPoll(this);
    if (full) {
      session.cursors().forEach(answer::include);
    }
    boolean allKnown = true;
    List<Cursor> added = session.takeAdded();
    for (int i = 0; i < added.size(); i++) {
      Cursor cursor = added.get(i);
      Tail tail = cursor.removed ? null : routing.tailOf(cursor);
      allKnown &= tail == null || tail.isKnown();
    }
    if (exchange.isNodeCrowdedWithAnswers()) {
      keepAnswerSmall();
    }
    if (allKnown) {
      restOrAdvance();
    } else {
      advancing = true;
      mirror.afterRoundTrip(this::advance);
    }
  }

  private void restOrAdvance() {
    long restMs = Math.min(session.nextAnswerAtMs() - startedAtMs, maxWaitMs);
    if (restMs > 0 && !due) {
      resting = true;
      deadline = mirror.scheduler().after(restMs, this::endRest);
    } else {
      advance();
    }
  }

  /** Answers for a partition that the session does not hold. */
  void includeRefusal(Cursor.Key key, Errors error) {
    answer.include(new Cursor(session, key)).error = error;
  }

  long startedAtMs() {
    return startedAtMs;
  }

  Set<Integer> topicNumbers() {
    return session.topicNumbers();
  }

  /** Continues once the events that are ready now have had their effect. */
  void wake() {
    if (!advancing && !answered && !resting) {
      advancing = true;
      mirror.scheduler().soon(this);
    }
  }

  @Override
  public void run() {
    advance();
  }

  /** Answers with what there is, without waiting any longer for more. */
  void end() {
    due = true;
    resting = false;
    wake();
  }

  /** As {@link #end}, for a step of the poll itself. */
  void makeDue() {
    due = true;
  }

  private void endRest() {
    resting = false;
    deadline = null;
    if (!advancing) {
      advance();
    }
  }

  private void advance() {
    if (answered) {
      return;
    }
    if (!exchange.isNextToBeAnswered()) {
      // Whatever it gathered would be held for as long as the earlier request takes.
      advancing = true;
      exchange.whenNextToBeAnswered(() -> mirror.scheduler().soon(this::advance));
      return;
    }
    advancing = true;
    wantedBytes = 0;
    if (!reads.isEmpty()) {
      abandonHungReads();
    }
    while (wantedBytes == 0 && isWorthReadingMore()) {
      Cursor cursor = session.nextChanged();
      if (cursor == null) {
        break;
      }
      examine(cursor);
    }
    advancing = false;
    if (!reads.isEmpty()) {
      checkAgainIn(HUNG_READ_MS);
    }
    if (reads.isEmpty() && !waitsOn()) {
      respond();
    } else if (deadline == null) {
      long leftMs = startedAtMs + maxWaitMs - mirror.scheduler().nowMs();
      deadline = mirror.scheduler().after(Math.max(leftMs, 0), this::end);
    }
  }

  /** With no read in progress: whether to wait for records or for room, rather than answer. */
  private boolean waitsOn() {
    if (wantedBytes > 0) {
      return !answer.holdsRoom() && waitsForRoom();
    }
    if (routing.awaitsLease() && isWorthReadingMore()) {
      checkAgainIn(FetchRouting.RETRY_MS);
      return true;
    }
    if (mayAnswer()) {
      return false;
    }
    if (answer.bytes() - countedBytes > FREE_BYTES) {
      answer.hold(mirror.readRoom().overdraw(answer.bytes() - countedBytes));
      countedBytes = answer.bytes();
    }
    if (answer.holdsRoom() || exchange.holdsPartitionRoom()) {
      checkAgainIn(HOLDING_CHECK_MS);
    }
    boolean hasWaited = mirror.scheduler().nowMs() - startedAtMs >= HOLDING_CHECK_MS;
    if (exchange.holdsPartitionRoom() && hasWaited && exchange.isPartitionRoomAwaited()) {
      return false;
    }
    return !answer.holdsRoom() || !mirror.readRoom().isFull();
  }

  /** Even with other records in hand, or a busy partition could starve one that needs the store. */
  private boolean waitsForRoom() {
    long leftMs = startedAtMs + Limits.READ_ROOM_WAIT_MS - mirror.scheduler().nowMs();
    if (leftMs <= 0 && (due || answer.bytes() > 0)) {
      return false;
    }
    if (leftMs > 0) {
      checkAgainIn(leftMs);
    }
    onGranted = onGranted == null ? this::onGranted : onGranted;
    turn.await(wantedBytes, onGranted);
    return true;
  }

  private void checkAgainIn(long delayMs) {
    if (nextCheck != null) {
      nextCheck.cancel();
    }
    nextCheck = mirror.scheduler().after(delayMs, this::wake);
  }

  private void onGranted(Loan loan) {
    granted = loan;
    keepAnswerSmall();
    advance();
    if (granted != null) {
      granted.release();
      granted = null;
    }
  }

  private void keepAnswerSmall() {
    maxBytes = Math.min(maxBytes, answer.bytes() + Limits.CROWDED_FETCH_BYTES);
    minBytes = Math.min(minBytes, maxBytes);
  }

  private boolean mayAnswer() {
    return due || answer.bytes() >= minBytes;
  }

  /**
   * A read gives at least one batch, however little room there is. To fill an answer's last bytes,
   * a batch of every partition would be read from the disk and thrown away.
   */
  private boolean isWorthReadingMore() {
    long room = roomLeft() - bytesBeingRead;
    return room > 0 && (room >= largestBatchBytes || !mayAnswer());
  }

  private void examine(Cursor cursor) {
    Share share = cursor.share;
    if (share != null && share.complete) {
      return;
    }
    if (share != null && share.reading) {
      session.revisit(cursor, FetchRouting.RETRY_MS);
      return;
    }
    long offset = share == null ? cursor.offset : share.nextOffset;
    Tail tail = routing.tailOf(cursor);
    if (tail != null && tail.isKnown() && routing.shouldRead(cursor, tail, offset)) {
      read(cursor, tail, offset);
    }
  }

  /** Records that were already gathered go out first, and the next fetch meets the error. */
  void refuse(Cursor cursor, Errors error, @Nullable Redirect redirect) {
    Share share = answer.include(cursor);
    if (share.batches.isEmpty()) {
      share.error = error;
      cursor.endOffset = -1;
      cursor.stableOffset = -1;
      share.redirect = null;
      if (redirect != null) {
        routing.addHint(share, redirect);
      }
    }
    share.complete = true;
    due = true;
  }

  /** Answers for the partition with no records, but with the follower that is to serve them. */
  void refer(Cursor cursor, int follower) {
    Share share = answer.include(cursor);
    share.readReplica = follower;
    share.complete = true;
    due = true;
  }

  private void read(Cursor cursor, Tail tail, long offset) {
    int shareBytes = cursor.share == null ? 0 : cursor.share.bytes;
    long room = Math.min((long) cursor.maxBytes - shareBytes, roomLeft() - bytesBeingRead);
    int limit = Math.clamp(room, 1, maxBytes);
    boolean atLeader = routing.readsAtLeader(tail, offset);
    Found cached = tail.readCached(offset, limit, readCommitted, atLeader);
    if (cached != null) {
      finishRead(beginRead(cursor, tail), tail, cached);
      return;
    }
    if (offset == cursor.oversizedAt && first != null) {
      beginRead(cursor, tail).complete = true;
      due = true;
      return;
    }
    Loan loan = borrow(Math.max(Math.min(limit, ReadRoom.USUAL_READ_BYTES), tail.batchCost));
    if (loan == null) {
      session.queueFirst(cursor);
      return;
    }
    Share share = beginRead(cursor, tail);
    var pending =
        new PendingRead(
            share, tail, Math.max(limit, tail.batchCost / 2), atLeader, mirror.scheduler().nowMs());
    share.reading = true;
    reads = reads.isEmpty() ? new ArrayList<>() : reads;
    reads.add(pending);
    bytesBeingRead += pending.bytes();
    Read read =
        atLeader
            ? (readCommitted ? Broker::readCommittedAtLeader : Broker::readAtLeader)
            : (core, partition, from, bytes, memory, done) ->
                core.fetch(partition, from, bytes, readCommitted, memory, done);
    mirror.<Leased>ask(
        (core, done) ->
            read.start(
                core,
                tail.partition,
                offset,
                limit,
                loan,
                got -> done.accept(new Leased(got, core.readLease(tail.partition)))),
        leased -> {
          if (!stopAwaiting(pending)) {
            tail.abandonedReads--;
            loan.release();
            return;
          }
          Broker.Reading reading = leased.reading();
          tail.readLease = leased.lease();
          cursor.failedAtLeader |= atLeader && reading.status() != Status.OK;
          onRead(share, tail, reading, loan);
          wake();
        });
  }

  /** False if it was abandoned before. */
  private boolean stopAwaiting(PendingRead read) {
    boolean wasAwaited = reads.remove(read);
    if (wasAwaited) {
      read.share().reading = false;
      bytesBeingRead -= read.bytes();
    }
    return wasAwaited;
  }

  /** A node whose disk hangs loses its leads, and must not keep their consumers. */
  private void abandonHungReads() {
    long nowMs = mirror.scheduler().nowMs();
    if (nowMs - startedAtMs < HUNG_READ_MS) {
      return;
    }
    for (PendingRead read : List.copyOf(reads)) {
      if (nowMs - read.sinceMs() >= HUNG_READ_MS
          && !read.atLeader()
          && !routing.leads(read.tail())) {
        stopAwaiting(read);
        read.tail().abandonedReads++;
        session.queueFirst(read.share().cursor);
      }
    }
  }

  private @Nullable Loan borrow(long bytes) {
    Loan loan = granted;
    granted = null;
    if (loan == null) {
      loan = mirror.readRoom().tryLend(bytes);
    }
    wantedBytes = loan == null ? bytes : 0;
    return loan;
  }

  private Share beginRead(Cursor cursor, Tail tail) {
    Share share = answer.include(cursor);
    cursor.endOffset = Math.max(cursor.endOffset, tail.endOffset());
    cursor.stableOffset = Math.max(cursor.stableOffset, tail.stableOffset());
    if (first == null && share.nextOffset < tail.readableEnd(readCommitted)) {
      first = share;
    }
    return share;
  }

  private void onRead(Share share, Tail tail, Broker.Reading reading, Loan loan) {
    int bytesBefore = share.bytes;
    if (reading.batches().isEmpty() && loan.refusedCost() > 0) {
      tail.batchCost = loan.refusedCost();
      turn.owe(loan.refusedCost());
      session.queueFirst(share.cursor);
    } else if (!reading.batches().isEmpty()) {
      tail.batchCost = loan.usedBytes() / reading.batches().size();
    }
    finishRead(share, tail, Found.of(reading));
    if (share.bytes > bytesBefore) {
      countedBytes += share.bytes - bytesBefore;
      loan.settle();
      answer.hold(loan);
    } else {
      loan.release();
    }
  }

  private void finishRead(Share share, Tail tail, Found reading) {
    take(share, tail, reading);
    if (share == first && share.batches.isEmpty()) {
      first = null;
    }
  }

  private void take(Share share, Tail tail, Found reading) {
    Cursor cursor = share.cursor;
    // The read may have waited for the election that followed a restart.
    Route route = tail.route();
    if (share.complete
        || (route != null && routing.refuseUnvalidated(cursor, tail.partition, route))) {
      return;
    }
    if (reading.status() == Status.OFFSET_OUT_OF_RANGE) {
      refuse(cursor, Errors.OFFSET_OUT_OF_RANGE, null);
      return;
    }
    boolean atEnd = share.nextOffset == reading.endOffset();
    boolean awaitsCommit =
        readCommitted
            && share.nextOffset >= reading.stableOffset()
            && share.nextOffset < reading.endOffset();
    share.behind = reading.status() != Status.OK;
    if (share.behind || (reading.batches().isEmpty() && !atEnd && !awaitsCommit)) {
      session.revisit(cursor, FetchRouting.RETRY_MS);
      return;
    }
    cursor.startOffset = reading.startOffset();
    // The end falls only when records that no disk holds are written off.
    cursor.endOffset =
        atEnd ? reading.endOffset() : Math.max(cursor.endOffset, reading.endOffset());
    cursor.stableOffset =
        Math.min(Math.max(cursor.stableOffset, reading.stableOffset()), cursor.endOffset);
    for (int i = 0; i < reading.batches().size(); i++) {
      OutgoingBatch batch = reading.batches().get(i);
      int size = batch.size();
      largestBatchBytes = Math.max(largestBatchBytes, size);
      boolean mayExceed = answer.bytes() == 0 || (share == first && share.batches.isEmpty());
      if (size > cursor.maxBytes && !mayExceed) {
        cursor.oversizedAt = share.nextOffset;
      }
      if (!mayExceed && (size > roomLeft() || size > cursor.maxBytes - share.bytes)) {
        break;
      }
      if (size > roomLeft() && answer.bytes() > 0) {
        // Only a batch that comes alone may pass the limit, and others came while this was read.
        answer.dropRecords();
        due = true;
      }
      answer.add(share, batch);
    }
    // A further read could lie past a gap or a pass of compaction, where these no longer apply.
    boolean hasAborted = !reading.aborted().isEmpty();
    if (hasAborted) {
      share.aborted = AbortedTransactions.among(share.batches, reading.aborted());
    }
    boolean cutShort = share.nextOffset < (readCommitted ? cursor.stableOffset : cursor.endOffset);
    boolean hasMore = share.nextOffset < tail.readableEnd(readCommitted);
    if (cutShort || hasAborted || (hasMore && mayAnswer())) {
      share.complete = true;
      due = true;
    } else if (hasMore) {
      // They arrived during the read, which is no reason to stop waiting for the minimum.
      session.queue(cursor);
    }
  }

  private int roomLeft() {
    return maxBytes - answer.bytes();
  }

  private void respond() {
    answered = true;
    if (deadline != null) {
      deadline.cancel();
    }
    if (nextCheck != null) {
      nextCheck.cancel();
    }
    if (onGranted != null) {
      turn.stopWaiting(onGranted);
    }
    session.setPoll(null);
    // A consumer that asks for the same offset again does not say so, and must get the same answer.
    // Those that were crowded out go first, since only a first batch may be oversized.
    List<Share> shares = answer.shares();
    for (int i = shares.size() - 1; i >= 0; i--) {
      Share share = shares.get(i);
      if (share.cursor.queued
          && share.cursor.endOffset < 0
          && share.error == Errors.NONE
          && !share.cursor.removed) {
        routing.noteEnd(share.cursor);
      }
      if (share.error == Errors.NONE
          && (share.behind || (share.cursor.endOffset < 0 && !share.cursor.removed))) {
        // This node knows no end that it could tell as the partition's.
        if (!routing.mayLeaveOut(share.cursor)) {
          refuse(share.cursor, Errors.NOT_LEADER_OR_FOLLOWER, null);
        } else if (share.batches.isEmpty()) {
          answer.leaveOut(share);
        }
      }
      if (share.complete && share.batches.isEmpty()) {
        session.queueFirst(share.cursor);
      }
    }
    PartitionId refused = null;
    for (int i = 0; i < shares.size(); i++) {
      Share share = shares.get(i);
      Tail tail = share.cursor.tail;
      if (!share.batches.isEmpty()) {
        session.queue(share.cursor);
      } else if (share.error == Errors.NOT_LEADER_OR_FOLLOWER && tail != null) {
        refused = tail.partition;
      }
    }
    long nowMs = mirror.scheduler().nowMs();
    long nextAtMs = context.spacing().nextAnswerAtMs(answer.batches(), answer.bytes(), nowMs);
    // One that has more to read, or an error to act on, comes straight back.
    session.setNextAnswerAtMs(due ? nowMs : nextAtMs);
    exchange.client().profile().usage().read(answer.bytes(), nowMs);
    var reply = answer.close(session.id());
    if (refused == null) {
      exchange.answer(reply);
    } else {
      context.rejoins().beforeRefusing(exchange, refused, () -> exchange.answer(reply));
    }
    whenAnswered.accept(this);
    if (!session.isLasting()) {
      session.close();
    }
  }
}
