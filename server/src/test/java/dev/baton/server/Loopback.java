package dev.baton.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;

/** Sockets that tests open for themselves. */
public final class Loopback {
  public static final InetSocketAddress ANY_PORT = at(0);
  public static final String SECRET = "correct-horse-battery";

  /** Only a failing test waits this long. */
  public static final int PATIENCE_SECONDS = 30;

  private Loopback() {}

  public static InetSocketAddress at(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port);
  }

  public static String address(int port) {
    return "127.0.0.1:" + port;
  }

  public static int portOf(ChannelFuture binding) {
    return ((InetSocketAddress) binding.syncUninterruptibly().channel().localAddress()).getPort();
  }

  /** Until something accepts on it, it is like a frozen process: connections open, then hang. */
  public static ServerSocket listen() throws IOException {
    var socket = new ServerSocket();
    socket.bind(ANY_PORT);
    socket.setSoTimeout(PATIENCE_SECONDS * 1000);
    return socket;
  }

  /**
   * Holds a port without listening, so that connections to it are refused. Linux gives it to nobody
   * who asks for any port, but lets a server listen there that asks for it by number.
   */
  public static Socket deadPort() throws IOException {
    var socket = new Socket();
    socket.setReuseAddress(true);
    socket.bind(ANY_PORT);
    return socket;
  }

  public static Socket connect(int port) throws IOException {
    var socket = new Socket();
    socket.connect(at(port));
    socket.setSoTimeout(PATIENCE_SECONDS * 1000);
    return socket;
  }

  public static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T item = queue.poll(PATIENCE_SECONDS, SECONDS);
    assertThat(item).as("the next item").isNotNull();
    return item;
  }

  public static void stop(EventLoopGroup loops) {
    loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }
}
