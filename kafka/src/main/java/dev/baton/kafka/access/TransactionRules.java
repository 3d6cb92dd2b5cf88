package dev.baton.kafka.access;

import static dev.baton.core.proto.Acl.Operation.DESCRIBE;
import static dev.baton.core.proto.Acl.Operation.READ;
import static dev.baton.core.proto.Acl.Operation.WRITE;
import static dev.baton.core.proto.Acl.Resource.TOPIC;
import static dev.baton.core.proto.Acl.Resource.TRANSACTIONAL_ID;

import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/**
 * The rules for transactions, which need a right on their id besides those on topics and groups.
 */
final class TransactionRules {
  private TransactionRules() {}

  static Errors onWrite(Authorization auth, String transactionalId) {
    return auth.check(WRITE, TRANSACTIONAL_ID, transactionalId);
  }

  /** As in Kafka, one refused topic keeps all others out too. */
  static void addPartitions(Authorization auth, AddPartitionsToTxnRequestData request) {
    if (!auth.require(onWrite(auth, request.v3AndBelowTransactionalId()))
        || request.v3AndBelowTopics().stream()
            .allMatch(topic -> auth.topic(WRITE, topic.name()) == Errors.NONE)) {
      return;
    }
    var response = new AddPartitionsToTxnResponseData();
    for (var topic : request.v3AndBelowTopics()) {
      Errors verdict = auth.topic(WRITE, topic.name());
      short code = (verdict == Errors.NONE ? Errors.OPERATION_NOT_ATTEMPTED : verdict).code();
      var refusal = new AddPartitionsToTxnTopicResult().setName(topic.name());
      for (int index : topic.partitions()) {
        refusal
            .resultsByPartition()
            .add(
                new AddPartitionsToTxnPartitionResult()
                    .setPartitionIndex(index)
                    .setPartitionErrorCode(code));
      }
      response.resultsByTopicV3AndBelow().add(refusal);
    }
    auth.answer(response);
  }

  static void addOffsets(Authorization auth, AddOffsetsToTxnRequestData request) {
    if (auth.require(onWrite(auth, request.transactionalId()))) {
      auth.require(auth.group(READ, request.groupId()));
    }
  }

  static void commitOffsets(Authorization auth, TxnOffsetCommitRequestData request) {
    if (!auth.require(onWrite(auth, request.transactionalId()))
        || !auth.require(auth.group(READ, request.groupId()))) {
      return;
    }
    int refused =
        auth.strip(
            request.topics(),
            topic -> auth.topic(READ, topic.name()),
            TxnOffsetCommitResponseData.class,
            (response, topic, code) -> {
              var refusal = new TxnOffsetCommitResponseTopic().setName(topic.name());
              for (var asked : topic.partitions()) {
                var partition = new TxnOffsetCommitResponsePartition().setErrorCode(code);
                refusal.partitions().add(partition.setPartitionIndex(asked.partitionIndex()));
              }
              response.topics().add(refusal);
            });
    // Even an empty commit would create the group.
    if (refused > 0 && refused == request.topics().size()) {
      auth.answer(new TxnOffsetCommitResponseData());
    }
  }

  static void end(Authorization auth, EndTxnRequestData request) {
    auth.require(onWrite(auth, request.transactionalId()));
  }

  static void describe(Authorization auth, DescribeTransactionsRequestData request) {
    auth.strip(
        request.transactionalIds(),
        id -> auth.check(DESCRIBE, TRANSACTIONAL_ID, id),
        DescribeTransactionsResponseData.class,
        (response, id, code) ->
            response
                .transactionStates()
                .add(new TransactionState().setTransactionalId(id).setErrorCode(code)));
    auth.amend(
        DescribeTransactionsResponseData.class,
        response -> {
          for (TransactionState each : response.transactionStates()) {
            each.topics().removeIf(topic -> !auth.may(DESCRIBE, TOPIC, topic.topic()));
          }
        });
  }

  static void list(Authorization auth) {
    auth.amend(
        ListTransactionsResponseData.class,
        response ->
            response
                .transactionStates()
                .removeIf(it -> !auth.may(DESCRIBE, TRANSACTIONAL_ID, it.transactionalId())));
  }
}
