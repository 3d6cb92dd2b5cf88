package dev.baton.core.model;

/** Checks that stay on in production. A failure is a bug in Baton, and stops the node. */
public final class Invariants {
  private Invariants() {}

  public static void check(boolean holds, String invariant) {
    if (!holds) {
      throw new BrokenInvariant(invariant);
    }
  }

  public static void check(boolean holds, String invariant, Object subject) {
    if (!holds) {
      throw new BrokenInvariant(invariant + ": " + subject);
    }
  }
}
