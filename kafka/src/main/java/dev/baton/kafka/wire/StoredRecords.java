package dev.baton.kafka.wire;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Steps through a stored batch, expanding only a little of it at a time. Kafka's readers make
 * objects for each header, which can take fifty times the record's size.
 */
@SuppressWarnings("ByteBufferBackingArray") // The window wraps its array from the start.
public final class StoredRecords implements AutoCloseable {
  private static final int MAX_LENGTH_BYTES = 5;

  private final DefaultRecordBatch batch;
  private final long baseOffset;
  private final long baseTimestamp;
  private final boolean hasAppendTime;
  private final InputStream in;
  private int unread;

  /** The expanded bytes: the present record, and from the position on those after it. */
  private ByteBuffer window;

  private int recordAt;
  private long timestampDelta;
  private int offsetDelta;
  private int keyAt;
  private int keyBytes;
  private int valueAt;
  private int valueBytes;

  public StoredRecords(RecordBatch stored) {
    this(stored, BufferSupplier.NO_CACHING, new byte[4 << 10]);
  }

  /** Uses the caller's memory until it is closed, and more only for a record that is larger. */
  public StoredRecords(RecordBatch stored, BufferSupplier buffers, byte[] scratch) {
    batch = (DefaultRecordBatch) stored;
    baseOffset = batch.baseOffset();
    baseTimestamp = batch.baseTimestamp();
    hasAppendTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
    unread = batch.countOrNull();
    in = batch.recordInputStream(buffers);
    window = ByteBuffer.wrap(scratch).limit(0);
  }

  /** Moves to the next record, if there is one. That overwrites the last one's bytes. */
  public boolean next() {
    return next(Long.MAX_VALUE);
  }

  /** Throws {@link RecordTooLargeException} rather than expand a record of more bytes. */
  public boolean next(long maxBytes) {
    if (unread == 0) {
      return false;
    }
    unread--;
    expand(MAX_LENGTH_BYTES);
    int start = window.position();
    int bodyBytes = ByteUtils.readVarint(window);
    if (bodyBytes > maxBytes) {
      throw new RecordTooLargeException("A record expands to " + bodyBytes + " bytes");
    }
    int lengthBytes = window.position() - start;
    window.position(start);
    expand(lengthBytes + bodyBytes);
    recordAt = window.position();
    window.position(recordAt + lengthBytes + 1); // Past the attributes, which are unused.
    timestampDelta = ByteUtils.readVarlong(window);
    offsetDelta = ByteUtils.readVarint(window);
    keyBytes = ByteUtils.readVarint(window);
    keyAt = skip(keyBytes);
    valueBytes = ByteUtils.readVarint(window);
    valueAt = skip(valueBytes);
    if (window.position() > recordAt + lengthBytes + bodyBytes) {
      throw new BufferUnderflowException();
    }
    window.position(recordAt + lengthBytes + bodyBytes);
    return true;
  }

  public long offset() {
    return baseOffset + offsetDelta;
  }

  public long timestamp() {
    return hasAppendTime ? batch.maxTimestamp() : baseTimestamp + timestampDelta;
  }

  public @Nullable ByteBuffer key() {
    return keyBytes < 0 ? null : window.slice(keyAt, keyBytes);
  }

  public @Nullable ByteBuffer value() {
    return valueBytes < 0 ? null : window.slice(valueAt, valueBytes);
  }

  public boolean hasValue() {
    return valueBytes >= 0;
  }

  /** Where the record lies, for those who cannot afford an object for each. */
  public byte[] array() {
    return window.array();
  }

  /** Where its encoded form starts in the array, with its length. */
  public int recordAt() {
    return recordAt;
  }

  public int recordBytes() {
    return window.position() - recordAt;
  }

  public int keyAt() {
    return keyAt;
  }

  /** Negative if it has no key. */
  public int keyBytes() {
    return keyBytes;
  }

  @Override
  public void close() {
    try {
      in.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Has so many bytes follow the window's position, unless the batch ends first. */
  private void expand(int bytes) {
    if (window.remaining() >= bytes) {
      return;
    }
    window = bytes > window.capacity() ? ByteBuffer.allocate(bytes).put(window) : window.compact();
    try {
      int read = in.readNBytes(window.array(), window.position(), window.remaining());
      window.limit(window.position() + read).position(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Passes a field, whose length is negative for null, and gives where it started. */
  private int skip(int length) {
    int start = window.position();
    window.position(start + Math.max(length, 0));
    return start;
  }
}
