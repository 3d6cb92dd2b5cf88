package dev.baton.server.net;

import static io.netty.channel.ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Event loops, ports and outgoing connections, on Netty's epoll transport. */
public final class Sockets {
  private static final int KEEPALIVE_SECONDS = 5;
  private static final int ACCEPTS_PER_TURN = 1_000;

  private Sockets() {}

  /** Why Netty's native library cannot be used, if so. Nothing else here works then. */
  public static Optional<String> whyUnavailable() {
    return Optional.ofNullable(Epoll.unavailabilityCause())
        .map(
            cause ->
                "a node needs Linux on x86-64 or AArch64, and a java.io.tmpdir from which it may"
                    + " load libraries: "
                    + cause);
  }

  public static EventLoopGroup newLoops(String name, int threads) {
    return new MultiThreadIoEventLoopGroup(
        threads, new DefaultThreadFactory(name, /* daemon= */ true), ioHandlers()) {
      @Override
      protected IoEventLoop newChild(Executor thread, IoHandlerFactory handlers, Object... unused) {
        return new PacedLoop(this, thread);
      }
    };
  }

  /** One that never waits for a beat, as all that it passes on has been gathered already. */
  public static EventLoop newPromptLoop(String name) {
    return new SingleThreadIoEventLoop(
        null, new DefaultThreadFactory(name, /* daemon= */ true), ioHandlers());
  }

  /**
   * Left to itself, Netty accepts one connection in each turn of an epoll loop. A busy loop's turns
   * are long, so clients that reconnect together would time out in the kernel's queue, and come
   * again, for minutes.
   *
   * @param fatal hears if the port can never accept again
   */
  public static ServerBootstrap server(
      EventLoopGroup accepting, EventLoopGroup serving, Consumer<Throwable> fatal) {
    ChannelFactory<ServerChannel> ports =
        () -> {
          ServerChannel port = new EpollServerSocketChannel();
          port.pipeline().addLast(new AcceptFailures(fatal));
          return port;
        };
    var acceptMany =
        new ServerChannelRecvByteBufAllocator()
            .respectMaybeMoreData(false)
            .maxMessagesPerRead(ACCEPTS_PER_TURN);
    return new ServerBootstrap()
        .group(accepting, serving)
        .channelFactory(ports)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.RECVBUF_ALLOCATOR, acceptMany);
  }

  public static ChannelFuture listen(
      EventLoopGroup accepting,
      EventLoopGroup serving,
      InetSocketAddress address,
      Consumer<SocketChannel> accept,
      Consumer<Throwable> fatal) {
    var initializer =
        new ChannelInitializer<SocketChannel>() {
          @Override
          protected void initChannel(SocketChannel channel) {
            accept.accept(channel);
          }
        };
    return listener(accepting, serving, fatal).childHandler(initializer).bind(address);
  }

  /** Its connections probe a silent sender, so that those abandoned during a cut are closed. */
  private static ServerBootstrap listener(
      EventLoopGroup accepting, EventLoopGroup serving, Consumer<Throwable> fatal) {
    return server(accepting, serving, fatal)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_SECONDS)
        .childOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_SECONDS);
  }

  /** Its connections close once sent bytes stay unacknowledged for the given time. */
  public static Bootstrap dialer(EventLoopGroup loops, int unacknowledgedMs) {
    return new Bootstrap()
        .group(loops)
        .option(ChannelOption.TCP_NODELAY, true)
        .channel(EpollSocketChannel.class)
        .option(EpollChannelOption.TCP_USER_TIMEOUT, unacknowledgedMs)
        .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
  }

  /** As TCP has measured it, so a late loop adds nothing. Zero if there is no open connection. */
  public static int roundTripMs(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isActive()
        ? (int) (socket.tcpInfo().rtt() / 1000)
        : 0;
  }

  public static void setUnacknowledgedMs(Channel channel, int unacknowledgedMs) {
    channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, unacknowledgedMs);
  }

  /** Cancelling the result keeps the connection open. */
  public static Future<?> closeAfter(Channel channel, long delayMs) {
    Runnable close = () -> channel.close().addListener(FIRE_EXCEPTION_ON_FAILURE);
    Future<?> timer = channel.eventLoop().schedule(close, delayMs, MILLISECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
    return timer;
  }

  static IoHandlerFactory ioHandlers() {
    return EpollIoHandler.newFactory();
  }
}
