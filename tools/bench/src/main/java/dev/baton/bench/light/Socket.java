package dev.baton.bench.light;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnresolvedAddressException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection that carries frames, each after its length. Bytes pass through the loop's
 * buffers, and it keeps a buffer of its own only for what is left over.
 */
final class Socket {
  private static final int MAX_FRAME_BYTES = 128 << 20;

  interface Owner {
    void connected();

    /** The frame is valid only until this returns. */
    void received(ByteBuffer frame);

    /** It is then to be closed. */
    void lost();
  }

  private final Loop loop;
  private final Owner owner;
  private final SocketChannel channel;
  private final SelectionKey key;
  private @Nullable ByteBuffer unread;
  private @Nullable ByteBuffer unsent;
  private boolean closed;

  /** Closing resets the connection, so that no port is left waiting for a minute. */
  Socket(Loop loop, Owner owner) throws IOException {
    this.loop = loop;
    this.owner = owner;
    channel = SocketChannel.open();
    channel.configureBlocking(false);
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    channel.setOption(StandardSocketOptions.SO_LINGER, 0);
    key = channel.register(loop.selector, SelectionKey.OP_CONNECT, this);
  }

  void connect(Node node) {
    try {
      if (channel.connect(new InetSocketAddress(node.host(), node.port()))) {
        connected();
      }
    } catch (IOException | UnresolvedAddressException _) {
      owner.lost();
    }
  }

  boolean isConnecting() {
    return !closed && channel.isConnectionPending();
  }

  void write(ByteBuffer frame) {
    try {
      if (unsent == null) {
        channel.write(frame);
      }
      if (frame.hasRemaining()) {
        unsent = append(unsent, frame);
        key.interestOpsOr(SelectionKey.OP_WRITE);
      }
    } catch (IOException _) {
      owner.lost();
    }
  }

  void stopReading() {
    key.interestOpsAnd(~SelectionKey.OP_READ);
  }

  void close() {
    closed = true;
    try {
      channel.close();
    } catch (IOException e) {
      loop.crashed(e);
    }
  }

  /** Does what the selector has found possible. Any step may close this socket, or another. */
  void serve() {
    try {
      int ready = closed ? 0 : key.readyOps();
      if ((ready & SelectionKey.OP_CONNECT) != 0 && channel.finishConnect()) {
        connected();
      }
      if ((ready & SelectionKey.OP_WRITE) != 0 && !closed) {
        flush();
      }
      if ((ready & SelectionKey.OP_READ) != 0 && !closed) {
        read();
      }
    } catch (IOException | RuntimeException e) {
      if (e instanceof RuntimeException) {
        loop.crashed(e);
      }
      if (!closed) {
        owner.lost();
      }
    }
  }

  private void connected() {
    key.interestOps(SelectionKey.OP_READ);
    owner.connected();
  }

  private void flush() throws IOException {
    if (unsent != null) {
      channel.write(unsent);
      if (!unsent.hasRemaining()) {
        unsent = null;
        key.interestOpsAnd(~SelectionKey.OP_WRITE);
      }
    }
  }

  private void read() throws IOException {
    ByteBuffer fresh = loop.incoming;
    do {
      if (channel.read(fresh.clear()) < 0) {
        throw new IOException("closed by the broker");
      }
      ByteBuffer bytes = unread == null ? fresh.flip() : append(unread, fresh.flip());
      passFrames(bytes);
      unread = !bytes.hasRemaining() ? null : unread == null ? append(null, bytes) : bytes;
    } while (fresh.limit() == fresh.capacity() && !closed);
  }

  private void passFrames(ByteBuffer bytes) {
    while (bytes.remaining() >= Integer.BYTES && !closed) {
      int start = bytes.position() + Integer.BYTES;
      int length = bytes.getInt(bytes.position());
      if (length < 0 || length > MAX_FRAME_BYTES) {
        throw new KafkaException("a broker announced an answer of " + length + " bytes");
      }
      if (length > bytes.limit() - start) {
        return;
      }
      bytes.position(start + length);
      owner.received(bytes.slice(start, length));
    }
  }

  /** Returns a buffer whose remaining bytes are those of both. */
  private static ByteBuffer append(@Nullable ByteBuffer kept, ByteBuffer more) {
    int added = more.remaining();
    ByteBuffer all = kept == null ? ByteBuffer.allocate(added).flip() : kept;
    if (all.capacity() - all.limit() < added) {
      all = ByteBuffer.allocate(2 * all.remaining() + added).put(all).flip();
    }
    int end = all.limit();
    all.limit(end + added).put(end, more, more.position(), added);
    more.position(more.limit());
    return all;
  }
}
