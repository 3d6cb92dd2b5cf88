package dev.baton.kafka.wire;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Counts a request's numbers and lengths as it is parsed. Two bytes on the wire can become an
 * object and a look-up, so a request's size says little of what it costs.
 */
final class CountingReader extends ByteBufferAccessor {
  /** Names end up in hash tables, and Kafka's own get slow with many that are alike. */
  private static final int NAME_FIELDS = 10;

  private final ApiKeys key;
  private final int maxFields;
  private final int stringFields;
  private int fields;

  CountingReader(ByteBuffer frame, ApiKeys key) {
    super(frame);
    this.key = key;
    maxFields = Math.max(Limits.REQUEST_FIELDS, Limits.CONSUMER_PARTITIONS * partitionFields(key));
    // A commit has a string for every partition, its metadata, which nothing looks up.
    stringFields = key == ApiKeys.OFFSET_COMMIT ? 0 : NAME_FIELDS;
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
    count(stringFields);
    return super.readArray(size);
  }

  /**
   * A consumer names all its partitions in one request, and repeats that for ever if it is refused.
   * Each takes so many fields, of which one is its share of its topic's.
   */
  private static int partitionFields(ApiKeys key) {
    return switch (key) {
      case FETCH -> 6;
      case OFFSET_COMMIT -> 5;
      case LIST_OFFSETS -> 4;
      default -> 2;
    };
  }

  private void count(int weight) {
    fields += weight;
    if (fields > maxFields) {
      throw new InvalidRequestException("its " + key.name + " has over " + maxFields + " fields");
    }
  }
}
