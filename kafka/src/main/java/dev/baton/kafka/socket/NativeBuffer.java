package dev.baton.kafka.socket;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** A direct buffer and its address, which a system call would otherwise look up each time. */
record NativeBuffer(ByteBuffer bytes, long address) {
  static NativeBuffer allocate(int capacity) {
    return of(ByteBuffer.allocateDirect(capacity));
  }

  /** The buffer's position must be zero. */
  static NativeBuffer of(ByteBuffer direct) {
    return new NativeBuffer(direct, MemorySegment.ofBuffer(direct).address());
  }
}
