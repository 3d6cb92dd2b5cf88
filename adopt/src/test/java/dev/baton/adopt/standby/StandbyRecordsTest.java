package dev.baton.adopt.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.KafkaBatch;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Baton has kept only the record at offset 6, which is producer 2's sequence 20. */
class StandbyRecordsTest {
  private static final long KEPT = 6;

  @Test
  void aProducersLastBatchComesWithAllItsSequences() {
    assertThat(answer(0, 1_000, KEPT, last(1, 2, 3), last(2, KEPT, 2)))
        .containsExactly("2-4 by 1: 10-12, 0 left", "6-7 by 2: 20-21, 1 left");
  }

  @Test
  void aBrokerThatHasPartOfItGetsTheRest() {
    assertThat(answer(3, 1_000, KEPT, last(1, 2, 3)))
        .containsExactly("3-4 by 1: 11-12, 0 left", "6-6 by 2: 20-20, 1 left");
  }

  @Test
  void anAnswerFitsItsLimitAndOneOfKafkasSegments() {
    assertThat(answer(0, 1, KEPT, last(1, 0, 1), last(3, 1, 1), last(4, 2, 1))).hasSize(1);
    assertThat(answer(0, 1_000, 1L << 31, last(1, 0, 1))).hasSize(1);
  }

  private static KafkaBatch last(int producer, long offset, int count) {
    return KafkaBatch.newBuilder()
        .setProducerId(producer)
        .setFirstSequence(10 * producer)
        .setBaseOffset(offset)
        .setCount(count)
        .build();
  }

  private static List<String> answer(long from, int maxBytes, long kept, KafkaBatch... headers) {
    var payload =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 2, (short) 0, 20, new SimpleRecord(new byte[1]));
    var records = new StandbyRecords(from, -1, maxBytes, List.of(headers), payload.sizeInBytes());
    records.add(
        Batch.newBuilder()
            .setBaseOffset(kept - KEPT)
            .setCount((int) KEPT + 1)
            .setPayload(ByteString.copyFrom(payload.buffer()))
            .build());
    var seen = new ArrayList<String>();
    for (RecordBatch it : records.finish().batches()) {
      it.ensureValid();
      seen.add(
          "%d-%d by %d: %d-%d, %d left"
              .formatted(
                  it.baseOffset(),
                  it.lastOffset(),
                  it.producerId(),
                  it.baseSequence(),
                  it.lastSequence(),
                  it.countOrNull()));
    }
    return seen;
  }
}
