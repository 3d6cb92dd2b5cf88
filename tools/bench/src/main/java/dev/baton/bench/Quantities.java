package dev.baton.bench;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Times and sizes as people write them, in the bench's flags and in all other commands'. */
public final class Quantities {
  private static final Pattern NUMBER_AND_UNIT = Pattern.compile("([0-9]{1,18}) ?([a-z]*)");
  private static final Map<String, Long> MILLISECONDS =
      Map.of("ms", 1L, "", 1_000L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L);
  private static final Map<String, Long> BYTES =
      Map.ofEntries(
          Map.entry("", 1L),
          Map.entry("b", 1L),
          Map.entry("kb", 1_000L),
          Map.entry("mb", 1_000_000L),
          Map.entry("gb", 1_000_000_000L),
          Map.entry("k", 1L << 10),
          Map.entry("m", 1L << 20),
          Map.entry("g", 1L << 30),
          Map.entry("kib", 1L << 10),
          Map.entry("mib", 1L << 20),
          Map.entry("gib", 1L << 30));

  /** A time must fit in a count of nanoseconds, also when it is added to a clock's. */
  private static final long MAX_MS = Duration.ofDays(36_500).toMillis();

  private Quantities() {}

  /** A bare number counts seconds. */
  public static Duration parseTime(String text) {
    return Duration.ofMillis(
        parse(text, MILLISECONDS, MAX_MS, "a time such as 500ms, 30s, 5m or 2h"));
  }

  /** A bare number counts bytes. One-letter units are binary, as in the JVM's flags. */
  public static long parseBytes(String text) {
    return parse(text, BYTES, Long.MAX_VALUE, "a size such as 50MB, 512MiB or 2g");
  }

  private static long parse(String text, Map<String, Long> units, long max, String expected) {
    Matcher matcher = NUMBER_AND_UNIT.matcher(text.toLowerCase(Locale.ROOT));
    Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (unit == null) {
      throw new TypeConversionException("'" + text + "' is not " + expected);
    }
    long number = Long.parseLong(matcher.group(1));
    if (number > max / unit) {
      throw new TypeConversionException("'" + text + "' is too large");
    }
    return number * unit;
  }
}
