package dev.baton.groups.transactions;

import dev.baton.core.api.GroupShard;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Marker;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Transaction;
import dev.baton.groups.proto.TransactionCall;
import dev.baton.groups.proto.TransactionRow;
import dev.baton.groups.proto.TransactionRow.Owed;
import dev.baton.groups.proto.TransactionRow.Producer;
import dev.baton.groups.request.TransactionCalls.Answer;
import dev.baton.groups.shard.ShardLog;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * What nodes ask a transaction's coordinator: ports and groups' shards enrol participants, and
 * participants ask about transactions that stay open.
 */
final class NodeRequests {
  private static final Reply BUSY = Replies.of(Status.OVERLOADED);

  private final GroupShard shard;
  private final ShardLog log;
  private final Transactions transactions;
  private final RowTable<TransactionRow> rows;

  NodeRequests(GroupShard shard, ShardLog log, Transactions transactions) {
    this.shard = shard;
    this.log = log;
    this.transactions = transactions;
    this.rows = transactions.rows();
  }

  void enrol(TransactionCall.Enrol request, Consumer<Reply> done) {
    Transaction name = request.getTransaction();
    TransactionRow row = rows.get(name.getId());
    Errors error = Transactions.check(row, Transactions.producerOf(name));
    if (row == null || error != Errors.NONE) {
      answerProven(new Answer(error, 0).toReply(), done);
      return;
    }
    Set<Long> missing = Transactions.missing(row, request.getPartitionsList());
    if (request.getRecreated()) {
      enrolRecreated(
          name.getId(), row, PartitionId.unpack(request.getPartitions(0)), missing, done);
    } else if (missing.isEmpty()) {
      answerProven(enrolledIn(row), done);
    } else if (!request.getOpens() || serialOf(row) != 0) {
      answerProven(new Answer(Errors.INVALID_TXN_STATE, 0).toReply(), done);
    } else if (Transactions.areTooMany(row, missing)) {
      answerProven(new Answer(Errors.TRANSACTION_ABORTABLE, 0).toReply(), done);
    } else {
      enrolMissing(name.getId(), row, missing, new Answer(Errors.NONE, 0).toReply(), done);
    }
  }

  /** The deleted partition stays a participant, so that the call can be repeated. */
  private void enrolRecreated(
      String id,
      TransactionRow row,
      PartitionId partition,
      Set<Long> missing,
      Consumer<Reply> done) {
    if (isAbsent(partition)) {
      // A catalog that has the new topic has the deletion too.
      done.accept(BUSY);
    } else if (serialOf(row) == 0
        || Transactions.areTooMany(row, missing)
        || row.getPartitionsList().stream()
            .noneMatch(it -> mayReplace(partition, PartitionId.unpack(it)))) {
      answerProven(new Answer(Errors.INVALID_TXN_STATE, 0).toReply(), done);
    } else if (missing.isEmpty()) {
      answerProven(enrolledIn(row), done);
    } else {
      enrolMissing(id, row, missing, enrolledIn(row), done);
    }
  }

  /**
   * The catalog does not keep which name a deleted number had. A false match only enrols a
   * partition that the transaction's own producer writes to, and may write to.
   */
  private boolean mayReplace(PartitionId partition, PartitionId participant) {
    return participant.isData()
        && participant.index() == partition.index()
        && participant.topic() < partition.topic()
        && isAbsent(participant);
  }

  private boolean isAbsent(PartitionId partition) {
    return shard.broker().catalog().topic(partition.topic()) == null;
  }

  private static Reply enrolledIn(TransactionRow row) {
    int announced = Transactions.isCounted(row) ? row.getOffsetsAnnounced() : 0;
    return new Answer(Errors.NONE, row.getSerial(), row.getAbortedSerial(), announced).toReply();
  }

  /**
   * A port of level 9 can die between storing a batch and enrolling its partition, and a deposed
   * coordinator can open a transaction that it fails to log. No marker would ever end those.
   */
  void resolve(Request.Resolve question, Consumer<Reply> done) {
    Transaction name = question.getTransaction();
    TransactionRow row = rows.get(name.getId());
    if (row != null && isCurrent(row, name) && question.getAbort() && Transactions.isOpen(row)) {
      if (!transactions.abort(name.getId(), row)) {
        done.accept(BUSY);
        return;
      }
      row = rows.get(name.getId());
    } else if (row != null && isCurrent(row, name)) {
      Set<Long> missing = Transactions.missing(row, List.of(question.getPartition()));
      if (missing.isEmpty()) {
        if (Transactions.isUnknownToProducer(row) && !question.getEmpty()) {
          // It has written in spite of the error, and holds up consumers.
          rows.put(name.getId(), row.toBuilder().clearFailedOpening().build());
        }
        answerProven(Replies.OK, done);
        return;
      } else if (!Transactions.areTooMany(row, missing)) {
        enrolMissing(name.getId(), row, missing, Replies.OK, done);
        return;
      }
    }
    answerProven(Reply.newBuilder().setMarker(markerOf(row, question)).build(), done);
  }

  /**
   * Whatever is owed no marker has had it, or holds only writes that were never acknowledged. So it
   * is aborted, even if the transaction has committed elsewhere. Only a recovered partition can
   * have lost a marker, and gets it again if the row still knows it.
   */
  private Marker markerOf(@Nullable TransactionRow row, Request.Resolve question) {
    for (Owed owed : row == null ? List.<Owed>of() : row.getOwedList()) {
      if (owed.getMarker().getTransaction().equals(question.getTransaction())
          && owed.getPartitionsList().contains(question.getPartition())) {
        return owed.getMarker();
      }
    }
    if (row != null
        && question.getBeforeLoss()
        && row.getLast().getTransaction().equals(question.getTransaction())) {
      return row.getLast();
    }
    return Marker.newBuilder()
        .setTransaction(question.getTransaction())
        .setCommit(
            row != null
                && question.getBeforeLoss()
                && CommitRuns.contain(row, question.getTransaction()))
        .setCoordinatorEpoch(shard.epoch())
        .build();
  }

  void abortUndecided(Request.Loss loss, Consumer<Reply> done) {
    Set<Long> lost = Set.copyOf(loss.getPartitionsList());
    for (var busy : rows.busyRows().entrySet()) {
      if (busy.getValue().getPartitionsList().stream().anyMatch(lost::contains)
          && !transactions.abort(busy.getKey(), busy.getValue())) {
        done.accept(BUSY);
        return;
      }
    }
    answerProven(Replies.OK, done);
  }

  /**
   * For an operator. The serial is that of the transaction which the port saw open, so a late call
   * spares the next. Earlier releases give none.
   */
  void abort(Transaction name, Consumer<Reply> done) {
    TransactionRow row = rows.get(name.getId());
    Producer producer = Transactions.producerOf(name);
    Errors error = Transactions.check(row, producer);
    if (row != null
        && name.getSerial() != 0
        && error == Errors.NONE
        && name.getSerial() != row.getSerial()) {
      error = Errors.INVALID_TXN_STATE;
    } else if (row != null && error == Errors.NONE && Transactions.isOpen(row)) {
      if (!transactions.abort(name.getId(), row)) {
        done.accept(BUSY);
        return;
      }
    } else if (row != null
        && row.hasLast()
        && producer.equals(Transactions.producerOf(row.getLast().getTransaction()))) {
      error = row.getLast().getCommit() ? Errors.INVALID_TXN_STATE : Errors.NONE;
    } else if (error == Errors.NONE) {
      error = Errors.INVALID_TXN_STATE;
    }
    answerProven(new Answer(error, 0).toReply(), done);
  }

  private static boolean isCurrent(TransactionRow row, Transaction name) {
    return row.getProducer().equals(Transactions.producerOf(name))
        && serialOf(row) == name.getSerial();
  }

  /** Of the open transaction, or else of the one that a batch would open. */
  private static long serialOf(TransactionRow row) {
    return Transactions.isOpen(row) ? row.getSerial() : 0;
  }

  /**
   * The answer waits for the commit, or the next coordinator would leave these without a marker.
   */
  private void enrolMissing(
      String id, TransactionRow row, Set<Long> missing, Reply answer, Consumer<Reply> done) {
    if (transactions.mustWait(row)) {
      done.accept(BUSY);
    } else {
      rows.put(id, transactions.enrol(row, 0, missing).build());
      log.replyAfterWrites(answer, done);
    }
  }

  /** A deposed coordinator has never heard of the transaction that its successor has committed. */
  private void answerProven(Reply answer, Consumer<Reply> done) {
    log.replyProven(answer, done);
  }
}
