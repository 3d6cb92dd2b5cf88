package dev.baton.core.service;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The room that a partition's leader has set aside for the offsets of open transactions. The next
 * leader knows of none, and stores those offsets beyond its limit.
 */
final class PromisedCommits {
  /** An abort is not heard of here, so a promise lasts as long as a transaction can. */
  private static final long KEPT_MS = Duration.ofHours(1).toMillis();

  private record Promise(long bytes, long atMs) {}

  /** Oldest first. */
  private final SequencedMap<String, Promise> byGroup = new LinkedHashMap<>();

  private long bytes;

  long bytes() {
    return bytes;
  }

  long bytesOf(String group) {
    Promise promise = byGroup.get(group);
    return promise == null ? 0 : promise.bytes();
  }

  /** A group has one offset here, so it needs the most that any of its transactions does. */
  void add(String group, long growthBytes, long nowMs) {
    var promise = new Promise(Math.max(growthBytes, bytesOf(group)), nowMs);
    remove(group);
    byGroup.put(group, promise);
    bytes += promise.bytes();
  }

  void remove(String group) {
    bytes -= bytesOf(group);
    byGroup.remove(group);
  }

  void expire(long nowMs) {
    while (!byGroup.isEmpty() && nowMs - byGroup.firstEntry().getValue().atMs() > KEPT_MS) {
      remove(byGroup.firstEntry().getKey());
    }
  }
}
