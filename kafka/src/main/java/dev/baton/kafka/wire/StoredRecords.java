package dev.baton.kafka.wire;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Steps through a stored batch, expanding one record at a time. Kafka's readers make objects for
 * each header, which can take fifty times the record's size.
 */
public final class StoredRecords implements AutoCloseable {
  private final DefaultRecordBatch batch;
  private final InputStream in;
  private int unread;
  private ByteBuffer body = ByteBuffer.allocate(0);
  private long timestampDelta;
  private int offsetDelta;
  private @Nullable ByteBuffer key;
  private @Nullable ByteBuffer value;

  public StoredRecords(RecordBatch stored) {
    batch = (DefaultRecordBatch) stored;
    unread = batch.countOrNull();
    in = batch.recordInputStream(BufferSupplier.NO_CACHING);
  }

  /** Moves to the next record, if there is one. That overwrites the last one's key and value. */
  public boolean next() {
    if (unread == 0) {
      return false;
    }
    unread--;
    readBody();
    body.get(); // Attributes, which are unused.
    timestampDelta = ByteUtils.readVarlong(body);
    offsetDelta = ByteUtils.readVarint(body);
    key = readField();
    value = readField();
    return true;
  }

  public long offset() {
    return batch.baseOffset() + offsetDelta;
  }

  public long timestamp() {
    return batch.timestampType() == TimestampType.LOG_APPEND_TIME
        ? batch.maxTimestamp()
        : batch.baseTimestamp() + timestampDelta;
  }

  public @Nullable ByteBuffer key() {
    return key;
  }

  public @Nullable ByteBuffer value() {
    return value;
  }

  @Override
  public void close() {
    try {
      in.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps its array from the start.
  private void readBody() {
    try {
      int bytes = ByteUtils.readVarint(in);
      if (bytes > body.capacity()) {
        body = ByteBuffer.allocate(bytes);
      }
      body.clear().limit(in.readNBytes(body.array(), 0, bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable ByteBuffer readField() {
    int length = ByteUtils.readVarint(body);
    if (length < 0) {
      return null;
    }
    ByteBuffer field = body.slice(body.position(), length);
    body.position(body.position() + length);
    return field;
  }
}
