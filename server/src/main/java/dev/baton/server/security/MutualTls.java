package dev.baton.server.security;

import dev.baton.kafka.socket.TlsPort;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** The TLS of a Kafka listener whose clients must show a certificate. */
public final class MutualTls implements TlsPort {
  /** Each has its own cache of sessions, so none is resumed past a revocation. */
  private record Context(Certificates own, ClientTrust trust, SslContext ssl) {}

  private final Tls failures;
  private final Supplier<Certificates> own;
  private final Supplier<ClientTrust> trust;
  private Context context;

  public MutualTls(Supplier<Certificates> own, Supplier<ClientTrust> trust) {
    this.failures = new Tls(TlsFiles.Port.KAFKA, own);
    this.own = own;
    this.trust = trust;
    context = contextOf(own.get(), trust.get());
  }

  @Override
  public Side newSide() {
    Context current = currentContext();
    SSLEngine engine = current.ssl.newEngine(ByteBufAllocator.DEFAULT);
    return new Side(engine, () -> new Shown(engine, current.trust));
  }

  @Override
  public void failed(InetAddress client, SSLException cause) {
    failures.failed(client, cause);
  }

  private synchronized Context currentContext() {
    if (!context.own.equals(own.get()) || !context.trust.equals(trust.get())) {
      context = contextOf(own.get(), trust.get());
    }
    return context;
  }

  private static Context contextOf(Certificates own, ClientTrust trust) {
    var builder = own.serverBuilder().get().trustManager(trust).clientAuth(ClientAuth.REQUIRE);
    try {
      // BoringSSL asks for no P-521, Ed25519 or RSA-PSS certificate, and Netty cannot make it.
      return new Context(own, trust, builder.sslProvider(SslProvider.JDK).build());
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Shown implements ClientCertificate {
    private final X509Certificate[] chain;
    private final String user;
    private ClientTrust passed;

    /** It may begin in the past for a resumed session, whose handshake checks no dates. */
    private long nextExpiryMs;

    Shown(SSLEngine engine, ClientTrust passed) {
      this.passed = passed;
      try {
        chain =
            Stream.of(engine.getSession().getPeerCertificates())
                .map(X509Certificate.class::cast)
                .toArray(X509Certificate[]::new);
        user = passed.userOf(chain[0]);
        nextExpiryMs = Certificates.nextExpiryMs(Stream.of(chain), Long.MIN_VALUE);
      } catch (SSLPeerUnverifiedException | CertificateException e) {
        throw new IllegalStateException("a handshake has ended without a usable certificate", e);
      }
    }

    @Override
    public String user() {
      return user;
    }

    @Override
    public boolean isTrusted() {
      ClientTrust latest = trust.get();
      if (!latest.equals(passed) && latest.stillTrusts(chain, passed)) {
        passed = latest;
      }
      return latest.equals(passed) && !hasExpired();
    }

    /** A client may send certificates that its path does not need, and those may expire. */
    private boolean hasExpired() {
      long nowMs = System.currentTimeMillis();
      if (nowMs > nextExpiryMs && passed.isCurrent(chain)) {
        nextExpiryMs = Certificates.nextExpiryMs(Stream.of(chain), nowMs);
      }
      return nowMs > nextExpiryMs;
    }
  }
}
