package dev.baton.kafka.wire;

import static dev.baton.core.testing.SampleTransactions.marker;
import static dev.baton.core.testing.SampleTransactions.name;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.BatchHeaders.Kind;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The core writes markers and reads headers without Kafka's classes, and must agree with them. */
class ControlBatchTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMarkerHasKafkasBytes(boolean commit) {
    var type = commit ? ControlRecordType.COMMIT : ControlRecordType.ABORT;
    var kafkas =
        MemoryRecords.withEndTransactionMarker(
            0, 1234, -1, 77, (short) 6, new EndTransactionMarker(type, 9));
    var ours =
        marker(name(77, 5, 0), commit).toBuilder()
            .setNextEpoch(6)
            .setCoordinatorEpoch(9)
            .setAppendTimeMs(1234);

    assertThat(BatchHeaders.controlBatch(ours.build())).isEqualTo(bytes(kafkas).toByteArray());
    assertThat(BatchHeaders.kindOf(bytes(kafkas))).isEqualTo(commit ? Kind.COMMIT : Kind.ABORT);
  }

  @Test
  void aHeaderShowsItsTransaction() {
    var record = new SimpleRecord(new byte[1]);
    ByteString transactional =
        bytes(MemoryRecords.withTransactionalRecords(Compression.NONE, 77, (short) 5, 0, record));
    ByteString idempotent =
        bytes(MemoryRecords.withIdempotentRecords(Compression.NONE, 77, (short) 5, 0, record));

    assertThat(BatchHeaders.kindOf(transactional)).isEqualTo(Kind.TRANSACTIONAL);
    assertThat(BatchHeaders.producerId(transactional)).isEqualTo(77);
    assertThat(BatchHeaders.producerEpoch(transactional)).isEqualTo(5);
    assertThat(BatchHeaders.kindOf(idempotent)).isEqualTo(Kind.PLAIN);
  }

  private static ByteString bytes(MemoryRecords records) {
    return ByteString.copyFrom(records.buffer());
  }
}
