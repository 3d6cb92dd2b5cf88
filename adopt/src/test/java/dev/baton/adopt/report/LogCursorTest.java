package dev.baton.adopt.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A log is written with a letter for each offset's value, "." for none, and a space between
 * batches.
 */
class LogCursorTest {
  private static final int END = 6;

  @ParameterizedTest
  @CsvSource({
    "ab cd ef, ab cd ef, 0,",
    "ab cd ef gh, ab cd ef, 0,",
    "ab cd ef, .. cd ef, 2,",
    "ab cd ef, .. cd ef, 0, 'Kafka has offset 1, and Baton does not'",
    "ab .. ef, ab cd ef, 0, 'Baton has offset 3, and Kafka does not'",
    "ab cd ef, ab cX ef, 0, Kafka and Baton differ at offset 3",
  })
  void batchesMustBeEqualFromTheLaterStart(
      String kafka, String baton, long batonsStart, String difference) throws InterruptedException {
    assertThat(
            LogCursor.firstDifference(
                cursor(kafka, 0, END, false), cursor(baton, batonsStart, 0, false)))
        .isEqualTo(Optional.ofNullable(difference));
  }

  @ParameterizedTest
  @CsvSource({
    ".b .. ef, a. cd ef,",
    "ab cd ef, ab .d ef, 'Kafka has offset 2, and Baton does not'",
    ".b cd ef, aX cd ef, Kafka and Baton differ at offset 1",
  })
  void compactionExcusesOnlyWhatItHasPassed(String kafka, String baton, String difference)
      throws InterruptedException {
    assertThat(LogCursor.firstDifference(cursor(kafka, 0, END, true), cursor(baton, 0, 2, true)))
        .isEqualTo(Optional.ofNullable(difference));
  }

  private static LogCursor cursor(String log, long start, long cleanedTo, boolean byRecords) {
    var batches = new ArrayList<RecordBatch>();
    long offset = 0;
    for (String values : log.split(" ", -1)) {
      var batch =
          MemoryRecords.builder(
              ByteBuffer.allocate(256), Compression.NONE, TimestampType.CREATE_TIME, offset);
      for (byte value : values.getBytes(StandardCharsets.UTF_8)) {
        if (value != '.') {
          batch.appendWithOffset(
              offset, new SimpleRecord(1_000 + offset, new byte[] {1}, new byte[] {value}));
        }
        offset++;
      }
      batch.build().batches().forEach(batches::add);
    }
    LogCursor.Source source =
        from ->
            new LogCursor.Page(
                batches.stream().filter(it -> it.nextOffset() > from).limit(2).toList(),
                start,
                cleanedTo);
    return new LogCursor(source, 0, END, byRecords);
  }
}
