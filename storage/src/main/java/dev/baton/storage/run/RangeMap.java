package dev.baton.storage.run;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Disjoint ranges of offsets, each with a value. Touching ranges with equal values are joined. */
public final class RangeMap<V> {
  /** The offsets from {@code from} up to, but not including, {@code to}. */
  public record Range<V>(long from, long to, V value) {}

  private final List<Range<V>> ranges = new ArrayList<>(1);

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** A live view, in order. */
  public List<Range<V>> all() {
    return Collections.unmodifiableList(ranges);
  }

  /** The whole range that holds an offset. */
  public @Nullable Range<V> at(long offset) {
    Range<V> range = atOrAfter(offset);
    return range != null && range.from() <= offset ? range : null;
  }

  public @Nullable Range<V> atOrAfter(long offset) {
    int index = firstEndingAfter(offset);
    return index < ranges.size() ? ranges.get(index) : null;
  }

  /** A copy of the parts that lie between two offsets, in order. */
  public List<Range<V>> within(long from, long to) {
    var parts = new ArrayList<Range<V>>();
    for (int i = firstEndingAfter(from); from < to && i < ranges.size(); i++) {
      Range<V> range = ranges.get(i);
      if (range.from() >= to) {
        break;
      }
      parts.add(new Range<>(Math.max(from, range.from()), Math.min(to, range.to()), range.value()));
    }
    return parts;
  }

  /** Replaces whatever lies between two offsets. */
  public void put(long from, long to, V value) {
    int index = cut(from, to);
    long joinedTo = to;
    if (index < ranges.size() && ranges.get(index).from() == to && has(index, value)) {
      joinedTo = ranges.remove(index).to();
    }
    if (index > 0 && ranges.get(index - 1).to() == from && has(index - 1, value)) {
      ranges.set(index - 1, new Range<>(ranges.get(index - 1).from(), joinedTo, value));
    } else {
      ranges.add(index, new Range<>(from, joinedTo, value));
    }
  }

  /** Gives the parts that were removed. */
  public List<Range<V>> remove(long from, long to) {
    List<Range<V>> removed = within(from, to);
    if (!removed.isEmpty()) {
      cut(from, to);
    }
    return removed;
  }

  /** Clears a range that is not empty, and gives the index of the gap. */
  private int cut(long from, long to) {
    int first = firstEndingAfter(from);
    int end = first;
    while (end < ranges.size() && ranges.get(end).from() < to) {
      end++;
    }
    if (end == first) {
      return first;
    }
    Range<V> head = ranges.get(first);
    Range<V> tail = ranges.get(end - 1);
    ranges.subList(first, end).clear();
    if (tail.to() > to) {
      ranges.add(first, new Range<>(to, tail.to(), tail.value()));
    }
    if (head.from() >= from) {
      return first;
    }
    ranges.add(first, new Range<>(head.from(), from, head.value()));
    return first + 1;
  }

  private boolean has(int index, V value) {
    return ranges.get(index).value().equals(value);
  }

  private int firstEndingAfter(long offset) {
    int low = 0;
    int high = ranges.size();
    if (high == 0 || ranges.getLast().to() <= offset) {
      return high; // Appends are the common case.
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ranges.get(middle).to() > offset) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
