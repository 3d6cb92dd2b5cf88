package dev.baton.sim.world;

import dev.baton.core.model.Invariants;
import java.util.Arrays;
import java.util.function.Supplier;

/** A broken promise. It is an {@link Error}, so that no handler in the product swallows it. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  private final String invariant;

  public Violation(String invariant, String detail) {
    super(invariant + ": " + detail);
    this.invariant = invariant;
  }

  public Violation(String invariant, String detail, Throwable cause) {
    this(invariant, detail);
    initCause(cause);
  }

  /** Fails in the name of the checker's class. */
  public static void unless(boolean holds, Object checker, Supplier<String> detail) {
    if (!holds) {
      throw new Violation(checker.getClass().getSimpleName(), detail.get());
    }
  }

  /** Sorts failures into heaps: by invariant, and exceptions by the place that threw them. */
  public String kind() {
    Throwable root = this;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    if (root instanceof Violation) {
      return invariant;
    }
    return Arrays.stream(root.getStackTrace())
        .filter(frame -> frame.getClassName().startsWith("dev.baton."))
        .filter(frame -> !frame.getClassName().equals(Invariants.class.getName()))
        .findFirst()
        .map(frame -> invariant + " at " + frame.getFileName() + ":" + frame.getLineNumber())
        .orElse(invariant);
  }
}
