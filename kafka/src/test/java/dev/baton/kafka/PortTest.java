package dev.baton.kafka;

import static dev.baton.kafka.Samples.hello;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.junit.jupiter.api.Test;

class PortTest extends OnFakeRealm {
  private final AtomicInteger refusals = new AtomicInteger();
  private volatile boolean outOfFiles;

  @Test
  void aNodeThatStarvesAgainWhileItIsOutOfFilesListensInTheEnd() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try {
      var server =
          new ServerBootstrap()
              .group(loops)
              .channelFactory((ChannelFactory<ServerChannel>) this::newSocket)
              .childHandler(new ChannelInboundHandlerAdapter());
      var port =
          new Port(realm.old, server, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      outOfFiles = true;
      realm.run(port::pause);
      realm.await(() -> refusals.get() > 0);

      realm.run(port::pause);

      outOfFiles = false;
      realm.await(() -> isListening(port));
      port.close();
    } finally {
      loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }
  }

  @Test
  void aPauseDoesNotWaitForTheAcceptingLoop() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    var server =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childHandler(new ChannelInboundHandlerAdapter());
    var port =
        new Port(realm.old, server, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    var stall = new CompletableFuture<Void>();
    try {
      loops.execute(stall::join);
      realm.run(() -> realm.old.starved = true);

      realm.run(port::pause);

      assertThat(isListening(port)).isFalse();
    } finally {
      stall.complete(null);
      port.close();
      loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }
  }

  @Test
  void aStarvedProtocolLoopDropsItsOwnClientsBeforeItsTurnEnds() throws Exception {
    try (var shared = new FakeRealm(/* protocolLoopServesClients= */ true);
        var first = new RawClient(shared.old);
        var second = new RawClient(shared.old)) {
      // Each of the two loops has one.
      for (RawClient each : List.of(first, second)) {
        each.call(hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
      }
      shared.run(() -> {});

      boolean dropped =
          shared.get(
              () -> {
                shared.old.starved = true;
                shared.old.cutOff = true;
                shared.old.changeListener.run();
                return first.isEndedByBroker() && second.isEndedByBroker();
              });

      assertThat(dropped).isTrue();
    }
  }

  /** A close would reset them, over whatever they have sent. */
  @Test
  void aPauseTakesTheConnectionsThatTheKernelHasAccepted() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    var taken = new AtomicInteger();
    var server =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel connection) {
                    taken.incrementAndGet();
                  }
                });
    var port =
        new Port(realm.old, server, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    try (var waiting = new Socket()) {
      waiting.connect(port.address());

      realm.run(port::pause);

      realm.await(() -> taken.get() == 1);
    } finally {
      port.close();
      loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }
  }

  /** With TCP_DEFER_ACCEPT, the kernel takes a handshake for unfinished until bytes follow. */
  @Test
  void andThoseWhoseHandshakeIsUnderWayThoughItRefusesNewOnes() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    var server =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .option(EpollChannelOption.TCP_DEFER_ACCEPT, 60)
            .childHandler(
                new ChannelInboundHandlerAdapter() {
                  @Override
                  public void channelRead(ChannelHandlerContext context, Object bytes) {
                    var _ = context.writeAndFlush(bytes);
                  }
                });
    var port =
        new Port(realm.old, server, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    try (var dialling = new Socket()) {
      dialling.connect(port.address());

      realm.run(() -> realm.old.starved = true);
      realm.run(port::pause);
      loops.submit(() -> {}).sync();
      dialling.getOutputStream().write(7);

      assertThat(dialling.getInputStream().read()).isEqualTo(7);
      assertThat(isListening(port)).isFalse();
    } finally {
      port.close();
      loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }
  }

  /** Linux gives a new socket the lowest free descriptor, so one of these gets the port's. */
  @Test
  void aSecondPauseLeavesAloneTheSocketThatHasItsDescriptorNow() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    var server =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childHandler(new ChannelInboundHandlerAdapter());
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var port = new Port(realm.old, server, anyPort);
    var others = new ArrayList<ServerSocketChannel>();
    try {
      realm.run(() -> realm.old.starved = true);
      realm.run(port::pause);
      loops.submit(() -> {}).sync();
      while (others.size() < 32) {
        var other = ServerSocketChannel.open().bind(anyPort);
        others.add(other);
        other.configureBlocking(false);
      }
      for (var other : others) {
        SocketChannel.open(other.getLocalAddress()).close();
      }

      realm.run(port::pause);
      loops.submit(() -> {}).sync();

      for (var other : others) {
        try (var waiting = other.accept()) {
          assertThat(waiting).isNotNull();
        }
      }
    } finally {
      for (var other : others) {
        other.close();
      }
      port.close();
      loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }
  }

  private ServerChannel newSocket() {
    if (outOfFiles) {
      refusals.incrementAndGet();
      throw new ChannelException("Too many open files");
    }
    return new EpollServerSocketChannel();
  }

  private static boolean isListening(Port port) {
    try (var socket = new Socket()) {
      socket.connect(port.address());
      return true;
    } catch (IOException refused) {
      return false;
    }
  }
}
