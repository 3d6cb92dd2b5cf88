package dev.baton.kafka;

import dev.baton.core.api.Broker;
import dev.baton.kafka.wire.Acceptor;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The socket that listens for clients. A starved node hides it for a while. The kernel then refuses
 * clients at once, where the node would take seconds to accept and drop them all.
 */
final class Port {
  private static final long CHECK_MS = 250;
  private static final int MAX_BACKLOG = 4_096;

  /** What Netty needs for a peer's address and port. */
  private static final int ADDRESS_BYTES = 26;

  private static final int SOL_SOCKET = 1;
  private static final int SO_BINDTOIFINDEX = 62;
  private static final int NO_SUCH_INTERFACE = Integer.MAX_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(Port.class);

  /**
   * A failed attempt may have had no socket, and closing its stand-in would throw. A closed port's
   * descriptor may be another socket's by now.
   */
  private static final ChannelFutureListener CLOSE_IF_BOUND =
      attempt -> {
        if (attempt.isSuccess() && attempt.channel().isOpen()) {
          closeBehindBacklog((UnixChannel) attempt.channel());
        }
      };

  private final Broker broker;
  private final ServerBootstrap server;
  private final InetSocketAddress address;
  private ChannelFuture listening;
  private boolean active = true;
  private boolean paused;
  private boolean closed;

  /** Call it off the event loops. */
  Port(Broker broker, ServerBootstrap server, InetSocketAddress bind) {
    this.broker = broker;
    this.server = server;
    listening = server.bind(bind).awaitUninterruptibly();
    if (!listening.isSuccess()) {
      throw new UncheckedIOException(failure(bind), new IOException(listening.cause()));
    }
    address = (InetSocketAddress) listening.channel().localAddress();
  }

  InetSocketAddress address() {
    return address;
  }

  /** For the protocol loop. Tells the realm from now on how full the port is. */
  synchronized void keepReporting(Acceptor acceptor) {
    broker.setConnectionsPercent(closed ? 0 : acceptor.connectionsPercent());
    broker.noteWriteDelays(acceptor.takeWriteDelays());
    if (!closed) {
      broker.scheduler().after(CHECK_MS, () -> keepReporting(acceptor));
    }
  }

  /** For the protocol loop. The port listens again once the node is no longer starved. */
  synchronized void pause() {
    if (active && listening.isDone()) {
      // The accepting loop is starved too, and clients whom this node drops are back in 50 ms.
      hideIfBound(listening);
    } else if (active) {
      var _ = listening.addListener((ChannelFutureListener) this::hideIfBound);
    }
    active = false;
    if (!paused) {
      paused = true;
      broker.scheduler().after(CHECK_MS, this::resumeIfWell);
    }
  }

  /** Call it off the event loops. */
  void close() {
    ChannelFuture last;
    synchronized (this) {
      closed = true;
      last = listening;
    }
    if (last.awaitUninterruptibly().isSuccess()) {
      last.channel().close().awaitUninterruptibly();
    }
  }

  /**
   * A close would reset the handshakes that are under way, and kafkajs drops a batch that it has
   * sent behind one. A port that is bound to no interface completes those, and gets no new ones.
   */
  private synchronized void hideIfBound(ChannelFuture attempt) {
    if (!closed && attempt.isSuccess() && attempt.channel().isOpen()) {
      var listener = (Socket) ((UnixChannel) attempt.channel()).fd();
      try {
        listener.setIntOpt(SOL_SOCKET, SO_BINDTOIFINDEX, NO_SUCH_INTERFACE);
      } catch (IOException e) {
        LOG.warn("Cannot hide the Kafka port {}: {}", address, e.getMessage());
      }
    }
  }

  /**
   * A close resets the connections that the kernel has accepted and the node has not, and kafkajs
   * drops a batch that it has sent on one. So those are taken first. A starved node can stand still
   * anywhere, so nothing is done between the last of them and the end of listening.
   */
  private static void closeBehindBacklog(UnixChannel port) throws IOException {
    var listener = (Socket) port.fd();
    var waiting = new ArrayList<Integer>();
    byte[] peer = new byte[ADDRESS_BYTES];
    try {
      int fd;
      while (waiting.size() < MAX_BACKLOG && (fd = listener.accept(peer)) >= 0) {
        waiting.add(fd);
      }
      listener.shutdown();
    } finally {
      for (int fd : waiting) {
        var connection = new EpollSocketChannel(fd);
        if (connection.remoteAddress() == null) {
          connection.fd().close();
        } else {
          port.pipeline().fireChannelRead(connection);
        }
      }
      var _ = port.close();
    }
  }

  private synchronized void resumeIfWell() {
    if (closed) {
      return;
    }
    if (!broker.isStarved() && listening.isDone()) {
      if (active && listening.isSuccess()) {
        paused = false;
        return;
      }
      if (listening.isSuccess()) {
        // Only a privileged process may undo the binding, so the port is made anew.
        var _ = listening.addListener(CLOSE_IF_BOUND);
      } else {
        LOG.warn("Trying again: {}", failure(address));
      }
      listening = server.bind(address);
      active = true;
    }
    broker.scheduler().after(CHECK_MS, this::resumeIfWell);
  }

  private String failure(InetSocketAddress bind) {
    return "cannot listen for Kafka clients on " + bind + ": " + listening.cause().getMessage();
  }
}
