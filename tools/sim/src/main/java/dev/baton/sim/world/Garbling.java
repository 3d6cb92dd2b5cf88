package dev.baton.sim.world;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Batch;

/**
 * A payload that goes wrong before the store takes its checksum, as by bad memory or a bug in a
 * copy. Only the digests can tell. The checks can too, since no client's payload ends in the mark.
 */
public final class Garbling {
  private static final ByteString MARK = ByteString.copyFromUtf8("!");
  private static final ByteString PADDING = ByteString.copyFromUtf8(".");

  private Garbling() {}

  public static Batch garble(Batch batch) {
    return batch.toBuilder().setPayload(garble(batch.getPayload())).build();
  }

  public static ByteString garble(ByteString payload) {
    return endIn(payload, MARK);
  }

  public static boolean isGarbled(Batch batch) {
    return batch.getPayload().endsWith(MARK);
  }

  /** The payload as it was sent. */
  public static ByteString original(Batch batch) {
    return isGarbled(batch) ? endIn(batch.getPayload(), PADDING) : batch.getPayload();
  }

  private static ByteString endIn(ByteString payload, ByteString last) {
    return payload.substring(0, payload.size() - 1).concat(last);
  }
}
