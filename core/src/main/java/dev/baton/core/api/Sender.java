package dev.baton.core.api;

/**
 * Whoever has asked for a change. One that has given up may have made later changes through another
 * node, which its old request must not undo.
 */
public interface Sender {
  /** The node itself, whose changes follow from the state. */
  Sender SELF = () -> true;

  /** Why a change was not made, if its sender {@link #isWaiting may not be waiting}. */
  String GAVE_UP = "nothing was done, as the request may have lain through a stall; send it again";

  /** A proxy answers a probe by itself, and its client's close may be a round trip behind. */
  long CLOSE_LAG_MS = 200;

  /** False if it may have given up by this instant. Any thread may ask. */
  boolean isWaiting();

  /**
   * Asks its end of the connection, whose close the network may be holding back. Once {@link
   * #isBeingProbed} is false again, {@link #isWaiting} has the outcome. Any thread may ask.
   */
  default void probe() {}

  default boolean isBeingProbed() {
    return false;
  }
}
