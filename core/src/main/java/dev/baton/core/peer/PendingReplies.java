package dev.baton.core.peer;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The answers that other nodes owe. It needs no timers: a link either delivers a question and its
 * answer, or is reset.
 */
public final class PendingReplies<T> {
  private final T nothing;
  private final Map<Integer, Map<Long, Consumer<T>>> byNode = new HashMap<>();
  private long lastId;

  /** {@code nothing} stands in for each answer that a reset takes away. */
  public PendingReplies(T nothing) {
    this.nothing = nothing;
  }

  /** Returns the id that the question and its answer must carry. */
  public long expect(int node, Consumer<T> done) {
    byNode.computeIfAbsent(node, _ -> new LinkedHashMap<>()).put(++lastId, done);
    return lastId;
  }

  public boolean isAwaited(int node, long id) {
    return byNode.getOrDefault(node, Map.of()).containsKey(id);
  }

  public void onAnswer(int node, long id, T answer) {
    Map<Long, Consumer<T>> owed = byNode.get(node);
    Consumer<T> done = owed == null ? null : owed.remove(id);
    if (done != null) {
      done.accept(answer);
    }
  }

  public void onReset(int node) {
    Map<Long, Consumer<T>> lost = byNode.remove(node);
    if (lost != null) {
      lost.values().forEach(done -> done.accept(nothing));
    }
  }
}
