package dev.baton.server.signpost;

import dev.baton.kafka.socket.Introduction;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import org.agrona.CloseHelper;

/** Connects to a node, and tells it whose connection this is, for its ACLs by host. */
final class NodeDialer {
  private static final int CONNECT_TIMEOUT_MS = 1_000;
  private static final int ECHO_TIMEOUT_MS = 5_000;

  /** A node that turns clients away closes their connections within this time. */
  private static final int ADMITTED_AFTER_MS = 200;

  private NodeDialer() {}

  /**
   * A node of an earlier release closes the connection on an introduction, and is then dialled with
   * none. One that closes every connection must not be taken for it.
   */
  static Socket dial(InetSocketAddress target, InetAddress client) throws IOException {
    for (int attempt = 0; attempt < 2; attempt++) {
      Socket node = connect(target);
      boolean introduced = false;
      try {
        if (attempt > 0) {
          checkAdmitted(node);
        }
        introduced = introduce(node, client);
        if (introduced) {
          return node;
        }
      } finally {
        CloseHelper.quietClose(introduced ? null : node);
      }
    }
    return connect(target);
  }

  private static Socket connect(InetSocketAddress target) throws IOException {
    var node = new Socket(Proxy.NO_PROXY);
    try {
      node.connect(target, CONNECT_TIMEOUT_MS);
      return node;
    } catch (IOException e) {
      node.close();
      throw e;
    }
  }

  private static void checkAdmitted(Socket node) throws IOException {
    node.setSoTimeout(ADMITTED_AFTER_MS);
    try {
      var _ = node.getInputStream().read();
    } catch (SocketTimeoutException stillOpen) {
      return;
    }
    throw new EOFException("it turns clients away");
  }

  private static boolean introduce(Socket node, InetAddress client) throws IOException {
    byte[] introduction = Introduction.of(client);
    try {
      node.setSoTimeout(ECHO_TIMEOUT_MS);
      node.getOutputStream().write(introduction);
      byte[] echo = node.getInputStream().readNBytes(Introduction.ECHOED_BYTES);
      node.setSoTimeout(0);
      if (Arrays.equals(echo, new byte[] {Introduction.REFUSAL})) {
        throw new EOFException("it is a signpost that reaches no node");
      }
      return Introduction.begins(echo);
    } catch (SocketException reset) {
      return false;
    }
  }
}
