package dev.baton.server.peer;

import dev.baton.core.proto.NodeInfo;
import dev.baton.server.net.Address;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/**
 * The two ends of a connection that a peer has dialled, as this node sees them.
 *
 * @param agreed whether the {@link Handshake} has shown that the peer sees the same
 */
public record Ends(InetSocketAddress local, InetSocketAddress remote, boolean agreed) {
  /** Whether it has come from the peer's advertised host to this node's advertised socket. */
  boolean areAdvertisedBy(NodeInfo self, NodeInfo peer) throws UnknownHostException {
    return Address.parse(self.getPeerAddress()).resolve().contains(local)
        && Address.parse(peer.getPeerAddress()).resolve().stream()
            .anyMatch(it -> it.getAddress().equals(remote.getAddress()));
  }
}
