package dev.baton.server.peer;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.proto.NodeInfo;
import dev.baton.server.net.Address;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/**
 * Finds out whether a peer may have outlived the close of its connection, as that can be a proxy's.
 * A transparent proxy keeps the connection's addresses and ports, so a peer that seems to have
 * closed it itself is asked at its admin address whether it runs.
 */
public final class LivenessProbe {
  private static final int TIMEOUT_MS = 1_000;

  private final EventLoopGroup loop;
  private final Encryption encryption;
  private final NodeInfo self;

  /** The encryption is that of this node's admin port. */
  public LivenessProbe(EventLoopGroup loop, Encryption encryption, NodeInfo self) {
    this.loop = loop;
    this.encryption = encryption;
    this.self = self;
  }

  /** Runs the action on the loop, unless the close shows that the peer's process has ended. */
  public void ifMayRun(NodeInfo peer, Ends ends, Runnable action) {
    if (!ends.agreed() && peer.getMaxFeatureLevel() >= FeatureLevel.ADDRESSES_IN_HANDSHAKE) {
      action.run();
      return;
    }
    Dialer.LOOKUPS.execute(
        () -> {
          try {
            if (loop.isShuttingDown()) {
              return;
            }
            if (!ends.agreed() && !ends.areAdvertisedBy(self, peer)) {
              loop.execute(action);
            } else if (isItsOwnAddress(peer)) {
              ask(Address.parse(peer.getAdminAddress()), action);
            }
          } catch (UnknownHostException | IllegalArgumentException _) {
            // A name can go with its process.
          }
        });
  }

  /** A shared address, or another machine's loopback, could get another node's answer. */
  private boolean isItsOwnAddress(NodeInfo peer) throws UnknownHostException {
    return !peer.getAdminAddress().equals(self.getAdminAddress())
        && (!isLoopback(peer.getAdminAddress()) || isLoopback(peer.getPeerAddress()));
  }

  private static boolean isLoopback(String address) throws UnknownHostException {
    return Address.parse(address).resolve().getFirst().getAddress().isLoopbackAddress();
  }

  private void ask(Address admin, Runnable ifRunning) throws UnknownHostException {
    InetSocketAddress remote = admin.resolve().getFirst();
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            var _ = Sockets.closeAfter(channel, TIMEOUT_MS);
            encryption.dialled(channel, admin);
            channel.pipeline().addLast(new HttpClientCodec(), new Question(admin, ifRunning));
          }
        };
    var _ = Sockets.dialer(loop, TIMEOUT_MS).disableResolver().handler(initializer).connect(remote);
  }

  private static final class Question extends SimpleChannelInboundHandler<HttpObject> {
    private final Address admin;
    private final Runnable ifRunning;

    Question(Address admin, Runnable ifRunning) {
      this.admin = admin;
      this.ifRunning = ifRunning;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/healthz");
      request.headers().set(HttpHeaderNames.HOST, admin.toString());
      var _ = context.writeAndFlush(request);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
      if (part instanceof HttpResponse answer && answer.status().equals(HttpResponseStatus.OK)) {
        ifRunning.run();
      }
      var _ = context.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
