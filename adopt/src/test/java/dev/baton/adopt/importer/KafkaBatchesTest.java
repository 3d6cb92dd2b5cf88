package dev.baton.adopt.importer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.BatchLimit;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class KafkaBatchesTest {
  @Test
  void aBatchOfACutIsKnownByItsRecordsInAnyCodec() {
    int sent = fingerprint(Compression.NONE, new byte[] {1});

    assertThat(fingerprint(Compression.gzip().build(), new byte[] {1})).isEqualTo(sent);
    assertThat(fingerprint(Compression.NONE, new byte[] {2})).isNotEqualTo(sent);
  }

  @Test
  void aRecordThatIsTooLargeToExpandIsCopiedWithoutAFingerprint() {
    assertThat(fingerprint(Compression.lz4().build(), new byte[BatchLimit.MAX_BYTES])).isZero();
  }

  private static int fingerprint(Compression codec, byte[] value) {
    var batch =
        MemoryRecords.withIdempotentRecords(codec, 7, (short) 0, 0, new SimpleRecord(value));
    return KafkaBatches.withFingerprints(batch, _ -> true).getFirst().getFingerprint();
  }
}
