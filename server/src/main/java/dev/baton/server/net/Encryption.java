package dev.baton.server.net;

import io.netty.channel.Channel;

/**
 * What lies between a port's sockets and its protocol. A failure of it reaches the protocol's
 * handlers as an {@link java.io.IOException}. Any thread may call it.
 */
public interface Encryption {
  /** Adds nothing to a connection, and so costs nothing. */
  Encryption NONE =
      new Encryption() {
        @Override
        public void accepted(Channel channel) {}

        @Override
        public void dialled(Channel channel, Address remote) {}
      };

  void accepted(Channel channel);

  /** The other end must prove that it is {@code remote}'s host. */
  void dialled(Channel channel, Address remote);
}
