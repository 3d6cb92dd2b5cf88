package dev.baton.kafka.socket;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.baton.kafka.memory.Limits;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One socket's TLS handshake. Each read is a step in the loop's {@link HandshakeQueue}, during
 * which the engine belongs to that queue's thread, and the socket is not read.
 */
final class Handshake {
  /**
   * What came of a step.
   *
   * @param plain what the client sent behind its part of the handshake
   */
  @SuppressWarnings("ArrayRecordComponent") // It is neither compared nor changed.
  record Outcome(byte[] reply, byte[] plain, @Nullable Throwable failure) {}

  /** The most that a step takes, and so what a connection keeps in memory while it waits. */
  static final int STEP_BYTES = 4 << 10;

  /** Then it goes to the back, or clients that send byte by byte could keep all others waiting. */
  private static final int STEPS_PER_TICKET = 8;

  /**
   * The time left stands still during a step, and a millisecond of it must not make a busy timer.
   */
  private static final long RECHECK_MS = 1_000;

  private final SocketLoop loop;
  private final TlsPort port;
  private final Consumer<Outcome> outcomes;
  private final long startNanos = System.nanoTime();
  private Future<?> limit;
  private TlsPort.@Nullable Side side;
  private @Nullable TlsStream stream;
  private long ticket;
  private int steps;
  private boolean inStep;
  private long stepSinceNanos;
  private long stepsNanos;
  private boolean hasReplied;
  private boolean abandoned;

  /** The outcomes come on the loop. Running out of time is one too. */
  Handshake(SocketLoop loop, TlsPort port, Consumer<Outcome> outcomes) {
    this.loop = loop;
    this.port = port;
    this.outcomes = outcomes;
    limit = loop.events.schedule(this::checkTime, Limits.LOGIN_MS, MILLISECONDS);
  }

  boolean isInStep() {
    return inStep;
  }

  boolean hasReplied() {
    return hasReplied;
  }

  /** How long its steps have waited and run, which is no fault of the client's. */
  long nodeMs() {
    return NANOSECONDS.toMillis(stepsNanos + (inStep ? System.nanoTime() - stepSinceNanos : 0));
  }

  /** Null before the first step, and during any. */
  @Nullable TlsStream stream() {
    return inStep ? null : stream;
  }

  /** Call it once the stream is established. */
  TlsPort.Side finish() {
    limit.cancel(false);
    return requireNonNull(side);
  }

  void take(ByteBuffer bytes) {
    byte[] input = copyOf(bytes);
    if (steps++ % STEPS_PER_TICKET == 0) {
      ticket = loop.handshakes().nextTicket();
    }
    inStep = true;
    stepSinceNanos = System.nanoTime();
    loop.handshakes()
        .add(
            ticket,
            buffers -> {
              Outcome outcome = step(input, buffers);
              loop.later(() -> stepped(outcome));
            });
  }

  /** No outcome follows. The engine is released now, or else at the end of its step. */
  void abandon() {
    abandoned = true;
    limit.cancel(false);
    if (!inStep || loop.handshakes().withdraw(ticket)) {
      release();
    }
  }

  /** On the queue's thread. The engine is made here, so a connection that waits has none. */
  private Outcome step(byte[] input, TlsStream.Buffers buffers) {
    var reply = new ByteArrayOutputStream();
    try {
      Consumer<NativeBuffer> keep = out -> reply.writeBytes(copyOf(out.bytes()));
      if (stream == null) {
        side = port.newSide();
        stream = new TlsStream(side.engine(), buffers, keep);
      }
      stream.use(buffers, keep);
      byte[] plain = copyOf(stream.decrypt(ByteBuffer.wrap(input)));
      return new Outcome(reply.toByteArray(), plain, null);
    } catch (SSLException | RuntimeException | Error e) {
      return new Outcome(reply.toByteArray(), new byte[0], e);
    }
  }

  private void stepped(Outcome outcome) {
    loop.handshakes().onTaken();
    stepsNanos += System.nanoTime() - stepSinceNanos;
    inStep = false;
    hasReplied |= outcome.reply.length > 0;
    if (abandoned) {
      release();
    } else {
      outcomes.accept(outcome);
    }
  }

  private void checkTime() {
    long leftMs = Limits.LOGIN_MS + nodeMs() - NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    if (leftMs > 0) {
      long delayMs = inStep ? Math.max(leftMs, RECHECK_MS) : leftMs;
      limit = loop.events.schedule(this::checkTime, delayMs, MILLISECONDS);
    } else {
      var late = new SSLException("the handshake took over " + Limits.LOGIN_MS + " ms");
      outcomes.accept(new Outcome(new byte[0], new byte[0], late));
    }
  }

  private void release() {
    if (stream != null) {
      stream.release();
    }
  }

  private static byte[] copyOf(ByteBuffer bytes) {
    byte[] copy = new byte[bytes.remaining()];
    bytes.get(copy);
    return copy;
  }
}
