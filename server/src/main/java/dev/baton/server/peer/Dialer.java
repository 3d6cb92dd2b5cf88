package dev.baton.server.peer;

import dev.baton.server.net.Address;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.Secret;
import dev.baton.server.net.Sockets;
import dev.baton.server.peer.Handshake.Purpose;
import dev.baton.server.peer.Handshake.Role;
import dev.baton.server.peer.Handshake.Versions;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens authenticated connections to peers.
 *
 * <p>TCP doubles its pause after every lost packet, so after a long cut it may stay silent for a
 * minute. The two timeouts here end a connection before any pause exceeds a second. TCP's pauses
 * grow with the round trip, and so do they.
 */
final class Dialer {
  /** A connection with more than this unsent stops being writable. */
  static final int MAX_BACKLOG_BYTES = 64 << 20;

  private static final int CONNECT_TIMEOUT_MS = 1_000;
  private static final int UNACKNOWLEDGED_TIMEOUT_MS = 2_000;

  private static final int ROUND_TRIPS_TO_CONNECT = 4;

  /** Four tries of one packet, each after twice the pause. */
  private static final int ROUND_TRIPS_UNACKNOWLEDGED = 16;

  /** Name lookups block. There is at most one at a time for each address. */
  static final Executor LOOKUPS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("peer-lookup", /* daemon= */ true));

  private final EventLoop loop;
  private final Purpose purpose;
  private final Consumer<Throwable> fatal;
  private final Secret secret;
  private final Encryption encryption;
  private final @Nullable InetSocketAddress local;
  private final Bootstrap bootstrap;

  /** Of the last connection to each peer. */
  private final Map<Address, Integer> roundTripsMs = new HashMap<>();

  Dialer(
      EventLoop loop,
      Purpose purpose,
      Secret secret,
      Encryption encryption,
      Optional<InetAddress> localAddress,
      Consumer<Throwable> fatal) {
    this.purpose = purpose;
    this.fatal = fatal;
    this.loop = loop;
    this.secret = secret;
    this.encryption = encryption;
    local = localAddress.map(address -> new InetSocketAddress(address, 0)).orElse(null);
    bootstrap =
        Sockets.dialer(loop, UNACKNOWLEDGED_TIMEOUT_MS)
            .disableResolver()
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(MAX_BACKLOG_BYTES, MAX_BACKLOG_BYTES));
    Handshake.warmUp(secret);
  }

  /** Fails with a {@link PeerException} if something is set up wrongly, at either end. */
  Future<Channel> dial(String address) {
    return dial(address, LOOKUPS);
  }

  Future<Channel> dial(String address, Executor lookups) {
    Promise<Channel> ready = loop.newPromise();
    lookups.execute(
        () -> {
          try {
            Address name = Address.parse(address);
            List<InetSocketAddress> remotes = name.resolve();
            loop.execute(() -> connectToAny(name, remotes.iterator(), ready));
          } catch (UnknownHostException | IllegalArgumentException _) {
            ready.tryFailure(new PeerException("no such host is known"));
          } catch (RejectedExecutionException _) {
            // The node has stopped during the lookup. Left uncaught, this would halt it.
          }
        });
    return ready;
  }

  private void connectToAny(
      Address name, Iterator<InetSocketAddress> remotes, Promise<Channel> ready) {
    Promise<Channel> attempt = loop.newPromise();
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            ready.trySuccess(attempt.getNow());
          } else if (remotes.hasNext() && !loop.isShuttingDown()) {
            connectToAny(name, remotes, ready);
          } else {
            ready.tryFailure(attempt.cause());
          }
        });
    connect(name, remotes.next(), attempt);
  }

  private void connect(Address name, InetSocketAddress remote, Promise<Channel> ready) {
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            encryption.dialled(channel, name);
            var handshake = new Handshake(Role.DIALER, purpose, secret, Versions.CURRENT);
            channel.pipeline().addLast(handshake, new Outgoing(name, ready));
          }
        };
    bootstrap
        .clone()
        .option(
            ChannelOption.CONNECT_TIMEOUT_MILLIS,
            CONNECT_TIMEOUT_MS + ROUND_TRIPS_TO_CONNECT * roundTripsMs.getOrDefault(name, 0))
        .handler(initializer)
        .connect(remote, local)
        .addListener(
            connecting -> {
              if (!connecting.isSuccess()) {
                ready.tryFailure(connecting.cause());
              }
            });
  }

  private final class Outgoing extends SimpleChannelInboundHandler<Object> {
    private final Address name;
    private final Promise<Channel> ready;

    Outgoing(Address name, Promise<Channel> ready) {
      this.name = name;
      this.ready = ready;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof Handshake.Authenticated) {
        int roundTripMs = Sockets.roundTripMs(context.channel());
        roundTripsMs.put(name, roundTripMs);
        if (context.channel().isActive()) {
          Sockets.setUnacknowledgedMs(
              context.channel(),
              UNACKNOWLEDGED_TIMEOUT_MS + ROUND_TRIPS_UNACKNOWLEDGED * roundTripMs);
        }
        if (purpose == Purpose.TRANSFERS) {
          context.pipeline().remove(this);
        }
        ready.trySuccess(context.channel());
      }
    }

    /** On a link, a listener says nothing after the handshake. */
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object unexpected) {
      var _ = context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      ready.tryFailure(new ClosedChannelException());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof PeerException || cause instanceof IOException)) {
        fatal.accept(cause);
      }
      ready.tryFailure(cause);
      var _ = context.close();
    }
  }
}
