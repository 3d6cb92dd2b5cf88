package dev.baton.server.security;

import static java.util.Objects.requireNonNull;

import dev.baton.server.security.TlsFiles.Port;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One reading of a node's PEM files, which has been checked to work.
 *
 * @param server for clients and operators, who prove who they are inside the connection
 * @param serverBuilder begins another context like that one
 */
public record Certificates(
    X509Certificate own,
    SslContext server,
    Supplier<SslContextBuilder> serverBuilder,
    SslContext peerServer,
    SslContext peerClient) {

  private static final Logger LOG = LoggerFactory.getLogger(Certificates.class);

  /** The node's certificate must be good for each of the {@code hosts}. */
  public static Watched<Certificates> watch(TlsFiles files, List<String> hosts) throws IOException {
    return watch(files, hosts, List.of());
  }

  /** Those of the {@code kept} hosts that one certificate is good for, all later ones must be. */
  public static Watched<Certificates> watch(TlsFiles files, List<String> hosts, List<String> kept)
      throws IOException {
    if (!OpenSsl.isAvailable()) {
      throw new IOException(
          "cannot load BoringSSL; if java.io.tmpdir forbids programs, set -Dio.netty.native.workdir: "
              + Tls.rootCause(OpenSsl.unavailabilityCause()));
    }
    var needed = new LinkedHashSet<>(hosts);
    return new Watched<>(
        List.of(files.certificate(), files.key(), files.authorities()),
        texts -> {
          Certificates certificates = parse(files, texts);
          for (String host : needed) {
            certificates.warmUp(files, host);
          }
          for (String host : kept) {
            try {
              certificates.warmUp(files, host);
              needed.add(host);
            } catch (IOException e) {
              LOG.warn("Operators must use another address: {}", e.getMessage());
            }
          }
          return certificates;
        });
  }

  /** When the next of them expires after that time, or never. Both are epoch milliseconds. */
  static long nextExpiryMs(Stream<X509Certificate> certificates, long afterMs) {
    return certificates
        .mapToLong(it -> it.getNotAfter().toInstant().toEpochMilli())
        .filter(atMs -> atMs >= afterMs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static Certificates parse(TlsFiles files, Map<Path, String> texts) throws IOException {
    var chain = pem(files.certificate(), texts).certificates().toArray(X509Certificate[]::new);
    PrivateKey key = pem(files.key(), texts).privateKey();
    X509TrustManager trust = pem(files.authorities(), texts).trust();
    checkCurve(files, chain[0]);
    checkPair(files, chain[0], key);
    checkUsable(files, chain, trust);
    Supplier<SslContextBuilder> server =
        () -> SslContextBuilder.forServer(key, chain).protocols("TLSv1.3", "TLSv1.2");
    return new Certificates(
        chain[0],
        build(files, server.get()),
        server,
        build(
            files,
            SslContextBuilder.forServer(key, chain)
                .protocols("TLSv1.3")
                .trustManager(trust)
                .clientAuth(ClientAuth.REQUIRE)),
        build(
            files,
            SslContextBuilder.forClient()
                .protocols("TLSv1.3")
                .trustManager(trust)
                .keyManager(key, chain)
                .endpointIdentificationAlgorithm("HTTPS")));
  }

  private static Pem pem(Path file, Map<Path, String> texts) throws IOException {
    return new Pem(file, requireNonNull(texts.get(file)));
  }

  /** BoringSSL is stricter than the parsers before it, and does not say which input it means. */
  private static SslContext build(TlsFiles files, SslContextBuilder builder) throws IOException {
    try {
      return builder.sslProvider(SslProvider.OPENSSL).build();
    } catch (SSLException e) {
      throw new IOException(
          "one of %s, %s and %s is damaged: %s"
              .formatted(files.certificate(), files.key(), files.authorities(), Tls.rootCause(e)),
          e);
    }
  }

  /** A renewal replaces two files, so for a moment they may not belong together. */
  private static void checkPair(TlsFiles files, X509Certificate certificate, PrivateKey key)
      throws IOException {
    String algorithm =
        switch (key.getAlgorithm()) {
          case "RSA" -> "SHA256withRSA";
          case "EC" -> "SHA256withECDSA";
          default -> throw new IOException(files.key() + " holds a key that is neither RSA nor EC");
        };
    String mismatch = files.key() + " is not the key of the first certificate in ";
    try {
      var signature = Signature.getInstance(algorithm);
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(signed)) {
        throw new IOException(mismatch + files.certificate());
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(mismatch + files.certificate(), e);
    }
  }

  /** BoringSSL, with which nodes dial each other, verifies signatures on no other curve. */
  private static void checkCurve(TlsFiles files, X509Certificate certificate) throws IOException {
    if (certificate.getPublicKey() instanceof ECPublicKey key) {
      int bits = key.getParams().getCurve().getField().getFieldSize();
      if (bits != 256 && bits != 384) {
        throw new IOException(
            "%s has an EC key on the curve P-%d: use P-256, P-384 or RSA"
                .formatted(files.certificate(), bits));
      }
    }
  }

  /** Judges the certificate as other nodes will, whose authorities should be the same. */
  private static void checkUsable(TlsFiles files, X509Certificate[] chain, X509TrustManager trust)
      throws IOException {
    Instant from = chain[0].getNotBefore().toInstant();
    Instant until = chain[0].getNotAfter().toInstant();
    if (Instant.now().isBefore(from) || Instant.now().isAfter(until)) {
      throw new IOException(files.certificate() + " is valid only from " + from + " to " + until);
    }
    try {
      trust.checkServerTrusted(chain, "UNKNOWN");
      if (files.ports().contains(Port.PEER)) {
        trust.checkClientTrusted(chain, "UNKNOWN");
      }
    } catch (CertificateException e) {
      throw new IOException(
          "%s does not pass a check against %s: %s"
              .formatted(files.certificate(), files.authorities(), Tls.rootCause(e)),
          e);
    }
  }

  /**
   * Shakes hands with itself in memory, which checks the name by TLS's own rules. It also loads
   * much code that would otherwise hold up the protocol loop at the first connection.
   */
  private void warmUp(TlsFiles files, String host) throws IOException {
    var client = new EmbeddedChannel(peerClient.newHandler(ByteBufAllocator.DEFAULT, host, -1));
    var listener = new EmbeddedChannel(server.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!client.outboundMessages().isEmpty()) {
        relay(client, listener);
        relay(listener, client);
      }
    } catch (DecoderException e) {
      throw new IOException(
          files.certificate() + " is not good for " + host + ": " + Tls.rootCause(e), e);
    } finally {
      client.finishAndReleaseAll();
      listener.finishAndReleaseAll();
    }
  }

  private static void relay(EmbeddedChannel from, EmbeddedChannel to) {
    while (!from.outboundMessages().isEmpty()) {
      to.writeInbound(from.outboundMessages().remove());
    }
  }

  @Override
  public String toString() {
    return "the certificate of %s with serial %x, valid until %s"
        .formatted(
            own.getSubjectX500Principal(), own.getSerialNumber(), own.getNotAfter().toInstant());
  }
}
