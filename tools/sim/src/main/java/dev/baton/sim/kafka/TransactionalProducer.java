package dev.baton.sim.kafka;

import static java.util.Objects.requireNonNull;

import dev.baton.sim.check.transaction.SentRecord;
import dev.baton.sim.check.transaction.SentTransaction;
import dev.baton.sim.check.transaction.SentTransaction.Input;
import dev.baton.sim.check.transaction.SentTransaction.Outcome;
import dev.baton.sim.check.transaction.TransactionChecks;
import dev.baton.sim.kafka.KafkaClient.Answer;
import dev.baton.sim.kafka.KafkaClient.Coordinator;
import dev.baton.sim.kafka.KafkaClient.Destination;
import dev.baton.sim.kafka.KafkaClient.Leader;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a transactional producer. Each call ends with {@code NONE}, or with an error that
 * is not to be retried.
 */
public final class TransactionalProducer {
  /** Batches that have all been acknowledged. */
  private record Write(SentTransaction transaction, long firstSentMs) {}

  private static final Set<Errors> LOST_MEMBERSHIP =
      EnumSet.of(Errors.UNKNOWN_MEMBER_ID, Errors.ILLEGAL_GENERATION, Errors.STALE_MEMBER_EPOCH);

  private final KafkaClients clients;
  private final TransactionChecks checks;
  private final Library library;
  private final TransactionalId id;
  private final int timeoutMs;
  private final Coordinator coordinator;
  private final Map<TopicPartition, Integer> sequences = new HashMap<>();
  private final Set<TopicPartition> enrolled = new HashSet<>();
  private final Map<Destination, Write> lastWrites = new HashMap<>();

  /** The first sequences of the batches that have yet to be acknowledged. */
  private final Map<TopicPartition, TreeSet<Integer>> unacknowledged = new HashMap<>();

  /** Where this epoch has given the sequences of such batches to others. */
  private final Set<Destination> renumbered = new HashSet<>();

  private KafkaClient client;
  private BooleanSupplier mayBeFenced = () -> true;
  private long producerId = -1;
  private short epoch = -1;
  private @Nullable SentTransaction transaction;

  public TransactionalProducer(
      KafkaClients clients, Library library, TransactionalId id, int timeoutMs) {
    this.clients = clients;
    this.library = library;
    this.id = id;
    this.timeoutMs = timeoutMs;
    checks = clients.checks;
    client = new KafkaClient(clients, library);
    coordinator = new Coordinator(CoordinatorType.TRANSACTION, id.name());
  }

  /** Fences all earlier instances. Called again, it aborts and raises its own epoch (KIP-360). */
  public void init(Consumer<Errors> done) {
    boolean fences = producerId < 0;
    int attempt = id.initSent();
    client.insist(
        coordinator,
        new InitProducerIdRequestData()
            .setTransactionalId(id.name())
            .setTransactionTimeoutMs(timeoutMs)
            .setProducerId(producerId)
            .setProducerEpoch(epoch),
        answer -> {
          mayBeFenced = id.initAnswered(attempt, fences && answer.repeated());
          if (answer.isOk()) {
            var given = answer.as(InitProducerIdResponseData.class);
            adopt(given.producerId(), given.producerEpoch());
          }
          done.accept(answer.error());
        });
  }

  public void begin() {
    enrolled.clear();
    String name =
        "%s, %s, %s, producer %d epoch %d".formatted(id.name(), client, library, producerId, epoch);
    transaction = checks.begin(name, timeoutMs, mayBeFenced);
  }

  /** Sends a record for each delay. Those of zero are not scheduled. */
  public void send(TopicPartition partition, List<Integer> delaysMs, Consumer<Errors> done) {
    add(
        partition,
        error -> {
          if (error == Errors.NONE) {
            produceAll(partition, delaysMs, done);
          } else {
            done.accept(error);
          }
        });
  }

  /** Adds the partition to the transaction, if the library must and has not. */
  public void add(TopicPartition partition, Consumer<Errors> done) {
    if (!library.enrols() || !enrolled.add(partition)) {
      done.accept(Errors.NONE);
      return;
    }
    var request =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId(id.name())
            .setV3AndBelowProducerId(producerId)
            .setV3AndBelowProducerEpoch(epoch);
    request
        .v3AndBelowTopics()
        .add(
            new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic()
                .setName(partition.topic())
                .setPartitions(List.of(partition.partition())));
    within(coordinator, request, () -> true, _ -> done.accept(Errors.NONE), done);
  }

  /** Commits the end of the input in the transaction, as a member of its group or from outside. */
  public void sendOffset(Input input, GroupMember member, Consumer<Errors> done) {
    requireNonNull(transaction).processes(input);
    var offset =
        new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition()
            .setPartitionIndex(input.partition().partition())
            .setCommittedOffset(input.to())
            .setCommittedMetadata(transaction.tag());
    var request =
        new TxnOffsetCommitRequestData()
            .setTransactionalId(id.name())
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setGroupId(input.group())
            .setMemberId(member.id())
            .setGenerationIdOrMemberEpoch(member.epoch())
            .setTopics(
                List.of(
                    new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                        .setName(input.partition().topic())
                        .setPartitions(List.of(offset))));
    Runnable commit =
        () ->
            within(member.coordinator(), request, () -> true, _ -> done.accept(Errors.NONE), done);
    if (library.enrols()) {
      var enrolment =
          new AddOffsetsToTxnRequestData()
              .setTransactionalId(id.name())
              .setProducerId(producerId)
              .setProducerEpoch(epoch)
              .setGroupId(input.group());
      within(coordinator, enrolment, () -> true, _ -> commit.run(), done);
    } else {
      commit.run();
    }
  }

  /** An abort gives up the writes that are still unanswered. */
  public void end(Outcome outcome, Consumer<Errors> done) {
    SentTransaction ending = requireNonNull(transaction);
    transaction = null;
    ending.ask(outcome);
    var request =
        new EndTxnRequestData()
            .setTransactionalId(id.name())
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setCommitted(outcome == Outcome.COMMIT);
    Consumer<Answer> next =
        answer -> {
          if (answer.isOk()) {
            checks.told(ending, outcome);
            if (!library.enrols()) {
              var given = answer.as(EndTxnResponseData.class);
              adopt(given.producerId(), given.producerEpoch());
            }
          } else if (!KafkaClient.isRetriable(answer.error())) {
            checks.failed(ending, answer.error() + " in END_TXN");
          }
          done.accept(answer.error());
        };
    if (library == Library.KAFKAJS) {
      client.ask(coordinator, request, next);
    } else {
      client.insist(coordinator, request, next);
    }
  }

  /** Aborts as librdkafka and kafkajs do once a connection has broken under their writes. */
  public void purgeAndAbort(Consumer<Errors> done) {
    unacknowledged.forEach(
        (partition, batches) -> {
          if (!batches.isEmpty()) {
            sequences.put(partition, batches.first());
            renumbered.add(new Leader(partition));
          }
        });
    unacknowledged.clear();
    client.hangUp();
    end(Outcome.ABORT, done);
  }

  /** Whether the coordinator surely has the transaction, and the producer awaits a write in it. */
  boolean awaitsWrite() {
    return unacknowledged.values().stream().anyMatch(batches -> !batches.isEmpty());
  }

  /** Carries on in a new process with no InitProducerId, as Flink does from a checkpoint. */
  public void resumeElsewhere() {
    client.die();
    client = new KafkaClient(clients, library);
  }

  /** See {@link KafkaClient#delayNextRequest}. */
  public void delayNextRequest(int ms) {
    client.delayNextRequest(ms);
  }

  /** See {@link KafkaClient#stall}. */
  public void stallWritesTo(TopicPartition partition, int ms) {
    client.stall(new Leader(partition), ms);
  }

  public void die() {
    client.die();
  }

  static ProduceRequestData produceRequest(TopicPartition partition, MemoryRecords batch) {
    var data =
        new ProduceRequestData.PartitionProduceData()
            .setIndex(partition.partition())
            .setRecords(batch);
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(partition.topic())
                .setPartitionData(List.of(data)));
    return request;
  }

  static long baseOffsetIn(Answer answer) {
    var topic = answer.as(ProduceResponseData.class).responses().iterator().next();
    return topic.partitionResponses().getFirst().baseOffset();
  }

  /** Cuts them into batches that are all in flight at once. kafkajs has only one at a time. */
  private void produceAll(TopicPartition partition, List<Integer> delaysMs, Consumer<Errors> done) {
    var write = new Write(requireNonNull(transaction), clients.realm.timeline().nowMs());
    var unanswered = new TreeSet<Integer>();
    int size =
        library == Library.KAFKAJS ? delaysMs.size() : clients.dice.between(1, delaysMs.size());
    for (int from = 0; from < delaysMs.size(); from += size) {
      int batch = from;
      unanswered.add(batch);
      produce(
          partition,
          delaysMs.subList(from, Math.min(from + size, delaysMs.size())),
          () -> unanswered.lower(batch) == null,
          error -> {
            if (error != Errors.NONE) {
              done.accept(error);
            } else if (unanswered.remove(batch) && unanswered.isEmpty()) {
              lastWrites.put(new Leader(partition), write);
              done.accept(error);
            }
          });
    }
  }

  private void produce(
      TopicPartition partition,
      List<Integer> delaysMs,
      BooleanSupplier inTurn,
      Consumer<Errors> done) {
    long nowMs = clients.realm.wallClockMs();
    List<SentRecord> records =
        delaysMs.stream()
            .map(ms -> clients.newRecord(partition, ms == 0 ? 0 : nowMs + ms, transaction))
            .toList();
    int sequence = sequences.merge(partition, records.size(), Integer::sum) - records.size();
    Set<Integer> inFlight = unacknowledged.computeIfAbsent(partition, _ -> new TreeSet<>());
    inFlight.add(sequence);
    var batch =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, producerId, epoch, sequence, clients.encode(records));
    within(
        new Leader(partition),
        produceRequest(partition, batch).setTransactionalId(id.name()),
        inTurn,
        answer -> {
          inFlight.remove(sequence);
          checks.acknowledged(records, baseOffsetIn(answer));
          done.accept(Errors.NONE);
        },
        done);
  }

  /**
   * Repeats a request of the present transaction, for as long as that goes on.
   *
   * @param inTurn whether all that must come before it has been acknowledged
   */
  private void within(
      Destination to,
      ApiMessage request,
      BooleanSupplier inTurn,
      Consumer<Answer> ok,
      Consumer<Errors> failed) {
    SentTransaction current = requireNonNull(transaction);
    boolean mayOvertake = !inTurn.getAsBoolean();
    client.ask(
        to,
        request,
        answer -> {
          if (!current.equals(transaction)) {
            return;
          }
          // Unlike librdkafka, this client retries each batch by itself, and so makes its own gaps.
          boolean outOfOrder =
              answer.error() == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER
                  || (library == Library.LIBRDKAFKA
                      && answer.error() == Errors.UNKNOWN_PRODUCER_ID);
          if (answer.isOk()) {
            ok.accept(answer);
          } else if (KafkaClient.isRetriable(answer.error()) || (mayOvertake && outOfOrder)) {
            clients.realm.trace().count("client: retries in transactions");
            client.backOff(
                () -> {
                  if (current.equals(transaction)) {
                    within(to, request, inTurn, ok, failed);
                  }
                });
          } else {
            boolean isExplained = outOfOrder && (mayBeForgottenBy(to) || renumbered.contains(to));
            if (!isExplained && !LOST_MEMBERSHIP.contains(answer.error())) {
              checks.failed(current, answer.error() + " in " + ApiKeys.forId(request.apiKey()));
            }
            clients.realm.trace().count("client: " + answer.error());
            failed.accept(answer.error());
          }
        });
  }

  /**
   * A partition that is short of room forgets idle producers between their transactions. An old
   * client then resumes with whichever batch arrives first, and one that this overtook is refused.
   * So does a later instance, which has the same producer id.
   */
  private boolean mayBeForgottenBy(Destination partition) {
    Write last = lastWrites.get(partition);
    long idleMs = clients.realm.timeline().nowMs() - (last == null ? 0 : last.firstSentMs());
    return library.enrols()
        && (last == null || !last.transaction().equals(transaction))
        && idleMs >= clients.realm.producerLimits().keptMs();
  }

  private void adopt(long newId, short newEpoch) {
    transaction = null;
    producerId = newId;
    epoch = newEpoch;
    sequences.clear();
    unacknowledged.clear();
    renumbered.clear();
  }
}
