package dev.baton.server.peer;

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
 * Asks at a peer's admin address whether its process runs. A transparent proxy keeps a connection's
 * addresses and ports, so the {@link Handshake} misses it, and its close looks just like a crash.
 */
public final class LivenessProbe {
  private static final int TIMEOUT_MS = 1_000;

  private final EventLoopGroup loop;
  private final Encryption encryption;
  private final String ownAddress;

  /** The encryption and the address are those of this node's admin port. */
  public LivenessProbe(EventLoopGroup loop, Encryption encryption, String ownAddress) {
    this.loop = loop;
    this.encryption = encryption;
    this.ownAddress = ownAddress;
  }

  /** Runs the action on the loop if the peer answers. */
  public void ifRunning(NodeInfo peer, Runnable action) {
    Dialer.LOOKUPS.execute(
        () -> {
          try {
            if (isItsOwnAddress(peer) && !loop.isShuttingDown()) {
              ask(Address.parse(peer.getAdminAddress()), action);
            }
          } catch (UnknownHostException | IllegalArgumentException _) {
            // A name can go with its process.
          }
        });
  }

  /** A shared address, or another machine's loopback, could get another node's answer. */
  private boolean isItsOwnAddress(NodeInfo peer) throws UnknownHostException {
    return !peer.getAdminAddress().equals(ownAddress)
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
