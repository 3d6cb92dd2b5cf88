package dev.baton.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * Keeps users from fencing each other's producers. A batch may give any producer id and epoch, so
 * in each partition an id belongs to the first user that stores a batch with it.
 *
 * <p>That may be the wrong one, as ids can be guessed. So any other user's batches are not refused,
 * but are counted under a stand-in's id that is that user's alone. A batch that continues the id's
 * sequences takes the id over instead, as its producer may have changed its user.
 *
 * <p>Owners and stand-ins are stored, so neither hash may ever change.
 */
public final class ProducerOwners {
  /** A client that has not logged in. It claims no id, and may use any. */
  public static final int NONE = 0;

  /** Its coordinator knows who may use a transactional id, which can pass between users. */
  public static final int COORDINATOR = 1;

  private ProducerOwners() {}

  /** It is neither of the constants. */
  public static int of(String user) {
    return (int) hash(user.getBytes(UTF_8)) | 2;
  }

  /** It lies among those of {@link SplitBatches}, beyond any that a node gives out. */
  public static long standIn(long producer, int owner) {
    var both = ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(producer).putInt(owner);
    return SplitBatches.standIn(hash(both.array()));
  }

  private static long hash(byte[] bytes) {
    return UUID.nameUUIDFromBytes(bytes).getLeastSignificantBits();
  }
}
