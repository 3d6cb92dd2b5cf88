package dev.baton.groups.transactions;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Marker;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Transaction;
import dev.baton.groups.proto.AcceptedRequest;
import dev.baton.groups.proto.TransactionRow;
import dev.baton.groups.proto.TransactionRow.Producer;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.request.TopicIds;
import dev.baton.groups.request.TransactionCalls;
import dev.baton.groups.shard.GroupSettings;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What transactional producers ask their coordinator. A refusal is thrown, and so is given only
 * with a quorum's proof: a deposed coordinator has never heard of the producer's latest epoch. A
 * request that must wait goes back to the client's node, which repeats it far sooner than a client
 * would.
 */
final class ProducerRequests {

  /** From this version on, EndTxn raises the epoch. */
  private static final short RAISES_EPOCH_VERSION = 5;

  private static final short FENCED_VERSION = 2;
  private static final short INIT_FENCED_VERSION = 4;
  private static final long WARNING_INTERVAL_MS = 60_000;
  private static final Logger LOG = LoggerFactory.getLogger(ProducerRequests.class);

  private final Broker broker;
  private final ShardLog log;
  private final Transactions transactions;
  private final RowTable<TransactionRow> rows;
  private final RequestOrder order;
  private long quietUntilMs = Long.MIN_VALUE;

  ProducerRequests(Broker broker, ShardLog log, Transactions transactions, RequestOrder order) {
    this.broker = broker;
    this.log = log;
    this.transactions = transactions;
    this.rows = transactions.rows();
    this.order = order;
  }

  void init(PendingRequest pending, InitProducerIdRequestData request) {
    validate(request);
    String id = request.transactionalId();
    TransactionRow row = rows.get(id);
    if (row == null && resumes(request) && transactions.mayHaveLostRows()) {
      throw fenced(pending);
    } else if (row == null) {
      requireRoom();
    } else {
      Producer expected = Transactions.producer(request.producerId(), request.producerEpoch());
      if (RequestOrder.isRepeat(pending, row.getRequest()) || isPrevious(row, expected)) {
        log.afterProof(pending, () -> answerInit(pending, id, row.getProducer()));
        return;
      } else if (resumes(request) && !expected.equals(row.getProducer())) {
        throw fenced(pending);
      }
      // A zombie's requests must not keep its successor out, so only InitProducerId counts here.
      var last = row.getRequest().toBuilder().setToken(row.getInitialized()).build();
      if (!resumes(request) && order.turnsAway(pending, last)) {
        return;
      }
    }
    raiseEpoch(pending, request, row);
  }

  private static void validate(InitProducerIdRequestData request) {
    String id = request.transactionalId();
    if (id == null
        || id.isEmpty()
        || Utils.utf8Length(id) > TransactionCalls.MAX_ID_BYTES
        || resumes(request) != (request.producerEpoch() != RecordBatch.NO_PRODUCER_EPOCH)) {
      throw Errors.INVALID_REQUEST.exception();
    } else if (request.transactionTimeoutMs() <= 0
        || request.transactionTimeoutMs() > GroupSettings.MAX_TRANSACTION_TIMEOUT_MS) {
      throw Errors.INVALID_TRANSACTION_TIMEOUT.exception();
    }
  }

  /** Whether a running producer asks for its next epoch, as in KIP-360. */
  private static boolean resumes(InitProducerIdRequestData request) {
    return request.producerId() != RecordBatch.NO_PRODUCER_ID;
  }

  private static boolean isPrevious(TransactionRow row, Producer producer) {
    return row.hasPrevious() && row.getPrevious().equals(producer);
  }

  private void requireRoom() {
    if (rows.makeRoom()) {
      return;
    }
    long nowMs = broker.scheduler().nowMs();
    if (nowMs >= quietUntilMs) {
      quietUntilMs = nowMs + WARNING_INTERVAL_MS;
      LOG.warn(
          "A group shard has no room for a new transactional id. Reuse ids, or give the nodes more heap.");
    }
    throw Errors.POLICY_VIOLATION.exception();
  }

  private void raiseEpoch(
      PendingRequest pending, InitProducerIdRequestData request, @Nullable TransactionRow row) {
    Producer producer = transactions.successor(row);
    if (producer == null) {
      pending.tryLater();
      return;
    }
    String id = request.transactionalId();
    AcceptedRequest accepted = order.accept(pending);
    var next =
        (row == null ? TransactionRow.newBuilder() : row.toBuilder())
            .setTimeoutMs(request.transactionTimeoutMs())
            .setRequest(accepted)
            .setInitialized(accepted.getToken());
    transactions.initialize(id, next, producer, resumes(request));
    log.afterWrites(pending, () -> answerInit(pending, id, producer));
  }

  /** An application reads its state next, and must find all that its last run has committed. */
  private void answerInit(PendingRequest pending, String id, Producer producer) {
    TransactionRow row = rows.get(id);
    if (row != null && row.getOwedCount() > 0) {
      pending.tryLater();
    } else {
      pending.answer(
          new InitProducerIdResponseData()
              .setProducerId(producer.getId())
              .setProducerEpoch((short) producer.getEpoch()));
    }
  }

  void addPartitions(PendingRequest pending, AddPartitionsToTxnRequestData request) {
    addPartitions(pending, request, /* catalogIsCurrent= */ false);
  }

  private void addPartitions(
      PendingRequest pending, AddPartitionsToTxnRequestData request, boolean catalogIsCurrent) {
    var response = new AddPartitionsToTxnResponseData();
    var partitions = new LinkedHashSet<Long>();
    var known = new ArrayList<AddPartitionsToTxnPartitionResult>();
    boolean allExist = true;
    for (var asked : request.v3AndBelowTopics()) {
      Topic topic = broker.catalog().topic(asked.name());
      var results = new AddPartitionsToTxnTopicResult().setName(asked.name());
      response.resultsByTopicV3AndBelow().add(results);
      for (int index : new LinkedHashSet<>(asked.partitions())) {
        var result = new AddPartitionsToTxnPartitionResult().setPartitionIndex(index);
        results.resultsByPartition().add(result);
        if (topic != null && TopicIds.has(topic, index)) {
          partitions.add(new PartitionId(topic.getNumber(), index).packed());
          known.add(result);
        } else {
          allExist = false;
          result.setPartitionErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        }
      }
    }
    if (!allExist && !catalogIsCurrent) {
      log.stepWithCurrentCatalog(pending, () -> addPartitions(pending, request, true));
    } else if (!allExist || partitions.isEmpty()) {
      known.forEach(it -> it.setPartitionErrorCode(Errors.OPERATION_NOT_ATTEMPTED.code()));
      pending.answer(response);
    } else {
      Producer producer =
          Transactions.producer(request.v3AndBelowProducerId(), request.v3AndBelowProducerEpoch());
      TransactionRow before = rows.get(request.v3AndBelowTransactionalId());
      boolean opens =
          before != null
              && (!Transactions.isOpen(before) || Transactions.isUnknownToProducer(before));
      Transaction transaction =
          add(pending, request.v3AndBelowTransactionalId(), producer, List.copyOf(partitions));
      if (transaction != null) {
        begin(pending, transaction, partitions, opens, response);
      }
    }
  }

  /**
   * An old client's batch joins whichever transaction is open in its partition. So the answer waits
   * until this one is, or the batch could join the previous one, whose marker is on its way.
   */
  private void begin(
      PendingRequest pending,
      Transaction transaction,
      Set<Long> partitions,
      boolean opens,
      ApiMessage response) {
    var gather = new Gather();
    Set<Status> failures = EnumSet.noneOf(Status.class);
    TransactionRow row = requireNonNull(rows.get(transaction.getId()));
    Request begin = Requests.begin(transaction, row.getAbortedSerial());
    for (long partition : partitions) {
      broker.call(
          PartitionId.unpack(partition),
          begin,
          gather.part(reply -> failures.add(reply.getStatus())));
    }
    gather.then(
        () -> {
          failures.remove(Status.OK);
          if (opens && !failures.isEmpty()) {
            noteFailedOpening(transaction.getId(), row.getRequest());
          }
          if (failures.isEmpty()) {
            log.afterWrites(pending, () -> pending.answer(response));
          } else if (failures.contains(Status.NOT_FOUND)) {
            log.stepWithCurrentCatalog(pending, pending::tryLater);
          } else {
            if (failures.contains(Status.NOT_IN_TRANSACTION)
                || failures.contains(Status.STALE_PRODUCER_EPOCH)) {
              abortIfOpen(transaction);
            }
            pending.tryLater();
          }
        });
  }

  /** Not if a later request has been accepted, which may have succeeded. */
  private void noteFailedOpening(String id, AcceptedRequest request) {
    TransactionRow row = rows.get(id);
    if (row != null && row.getRequest().equals(request)) {
      rows.put(id, row.toBuilder().setFailedOpening(request).build());
    }
  }

  /** A partition that has ended the transaction will never take part in it. */
  private void abortIfOpen(Transaction transaction) {
    String id = transaction.getId();
    TransactionRow row = rows.get(id);
    if (row != null
        && Transactions.isOpen(row)
        && Transactions.nameOf(id, row).equals(transaction)) {
      transactions.abort(id, row);
    }
  }

  void addOffsets(PendingRequest pending, AddOffsetsToTxnRequestData request) {
    Producer producer = Transactions.producer(request.producerId(), request.producerEpoch());
    List<Long> shard = List.of(PartitionId.shardOf(request.groupId()).packed());
    if (add(pending, request.transactionalId(), producer, shard) != null) {
      log.afterWrites(pending, () -> pending.answer(new AddOffsetsToTxnResponseData()));
    }
  }

  /** Returns the transaction that has the participants now, or null if the request is answered. */
  private @Nullable Transaction add(
      PendingRequest pending, String id, Producer producer, List<Long> participants) {
    TransactionRow row = ownRow(pending, id, producer);
    Set<Long> missing = Transactions.missing(row, participants);
    if (Transactions.areTooMany(row, missing)) {
      throw Errors.POLICY_VIOLATION.exception();
    } else if (order.turnsAway(pending, row.getRequest())) {
      return null;
    } else if (!missing.isEmpty() && transactions.mustWait(row)) {
      pending.tryLater();
      return null;
    }
    var next = transactions.enrol(row, transactions.nextSerial(row), missing);
    if (pending.call().key() == ApiKeys.ADD_OFFSETS_TO_TXN
        && !RequestOrder.isRepeat(pending, row.getRequest())) {
      next.setOffsetsAnnounced(next.getOffsetsAnnounced() + 1);
    }
    next.setRequest(order.accept(pending));
    if (!Transactions.isOpen(row) || Transactions.isCounted(row)) {
      next.setCountedRequest(next.getRequest());
    }
    rows.put(id, next.build());
    return Transactions.nameOf(id, next);
  }

  void end(PendingRequest pending, EndTxnRequestData request) {
    String id = request.transactionalId();
    Producer producer = Transactions.producer(request.producerId(), request.producerEpoch());
    boolean asksForEpoch = pending.version() >= RAISES_EPOCH_VERSION;
    TransactionRow known = rows.get(id);
    if (known != null && namesLastTransaction(known, producer, asksForEpoch)) {
      answerAgain(pending, known, request.committed(), asksForEpoch);
      return;
    }
    TransactionRow row = ownRow(pending, id, producer);
    if (!Transactions.isOpen(row) && !asksForEpoch) {
      throw Errors.INVALID_TXN_STATE.exception();
    }
    // Such a name is used up even if the request is of an old version, as Flink's resumed commit
    // is.
    boolean isNamedByEpoch = !Transactions.isOpen(row) || row.getSerial() == 0;
    if (!isNamedByEpoch && order.turnsAway(pending, row.getRequest())) {
      return;
    }
    Producer next = asksForEpoch || isNamedByEpoch ? transactions.successor(row) : producer;
    if (next == null) {
      pending.tryLater();
      return;
    }
    transactions.decide(
        id, row.toBuilder().setRequest(order.accept(pending)), request.committed(), next);
    log.afterWrites(pending, () -> pending.answer(ended(next)));
  }

  private static boolean namesLastTransaction(
      TransactionRow row, Producer producer, boolean asksForEpoch) {
    boolean hasKeptEpoch =
        producer.equals(row.getProducer()) && !Transactions.isOpen(row) && !asksForEpoch;
    return row.hasLast()
        && producer.equals(Transactions.producerOf(row.getLast().getTransaction()))
        && (hasKeptEpoch || isPrevious(row, producer));
  }

  private void answerAgain(
      PendingRequest pending, TransactionRow row, boolean commit, boolean asksForEpoch) {
    Marker last = row.getLast();
    boolean hasRaisedEpoch = last.getNextEpoch() > last.getTransaction().getProducerEpoch();
    // An old client's transaction raises the epoch only if the coordinator aborts it.
    boolean canCarryOn = !commit && (asksForEpoch || last.getTransaction().getSerial() == 0);
    if (!last.getCommit() && hasRaisedEpoch && !canCarryOn) {
      throw fenced(pending);
    } else if (last.getCommit() != commit) {
      throw Errors.INVALID_TXN_STATE.exception();
    }
    log.answerProven(pending, ended(row.getProducer()));
  }

  private static EndTxnResponseData ended(Producer next) {
    return new EndTxnResponseData()
        .setProducerId(next.getId())
        .setProducerEpoch((short) next.getEpoch());
  }

  private TransactionRow ownRow(PendingRequest pending, String id, Producer producer) {
    TransactionRow row = rows.get(id);
    Errors error = id.isEmpty() ? Errors.INVALID_REQUEST : Transactions.check(row, producer);
    if (error != Errors.NONE) {
      throw error == Errors.INVALID_PRODUCER_EPOCH ? fenced(pending) : error.exception();
    }
    return requireNonNull(row);
  }

  private static ApiException fenced(PendingRequest pending) {
    short since =
        pending.call().key() == ApiKeys.INIT_PRODUCER_ID ? INIT_FENCED_VERSION : FENCED_VERSION;
    return (pending.version() >= since ? Errors.PRODUCER_FENCED : Errors.INVALID_PRODUCER_EPOCH)
        .exception();
  }
}
