package dev.baton.sim.kafka;

import java.util.function.BooleanSupplier;

/** A transactional id, and what its instances know together of who may have fenced whom. */
public final class TransactionalId {
  private final String name;
  private int initsSent;

  /** Those of which no copy can still arrive. */
  private int initsSettled;

  private int lastOverlapping;

  public TransactionalId(String name) {
    this.name = name;
  }

  public String name() {
    return name;
  }

  /** For a story in which the realm has a reason of its own to fence the present instance. */
  public void expectFence() {
    initsSent++;
  }

  /** Gives the InitProducerId its number. */
  int initSent() {
    if (initsSettled < initsSent++) {
      lastOverlapping = initsSent;
    }
    return initsSent;
  }

  /** The result says from now on whether another may have been carried out after this one. */
  BooleanSupplier initAnswered(int number, boolean mayComeAgain) {
    initsSettled += mayComeAgain ? 0 : 1;
    return () -> mayComeAgain || lastOverlapping == number || initsSent > number;
  }
}
