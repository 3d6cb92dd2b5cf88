package dev.baton.sim.world;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Batch;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The records of a simulated batch, which are not in Kafka's form.
 *
 * <pre>
 * w3#5[a,-b,,c]....        as sent: four records, of which "-b" is a tombstone and "" has no key
 * ~17/9|w3#5[a,-b,,c]....  compacted: it was stored at offset 17, and the bits of 0x9 are left
 * </pre>
 *
 * A payload with no brackets has no keys.
 *
 * @param origin the offset of the first record that was sent
 * @param left a bit for each record that compaction has left
 */
public record KeyedPayload(ByteString sent, long origin, BigInteger left) {
  private static final ByteString COMPACTED = ByteString.copyFromUtf8("~");

  /** The key is empty if it has none. */
  public record Item(long offset, String key, boolean isTombstone) {
    @Override
    public String toString() {
      return (isTombstone ? "the tombstone of '" : "key '") + key + "' at offset " + offset;
    }
  }

  public static boolean isCompacted(Batch batch) {
    return batch.getPayload().startsWith(COMPACTED);
  }

  public static KeyedPayload of(Batch batch) {
    return isCompacted(batch)
        ? ofCompacted(batch.getPayload())
        : whole(batch.getPayload(), batch.getBaseOffset(), batch.getCount());
  }

  public static KeyedPayload whole(ByteString sent, long origin, int count) {
    return new KeyedPayload(sent, origin, BigInteger.ONE.shiftLeft(count).subtract(BigInteger.ONE));
  }

  static KeyedPayload ofCompacted(ByteString payload) {
    String text = payload.toStringUtf8();
    int slash = text.indexOf('/');
    int bar = text.indexOf('|');
    return new KeyedPayload(
        payload.substring(bar + 1),
        Long.parseLong(text.substring(1, slash)),
        new BigInteger(text.substring(slash + 1, bar), 16));
  }

  public ByteString compacted() {
    return COMPACTED.concat(ByteString.copyFromUtf8("%d/%x|".formatted(origin, left))).concat(sent);
  }

  /** The records that are left. */
  public List<Item> items() {
    String text = sent.toStringUtf8();
    int open = text.lastIndexOf('[');
    String[] keys =
        open < 0 ? null : text.substring(open + 1, text.indexOf(']', open)).split(",", -1);
    return IntStream.range(0, left.bitLength())
        .filter(left::testBit)
        .mapToObj(
            i -> {
              String key = keys == null ? "" : keys[i];
              boolean isTombstone = key.startsWith("-");
              return new Item(origin + i, key.substring(isTombstone ? 1 : 0), isTombstone);
            })
        .toList();
  }

  public long endOffset() {
    return origin + left.bitLength();
  }

  KeyedPayload without(Item item) {
    return new KeyedPayload(sent, origin, left.clearBit((int) (item.offset - origin)));
  }
}
