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
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.slf4j.LoggerFactory;

/** TLS on one port. A connection keeps the certificates that were current when it opened. */
public final class Tls implements Encryption, TlsPort {
  /** A connection is often closed because it is stuck, so its close_notify cannot be waited for. */
  private static final long CLOSE_NOTIFY_MS = 100;

  private static final String EXPIRED =
      "a certificate with which the connection began has expired, so the peer must dial again";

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
    SslHandler handler = context.newHandler(channel.alloc());
    add(channel, handler, onThisPort(host));
    if (port == Port.PEER) {
      handler
          .handshakeFuture()
          .addListener(
              handshake -> {
                if (handshake.isSuccess()) {
                  breakAtExpiry(channel, handler.engine().getSession(), current.own());
                }
              });
    }
  }

  /**
   * A peer with a renewed certificate dials again at once. The connection ends as a broken one, and
   * only from this side, as a dialler's close would pass for its crash and start elections.
   */
  private static void breakAtExpiry(Channel channel, SSLSession session, X509Certificate own)
      throws SSLException {
    List<X509Certificate> chain =
        Stream.of(session.getPeerCertificates()).map(X509Certificate.class::cast).toList();
    long nowMs = System.currentTimeMillis();
    // The handshake of a resumed session checks no dates.
    long endMs =
        Math.min(
            Certificates.nextExpiryMs(Stream.of(own, chain.getFirst()), Long.MIN_VALUE),
            Certificates.nextExpiryMs(chain.stream(), nowMs));
    Runnable end = () -> channel.pipeline().fireExceptionCaught(new SSLException(EXPIRED));
    Future<?> timer = channel.eventLoop().schedule(end, endMs - nowMs, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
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
