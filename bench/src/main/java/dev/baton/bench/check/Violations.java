package dev.baton.bench.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Counts every breach of each check, and keeps the first few. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES = 5;

  public record Violation(String check, long count, List<Example> examples) {}

  public record Example(long atEpochMs, String detail) {}

  private final Map<String, Violation> byCheck = new LinkedHashMap<>();

  public synchronized void add(String check, String detail) {
    Violation before = byCheck.getOrDefault(check, new Violation(check, 0, List.of()));
    List<Example> examples = new ArrayList<>(before.examples());
    if (examples.size() < MAX_EXAMPLES) {
      examples.add(new Example(System.currentTimeMillis(), detail));
    }
    byCheck.put(check, new Violation(check, before.count() + 1, List.copyOf(examples)));
  }

  public synchronized List<Violation> list() {
    return List.copyOf(byCheck.values());
  }

  public long count() {
    return list().stream().mapToLong(Violation::count).sum();
  }
}
