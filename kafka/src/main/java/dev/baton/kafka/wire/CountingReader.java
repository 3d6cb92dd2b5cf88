package dev.baton.kafka.wire;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Counts a request's numbers and lengths as it is parsed. Two bytes on the wire can become an
 * object and a look-up, so a request's size says little of what it costs.
 */
final class CountingReader extends ByteBufferAccessor {
  /** Names end up in hash tables, and Kafka's own get slow with many that are alike. */
  private static final int STRING_FIELDS = 10;

  private int fields;

  CountingReader(ByteBuffer frame) {
    super(frame);
  }

  int fields() {
    return fields;
  }

  @Override
  public short readShort() {
    count(1);
    return super.readShort();
  }

  @Override
  public int readInt() {
    count(1);
    return super.readInt();
  }

  @Override
  public int readUnsignedVarint() {
    count(1);
    return super.readUnsignedVarint();
  }

  @Override
  public byte[] readArray(int size) {
    count(STRING_FIELDS);
    return super.readArray(size);
  }

  private void count(int weight) {
    fields += weight;
    if (fields > Limits.REQUEST_FIELDS) {
      throw new InvalidRequestException("a request has over " + Limits.REQUEST_FIELDS + " fields");
    }
  }
}
