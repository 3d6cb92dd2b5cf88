package dev.baton.kafka.memory;

import dev.baton.core.model.BatchLimit;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.MemoryPlan;

/** What clients may cost a node. docs/limits.md says what happens at each limit. */
public final class Limits {
  private static final MemoryPlan MEMORY = ProcessMemory.PLAN;

  /** Kept for peers, the store and the admin API, unless that is over a quarter of all. */
  public static final int OTHER_OPEN_FILES = 4_000;

  /** The last eighth go only to addresses with under {@link #CROWDED_ADDRESS_CONNECTIONS}. */
  public static final int RESERVED_CONNECTIONS_DIVISOR = 8;

  public static final int CROWDED_ADDRESS_CONNECTIONS = 200;

  public static final int LOGIN_MS = 10_000;
  public static final int LOGIN_REQUEST_BYTES = 4 << 10;
  public static final int LOGIN_TOKEN_BYTES = 1 << 10;

  /** An OAuth token may list all the groups of its user. */
  public static final int BEARER_REQUEST_BYTES = 32 << 10;

  /** Its strings may take twice their size, and come back in the answer. */
  public static final int REQUEST_BYTES = partOfHeap(32, 32 << 20);

  /** Sarama fills a request up to Kafka's 100 MiB. A node holds it several times over. */
  public static final int PRODUCE_BYTES =
      Math.max(partOfHeap(8, 32 << 20), partOfHeap(10, 100 << 20));

  public static final long BATCH_BYTES =
      Math.min(BatchLimit.of(MEMORY.heapBytes()), BatchLimit.MAX_BYTES);

  public static final int REQUEST_FIELDS = partOfHeap(2 << 10, 250_000);

  /** How often the keys in one array may repeat, where Kafka's classes keep it in a table. */
  public static final int REPEATED_KEYS = 100;

  /** Pairs of different keys there that share a hash, as short codes such as "0n" and "20" do. */
  public static final int COLLIDING_KEYS = 2_000;

  /** A listing of groups goes whole to every shard, and its filters need only a few words. */
  public static final int LIST_GROUPS_BYTES = 64 << 10;

  /** A consumer's requests may have more fields, so that they can name this many partitions. */
  public static final int CONSUMER_PARTITIONS = partOfHeap(5 << 10, 100_000);

  /** A connection rests for 1 ms after each so many fields, in requests that have many. */
  public static final int FIELDS_PER_REST_MS = 2_000;

  /** And after each so many bytes by which its records expand beyond {@link #FREE_EXPANSION}. */
  public static final int EXPANDED_BYTES_PER_REST_MS = 128 << 10;

  public static final int FREE_EXPANSION = 16;

  /** What the record batches of one request may expand to. */
  public static final int DECOMPRESSED_BYTES = 128 << 20;

  /** What a request's batches may grow to when their scheduled records are taken out. */
  public static final int SPLIT_BYTES = REQUEST_BYTES;

  public static final int CONNECTION_REQUESTS_IN_FLIGHT = 256;
  public static final int CONNECTION_BYTES_IN_FLIGHT = 32 << 20;
  public static final int NODE_BYTES_IN_FLIGHT = MEMORY.intLimit(HeapShare.REQUESTS);

  /** The objects for the partitions that fetches and look-ups of offsets name, until answered. */
  public static final int NODE_PARTITION_BYTES = MEMORY.intLimit(HeapShare.NAMED_PARTITIONS);

  /** They take about this many times the request's size. */
  public static final int PARTITION_EXPANSION = 16;

  /** A request up to this size is within its connection's own share of the heap. */
  public static final int FEW_PARTITIONS_BYTES = 512;

  /** What a request counts there that may list all partitions, groups, ACLs or users. */
  public static final int LISTING_BYTES = 8 << 20;

  /** A request is one unit of work, and one more for each so many bytes and so many fields. */
  public static final int BYTES_PER_WORK = 2 << 10;

  public static final int FIELDS_PER_WORK = 64;

  /** Metadata for all topics is one more for each so many, as its answer has objects for each. */
  public static final int TOPICS_PER_WORK = 32;

  /** The work that waits for the protocol loop. */
  public static final int QUEUED_WORK = 1_024;

  /** The same where the protocol loop serves the sockets, and takes this four times in a turn. */
  public static final int SHARED_LOOP_QUEUED_WORK = 128;

  /**
   * Writes and commits that await their answers. Each checkpoint writes all uncommitted entries
   * again, so with many more bytes of them the journal would never catch up.
   */
  public static final int WRITING_WORK = 16_384;

  /** Client loops split each limit evenly. Beyond this many loops, each still gets such a share. */
  public static final int WORK_SHARES = 4;

  /**
   * Records that are read for clients, and not yet written. A large array may take twice its size.
   */
  public static final int NODE_READ_BYTES = MEMORY.intLimit(HeapShare.CLIENT_READS);

  /** A fetch that has waited this long for that room, and its own time, is answered empty. */
  public static final int READ_ROOM_WAIT_MS = 2_000;

  /** Answers that clients have yet to read. Past it, large ones wait. */
  public static final int NODE_UNSENT_BYTES = MEMORY.intLimit(HeapShare.UNSENT_ANSWERS);

  public static final int SMALL_ANSWER_BYTES = 16 << 10;

  /** Past this many of them, fetches get small answers, and need not wait. */
  public static final int CROWDED_ANSWER_BYTES = NODE_UNSENT_BYTES / 2;

  /** The records in such an answer. A first batch that is larger still goes out whole. */
  public static final int CROWDED_FETCH_BYTES = 256 << 10;

  /** While others wait for its room, a transfer must be on course to end within this time. */
  public static final int CROWDED_TRANSFER_MS = 5_000;

  /** A lone request up to this size ignores the node's limit, so big ones cannot starve it. */
  public static final int SMALL_REQUEST_BYTES = 16 << 10;

  /** The records in one Fetch response. A first batch that is larger still goes out whole. */
  public static final int FETCH_BYTES = 8 << 20;

  public static final int FETCH_WAIT_MS = 30_000;

  /** The partitions in all of a node's fetch sessions. */
  public static final int SESSION_PARTITIONS = MEMORY.intLimit(HeapShare.SESSION_PARTITIONS);

  /** What a session may keep for partitions that do not exist, all of which each answer names. */
  public static final int SESSION_MISSING_BYTES = 64 << 10;

  /** How long a request may take to arrive, since it holds its share of the node's limit. */
  public static final int REQUEST_ARRIVAL_MS = 30_000;

  public static final int IDLE_MS = 600_000;

  private Limits() {}

  /** For one request, which is within the shares of all. */
  private static int partOfHeap(int divisor, int most) {
    return (int) Math.min(MEMORY.heapBytes() / divisor, most);
  }
}
