package dev.baton.server.signpost;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** Copies bytes both ways between two sockets, and passes on the end of each stream. */
final class SocketForwarder {
  /** A node that sends a client on shuts only its half, and still reads for this long. */
  private static final Duration LINGER = Duration.ofSeconds(2);

  private SocketForwarder() {}

  /**
   * Returns once the node has finished. The caller closes both sockets.
   *
   * @param onClientId gets the id, if the first request shows it
   */
  static void between(Socket client, Socket node, Consumer<Optional<String>> onClientId)
      throws IOException, InterruptedException {
    for (Socket socket : new Socket[] {client, node}) {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
    }
    Thread requests =
        Thread.startVirtualThread(
            () -> {
              onClientId.accept(passClientId(client, node));
              copy(client, node);
            });
    copy(node, client);
    requests.join(LINGER);
  }

  private static Optional<String> passClientId(Socket client, Socket node) {
    try {
      return FirstRequest.clientId(client.getInputStream(), node.getOutputStream());
    } catch (IOException _) {
      // The copy that follows meets the same failure.
      return Optional.empty();
    }
  }

  private static void copy(Socket from, Socket to) {
    try {
      try {
        from.getInputStream().transferTo(to.getOutputStream());
      } finally {
        to.shutdownOutput();
      }
    } catch (IOException _) {
      // A reset at one end reaches the other as the end of its stream.
    }
  }
}
