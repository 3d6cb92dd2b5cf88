package dev.baton.kafka.wire;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Since when one connection's writes have waited for this node, started or not.
 *
 * <p>The kernel does not say when the bytes in a socket came. So while the node holds a write back,
 * it marks now and then how far the stream has arrived. A request is as old as the first mark
 * beyond its start, which errs on the short side. Counting it as old as the backlog instead would
 * give a producer that always has a request ready an endless wait.
 */
final class WaitingWrites {
  /** Without a mark of its own, a request only seems younger. */
  private static final int MAX_MARKS = 128;

  private record Mark(long position, long atMs) {}

  private final WriteTimer timer;
  private final AnswerQueue answers;
  private final LongSupplier unstartedBytes;
  private @Nullable Deque<Mark> marks;

  /** Where the next request starts. */
  private long position;

  private int inFlight;
  private boolean closed;

  /** Its place in its timer's list, or -1. */
  int slot = -1;

  /** {@code unstartedBytes} includes those in the kernel, and may cost a system call. */
  WaitingWrites(WriteTimer timer, AnswerQueue answers, LongSupplier unstartedBytes) {
    this.timer = timer;
    this.answers = answers;
    this.unstartedBytes = unstartedBytes;
  }

  /**
   * The node holds back the next request, a write. So many bytes have been read and not started.
   */
  void onHeld(int bytes) {
    if (marks == null) {
      marks = new ArrayDeque<>(2);
      tellTimer();
    }
    mark(marks, position + bytes, timer.nowMs());
  }

  /** Nothing is left to start, or it waits for its own client or that client's quota. */
  void onNotHeld() {
    if (marks != null) {
      marks = null;
      tellTimer();
    }
  }

  /** The next request is a write, and starts. */
  void onStarted(Exchange write, long timestamp) {
    write.waitingSinceMs = marks == null || marks.isEmpty() ? timer.nowMs() : marks.element().atMs;
    write.recordTimestamp = timestamp;
    inFlight++;
    tellTimer();
  }

  /** For a request of any kind, once it has started or been dropped. */
  void advance(int bytes) {
    position += bytes;
    while (marks != null && !marks.isEmpty() && marks.element().position <= position) {
      marks.remove();
    }
  }

  void onAnswered(Exchange write) {
    inFlight--;
    if (!closed) {
      timer.onAnswered(write.waitingSinceMs, write.recordTimestamp);
      tellTimer();
    }
  }

  void close() {
    closed = true;
    tellTimer();
  }

  /** Marks what has arrived by now, and gives the time since which the oldest write has waited. */
  long look(long nowMs) {
    long sinceMs = Math.min(nowMs, answers.oldestWriteSinceMs());
    if (marks == null) {
      return sinceMs;
    }
    mark(marks, position + unstartedBytes.getAsLong(), nowMs);
    return marks.isEmpty() ? sinceMs : Math.min(sinceMs, marks.element().atMs);
  }

  private void mark(Deque<Mark> marks, long arrived, long nowMs) {
    if (arrived > (marks.isEmpty() ? position : marks.getLast().position)
        && marks.size() < MAX_MARKS) {
      marks.add(new Mark(arrived, nowMs));
    }
  }

  private void tellTimer() {
    timer.setWaiting(this, !closed && (inFlight > 0 || marks != null));
  }
}
