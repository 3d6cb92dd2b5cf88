package dev.baton.cli.comparison;

import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarkerTopic;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Transactions of old clients and of KIP-890's, with a zombie's requests among them. */
final class TransactionRequests {
  private static final short FIRST_NEW_VERSION = 5;
  private static final short FIRST_NEW_PRODUCE = 12;
  private static final byte READ_COMMITTED = IsolationLevel.READ_COMMITTED.id();

  private final Session session;
  private final Topics topics;
  private final long startMs;
  private final String id;
  private long producerId;
  private short epoch;
  private int oldTransactions;

  TransactionRequests(Session session, Topics topics, long startMs) {
    this.session = session;
    this.topics = topics;
    this.startMs = startMs;
    this.id = "billing of " + session.name("");
  }

  void awaitCoordinator() {
    var find =
        new FindCoordinatorRequestData()
            .setKeyType(CoordinatorType.TRANSACTION.id())
            .setCoordinatorKeys(List.of(id));
    do {
      session.ask(find, FindCoordinatorResponseData.class);
    } while (!takeNextEpoch());
  }

  /** One transaction, from its producer's start until a consumer has read it. */
  void whole() {
    awaitCoordinator();
    short endVersion = session.nextVersion(ApiKeys.END_TXN);
    boolean isOld = endVersion < FIRST_NEW_VERSION;
    int partition = session.below(2);
    if (isOld) {
      enrol(partition);
    }
    long firstOffset = write(partition, (short) (isOld ? 3 + session.below(9) : FIRST_NEW_PRODUCE));
    commitOffset(
        partition,
        firstOffset,
        (short) (isOld ? oldTransactions++ % FIRST_NEW_VERSION : FIRST_NEW_VERSION));
    look(partition, firstOffset);

    var end =
        new EndTxnRequestData()
            .setTransactionalId(id)
            .setProducerId(producerId)
            .setCommitted(session.oneIn(2));
    compareAfterZombie(end::setProducerEpoch, endVersion);
    awaitMarkers();
    session.mark("ended");
    session.compare(end.setCommitted(session.oneIn(2)), endVersion, EndTxnResponseData.class);
    look(partition, firstOffset);
    abortInMissingPartition();
  }

  private boolean takeNextEpoch() {
    var request =
        new InitProducerIdRequestData().setTransactionalId(id).setTransactionTimeoutMs(600_000);
    var answer = session.ask(request, InitProducerIdResponseData.class);
    producerId = answer.producerId();
    epoch = answer.producerEpoch();
    return answer.errorCode() == Errors.NONE.code();
  }

  private void compareAfterZombie(Function<Short, ApiMessage> inEpoch, short version) {
    if (session.oneIn(3)) {
      session.mark("zombie");
      session.compare(inEpoch.apply((short) (epoch - 1)), version, ApiMessage.class);
    }
    session.compare(inEpoch.apply(epoch), version, ApiMessage.class);
  }

  private void enrol(int partition) {
    var partitions =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId(id)
            .setV3AndBelowProducerId(producerId);
    partitions
        .v3AndBelowTopics()
        .add(
            new AddPartitionsToTxnTopic()
                .setName(topics.ledger())
                .setPartitions(List.of(partition)));
    compareAfterZombie(
        partitions::setV3AndBelowProducerEpoch, session.nextVersion(ApiKeys.ADD_PARTITIONS_TO_TXN));
    var offsets =
        new AddOffsetsToTxnRequestData()
            .setTransactionalId(id)
            .setProducerId(producerId)
            .setGroupId(id);
    compareAfterZombie(offsets::setProducerEpoch, session.nextVersion(ApiKeys.ADD_OFFSETS_TO_TXN));
  }

  private long write(int partition, short version) {
    var batch =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, producerId, epoch, 0, new SimpleRecord(startMs, new byte[1]));
    var data = new PartitionProduceData().setIndex(partition).setRecords(batch);
    var request =
        new ProduceRequestData().setTransactionalId(id).setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(new TopicProduceData().setName(topics.ledger()).setPartitionData(List.of(data)));
    var answer = session.compare(request, version, ProduceResponseData.class).orElseThrow();
    return answer.responses().iterator().next().partitionResponses().getFirst().baseOffset();
  }

  private void commitOffset(int partition, long offset, short version) {
    var position =
        new TxnOffsetCommitRequestPartition()
            .setPartitionIndex(partition)
            .setCommittedOffset(offset);
    var topic =
        new TxnOffsetCommitRequestTopic().setName(topics.ledger()).setPartitions(List.of(position));
    var request =
        new TxnOffsetCommitRequestData()
            .setTransactionalId(id)
            .setProducerId(producerId)
            .setGroupId(id)
            .setTopics(List.of(topic));
    compareAfterZombie(request::setProducerEpoch, version);
  }

  /** What admin clients and consumers are told. */
  private void look(int partition, long firstOffset) {
    session.compare(describe(), (short) 0, DescribeTransactionsResponseData.class);
    session.compare(
        new ListTransactionsRequestData().setProducerIdFilters(List.of(producerId)),
        session.nextVersion(ApiKeys.LIST_TRANSACTIONS),
        ListTransactionsResponseData.class);
    var latest =
        new ListOffsetsPartition()
            .setPartitionIndex(partition)
            .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
    var ends = new ListOffsetsTopic().setName(topics.ledger()).setPartitions(List.of(latest));
    session.compare(
        new ListOffsetsRequestData()
            .setReplicaId(-1)
            .setIsolationLevel(READ_COMMITTED)
            .setTopics(List.of(ends)),
        (short) 7,
        ListOffsetsResponseData.class);
    var position =
        new FetchPartition()
            .setPartition(partition)
            .setFetchOffset(firstOffset)
            .setPartitionMaxBytes(1 << 20);
    var records = new FetchTopic().setTopic(topics.ledger()).setPartitions(List.of(position));
    session.compare(
        new FetchRequestData().setIsolationLevel(READ_COMMITTED).setTopics(List.of(records)),
        (short) (4 + session.below(9)),
        FetchResponseData.class);
    var commits =
        new OffsetFetchRequestTopic()
            .setName(topics.ledger())
            .setPartitionIndexes(List.of(partition));
    session.compare(
        new OffsetFetchRequestData()
            .setGroupId(id)
            .setRequireStable(session.oneIn(2))
            .setTopics(List.of(commits)),
        (short) 7,
        OffsetFetchResponseData.class);
  }

  private DescribeTransactionsRequestData describe() {
    return new DescribeTransactionsRequestData().setTransactionalIds(List.of(id));
  }

  private void awaitMarkers() {
    String state;
    do {
      var answer = session.ask(describe(), DescribeTransactionsResponseData.class);
      state = answer.transactionStates().getFirst().transactionState();
    } while (state.startsWith("Prepare"));
  }

  /**
   * In a partition that exists, Kafka would write a marker of which its coordinator knows nothing.
   */
  private void abortInMissingPartition() {
    var topic =
        new WritableTxnMarkerTopic().setName(topics.ledger()).setPartitionIndexes(List.of(99));
    var marker =
        new WritableTxnMarker()
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setTopics(List.of(topic));
    session.compare(
        new WriteTxnMarkersRequestData().setMarkers(List.of(marker)),
        session.nextVersion(ApiKeys.WRITE_TXN_MARKERS),
        WriteTxnMarkersResponseData.class);
  }
}
