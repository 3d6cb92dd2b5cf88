package dev.baton.kafka.wire;

import dev.baton.core.port.Scale;
import dev.baton.core.port.Scheduler;
import dev.baton.kafka.memory.Limits;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the connections of one client loop may start requests. For that loop only.
 *
 * <p>The protocol loop is given only a few milliseconds of work at a time, so it is soon back with
 * its peers. What it cannot take yet stays as bytes, mostly in the sockets, where it costs nothing
 * and where it can still be put in order. Each {@link Kind} of request has its own {@link
 * TurnQueue}, and the kinds that wait get equal work. So neither a flood of records nor a stalled
 * disk nor a storm of logins holds up a heartbeat or Metadata, and no flood holds up a commit.
 *
 * <p>While the node is out of credit, far fewer writes may be unanswered, so they wait here, in a
 * fair order. Nothing is refused or closed.
 *
 * <p>Work is counted in small requests. See {@link #workOf}.
 */
final class Admission {
  enum Kind {
    OTHER,
    COMMIT,
    PRODUCE,

    /** Whatever comes before its connection has logged in. */
    LOGIN;

    static Kind of(short apiKey) {
      if (apiKey == ApiKeys.PRODUCE.id) {
        return PRODUCE;
      }
      return apiKey == ApiKeys.OFFSET_COMMIT.id ? COMMIT : OTHER;
    }
  }

  /** A connection, which waits for one request at a time. */
  static final class Flow {
    final CatchUp catchUp = new CatchUp();
    private final Runnable resume;
    private final LongSupplier quietMs;
    private TurnQueue.@Nullable Place @Nullable [] places;
    private long requests;
    private boolean queued;

    /** {@code quietMs} gives the time since the connection's last answer. */
    Flow(Runnable resume, LongSupplier quietMs) {
      this.resume = resume;
      this.quietMs = quietMs;
    }

    private boolean isCatchingUp() {
      return catchUp.keepsPlace() && quietMs.getAsLong() < PROMPT_MS;
    }

    private TurnQueue.Place placeFor(int lane) {
      if (places == null) {
        places = new TurnQueue.Place[Kind.values().length];
      }
      TurnQueue.Place place = places[lane];
      if (place == null) {
        place = new TurnQueue.Place(this);
        places[lane] = place;
      }
      return place;
    }
  }

  /** The requests of one kind. */
  private static final class Lane {
    final int index;
    final TurnQueue queue = new TurnQueue();

    /** Has started, and has not been answered. */
    long unansweredWork;

    /** What it has been given in turns. A lane that was empty is level with the last one served. */
    long servedWork;

    Lane(int index) {
      this.index = index;
    }
  }

  /** The protocol loop reports back each time that it has started this much. */
  private static final int RECEIPT_WORK = 32;

  /** A producer's five pipelined requests share one turn, and so one write of their answers. */
  private static final int TURN_WORK = 5;

  /**
   * A request that follows an answer within this time was probably waiting for it. In a storm that
   * includes long turns of the client and of this loop, and the network's queues.
   */
  private static final int PROMPT_MS = 1_000;

  /** What is left keeps the port its share beside the writes that other nodes forward. */
  private static final int CUT_WITHOUT_CREDIT = 16;

  private static final long REVIEW_MS = 10;

  private final Executor afterProtocol;
  private final Executor loop;
  private final int maxQueuedWork;
  private final int maxWritingWork;
  private final int receiptWork;
  private final BooleanSupplier outOfCredit;
  private final Runnable onReceipt = this::onReceipt;
  private final Lane others = new Lane(0);
  private final Lane commits = new Lane(1);
  private final Lane writes = new Lane(2);
  private final Lane logins = new Lane(3);
  private final Lane[] lanes = {others, commits, writes, logins};
  private final Scheduler scheduler;
  private final AtomicLong deferrals = new AtomicLong();

  /** Handed to the protocol loop, with no receipt yet. */
  private long queuedWork;

  private long workSinceReceiptAsked;
  private boolean turnsDue;
  private boolean reviewDue;
  private TurnQueue.@Nullable Place turn;
  private Lane turnLane = others;
  private int turnWorkLeft;

  /**
   * @param loop runs a task on the client loop, later
   * @param afterProtocol does so once the protocol loop has taken up the requests started so far
   * @param maxWritingWork limits the unanswered writes, and apart from them the unanswered commits
   */
  Admission(
      Executor loop,
      Executor afterProtocol,
      int maxQueuedWork,
      int maxWritingWork,
      BooleanSupplier outOfCredit,
      Scheduler scheduler) {
    Scale scale = scheduler.scale();
    this.scheduler = scheduler;
    this.outOfCredit = outOfCredit;
    this.loop = loop;
    this.afterProtocol = afterProtocol;
    this.maxQueuedWork = scale.ofTraffic(maxQueuedWork);
    this.maxWritingWork = scale.ofTraffic(maxWritingWork);
    receiptWork = scale.ofTraffic(RECEIPT_WORK);
  }

  /** How often a connection has had to wait. Any loop may ask. */
  long deferrals() {
    return deferrals.get();
  }

  static int workOf(int requestBytes, int fields) {
    return 1 + requestBytes / Limits.BYTES_PER_WORK + fields / Limits.FIELDS_PER_WORK;
  }

  /** Whether the flow's next request may start now. If not, the flow is resumed in its turn. */
  boolean admits(Flow flow, Kind kind) {
    Lane lane = laneOf(kind);
    if (flow.requests == 0 && !flow.queued && !isWriting(lane)) {
      // A producer connects because it has batches waiting, so its handshake counts as their wait.
      writes.queue.startAge(flow.placeFor(writes.index));
      if (lane == logins) {
        logins.queue.startAge(flow.placeFor(logins.index));
      }
    }
    boolean hasTurn = turn != null && turn.flow == flow;
    if (hasTurn
        ? turnWorkLeft > 0 && (lane == turnLane || hasRoom(lane))
        : turn == null && queuedWork < maxQueuedWork && hasRoom(lane) && lane.queue.isEmpty()) {
      flow.requests++;
      flow.catchUp.onAdmitted();
      if (!hasTurn && lane == writes) {
        flow.catchUp.onNewPlace();
      }
      return true;
    }
    if (hasTurn) {
      // Its place is about to be in a queue, where it must not be charged.
      turnWorkLeft = 0;
    }
    if (!flow.queued) {
      flow.queued = true;
      deferrals.incrementAndGet();
      if (lane.queue.isEmpty()) {
        lane.servedWork = Math.max(lane.servedWork, turnLane.servedWork);
      }
      // A login ends only with its last request, however late in a storm its client answers.
      boolean carriesOn =
          (hasTurn && lane == turnLane)
              || (lane == logins ? flow.catchUp.keepsPlace() : flow.isCatchingUp());
      if (!carriesOn && lane == writes) {
        flow.catchUp.onNewPlace();
      }
      lane.queue.add(flow.placeFor(lane.index), carriesOn);
    }
    return false;
  }

  /** The request that was last admitted has been handed to the protocol loop. */
  void started(int work, Kind kind) {
    queuedWork += work;
    if (isWriting(laneOf(kind))) {
      laneOf(kind).unansweredWork += work;
    }
    workSinceReceiptAsked += work;
    while (workSinceReceiptAsked >= receiptWork) {
      workSinceReceiptAsked -= receiptWork;
      afterProtocol.execute(onReceipt);
    }
    if (turn != null) {
      turnWorkLeft -= work;
      turnLane.servedWork += work;
      turnLane.queue.charge(turn, work);
    }
  }

  /** For what was started as a write or a commit. */
  void answered(int work, Kind kind) {
    laneOf(kind).unansweredWork -= work;
    giveTurnsSoon();
  }

  private Lane laneOf(Kind kind) {
    return switch (kind) {
      case OTHER -> others;
      case COMMIT -> commits;
      case PRODUCE -> writes;
      case LOGIN -> logins;
    };
  }

  private boolean isWriting(Lane lane) {
    return lane == writes || lane == commits;
  }

  private void giveTurnsSoon() {
    if (!turnsDue && !(writes.queue.isEmpty() && commits.queue.isEmpty())) {
      turnsDue = true;
      loop.execute(this::giveDueTurns);
    }
  }

  private boolean hasRoom(Lane lane) {
    if (!isWriting(lane) || lane.unansweredWork < maxWritingWork / CUT_WITHOUT_CREDIT) {
      return true;
    }
    if (!outOfCredit.getAsBoolean()) {
      return lane.unansweredWork < maxWritingWork;
    }
    // The unanswered ones may be waiting for another node, and so bring no answer to wake this one.
    if (!reviewDue) {
      reviewDue = true;
      scheduler.after(REVIEW_MS, this::review);
    }
    return false;
  }

  private void review() {
    reviewDue = false;
    giveTurnsSoon();
  }

  private void onReceipt() {
    queuedWork -= receiptWork;
    giveTurns();
  }

  private void giveDueTurns() {
    turnsDue = false;
    giveTurns();
  }

  private void giveTurns() {
    for (Lane lane; queuedWork < maxQueuedWork && (lane = nextLane()) != null; ) {
      TurnQueue.Place next = lane.queue.take();
      next.flow.queued = false;
      turn = next;
      turnLane = lane;
      turnWorkLeft = TURN_WORK;
      long requestsBefore = next.flow.requests;
      try {
        next.flow.resume.run();
      } finally {
        turn = null;
      }
      if (lane == writes) {
        next.flow.catchUp.onTurnOfWrites(next.flow.requests - requestsBefore);
      }
    }
  }

  private @Nullable Lane nextLane() {
    Lane next = null;
    for (Lane lane : lanes) {
      if (!lane.queue.isEmpty()
          && hasRoom(lane)
          && (next == null || lane.servedWork < next.servedWork)) {
        next = lane;
      }
    }
    return next;
  }
}
