package dev.baton.server.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.baton.server.net.Secret;
import dev.baton.server.net.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Opens a peer connection: each end shows that it knows the realm's secret, without sending it.
 *
 * <pre>
 * both      hello: "BATN", lowest version (2 bytes), highest version (2), random challenge (24),
 *           hash of the connection's two addresses as this end sees them (8)
 * dialer    proof: HMAC-SHA256 of its role, the dialer's hello and the listener's hello
 * listener  its own proof under the same secret, or zeros if the dialer's was wrong
 * </pre>
 *
 * A dialer that wants transfers says "BATH". It goes first, so a stranger who connects gets nothing
 * to test guesses against. The role keeps a proof from being reflected. On success the handler
 * removes itself and fires {@link Authenticated}. On failure it fires a {@link PeerException}.
 *
 * <p>Releases before 0.9.0 send random bytes in place of the hash, so the two never agree.
 */
final class Handshake extends ByteToMessageDecoder {
  /** Beyond a role's timeout. With TLS it takes four, and a lost packet about as many. */
  private static final long ROUND_TRIPS_ALLOWED = 8;

  enum Role {
    /** Gives up early, as a new connection is the quickest way over a cut that has healed. */
    DIALER(2_000),
    LISTENER(5_000);

    private final long timeoutMs;

    Role(long timeoutMs) {
      this.timeoutMs = timeoutMs;
    }
  }

  /** What a connection carries. The dialer's hello starts with it. */
  enum Purpose {
    LINK(0x4241544E),
    TRANSFERS(0x42415448);

    private final int magic;

    Purpose(int magic) {
      this.magic = magic;
    }
  }

  /**
   * A connection is direct if both ends see the same addresses and ports, as with no proxy or NAT.
   */
  record Authenticated(Purpose purpose, boolean isDirect) {}

  /** The versions of the peer protocol that a build speaks. */
  record Versions(int lowest, int highest) {
    static final Versions CURRENT = new Versions(1, 1);

    boolean overlaps(Versions other) {
      return lowest <= other.highest && other.lowest <= highest;
    }

    @Override
    public String toString() {
      return lowest + " to " + highest;
    }
  }

  static final int HELLO_BYTES = 40;
  static final int PROOF_BYTES = 32;
  private static final int ADDRESSES_AT = HELLO_BYTES - Long.BYTES;
  private static final SecureRandom CHALLENGES = new SecureRandom();

  private final Role role;

  /** As they were at the start, so that a change of the file cannot come between two steps. */
  private final List<Secret.Key> keys;

  private final Versions versions;
  private final byte[] ownHello = new byte[HELLO_BYTES];
  private byte @Nullable [] otherHello;
  private @Nullable Future<?> timeout;
  private Purpose purpose;
  private boolean failed;

  Handshake(Role role, Secret secret, Versions versions) {
    this(role, Purpose.LINK, secret, versions);
  }

  Handshake(Role role, Purpose purpose, Secret secret, Versions versions) {
    this.purpose = purpose;
    this.role = role;
    this.keys = secret.keys();
    this.versions = versions;
    CHALLENGES.nextBytes(ownHello);
    ByteBuffer.wrap(ownHello)
        .putInt(purpose.magic)
        .putChar((char) versions.lowest())
        .putChar((char) versions.highest());
  }

  /** Loads the JDK's cryptography, which would otherwise stall the loop at the first connection. */
  static void warmUp(Secret secret) {
    secret.keys().getFirst().sign(new Handshake(Role.DIALER, secret, Versions.CURRENT).ownHello);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Channel channel = context.channel();
    timeout =
        Sockets.closeAfter(
            channel, role.timeoutMs + ROUND_TRIPS_ALLOWED * Sockets.roundTripMs(channel));
    ByteBuffer.wrap(ownHello).putLong(ADDRESSES_AT, hashOfAddresses(context.channel()));
    send(context, ownHello);
    context.fireChannelActive();
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    try {
      if (failed) {
        in.skipBytes(in.readableBytes());
      } else if (otherHello == null) {
        readHello(context, in);
      } else if (in.readableBytes() >= PROOF_BYTES) {
        checkProof(context, take(in, PROOF_BYTES), otherHello);
      }
    } catch (PeerException e) {
      failed = true;
      context.fireExceptionCaught(e);
    }
  }

  private void readHello(ChannelHandlerContext context, ByteBuf in) throws PeerException {
    if (in.readableBytes() < Integer.BYTES) {
      return;
    }
    int magic = in.getInt(in.readerIndex());
    if (role == Role.LISTENER && magic == Purpose.TRANSFERS.magic) {
      purpose = Purpose.TRANSFERS;
    } else if (magic != Purpose.LINK.magic) {
      throw new PeerException("it does not speak Baton's peer protocol, or only it uses TLS");
    }
    if (in.readableBytes() < HELLO_BYTES) {
      return;
    }
    otherHello = take(in, HELLO_BYTES);
    var fields = ByteBuffer.wrap(otherHello).position(Integer.BYTES);
    var offered = new Versions(fields.getChar(), fields.getChar());
    if (!versions.overlaps(offered)) {
      throw new PeerException(
          "it speaks peer protocol versions " + offered + ", and this node " + versions);
    }
    if (role == Role.DIALER) {
      send(context, proof(keys.getFirst(), Role.DIALER, otherHello));
    }
  }

  private void checkProof(ChannelHandlerContext context, byte[] proof, byte[] otherHello)
      throws PeerException {
    Role other = role == Role.DIALER ? Role.LISTENER : Role.DIALER;
    Secret.Key shared =
        keys.stream()
            .filter(key -> MessageDigest.isEqual(proof, proof(key, other, otherHello)))
            .findFirst()
            .orElse(null);
    if (role == Role.LISTENER) {
      send(
          context,
          shared != null ? proof(shared, Role.LISTENER, otherHello) : new byte[PROOF_BYTES]);
    }
    if (shared == null) {
      throw new PeerException("its secret differs from the one in this node's secret.file");
    }
    boolean isDirect =
        Arrays.equals(ownHello, ADDRESSES_AT, HELLO_BYTES, otherHello, ADDRESSES_AT, HELLO_BYTES);
    context.fireUserEventTriggered(new Authenticated(purpose, isDirect));
    context.pipeline().remove(this);
  }

  private long hashOfAddresses(Channel channel) {
    String local = nameOf(channel.localAddress());
    String remote = nameOf(channel.remoteAddress());
    String dialerFirst = role == Role.DIALER ? local + " " + remote : remote + " " + local;
    return UUID.nameUUIDFromBytes(dialerFirst.getBytes(US_ASCII)).getLeastSignificantBits();
  }

  /** With no host name or IPv6 scope, which only one end may know. */
  private static String nameOf(SocketAddress address) {
    return address instanceof InetSocketAddress socket
        ? NetUtil.toAddressString(socket.getAddress()) + ":" + socket.getPort()
        : "";
  }

  private byte[] proof(Secret.Key key, Role prover, byte[] otherHello) {
    byte[] label = prover.name().getBytes(US_ASCII);
    return role == Role.DIALER
        ? key.sign(label, ownHello, otherHello)
        : key.sign(label, otherHello, ownHello);
  }

  private static byte[] take(ByteBuf in, int length) {
    return ByteBufUtil.getBytes(in.readSlice(length));
  }

  private static void send(ChannelHandlerContext context, byte[] message) {
    var _ = context.writeAndFlush(Unpooled.wrappedBuffer(message));
  }
}
