package dev.baton.kafka.wire;

import static java.util.Objects.checkIndex;
import static java.util.Objects.requireNonNull;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A list that needs no array for up to two items, which is all that most requests have. */
public final class ShortList<T> extends AbstractList<T> implements RandomAccess {
  private @Nullable T first;
  private @Nullable T second;

  /** Once it exists, it has all of the items. */
  private @Nullable List<T> many;

  @Override
  public int size() {
    return many != null ? many.size() : second != null ? 2 : first != null ? 1 : 0;
  }

  @Override
  public T get(int index) {
    if (many != null) {
      return many.get(index);
    }
    return requireNonNull(checkIndex(index, size()) == 0 ? first : second);
  }

  @Override
  public boolean add(T item) {
    requireNonNull(item);
    if (many != null || second != null) {
      many().add(item);
    } else if (first == null) {
      first = item;
    } else {
      second = item;
    }
    return true;
  }

  @Override
  public T remove(int index) {
    return many().remove(index);
  }

  /** The inherited one takes quadratic time. */
  @Override
  public boolean removeIf(Predicate<? super T> filter) {
    return many().removeIf(filter);
  }

  @Override
  public void clear() {
    first = null;
    second = null;
    many = null;
  }

  private List<T> many() {
    if (many == null) {
      var all = new ArrayList<T>(8);
      for (int i = 0; i < size(); i++) {
        all.add(get(i));
      }
      clear();
      many = all;
    }
    return many;
  }
}
