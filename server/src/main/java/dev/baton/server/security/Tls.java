package dev.baton.server.security;

import dev.baton.kafka.socket.TlsPort;
import dev.baton.server.net.Address;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.RateLimitedLog;
import dev.baton.server.security.TlsFiles.Port;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.slf4j.LoggerFactory;

/** TLS on one port. A connection keeps the certificates that were current when it opened. */
public final class Tls implements Encryption, TlsPort {
  /** A connection is often closed because it is stuck, so its close_notify cannot be waited for. */
  private static final long CLOSE_NOTIFY_MS = 100;

  private final Port port;
  private final Supplier<Certificates> certificates;
  private final RateLimitedLog warnings = new RateLimitedLog(LoggerFactory.getLogger(Tls.class));

  public Tls(Port port, Supplier<Certificates> certificates) {
    this.port = port;
    this.certificates = certificates;
  }

  @Override
  public void accepted(Channel channel) {
    Certificates current = certificates.get();
    SslContext context = port == Port.PEER ? current.peerServer() : current.server();
    String host = ((InetSocketAddress) channel.remoteAddress()).getHostString();
    add(channel, context.newHandler(channel.alloc()), onThisPort(host));
  }

  @Override
  public Side newSide() {
    return new Side(certificates.get().server().newEngine(ByteBufAllocator.DEFAULT), () -> null);
  }

  @Override
  public void failed(InetAddress client, SSLException cause) {
    complain(onThisPort(client.getHostAddress()), rootCause(cause));
  }

  @Override
  public void dialled(Channel channel, Address remote) {
    SslContext context = certificates.get().peerClient();
    SslHandler handler = context.newHandler(channel.alloc(), remote.host(), remote.port());
    add(channel, handler, "the peer at " + remote);
  }

  /** The outer messages of a failed handshake say only that it failed. */
  public static String rootCause(Throwable failure) {
    Throwable root = failure;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    return root instanceof NotSslRecordException
        ? "it does not use TLS" // Netty's message would show what was sent, which may be a secret.
        : String.valueOf(root.getMessage()).replaceAll("\\p{Cntrl}", "?");
  }

  private void add(Channel channel, SslHandler handler, String otherEnd) {
    handler.setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_MS);
    channel.pipeline().addFirst(handler, new Failures(otherEnd));
  }

  private String onThisPort(String host) {
    return host + " on the " + port.name().toLowerCase(Locale.ROOT) + " port";
  }

  private synchronized void complain(String otherEnd, String reason) {
    warnings.warn("TLS failed with " + otherEnd + ": " + reason);
  }

  /** Logs what goes wrong in TLS, and passes it on as a broken connection. */
  private final class Failures extends ChannelInboundHandlerAdapter {
    private final String otherEnd;

    Failures(String otherEnd) {
      this.otherEnd = otherEnd;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof DecoderException || cause instanceof SSLException) {
        String reason = rootCause(cause);
        complain(otherEnd, reason);
        context.fireExceptionCaught(new SSLException(reason));
      } else {
        context.fireExceptionCaught(cause);
      }
    }
  }
}
