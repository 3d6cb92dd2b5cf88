package dev.baton.kafka.fetch;

import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.mirror.ReadRoom;
import dev.baton.kafka.mirror.ReadRoom.Loan;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection's place in the line for the node's {@link ReadRoom}. It outlasts a fetch, so that a
 * consumer that is answered empty before it times out need not start again at the end.
 */
final class ReadTurn {
  private final Mirror mirror;
  private @Nullable Consumer<Loan> waiter;
  private boolean inLine;

  /** What the batch takes for which the last loan was too small, or zero. */
  private long owedBytes;

  ReadTurn(Mirror mirror) {
    this.mirror = mirror;
  }

  void await(long bytes, Consumer<Loan> granted) {
    waiter = granted;
    if (!inLine) {
      inLine = true;
      mirror.awaitRoom(Math.max(bytes, owedBytes), owedBytes > 0, this::onGranted);
      owedBytes = 0;
    }
  }

  void stopWaiting(Consumer<Loan> granted) {
    if (granted.equals(waiter)) {
      waiter = null;
    }
  }

  /** A read has given nothing for want of room, so the next wait goes ahead. */
  void owe(long bytes) {
    owedBytes = Math.max(owedBytes, bytes);
  }

  private void onGranted(Loan loan) {
    Consumer<Loan> taker = waiter;
    waiter = null;
    inLine = false;
    if (taker == null) {
      loan.release();
    } else {
      taker.accept(loan);
    }
  }
}
