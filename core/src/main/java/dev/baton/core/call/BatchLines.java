package dev.baton.core.call;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.PartitionId;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps batches without sequence numbers in order while their partition changes leader. All that
 * are under way are at one place: a term of this node, or another node. One for any other place
 * waits until they are answered, as they may yet be stored, or come back to be sent on. Every node
 * on their way keeps this rule, as the one before it may not have heard of the change.
 *
 * @param <T> a batch
 */
final class BatchLines<T> {
  /**
   * The batches of a partition that came from one node, after so many hops. One that comes round
   * again has made more, and so never waits for itself.
   */
  record Key(PartitionId partition, int from, int hops) {}

  interface Resumer<T> {
    /** Called in the batches' order. One that is overtaken must not be stored any more. */
    void resume(T batch, boolean overtaken);
  }

  private static final class Line<T> {
    final NavigableMap<Long, T> waiting = new TreeMap<>();
    final long first;
    final Object place;
    int underWay;
    long lastStored;

    Line(long first, Object place) {
      this.first = first;
      this.place = place;
    }
  }

  private final Map<Key, Line<T>> lines = new HashMap<>();
  private final Resumer<T> resumer;

  BatchLines(Resumer<T> resumer) {
    this.resumer = resumer;
  }

  /**
   * Keeps the batch and returns true, unless it may go to that place now.
   *
   * @param number rises in the order of arrival
   * @param place null if it has none
   */
  boolean delays(Key key, long number, T batch, @Nullable Object place) {
    Line<T> line = lines.get(key);
    if (line == null || (line.waiting.isEmpty() && line.place.equals(place))) {
      return false;
    }
    line.waiting.put(number, batch);
    return true;
  }

  /** The partitions to which a batch up to that number may still be under way. */
  Stream<PartitionId> unsettledUpTo(long number) {
    return lines.entrySet().stream()
        .filter(line -> line.getValue().first <= number && line.getValue().lastStored < number)
        .map(line -> line.getKey().partition());
  }

  void onSent(Key key, long number, Object place) {
    lines.computeIfAbsent(key, _ -> new Line<>(number, place)).underWay++;
  }

  /** The batch had no effect, and is to be sent again. */
  void onReturned(Key key, long number, T batch) {
    requireNonNull(lines.get(key)).waiting.put(number, batch);
    onAnswered(key, number, false);
  }

  void onAnswered(Key key, long number, boolean stored) {
    Line<T> line = requireNonNull(lines.get(key));
    line.lastStored = Math.max(line.lastStored, stored ? number : 0);
    if (--line.underWay == 0) {
      lines.remove(key);
      line.waiting.forEach((waited, batch) -> resumer.resume(batch, waited < line.lastStored));
    }
  }
}
