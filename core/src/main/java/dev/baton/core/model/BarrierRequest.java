package dev.baton.core.model;

import dev.baton.core.proto.Commit;
import dev.baton.core.proto.ConsumerStart;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Request.Barrier;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The requests that travel as a {@link Barrier}. A release that does not know one takes it for a
 * plain {@link Confirm}, so none needs a feature level. Only this file knows their fields.
 */
public sealed interface BarrierRequest {
  /** Confirms the leader through a quorum, then gives the index and the partition's bounds. */
  record Confirm() implements BarrierRequest {
    public static final Confirm PLAIN = new Confirm();
  }

  /** A {@link Confirm} that also gives where this leader epoch ends. */
  record FindEpochEnd(int epoch) implements BarrierRequest {}

  /** A {@link Confirm} by a member that serves consumers, and so should hear of each commit. */
  record RenewReadLease(int node) implements BarrierRequest {}

  /** A {@link Confirm} that tells, or asks, how a consumer has started. */
  record TrackConsumerStart(ConsumerStart step) implements BarrierRequest {}

  /** A {@link Confirm} of the catalog that also gives how far each member is. */
  record DescribeQuorum() implements BarrierRequest {}

  /** A {@link Confirm}, or NOT_YET if a Trim to here would end a compaction whose turn it is. */
  record AwaitTrimTurn(long beforeOffset) implements BarrierRequest {}

  /** A {@link Confirm} of a fronted partition that first checks all that Kafka's log has now. */
  record CompareWithKafka() implements BarrierRequest {}

  /**
   * Reads Kafka's log of a fronted partition that has been cut to its very end. It is refused if
   * that has a record which Baton lacks.
   */
  record ReadKafkaToEnd() implements BarrierRequest {}

  /** Sets room aside for an offset that will be committed. A refusal is that of a plain commit. */
  record PromiseCommit(Commit pending) implements BarrierRequest {}

  /**
   * Waits until {@code min.insync.replicas} members have all that has committed.
   *
   * @param offset of the batch whose copies count, or negative if that is unknown
   */
  record ConfirmCopies(long offset) implements BarrierRequest {}

  /** A batch without sequence numbers has crossed its connection's close, and will come again. */
  record ExpectRetry(int writer, int checksum) implements BarrierRequest {}

  /** Only the node that it names answers, whether or not that leads the partition. */
  sealed interface ToNode extends BarrierRequest {
    int node();
  }

  /**
   * Waits until the node has had answers for all of the partition's batches without sequence
   * numbers that have reached it.
   *
   * @param writer a hash of the client id of the producer whose batch waits
   * @param epoch the leader epoch that brought that batch to its node. The answer also waits for
   *     the batches that the port holds under earlier epochs, or without one, under any
   * @param request the batch's correlation id, if its library has one counter for all connections.
   *     Between two such batches, the ids decide in place of the epochs
   * @param knownForLong the producer has known its new leader for so long that nothing is in
   *     transit
   * @param turnedAtMs when that epoch began, by the asking node's wall clock. It orders the waits
   *     of different partitions. An earlier release gives none
   */
  record AwaitEarlierWrites(
      int node,
      int writer,
      OptionalInt epoch,
      OptionalInt request,
      boolean knownForLong,
      OptionalLong turnedAtMs)
      implements ToNode {
    /** Waits for all that the port holds of this writer. */
    public AwaitEarlierWrites(int node, int writer) {
      this(node, writer, OptionalInt.empty(), OptionalInt.empty(), false, OptionalLong.empty());
    }
  }

  /**
   * Waits for the batches without sequence numbers that the node has taken as the leader of any
   * partition in which the caller, which is leaving, is a member.
   */
  record AwaitLastWrites(int node) implements ToNode {}

  /**
   * The answer is always NOT_FOUND.
   *
   * @param consumer an address, user and client id
   * @param willRejoin one of that name is about to be made to rejoin, so their fetches pause
   */
  record NoticeOfRejoin(int node, String consumer, boolean willRejoin) implements ToNode {}

  /** Null, at no cost, for a request that is no barrier. */
  static @Nullable BarrierRequest of(Request request) {
    if (!request.hasBarrier()) {
      return null;
    }
    Barrier wire = request.getBarrier();
    if (wire.hasBehindWritesAt()) {
      return toNode(wire.getBehindWritesAt(), wire);
    } else if (wire.hasPendingCommit()) {
      return new PromiseCommit(wire.getPendingCommit());
    } else if (wire.hasCrossedBatch()) {
      return new ExpectRetry(wire.getWriter(), wire.getCrossedBatch());
    } else if (wire.getConfirmsCopies()) {
      return new ConfirmCopies(wire.hasCopiesOfOffset() ? wire.getCopiesOfOffset() : -1);
    } else if (wire.hasEndOfEpoch()) {
      return new FindEpochEnd(wire.getEndOfEpoch());
    } else if (wire.getReadReplica() != 0) {
      return new RenewReadLease(wire.getReadReplica());
    } else if (wire.hasConsumerStart()) {
      return new TrackConsumerStart(wire.getConsumerStart());
    } else if (wire.getWithQuorum()) {
      return new DescribeQuorum();
    } else if (wire.getBeforeTrimTo() > 0) {
      return new AwaitTrimTurn(wire.getBeforeTrimTo());
    } else if (wire.getComparesWithKafka()) {
      return new CompareWithKafka();
    } else if (wire.getReadsKafkaToEnd()) {
      return new ReadKafkaToEnd();
    }
    return Confirm.PLAIN;
  }

  private static ToNode toNode(int node, Barrier wire) {
    if (wire.getBeforeLeaving()) {
      return new AwaitLastWrites(node);
    } else if (wire.hasConsumer()) {
      return new NoticeOfRejoin(node, wire.getConsumer(), wire.getWillRejoin());
    }
    return new AwaitEarlierWrites(
        node,
        wire.getWriter(),
        wire.hasWriterEpoch() ? OptionalInt.of(wire.getWriterEpoch()) : OptionalInt.empty(),
        wire.hasWriterRequest() ? OptionalInt.of(wire.getWriterRequest()) : OptionalInt.empty(),
        wire.getKnownForLong(),
        wire.hasWriterTurnedAtMs()
            ? OptionalLong.of(wire.getWriterTurnedAtMs())
            : OptionalLong.empty());
  }

  default Request toRequest() {
    Barrier.Builder wire = Barrier.newBuilder();
    switch (this) {
      case Confirm _ -> {}
      case FindEpochEnd it -> wire.setEndOfEpoch(it.epoch());
      case RenewReadLease it -> wire.setReadReplica(it.node());
      case TrackConsumerStart it -> wire.setConsumerStart(it.step());
      case DescribeQuorum _ -> wire.setWithQuorum(true);
      case AwaitTrimTurn it -> wire.setBeforeTrimTo(it.beforeOffset());
      case CompareWithKafka _ -> wire.setComparesWithKafka(true);
      case ReadKafkaToEnd _ -> wire.setReadsKafkaToEnd(true);
      case PromiseCommit it -> wire.setPendingCommit(it.pending());
      case ConfirmCopies it -> wire.setConfirmsCopies(true).setCopiesOfOffset(it.offset());
      case ExpectRetry it -> wire.setWriter(it.writer()).setCrossedBatch(it.checksum());
      case AwaitLastWrites it -> wire.setBehindWritesAt(it.node()).setBeforeLeaving(true);
      case NoticeOfRejoin it ->
          wire.setBehindWritesAt(it.node())
              .setConsumer(it.consumer())
              .setWillRejoin(it.willRejoin());
      case AwaitEarlierWrites it -> {
        wire.setBehindWritesAt(it.node()).setWriter(it.writer()).setKnownForLong(it.knownForLong());
        it.epoch().ifPresent(wire::setWriterEpoch);
        it.request().ifPresent(wire::setWriterRequest);
        it.turnedAtMs().ifPresent(wire::setWriterTurnedAtMs);
      }
    }
    return Request.newBuilder().setBarrier(wire).build();
  }
}
