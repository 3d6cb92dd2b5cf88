package dev.baton.kafka.socket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** The bytes that a full socket has yet to take, in order. */
final class SendQueue {
  /** Small answers share a buffer, so that their memory stays near what is counted. */
  private static final int MIN_BUFFER_BYTES = 4 << 10;

  private final Deque<ByteBuf> buffers = new ArrayDeque<>();
  private long bytes;

  long bytes() {
    return bytes;
  }

  /** Takes over the buffer, which must be direct. */
  void add(ByteBuf buffer) {
    buffers.add(buffer);
    bytes += buffer.readableBytes();
    shrinkFirst();
  }

  void copy(ByteBuffer more) {
    int added = more.remaining();
    if (buffers.isEmpty() || buffers.getLast().writableBytes() < added) {
      buffers.add(ByteBufAllocator.DEFAULT.directBuffer(Math.max(added, MIN_BUFFER_BYTES)));
    }
    buffers.getLast().writeBytes(more);
    bytes += added;
  }

  /** Sends until nothing is left, or the socket is full. */
  void sendTo(Socket socket) throws IOException {
    while (!buffers.isEmpty()) {
      ByteBuf first = buffers.getFirst();
      ByteBuffer view = first.nioBuffer();
      int sent = socket.send(view, view.position(), view.limit());
      if (sent == 0) {
        shrinkFirst();
        return;
      }
      bytes -= sent;
      if (!first.skipBytes(sent).isReadable()) {
        buffers.removeFirst().release();
      }
    }
  }

  /** Only unsent bytes are counted, so their buffer must not be far larger. */
  private void shrinkFirst() {
    ByteBuf first = buffers.getFirst();
    if (first.capacity() > 2 * Math.max(first.readableBytes(), MIN_BUFFER_BYTES)) {
      ByteBuf rest = ByteBufAllocator.DEFAULT.directBuffer(first.readableBytes()).writeBytes(first);
      buffers.removeFirst().release();
      buffers.addFirst(rest);
    }
  }

  void release() {
    buffers.forEach(ByteBuf::release);
  }
}
