package dev.baton.core.model;

import static dev.baton.core.model.HeapShare.Kind.CACHE;
import static dev.baton.core.model.HeapShare.Kind.COUNTED_ELSEWHERE;
import static dev.baton.core.model.HeapShare.Kind.LOAD;
import static dev.baton.core.model.HeapShare.Kind.OUTSIDE_HEAP;
import static dev.baton.core.model.HeapShare.Kind.STATE;
import static dev.baton.core.model.HeapShare.Rule.oneFor;
import static dev.baton.core.model.HeapShare.Rule.part;

/** Every limit that follows a node's heap, and bounds a sum. {@link MemoryPlan} adds them up. */
@SuppressWarnings("ImmutableEnumChecker") // A rule is a record of numbers.
public enum HeapShare {
  /** The realm's, as any partition may come to any node. It is a route and a replica there. */
  PARTITIONS(STATE, oneFor(10 << 10, Bytes.ROUTE + Bytes.REPLICA).atLeast(5_000)),
  /** A node needs several times its size to save or send it. */
  CATALOG(STATE, part(16).atLeast(8 << 20).atMost(64 << 20)),
  /** One takes about 100 bytes, and up to 60 for idle ones without a row. */
  PRODUCERS(STATE, oneFor(1 << 10, 160)),
  /** A partition's index travels in one snapshot, and its half must fit a journal record. */
  SCHEDULE_INDEX(STATE, part(11).atLeast(1 << 20).atMost(192_000_000)),
  COMMITTED_OFFSETS(STATE, part(8)),
  TRANSACTION_TABLES(STATE, part(32)),
  /** In the shards' replicas. */
  LOGGED_GROUPS(STATE, part(16)),
  LOGGED_TRANSACTIONAL_IDS(STATE, part(16)),
  /** In the coordinators of the shards that the node leads. */
  COORDINATED_GROUPS(STATE, part(8)),
  COORDINATED_IDS(STATE, part(8)),
  COMMITTING_IDS(STATE, part(32)),
  UNFINISHED_TRANSACTIONS(STATE, part(16)),

  /** Of each pool: for entries, outboxes, frames, the journal and produce requests. */
  SPARE_BUFFERS(CACHE, part(64).atMost(16 << 20).times(5)),
  RECENT_RECORDS(CACHE, part(64).atLeast(2 << 20).atMost(64 << 20)),
  ABORT_SCANS(CACHE, part(64)),
  CONSUMER_STARTS(CACHE, part(128)),
  DEPARTED_CLIENTS(CACHE, oneFor(32 << 10, 512).atMost(100_000)),

  /** An idle one takes 2 KiB. */
  CONNECTIONS(LOAD, oneFor(16 << 10, 2 << 10).atMost(100_000)),
  SESSION_PARTITIONS(LOAD, oneFor(2 << 10, 128).atMost(500_000).lessIfTiny()),
  REQUESTS(LOAD, part(8).atMost(128 << 20).lessIfTiny()),
  /** The objects for the partitions that fetches and look-ups of offsets name. */
  NAMED_PARTITIONS(LOAD, part(8).atMost(512 << 20).lessIfTiny()),
  CLIENT_READS(LOAD, part(16).atMost(256 << 20).lessIfTiny()),
  MEDIUM_GROUP_ANSWERS(LOAD, oneFor(64 << 20, 1 << 20).atLeast(1)),
  LARGE_GROUP_ANSWER(LOAD, part(8)),
  WRITES_AWAITING_LEADER(LOAD, part(8).atLeast(8 << 20)),
  WRITES_AWAITING_ROOM(LOAD, part(8).atLeast(8 << 20).atMost(512 << 20)),
  SEQUENCE_GAPS(LOAD, oneFor(4 << 10, 256)),
  DELIVERIES(LOAD, part(32).atLeast(4 << 20).atMost(128 << 20)),
  /** The entries of all logs. Past it, committed ones are not kept for lagging members. */
  LOG_ENTRIES(LOAD, part(6).atLeast(16 << 20).atMost(256 << 20)),
  SNAPSHOTS(LOAD, part(32).atLeast(4 << 20)),
  /** Reads that a node has asked for, if each brings a batch of 16 MiB. */
  COPY_READS(LOAD, oneFor(64 << 20, 16 << 20).atLeast(1).atMost(12)),
  /** Batches that it serves for copies, and that are larger than a buffer. */
  LARGE_COPIED_BATCHES(LOAD, part(16).atMost(128 << 20)),
  PEER_READS(LOAD, part(32)),
  PEER_SEARCHES(LOAD, part(64)),
  /** Those beyond the first. Each may hold a chunk. */
  CHUNK_RESCUES(LOAD, oneFor(128 << 20, 16 << 20)),
  /** Of the store: so many short runs of references, and so many long ones to fill the disk. */
  REFERENCE_RUNS(LOAD, oneFor(4 << 10, 130).atLeast(1).times(2)),
  /** In an adoption, for each of the batches that are written, fetched and returned. */
  FRONTED_BATCHES(LOAD, part(32).atLeast(4 << 20).atMost(128 << 20).times(3)),
  IMPORTED_BATCHES(LOAD, part(16).atLeast(16 << 20).atMost(256 << 20)),
  COMPARED_KEYS(LOAD, oneFor(2 << 10, 128)),

  /** They are among the {@link #LOG_ENTRIES}. */
  UNCOMMITTED_WRITES(COUNTED_ELSEWHERE, part(16).atLeast(4 << 20).atMost(256 << 20)),
  /** {@link #COORDINATED_GROUPS} and the three after it, if larger heaps have logged more. */
  LOADED_GROUPS(COUNTED_ELSEWHERE, part(3)),

  UNSENT_ANSWERS(OUTSIDE_HEAP, part(8).atMost(256 << 20)),
  UNWRITTEN_RECORDS(OUTSIDE_HEAP, part(8).atLeast(1 << 20).atMost(256 << 20));

  public enum Kind {
    /** What logs fold into. It outlasts a restart, so these shares also have a limit together. */
    STATE,
    /** Fills up in time, and stays full. */
    CACHE,
    /** Is full only under a load of its own kind. */
    LOAD,
    /** A further limit on bytes that another share has. */
    COUNTED_ELSEWHERE,
    /** The JVM allows as much there as in the heap. */
    OUTSIDE_HEAP
  }

  /** What a partition takes, apart from its state. */
  public static final class Bytes {
    /** On every node of the realm. */
    public static final int ROUTE = 1_700;

    public static final int REPLICA = 2_700;

    private Bytes() {}
  }

  /**
   * A limit of one unit for each {@code divisor} bytes of heap, which the node has once or more.
   */
  record Rule(int divisor, int unitBytes, long least, long most, int copies, boolean shrinks) {
    private static final long TINY_HEAP_BYTES = 256 << 20;

    static Rule part(int divisor) {
      return oneFor(divisor, 1);
    }

    static Rule oneFor(int heapBytes, int unitBytes) {
      return new Rule(heapBytes, unitBytes, 0, Long.MAX_VALUE, 1, false);
    }

    Rule atLeast(long units) {
      return new Rule(divisor, unitBytes, units, most, copies, shrinks);
    }

    Rule atMost(long units) {
      return new Rule(divisor, unitBytes, least, units, copies, shrinks);
    }

    Rule times(int count) {
      return new Rule(divisor, unitBytes, least, most, count, shrinks);
    }

    /**
     * What a node needs anyway does not shrink with its heap. So under 256 MiB this shrinks faster,
     * down to half of its part at 128 MiB.
     */
    Rule lessIfTiny() {
      return new Rule(divisor, unitBytes, least, most, copies, true);
    }

    long limitOn(long heapBytes) {
      double scale = shrinks ? Math.clamp((double) heapBytes / TINY_HEAP_BYTES, 0.5, 1) : 1;
      return Math.clamp((long) (heapBytes * scale) / divisor, least, most);
    }
  }

  private final Kind kind;
  private final Rule rule;

  HeapShare(Kind kind, Rule rule) {
    this.kind = kind;
    this.rule = rule;
  }

  public Kind kind() {
    return kind;
  }

  /** One, unless the share's limit is a count. */
  public int unitBytes() {
    return rule.unitBytes();
  }

  /** For another node's heap. A node's own limits are in its {@link MemoryPlan}. */
  public long limitOn(long heapBytes) {
    return rule.limitOn(heapBytes);
  }

  Rule rule() {
    return rule;
  }
}
