package dev.baton.adopt.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.report.LogComparison.Mode;
import dev.baton.core.proto.AbortedTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A log has a sign for each offset, and a space between batches. A letter is a value of that key,
 * its capital the tombstone, and "." nothing. A batch after "*" is in a transaction, which "+"
 * commits and "-" aborts. The first six offsets are compared.
 */
class LogComparisonTest {
  private static final int END = 6;
  private static final long PRODUCER = 7;

  @ParameterizedTest
  @CsvSource({
    "ab cd ef, ab cd ef, 0,",
    "ab cd ef gh, ab cd ef, 0,",
    "ab cd ef, .. cd ef, 2,",
    "ab cd ef, .. cd ef, 0, 'Kafka has offset 1, and Baton does not'",
    "ab .. ef, ab cd ef, 0, 'Baton has offset 3, and Kafka does not'",
    "ab cd ef, ab cx ef, 0, Kafka and Baton differ at offset 3",
  })
  void batchesMustBeEqualFromTheLaterStart(
      String kafka, String baton, long batonsStart, String difference) throws InterruptedException {
    assertThat(compare(kafka, log(baton, batonsStart, 0, List.of()), Mode.PLAIN))
        .isEqualTo(Optional.ofNullable(difference));
  }

  @ParameterizedTest
  @CsvSource({
    "abcd ef, ab cd ef,",
    "ax cd ef, ab cd ef, Kafka and Baton differ at offset 1",
    ".a aa aa, aa aa aa, 'Baton has offset 0, and Kafka does not'",
  })
  void whatIsWrittenBackMayHaveOtherBatchesButLacksNoRecord(
      String kafka, String baton, String difference) throws InterruptedException {
    assertThat(compare(kafka, log(baton, 0, END, List.of()), Mode.SAME_RECORDS))
        .isEqualTo(Optional.ofNullable(difference));
  }

  @ParameterizedTest
  @CsvSource({
    ".a .. aa, a. aa aa, 2,",
    "aa aa aa, aa .a aa, 2, 'Kafka has offset 2, and Baton does not'",
    ".a aa aa, ax aa aa, 2, Kafka and Baton differ at offset 1",
    ".b .c de, ab Ac de, 6,",
    "ab Ac de, .b .c de, 6,",
    ".b .c de, ab .c de, 6, 'Baton has offset 0, and Kafka does not give that value for its key'",
    "ab Ac de, ab .c de, 6, 'Baton has offset 0, and Kafka does not give that value for its key'",
    "ab .c de, ab Ac de, 6, 'Kafka has offset 0, and Baton does not give that value for its key'",
    "ab cd ef, a. cd ef, 6, 'Kafka has offset 1, and Baton does not give that value for its key'",
    ".b cd ef a, ab cd ef, 6,",
    "ab cd ef, .b cd ef A, 6,",
    ".. .. .f abcde, ab cd ef, 6,",
    ".. .. .f abce, ab cd ef, 6, 'Baton has offset 3, and Kafka does not give that value for its key'",
  })
  void compactedLogsMustGiveTheSameTable(
      String kafka, String baton, long cleanedTo, String difference) throws InterruptedException {
    for (Mode mode : List.of(Mode.COMPACTED, Mode.DOUBTED)) {
      assertThat(compare(kafka, log(baton, 0, cleanedTo, List.of()), mode))
          .isEqualTo(Optional.ofNullable(difference));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "PLAIN, *a + *b - *c +, *a + *b - *c +, 2,",
    "PLAIN, *a + *b - *c +, *a + *b - *c +, 0, 'offset 0 for aborted'",
    "PLAIN, *a + *b - *c +, *a + *b - *c +, 6, 'offset 2 for committed'",
    "DOUBTED, . - *b + c d, *a - *b + c d, 0,",
    "DOUBTED, . + *a + c d, *a + *a + c d, 6,",
    "DOUBTED, . . *a + c d, *a . *a + c d, 6, 'may lack its marker'",
    "COMPACTED, . - *a + c d, *a . *a + c d, 6, 'Kafka has offset 1'",
    "COMPACTED, . . *b + c d, *a . *b + c d, 6, 'Baton has offset 0'",
    "COMPACTED, . *a - b c d, a *a - b c d, 1, 'Baton has offset 0'",
  })
  void batonMustHideWhatItsMarkersAbort(
      Mode mode, String kafka, String baton, long abortedFrom, String difference)
      throws InterruptedException {
    var aborted =
        AbortedTransaction.newBuilder().setProducerId(PRODUCER).setFirstOffset(abortedFrom).build();

    assertThat(compare(kafka, log(baton, 0, END, List.of(aborted)), mode).orElse("null"))
        .contains(String.valueOf(difference));
  }

  private static Optional<String> compare(String kafka, LogCursor.Source baton, Mode mode)
      throws InterruptedException {
    return new LogComparison(log(kafka, 0, END, List.of()), baton, mode, /* maxKeys= */ 2)
        .firstDifference(0, END);
  }

  private static LogCursor.Source log(
      String log, long start, long cleanedTo, List<AbortedTransaction> aborted) {
    var batches = new ArrayList<RecordBatch>();
    long offset = 0;
    for (String signs : log.split(" ", -1)) {
      batch(offset, signs).batches().forEach(batches::add);
      offset += signs.replace("*", "").length();
    }
    long end = offset;
    return from ->
        new LogCursor.Page(
            batches.stream().filter(it -> it.nextOffset() > from).limit(2).toList(),
            start,
            end,
            cleanedTo,
            aborted.stream().filter(it -> it.getFirstOffset() + 1 >= from).toList());
  }

  private static MemoryRecords batch(long baseOffset, String signs) {
    if (signs.equals("+") || signs.equals("-")) {
      var type = signs.equals("+") ? ControlRecordType.COMMIT : ControlRecordType.ABORT;
      return MemoryRecords.withEndTransactionMarker(
          baseOffset, 1_000, 0, PRODUCER, (short) 0, new EndTransactionMarker(type, 0));
    }
    var batch =
        MemoryRecords.builder(
            ByteBuffer.allocate(256),
            Compression.NONE,
            baseOffset,
            PRODUCER,
            (short) 0,
            0,
            signs.startsWith("*"));
    long offset = baseOffset;
    for (byte sign : signs.replace("*", "").getBytes(UTF_8)) {
      if (sign != '.') {
        byte[] key = {(byte) Character.toLowerCase(sign)};
        batch.appendWithOffset(
            offset, new SimpleRecord(1_000 + offset, key, key[0] == sign ? key : null));
      }
      offset++;
    }
    return batch.build();
  }
}
