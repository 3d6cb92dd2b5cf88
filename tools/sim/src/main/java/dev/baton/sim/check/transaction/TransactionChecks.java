package dev.baton.sim.check.transaction;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Member;
import dev.baton.sim.check.WrongClocks;
import dev.baton.sim.check.transaction.SentTransaction.Input;
import dev.baton.sim.check.transaction.SentTransaction.Outcome;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.Record;
import org.jspecify.annotations.Nullable;

/** All the invariants of transactions in one run. It hands each event to those that it bears on. */
public final class TransactionChecks implements Witness {
  private final Realm realm;
  private final List<SentTransaction> transactions = new ArrayList<>();
  private final List<SentRecord> records = new ArrayList<>();
  private final Map<PartitionId, OneKafkaLog> logsById = new HashMap<>();
  private final Map<TopicPartition, OneKafkaLog> logs = new LinkedHashMap<>();
  private final Map<TopicPartition, OnlyWhatIsDueGoes> removals = new HashMap<>();
  private final WrongClocks clocks;
  private final OrderAndTimesAreKept order;
  private final TransactionsAreAtomic atomicity = new TransactionsAreAtomic();
  private final InputsCountOnce inputs = new InputsCountOnce();
  private final ReadersSeeOnlyCommits readers = new ReadersSeeOnlyCommits();
  private final NothingEndsUnasked causes;
  private @Nullable LossesRevealNothing losses;

  public TransactionChecks(Realm realm, WrongClocks clocks) {
    this.clocks = clocks;
    this.realm = realm;
    order = new OrderAndTimesAreKept(clocks, realm::wallClockMs);
    causes = new NothingEndsUnasked(realm.timeline()::nowMs);
  }

  public void watch(PartitionId id, TopicPartition partition, Map<String, String> topicConfigs) {
    var log = new OneKafkaLog(partition, logs.get(partition), records::get, this::ended, order);
    logsById.put(id, log);
    logs.put(partition, log);
    removals.put(partition, new OnlyWhatIsDueGoes(log, topicConfigs, clocks, realm::wallClockMs));
  }

  /** From now on only the result is checked. The others rest on logs that lose nothing. */
  public LossesRevealNothing allowLosses() {
    realm.removeWitness(this);
    losses = new LossesRevealNothing(transactions);
    return losses;
  }

  @Override
  public void stored(Member by, PartitionId key, Batch batch, boolean isNew) {
    OneKafkaLog log = logsById.get(key);
    if (log != null) {
      log.stored(batch);
    }
  }

  @Override
  public void clockSet(int node, long skewMs) {
    clocks.clockSet(node, skewMs);
  }

  /** Before its first request is sent. */
  public SentTransaction begin(String name, int timeoutMs, BooleanSupplier mayBeFenced) {
    long timesOutAtMs = realm.timeline().nowMs() + timeoutMs;
    transactions.add(new SentTransaction(transactions.size(), name, timesOutAtMs, mayBeFenced));
    return transactions.getLast();
  }

  /** See {@link SentRecord}. */
  public SentRecord newRecord(
      TopicPartition partition,
      String key,
      boolean tombstone,
      long dueMs,
      @Nullable SentTransaction transaction) {
    records.add(
        new SentRecord(
            records.size(), partition, key, tombstone, realm.wallClockMs(), dueMs, transaction));
    if (transaction != null) {
      transaction.records.add(records.getLast());
    }
    return records.getLast();
  }

  public SentRecord identify(Record record) {
    return records.get(SentRecord.numberOf(record));
  }

  /** A batch with a message that must wait has no offset yet. */
  public void acknowledged(List<SentRecord> batch, long offset) {
    if (losses != null) {
      return;
    }
    OneKafkaLog log = log(batch.getFirst().partition());
    boolean waits = offset < 0 && batch.stream().anyMatch(SentRecord::isScheduled);
    for (SentRecord record : batch) {
      log.acknowledged(record);
      if (!waits) {
        log.placed(record, offset + batch.indexOf(record));
      } else if (record.transaction() == null) {
        order.accepted(record, records.size());
      }
    }
  }

  public boolean deletes(TopicPartition partition) {
    return removals(partition).deletes();
  }

  /** Gives what to run if the DeleteRecords is acknowledged. */
  public Runnable deletionAsked(TopicPartition partition, long beforeOffset) {
    return removals(partition).deletionAsked(beforeOffset);
  }

  /** A fetch that is sent from now on must get no record below this. */
  public long deletedTo(TopicPartition partition) {
    return losses == null ? removals(partition).deletedTo() : 0;
  }

  /** Its client got this answer. */
  public void told(SentTransaction transaction, Outcome outcome) {
    ended(transaction, outcome, "its client's answer");
    if (outcome == Outcome.COMMIT) {
      transaction.inputs.forEach(it -> inputs.told(it.group(), it.partition(), it.to()));
    }
  }

  /** Its client got an error that is not to be retried. */
  public void failed(SentTransaction transaction, String error) {
    if (losses == null) {
      causes.failed(transaction, error);
    }
  }

  /** For an OffsetFetch that is about to be sent. Give the result its offset and metadata. */
  public BiConsumer<Long, String> offsetAsked(String group, TopicPartition partition) {
    if (losses != null) {
      return (_, _) -> {};
    }
    long told = inputs.highestTold(group, partition);
    return (offset, tag) -> {
      if (offset > 0) {
        SentTransaction transaction = transactions.get(Integer.parseInt(tag));
        ended(transaction, Outcome.COMMIT, "the offset of " + group + " in " + partition);
      }
      inputs.fetched(group, partition, offset, told);
    };
  }

  public void offsetSettledAt(String group, TopicPartition partition, long offset) {
    inputs.settledAt(group, partition, offset);
  }

  /** A {@code read_committed} reader went from one offset to another, and got these records. */
  public void read(TopicPartition partition, long from, long to, Map<Long, SentRecord> got) {
    if (losses == null) {
      readers.read(log(partition), from, to, got, removals(partition).compacts());
    } else {
      losses.read(got.values());
    }
  }

  public void stableAt(TopicPartition partition, long offset) {
    if (losses == null) {
      readers.stableAt(log(partition), offset);
    }
  }

  public void startsAt(TopicPartition partition, long offset) {
    if (losses == null) {
      readers.stableAt(log(partition), offset);
      removals(partition).startsAt(offset);
    }
  }

  /** A reader has come from the start to the end in so long, while nothing was written. */
  public void readAll(TopicPartition partition, Collection<SentRecord> got, long tookMs) {
    if (removals(partition).showsTableWithin(tookMs)) {
      readers.builtTable(log(partition), got);
    }
  }

  public long end(TopicPartition partition) {
    return log(partition).end();
  }

  /** A record that still awaits its marker, if there is one. */
  public @Nullable SentRecord firstOpen() {
    return logs.values().stream()
        .flatMap(log -> Stream.ofNullable(log.records.get(log.stableOffset())))
        .findFirst()
        .orElse(null);
  }

  /** A scheduled message, committed or acknowledged, that has yet to appear, if there is one. */
  public @Nullable SentRecord firstUndelivered() {
    return Stream.concat(order.accepted(), transactions.stream().flatMap(it -> it.records.stream()))
        .filter(it -> it.isCommitted() && isMissing(it))
        .findFirst()
        .orElse(null);
  }

  private void ended(SentTransaction transaction, Outcome outcome, String evidence) {
    if (!atomicity.ended(transaction, outcome, evidence) || losses != null) {
      return;
    }
    causes.ended(transaction, outcome);
    boolean asked = transaction.asked.contains(outcome);
    realm.trace().count("transaction: " + outcome + (asked ? "" : " by timeout or fence"));
    if (outcome == Outcome.COMMIT) {
      transaction.records.forEach(it -> atomicity.committed(it, !isMissing(it)));
      for (Input input : transaction.inputs) {
        realm.trace().count("transaction: offsets committed");
        inputs.committed(transaction, input);
      }
    }
  }

  private boolean isMissing(SentRecord record) {
    OneKafkaLog log = log(record.partition());
    return log.isHomeOf(record) && !log.has(record);
  }

  private OnlyWhatIsDueGoes removals(TopicPartition partition) {
    return requireNonNull(removals.get(partition));
  }

  private OneKafkaLog log(TopicPartition partition) {
    return requireNonNull(logs.get(partition));
  }
}
