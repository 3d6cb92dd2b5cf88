package dev.baton.sim.check;

import com.google.protobuf.ByteString;
import dev.baton.core.model.PartitionId;
import dev.baton.sim.world.KeyedPayload;
import java.util.List;

/**
 * A batch that a client made. No two are alike, and its payload spells out which one it is.
 *
 * @param writer the client that made it
 * @param serial its place among that client's batches
 * @param ordered whether the client is idempotent, and so was promised that order
 */
public record Sent(
    PartitionId partition,
    int writer,
    int serial,
    boolean ordered,
    int count,
    long timestamp,
    ByteString payload) {

  public static Sent of(
      PartitionId partition,
      int writer,
      int serial,
      boolean ordered,
      int count,
      long timestamp,
      int padding) {
    var payload = ByteString.copyFromUtf8(name(writer, serial) + ".".repeat(padding));
    return new Sent(partition, writer, serial, ordered, count, timestamp, payload);
  }

  /** With a key for each record, as {@link KeyedPayload} spells them. */
  public Sent withKeys(List<String> keys) {
    int nameBytes = name(writer, serial).length();
    ByteString keyed =
        payload
            .substring(0, nameBytes)
            .concat(ByteString.copyFromUtf8("[" + String.join(",", keys) + "]"))
            .concat(payload.substring(nameBytes));
    return new Sent(partition, writer, serial, ordered, count, timestamp, keyed);
  }

  private static String name(int writer, int serial) {
    return "w" + writer + "#" + serial;
  }

  @Override
  public String toString() {
    return name(writer, serial) + " of " + count + " records";
  }
}
