package dev.baton.core.model;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Brings the objects that a batch will use into the processor's cache, all at once.
 *
 * <p>A node has thousands of partitions, so each has left the cache by its next batch. Code that
 * follows one pointer after another then waits some 150 ns for each of dozens of objects. Loads
 * from one flat array depend on nothing, and overlap. See journal/a-cheaper-batch.md.
 */
public final class WorkingSets {
  @SuppressWarnings("MutablePublicArray") // It is empty.
  public static final Object[] NONE = {};

  /**
   * So many partitions are loaded ahead of their messages. More would not fit the nearest cache.
   */
  public static final int PARTITIONS_AT_ONCE = 16;

  /** A partition has a few feeds and watchers, but the catalog may have a feed for each node. */
  private static final int MAX_LIST_ITEMS = 8;

  private static final ClassValue<Field[]> HOT_FIELDS =
      new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
          // Nobody can mark what a lambda has captured, or the fields of a library's class.
          boolean takesAll = type.isHidden() || type == Long2ObjectHashMap.class;
          return Arrays.stream(type.getDeclaredFields())
              .filter(it -> !Modifier.isStatic(it.getModifiers()) && !it.getType().isPrimitive())
              .filter(
                  it -> (takesAll || it.isAnnotationPresent(Hot.class)) && it.trySetAccessible())
              .toArray(Field[]::new);
        }
      };

  private WorkingSets() {}

  /** The roots, and all that their {@link Hot} fields lead to. Those must form no cycle. */
  public static Object[] of(@Nullable Object... roots) {
    var found = new ArrayList<Object>(64);
    for (Object root : roots) {
      collect(root, found);
    }
    return found.toArray();
  }

  /** The caller must store the result in a field, or the compiler would drop the loads. */
  public static int load(Object[] workingSet) {
    int loaded = 0;
    for (Object object : workingSet) {
      // This reads the header and is never true. A mispredicted branch would end the overlap.
      loaded += object instanceof String ? 1 : 0;
    }
    return loaded;
  }

  private static void collect(@Nullable Object object, List<Object> found) {
    if (object == null) {
      return;
    }
    found.add(object);
    if (object instanceof List<?> items) {
      for (int i = 0; i < Math.min(items.size(), MAX_LIST_ITEMS); i++) {
        collect(items.get(i), found);
      }
      return;
    }
    for (Field field : HOT_FIELDS.get(object.getClass())) {
      try {
        collect(field.get(object), found);
      } catch (IllegalAccessException impossible) {
        throw new IllegalStateException(impossible);
      }
    }
  }
}
