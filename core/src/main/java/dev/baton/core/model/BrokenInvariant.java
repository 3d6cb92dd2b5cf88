package dev.baton.core.model;

/**
 * A bug in Baton, after which the node's state cannot be trusted. No guard may catch it. Libraries
 * throw a plain {@link IllegalStateException} at bad input too, which costs only its sender.
 */
public final class BrokenInvariant extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public BrokenInvariant(String message) {
    super(message);
  }

  public BrokenInvariant(String message, Throwable cause) {
    super(message, cause);
  }
}
