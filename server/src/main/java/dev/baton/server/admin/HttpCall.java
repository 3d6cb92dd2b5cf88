package dev.baton.server.admin;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URL;
import java.util.Objects;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * One request to one node. It uses {@link HttpURLConnection}, which a fresh JVM loads far sooner
 * than Netty or the JDK's newer client.
 */
public final class HttpCall {
  /** An HTTP status code and its body, and whether the node sent {@link #CENSUS_HEADER}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Response(int code, byte[] body, boolean takesCensus) {}

  /** Sent by every build that supports feature level 5, and so can run beside this one. */
  public static final String CENSUS_HEADER = "Baton-Census";

  private static final int MAX_ANSWER_BYTES = 64 << 20;

  private HttpCall() {}

  public static Response send(
      AdminPort node,
      @Nullable SSLSocketFactory tls,
      AdminRoute route,
      @Nullable String secret,
      byte[] body,
      long timeoutMs)
      throws IOException {
    @SuppressWarnings("deprecation") // A URI would refuse a host name with an underscore.
    var url =
        tls == null
            ? new URL("http", node.host(), node.name().port(), route.path)
            : new URL("https", node.name().host(), node.name().port(), route.path);
    var connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
    if (tls != null && connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(
          node.ip() == null
              ? tls
              : new PinnedTlsSockets(tls, new InetSocketAddress(node.ip(), node.name().port())));
    }
    try {
      connection.setRequestMethod(route.method);
      connection.setInstanceFollowRedirects(false);
      connection.setConnectTimeout(Math.clamp(timeoutMs, 1, Integer.MAX_VALUE));
      connection.setReadTimeout(connection.getConnectTimeout());
      if (secret != null) {
        connection.setRequestProperty("Authorization", "Bearer " + secret);
      }
      if (route.hasBody()) {
        connection.setRequestProperty("Content-Type", "application/json");
        // In any other mode the JDK silently repeats a POST whose connection broke.
        connection.setFixedLengthStreamingMode(body.length);
        connection.setDoOutput(true);
        connection.getOutputStream().write(body);
      }
      int code = connection.getResponseCode();
      InputStream answer =
          code < HttpURLConnection.HTTP_BAD_REQUEST
              ? connection.getInputStream()
              : Objects.requireNonNullElse(
                  connection.getErrorStream(), InputStream.nullInputStream());
      return new Response(
          code,
          answer.readNBytes(MAX_ANSWER_BYTES),
          connection.getHeaderField(CENSUS_HEADER) != null);
    } finally {
      connection.disconnect();
    }
  }
}
