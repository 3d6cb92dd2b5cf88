package dev.baton.server.admin;

import dev.baton.kafka.socket.ClientLivenessCheck;
import dev.baton.kafka.socket.TcpState;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.Socket;
import org.jspecify.annotations.Nullable;

/**
 * Sends the "H" of "HTTP" ahead, for a {@link ClientLivenessCheck}, and leaves it out of the
 * answer.
 */
final class FirstByte extends ChannelOutboundHandlerAdapter {
  private final Socket socket;
  private volatile @Nullable ClientLivenessCheck probe;
  private @Nullable ChannelFuture sent;
  private boolean ahead;

  FirstByte(Socket socket) {
    this.socket = socket;
  }

  void probe(ChannelHandlerContext other, Runnable done) {
    ChannelHandlerContext own = other.pipeline().context(this);
    var started =
        new ClientLivenessCheck(TcpState.of(socket), other.executor(), () -> send(own), done);
    probe = started;
    started.start();
  }

  /** Any thread may ask. */
  boolean wentUnanswered() {
    ClientLivenessCheck last = probe;
    return last != null && last.hasFailed();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (ahead && message instanceof ByteBuf bytes && bytes.isReadable()) {
      ahead = false;
      bytes.skipBytes(1);
    }
    var _ = context.write(message, promise);
  }

  private boolean send(ChannelHandlerContext context) {
    if (sent == null) {
      ahead = true;
      sent = context.writeAndFlush(context.alloc().buffer(1).writeByte('H'));
    }
    return sent.isSuccess();
  }
}
