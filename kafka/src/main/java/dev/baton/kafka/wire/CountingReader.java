package dev.baton.kafka.wire;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Counts a request's numbers and lengths as it is parsed. Two bytes on the wire can become an
 * object and a look-up, so a request's size says little of what it costs.
 */
final class CountingReader extends ByteBufferAccessor {
  private int fields;

  CountingReader(ByteBuffer frame) {
    super(frame);
  }

  int fields() {
    return fields;
  }

  @Override
  public short readShort() {
    count();
    return super.readShort();
  }

  @Override
  public int readInt() {
    count();
    return super.readInt();
  }

  @Override
  public int readUnsignedVarint() {
    count();
    return super.readUnsignedVarint();
  }

  private void count() {
    if (++fields > Limits.REQUEST_FIELDS) {
      throw new InvalidRequestException("a request has over " + Limits.REQUEST_FIELDS + " fields");
    }
  }
}
