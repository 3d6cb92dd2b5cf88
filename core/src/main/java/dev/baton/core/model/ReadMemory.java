package dev.baton.core.model;

import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.proto.Batch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory that one read may use. A batch's size is known only when the store comes to it, so the
 * read stops at the first that does not fit. If it then has none, its caller reserves what {@link
 * #refusedCost} says, and reads again. One thread at a time may use it.
 */
public class ReadMemory {
  /** The objects around a payload, which outweigh a small one. */
  private static final int OVERHEAD_BYTES = 128;

  private long allowedBytes;
  private long usedBytes;
  private long refusedCost;

  public ReadMemory(long allowedBytes) {
    this.allowedBytes = allowedBytes;
  }

  public static ReadMemory unlimited() {
    return new ReadMemory(Long.MAX_VALUE);
  }

  /** An array of at least that size, or null if there is no room for it. */
  public final byte @Nullable [] take(int payloadBytes) {
    long cost = (long) capacityFor(payloadBytes) + OVERHEAD_BYTES;
    long missing = usedBytes + cost - allowedBytes;
    if (missing > 0 && !extend(missing)) {
      // A read that has batches needs no more room, and a search that it serves may find nothing.
      refusedCost = usedBytes == 0 ? cost : 0;
      return null;
    }
    usedBytes += cost;
    allowedBytes = Math.max(allowedBytes, usedBytes);
    return allocate(payloadBytes);
  }

  /** Takes in as many of the batches as fit. */
  public final List<Batch> copy(List<Batch> batches) {
    var copies = new ArrayList<Batch>();
    for (Batch batch : batches) {
      int size = batch.getPayload().size();
      byte[] array = take(size);
      if (array == null) {
        break;
      }
      batch.getPayload().copyTo(array, 0);
      copies.add(
          batch.toBuilder().setPayload(UnsafeByteOperations.unsafeWrap(array, 0, size)).build());
    }
    return copies;
  }

  /** What the first batch would have taken, if it did not fit. Otherwise zero. */
  public final long refusedCost() {
    return refusedCost;
  }

  public final long usedBytes() {
    return usedBytes;
  }

  /** Says that the arrays given so far are no longer in use. */
  public void reuse() {
    usedBytes = 0;
    refusedCost = 0;
  }

  /** Tries to get that much more than was allowed. */
  protected boolean extend(long bytes) {
    return false;
  }

  protected int capacityFor(int payloadBytes) {
    return payloadBytes;
  }

  protected byte[] allocate(int payloadBytes) {
    return new byte[payloadBytes];
  }
}
