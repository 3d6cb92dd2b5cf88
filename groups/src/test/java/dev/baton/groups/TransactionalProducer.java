package dev.baton.groups;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Transaction;
import dev.baton.groups.request.TransactionCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;

/** The requests of a transactional producer, on whichever connection a test gives it. */
final class TransactionalProducer {
  /** Its shard is not that of {@link Connection#GROUP}. */
  static final String ID = "transfers";

  static final int TIMEOUT_MS = 60_000;

  final boolean isKip890;
  Connection connection;
  int offsetsVersion;
  String id = ID;
  int timeoutMs = TIMEOUT_MS;
  long producerId = -1;
  short epoch = -1;

  /** That of its offsets. */
  int leaderEpoch = -1;

  TransactionalProducer(Connection connection, boolean isKip890) {
    this.connection = connection;
    this.isKip890 = isKip890;
    offsetsVersion = isKip890 ? 5 : 3;
  }

  /** The producer as it is now, on another connection. */
  TransactionalProducer on(Connection other) {
    return on(other, isKip890);
  }

  TransactionalProducer on(Connection other, boolean asKip890) {
    var copy = new TransactionalProducer(other, asKip890);
    copy.id = id;
    copy.producerId = producerId;
    copy.epoch = epoch;
    return copy;
  }

  CompletableFuture<Errors> sendInit() {
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(id)
            .setTransactionTimeoutMs(timeoutMs)
            .setProducerId(producerId)
            .setProducerEpoch(epoch);
    return connection
        .send(request, 5, InitProducerIdResponseData.class)
        .thenApply(it -> become(it.errorCode(), it.producerId(), it.producerEpoch()));
  }

  Errors init() {
    return connection.await(sendInit());
  }

  /** As its node does for a batch, if the producer leaves that to it. */
  CompletableFuture<Errors> sendAdd(Topic topic, Integer... indexes) {
    if (isKip890) {
      var done = new CompletableFuture<Errors>();
      var partitions =
          Stream.of(indexes).map(it -> new PartitionId(topic.getNumber(), it)).toList();
      connection.node.api.enrol(id, producerId, epoch, partitions, done::complete);
      return done;
    }
    var request =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId(id)
            .setV3AndBelowProducerId(producerId)
            .setV3AndBelowProducerEpoch(epoch);
    request
        .v3AndBelowTopics()
        .add(
            new AddPartitionsToTxnTopic().setName(topic.getName()).setPartitions(List.of(indexes)));
    return connection
        .send(request, 3, AddPartitionsToTxnResponseData.class)
        .thenApply(it -> it.resultsByTopicV3AndBelow().find(topic.getName()).resultsByPartition())
        .thenApply(results -> Errors.forCode(results.find(indexes[0]).partitionErrorCode()));
  }

  Errors add(Topic topic, Integer... indexes) {
    return connection.await(sendAdd(topic, indexes));
  }

  Errors addOffsets() {
    var request =
        new AddOffsetsToTxnRequestData()
            .setTransactionalId(id)
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setGroupId(Connection.GROUP);
    return isKip890
        ? Errors.NONE
        : Errors.forCode(connection.ask(request, AddOffsetsToTxnResponseData.class).errorCode());
  }

  /** Only the TxnOffsetCommit. */
  CompletableFuture<Errors> sendOffset(Connection.Member member, long offset) {
    return sendOffsets(member, offset, 1);
  }

  CompletableFuture<Errors> sendOffsets(Connection.Member member, long offset, int partitions) {
    var offsets =
        IntStream.range(0, partitions)
            .mapToObj(
                it ->
                    new TxnOffsetCommitRequestPartition()
                        .setPartitionIndex(it)
                        .setCommittedOffset(offset)
                        .setCommittedLeaderEpoch(leaderEpoch))
            .toList();
    var request =
        new TxnOffsetCommitRequestData()
            .setTransactionalId(id)
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setGroupId(Connection.GROUP)
            .setMemberId(member.id())
            .setGenerationIdOrMemberEpoch(member.generation())
            .setTopics(
                List.of(
                    new TxnOffsetCommitRequestTopic()
                        .setName(Connection.TOPIC)
                        .setPartitions(offsets)));
    return connection
        .send(request, offsetsVersion, TxnOffsetCommitResponseData.class)
        .thenApply(it -> Errors.forCode(it.topics().get(0).partitions().get(0).errorCode()));
  }

  Errors offset(Connection.Member member, long offset) {
    Errors error = addOffsets();
    return error == Errors.NONE ? connection.await(sendOffset(member, offset)) : error;
  }

  CompletableFuture<Errors> sendEnd(boolean commit) {
    var request =
        new EndTxnRequestData()
            .setTransactionalId(id)
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setCommitted(commit);
    return connection
        .send(request, isKip890 ? 5 : 3, EndTxnResponseData.class)
        .thenApply(it -> become(it.errorCode(), it.producerId(), it.producerEpoch()));
  }

  Errors commit() {
    return connection.await(sendEnd(true));
  }

  Errors abort() {
    return connection.await(sendEnd(false));
  }

  /** Of its present transaction, if that has no serial. */
  Transaction name() {
    return TransactionCalls.name(id, producerId, epoch);
  }

  private Errors become(short error, long nextId, short nextEpoch) {
    if (error == 0 && nextId >= 0) {
      producerId = nextId;
      epoch = nextEpoch;
    }
    return Errors.forCode(error);
  }
}
