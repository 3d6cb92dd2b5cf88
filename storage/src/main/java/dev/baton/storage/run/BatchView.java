package dev.baton.storage.run;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Digests;
import dev.baton.core.proto.Batch;
import dev.baton.storage.disk.Checksums;
import java.nio.ByteBuffer;

/**
 * A batch where it lies in its block, and so only until the thread reads another.
 *
 * @param fields all but the payload
 */
public record BatchView(Batch fields, ByteBuffer payload) {
  public Batch copy() {
    return fields.toBuilder().setPayload(ByteString.copyFrom(payload.duplicate())).build();
  }

  /** By the payload as it is now, and not by the checksum stored with it. */
  public long digest() {
    return Digests.of(fields, Checksums.of(payload));
  }
}
