package dev.baton.adopt.report;

import static java.util.Objects.requireNonNull;

import dev.baton.adopt.report.LogCursor.Item;
import dev.baton.adopt.report.LogCursor.Kind;
import java.util.Comparator;
import java.util.Optional;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a range of two logs differs in what it means to a consumer.
 *
 * <p>Each side compacts by itself, so either may lack a record. That is harmless for a value that a
 * later record replaces, and for a tombstone whose key has no value on the other side.
 */
final class LogComparison {
  /** What is known of the logs. */
  enum Mode {
    /** Their batches must be equal. */
    PLAIN,
    /** Their records must be, as each side gives a batch its own leader epoch, or producer. */
    SAME_RECORDS,
    COMPACTED,
    /** Kafka may have compacted its log just ahead of the copy. */
    DOUBTED
  }

  /** A key's latest record, which only one side has. It is kept as a number. */
  private record Suspect(long offset, Side side, boolean isTombstone) {
    static Suspect of(long packed) {
      return new Suspect(
          packed >> 2, (packed & 2) == 0 ? Side.KAFKA : Side.BATON, (packed & 1) != 0);
    }

    static long pack(Item item, Side side) {
      return item.offset() << 2
          | (side == Side.KAFKA ? 0 : 2)
          | (item.kind() == Kind.TOMBSTONE ? 1 : 0);
    }
  }

  private final LogCursor.Source kafka;
  private final LogCursor.Source baton;
  private final Mode mode;
  private final long maxKeys;
  private final Long2LongHashMap suspects = new Long2LongHashMap(-1);

  /** The later of the two. */
  private long startOffset;

  // If the suspects are too many, the logs are read once for each slice of the keys.
  private int slices = 1;
  private int slice;

  LogComparison(LogCursor.Source kafka, LogCursor.Source baton, Mode mode, long maxKeys) {
    this.kafka = kafka;
    this.baton = baton;
    this.mode = mode;
    this.maxKeys = maxKeys;
  }

  Optional<String> firstDifference(long from, long to) throws InterruptedException {
    String difference = null;
    while (difference == null && slice < slices) {
      suspects.clear();
      difference = walkBoth(from, to);
      if (suspects.size() > maxKeys) {
        slices *= 2;
      } else if (difference == null) {
        difference = settleSuspects(from, to);
        slice++;
      }
    }
    return Optional.ofNullable(difference);
  }

  private @Nullable String walkBoth(long from, long to) throws InterruptedException {
    LogCursor onKafka = cursor(Side.KAFKA, from, to);
    LogCursor onBaton = cursor(Side.BATON, from, to);
    var outcomes = new OutcomeCheck(mode == Mode.DOUBTED);
    Item theirs = onKafka.next();
    Item ours = onBaton.next();
    while ((theirs != null || ours != null) && suspects.size() <= maxKeys) {
      long offset = Math.min(offsetOf(theirs), offsetOf(ours));
      Side side = offsetOf(ours) == offset ? Side.BATON : Side.KAFKA;
      Item item = requireNonNull(side == Side.BATON ? ours : theirs);
      boolean isOnBoth = offsetOf(theirs) == offsetOf(ours);
      raiseStart(onKafka);
      raiseStart(onBaton);
      boolean isAlone = !isOnBoth && offset >= startOffset;
      if (isOnBoth && !item.bytes().equals(requireNonNull(theirs).bytes())) {
        return "Kafka and Baton differ at offset " + offset;
      }
      if (isAlone
          && (mode == Mode.SAME_RECORDS
              || !(side == Side.BATON ? onKafka : onBaton).mayHaveCleaned(offset))) {
        return side.aloneHas(offset);
      }
      String wrongOutcome =
          offset < startOffset ? null : outcomes.add(item, isAlone ? side : null, startOffset);
      if (wrongOutcome != null) {
        return wrongOutcome;
      }
      note(item, side, isAlone);
      theirs = offsetOf(theirs) == offset ? onKafka.next() : theirs;
      ours = offsetOf(ours) == offset ? onBaton.next() : ours;
    }
    return null;
  }

  private void note(Item item, Side side, boolean isSuspect) {
    if (!side.changesTable(item) || Math.floorMod(item.key(), slices) != slice) {
      return;
    }
    if (isSuspect) {
      suspects.put(item.key(), Suspect.pack(item, side));
    } else {
      suspects.remove(item.key());
    }
  }

  private @Nullable String settleSuspects(long from, long to) throws InterruptedException {
    for (Side side : Side.values()) {
      findUndeleted(side, from, to);
    }
    // A record that came after the range may have replaced a value in it.
    for (Side side : Side.values()) {
      LogCursor later = cursor(side, to, Long.MAX_VALUE);
      for (Item item = firstValue().isEmpty() ? null : later.next();
          item != null;
          item = later.next()) {
        note(item, side, /* isSuspect= */ false);
      }
      raiseStart(later);
    }
    return firstValue()
        .map(it -> it.side().aloneHas(it.offset()) + " give that value for its key")
        .orElse(null);
  }

  /** Finds the values on this side whose tombstones only the other has. */
  private void findUndeleted(Side side, long from, long to) throws InterruptedException {
    if (suspects.values().stream().map(Suspect::of).noneMatch(it -> isMissedBy(side, it))) {
      return;
    }
    var latest = new Long2LongHashMap(-1);
    LogCursor log = cursor(side, from, to);
    for (Item item = log.next(); item != null; item = log.next()) {
      long packed = side.changesTable(item) ? suspects.get(item.key()) : -1;
      if (packed >= 0 && isMissedBy(side, Suspect.of(packed))) {
        latest.put(item.key(), Suspect.pack(item, side));
      }
    }
    suspects.putAll(latest);
  }

  private static boolean isMissedBy(Side side, Suspect suspect) {
    return suspect.isTombstone() && suspect.side() != side;
  }

  private Optional<Suspect> firstValue() {
    return suspects.values().stream()
        .map(Suspect::of)
        .filter(it -> !it.isTombstone() && it.offset() >= startOffset)
        .min(Comparator.comparingLong(Suspect::offset));
  }

  private void raiseStart(LogCursor log) {
    startOffset = Math.max(startOffset, log.startOffset());
  }

  private LogCursor cursor(Side side, long from, long to) {
    return new LogCursor(side == Side.KAFKA ? kafka : baton, from, to, mode != Mode.PLAIN);
  }

  private static long offsetOf(@Nullable Item item) {
    return item == null ? Long.MAX_VALUE : item.offset();
  }
}
