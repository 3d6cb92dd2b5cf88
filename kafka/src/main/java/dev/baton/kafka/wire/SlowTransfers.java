package dev.baton.kafka.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.memory.NodeRoom;
import dev.baton.kafka.socket.ClientStream;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches a connection while a half-sent request, or answers that it has not read, hold some of the
 * node's room. It may be as slow as it likes until others have to wait for that room.
 */
final class SlowTransfers {
  private static final int CHECK_MS = 500;
  private static final int LATE_MS = 100;

  /** A check that is late shows that this node has stalled, and says nothing of the client. */
  private interface Check {
    void run(boolean onTime);
  }

  private final ClientStream socket;
  private final ScheduledExecutorService loop;
  private final NodeRoom room;
  private final Consumer<String> drop;
  private @Nullable Future<?> arrivalCheck;
  private @Nullable Future<?> unsentCheck;
  private long countedUnsentBytes;

  SlowTransfers(
      ClientStream socket, ScheduledExecutorService loop, NodeRoom room, Consumer<String> drop) {
    this.socket = socket;
    this.loop = loop;
    this.room = room;
    this.drop = drop;
  }

  boolean isWatchingArrival() {
    return arrivalCheck != null;
  }

  void watchArrival(int requestBytes, ConnectionBudget budget, LongSupplier missingBytes) {
    arrivalCheck =
        repeat(
            new Check() {
              long missingBefore = missingBytes.getAsLong();
              int waitedMs;

              @Override
              public void run(boolean onTime) {
                long missing = missingBytes.getAsLong();
                boolean inTheWay =
                    (room.requests.isAwaited() && requestBytes > Limits.SMALL_REQUEST_BYTES)
                        || (room.partitions.isAwaited() && budget.hasReservedPartitions());
                waitedMs += CHECK_MS;
                if (waitedMs >= Limits.REQUEST_ARRIVAL_MS) {
                  drop.accept("a request took over " + Limits.REQUEST_ARRIVAL_MS + " ms");
                } else if (inTheWay
                    && onTime
                    && !socket.hasUnread()
                    && isTooSlow(missingBefore, missing)) {
                  drop.accept("its request arrives too slowly, and others wait for its room");
                }
                missingBefore = missing;
              }
            });
  }

  void endArrival() {
    if (arrivalCheck != null) {
      arrivalCheck.cancel(false);
      arrivalCheck = null;
    }
  }

  /** To be called when answers have been written, and when the socket has drained or closed. */
  void countUnsent() {
    if (countedUnsentBytes == 0 && socket.unsentBytes() == 0) {
      return;
    }
    long unsent = socket.unsentBytes();
    room.unsent.add(unsent - countedUnsentBytes);
    countedUnsentBytes = unsent;
    if (unsent > 0 && unsentCheck == null) {
      unsentCheck = repeat(this::checkUnsent);
    } else if (unsent == 0 && unsentCheck != null) {
      unsentCheck.cancel(false);
      unsentCheck = null;
    }
  }

  private void checkUnsent(boolean onTime) {
    long before = countedUnsentBytes;
    countUnsent();
    if (onTime && room.unsent.isAwaited() && isTooSlow(before, countedUnsentBytes)) {
      drop.accept("it reads its answers too slowly, and others wait for their room");
    }
  }

  private static boolean isTooSlow(long bytesLeftBefore, long bytesLeft) {
    return bytesLeft > 0
        && (bytesLeftBefore - bytesLeft) * (Limits.CROWDED_TRANSFER_MS / CHECK_MS) < bytesLeft;
  }

  private Future<?> repeat(Check check) {
    var timed =
        new Runnable() {
          long lastNanos = System.nanoTime();

          @Override
          public void run() {
            long sinceMs = NANOSECONDS.toMillis(System.nanoTime() - lastNanos);
            lastNanos = System.nanoTime();
            check.run(sinceMs < CHECK_MS + LATE_MS);
          }
        };
    return loop.scheduleWithFixedDelay(timed, CHECK_MS, CHECK_MS, MILLISECONDS);
  }
}
