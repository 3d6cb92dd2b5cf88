package dev.baton.kafka.mirror;

import dev.baton.core.codec.BufferSizes;
import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.codec.WriterPool;
import dev.baton.core.model.ReadMemory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The heap that a node's clients may fill with records, from before they are read until they have
 * been written to a socket. Any thread may use it.
 *
 * <p>All client loops wait in one line. Any room will do for any loan, so that small reads cannot
 * keep a large one out. Whoever holds a loan must never wait for another.
 */
public final class ReadRoom {
  /** What a read reserves if it knows no better. It takes more only while nobody waits. */
  public static final int USUAL_READ_BYTES = 256 << 10;

  /** Smaller arrays are cheaper to make than to look for. */
  private static final int MIN_POOLED_BYTES = 16 << 10;

  private static final int MAX_POOLED_BYTES = 4 << 20;

  private record Waiter(long bytes, Executor loop, Consumer<Loan> granted) {}

  private final long limitBytes;
  private final WriterPool spare;
  private final Deque<Waiter> line = new ArrayDeque<>();
  private long lentBytes;

  public ReadRoom(long limitBytes) {
    this.limitBytes = limitBytes;
    this.spare = new WriterPool(limitBytes / 4);
  }

  /** Nobody waits unless it is. */
  public synchronized boolean isFull() {
    return lentBytes >= limitBytes;
  }

  /** Null if it is full. */
  public @Nullable Loan tryLend(long bytes) {
    return tryTake(bytes) ? new Loan(bytes) : null;
  }

  /** Counts memory that is already in use, whatever the limit. */
  public synchronized Loan overdraw(long bytes) {
    lentBytes += bytes;
    return new Loan(bytes);
  }

  /**
   * The loan is handed over on the loop, in its turn.
   *
   * @param ahead for one that has had its turn, but too little room, and for producers' searches
   */
  synchronized void lend(long bytes, boolean ahead, Executor loop, Consumer<Loan> granted) {
    var waiter = new Waiter(bytes, loop, granted);
    if (ahead) {
      line.addFirst(waiter);
    } else {
      line.addLast(waiter);
    }
    serveLine();
  }

  private synchronized boolean tryTake(long bytes) {
    if (isFull()) {
      return false;
    }
    lentBytes += bytes;
    return true;
  }

  private synchronized void giveBack(long bytes) {
    lentBytes -= bytes;
    serveLine();
  }

  private void serveLine() {
    while (!line.isEmpty() && tryTake(line.getFirst().bytes())) {
      Waiter next = line.removeFirst();
      var loan = new Loan(next.bytes());
      TaskQueue.offer(next.loop(), () -> next.granted().accept(loan));
    }
  }

  /** One read's part of the room. */
  public final class Loan extends ReadMemory {
    private final List<ProtoWriter> pooled = new ArrayList<>(0);
    private long bytes;

    private Loan(long bytes) {
      super(bytes);
      this.bytes = bytes;
    }

    /** Once the read is over, gives back what it has not used. */
    public void settle() {
      long unused = bytes - usedBytes();
      bytes -= unused;
      if (unused > 0) {
        giveBack(unused);
      }
    }

    /** The payloads must not be used afterwards. */
    public void release() {
      reuse();
      settle();
    }

    @Override
    public void reuse() {
      super.reuse();
      if (!pooled.isEmpty()) {
        synchronized (spare) {
          pooled.forEach(spare::giveBack);
        }
        pooled.clear();
      }
    }

    @Override
    protected boolean extend(long more) {
      boolean taken = tryTake(more);
      bytes += taken ? more : 0;
      return taken;
    }

    @Override
    protected int capacityFor(int payloadBytes) {
      return isPooled(payloadBytes) ? BufferSizes.capacityFor(payloadBytes) : payloadBytes;
    }

    @Override
    protected byte[] allocate(int payloadBytes) {
      if (!isPooled(payloadBytes)) {
        return new byte[payloadBytes];
      }
      synchronized (spare) {
        pooled.add(spare.take(payloadBytes));
      }
      return pooled.getLast().array();
    }

    private static boolean isPooled(int payloadBytes) {
      return payloadBytes > MIN_POOLED_BYTES && payloadBytes <= MAX_POOLED_BYTES;
    }
  }
}
