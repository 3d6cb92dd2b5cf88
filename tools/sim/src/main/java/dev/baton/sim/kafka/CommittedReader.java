package dev.baton.sim.kafka;

import static java.util.Objects.requireNonNullElse;

import dev.baton.sim.check.transaction.SentRecord;
import dev.baton.sim.check.transaction.TransactionChecks;
import dev.baton.sim.kafka.KafkaClient.Destination;
import dev.baton.sim.kafka.KafkaClient.Leader;
import dev.baton.sim.world.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** A {@code read_committed} consumer of one partition. It drops aborted records as Java's does. */
public final class CommittedReader {
  private static final byte READ_COMMITTED = IsolationLevel.READ_COMMITTED.id();

  private final KafkaClients clients;
  private final TransactionChecks checks;
  private final KafkaClient client;
  private final TopicPartition partition;
  private final List<SentRecord> records = new ArrayList<>();
  private Destination server;
  private long position;
  private final FetchMetadata noSession;
  private FetchMetadata session;

  /** Where its fetch session has it. A fetch from there names no partition. */
  private long positionInSession;

  public CommittedReader(KafkaClients clients, Library library, TopicPartition partition) {
    this.clients = clients;
    this.partition = partition;
    checks = clients.checks;
    client = new KafkaClient(clients, library);
    noSession =
        library.software.equals(Library.JAVA_4.software)
            ? FetchMetadata.INITIAL
            : FetchMetadata.LEGACY;
    session = noSession;
    server = new Leader(partition);
  }

  public long position() {
    return position;
  }

  /** What it has given its application since it last sought. */
  public List<SentRecord> records() {
    return records;
  }

  public void seek(long offset) {
    position = offset;
    records.clear();
  }

  /** Takes this node for the leader, until it refuses. */
  public void readFrom(int node) {
    server = new KafkaClient.Node(node);
  }

  public void close() {
    client.die();
  }

  public void fetch(Runnable done) {
    var wanted =
        new FetchRequestData.FetchPartition()
            .setPartition(partition.partition())
            .setFetchOffset(position)
            .setPartitionMaxBytes(clients.dice.spread(100, 100_000));
    var topic =
        new FetchRequestData.FetchTopic()
            .setTopic(partition.topic())
            .setPartitions(List.of(wanted));
    boolean isKnown = !session.isFull() && positionInSession == position;
    positionInSession = position;
    long deletedTo = checks.deletedTo(partition);
    client.ask(
        server,
        new FetchRequestData()
            .setSessionId(session.sessionId())
            .setSessionEpoch(session.epoch())
            .setIsolationLevel(READ_COMMITTED)
            .setMinBytes(1)
            .setMaxWaitMs(clients.dice.spread(10, 500))
            .setTopics(isKnown ? List.of() : List.of(topic)),
        answer -> {
          int id =
              answer.isOk()
                  ? answer.as(FetchResponseData.class).sessionId()
                  : FetchMetadata.INVALID_SESSION_ID;
          session =
              id == FetchMetadata.INVALID_SESSION_ID
                  ? noSession
                  : new FetchMetadata(id, session.epoch() + 1);
          if (answer.error() == Errors.OFFSET_OUT_OF_RANGE) {
            seekToStart(done);
            return;
          }
          if (answer.isOk()) {
            answer
                .as(FetchResponseData.class)
                .responses()
                .forEach(it -> it.partitions().forEach(data -> take(data, deletedTo)));
          } else {
            server = new Leader(partition);
          }
          done.run();
        });
  }

  /** Gives the end as such a consumer sees it: the last stable offset. */
  public void listEnd(LongConsumer done) {
    listOffset(
        ListOffsetsRequest.LATEST_TIMESTAMP,
        offset -> {
          checks.stableAt(partition, offset);
          done.accept(offset);
        });
  }

  private void seekToStart(Runnable done) {
    listOffset(
        ListOffsetsRequest.EARLIEST_TIMESTAMP,
        start -> {
          if (start <= position) {
            throw new Violation(
                "ErrorsAreTrue", partition + " called " + position + " out of range");
          }
          checks.startsAt(partition, start);
          position = start;
          done.run();
        });
  }

  private void listOffset(long timestamp, LongConsumer done) {
    var wanted =
        new ListOffsetsRequestData.ListOffsetsPartition()
            .setPartitionIndex(partition.partition())
            .setTimestamp(timestamp);
    var topic =
        new ListOffsetsRequestData.ListOffsetsTopic()
            .setName(partition.topic())
            .setPartitions(List.of(wanted));
    client.insist(
        new Leader(partition),
        new ListOffsetsRequestData()
            .setReplicaId(-1)
            .setIsolationLevel(READ_COMMITTED)
            .setTopics(List.of(topic)),
        answer -> {
          if (!answer.isOk()) {
            throw new Violation(
                "ErrorsAreTrue", client + " got " + answer.error() + " for an offset");
          }
          done.accept(
              answer
                  .as(ListOffsetsResponseData.class)
                  .topics()
                  .getFirst()
                  .partitions()
                  .getFirst()
                  .offset());
        });
  }

  private void take(PartitionData data, long deletedTo) {
    checks.stableAt(partition, data.lastStableOffset());
    checks.startsAt(partition, Math.max(data.logStartOffset(), 0));
    var aborts = new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    aborts.addAll(requireNonNullElse(data.abortedTransactions(), List.of()));
    var aborting = new HashSet<Long>();
    var got = new TreeMap<Long, SentRecord>();
    long from = position;
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      batch.ensureValid();
      while (!aborts.isEmpty() && aborts.element().firstOffset() <= batch.lastOffset()) {
        aborting.add(aborts.remove().producerId());
      }
      for (Record record : batch) {
        if (batch.isControlBatch()) {
          if (ControlRecordType.parse(record.key()) == ControlRecordType.ABORT) {
            aborting.remove(batch.producerId());
          }
        } else if (batch.isTransactional() && aborting.contains(batch.producerId())) {
          clients.realm.trace().count("client: aborted records dropped");
        } else if (record.offset() >= position) {
          got.put(record.offset(), checks.identify(record));
        }
      }
      position = Math.max(position, batch.nextOffset());
    }
    if (!got.headMap(deletedTo).isEmpty()) {
      throw new Violation(
          "DeletedStaysDeleted", client + " got " + partition + "@" + got.firstKey());
    }
    if (position > from) {
      checks.read(partition, from, position, got);
    }
    records.addAll(got.values());
  }
}
