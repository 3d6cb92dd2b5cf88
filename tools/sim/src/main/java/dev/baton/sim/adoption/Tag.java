package dev.baton.sim.adoption;

import com.google.protobuf.ByteString;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.SplitBatches;
import java.util.Collections;

/** Names one batch of one writer. Its payload is a Kafka batch's header, and then this as text. */
public record Tag(int writer, int number, int count) {
  private static final int MAGIC_AT = 16;
  private static final int KEYS = 3;

  static Tag of(ByteString payload) {
    String[] words = payload.substring(SplitBatches.HEADER_BYTES).toStringUtf8().split(" ", 4);
    return new Tag(
        Integer.parseInt(words[0]), Integer.parseInt(words[1]), Integer.parseInt(words[2]));
  }

  /** The keys are in the form that the simulated cleaner reads. */
  public ByteString payload(long producerId, int epoch, int firstSequence) {
    byte[] header = new byte[SplitBatches.HEADER_BYTES];
    header[MAGIC_AT] = 2;
    String keys = String.join(",", Collections.nCopies(count, "k" + number % KEYS));
    ByteString text =
        ByteString.copyFromUtf8("%d %d %d [%s]".formatted(writer, number, count, keys));
    return BatchHeaders.withProducer(
        ByteString.copyFrom(header).concat(text), producerId, epoch, firstSequence);
  }

  int fingerprint() {
    return (31 * writer + number) << 1 | 1;
  }
}
