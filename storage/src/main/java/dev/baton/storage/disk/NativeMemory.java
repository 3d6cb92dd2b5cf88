package dev.baton.storage.disk;

import java.nio.ByteBuffer;

/** Buffers off the heap, which the collector frees. They may hold anything at first. */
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
    if (LINUX && bytes >= HUGE_PAGE_BYTES) {
      return Syscalls.allocateInHugePages(bytes, HUGE_PAGE_BYTES).asByteBuffer();
    }
    ByteBuffer padded = ByteBuffer.allocateDirect(bytes + PAGE_BYTES);
    return padded.slice(PAGE_BYTES - padded.alignmentOffset(0, PAGE_BYTES), bytes);
  }
}
