package dev.baton.groups.request;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Transaction;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.TransactionAnswer;
import dev.baton.groups.proto.TransactionCall;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/** A node's own calls to a transaction's coordinator. They wait behind no client's requests. */
public final class TransactionCalls {
  /**
   * The coordinator's answer.
   *
   * @param error a fact, unless it is {@code COORDINATOR_NOT_AVAILABLE}
   * @param serial of the transaction, after an enrolment with no error
   * @param abortedSerial of the latest one before it that was aborted in its epoch, or else zero
   * @param offsetsAnnounced how many AddOffsetsToTxn the transaction has had, or zero if unknown
   */
  public record Answer(Errors error, long serial, long abortedSerial, int offsetsAnnounced) {
    public Answer(Errors error, long serial) {
      this(error, serial, 0, 0);
    }

    public Reply toReply() {
      var wire =
          TransactionAnswer.newBuilder()
              .setErrorCode(error.code())
              .setSerial(serial)
              .setAbortedSerial(abortedSerial)
              .setOffsetsAnnounced(offsetsAnnounced);
      return Reply.newBuilder().setGroup(wire.build().toByteString()).build();
    }

    private static Answer of(Reply reply) {
      try {
        var wire = TransactionAnswer.parseFrom(reply.getGroup());
        return new Answer(
            Errors.forCode((short) wire.getErrorCode()),
            wire.getSerial(),
            wire.getAbortedSerial(),
            wire.getOffsetsAnnounced());
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException("A transaction coordinator's answer is unreadable", e);
      }
    }
  }

  /** In UTF-8. Each batch's entry carries its transactional id, and partitions keep it. */
  public static final int MAX_ID_BYTES = 1_024;

  /** A handoff may take this long. */
  private static final long REPEAT_FOR_MS = 3_000;

  private static final long REPEAT_PAUSE_MS = 10;

  private TransactionCalls() {}

  /** The name of a transaction as far as its client knows it: without a serial. */
  public static Transaction name(String transactionalId, long producerId, int epoch) {
    return Transaction.newBuilder()
        .setId(transactionalId)
        .setProducerId(producerId)
        .setProducerEpoch(epoch)
        .build();
  }

  /** See {@code TransactionCall.Enrol}. */
  public static void enrol(
      Broker broker,
      Transaction transaction,
      List<PartitionId> partitions,
      boolean opens,
      Consumer<Answer> done) {
    var enrol = TransactionCall.Enrol.newBuilder().setTransaction(transaction).setOpens(opens);
    partitions.forEach(partition -> enrol.addPartitions(partition.packed()));
    send(broker, transaction, TransactionCall.newBuilder().setEnrol(enrol), done);
  }

  /**
   * Does what AddPartitionsToTxn would, for a partition that has replaced one of the open
   * transaction's. Clients know partitions by name, so they do not add it again.
   */
  public static void enrolRecreated(
      Broker broker, Transaction transaction, PartitionId partition, Consumer<Errors> done) {
    var enrol =
        TransactionCall.Enrol.newBuilder()
            .setTransaction(transaction)
            .addPartitions(partition.packed())
            .setRecreated(true);
    Consumer<Answer> begin =
        answer -> {
          if (answer.error() != Errors.NONE) {
            done.accept(answer.error());
            return;
          }
          Transaction open = transaction.toBuilder().setSerial(answer.serial()).build();
          broker.call(
              partition,
              Requests.begin(open, answer.abortedSerial()),
              it -> done.accept(Replies.isOk(it) ? Errors.NONE : Errors.COORDINATOR_NOT_AVAILABLE));
        };
    send(broker, transaction, TransactionCall.newBuilder().setEnrol(enrol), begin);
  }

  public static void abort(Broker broker, Transaction transaction, Consumer<Answer> done) {
    send(broker, transaction, TransactionCall.newBuilder().setAbort(transaction), done);
  }

  public static Request request(TransactionCall.Builder call) {
    var wire = GroupCall.newBuilder().setFormat(ClientCall.FORMAT).setTransaction(call);
    return Request.newBuilder().setGroup(wire.build().toByteString()).build();
  }

  private static void send(
      Broker broker, Transaction transaction, TransactionCall.Builder call, Consumer<Answer> done) {
    long untilMs = broker.scheduler().nowMs() + REPEAT_FOR_MS;
    attempt(broker, PartitionId.shardOf(transaction.getId()), request(call), untilMs, done);
  }

  private static void attempt(
      Broker broker, PartitionId shard, Request request, long untilMs, Consumer<Answer> done) {
    broker.call(
        shard,
        request,
        reply -> {
          if (Replies.isOk(reply)) {
            done.accept(Answer.of(reply));
          } else if (broker.scheduler().nowMs() < untilMs) {
            broker
                .scheduler()
                .after(REPEAT_PAUSE_MS, () -> attempt(broker, shard, request, untilMs, done));
          } else {
            done.accept(new Answer(Errors.COORDINATOR_NOT_AVAILABLE, 0));
          }
        });
  }
}
