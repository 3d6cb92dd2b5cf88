package dev.baton.sim.adoption;

import com.google.protobuf.ByteString;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.SplitBatches;
import java.util.Collections;
import java.util.List;

/** Names one batch of one writer. Its payload is a Kafka batch's header, and then this as text. */
public record Tag(int writer, int number, int count) {
  private static final int MAGIC_AT = 16;
  private static final int KEYS = 3;

  /** A merged batch has one on each line. */
  static List<Tag> allOf(ByteString payload) {
    return payload
        .substring(SplitBatches.HEADER_BYTES)
        .toStringUtf8()
        .lines()
        .map(Tag::parse)
        .toList();
  }

  static Tag of(ByteString payload) {
    return allOf(payload).getFirst();
  }

  static ByteString merge(ByteString batch, ByteString next) {
    return batch
        .concat(ByteString.copyFromUtf8("\n"))
        .concat(next.substring(SplitBatches.HEADER_BYTES));
  }

  private static Tag parse(String line) {
    String[] words = line.split(" ", 4);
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
