package dev.baton.core.model;

import java.util.List;
import java.util.Locale;

/** Sizes for people. */
public final class Sizes {
  private static final List<String> UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB", "EB");

  private Sizes() {}

  public static String text(long bytes) {
    double size = (double) bytes;
    int unit = 0;
    for (; size >= 1000; unit++) {
      size /= 1000;
    }
    return String.format(Locale.ROOT, unit == 0 ? "%.0f %s" : "%.1f %s", size, UNITS.get(unit));
  }
}
