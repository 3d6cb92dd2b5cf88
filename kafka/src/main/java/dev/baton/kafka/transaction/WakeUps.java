package dev.baton.kafka.transaction;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Limits how often a librdkafka producer is woken by a close. One that is only slow looks stuck in
 * every transaction, and each close in a row doubles its wait before it connects again. All client
 * loops share this, as its next connection may land on any.
 */
public final class WakeUps {
  /** Its backoff stays below the time that a wake-up takes anyway. */
  private static final int IN_A_ROW = 2;

  /** By default it forgets its backoff 10 s after that has run out. */
  private static final long REST_MS = 12_000;

  private record Run(int wakeUps, long lastAtMs) {}

  /** By transactional id, oldest first. Each stands for a connection that was closed lately. */
  private final SequencedMap<String, Run> runs = new LinkedHashMap<>();

  /** Counts a wake-up, unless the producer has to rest first. */
  synchronized boolean allow(String transactionalId, long nowMs) {
    while (!runs.isEmpty() && nowMs - runs.firstEntry().getValue().lastAtMs() >= REST_MS) {
      runs.pollFirstEntry();
    }
    int earlier = runs.getOrDefault(transactionalId, new Run(0, nowMs)).wakeUps();
    if (earlier < IN_A_ROW) {
      runs.putLast(transactionalId, new Run(earlier + 1, nowMs));
    }
    return earlier < IN_A_ROW;
  }
}
