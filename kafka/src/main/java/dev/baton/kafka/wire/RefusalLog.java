package dev.baton.kafka.wire;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs what clients did wrong, without letting them forge lines or fill the disk. */
public final class RefusalLog {
  private static final int LINES_PER_WINDOW = 50;
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int LINE_CHARS = 1_000;

  private final Logger log;
  private long windowStartNanos = System.nanoTime();
  private int lines;
  private long leftOut;

  public RefusalLog(Class<?> source) {
    log = LoggerFactory.getLogger(source);
  }

  public synchronized void warn(String line) {
    if (System.nanoTime() - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = System.nanoTime();
      lines = 0;
    }
    if (lines == LINES_PER_WINDOW) {
      leftOut++;
      return;
    }
    lines++;
    String safe = line.substring(0, Math.min(line.length(), LINE_CHARS)).replaceAll("[^ -~]", "?");
    log.warn("{}{}", safe, leftOut == 0 ? "" : " (" + leftOut + " lines like this were left out)");
    leftOut = 0;
  }
}
