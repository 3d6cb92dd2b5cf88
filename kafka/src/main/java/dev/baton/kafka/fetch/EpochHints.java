package dev.baton.kafka.fetch;

import dev.baton.core.model.PartitionId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;

/** The leader epochs that one connection has been told, or is yet to be told. */
final class EpochHints {
  /** Of each kind. A refresh follows any hint, and nearly always does the others' work. */
  private static final int MAX_PARTITIONS = 1_024;

  /** A consumer whose validations are all cancelled must still be served. */
  private static final int MAX_PROMPTS = 5;

  /** A consumer may never fetch a partition again, and must not hold up its others for good. */
  private static final long PROMPT_KEPT_MS = 30_000;

  private record Prompts(int count, boolean mayFollow, long keptUntilMs) {}

  /** Those that have been served come first, and then the oldest. */
  private final SequencedMap<PartitionId, Prompts> prompted = new LinkedHashMap<>(0);

  private final SequencedSet<PartitionId> erased = new LinkedHashSet<>(0);
  private final Map<PartitionId, Integer> unheeded = new HashMap<>(0);

  /**
   * librdkafka keeps the epoch of a deleted topic, and ignores every lower one. A leader hint with
   * no epoch erases it. Its next fetch then looks like anyone's, although its position may be in
   * the deleted topic. So that fetch gets a second hint, whose epoch makes it validate the
   * position.
   */
  void erase(PartitionId partition) {
    erased.add(partition);
    if (erased.size() > MAX_PARTITIONS) {
      erased.removeFirst();
    }
  }

  /**
   * Whether a Java consumer whose Metadata has no epochs is to be given one, so that it validates
   * its position. A refresh erases that epoch, and cancels the validation. So one that has begun to
   * validate is prompted until its fetch names an epoch. A partition that has no room here is
   * prompted until others have been served and make way.
   */
  boolean takePrompt(PartitionId partition, int named, long nowMs) {
    Prompts last = prompted.get(partition);
    if (last == null && !makeRoom(nowMs)) {
      return named < 0;
    }
    int count = last == null ? 0 : last.count();
    if (named >= 0 || (last != null && !last.mayFollow())) {
      prompted.putFirst(partition, new Prompts(named < 0 ? count : MAX_PROMPTS, false, nowMs));
      return false;
    }
    prompted.putLast(partition, new Prompts(count + 1, false, nowMs + PROMPT_KEPT_MS));
    return true;
  }

  private boolean makeRoom(long nowMs) {
    if (prompted.size() >= MAX_PARTITIONS
        && prompted.firstEntry().getValue().keptUntilMs() <= nowMs) {
      prompted.pollFirstEntry();
    }
    return prompted.size() < MAX_PARTITIONS;
  }

  void onValidation(PartitionId partition) {
    prompted.computeIfPresent(
        partition, (_, it) -> new Prompts(it.count(), it.count() < MAX_PROMPTS, it.keptUntilMs()));
  }

  /** Whether the second hint is owed. It is owed only once. */
  boolean takeErased(PartitionId partition) {
    return !erased.isEmpty() && erased.remove(partition);
  }

  /**
   * Whether a fetch that names an older epoch is to be told the present one. It is told only once,
   * so that a consumer whose Metadata lags is still served.
   */
  boolean takeNews(PartitionId partition, int named, int present) {
    if (named < 0 || named >= present) {
      unheeded.remove(partition);
      return false;
    }
    return unheeded.size() < MAX_PARTITIONS
        && !Objects.equals(unheeded.put(partition, present), present);
  }
}
