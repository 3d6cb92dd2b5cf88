package dev.baton.server.security;

/** The holder of a secret that the admin API accepts. */
public record Caller(String name, Role role) {
  /** What a caller may do. */
  public enum Role {
    /** Reads and changes. */
    OPERATOR,
    /** Reads, and starts a new cluster. A container has only the realm's secret for that. */
    NODE,
    /** Only reads. */
    VIEWER
  }
}
