package dev.baton.server.signpost;

import dev.baton.kafka.socket.Introduction;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;

/** Connects to a node, and tells it whose connection this is, for its ACLs by host. */
final class NodeDialer {
  private static final int CONNECT_TIMEOUT_MS = 1_000;
  private static final int ECHO_TIMEOUT_MS = 5_000;

  private NodeDialer() {}

  static Socket dial(InetSocketAddress target, InetAddress client) throws IOException {
    var node = new Socket(Proxy.NO_PROXY);
    try {
      node.connect(target, CONNECT_TIMEOUT_MS);
      introduce(node, client);
      return node;
    } catch (IOException e) {
      node.close();
      throw e;
    }
  }

  private static void introduce(Socket node, InetAddress client) throws IOException {
    node.setSoTimeout(ECHO_TIMEOUT_MS);
    node.getOutputStream().write(Introduction.of(client));
    byte[] echo = node.getInputStream().readNBytes(Introduction.ECHOED_BYTES);
    node.setSoTimeout(0);
    if (!Introduction.begins(echo)) {
      throw new EOFException("it turns clients away");
    }
  }
}
