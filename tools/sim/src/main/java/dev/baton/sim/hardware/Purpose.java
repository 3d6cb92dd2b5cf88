package dev.baton.sim.hardware;

/** What a resource is spent on. */
public enum Purpose {
  /** Producers' and committers' requests, and feeding the members that acknowledge them. */
  LIVE("live writes"),
  FOLLOWING("following"),
  FETCHES("fetches"),
  /** Handshakes, metadata and other look-ups. */
  CONNECTIONS("connections"),
  /** Heartbeats, routes, votes and the entries of handoffs. */
  CONTROL("control"),
  SHADOWS("shadows"),
  /** Standbys too. */
  FORMER_MEMBERS("former members"),
  /** Of history, and snapshots. */
  COPIES("copies"),
  COMPILING("compiling");

  private final String label;

  Purpose(String label) {
    this.label = label;
  }

  /** Whether no write waits for it, so that it could give way. */
  public boolean isBackground() {
    return this == SHADOWS || this == FORMER_MEMBERS || this == COPIES;
  }

  @Override
  public String toString() {
    return label;
  }
}
