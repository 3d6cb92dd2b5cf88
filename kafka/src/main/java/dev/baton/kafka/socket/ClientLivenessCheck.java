package dev.baton.kafka.socket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;

/**
 * Finds out whether a request's client still has its socket open.
 *
 * <p>A request that the network has held back arrives before its client's close, however old both
 * are. So the first byte of the answer, which is always the same, is sent ahead. The client's
 * kernel acknowledges it if the socket is open, and resets the connection if not.
 */
public final class ClientLivenessCheck {
  private static final long PATIENCE_MS = 5_000;
  private static final long LONGEST_PAUSE_MS = 16;

  private enum State {
    RUNNING,
    ANSWERED,
    FAILED
  }

  private final TcpState socket;
  private final ScheduledExecutorService loop;
  private final BooleanSupplier sendByte;
  private final Runnable done;
  private volatile State state = State.RUNNING;
  private long waitedMs;

  /**
   * @param sendByte is asked again and again, and says whether the kernel has the byte by now
   */
  public ClientLivenessCheck(
      TcpState socket, ScheduledExecutorService loop, BooleanSupplier sendByte, Runnable done) {
    this.socket = socket;
    this.loop = loop;
    this.sendByte = sendByte;
    this.done = done;
  }

  /** Any thread may call this and the two questions. All else runs on the loop. */
  public void start() {
    loop.execute(this::look);
  }

  public boolean isRunning() {
    return state == State.RUNNING;
  }

  public boolean hasFailed() {
    return state == State.FAILED;
  }

  private void look() {
    boolean answered = socket.isOpen() && sendByte.getAsBoolean() && socket.isAllAcknowledged();
    // A reset empties the kernel's queue too, so this is asked afterwards.
    boolean open = socket.isEstablished();
    if (open && !answered && waitedMs < PATIENCE_MS) {
      long pauseMs = Math.clamp(waitedMs / 8, 1, LONGEST_PAUSE_MS);
      waitedMs += pauseMs;
      var _ = loop.schedule(this::look, pauseMs, MILLISECONDS);
    } else {
      state = open && answered ? State.ANSWERED : State.FAILED;
      done.run();
    }
  }
}
