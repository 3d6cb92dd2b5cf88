package dev.baton.cli.local;

import static dev.baton.cli.local.LocalNode.ADMIN_OFFSET;
import static dev.baton.cli.local.LocalNode.PEER_OFFSET;

import dev.baton.cli.console.Failure;
import dev.baton.server.net.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds free ports for nodes: P for Kafka, P+100 for peers and P+200 for the admin API.
 *
 * <p>A node binds its ports a second or so after they were found free, and another realm starting
 * meanwhile would choose the same ones. So each port is claimed, until this is closed, by binding
 * the UDP port of the same number. That needs no shared file, and cannot outlive its process.
 */
final class Ports implements AutoCloseable {

  static final int FIRST = 1024;

  /** Linux gives ports from 32768 to outgoing connections, which could take a stopped node's. */
  static final int LAST_BASE = 32767 - ADMIN_OFFSET;

  private final List<DatagramSocket> claims = new ArrayList<>();
  private final Set<Integer> assigned = new HashSet<>();

  /** Keeps clear of a node's ports, which look free while it is stopped. */
  void avoid(LocalNode node) {
    for (String address : List.of(node.kafka(), node.peer(), node.admin())) {
      assigned.add(Address.parse(address).port());
    }
  }

  /** Returns the lowest P, from {@code basePort} up, whose three ports are free on the host. */
  int claim(InetAddress host, int basePort) throws IOException {
    for (int port = basePort; port <= LAST_BASE; port++) {
      if (tryClaim(host, List.of(port, port + PEER_OFFSET, port + ADMIN_OFFSET))) {
        return port;
      }
    }
    throw new Failure("no free ports from " + basePort + " up; try a lower --base-port");
  }

  private boolean tryClaim(InetAddress host, List<Integer> ports) throws IOException {
    if (ports.stream().anyMatch(assigned::contains)) {
      return false;
    }
    int held = claims.size();
    try {
      for (int port : ports) {
        claims.add(new DatagramSocket(port, host));
        new ServerSocket(port, 1, host).close();
      }
    } catch (BindException taken) {
      releaseFrom(held);
      return false;
    }
    assigned.addAll(ports);
    return true;
  }

  private void releaseFrom(int index) {
    while (claims.size() > index) {
      claims.removeLast().close();
    }
  }

  @Override
  public void close() {
    releaseFrom(0);
  }
}
