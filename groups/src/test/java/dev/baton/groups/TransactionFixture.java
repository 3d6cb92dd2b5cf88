package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Transaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;

/** A realm that has transactions. Node 1 coordinates everything at first. */
abstract class TransactionFixture {
  final FakeRealm realm = new FakeRealm();
  final Topic orders = realm.topic(Connection.TOPIC, 2);
  final FakeShard shard = realm.shardOf(TransactionalProducer.ID);
  final Connection client = new Connection(realm.one);

  TransactionalProducer start(boolean isKip890) {
    return start(isKip890, TransactionalProducer.ID);
  }

  TransactionalProducer start(boolean isKip890, String id) {
    var producer = new TransactionalProducer(Connection.ofJava(realm.one), isKip890);
    producer.id = id;
    succeeds(producer.init());
    return producer;
  }

  static void succeeds(Errors error) {
    assertThat(error).isEqualTo(Errors.NONE);
  }

  FakeTransactions partition(int index) {
    return realm.partition(new PartitionId(orders.getNumber(), index)).transactions;
  }

  /** Whether each transaction that ended there committed, once markers have had time to arrive. */
  List<Boolean> outcomes(int index) {
    realm.clock.advance(500);
    return partition(index).outcomes();
  }

  /** Asks as a partition does in which the transaction stays open. */
  Reply resolve(FakeShard.Term term, Transaction transaction, int index) {
    return resolve(term, question(transaction, index));
  }

  Request.Resolve.Builder question(Transaction transaction, int index) {
    return Request.Resolve.newBuilder()
        .setTransaction(transaction)
        .setPartition(new PartitionId(orders.getNumber(), index).packed());
  }

  Reply resolve(FakeShard.Term term, Request.Resolve.Builder question) {
    var reply = new CompletableFuture<Reply>();
    term.coordinator.resolve(question.build(), reply::complete);
    return client.await(reply);
  }

  DescribeTransactionsResponseData.TransactionState describe(String id) {
    var request = new DescribeTransactionsRequestData().setTransactionalIds(List.of(id));
    return client.ask(request, DescribeTransactionsResponseData.class).transactionStates().get(0);
  }

  String state() {
    return describe(TransactionalProducer.ID).transactionState();
  }
}
