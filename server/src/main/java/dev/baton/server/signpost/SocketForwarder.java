package dev.baton.server.signpost;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;

/** Copies bytes both ways between two sockets, and passes on the end of each stream. */
final class SocketForwarder {
  /** A node that sends a client on shuts only its half, and still reads for this long. */
  private static final Duration LINGER = Duration.ofSeconds(2);

  private SocketForwarder() {}

  /** Returns once the node has finished. The caller closes both sockets. */
  static void between(Socket client, Socket node) throws IOException, InterruptedException {
    for (Socket socket : new Socket[] {client, node}) {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
    }
    Thread requests = Thread.startVirtualThread(() -> copy(client, node));
    copy(node, client);
    requests.join(LINGER);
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
