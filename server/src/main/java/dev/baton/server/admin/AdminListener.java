package dev.baton.server.admin;

import dev.baton.core.api.Sender;
import dev.baton.kafka.socket.BootClock;
import dev.baton.kafka.socket.ClientSocket;
import dev.baton.kafka.socket.Stalls;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.RateLimitedLog;
import dev.baton.server.net.Sockets;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/** The admin port. It has a loop of its own, so that HTTP and JSON never delay the core. */
public final class AdminListener {
  static final int MAX_BODY_BYTES = 256 << 10;
  private static final int MAX_CONNECTIONS = 128;
  private static final long MAX_CONNECTION_MS = 20_000;

  private final EventLoop loop;
  private final Encryption encryption;
  private final AdminGate gate;
  private final Stalls stalls;
  private final RateLimitedLog warnings =
      new RateLimitedLog(LoggerFactory.getLogger(AdminListener.class));
  private int connections;

  public AdminListener(EventLoop loop, Encryption encryption, AdminGate gate, LongSupplier lostMs) {
    this.loop = loop;
    this.encryption = encryption;
    this.gate = gate;
    this.stalls = new Stalls(List.of(loop), BootClock::nanos, lostMs);
  }

  /** The port stays open until the loop ends. */
  public ChannelFuture bind(InetSocketAddress address, Consumer<Throwable> fatal) {
    return Sockets.listen(loop, loop, address, this::accept, fatal);
  }

  private void accept(SocketChannel channel) {
    if (connections >= MAX_CONNECTIONS) {
      warnings.warn("Refusing admin connections, as " + MAX_CONNECTIONS + " are open");
      var _ = channel.close();
      return;
    }
    connections++;
    Future<?> closing = Sockets.closeAfter(channel, MAX_CONNECTION_MS);
    LongConsumer prolong =
        extraMs -> {
          closing.cancel(false);
          var _ = Sockets.closeAfter(channel, MAX_CONNECTION_MS + extraMs);
        };
    channel.closeFuture().addListener(_ -> connections--);
    encryption.accepted(channel);
    var socket = (Socket) ((UnixChannel) channel).fd();
    long arrivedAfterMs = stalls.polledAtMs();
    var firstByte = new FirstByte(socket);
    Sender sender =
        () ->
            ClientSocket.isEstablished(socket)
                && !stalls.anySince(arrivedAfterMs)
                && !firstByte.wentUnanswered();
    String host = channel.remoteAddress().getHostString();
    var connection = new AdminConnection(gate, warnings, host, sender, firstByte, prolong);
    var wholeRequests =
        new HttpObjectAggregator(MAX_BODY_BYTES, /* closeOnExpectationFailed= */ true) {
          @Override
          protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage head) {
            connection.refuseOversized(context);
          }
        };
    channel.pipeline().addLast(firstByte, new HttpServerCodec(), wholeRequests, connection);
  }
}
