package dev.baton.kafka.wire;

import dev.baton.kafka.memory.Limits;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the connections of one client loop may start requests. For that loop only.
 *
 * <p>The protocol loop is given only a few milliseconds of work at a time, so it is soon back with
 * its peers. What it cannot take yet stays as bytes, mostly in the sockets, where it costs nothing
 * and where it can still be put in a fair order. That order is start-time fair queueing: whoever
 * has had least goes first, so a quiet client or a new one passes those that flood the node.
 *
 * <p>Writes also wait while the stores are behind ({@link WritePace}). Nothing is refused or
 * closed.
 *
 * <p>Work is counted in small requests. See {@link #workOf}.
 */
final class Admission {
  /** A connection's place in the order. */
  static final class Flow {
    private final Runnable resume;

    /** The virtual time at which its next turn is due. */
    private double due;

    private long arrival;
    private boolean queued;

    Flow(Runnable resume) {
      this.resume = resume;
    }
  }

  /** The protocol loop reports back each time that it has started this much. */
  private static final int RECEIPT_WORK = 32;

  /** A producer's five pipelined requests share one turn, and so one write of their answers. */
  private static final int TURN_WORK = 5;

  /** What a connection can save up by being quiet, and so how far ahead of the others it starts. */
  private static final int CREDIT_WORK = 2 * TURN_WORK;

  private static final Comparator<Flow> ORDER =
      Comparator.<Flow>comparingDouble(flow -> flow.due).thenComparingLong(flow -> flow.arrival);

  private final Executor afterProtocol;
  private final Executor loop;
  private final int maxQueuedWork;
  private final int maxWritingWork;
  private final WritePace pace;
  private final Runnable onPaceAllows = this::giveTurnsSoon;
  private final Runnable onReceipt = this::onReceipt;

  /** Writes wait apart, so that a stalled disk holds up no heartbeat, fetch or Metadata. */
  private final Queue<Flow> writers = new PriorityQueue<>(ORDER);

  private final Queue<Flow> others = new PriorityQueue<>(ORDER);

  /** Handed to the protocol loop, with no receipt yet. */
  private long queuedWork;

  private long workSinceReceiptAsked;

  /** Writes that have started, and have not been answered. */
  private long writingWork;

  /** The work that a connection would have been given by now, had it always been waiting. */
  private double virtualTime;

  private final AtomicLong deferrals = new AtomicLong();
  private boolean turnsDue;
  private @Nullable Flow turn;
  private boolean turnMayWrite;
  private int turnWorkLeft;

  /**
   * @param loop runs a task on the client loop, later
   * @param afterProtocol does so once the protocol loop has taken up the requests started so far
   */
  Admission(
      Executor loop,
      Executor afterProtocol,
      int maxQueuedWork,
      int maxWritingWork,
      WritePace pace) {
    this.pace = pace;
    this.loop = loop;
    this.afterProtocol = afterProtocol;
    this.maxQueuedWork = maxQueuedWork;
    this.maxWritingWork = maxWritingWork;
  }

  /** How often a connection has had to wait. Any loop may ask. */
  long deferrals() {
    return deferrals.get();
  }

  static int workOf(int requestBytes, int fields) {
    return 1 + requestBytes / Limits.BYTES_PER_WORK + fields / Limits.FIELDS_PER_WORK;
  }

  /** Whether the flow's next request may start now. If not, the flow is resumed in its turn. */
  boolean admits(Flow flow, boolean write) {
    if (turn == null && isOpen(write)) {
      return true;
    }
    if (flow == turn && turnWorkLeft > 0 && (!write || turnMayWrite)) {
      return true;
    }
    if (!flow.queued) {
      flow.queued = true;
      flow.due = Math.max(flow.due, virtualTime - CREDIT_WORK);
      flow.arrival = deferrals.getAndIncrement();
      (write ? writers : others).add(flow);
    }
    return false;
  }

  /** The request that was last admitted has been handed to the protocol loop. */
  void started(int work, boolean write) {
    queuedWork += work;
    if (write) {
      writingWork += work;
      pace.spend(work);
    }
    workSinceReceiptAsked += work;
    while (workSinceReceiptAsked >= RECEIPT_WORK) {
      workSinceReceiptAsked -= RECEIPT_WORK;
      afterProtocol.execute(onReceipt);
    }
    if (turn != null) {
      turn.due += work;
      turnWorkLeft -= work;
      // Time must pass even if every turn goes to a newcomer, but not outrun those that wait.
      virtualTime += 0.5 * work / (1 + writers.size() + others.size());
    }
  }

  void writeAnswered(int work) {
    writingWork -= work;
    giveTurnsSoon();
  }

  private void giveTurnsSoon() {
    if (!turnsDue && !writers.isEmpty()) {
      turnsDue = true;
      loop.execute(this::giveDueTurns);
    }
  }

  private boolean isOpen(boolean write) {
    return queuedWork < maxQueuedWork && (!write || (hasRoomToWrite() && writers.isEmpty()));
  }

  private boolean hasRoomToWrite() {
    return writingWork < maxWritingWork && pace.allows(onPaceAllows);
  }

  private void onReceipt() {
    queuedWork -= RECEIPT_WORK;
    giveTurns();
  }

  private void giveDueTurns() {
    turnsDue = false;
    giveTurns();
  }

  private void giveTurns() {
    while (queuedWork < maxQueuedWork) {
      turnMayWrite = hasRoomToWrite();
      Flow next = nextQueue().poll();
      if (next == null) {
        return;
      }
      next.queued = false;
      virtualTime = Math.max(virtualTime, next.due);
      turn = next;
      turnWorkLeft = TURN_WORK;
      try {
        next.resume.run();
      } finally {
        turn = null;
      }
    }
  }

  private Queue<Flow> nextQueue() {
    Flow writer = hasRoomToWrite() ? writers.peek() : null;
    Flow other = others.peek();
    return writer != null && (other == null || ORDER.compare(writer, other) < 0) ? writers : others;
  }
}
