package dev.baton.control.inquiry;

import dev.baton.core.proto.Chunk;
import java.util.Map;
import java.util.TreeMap;

/**
 * What was written in each minute of the last day, worked out from the chunks of retained history.
 * So it costs writes nothing, and outlasts restarts. A chunk's bytes are spread evenly over its
 * time, which can only make a peak seem lower.
 */
final class WritesByMinute {
  private static final long MINUTE_MS = 60_000;
  private static final int MINUTES = 24 * 60;

  private final long firstMinute;
  private final double[] bytes = new double[MINUTES];

  WritesByMinute(long wallClockMs) {
    firstMinute = wallClockMs / MINUTE_MS - MINUTES + 1;
  }

  void add(Chunk chunk) {
    long fromMs = chunk.getFirstAppendMs();
    long toMs = Math.max(fromMs, chunk.getLastAppendMs()) + 1;
    long last = Math.min((toMs - 1) / MINUTE_MS, firstMinute + MINUTES - 1);
    for (long minute = Math.max(fromMs / MINUTE_MS, firstMinute); minute <= last; minute++) {
      long ms = Math.min(toMs, (minute + 1) * MINUTE_MS) - Math.max(fromMs, minute * MINUTE_MS);
      bytes[(int) (minute - firstMinute)] += chunk.getBytes() * (ms / (double) (toMs - fromMs));
    }
  }

  /** By the minute since the epoch, without those that have nothing. */
  Map<Integer, Long> toMap() {
    var byMinute = new TreeMap<Integer, Long>();
    for (int i = 0; i < MINUTES; i++) {
      if (bytes[i] > 0) {
        byMinute.put((int) (firstMinute + i), Math.round(bytes[i]));
      }
    }
    return byMinute;
  }
}
