package dev.baton.kafka;

import static java.util.Objects.requireNonNull;

import dev.baton.kafka.listener.Listener;
import dev.baton.kafka.socket.ClientSocket;
import dev.baton.kafka.socket.SocketLoop;
import dev.baton.kafka.wire.Acceptor;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;

/** Takes each accepted socket out of the channel that Netty has made for it. */
final class SocketAcceptor {
  private final Acceptor acceptor;
  private final Map<ScheduledExecutorService, SocketLoop> sockets = new HashMap<>();
  private final List<EventLoop> loops;

  SocketAcceptor(Acceptor acceptor, List<EventLoop> loops) {
    this.acceptor = acceptor;
    this.loops = loops;
    loops.forEach(loop -> sockets.put(loop, new SocketLoop((IoEventLoop) loop)));
  }

  /** The handler of that listener's port. */
  ChannelHandler handlerFor(Listener listener) {
    return new ChannelInboundHandlerAdapter() {
      // A port that has been paused is bound again.
      @Override
      public boolean isSharable() {
        return true;
      }

      @Override
      public void channelRead(ChannelHandlerContext port, Object socket) throws IOException {
        accept(listener, (EpollSocketChannel) socket);
      }
    };
  }

  private void accept(Listener listener, EpollSocketChannel channel) throws IOException {
    int fd = channel.fd().intValue();
    if (!acceptor.accept(
        listener,
        channel.remoteAddress().getAddress(),
        // Nothing has been sent yet, so this counts from the handshake.
        channel.tcpInfo().lastDataSent(),
        (loop, owner) -> new ClientSocket(fd, socketsOf(loop), owner))) {
      channel.fd().close();
    }
  }

  /** Call it off the event loops, once the port is closed. */
  void closeSockets() {
    loops.forEach(loop -> loop.submit(socketsOf(loop)::closeAll).awaitUninterruptibly());
  }

  private SocketLoop socketsOf(ScheduledExecutorService loop) {
    return requireNonNull(sockets.get(loop));
  }
}
