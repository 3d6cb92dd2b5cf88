package dev.baton.core.stripe;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One instance for each stripe, which forked code uses in place of a shared one. */
public final class PerStripe<T> {
  private final Stripes stripes;
  private final List<T> instances;

  /**
   * For what the loop must collect.
   *
   * @param merge takes each on the loop, first thing after a join, and must not touch a replica
   */
  public PerStripe(Stripes stripes, Supplier<T> create, Consumer<T> merge) {
    this(stripes, create);
    stripes.afterEachJoin(() -> instances.forEach(merge));
  }

  public PerStripe(Stripes stripes, Supplier<T> create) {
    this.stripes = stripes;
    instances = Stream.generate(create).limit(stripes.count()).toList();
  }

  /** The calling thread's, while the loop is forked. */
  public T get() {
    return instances.get(stripes.current());
  }
}
