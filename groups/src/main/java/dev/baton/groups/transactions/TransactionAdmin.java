package dev.baton.groups.transactions;

import static java.util.Objects.requireNonNull;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Topic;
import dev.baton.groups.proto.TransactionRow;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.shard.RegexCost;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TopicData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TopicDataCollection;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;

/** DescribeTransactions and ListTransactions. */
final class TransactionAdmin {
  private static final List<String> KAFKA_STATES =
      List.of(
          "Empty",
          "Ongoing",
          "PrepareCommit",
          "PrepareAbort",
          "CompleteCommit",
          "CompleteAbort",
          "Dead",
          "PrepareEpochFence");

  /** Of a pattern's matching, in one turn of the loop: at worst a few milliseconds. */
  private static final int STEPS_PER_TURN = 500_000;

  private static final int MAX_PATTERN_STEPS = 2_000;

  private final Broker broker;
  private final ShardLog log;
  private final Transactions transactions;

  TransactionAdmin(Broker broker, ShardLog log, Transactions transactions) {
    this.broker = broker;
    this.log = log;
    this.transactions = transactions;
  }

  void describe(PendingRequest pending, DescribeTransactionsRequestData request) {
    var response = new DescribeTransactionsResponseData();
    for (String id : request.transactionalIds()) {
      var state = new DescribeTransactionsResponseData.TransactionState().setTransactionalId(id);
      response.transactionStates().add(state);
      TransactionRow row = transactions.rows().get(id);
      if (row == null) {
        state.setErrorCode(
            (id.isEmpty() ? Errors.INVALID_REQUEST : Errors.TRANSACTIONAL_ID_NOT_FOUND).code());
      } else {
        state
            .setTransactionState(stateOf(row))
            .setTransactionTimeoutMs(row.getTimeoutMs())
            .setTransactionStartTimeMs(row.hasBeganWallMs() ? row.getBeganWallMs() : -1)
            .setProducerId(row.getProducer().getId())
            .setProducerEpoch((short) row.getProducer().getEpoch())
            .setTopics(topicsOf(row));
      }
    }
    log.answerIfRoom(pending, response);
  }

  private TopicDataCollection topicsOf(TransactionRow row) {
    var partitions = new TreeSet<>(row.getPartitionsList());
    if (partitions.isEmpty()) {
      row.getOwedList().forEach(owed -> partitions.addAll(owed.getPartitionsList()));
    }
    var topics = new TopicDataCollection();
    for (long packed : partitions) {
      PartitionId partition = PartitionId.unpack(packed);
      Topic topic = partition.isData() ? broker.catalog().topic(partition.topic()) : null;
      if (topic != null) {
        if (topics.find(topic.getName()) == null) {
          topics.add(new TopicData().setTopic(topic.getName()));
        }
        topics.find(topic.getName()).partitions().add(partition.index());
      }
    }
    return topics;
  }

  private static String stateOf(TransactionRow row) {
    String outcome = row.getLast().getCommit() ? "Commit" : "Abort";
    if (Transactions.isOpen(row)) {
      return "Ongoing";
    } else if (row.getOwedCount() > 0) {
      return "Prepare" + outcome;
    }
    return row.hasBeganWallMs() ? "Complete" + outcome : "Empty";
  }

  void list(PendingRequest pending, ListTransactionsRequestData request) {
    Set<String> states = new LinkedHashSet<>(request.stateFilters());
    Set<Long> producers = new HashSet<>(request.producerIdFilters());
    var listed = new ArrayList<ListTransactionsResponseData.TransactionState>();
    for (String id : transactions.rows().ids()) {
      TransactionRow row = requireNonNull(transactions.rows().get(id));
      String state = stateOf(row);
      if ((states.isEmpty() || states.contains(state))
          && (producers.isEmpty() || producers.contains(row.getProducer().getId()))
          && (!row.hasBeganWallMs() || transactions.ageMs(row) > request.durationFilter())) {
        listed.add(
            new ListTransactionsResponseData.TransactionState()
                .setTransactionalId(id)
                .setProducerId(row.getProducer().getId())
                .setTransactionState(state));
      }
    }
    KAFKA_STATES.forEach(states::remove);
    var response = new ListTransactionsResponseData().setUnknownStateFilters(List.copyOf(states));
    String regex = request.transactionalIdPattern();
    if (regex == null || regex.isEmpty()) {
      log.answerIfRoom(pending, response.setTransactionStates(listed));
    } else {
      new Search(pending, regex, listed.iterator(), response).run();
    }
  }

  /** Adds the ids that match a pattern to an answer, over as many turns of the loop as it takes. */
  private final class Search {
    private final PendingRequest pending;
    private final Iterator<ListTransactionsResponseData.TransactionState> candidates;
    private final ListTransactionsResponseData response;
    private final int stepsPerChar;
    private final Pattern pattern;

    Search(
        PendingRequest pending,
        String regex,
        Iterator<ListTransactionsResponseData.TransactionState> candidates,
        ListTransactionsResponseData response) {
      this.pending = pending;
      this.candidates = candidates;
      this.response = response;
      stepsPerChar = RegexCost.of(regex);
      if (stepsPerChar > MAX_PATTERN_STEPS) {
        throw Errors.INVALID_REGULAR_EXPRESSION.exception();
      }
      try {
        pattern = Pattern.compile(regex);
      } catch (PatternSyntaxException e) {
        throw Errors.INVALID_REGULAR_EXPRESSION.exception(e.getMessage());
      }
    }

    void run() {
      for (long steps = 0; steps < STEPS_PER_TURN && candidates.hasNext(); ) {
        var candidate = candidates.next();
        steps += (long) stepsPerChar * candidate.transactionalId().length();
        if (pattern.matches(candidate.transactionalId())) {
          response.transactionStates().add(candidate);
        }
      }
      if (candidates.hasNext()) {
        broker.scheduler().after(1, () -> log.step(pending, this::run));
      } else {
        log.answerIfRoom(pending, response);
      }
    }
  }
}
