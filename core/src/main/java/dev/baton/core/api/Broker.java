package dev.baton.core.api;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The whole realm, as one node serves it to clients. */
public interface Broker {
  /** The outcome of a read. With {@code OK} and no batches, the reader should ask again. */
  record Reading(Status status, List<Batch> batches, long startOffset, long endOffset) {}

  /** Ends a {@link #watch}. */
  interface Watch {
    void cancel();
  }

  /** Topics. Each change is answered once this node's own catalog shows it. */
  interface Topics {
    /** {@code replicas} is raised to 3 where three nodes exist; -1 asks for the default. */
    void create(
        String name,
        int partitions,
        int replicas,
        Map<String, String> configs,
        Consumer<Reply> done);

    void grow(Topic topic, int partitions, Consumer<Reply> done);

    void configure(Topic topic, Map<String, String> set, List<String> unset, Consumer<Reply> done);

    /** Answered once every partition has its final seal, and the name is free again. */
    void delete(Topic topic, Consumer<Reply> done);

    /** Brings the catalog up to date through a quorum. After {@code OK}, absence is a fact. */
    void confirm(Consumer<Reply> done);
  }

  NodeInfo self();

  Scheduler scheduler();

  Catalog catalog();

  Topics topics();

  /**
   * Adds what a client asks for to the {@link Audit}, or else its outcome. Answered once durable.
   */
  void audit(OperatorAction action, Consumer<Reply> done);

  /** The answer takes many short turns of the loop. */
  void diskUsage(Consumer<DiskUsage> done);

  /** Changes users or ACLs. It is answered once this node's own catalog shows the change. */
  void changeAccess(AccessChange change, Consumer<Reply> done);

  /**
   * The nodes of all clusters that now serve clients and are not drained, as far as this node can
   * tell.
   */
  List<NodeInfo> brokers();

  /** That one of the {@link #brokers}, if it is one, at a cost that does not grow with them. */
  @Nullable NodeInfo broker(int id);

  /**
   * Drained nodes that lead nothing any more, but still serve the clients that have yet to leave.
   */
  List<NodeInfo> sheddingBrokers();

  /** Any known node of a cluster that is not retired, alive or not. */
  @Nullable NodeInfo node(int id);

  /** Never null for a partition that the catalog shows. */
  @Nullable Route route(PartitionId partition);

  /** Whether a move is taking everything away from this node's cluster, or has done so. */
  boolean isVacating();

  /** Whether this node alone is to lose its clients, so that it can stop. */
  boolean isDraining();

  /** Whether it drains because its peers find it slow, so that every request here waits. */
  boolean isSlow();

  /** Whether this node's clients must leave it, and may stay with that one. */
  default boolean isSuccessor(int id) {
    if (!isVacating()) {
      return isDraining() && id != self().getId();
    }
    NodeInfo other = node(id);
    return other != null && !other.getCluster().equals(self().getCluster());
  }

  /** Whether this node reaches too few of its cluster's nodes, or too slowly, to know anything. */
  boolean isCutOff();

  /** The one listener hears at once when a want of CPU cuts the node off, as every turn counts. */
  void onStarved(Runnable listener);

  /**
   * Whether the node's heartbeats have stopped with its connection still open, or it is too starved
   * of CPU to answer. Asking makes this node watch it for a while, so that a resting link gives the
   * answer within 0.7 s too.
   */
  boolean isSilent(int node);

  /** An id that the realm has never issued, or none while this node waits for a new block. */
  OptionalLong nextProducerId();

  /**
   * Sends a request to the partition's leader, on this node or any other. While there is none, as
   * during a handoff, the request is held for up to 2 s. Requests to one partition keep their
   * order. A batch's payload is used only until the answer.
   */
  void call(PartitionId partition, Request request, Consumer<Reply> done);

  /** The group shard's coordinator, if it runs on this node and takes requests. */
  default GroupShard.@Nullable Coordinator coordinator(PartitionId shard) {
    return null;
  }

  /** The end of the committed records in this node's replica, or -1 if it has no replica. */
  long endOffset(PartitionId partition);

  /**
   * Reads committed records through this node's replica, whether it leads, follows or shadows, and
   * fetches from other nodes what it lacks. The first batch holds the offset and may exceed {@code
   * maxBytes}. {@code NO_LEADER} means that there is no replica here. {@code OFFSET_OUT_OF_RANGE}
   * is given only as a fact.
   */
  default void read(PartitionId partition, long offset, int maxBytes, Consumer<Reading> done) {
    read(partition, offset, maxBytes, byte[]::new, done);
  }

  /** The same for a reader that reuses arrays. Payloads may be put in those that it hands out. */
  void read(
      PartitionId partition,
      long offset,
      int maxBytes,
      IntFunction<byte[]> arrays,
      Consumer<Reading> done);

  /**
   * Gives the first batch that ends after an offset and has a record at or after a timestamp, or
   * {@code OK} with no batch if there is none. {@code Long.MAX_VALUE} asks for the batch with the
   * partition's highest timestamp. Any other status means "try again".
   */
  void readByTime(PartitionId partition, long offset, long timestamp, Consumer<Reading> done);

  /** Runs the listener whenever the partition's end offset here, or its route, changes. */
  Watch watch(PartitionId partition, Runnable listener);

  /** Tells of every partition's changes of route. The listener may only read from the broker. */
  Watch watchRoutes(Consumer<PartitionId> listener);

  /** Reports how many client connections would suffer if this node went away for good. */
  void setDependentClients(int connections);

  /** Reports whether this node turns clients away because it cannot confirm its users and ACLs. */
  void setLeaseLapsed(boolean lapsed);
}
