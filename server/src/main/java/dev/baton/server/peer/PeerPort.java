package dev.baton.server.peer;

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
import java.util.function.Consumer;

/**
 * Joins the core to its peer connections, which may have a loop of their own. That takes a sixth of
 * the work off the core's. Each link's window limits what can wait between the two.
 */
public final class PeerPort implements Network {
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
            envelope -> {
              int _ = envelope.getSerializedSize(); // The core asks, and Protobuf remembers it.
              core.take(() -> receive.accept(envelope));
            },
            lost -> core.take(() -> connectionLost.accept(lost)));
    return listener.bind(address);
  }
}
