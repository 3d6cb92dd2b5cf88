package dev.baton.sim.world;

import com.google.protobuf.MessageLite;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds data races between a node's stripes. It compares every object of the node before and after
 * each stripe's run, and fails on one that two stripes have changed, in the same fork or not.
 *
 * <p>It does not look into atomics, native buffers, static fields or large arrays of bytes.
 */
public final class SharedWrites {
  private static final Pattern OWN_CLASSES =
      Pattern.compile("dev\\.baton\\.(core|control|storage\\.(store|journal))\\..*");
  private static final int MAX_ARRAY_BYTES = 1 << 10;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          if (!OWN_CLASSES.matcher(type.getName()).matches()) {
            return List.of();
          }
          List<Field> own =
              Arrays.stream(type.getDeclaredFields())
                  .filter(field -> !Modifier.isStatic(field.getModifiers()))
                  .toList();
          own.forEach(field -> field.setAccessible(true));
          return Stream.concat(own.stream(), get(type.getSuperclass()).stream()).toList();
        }
      };

  private static final class Watched {
    final Object object;
    final String name;
    final @Nullable Watched holder;
    long fingerprint;

    Watched(Object object, String name, @Nullable Watched holder) {
      this.object = object;
      this.name = name;
      this.holder = holder;
    }

    String path() {
      return holder == null ? name : holder.path() + "." + name;
    }
  }

  private final Supplier<List<Object>> roots;
  private final List<Watched> watched = new ArrayList<>();
  private final IdentityHashMap<Object, Integer> writers = new IdentityHashMap<>();

  public SharedWrites(Supplier<List<Object>> roots) {
    this.roots = roots;
  }

  public void beforeFork() {
    watched.clear();
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Object root : roots.get()) {
      watched.add(new Watched(root, root.getClass().getSimpleName(), null));
    }
    for (int i = 0; i < watched.size(); i++) {
      Watched holder = watched.get(i);
      holder.fingerprint =
          fingerprint(
              holder.object,
              (name, part) -> {
                if (mayChange(part) && seen.add(part)) {
                  watched.add(new Watched(part, name, holder));
                }
              });
    }
  }

  public void afterStripe(int stripe) {
    for (Watched each : watched) {
      long latest = fingerprint(each.object, (_, _) -> {});
      if (latest != each.fingerprint) {
        each.fingerprint = latest;
        int first = writers.computeIfAbsent(each.object, _ -> stripe);
        Violation.unless(
            first == stripe,
            this,
            () ->
                "stripes %d and %d both changed %s, a %s. Forked code must use Stripes.onLoop"
                    .formatted(first, stripe, each.path(), each.object.getClass().getName()));
      }
    }
  }

  private static boolean mayChange(Object part) {
    return part instanceof Collection
        || part instanceof Map
        || part.getClass().isArray()
        || (!(part instanceof MessageLite || part instanceof Enum)
            && !FIELDS.get(part.getClass()).isEmpty());
  }

  /** Of the object's own values and references. The visitor gets the latter. */
  private static long fingerprint(Object object, BiConsumer<String, Object> visitor) {
    long[] sum = {0};
    BiConsumer<String, @Nullable Object> add =
        (name, part) -> {
          boolean isValue = part instanceof Number || part instanceof Boolean;
          sum[0] = sum[0] * 1_000_003 + 1;
          if (part != null) {
            sum[0] += isValue ? part.hashCode() : System.identityHashCode(part);
            visitor.accept(name, part);
          }
        };
    switch (object) {
      case byte[] bytes -> sum[0] = bytes.length > MAX_ARRAY_BYTES ? 0 : Arrays.hashCode(bytes);
      case int[] numbers -> sum[0] = Arrays.hashCode(numbers);
      case long[] numbers -> sum[0] = Arrays.hashCode(numbers);
      case Object[] parts -> Arrays.asList(parts).forEach(part -> add.accept("[]", part));
      case Collection<?> parts -> parts.forEach(part -> add.accept("[]", part));
      case Map<?, ?> parts ->
          parts.forEach(
              (key, value) -> {
                add.accept("key", key);
                add.accept("[]", value);
              });
      default ->
          FIELDS.get(object.getClass()).forEach(it -> add.accept(it.getName(), read(it, object)));
    }
    return sum[0];
  }

  private static @Nullable Object read(Field field, Object object) {
    try {
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new LinkageError(field.toString(), e);
    }
  }
}
