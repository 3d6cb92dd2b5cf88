package dev.baton.storage.disk;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Buffers off the heap, which the collector frees. */
public final class NativeMemory {
  /** Every buffer starts at a multiple of this, as writes past the page cache need. */
  static final int PAGE_BYTES = 4 << 10;

  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");

  private NativeMemory() {}

  /**
   * A large buffer lies in huge pages where it can. Scattered reads then seldom miss the TLB, and a
   * device is given one range in place of hundreds.
   */
  public static ByteBuffer allocate(int bytes) {
    int alignment = LINUX && bytes >= HUGE_PAGE_BYTES ? HUGE_PAGE_BYTES : PAGE_BYTES;
    ByteBuffer padded = ByteBuffer.allocateDirect(bytes + alignment);
    ByteBuffer buffer = padded.slice(alignment - padded.alignmentOffset(0, alignment), bytes);
    if (alignment == HUGE_PAGE_BYTES) {
      Syscalls.madvise(MemorySegment.ofBuffer(buffer.alignedSlice(alignment)), Syscalls.HUGE_PAGES);
      // The JDK's zeroing has mapped it all in small pages, the padding too.
      Syscalls.madvise(MemorySegment.ofBuffer(padded.alignedSlice(64 << 10)), Syscalls.DROP_PAGES);
    }
    return buffer;
  }
}
