package dev.baton.bench.check;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts every breach of each check, and keeps the first few. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES = 5;

  public record Violation(String check, long count, List<Example> examples) {}

  public record Example(long atEpochMs, String detail) {}

  private final Map<String, Violation> byCheck = new LinkedHashMap<>();

  /** Joins the breaches of each check, as found by several processes. */
  public static List<Violation> merge(List<Violation> found) {
    Violations all = new Violations();
    found.forEach(all::add);
    return all.list();
  }

  public void add(String check, String detail) {
    add(new Violation(check, 1, List.of(new Example(System.currentTimeMillis(), detail))));
  }

  private synchronized void add(Violation found) {
    byCheck.merge(
        found.check(),
        found,
        (one, other) ->
            new Violation(
                one.check(),
                one.count() + other.count(),
                Stream.concat(one.examples().stream(), other.examples().stream())
                    .sorted(Comparator.comparingLong(Example::atEpochMs))
                    .limit(MAX_EXAMPLES)
                    .toList()));
  }

  public synchronized List<Violation> list() {
    return List.copyOf(byCheck.values());
  }

  public long count() {
    return list().stream().mapToLong(Violation::count).sum();
  }
}
