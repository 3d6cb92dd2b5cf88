package dev.baton.server.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A host's name or IP address, and a port. An IPv6 address keeps its brackets. */
public record Address(String host, int port) {
  private static final Pattern FORM = Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:.]+]):(\\d{1,5})");
  private static final int MAX_PORT = 65_535;

  /** Reads {@code HOST:PORT}, or throws {@link IllegalArgumentException}. */
  public static Address parse(String text) {
    var match = FORM.matcher(text);
    int port = match.matches() ? Integer.parseInt(match.group(2)) : 0;
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "'" + text + "' is not HOST:PORT with a port from 1 to " + MAX_PORT);
    }
    return new Address(match.group(1).toLowerCase(Locale.ROOT), port);
  }

  /**
   * Every address of the name, of which there is at least one. Whoever connects tries each in turn.
   * This may wait for a name server, so it is not for an event loop.
   */
  public List<InetSocketAddress> resolve() throws UnknownHostException {
    return Stream.of(InetAddress.getAllByName(host))
        .map(ip -> new InetSocketAddress(ip, port))
        .toList();
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
