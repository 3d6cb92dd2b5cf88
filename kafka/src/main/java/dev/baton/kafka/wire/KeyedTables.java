package dev.baton.kafka.wire;

import java.util.List;
import java.util.function.IntFunction;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection.Element;

/**
 * Topics that are refused by their ids have no names, and so all have one key. Their table must
 * then not grow, for the reason that {@link RepeatedKeys} gives.
 */
public final class KeyedTables {
  private KeyedTables() {}

  /** Moves the elements to a table that has room for so many more. The old one is spoilt. */
  public static <E extends Element, T extends ImplicitLinkedHashCollection<E>> T withRoom(
      T old, int more, IntFunction<T> ofSize) {
    T table = ofSize.apply(old.size() + more + 1);
    for (E element : List.copyOf(old)) {
      element.setPrev(ImplicitLinkedHashCollection.INVALID_INDEX);
      element.setNext(ImplicitLinkedHashCollection.INVALID_INDEX);
      table.add(element);
    }
    return table;
  }
}
