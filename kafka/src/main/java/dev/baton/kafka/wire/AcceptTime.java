package dev.baton.kafka.wire;

import dev.baton.groups.request.Moment;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Stamps each socket as the port accepts it. The fence against late commits needs connections' ages
 * in their true order, which is lost once they are spread over the client loops.
 */
@ChannelHandler.Sharable
public final class AcceptTime extends ChannelInboundHandlerAdapter {
  private static final AttributeKey<Moment> MOMENT =
      AttributeKey.valueOf(AcceptTime.class, "moment");

  private final LongSupplier nowMs;
  private final AtomicLong accepted = new AtomicLong();

  /** The clock is the node's monotonic one. */
  public AcceptTime(LongSupplier nowMs) {
    this.nowMs = nowMs;
  }

  static Moment of(Channel socket) {
    return socket.attr(MOMENT).get();
  }

  @Override
  public void channelRead(ChannelHandlerContext port, Object socket) {
    ((Channel) socket).attr(MOMENT).set(new Moment(nowMs.getAsLong(), accepted.incrementAndGet()));
    port.fireChannelRead(socket);
  }
}
