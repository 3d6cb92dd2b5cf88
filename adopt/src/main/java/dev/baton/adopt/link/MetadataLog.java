package dev.baton.adopt.link;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.metadata.AbortTransactionRecord;
import org.apache.kafka.common.metadata.BeginTransactionRecord;
import org.apache.kafka.common.metadata.EndTransactionRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.jspecify.annotations.Nullable;

/** Folds the committed records of Kafka's metadata log into an image. */
final class MetadataLog {
  private MetadataImage image = MetadataImage.EMPTY;
  private long endOffset;
  private int lastEpoch;
  private @Nullable List<ApiMessage> openTransaction;

  static MetadataLog ofSnapshot(Records records, long endOffset, int epoch) {
    var log = new MetadataLog();
    MetadataDelta delta = new MetadataDelta.Builder().setImage(log.image).build();
    records.batches().forEach(batch -> log.replay(batch, delta));
    log.endOffset = endOffset;
    log.lastEpoch = epoch;
    log.apply(delta);
    return log;
  }

  MetadataImage image() {
    return image;
  }

  long endOffset() {
    return endOffset;
  }

  int lastEpoch() {
    return lastEpoch;
  }

  /**
   * A controller also sends what has not committed. An election that is read from there may yet be
   * undone, so it is left for a later fetch.
   */
  void append(Records records, long highWatermark) {
    MetadataDelta delta = new MetadataDelta.Builder().setImage(image).build();
    long before = endOffset;
    for (RecordBatch batch : records.batches()) {
      if (batch.baseOffset() >= endOffset && batch.nextOffset() <= highWatermark) {
        replay(batch, delta);
        endOffset = batch.nextOffset();
        lastEpoch = batch.partitionLeaderEpoch();
      }
    }
    if (endOffset > before) {
      apply(delta);
    }
  }

  private void apply(MetadataDelta delta) {
    image = delta.apply(new MetadataProvenance(endOffset - 1, lastEpoch, 0, true));
  }

  private void replay(RecordBatch batch, MetadataDelta delta) {
    batch.ensureValid();
    if (!batch.isControlBatch()) {
      for (Record record : batch) {
        var value = new ByteBufferAccessor(record.value());
        replay(MetadataRecordSerde.INSTANCE.read(value, record.valueSize()).message(), delta);
      }
    }
  }

  private void replay(ApiMessage message, MetadataDelta delta) {
    if (message instanceof BeginTransactionRecord) {
      openTransaction = new ArrayList<>();
    } else if (openTransaction == null) {
      delta.replay(message);
    } else if (message instanceof EndTransactionRecord) {
      openTransaction.forEach(delta::replay);
      openTransaction = null;
    } else if (message instanceof AbortTransactionRecord) {
      openTransaction = null;
    } else {
      openTransaction.add(message);
    }
  }
}
