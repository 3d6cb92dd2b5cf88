package dev.baton.kafka.socket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** Where a loop lays out one socket's answers. It is empty again after each flush. */
final class Outgoing {
  private static final int USUAL_BYTES = 128 << 10;

  private final NativeBuffer usual = NativeBuffer.allocate(USUAL_BYTES);
  private NativeBuffer buffer = usual;

  /** Stands in for the usual buffer, for an answer that would not fit there. */
  private @Nullable ByteBuf large;

  private @Nullable ClientSocket writer;

  /** What another socket has left unflushed, as after an exception, must never go to this one. */
  @SuppressWarnings("ReferenceEquality") // Sockets are equal by a number that is used again.
  NativeBuffer bufferFor(ClientSocket socket) {
    if (writer != socket) {
      clear();
      writer = socket;
    }
    return buffer;
  }

  /** Only while it is empty. */
  void makeRoomFor(int bytes) {
    if (bytes > USUAL_BYTES) {
      large = ByteBufAllocator.DEFAULT.directBuffer(bytes);
      buffer = NativeBuffer.of(large.nioBuffer(0, bytes).slice());
    }
  }

  /** Passes on what the socket did not take. A large answer is not copied. */
  void moveRestTo(SendQueue backlog) {
    if (large == null) {
      backlog.copy(buffer.bytes());
    } else {
      backlog.add(large.retain().setIndex(buffer.bytes().position(), buffer.bytes().limit()));
    }
  }

  void clear() {
    if (large != null) {
      large.release();
      large = null;
      buffer = usual;
    }
    usual.bytes().clear();
  }
}
