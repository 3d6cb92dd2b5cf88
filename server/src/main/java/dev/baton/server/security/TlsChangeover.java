package dev.baton.server.security;

import dev.baton.server.net.Address;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Future;

/**
 * A port that takes both TLS and plaintext, while a realm turns TLS on or off one node at a time. A
 * node never falls back to plaintext when it dials, as that would hide a wrong certificate until
 * the last step.
 */
public record TlsChangeover(Tls tls, Step step) implements Encryption {
  /** Each can run beside the one before it, the first beside no TLS, and the last beside TLS. */
  public enum Step {
    /** The node dials in plaintext. */
    ACCEPT,

    /** The node dials with TLS. */
    DIAL
  }

  /** Neither HTTP nor the peer protocol begins with this byte. */
  private static final byte HANDSHAKE_RECORD = 22;

  private static final long FIRST_BYTE_MS = 5_000;

  @Override
  public void accepted(Channel channel) {
    channel.pipeline().addFirst(new Detector(tls, Sockets.closeAfter(channel, FIRST_BYTE_MS)));
  }

  @Override
  public void dialled(Channel channel, Address remote) {
    if (step == Step.DIAL) {
      tls.dialled(channel, remote);
    }
  }

  /**
   * Netty's {@code OptionalSslHandler} would let the peer protocol send its greeting in plaintext
   * before the first byte has come. So the other handlers learn of the connection only then.
   */
  private static final class Detector extends ChannelInboundHandlerAdapter {
    private final Tls tls;
    private final Future<?> timeout;

    Detector(Tls tls, Future<?> timeout) {
      this.tls = tls;
      this.timeout = timeout;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {}

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var bytes = (ByteBuf) message;
      timeout.cancel(false);
      context.pipeline().remove(this);
      if (bytes.getByte(bytes.readerIndex()) == HANDSHAKE_RECORD) {
        tls.accepted(context.channel());
      }
      context.pipeline().fireChannelActive().fireChannelRead(bytes);
    }
  }
}
