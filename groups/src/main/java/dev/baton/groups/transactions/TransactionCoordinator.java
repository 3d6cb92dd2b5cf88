package dev.baton.groups.transactions;

import dev.baton.core.api.GroupShard;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.groups.proto.TransactionCall;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.shard.ShardLog;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;

/** One term's coordinator of the transactional ids whose names belong to its shard. */
public final class TransactionCoordinator {
  private final Transactions transactions;
  private final ProducerRequests producers;
  private final NodeRequests nodes;
  private final TransactionAdmin admin;

  public TransactionCoordinator(
      GroupShard shard, ShardLog log, ServedClock clock, RequestOrder order) {
    transactions = new Transactions(shard, log, clock);
    producers = new ProducerRequests(shard.broker(), log, transactions, order);
    nodes = new NodeRequests(shard, log, transactions);
    admin = new TransactionAdmin(shard.broker(), log, transactions);
  }

  /** Call it before any request. */
  public void start() {
    transactions.start();
  }

  public void handle(PendingRequest pending) {
    switch (pending.call().request()) {
      case EndTxnRequestData end -> producers.end(pending, end);
      case AddPartitionsToTxnRequestData add -> producers.addPartitions(pending, add);
      case AddOffsetsToTxnRequestData add -> producers.addOffsets(pending, add);
      case InitProducerIdRequestData init -> producers.init(pending, init);
      case DescribeTransactionsRequestData describe -> admin.describe(pending, describe);
      case ListTransactionsRequestData list -> admin.list(pending, list);
      default ->
          throw new InvalidRequestException("Not for a coordinator: " + pending.call().key());
    }
  }

  public void handle(TransactionCall call, Consumer<Reply> done) {
    switch (call.getKindCase()) {
      case ENROL -> nodes.enrol(call.getEnrol(), done);
      case ABORT -> nodes.abort(call.getAbort(), done);
      default -> done.accept(Replies.refused("The call comes from a newer version of Baton."));
    }
  }

  /** See {@link GroupShard.Coordinator#resolve}. */
  public void resolve(Request.Resolve question, Consumer<Reply> done) {
    nodes.resolve(question, done);
  }

  /** See {@link GroupShard.Coordinator#abortUndecided}. */
  public void abortUndecided(Request.Loss loss, Consumer<Reply> done) {
    nodes.abortUndecided(loss, done);
  }
}
