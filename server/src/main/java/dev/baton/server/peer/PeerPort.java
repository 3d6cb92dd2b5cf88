package dev.baton.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.port.Network;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.ProtocolLoop;
import dev.baton.server.net.Secret;
import io.netty.channel.ChannelFuture;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Joins the core to its peer connections, which may have a loop of their own. That takes a sixth of
 * the work off the core's.
 *
 * <p>Each link's window limits what waits to be sent. But a thousand peers could all fill their
 * windows towards one node, so what waits for the core has a limit of its own. There the peers'
 * loop waits, and reads no faster than the core handles, just as when the two are one loop.
 */
public final class PeerPort implements Network {
  static final int MAX_WAITING_BYTES = 64 << 20;

  /** What an envelope takes in memory beyond its encoded size, roughly. */
  private static final int ENVELOPE_BYTES = 1 << 10;

  private static final long STOP_CHECK_MS = 100;

  private final Semaphore room = new Semaphore(MAX_WAITING_BYTES);
  private final ProtocolLoop core;
  private final ProtocolLoop sockets;
  private final Secret secret;
  private final Encryption encryption;
  private final PeerNetwork network;

  public PeerPort(
      ProtocolLoop core,
      ProtocolLoop sockets,
      Secret secret,
      Encryption encryption,
      Optional<InetAddress> localAddress) {
    this.core = core;
    this.sockets = sockets;
    this.secret = secret;
    this.encryption = encryption;
    this.network = new PeerNetwork(sockets, secret, encryption, localAddress);
  }

  @Override
  public void send(String peerAddress, Envelope envelope) {
    sockets.take(() -> network.send(peerAddress, envelope));
  }

  /** The consumers are called on the core's loop, in the order in which things happened. */
  public ChannelFuture bind(
      InetSocketAddress address, Consumer<Envelope> receive, Consumer<Member> connectionLost) {
    var listener =
        new PeerListener(
            sockets,
            secret,
            encryption,
            envelope -> passOn(envelope, receive),
            lost -> core.take(() -> connectionLost.accept(lost)));
    return listener.bind(address);
  }

  private void passOn(Envelope envelope, Consumer<Envelope> receive) {
    // The core asks for the size too, and Protobuf remembers it.
    int bytes = Math.min(ENVELOPE_BYTES + envelope.getSerializedSize(), MAX_WAITING_BYTES);
    if (awaitRoom(bytes)) {
      core.take(
          () -> {
            room.release(bytes);
            receive.accept(envelope);
          });
    }
  }

  /** Gives up once the node is stopping, when any envelope may be lost. */
  private boolean awaitRoom(int bytes) {
    try {
      while (!room.tryAcquire(bytes, STOP_CHECK_MS, MILLISECONDS)) {
        if (core.isShuttingDown()) {
          return false;
        }
      }
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
