package dev.baton.bench.light;

import dev.baton.bench.client.Count;
import dev.baton.bench.client.Recorder;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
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
@SuppressWarnings("FutureReturnValueIgnored") // Failures are caught where they happen.
final class Loop implements AutoCloseable {
  final Recorder recorder;
  final RandomGenerator random;
  final LongAdder produceRequests = new LongAdder();
  final LongAdder fetches = new LongAdder();

  /** As any client last heard of them. */
  Collection<Node> latestBrokers = List.of();

  private final List<Node> bootstrap = new ArrayList<>();
  private final EventLoop thread =
      new MultiThreadIoEventLoopGroup(
              1, new DefaultThreadFactory("bench-light", true), EpollIoHandler.newFactory())
          .next();
  private final Timers timers;

  Loop(Recorder recorder, String bootstrapServers, long seed) {
    this.recorder = recorder;
    this.timers = new Timers(nowNanos());
    this.random = new SplittableRandom(seed);
    recorder.meters.add(Count.PRODUCE_REQUESTS, produceRequests::sum);
    recorder.meters.add(Count.FETCHES, fetches::sum);
    for (String server : bootstrapServers.trim().split("\\s*,\\s*", -1)) {
      bootstrap.add(new Node(-1 - bootstrap.size(), Utils.getHost(server), Utils.getPort(server)));
    }
    // Always due, so Netty polls the sockets once between ticks and never sleeps on them.
    thread.scheduleWithFixedDelay(this::tick, 0, 1, TimeUnit.NANOSECONDS);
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
    if (!thread.isShuttingDown()) {
      thread.execute(() -> guarded(action));
    }
  }

  /** For other threads. Returns 0 once the loop is closed. */
  long count(LongSupplier amount) {
    return thread.isShuttingDown()
        ? 0
        : thread.submit(amount::getAsLong).syncUninterruptibly().getNow();
  }

  /** Closing resets the connection, so that no port is left waiting for a minute. */
  ChannelFuture connect(Node node, ChannelHandler handler) {
    return new Bootstrap()
        .group(thread)
        .channel(EpollSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Stock.CONNECT_TIMEOUT_MS)
        .option(ChannelOption.SO_LINGER, 0)
        .handler(handler)
        .connect(node.host(), node.port());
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
    thread.parent().shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  private void repeat(long ms, BooleanSupplier condition, Runnable action) {
    if (condition.getAsBoolean()) {
      after(ms, () -> repeat(ms, condition, action));
      action.run();
    }
  }

  private void tick() {
    LockSupport.parkNanos(timers.nextTickNanos() - nowNanos());
    timers.fireUntil(nowNanos(), this::guarded);
  }

  private void guarded(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      crashed(e);
    }
  }
}
