package dev.baton.core.port;

import dev.baton.core.codec.EncodedEntry;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.NodeStats;

/** Hears what the core does, for logs, metrics and the simulator's checks. It changes nothing. */
public interface Observer {
  /** A step worth counting. Some are rare, and the simulator shows that it reached them. */
  enum Event {
    ELECTED,
    ELECTED_BY_ALL_MEMBERS,
    STEPPED_DOWN,
    DEPOSED,
    INHERITED_SEAL,
    SEALED,
    RENEWED,
    RELEASED,
    TAIL_REPLACED,
    SNAPSHOT_INSTALLED,
    TAUGHT_LEG,
    RELAY_BRANCHED,
    RELAY_BYPASSED,
    REFUSED_BELOW_FLOOR,
    REPLICA_DROPPED,
    HISTORY_COPIED,
    HISTORY_PROXIED,
    DIGEST_MISMATCH,
    CALL_FORWARDED,
    CALL_DETOURED,
    WRITE_FORWARDED,
    CALL_TIMED_OUT,
    BATCH_PARKED,
    PRODUCER_REFUSED,
    PRODUCERS_FORGOTTEN,
    MEMBER_REPLACED,
    REBALANCED,
    RESEATED,
    DELIVERED,
    SCRUBBED,
    COPY_CHECKED,
    DAMAGE_FOUND,
    REFUSED_FOR_DISK,
    SKIPPED_FOR_DISK,
    ENTRIES_DECLINED,
    AWAITED_CREDIT,
    LEFT_BEHIND,
    /** A batch or an entry arrived with a payload that fails its checksum. */
    DAMAGE_REFUSED,
    /** The node has stopped, since another has a past that its own lacks. */
    SUPERSEDED,
    /** Cleaned chunks have taken the place of their inputs. */
    COMPACTED,
    /** A checker has found other records in an offer than it would keep. */
    COMPACTION_DISPUTED,
    /** A request of a producer's next transaction was held for the marker of its last. */
    AWAITED_MARKER,
    /** A leader has asked about a transaction that stays open in its partition. */
    COORDINATOR_ASKED,
    /** Records were read to find the aborted transactions among them. */
    ABORTS_SEARCHED,
    TRANSACTION_COMMITTED,
    TRANSACTION_ABORTED,
    /** One of those aborts, as its producer took longer than its transaction.timeout.ms. */
    TRANSACTION_TIMED_OUT,
    /** A coordinator has sent the markers of an earlier one's decision. */
    MARKERS_INHERITED,
    CHECKPOINTED
  }

  /** A duration worth a histogram. Those from a seal compare two nodes' wall clocks. */
  enum Timing {
    /** From a producer's batch reaching this node until its answer, wherever it was stored. */
    WRITE,
    /** How long a request was held here for want of a leader. */
    HOLD,
    /** From a seal's append until this node, as the next leader, has committed its Open. */
    SEAL_TO_OPEN,
    /** From a seal's append until this node hears that another has opened the next leg. */
    SEAL_TO_ROUTE,
    /** From a scheduled message's due time until its delivery has committed. */
    LATENESS
  }

  default void on(Event event, PartitionId partition) {}

  default void timed(Timing timing, long ms) {}

  /** The node's own state, several times a second for as long as the protocol loop runs. */
  default void measured(NodeState state) {}

  /** History has been copied to this node. */
  default void copied(long bytes) {}

  /** Fills in the figures that the host keeps. */
  default void addStats(NodeStats.Builder stats, Runnable done) {
    done.run();
  }

  /** Something that an operator would want in the log. */
  default void log(String message) {}

  /** Something that may need an operator. */
  default void warn(String message) {
    log(message);
  }

  /** The node has begun to lead a term of a leg. */
  default void leading(PartitionId partition, long leg, long term) {}

  /**
   * The node has folded a committed entry into its state, live or in recovery. Alone of these
   * calls, it may come on any of the {@link DataThreads}.
   */
  default void applied(PartitionId partition, long index, EncodedEntry entry) {}

  default void stageChanged(NodeState.Stage stage) {}

  /** The node can never serve, for the given reason, and the process should end. */
  default void refused(String reason) {}
}
