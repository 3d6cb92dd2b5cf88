package dev.baton.core.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * A name in which each {@code *} stands for any run of characters. Matching never goes back, so no
 * pattern can make it slow.
 */
final class Glob {
  private final String prefix;
  private final String suffix;
  private final List<String> between;

  /** The pattern has at least one star. */
  Glob(String pattern) {
    int first = pattern.indexOf('*');
    int last = pattern.lastIndexOf('*');
    prefix = pattern.substring(0, first);
    suffix = pattern.substring(last + 1);
    between =
        Stream.of(pattern.substring(first, last).split("\\*", -1))
            .filter(it -> !it.isEmpty())
            .toList();
  }

  static boolean isPattern(String text) {
    return text.indexOf('*') >= 0;
  }

  boolean matches(String name) {
    int from = prefix.length();
    int to = name.length() - suffix.length();
    if (from > to || !name.startsWith(prefix) || !name.endsWith(suffix)) {
      return false;
    }
    for (String part : between) {
      int at = name.indexOf(part, from, to);
      if (at < 0) {
        return false;
      }
      from = at + part.length();
    }
    return true;
  }
}
