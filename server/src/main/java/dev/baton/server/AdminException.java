package dev.baton.server;

/** An admin request failed. The message is one line that names the cause. */
public final class AdminException extends Exception {
  private static final long serialVersionUID = 1;

  /** What the caller can do about it. */
  public enum Kind {
    /** A node refused for good, or the secret is wrong. Asking again will not help. */
    REFUSED,
    /** A node could not do it yet, or cannot tell whether it was done. */
    TRY_AGAIN,
    /** No node answered. */
    UNREACHABLE
  }

  private final Kind kind;

  public AdminException(Kind kind, String message) {
    super(message.replaceAll("\\p{Cntrl}", "?"));
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
