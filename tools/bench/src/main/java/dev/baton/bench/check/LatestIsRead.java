package dev.baton.bench.check;

import static dev.baton.bench.check.NearIndexTable.ABSENT;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * In a compacted topic, each group ends with every key's latest record. It may miss a tombstone
 * only after {@code delete.retention.ms}, and must then have no older value, unless it took longer
 * than that itself.
 */
final class LatestIsRead implements Check {
  private final Retention retention;
  private final Map<Integer, Long> tombstonesSentMs = new HashMap<>();
  private final Map<String, Long> firstReadMs = new HashMap<>();

  /** By message. Two keys with one hash would only excuse more. */
  private int[] keyHashes = new int[0];

  LatestIsRead(Retention retention) {
    this.retention = retention;
  }

  void sent(int message, String key) {
    if (retention.compacts()) {
      if (message >= keyHashes.length) {
        keyHashes = Arrays.copyOf(keyHashes, 2 * message + 1);
      }
      keyHashes[message] = key.hashCode();
    }
  }

  void sentAsTombstone(int message, long epochMs) {
    tombstonesSentMs.put(message, epochMs);
  }

  @Override
  public @Nullable String inspect(Event event, History history) {
    if (!retention.compacts()) {
      return null;
    }
    if (event instanceof Event.Read read) {
      firstReadMs.computeIfAbsent(read.reader().group(), _ -> System.currentTimeMillis());
    }
    return event instanceof Event.Finished(String group) ? flawInTable(group, history) : null;
  }

  private @Nullable String flawInTable(String name, History history) {
    GroupHistory group = history.group(name);
    Map<Integer, Integer> latestOffsets = new HashMap<>();
    Map<Integer, Integer> readOffsets = new HashMap<>();
    // Nobody has seen where these keys' tombstones lay, so they may have replaced any value.
    Set<Integer> perhapsDeleted = new HashSet<>();
    for (int message = 0; message < history.sent(); message++) {
      int offset = history.offsetOf(message);
      if (offset != ABSENT) {
        latestOffsets.merge(keyHashes[message], offset, Math::max);
        if (group.hasRead(offset)) {
          readOffsets.merge(keyHashes[message], offset, Math::max);
        }
      } else if (isExpiredTombstone(message)) {
        perhapsDeleted.add(keyHashes[message]);
      }
    }
    boolean wasSlow = hasOutlastedTombstones(firstReadMs.getOrDefault(name, Long.MAX_VALUE));
    for (int message :
        IntStream.concat(history.acknowledgedMessages(), history.acceptedMessages()).toArray()) {
      int key = keyHashes[message];
      int offset = history.offsetOf(message);
      if (offset != latestOffsets.getOrDefault(key, ABSENT)
          || perhapsDeleted.contains(key)
          || (offset == ABSENT
              ? group.expiredUnknown() > 0
              : group.hasRead(offset) || group.hasExpired(offset))) {
        continue;
      }
      if (!isExpiredTombstone(message)) {
        return "%s never read message %d, at offset %d, which is the latest of its key"
            .formatted(name, message, offset);
      }
      Integer read = readOffsets.get(key);
      if (read != null && !tombstonesSentMs.containsKey(history.messageAt(read)) && !wasSlow) {
        return "%s read a value at offset %d, and not its tombstone at %d"
            .formatted(name, read, offset);
      }
    }
    return null;
  }

  private boolean isExpiredTombstone(int message) {
    Long sentMs = tombstonesSentMs.get(message);
    return sentMs != null && hasOutlastedTombstones(sentMs);
  }

  private boolean hasOutlastedTombstones(long sinceEpochMs) {
    return System.currentTimeMillis() - sinceEpochMs >= retention.certainTombstoneMs();
  }
}
