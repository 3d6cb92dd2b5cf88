package dev.baton.bench.light;

import dev.baton.bench.client.Count;
import dev.baton.bench.client.Recorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;

/**
 * The one thread on which all light clients run, with its sockets and timers. It wakes once a
 * millisecond, for all the timers and answers that are due: waking up for each would cost more than
 * the work that it does.
 */
final class Loop implements AutoCloseable {
  private static final int BUFFER_BYTES = 256 << 10;

  /** The most that the JDK takes from the kernel at once. */
  private static final int SOCKETS_A_TURN = 1_024;

  final Recorder recorder;
  final Selector selector;
  final ByteBuffer incoming = ByteBuffer.allocateDirect(BUFFER_BYTES);
  final RandomGenerator random;
  final LongAdder produceRequests = new LongAdder();
  final LongAdder fetches = new LongAdder();

  /** As any client last heard of them. */
  Collection<Node> latestBrokers = List.of();

  private final List<Node> bootstrap = new ArrayList<>();
  private final Timers timers;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Long> closed = new CompletableFuture<>();
  private ByteBuffer outgoing = ByteBuffer.allocateDirect(BUFFER_BYTES);

  Loop(Recorder recorder, String bootstrapServers, long seed) {
    this.recorder = recorder;
    this.timers = new Timers(nowNanos());
    this.random = new SplittableRandom(seed);
    recorder.meters.add(Count.PRODUCE_REQUESTS, produceRequests::sum);
    recorder.meters.add(Count.FETCHES, fetches::sum);
    for (String server : bootstrapServers.trim().split("\\s*,\\s*", -1)) {
      bootstrap.add(new Node(-1 - bootstrap.size(), Utils.getHost(server), Utils.getPort(server)));
    }
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    recorder.startThread("bench-light", this::run);
  }

  /**
   * Where a client that starts now finds the brokers. One that starts after the warm-up is given
   * their present addresses, as an application must be once the cluster it knew is switched off.
   */
  List<Node> bootstrap() {
    if (latestBrokers.isEmpty() || !recorder.clock.isTimed(nowNanos())) {
      return bootstrap;
    }
    List<Node> present = new ArrayList<>();
    latestBrokers.forEach(
        each -> present.add(new Node(-1 - present.size(), each.host(), each.port())));
    return present;
  }

  long nowNanos() {
    return recorder.clock.nowNanos();
  }

  long nanosIn(long ms) {
    return nowNanos() + TimeUnit.MILLISECONDS.toNanos(ms);
  }

  void at(long nanos, Runnable action) {
    timers.add(nanos, action);
  }

  void after(long ms, Runnable action) {
    at(nanosIn(ms), action);
  }

  /** Repeats an action for as long as a condition holds. Clients start out of step. */
  void every(long ms, BooleanSupplier condition, Runnable action) {
    after(random.nextLong(ms), () -> repeat(ms, condition, action));
  }

  /** For other threads. Does nothing once the loop is closed. */
  void execute(Runnable action) {
    tasks.add(action);
  }

  /** For other threads. Returns 0 once the loop is closed. */
  long count(LongSupplier amount) {
    return CompletableFuture.supplyAsync(amount::getAsLong, this::execute)
        .applyToEither(closed, either -> either)
        .join();
  }

  /** An empty buffer for one request, which must be written before the next is begun. */
  ByteBuffer outgoing(int bytes) {
    if (outgoing.capacity() < bytes) {
      outgoing = ByteBuffer.allocateDirect(2 * bytes);
    }
    return outgoing.clear();
  }

  /** A fault of the bench's own fails the run. */
  void crashed(Throwable cause) {
    StackTraceElement[] trace = cause.getStackTrace();
    recorder.violations.add(
        Recorder.UNCHECKED,
        "a light client crashed: " + cause + (trace.length == 0 ? "" : " at " + trace[0]));
  }

  @Override
  public void close() {
    closed.complete(0L);
  }

  private void repeat(long ms, BooleanSupplier condition, Runnable action) {
    if (condition.getAsBoolean()) {
      after(ms, () -> repeat(ms, condition, action));
      action.run();
    }
  }

  private void run() {
    try (selector) {
      while (!closed.isDone()) {
        LockSupport.parkNanos(timers.nextTickNanos() - nowNanos());
        long fromNanos = nowNanos();
        int served = selector.selectNow(key -> socketOf(key).serve());
        for (Runnable task; (task = tasks.poll()) != null; ) {
          guarded(task);
        }
        timers.fireUntil(nowNanos(), this::guarded);
        // Timers run in every turn, so the send delay does not show how long answers lie unread.
        if (served >= SOCKETS_A_TURN && recorder.clock.isTimed(fromNanos)) {
          recorder.add(Count.BEHIND_MS, TimeUnit.NANOSECONDS.toMillis(nowNanos() - fromNanos));
        }
      }
      selector.keys().forEach(key -> socketOf(key).close());
    } catch (IOException e) {
      crashed(e);
    } finally {
      close();
    }
  }

  private static Socket socketOf(SelectionKey key) {
    return (Socket) key.attachment();
  }

  private void guarded(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      crashed(e);
    }
  }
}
