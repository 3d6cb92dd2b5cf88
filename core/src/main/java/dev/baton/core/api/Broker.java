package dev.baton.core.api;

import dev.baton.core.model.BarrierRequest.AwaitEarlierWrites;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerPosition;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Stability;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.KafkaQuestion;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.StrandedClients;
import dev.baton.core.proto.Topic;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The whole realm, as one node serves it to clients. */
public interface Broker extends RealmView {
  /**
   * The outcome of a read. With {@code OK} and no batches, the reader should ask again.
   *
   * @param cleanedTo when the read ended, compaction had removed no record from this offset on
   * @param stableOffset Kafka's last stable offset
   * @param aborted in a read of committed transactions, the aborted ones among its batches
   */
  record Reading(
      Status status,
      List<Batch> batches,
      long startOffset,
      long endOffset,
      long cleanedTo,
      long stableOffset,
      List<AbortedTransaction> aborted) {
    public Reading(
        Status status, List<Batch> batches, long startOffset, long endOffset, long cleanedTo) {
      this(status, batches, startOffset, endOffset, cleanedTo, endOffset, List.of());
    }

    public Reading(Status status, List<Batch> batches, long startOffset, long endOffset) {
      this(status, batches, startOffset, endOffset, 0);
    }
  }

  /** Hears how this node's replica of a partition changes. It may not call the broker. */
  interface Watcher {
    /** Comes after every commit. Both are -1 once there is no replica. */
    void onBounds(long startOffset, long endOffset);

    /** Most small batches are shown before the bounds that include them. They may be kept. */
    default void onBatch(Batch batch) {}

    /** The same, for one that copies the payload itself. The array is good only during the call. */
    default void onBatch(
        long baseOffset,
        int count,
        int leaderEpoch,
        long maxTimestamp,
        int checksum,
        byte[] bytes,
        int from,
        int length) {
      onBatch(
          BatchSink.batch(
              baseOffset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length));
    }

    /** Compaction may have removed records below this offset, so copies of them must go too. */
    default void onCleaned(long cleanedTo) {}

    /**
     * Comes when it changes, ahead of the batches and bounds that it affects. So the last one holds
     * for all that has been shown. Until the first, {@link Broker#stability} does.
     */
    default void onStability(Stability stability) {}
  }

  /** Ends a {@link #watch}. */
  interface Watch {
    void cancel();
  }

  /** Topics. Each change is answered once this node's own catalog shows it. */
  interface Topics {
    /** The same, with changes made only while the sender waits for them. */
    Topics onBehalfOf(Sender sender);

    /** How many nodes, up or down, a new topic can be placed on. */
    int nodesForNewTopics();

    /** {@code replicas} is raised to 3 where three nodes exist; -1 asks for the default. */
    void create(
        String name,
        int partitions,
        int replicas,
        Map<String, String> configs,
        Consumer<Reply> done);

    void grow(Topic topic, int partitions, Consumer<Reply> done);

    /** As {@link #create}, with a partition for each list from {@link Reassignments#complete}. */
    void createOn(
        List<List<Integer>> nodes,
        String name,
        int replicas,
        Map<String, String> configs,
        Consumer<Reply> done);

    /** Adds partitions in the same way. */
    void growOn(List<List<Integer>> nodes, Topic topic, Consumer<Reply> done);

    void configure(Topic topic, Map<String, String> set, List<String> unset, Consumer<Reply> done);

    /** See {@link Catalog#realmConfigs}. */
    void configureRealm(Map<String, String> set, List<String> unset, Consumer<Reply> done);

    /** Answered once every partition has its final seal, and the name is free again. */
    void delete(Topic topic, Consumer<Reply> done);

    /** Brings the catalog up to date through a quorum. After {@code OK}, absence is a fact. */
    void confirm(Consumer<Reply> done);
  }

  Topics topics();

  /** For one request, whose changes are made only while the sender waits for them. */
  Reassignments reassignments(Sender sender);

  /**
   * Tells whether this node's replica has come to show all that had committed at the time of the
   * call. With no replica here, whether the leader's has.
   */
  default void confirmReplica(PartitionId partition, Consumer<Boolean> done) {
    done.accept(false);
  }

  /** That of this node's replica, which a {@link #read} renews if it must. */
  default ReadLease readLease(PartitionId partition) {
    return ReadLease.NONE;
  }

  /** As this node knows them if it is a member, or else as the leader does, if that answers. */
  void producers(PartitionId partition, Consumer<Optional<List<ProducerPosition>>> done);

  /**
   * What Kafka's cleaner would leave of a range of offsets if it removed every record: the header
   * of each producer's last batch, and one that reaches the range's end. It is by this node's
   * replica.
   */
  default List<KafkaBatch> emptyBatches(PartitionId partition, long from, long to) {
    return List.of();
  }

  /**
   * Adds what a client asks for to the {@link Audit}, or else its outcome. Answered once durable.
   */
  void audit(OperatorAction action, Consumer<Reply> done);

  /** The answer takes many short turns of the loop. */
  void diskUsage(Consumer<DiskUsage> done);

  /**
   * Changes users or ACLs. It is answered once this node's own catalog shows the change, and no
   * node can confirm a copy that lacks what it revokes.
   */
  void changeAccess(AccessChange change, Sender sender, Consumer<Reply> done);

  default void changeAccess(AccessChange change, Consumer<Reply> done) {
    changeAccess(change, Sender.SELF, done);
  }

  /** Answered once no node can confirm a copy that lacks an ACL which denies in this node's. */
  void bindDenials(Consumer<Reply> done);

  /**
   * Confirms, through this node's own cluster alone, that its catalog shows every revocation that
   * was acknowledged before the call. It may lack any other change.
   */
  default void confirmRevocations(Consumer<Reply> done) {
    topics().confirm(done);
  }

  /** As {@link Topics#confirm}, and for that part of what an adopted Kafka has decided by now. */
  default void confirmWithKafka(KafkaQuestion.Kind kind, Consumer<Reply> done) {
    topics().confirm(done);
  }

  /** Every {@link #node}. */
  List<NodeInfo> nodes();

  /** The ids of nodes that were decommissioned or retired. They are never used again. */
  List<Integer> departedNodes();

  /** Every {@link #route}. */
  Collection<Route> routes();

  /**
   * The one listener hears at once of a change that cannot wait until someone looks: of the
   * catalog, or when a want of CPU cuts the node off. It may only read from the broker.
   */
  void onUrgentChange(Runnable listener);

  /**
   * Sets how the node waits until the writes that clients have sent it have come to {@link #call}.
   */
  default void setIntake(Intake intake) {}

  /** The Kafka port's answers about its clients. It is asked, and answers, on the protocol loop. */
  interface ClientPort {
    void answer(ClientInquiry inquiry, Consumer<ClientFinding> done);
  }

  default void setClientPort(ClientPort port) {}

  default void setSourceGroups(@Nullable SourceGroups groups) {}

  /** Null unless this node is connected to a Kafka as its client. */
  default @Nullable SourceGroups sourceGroups() {
    return null;
  }

  /** Asks any node's {@link ClientPort}. One that is out of reach finds nothing. */
  default void askClientPort(int node, ClientInquiry inquiry, Consumer<ClientFinding> done) {
    done.accept(ClientFinding.getDefaultInstance());
  }

  /** Tells the realm whom this node forwards, because they do not reach another cluster. */
  default void setStranded(StrandedClients clients) {}

  /** The port's part in a confirmation to a new leader. */
  interface Intake {
    void afterUnreadWrites(PartitionId partition, AwaitEarlierWrites question, Runnable done);
  }

  /** The one listener hears the name of a consumer that another node is about to make rejoin. */
  default void onRejoinNotice(Consumer<String> listener) {}

  /**
   * Whether it is cut off for want of CPU or network, and so too slow even to turn clients away.
   */
  boolean isStarved();

  /** An id that the realm has never issued, or none while this node waits for a new block. */
  OptionalLong nextProducerId();

  /**
   * Sends a request to the partition's leader, on this node or any other. While there is none, as
   * during a handoff, the request is held for up to 2 s. Requests to one partition keep their
   * order. A batch's payload is used only until the answer.
   */
  void call(PartitionId partition, Request request, Consumer<Reply> done);

  /** The same for an admin's change, which is sent, or sent again, only while its sender waits. */
  default void call(PartitionId partition, Request request, Sender sender, Consumer<Reply> done) {
    call(partition, request, done);
  }

  /** The next calls are to the first so many of these packed partitions. It is only a hint. */
  default void prefetch(long[] partitions, int count) {}

  /** The group shard's coordinator, if it runs on this node and takes requests. */
  default GroupShard.@Nullable Coordinator coordinator(PartitionId shard) {
    return null;
  }

  /** The end of the committed records in this node's replica, or -1 if it has no replica. */
  long endOffset(PartitionId partition);

  /** The same for the first offset that clients may read. */
  long startOffset(PartitionId partition);

  /** As this node's replica knows it. */
  default Stability stability(PartitionId partition) {
    return Stability.PLAIN;
  }

  /**
   * Reads committed records through this node's replica, whether it leads, follows or shadows, and
   * fetches from other nodes what it lacks. The first batch holds the offset and may exceed {@code
   * maxBytes}. {@code NO_LEADER} means that no replica here has reached the offset. {@code
   * OFFSET_OUT_OF_RANGE} is given only as a fact.
   */
  default void read(PartitionId partition, long offset, int maxBytes, Consumer<Reading> done) {
    read(partition, offset, maxBytes, ReadMemory.unlimited(), done);
  }

  /** The same, within the memory that the reader has reserved. It may hold no batch at all. */
  void read(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Reading> done);

  /**
   * The same through the leader, for a consumer that stays at a node with no replica. It gives
   * {@code NO_LEADER} for any offset that the leader's store does not hold.
   */
  default void readAtLeader(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Reading> done) {
    done.accept(new Reading(Status.NO_LEADER, List.of(), -1, -1));
  }

  /**
   * As {@link #read}, for a {@code read_committed} consumer: only batches below the last stable
   * offset, with the aborted transactions among them.
   */
  default void readCommitted(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Reading> done) {
    read(partition, offset, maxBytes, memory, done);
  }

  /**
   * {@link #read} or {@link #readCommitted} for a consumer. One that is far behind may get no
   * records for a while, if the node has nothing to spare.
   */
  default void fetch(
      PartitionId partition,
      long offset,
      int maxBytes,
      boolean committed,
      ReadMemory memory,
      Consumer<Reading> done) {
    if (committed) {
      readCommitted(partition, offset, maxBytes, memory, done);
    } else {
      read(partition, offset, maxBytes, memory, done);
    }
  }

  /** As {@link #readCommitted}, in the place of {@link #readAtLeader}. */
  default void readCommittedAtLeader(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Reading> done) {
    readAtLeader(partition, offset, maxBytes, memory, done);
  }

  /**
   * Gives the first batch that ends after an offset and has a record at or after a timestamp, or
   * {@code OK} with no batch if there is none. {@code Long.MAX_VALUE} asks for the batch with the
   * partition's highest timestamp. Any other status means "try again".
   */
  void readByTime(
      PartitionId partition,
      long offset,
      long timestamp,
      ReadMemory memory,
      Consumer<Reading> done);

  Watch watch(PartitionId partition, Watcher watcher);

  /** Reports how many client connections would suffer if this node went away for good. */
  void setDependentClients(int connections);

  /** Reports how full the Kafka port is, so that a full one is given no more leaders. */
  default void setConnectionsPercent(int percent) {}

  /** Reports how long writes wait, for operators and for a move's limit on waits. */
  default void noteWriteDelays(WriteDelays delays) {}

  /** Whether writes wait inside this node for its own credit, so that more would only join them. */
  default boolean isOutOfCredit() {
    return false;
  }

  /** Reports whether this node turns clients away because it cannot confirm its users and ACLs. */
  void setLeaseLapsed(boolean lapsed);
}
