package dev.baton.kafka;

import dev.baton.core.api.Broker;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import java.net.InetSocketAddress;

/** A node's Kafka port. */
public final class KafkaListener implements AutoCloseable {
  private final Channel port;

  private KafkaListener(Channel port) {
    this.port = port;
  }

  /** Binds the port. Call it off the protocol loop, once the node may serve. */
  public static KafkaListener start(
      Broker broker,
      EventLoop protocolLoop,
      EventLoopGroup clientLoops,
      Class<? extends ServerChannel> channelType,
      InetSocketAddress bind) {
    var refuse =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel client) {
            var unused = client.close();
          }
        };
    var bootstrap =
        new ServerBootstrap().group(clientLoops).channel(channelType).childHandler(refuse);
    return new KafkaListener(bootstrap.bind(bind).syncUninterruptibly().channel());
  }

  /** Drops all clients. */
  @Override
  public void close() {
    port.close().syncUninterruptibly();
  }
}
