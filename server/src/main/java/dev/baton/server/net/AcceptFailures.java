package dev.baton.server.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.Errors.NativeIoException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Handles a port's failures to accept. Most pass, such as a lack of file descriptors, and the port
 * rests meanwhile. But a socket that has stopped listening, as after {@code ss --kill}, never
 * listens again, and a node that nobody can reach must not look healthy.
 */
final class AcceptFailures extends ChannelInboundHandlerAdapter {
  private static final int EINVAL = 22;
  private static final int REST_MS = 200;

  private final Consumer<Throwable> fatal;
  private final RateLimitedLog warnings =
      new RateLimitedLog(LoggerFactory.getLogger(Sockets.class));

  AcceptFailures(Consumer<Throwable> fatal) {
    this.fatal = fatal;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Channel port = context.channel();
    String address = NetUtil.toSocketAddressString((InetSocketAddress) port.localAddress());
    if (cause instanceof NativeIoException failure && failure.expectedErr() == -EINVAL) {
      var _ = port.close();
      fatal.accept(new IOException("the socket that listens on " + address + " was destroyed"));
    } else {
      warnings.warn("Cannot accept connections on " + address + ": " + cause.getMessage());
      port.config().setAutoRead(false);
      var _ =
          port.eventLoop().schedule(() -> port.config().setAutoRead(true), REST_MS, MILLISECONDS);
    }
  }
}
