package dev.baton.kafka.wire;

/** What a connection has shown of its client. Handlers write it, and shedding reads it. */
public final class Usage {
  /** The time of something that has not happened. It is safe to subtract from the clock. */
  public static final long NEVER = Long.MIN_VALUE / 2;

  /** It has sent more than ApiVersions. */
  public boolean pastHandshake;

  /** It is a producer that cannot be kafkajs, so it can be told to pause and then be closed. */
  public boolean takesAPause;

  /** It named its library in ApiVersions, and has not shown itself to be kafka-python. */
  public boolean survivesAClose;

  /** That name, and the library's version, cut short and printable. */
  public String software = "";

  public String softwareVersion = "";

  /** The id that it gave in ApiVersions, cut short and printable. */
  public String clientId = "";

  public boolean producedWithoutIdempotence;

  /** It has produced at a version whose answer cannot name a new leader. */
  public boolean producedWithoutHints;

  public boolean isJava;

  public boolean runsGroups;
  public boolean isClassicMember;

  /** It is a member of a group, or has committed to one. */
  public boolean changesGroups;

  /** When it last asked for a group's offsets or description. */
  public long readGroupAtMs = NEVER;

  /** Negative until it has asked twice. */
  public long longestGroupReadGapMs = -1;

  public final CommitRhythm commits = new CommitRhythm();

  /**
   * It has been given, or sent to, another cluster's brokers since this node began to be vacated.
   */
  public boolean toldOfNewBrokers;

  /** When it last produced, fetched or ran a group through this node. */
  public long servedAtMs = NEVER;

  /** When it was due to produce elsewhere, but could not be told so in a response. */
  public long misdirectedAtMs = NEVER;
}
