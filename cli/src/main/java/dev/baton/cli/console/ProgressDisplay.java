package dev.baton.cli.console;

import java.io.PrintWriter;
import java.time.Duration;

/**
 * Shows a changing state: redrawn in place on a terminal, and otherwise as a plain line at most
 * once a second. The last state always stays.
 */
public final class ProgressDisplay implements AutoCloseable {
  private static final long PLAIN_INTERVAL_NS = Duration.ofSeconds(1).toNanos();
  private static final String LINE_UP = "\033[F";
  private static final String ERASE_BELOW = "\033[J";
  private static final String WRAP_OFF = "\033[?7l";
  private static final String WRAP_ON = "\033[?7h";

  private final PrintWriter out;
  private final boolean live;
  private String latest = "";
  private String shown = "";
  private long shownAtNs;

  public ProgressDisplay(PrintWriter out) {
    this(out, isTerminal());
  }

  ProgressDisplay(PrintWriter out, boolean live) {
    this.out = out;
    this.live = live;
  }

  public void show(String... lines) {
    latest = String.join(live ? "\n" : " | ", lines);
    if (live || shown.isEmpty() || System.nanoTime() - shownAtNs >= PLAIN_INTERVAL_NS) {
      draw();
    }
  }

  @Override
  public void close() {
    draw();
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 25 is back to null for anything but a terminal.
  private static boolean isTerminal() {
    return System.console() != null && !"dumb".equals(System.getenv("TERM"));
  }

  private void draw() {
    if (latest.equals(shown)) {
      return;
    }
    if (live && !shown.isEmpty()) {
      out.print(LINE_UP.repeat((int) shown.lines().count()) + ERASE_BELOW);
    }
    // A wrapped line would upset the count of lines to erase.
    out.println(live ? WRAP_OFF + latest + WRAP_ON : latest);
    out.flush();
    shown = latest;
    shownAtNs = System.nanoTime();
  }
}
