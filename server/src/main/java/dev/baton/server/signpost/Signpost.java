package dev.baton.server.signpost;

import dev.baton.kafka.socket.Introduction;
import dev.baton.server.net.Address;
import dev.baton.server.net.RateLimitedLog;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes each connection on an old address through to a node of the new cluster. That node's first
 * Metadata answer names the new addresses, and the client goes there by itself.
 *
 * <p>It decrypts nothing. So it holds no key, user or catalog, and TLS and SASL run from the client
 * to the node.
 */
public final class Signpost implements AutoCloseable {
  /** Each takes two of the process's open files. */
  private static final int MAX_CONNECTIONS = 8_000;

  private static final int BACKLOG = 1_024;
  private static final int HELLO_TIMEOUT_MS = 10_000;
  private static final Duration ACCEPT_RETRY = Duration.ofMillis(100);
  private static final Logger LOG = LoggerFactory.getLogger(Signpost.class);

  private final List<Address> targets;
  private final @Nullable String tlsHost;
  private final CertifiedHosts certified = new CertifiedHosts();
  private final List<ServerSocket> ports = new ArrayList<>();
  private final List<Thread> acceptors = new ArrayList<>();
  private final Semaphore room = new Semaphore(MAX_CONNECTIONS);
  private final AtomicInteger turn = new AtomicInteger();
  private final RateLimitedLog warnings = new RateLimitedLog(LOG);

  private Signpost(List<Address> targets, @Nullable String tlsHost) {
    this.tlsHost = tlsHost;
    this.targets = List.copyOf(targets);
  }

  /** Listens on all the addresses, or else on none. */
  public static Signpost start(List<Address> addresses, List<Address> targets) throws IOException {
    return start(addresses, targets, null);
  }

  /**
   * The same for a node's own port, which becomes a signpost unasked.
   *
   * @param tlsHost the node's advertised host, if the port has TLS. A client is then passed only to
   *     a node whose certificate it would accept. Any other is closed, and tries its next address.
   */
  public static Signpost start(
      List<Address> addresses, List<Address> targets, @Nullable String tlsHost) throws IOException {
    for (Address target : targets) {
      if (addresses.contains(target)) {
        throw new IllegalArgumentException("a signpost cannot point to itself, at " + target);
      }
    }
    var signpost = new Signpost(targets, tlsHost);
    for (Address address : addresses) {
      try {
        signpost.listen(address);
      } catch (IOException e) {
        signpost.close();
        throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
      }
    }
    LOG.info("Pointing clients of {} to {}", addresses, targets);
    return signpost;
  }

  public void awaitClosed() throws InterruptedException {
    for (Thread acceptor : acceptors) {
      acceptor.join();
    }
  }

  /** Takes no more connections. Those that are open carry on. */
  @Override
  public void close() {
    CloseHelper.quietCloseAll(ports);
  }

  private void listen(Address address) throws IOException {
    var port = new ServerSocket();
    ports.add(port);
    port.setReuseAddress(true);
    port.bind(address.resolve().getFirst(), BACKLOG);
    acceptors.add(Thread.startVirtualThread(() -> acceptAll(port, address)));
  }

  private void acceptAll(ServerSocket port, Address address) {
    while (!port.isClosed()) {
      try {
        admit(port.accept(), address);
      } catch (IOException e) {
        if (!port.isClosed()) {
          complain("Cannot accept a client on " + address + ": " + e.getMessage());
          LockSupport.parkNanos(ACCEPT_RETRY.toNanos());
        }
      }
    }
  }

  private void admit(Socket client, Address address) throws IOException {
    if (!room.tryAcquire()) {
      complain("Refusing clients, as " + MAX_CONNECTIONS + " are connected");
      client.close();
      return;
    }
    Thread.startVirtualThread(() -> serve(client, address));
  }

  private void serve(Socket client, Address address) {
    try (client) {
      client.setSoTimeout(HELLO_TIMEOUT_MS);
      byte[] hello =
          tlsHost == null ? new byte[0] : ServerName.readFirstRecord(client.getInputStream());
      client.setSoTimeout(0);
      try (Socket node = dial(client.getInetAddress(), dialledHosts(client, hello))) {
        if (node == null) {
          report(client, address, Optional.empty());
          refuse(client, hello);
        } else {
          node.getOutputStream().write(hello);
          SocketForwarder.between(client, node, id -> report(client, address, id));
        }
      }
    } catch (IOException | InterruptedException _) {
      // Either end has gone, and closing both tells the other.
    } finally {
      room.release();
    }
  }

  /**
   * After a bare close, a signpost of feature level 5 would dial again without naming its client.
   */
  private void refuse(Socket client, byte[] hello) throws IOException {
    client.setSoTimeout(HELLO_TIMEOUT_MS);
    byte[] first = tlsHost == null ? ServerName.readFirstRecord(client.getInputStream()) : hello;
    if (Introduction.begins(first)) {
      client.getOutputStream().write(Introduction.REFUSAL);
    }
  }

  /** The hosts of which the client may look for one in a certificate. None without TLS. */
  private List<String> dialledHosts(Socket client, byte[] hello) {
    return tlsHost == null
        ? List.of()
        : ServerName.in(hello)
            .map(List::of)
            .orElse(List.of(tlsHost, client.getLocalAddress().getHostAddress()));
  }

  /** Takes the targets in turn, and looks each name up anew. Null if none answers. */
  private @Nullable Socket dial(InetAddress client, List<String> hosts) {
    int first = turn.getAndIncrement();
    for (int i = 0; i < targets.size(); i++) {
      Address target = targets.get(Math.floorMod(first + i, targets.size()));
      for (InetSocketAddress address : addressesOf(target, first / targets.size())) {
        Socket node = dial(address, client, hosts);
        if (node != null) {
          return node;
        }
      }
    }
    return null;
  }

  private List<InetSocketAddress> addressesOf(Address target, int round) {
    try {
      var addresses = new ArrayList<>(target.resolve());
      Collections.rotate(addresses, round);
      return addresses;
    } catch (UnknownHostException e) {
      complain("Cannot reach " + target + ": " + e.getMessage());
      return List.of();
    }
  }

  private @Nullable Socket dial(InetSocketAddress target, InetAddress client, List<String> hosts) {
    if (!hosts.isEmpty() && !certified.include(target, hosts)) {
      complain(
          "Passing no client to %s, which shows no certificate for %s or the host dialled"
              .formatted(target, tlsHost));
      return null;
    }
    try {
      return NodeDialer.dial(target, client);
    } catch (IOException e) {
      complain("Cannot reach " + target + ": " + e.getMessage());
      return null;
    }
  }

  private void report(Socket client, Address address, Optional<String> clientId) {
    complain(
        "A client on %s still uses the old address %s%s"
            .formatted(
                client.getInetAddress().getHostAddress(),
                address,
                clientId.map(id -> ", with client id \"" + id + "\"").orElse("")));
  }

  private synchronized void complain(String message) {
    warnings.warn(message);
  }
}
