package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;

/**
 * An OAuth issuer on loopback. A token names its client in {@code client_id}, and is for another
 * audience if the client's secret is wrong. It runs out so soon that every login is renewed.
 */
final class TestIssuer implements AutoCloseable {
  static final String NAME = "https://id.example";
  static final String AUDIENCE = "events";
  private static final long LIFETIME_S = 20;

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final RSAKey key = new RSAKeyGenerator(2048).keyID("only").generate();
  private final String secret;

  TestIssuer(String secret) throws IOException, JOSEException {
    this.secret = secret;
    server.createContext("/keys", it -> answer(it, new JWKSet(key).toString()));
    server.createContext("/token", it -> answer(it, "{\"access_token\":\"" + token(it) + "\"}"));
    server.start();
  }

  String url(String path) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + path;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private String token(HttpExchange request) throws IOException {
    String basic = request.getRequestHeaders().getFirst("Authorization").replace("Basic ", "");
    String[] client = new String(Base64.getDecoder().decode(basic), UTF_8).split(":", 2);
    long now = Instant.now().getEpochSecond();
    Map<String, Object> claims =
        Map.of(
            "iss",
            NAME,
            "aud",
            client[1].equals(secret) ? AUDIENCE : "another",
            "sub",
            "an-opaque-id",
            "client_id",
            client[0],
            "iat",
            now,
            "exp",
            now + LIFETIME_S);
    var token =
        new JWSObject(
            new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build(),
            new Payload(claims));
    try {
      token.sign(new RSASSASigner(key));
    } catch (JOSEException e) {
      throw new IOException(e);
    }
    return token.serialize();
  }

  private static void answer(HttpExchange request, String json) throws IOException {
    try (request) {
      request.sendResponseHeaders(200, 0);
      request.getResponseBody().write(json.getBytes(UTF_8));
    }
  }
}
