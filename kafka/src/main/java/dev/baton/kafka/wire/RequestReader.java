package dev.baton.kafka.wire;

import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.codec.WriterPool;
import dev.baton.kafka.memory.Limits;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Reads a request, and counts its numbers and lengths meanwhile. Two bytes on the wire can become
 * an object and a look-up, so a request's size says little of what it costs.
 */
public final class RequestReader extends ByteBufferAccessor {
  /** Names end up in hash tables, and Kafka's own get slow with many that are alike. */
  private static final int NAME_FIELDS = 10;

  private static final FastThreadLocal<RequestReader> LAST = new FastThreadLocal<>();

  private final KnownTopics topics;
  private ApiKeys key;
  private boolean flexible;
  private int maxFields;
  private int stringFields;
  private int fields;

  private RequestReader(ByteBuffer frame, ApiKeys key, KnownTopics topics) {
    super(frame);
    this.key = key;
    this.topics = topics;
  }

  /** A loop reads nearly all requests from one buffer. It must be done with that one's last. */
  @SuppressWarnings("ReferenceEquality") // Buffers are equal by their contents.
  static RequestReader of(ByteBuffer frame, ApiKeys key, boolean flexible) {
    RequestReader reader = LAST.get();
    if (reader == null || reader.buffer() != frame) {
      reader = new RequestReader(frame, key, reader == null ? new KnownTopics() : reader.topics);
      LAST.set(reader);
    }
    reader.begin(key, flexible);
    return reader;
  }

  private void begin(ApiKeys key, boolean flexible) {
    fields = 0;
    this.flexible = flexible;
    this.key = key;
    maxFields = Math.max(Limits.REQUEST_FIELDS, Limits.CONSUMER_PARTITIONS * partitionFields(key));
    // A commit has a string for every partition, its metadata, which nothing looks up.
    stringFields = key == ApiKeys.OFFSET_COMMIT ? 0 : NAME_FIELDS;
  }

  int fields() {
    return fields;
  }

  /** The length of an array. */
  public int readCount() {
    int count = flexible ? readUnsignedVarint() - 1 : readInt();
    if (count < 0 || count > remaining()) {
      throw new InvalidRequestException("its " + key.name + " has an array of " + count);
    }
    return count;
  }

  /** As {@link #readCount}, or -1 for null. Its elements count as fields at once. */
  int readNullableCount() {
    int count = flexible ? readUnsignedVarint() - 1 : readInt();
    count(Math.clamp(count, 0, maxFields));
    return count;
  }

  public String readString() {
    String text = readNullableString();
    if (text == null) {
      throw new InvalidRequestException("its " + key.name + " lacks a string");
    }
    return text;
  }

  /** As {@link #readString()}, for a name that is likely to come again. */
  public String readTopicName() {
    int start = buffer().position();
    int fieldsBefore = fields;
    int length = readStringLength();
    String known = length < 0 ? null : topics.name(buffer(), length);
    if (known == null) {
      buffer().position(start);
      fields = fieldsBefore;
      return topics.remember(readString());
    }
    count(stringFields);
    buffer().position(buffer().position() + length);
    return known;
  }

  public @Nullable String readNullableString() {
    int length = readStringLength();
    return length < 0 ? null : readString(length);
  }

  private int readStringLength() {
    int length = flexible ? readUnsignedVarint() - 1 : readShort();
    if (length > Short.MAX_VALUE) {
      throw new InvalidRequestException(
          "its " + key.name + " has a string of " + length + " bytes");
    }
    return length;
  }

  /** Copies a field of bytes into a buffer from the pool. */
  public @Nullable ProtoWriter readNullableBytes(WriterPool pool) {
    int length = flexible ? readUnsignedVarint() - 1 : readInt();
    if (length > remaining()) {
      throw new InvalidRequestException("its " + key.name + " ends inside a field");
    }
    if (length < 0) {
      return null;
    }
    ProtoWriter copy = pool.take(length);
    copy.skip(length);
    buffer().get(copy.array(), 0, length);
    return copy;
  }

  /** Skips a structure's tagged fields. */
  public void endStruct() {
    for (int tags = flexible ? readUnsignedVarint() : 0; tags > 0; tags--) {
      readUnsignedVarint();
      readArray(readUnsignedVarint());
    }
  }

  /** The body, in Kafka's own class. */
  ApiMessage readGenerated(short version) {
    RepeatedKeys.check(key, version, flexible, buffer());
    ApiMessage body = key.messageType.newRequest();
    body.read(this, version);
    return body;
  }

  /** Never in the compact form. A client repeats its id, which is then not decoded again. */
  String readClientId(String last) {
    int length = Math.max(readShort(), 0);
    ByteBuffer frame = buffer();
    if (!KnownTopics.spells(frame, length, last)) {
      return readString(length);
    }
    frame.position(frame.position() + length);
    return last;
  }

  /**
   * A byte that is not UTF-8 is read as a character of three bytes. Whatever is read must fit the
   * wire again, as it may be forwarded, logged or quoted in an answer.
   */
  @Override
  public String readString(int length) {
    if (length == 0) {
      count(stringFields);
      return "";
    }
    String text = super.readString(length);
    if (length > Short.MAX_VALUE / 3 && Utils.utf8Length(text) > Short.MAX_VALUE) {
      throw new InvalidRequestException(
          "its " + key.name + " has a string of " + length + " bytes that are not UTF-8");
    }
    return text;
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
  public Uuid readUuid() {
    Uuid id = topics.id(readLong(), readLong());
    // There an id stands for a name in the answer's table.
    boolean isName = key == ApiKeys.METADATA || key == ApiKeys.DELETE_TOPICS;
    count(isName && !id.equals(Uuid.ZERO_UUID) ? NAME_FIELDS : 0);
    return id;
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
