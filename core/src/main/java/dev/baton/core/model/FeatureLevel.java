package dev.baton.core.model;

/**
 * The feature levels that this build supports. What an older build could not read ships dormant,
 * and is written only once the operator has raised the realm's level. journal/upgrade-in-place.md
 * lists what each level writes.
 */
public final class FeatureLevel {

  /** Busy partitions log their weight. Level 1 is all that came before. */
  public static final int WEIGHTS = 2;

  /** Producers age by the time that leaders measure, and not by their wall clocks. */
  public static final int STEADY_AGES = 3;

  /** Late requests and forgotten producers are fenced. */
  public static final int FENCES = 4;

  /** A revocation waits for every cluster, so that each can renew its nodes' leases by itself. */
  public static final int CLUSTER_LEASES = 5;

  /** Deletions, refusals and placements rest on logged facts. */
  public static final int PROOFS = 6;

  /** Topics can be compacted. */
  public static final int COMPACTION = 7;

  /** Producers can use transactions. */
  public static final int TRANSACTIONS = 8;

  /** Partitions can be adopted from Apache Kafka. */
  public static final int ADOPTION = 9;

  /** Imports parse Kafka's markers, and forget the producers that Kafka has forgotten. */
  public static final int EXACT_IMPORTS = 10;

  /** A transaction takes no batch from before an abort, and no limit stops its decided offsets. */
  public static final int WHOLE_TRANSACTIONS = 10;

  /** A recovery can rebuild a compacted partition's chunk from other files. */
  public static final int REBUILT_CHUNKS = 10;

  /** The catalog remembers where a node has run before, for a recovery to ask about. */
  public static final int FORMER_ADDRESSES = 10;

  /** The catalog remembers where the clocks jumped forward, so that no record ages by it. */
  public static final int CLOCK_STEPS = 10;

  /** No release can run whose leaps ignore the clock. */
  public static final int TIMED_LEAPS = 10;

  /** Only its coordinator raises the epoch of a transactional producer. */
  public static final int OWNED_EPOCHS = 10;

  /** A timeline keeps the first of many restarts in a row. */
  public static final int OLDER_RESTARTS = 10;

  /** The catalog has a copy of each cluster's blocked users. */
  public static final int LASTING_BLOCKS = 11;

  /** The batches of an adoption's cut carry their fingerprints. */
  public static final int IMPORTED_FINGERPRINTS = 11;

  /** An adoption copies only the credentials and super users that Kafka's listeners ask for. */
  public static final int USED_CREDENTIALS = 11;

  /** A producer that a partition forgets leaves its last batch behind, and can go on from it. */
  public static final int IDLE_PRODUCERS = 11;

  /** In a partition, a producer id belongs to the user that first writes with it. */
  public static final int OWNED_PRODUCERS = 11;

  /** A build that supports it says which of its replicas are whole, at any level of the realm. */
  public static final int HISTORY_REPORTS = 11;

  /** A build that supports it tells a peer how it sees the two ends of their connection. */
  public static final int ADDRESSES_IN_HANDSHAKE = 11;

  /** No node shows its zone to a librdkafka consumer. */
  public static final int STEADY_RACKS_IN_LIBRDKAFKA = 11;

  /** A {@code packs} store keeps copied history in segments. */
  public static final int HISTORY_IN_SEGMENTS = 13;

  /** A store may refer to the journal's copy of a large batch, in place of writing its own. */
  public static final int REFERENCED_BATCHES = 12;

  /** All nodes read a judge's verdict on a slow node, so none repeats it as its own accusation. */
  public static final int ONE_SLOW_NODE = 12;

  /** A build that has it keeps other nodes' lists of clients, at any level of the realm. */
  public static final int CLIENT_LISTS = 12;

  /** Kafka can be adopted with a client's credentials alone. */
  public static final int CLIENT_ADOPTION = 13;

  /** A build that has it takes part in a plan's trials, at any level of the realm. */
  public static final int TRIALS = 13;

  /** Every node keeps within a move's limit on the link between its clusters. */
  public static final int LINK_LIMIT = 13;

  /** A plan that copies first can outlast a pause of its move. */
  public static final int PAUSED_COPIES = 14;

  /** Shards keep copies of the offsets of groups that are still on a Kafka. */
  public static final int OFFSET_BACKUPS = 14;

  /** A fronted partition logs each batch before it forwards it, and the epoch of a difference. */
  public static final int LOGGED_FORWARDS = 14;

  public static final int LATEST = 14;

  /**
   * Only builds that support this level run beside this one. A realm below it raises itself before
   * it serves. The lower levels remain as stamps on entries, by which old logs fold as they did.
   */
  public static final int OLDEST = 10;

  /** What to do about a node whose build does not support {@link #OLDEST}. */
  public static final String BUILD_TOO_OLD =
      "its build is too old to run beside this one: first upgrade to a build of feature level "
          + OLDEST
          + ", or stop all nodes and start them with this build";

  private FeatureLevel() {}

  /** Why a node may not take part in a realm whose level is beyond its build. */
  public static String tooOld(int supported, int level) {
    return "the realm is at feature level "
        + level
        + ", and this build supports only up to "
        + supported
        + ": start the node with a newer build";
  }
}
