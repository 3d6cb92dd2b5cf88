package dev.baton.kafka.metrics;

import dev.baton.kafka.quota.QuotaKind;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.jspecify.annotations.Nullable;

/**
 * One client loop's counters. Only that loop writes them, so a request pays for no atomic
 * instruction. Any thread may read them, even while the loop is stuck.
 */
@SuppressWarnings("EnumOrdinal")
public final class LoopCounters {
  private static final ApiKeys[] APIS = ApiKeys.values();
  private static final Errors[] ERRORS = Errors.values();

  /** By API, then by error. An API gets its row with its first answer. */
  private final AtomicReferenceArray<@Nullable AtomicLongArray> answers =
      new AtomicReferenceArray<>(APIS.length);

  private final BitSet notedErrors = new BitSet(ERRORS.length);
  final AtomicLong fetches = new AtomicLong();
  final AtomicLong fetchedBytes = new AtomicLong();
  final AtomicLong failedLogins = new AtomicLong();
  private final AtomicLongArray throttles = new AtomicLongArray(QuotaKind.values().length);

  /** Notes an error of the answer that is counted next. {@code NONE} is ignored. */
  public void noteError(Errors error) {
    if (error != Errors.NONE) {
      notedErrors.set(error.ordinal());
    }
  }

  /** Notes every error of an answer in Kafka's own class. */
  public void noteErrorsIn(Message answer) {
    ErrorFields.forEachError(answer, this::noteError);
  }

  /** Counts an answer once under each distinct error noted for it, or else under {@code NONE}. */
  public void countAnswer(ApiKeys api) {
    AtomicLongArray row = answers.getPlain(api.ordinal());
    if (row == null) {
      row = new AtomicLongArray(ERRORS.length);
      answers.set(api.ordinal(), row);
    }
    if (notedErrors.isEmpty()) {
      notedErrors.set(Errors.NONE.ordinal());
    }
    for (int i = notedErrors.nextSetBit(0); i >= 0; i = notedErrors.nextSetBit(i + 1)) {
      row.setOpaque(i, row.getPlain(i) + 1);
    }
    notedErrors.clear();
  }

  public void countFetch(long batchBytes) {
    add(fetches, 1);
    add(fetchedBytes, batchBytes);
  }

  public void countFailedLogin() {
    add(failedLogins, 1);
  }

  public void countThrottle(QuotaKind kind) {
    throttles.setOpaque(kind.ordinal(), throttles.getPlain(kind.ordinal()) + 1);
  }

  void addThrottlesTo(Map<String, Long> sums) {
    for (QuotaKind kind : QuotaKind.values()) {
      sums.merge(kind.key, throttles.get(kind.ordinal()), Long::sum);
    }
  }

  void addAnswersTo(Map<PortCounts.Outcome, Long> sums) {
    for (ApiKeys api : APIS) {
      AtomicLongArray row = answers.get(api.ordinal());
      if (row == null) {
        continue;
      }
      for (Errors error : ERRORS) {
        long count = row.get(error.ordinal());
        if (count > 0) {
          sums.merge(new PortCounts.Outcome(api.name, error.name()), count, Long::sum);
        }
      }
    }
  }

  private static void add(AtomicLong counter, long amount) {
    counter.setOpaque(counter.getPlain() + amount);
  }
}
