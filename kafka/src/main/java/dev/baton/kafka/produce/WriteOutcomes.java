package dev.baton.kafka.produce;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.shedding.ForcedRefresh;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.shedding.Redirects.Redirect;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.RefusedBatches;
import org.apache.kafka.common.protocol.Errors;

/**
 * Turns the outcome of a batch into what its producer is told, and what its connection remembers.
 */
record WriteOutcomes(Mirror mirror, Redirects redirects, ForcedRefresh refresh) {
  /** Returns whether the batch is stored at an offset that its producer is told. */
  boolean settle(Exchange exchange, PartitionWrite write, PartitionId partition, Reply reply) {
    noteIfBarred(exchange, write, partition, reply);
    RefusedBatches refused = exchange.client().refusedBatches();
    if (Replies.isOk(reply)) {
      refused.onStored(partition, write.records());
      boolean hasOffset = reply.getOffset() >= 0 && ScheduleSplitter.mayStayWhole(write.records());
      write.baseOffset = hasOffset ? reply.getOffset() : noOffset(exchange, write.records());
      write.logStartOffset = reply.getStartOffset();
      return hasOffset;
    } else if (reply.getStatus() == Status.SEQUENCE_TAKEN) {
      refused.onStored(partition, write.records());
      write.baseOffset = noOffset(exchange, write.records());
      write.fail(errorOf(reply.getStatus()), reply.getReason());
    } else if (reply.getStatus() == Status.OUT_OF_SEQUENCE
        && gaps(exchange).failsTransaction(write.records())) {
      // At Kafka's code for this, librdkafka queues the batch again, or ends its producer.
      write.fail(Errors.UNKNOWN_PRODUCER_ID, reply.getReason());
    } else if (reply.getTooLarge()) {
      if (!gaps(exchange).leavesGaps(write.records())) {
        refused.onRefused(partition, write.records());
      }
      write.fail(Errors.MESSAGE_TOO_LARGE, reply.getReason());
    } else {
      refused.onRefused(partition, write.records());
      if (reply.getStatus() == Status.SEQUENCE_GAP) {
        refresh.sawGap(exchange.client(), partition);
      }
      Errors error = errorFor(exchange, write.records(), reply);
      write.fail(error, reply.getReason().isEmpty() ? null : reply.getReason());
      Redirect redirect = redirects.of(exchange.client(), mirror.route(partition));
      if (error == Errors.NOT_LEADER_OR_FOLLOWER && redirect != null) {
        hint(exchange, write, partition, redirect);
      } else if (error == Errors.NOT_LEADER_OR_FOLLOWER) {
        write.redirect = redirects.forRetry(exchange.client(), mirror.route(partition), reply);
      } else if (error == Errors.UNKNOWN_PRODUCER_ID) {
        // Java takes -1 to mean "try again", and would never start a new epoch.
        write.logStartOffset = 0;
      }
    }
    return false;
  }

  private Errors errorFor(Exchange exchange, Records batch, Reply reply) {
    if (reply.getStatus() == Status.STALE_PRODUCER_EPOCH
        && gaps(exchange).renumbersInFlight(batch)) {
      // Only this copy is stale: its producer has the batch under new numbers, and must send it.
      return Errors.NOT_LEADER_OR_FOLLOWER;
    }
    return errorOf(reply.getStatus());
  }

  static void noteIfBarred(
      Exchange exchange, PartitionWrite write, PartitionId partition, Reply reply) {
    if (reply.getRefusedAtIndex() > 0) {
      RefusedBatches refused = exchange.client().refusedBatches();
      refused.onBarred(partition, write.records(), reply.getRefusedAtIndex());
    }
  }

  /**
   * Most libraries add each record's place in its batch to the base offset, even to -1, and would
   * report other records' offsets. They get a base that keeps every sum negative.
   */
  private static long noOffset(Exchange exchange, Records batch) {
    return exchange.client().profile().has(Trait.KEEPS_NO_OFFSET) ? -1 : -batch.getCount();
  }

  void hint(Exchange exchange, PartitionWrite write, PartitionId partition, Redirect redirect) {
    redirects.sent(exchange.client(), mirror.route(partition), redirect);
    write.redirect = redirects.forProducer(partition, exchange.client(), redirect);
  }

  private SequenceGaps gaps(Exchange exchange) {
    return new SequenceGaps(mirror, redirects, exchange);
  }

  /** Only facts get a code that makes a client give up, or change its epoch. */
  private static Errors errorOf(Status status) {
    return switch (status) {
      case OUT_OF_SEQUENCE -> Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
      case STALE_PRODUCER_EPOCH -> Errors.INVALID_PRODUCER_EPOCH;
      case PRODUCER_FORGOTTEN -> Errors.UNKNOWN_PRODUCER_ID;
      case MAY_BE_STORED -> Errors.UNKNOWN_SERVER_ERROR;
      case SEQUENCE_TAKEN -> Errors.DUPLICATE_SEQUENCE_NUMBER;
      case REFUSED -> Errors.INVALID_RECORD;
      case OUTCOME_UNKNOWN -> Errors.REQUEST_TIMED_OUT;
      case TOO_FEW_COPIES -> Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND;
      case DISK_FULL -> Errors.KAFKA_STORAGE_ERROR;
      case OVERLOADED, AWAITS_MARKER -> Errors.NOT_ENOUGH_REPLICAS;
      case NOT_IN_TRANSACTION -> Errors.INVALID_TXN_STATE;
      default -> Errors.NOT_LEADER_OR_FOLLOWER;
    };
  }
}
