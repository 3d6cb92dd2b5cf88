package dev.baton.core.model;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Topics' names, which are looked up, and {@link Glob} patterns, which are tried in turn. */
public final class Globs {
  private final Set<String> names = new HashSet<>();
  private final Map<String, Glob> patterns = new HashMap<>();

  public Globs(List<String> globs) {
    for (String glob : globs) {
      if (Glob.isPattern(glob)) {
        patterns.computeIfAbsent(glob, Glob::new);
      } else {
        names.add(glob);
      }
    }
  }

  public int patterns() {
    return patterns.size();
  }

  public boolean isEmpty() {
    return names.isEmpty() && patterns.isEmpty();
  }

  public boolean has(String glob) {
    return names.contains(glob) || patterns.containsKey(glob);
  }

  boolean match(String name) {
    return names.contains(name) || patterns.values().stream().anyMatch(it -> it.matches(name));
  }

  public void removeMatching(String name) {
    names.remove(name);
    patterns.values().removeIf(it -> it.matches(name));
  }
}
