package dev.baton.server.admin;

import dev.baton.server.net.Address;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URL;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** A node's wall clock, which every answer of its admin port carries in a header. */
public final class WallClock {
  /** In epoch milliseconds. HTTP's own Date has only seconds. */
  static final String HEADER = "Baton-Time";

  private static final int TIMEOUT_MS = 1_000;

  private WallClock() {}

  public static long readEpochMs(Address node, @Nullable SSLSocketFactory tls) throws IOException {
    @SuppressWarnings("deprecation") // A URI would refuse a host name with an underscore.
    var url =
        new URL(tls == null ? "http" : "https", node.host(), node.port(), AdminRoute.HEALTH.path);
    var connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls);
    }
    connection.setConnectTimeout(TIMEOUT_MS);
    connection.setReadTimeout(TIMEOUT_MS);
    try {
      long epochMs = connection.getHeaderFieldLong(HEADER, -1);
      if (epochMs < 0) {
        throw new IOException(node + " did not tell its time");
      }
      return epochMs;
    } finally {
      connection.disconnect();
    }
  }
}
