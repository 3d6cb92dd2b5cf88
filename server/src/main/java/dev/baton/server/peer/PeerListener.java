package dev.baton.server.peer;

import static java.util.Objects.requireNonNull;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.proto.Member;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.ProtocolLoop;
import dev.baton.server.net.RateLimitedLog;
import dev.baton.server.net.Secret;
import dev.baton.server.net.Sockets;
import dev.baton.server.peer.Handshake.Role;
import dev.baton.server.peer.Handshake.Versions;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The peer port. It only receives. Its sockets and its own state belong to one loop, and it calls
 * its consumers on the protocol loop, which may be the same. Connections for transfers are passed
 * on.
 */
public final class PeerListener {
  /** Hears that a peer's newest connection was closed in order. */
  public interface Closes {
    void onClosed(Member peer, Ends ends);
  }

  /** Enough for every node of a large realm to dial at once. */
  private static final int MAX_HANDSHAKES = 2_048;

  private final ProtocolLoop loop;
  private final EventLoop sockets;
  private final Secret secret;
  private final Encryption encryption;
  private final Consumer<EncodedEnvelope> receive;
  private final Consumer<Member> stillReceiving;
  private final Closes closes;
  private final Consumer<Channel> transfers;
  private final EnvelopeCodec codec = new EnvelopeCodec();
  private final RateLimitedLog warnings =
      new RateLimitedLog(LoggerFactory.getLogger(PeerListener.class));
  private final Set<Connection> unauthenticated = new HashSet<>();
  private final Map<Member, Connection> newest = new HashMap<>();
  private long accepted;

  public PeerListener(
      ProtocolLoop loop,
      EventLoop sockets,
      Secret secret,
      Encryption encryption,
      Consumer<EncodedEnvelope> receive,
      Consumer<Member> stillReceiving,
      Closes closes,
      Consumer<Channel> transfers) {
    this.transfers = transfers;
    this.loop = loop;
    this.sockets = sockets;
    this.secret = secret;
    this.encryption = encryption;
    this.receive = receive;
    this.stillReceiving = stillReceiving;
    this.closes = closes;
  }

  /**
   * The protocol loop accepts, and the port stays open until that ends. A peer takes a finished
   * handshake to show that the loop runs, and would else replace its connection to a stalled one
   * again and again, each time with a close that looks like a crash and a new {@link Inbox}.
   */
  public ChannelFuture bind(InetSocketAddress address) {
    return Sockets.listen(loop, sockets, address, this::accept, loop::fail);
  }

  private void accept(SocketChannel channel) {
    if (unauthenticated.size() >= MAX_HANDSHAKES) {
      warnings.warn("Refusing peer connections, as " + MAX_HANDSHAKES + " are in a handshake");
      var _ = channel.close();
      return;
    }
    var connection = new Connection(accepted++, channel);
    unauthenticated.add(connection);
    encryption.accepted(channel);
    channel
        .pipeline()
        .addLast(
            new Handshake(Role.LISTENER, secret, Versions.CURRENT),
            new FrameDecoder(codec),
            connection);
  }

  private final class Connection extends ChannelInboundHandlerAdapter {
    private final long number;
    private final String remoteHost;
    private final Inbox inbox;
    private @Nullable Member sender;
    private @Nullable Ends ends;

    Connection(long number, SocketChannel channel) {
      this.number = number;
      remoteHost = channel.remoteAddress().getHostString();
      inbox = new Inbox(channel, loop, receive);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      Member from = sender;
      if (event instanceof FrameDecoder.Progress && from != null) {
        inbox.follow(() -> stillReceiving.accept(from));
      } else if (event
          instanceof Handshake.Authenticated(Handshake.Purpose purpose, boolean direct)) {
        Channel channel = context.channel();
        ends =
            new Ends(
                (InetSocketAddress) channel.localAddress(),
                (InetSocketAddress) channel.remoteAddress(),
                direct);
        unauthenticated.remove(this);
        if (purpose == Handshake.Purpose.TRANSFERS) {
          context.pipeline().remove(this).remove(FrameDecoder.class);
          transfers.accept(context.channel());
        }
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var frame = (Frame) message;
      EncodedEnvelope envelope = frame.envelope();
      if (sender != null && !sender.equals(envelope.header().getFrom())) {
        newest.remove(sender, this);
      }
      sender = envelope.header().getFrom();
      // An older connection stays open: a node may dial this one under two names.
      newest.merge(sender, this, (one, other) -> one.number > other.number ? one : other);
      inbox.add(frame);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      unauthenticated.remove(this);
      Member lost = sender;
      if (lost != null && newest.remove(lost, this) && !sockets.isShuttingDown()) {
        Ends closed = requireNonNull(ends);
        inbox.follow(() -> closes.onClosed(lost, closed));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      switch (cause) {
        case PeerException _ ->
            warnings.warn("Closed a connection from " + remoteHost + ": " + cause.getMessage());
        case IOException _ -> {} // The core reports a peer that is gone.
        default -> loop.fail(cause);
      }
      // A dialler has nothing unread, so its end closes the connection in order. A reset is more
      // likely a firewall's, and the peer then counts as silent, unless it dials again.
      newest.remove(sender, this);
      var _ = context.close();
    }
  }
}
