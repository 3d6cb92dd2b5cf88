package dev.baton.faults.rig;

/** A promise did not hold, or a step of the test could not be carried out. */
public final class Broken extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Broken(String message) {
    super(message);
  }
}
