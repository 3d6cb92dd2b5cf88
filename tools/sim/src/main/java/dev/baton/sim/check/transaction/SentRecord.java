package dev.baton.sim.check.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * A record as its producer made it. A header carries its number, as a tombstone has no value.
 *
 * @param dueMs zero unless it is scheduled
 * @param transaction null for a plain write
 */
public record SentRecord(
    int number,
    TopicPartition partition,
    String key,
    boolean tombstone,
    long madeMs,
    long dueMs,
    @Nullable SentTransaction transaction) {
  public SimpleRecord encode(long timestamp, int valueBytes) {
    var headers = new RecordHeaders();
    headers.add("number", Integer.toString(number).getBytes(UTF_8));
    if (isScheduled()) {
      headers.add("baton-deliver-at", Long.toString(dueMs).getBytes(UTF_8));
    }
    return new SimpleRecord(
        timestamp, key.getBytes(UTF_8), tombstone ? null : new byte[valueBytes], headers.toArray());
  }

  static int numberOf(Record record) {
    Header first = record.headers()[0];
    return Integer.parseInt(new String(first.value(), UTF_8));
  }

  public boolean isScheduled() {
    return dueMs != 0;
  }

  boolean isCommitted() {
    return transaction == null || transaction.hasEndedIn(SentTransaction.Outcome.COMMIT);
  }

  @Override
  public String toString() {
    return "record %d (%s%s%s) of %s"
        .formatted(
            number,
            tombstone ? "-" : "",
            key,
            isScheduled() ? ", scheduled" : "",
            transaction == null ? "no transaction" : transaction);
  }
}
