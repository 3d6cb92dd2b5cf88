package dev.baton.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An OAuth issuer on loopback, which gives a token to anyone. */
final class MockIssuer implements AutoCloseable {
  static final String NAME = "https://id.example";
  static final String AUDIENCE = "baton";

  final AtomicInteger keyFetches = new AtomicInteger();
  volatile Supplier<JWTClaimsSet.Builder> nextClaims = () -> claims("ann", Duration.ofHours(1));
  private final HttpServer server;
  volatile @Nullable JOSEObjectType type;
  private volatile RSAKey key;

  MockIssuer() throws IOException, JOSEException {
    this(HttpServer.create(Loopback.ANY_PORT, 0));
  }

  MockIssuer(HttpServer server) throws JOSEException {
    this.server = server;
    replaceKey("first");
    serve(
        "/keys",
        () -> {
          keyFetches.incrementAndGet();
          return new JWKSet(key).toString();
        });
    serve("/token", () -> "{\"access_token\":\"" + sign(nextClaims.get()) + "\"}");
    server.start();
  }

  static JWTClaimsSet.Builder claims(String user, Duration lifetime) {
    return new JWTClaimsSet.Builder()
        .issuer(NAME)
        .audience(AUDIENCE)
        .subject(user)
        .issueTime(Date.from(Instant.now()))
        .expirationTime(Date.from(Instant.now().plus(lifetime)));
  }

  String url(String path) {
    return (server instanceof HttpsServer ? "https://" : "http://")
        + Loopback.address(server.getAddress().getPort())
        + path;
  }

  void replaceKey(String id) throws JOSEException {
    key = new RSAKeyGenerator(2048).keyID(id).generate();
  }

  String sign(JWTClaimsSet.Builder claims) {
    var header = new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).type(type);
    var token = new SignedJWT(header.build(), claims.build());
    try {
      token.sign(new RSASSASigner(key));
    } catch (JOSEException e) {
      throw new AssertionError(e);
    }
    return token.serialize();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serve(String path, Supplier<String> answer) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            byte[] body = answer.get().getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }
}
