package dev.baton.core.model;

/** The epochs that nodes lend to a forgotten producer that never starts a new one itself. */
public final class LentEpochs {
  private LentEpochs() {}

  /** The port lends them in this order, and a recovery must guess them in the same. */
  public static int after(int epoch) {
    return 2 * epoch + 1;
  }
}
