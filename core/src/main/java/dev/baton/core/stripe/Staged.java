package dev.baton.core.stripe;

import dev.baton.core.codec.ProtoWriter;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;

/** Encoded items, such as journal records, that a stripe keeps until the join. */
public final class Staged {
  /** A busy fork stages a few hundred kilobytes, and must not grow its buffer afresh each time. */
  private static final int MAX_KEPT_BYTES = 1 << 20;

  private final IntArrayList ends = new IntArrayList();
  private final Consumer<ProtoWriter> copyItem = this::copyItem;
  private ProtoWriter bytes = new ProtoWriter(0);
  private int item;

  /** Takes the bytes of the next item. */
  public ProtoWriter writer() {
    return bytes;
  }

  public void endItem() {
    ends.addInt(bytes.size());
  }

  /** Gives each item in turn, as an action that writes it and that is good only in that call. */
  public void drain(Consumer<Consumer<ProtoWriter>> taker) {
    if (ends.isEmpty()) {
      return;
    }
    for (item = 0; item < ends.size(); item++) {
      taker.accept(copyItem);
    }
    ends.clear();
    bytes.clear();
    if (bytes.array().length > MAX_KEPT_BYTES) {
      bytes = new ProtoWriter(0);
    }
  }

  private void copyItem(ProtoWriter out) {
    int start = item == 0 ? 0 : ends.getInt(item - 1);
    int length = ends.getInt(item) - start;
    int at = out.skip(length);
    System.arraycopy(bytes.array(), start, out.array(), at, length);
  }
}
