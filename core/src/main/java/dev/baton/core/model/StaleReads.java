package dev.baton.core.model;

/** For how long a node that does not lead a partition may serve it from what it last heard. */
public final class StaleReads {
  /** From its last question to the leader, if it has consumers. */
  public static final long FOLLOWER_MS = 1_400;

  /** From the start of the next term, until it has stepped down and sent its consumers on. */
  public static final long FORMER_LEADER_MS = 2_000;

  private StaleReads() {}
}
