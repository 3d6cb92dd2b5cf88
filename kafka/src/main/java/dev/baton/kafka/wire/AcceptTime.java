package dev.baton.kafka.wire;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;

/**
 * Stamps each socket as the port accepts it. The fence against late commits needs connections' ages
 * in their true order, which is lost once they are spread over the client loops.
 */
public final class AcceptTime extends ChannelInboundHandlerAdapter {
  private static final AttributeKey<Long> MS = AttributeKey.valueOf(AcceptTime.class, "ms");

  private final Clients clients;

  public AcceptTime(Clients clients) {
    this.clients = clients;
  }

  /** By the node's monotonic clock. */
  static long ms(Channel socket) {
    return socket.attr(MS).get();
  }

  @Override
  public void channelRead(ChannelHandlerContext port, Object socket) {
    ((Channel) socket).attr(MS).set(clients.nowMs());
    port.fireChannelRead(socket);
  }
}
