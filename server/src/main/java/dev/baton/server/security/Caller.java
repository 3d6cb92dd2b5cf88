package dev.baton.server.security;

/** The holder of a secret that the admin API accepts. */
public record Caller(String name, Role role) {
  /** What a caller may do. */
  public enum Role {
    /** Reads and changes. */
    OPERATOR,
    /** Only reads. */
    VIEWER
  }
}
