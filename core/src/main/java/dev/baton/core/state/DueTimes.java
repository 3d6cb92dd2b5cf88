package dev.baton.core.state;

import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.proto.ScheduleLane;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** When each pending message of a lane is due, at eight bytes for each, in pages by offset. */
final class DueTimes {
  interface Visitor {
    void visit(long offset, long dueMs);
  }

  private static final int PAGE_SLOTS = 1024;
  private static final long DELIVERED = Long.MAX_VALUE;

  /** Consecutive offsets, at least one of which is pending. */
  static final class Page {
    private final long firstOffset;
    private long[] dueMs;
    private int size;
    private int pending;
    private long soonestMs = DELIVERED;
    private boolean soonestIsStale;

    private Page(long firstOffset, int capacity) {
      this.firstOffset = firstOffset;
      this.dueMs = new long[capacity];
    }

    long firstOffset() {
      return firstOffset;
    }

    long soonestMs() {
      if (soonestIsStale) {
        soonestIsStale = false;
        soonestMs = DELIVERED;
        for (int slot = 0; slot < size; slot++) {
          soonestMs = Math.min(soonestMs, dueMs[slot]);
        }
      }
      return soonestMs;
    }

    void forEachDue(long nowMs, Visitor visitor) {
      for (int slot = 0; slot < size; slot++) {
        if (dueMs[slot] <= nowMs) {
          visitor.visit(firstOffset + slot, dueMs[slot]);
        }
      }
    }

    ScheduleLane.Page stored() {
      var bytes = ByteBuffer.allocate(size * Long.BYTES);
      bytes.asLongBuffer().put(dueMs, 0, size);
      return ScheduleLane.Page.newBuilder()
          .setFirstOffset(firstOffset)
          .setDueMs(UnsafeByteOperations.unsafeWrap(bytes.array()))
          .build();
    }

    private void add(long due) {
      if (size == dueMs.length) {
        dueMs = Arrays.copyOf(dueMs, Math.min(size * 2, PAGE_SLOTS));
      }
      dueMs[size++] = due;
      soonestMs = Math.min(soonestMs, due);
      pending += due == DELIVERED ? 0 : 1;
    }
  }

  private final NavigableMap<Long, Page> pages = new TreeMap<>();
  private long pending;
  private long slots;

  DueTimes(List<ScheduleLane.Page> stored) {
    for (ScheduleLane.Page saved : stored) {
      var times = saved.getDueMs().asReadOnlyByteBuffer().asLongBuffer();
      var page = new Page(saved.getFirstOffset(), times.remaining());
      while (times.hasRemaining()) {
        page.add(times.get());
      }
      pages.put(page.firstOffset, page);
      pending += page.pending;
      slots += page.size;
    }
  }

  Collection<Page> pages() {
    return pages.values();
  }

  long pending() {
    return pending;
  }

  long bytes() {
    return slots * Long.BYTES;
  }

  OptionalLong firstPending() {
    if (pages.isEmpty()) {
      return OptionalLong.empty();
    }
    Page page = pages.firstEntry().getValue();
    int slot = 0;
    while (page.dueMs[slot] == DELIVERED) {
      slot++;
    }
    return OptionalLong.of(page.firstOffset + slot);
  }

  void add(long offset, long dueMs) {
    Page last = pages.isEmpty() ? null : pages.lastEntry().getValue();
    if (last == null || last.size == PAGE_SLOTS || last.firstOffset + last.size != offset) {
      last = new Page(offset, 4);
      pages.put(offset, last);
    }
    last.add(dueMs);
    pending++;
    slots++;
  }

  /** {@link Long#MAX_VALUE} unless the message is pending. */
  long dueMs(long offset) {
    Page page = pageIfPending(offset);
    return page == null ? DELIVERED : page.dueMs[(int) (offset - page.firstOffset)];
  }

  /** Moves a pending message's time. */
  void shift(long offset, long byMs) {
    Page page = pageIfPending(offset);
    if (page != null) {
      page.dueMs[(int) (offset - page.firstOffset)] += byMs;
      page.soonestIsStale = true;
    }
  }

  boolean remove(long offset) {
    Page page = pageIfPending(offset);
    if (page == null) {
      return false;
    }
    page.dueMs[(int) (offset - page.firstOffset)] = DELIVERED;
    page.soonestIsStale = true;
    pending--;
    if (--page.pending == 0) {
      pages.remove(page.firstOffset);
      slots -= page.size;
    }
    return true;
  }

  private @Nullable Page pageIfPending(long offset) {
    Map.Entry<Long, Page> entry = pages.floorEntry(offset);
    Page page = entry == null ? null : entry.getValue();
    return page == null
            || offset >= page.firstOffset + page.size
            || page.dueMs[(int) (offset - page.firstOffset)] == DELIVERED
        ? null
        : page;
  }
}
