package dev.baton.groups.transactions;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Requests;
import dev.baton.core.model.TransactionRows;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Marker;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Transaction;
import dev.baton.groups.proto.ServedTime;
import dev.baton.groups.proto.TransactionCall;
import dev.baton.groups.proto.TransactionRow;
import dev.baton.groups.proto.TransactionRow.Owed;
import dev.baton.groups.proto.TransactionRow.Producer;
import dev.baton.groups.proto.TransactionRowOrBuilder;
import dev.baton.groups.request.TransactionCalls;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The transactional ids of one shard, and the steps by which their rows change.
 *
 * <pre>
 * closed --enrol--&gt; open --enrol--&gt; open
 * open or closed --decide--&gt; closed, with a marker owed to each participant
 * </pre>
 *
 * The commit of the write with the decision ends the transaction. Its markers are sent only then,
 * and the row keeps them until every participant has committed its own. Otherwise the next
 * coordinator would abort what is left of a committed transaction. The next one may begin
 * meanwhile.
 */
final class Transactions {
  static final int MAX_PARTITIONS = 20_000;

  /** Kafka's clients never get the highest epoch, which is kept for fencing the one before. */
  private static final int MAX_EPOCH = Short.MAX_VALUE - 1;

  /** A producer with this many transactions that await their markers can begin no more. */
  private static final int MAX_OWED = 16;

  /** How long an abort waits for this node to have a producer id to give. */
  private static final long ID_RETRY_MS = 1_000;

  private static final RowTable.Kind<TransactionRow> ROWS =
      new RowTable.Kind<>(
          TransactionRows.IDS,
          TransactionRows.IDS_PREFIX,
          TransactionRow.parser(),
          row -> isOpen(row) || row.getOwedCount() > 0,
          TransactionRow::getWrittenMs,
          (row, ms) -> row.toBuilder().setWrittenMs(ms).build());

  private final GroupShard shard;
  private final ShardLog log;
  private final ServedClock clock;
  private final RowTable<TransactionRow> rows;
  private final OwedCalls calls;
  private long rebuiltMs;

  Transactions(GroupShard shard, ShardLog log, ServedClock clock) {
    this.shard = shard;
    this.log = log;
    this.clock = clock;
    rows = new RowTable<>(ROWS, shard, log, clock);
    calls = new OwedCalls(shard.broker(), log);
    ByteString logged = shard.state().get(ShardLog.REBUILT_TIME_KEY);
    rebuiltMs =
        logged == null ? Long.MIN_VALUE : ShardLog.parse(ServedTime.parser(), logged).getMs();
  }

  /** Takes over from the last term. */
  void start() {
    clock.onTick(this::abortOverdue);
    for (TransactionRow row : rows.busyRows().values()) {
      row.getOwedList().forEach(this::sendMarkers);
      row.getOwedList().forEach(_ -> shard.count(Event.MARKERS_INHERITED));
    }
    ByteString rebuiltAt = shard.state().getOrDefault(GroupShard.REBUILT_KEY, ByteString.EMPTY);
    if (!rebuiltAt.isEmpty()) {
      fenceAllBefore(Integer.parseInt(rebuiltAt.toStringUtf8()));
      rebuiltMs = clock.nowMs();
      var write = KeyedWrite.newBuilder();
      var now = ServedTime.newBuilder().setMs(rebuiltMs).build();
      write.addPairsBuilder().setKey(ShardLog.REBUILT_TIME_KEY).setValue(now.toByteString());
      log.append(write, () -> {});
    }
  }

  /**
   * Whether an id with no row may have lost it in a recovery, and not by standing idle. A running
   * producer that asks for it may then be a zombie.
   */
  boolean mayHaveLostRows() {
    return clock.nowMs() - RowTable.IDLE_MS < rebuiltMs;
  }

  /**
   * A shard that has gone on from an old copy may have forgotten later transactions, epochs and
   * instances of each producer. An EndTxn could then commit another transaction than it means, and
   * a new epoch could take over records that were aborted. So each row uses up its epochs, and its
   * next producer gets a new id.
   */
  private void fenceAllBefore(int shardEpoch) {
    for (String id : rows.ids()) {
      TransactionRow row = requireNonNull(rows.get(id));
      Producer nobody = producer(row.getProducer().getId(), MAX_EPOCH + 1);
      if (row.getInitialized().getShardEpoch() < shardEpoch && !row.getProducer().equals(nobody)) {
        initialize(id, row.toBuilder().clearRequest(), nobody, /* resumes= */ false);
      }
    }
  }

  RowTable<TransactionRow> rows() {
    return rows;
  }

  static boolean isOpen(TransactionRowOrBuilder row) {
    return row.getPartitionsCount() > 0;
  }

  /**
   * Whether its producer has had only errors for the open transaction. It may then never end it, as
   * kafkajs does not, and its next one takes this one's place.
   */
  static boolean isUnknownToProducer(TransactionRow row) {
    return isOpen(row) && hasOnlyFailed(row);
  }

  private static boolean hasOnlyFailed(TransactionRow row) {
    return row.hasFailedOpening() && row.getFailedOpening().equals(row.getRequest());
  }

  /**
   * Whether such a transaction has timed out, and awaits its markers. Its producer keeps its epoch
   * only if they all find it empty. One that had written in spite of the error would otherwise
   * commit the rest, so it can begin nothing meanwhile.
   */
  private static boolean isBeingWithdrawn(TransactionRow row) {
    return !isOpen(row)
        && hasOnlyFailed(row)
        && row.getProducer().equals(producerOf(row.getLast().getTransaction()))
        && row.getOwedList().stream().anyMatch(it -> it.getMarker().equals(row.getLast()));
  }

  /** Whether no earlier release has taken a request of the open transaction, uncounted. */
  static boolean isCounted(TransactionRow row) {
    return row.hasCountedRequest() && row.getCountedRequest().equals(row.getRequest());
  }

  static Producer producer(long id, int epoch) {
    return Producer.newBuilder().setId(id).setEpoch(epoch).build();
  }

  static Producer producerOf(Transaction transaction) {
    return producer(transaction.getProducerId(), transaction.getProducerEpoch());
  }

  /** Why the producer may not use the transactional id, or {@code NONE}. */
  static Errors check(@Nullable TransactionRow row, Producer producer) {
    if (row == null) {
      return Errors.INVALID_PRODUCER_ID_MAPPING;
    } else if (row.getProducer().equals(producer)) {
      return Errors.NONE;
    }
    boolean wasOwner =
        producer.getId() == row.getProducer().getId()
            || (row.hasFormerProducerId() && producer.getId() == row.getFormerProducerId());
    return wasOwner ? Errors.INVALID_PRODUCER_EPOCH : Errors.INVALID_PRODUCER_ID_MAPPING;
  }

  /** Those that are not participants yet, each once. */
  static Set<Long> missing(TransactionRow row, List<Long> partitions) {
    var missing = new LinkedHashSet<>(partitions);
    for (int i = 0; i < row.getPartitionsCount() && !missing.isEmpty(); i++) {
      missing.remove(row.getPartitions(i));
    }
    return missing;
  }

  static boolean areTooMany(TransactionRow row, Set<Long> missing) {
    return row.getPartitionsCount() + missing.size() > MAX_PARTITIONS;
  }

  /** Whether new participants must wait for markers to commit, or for the shard to have room. */
  boolean mustWait(TransactionRow row) {
    return row.getOwedCount() >= MAX_OWED || isBeingWithdrawn(row) || !rows.hasRoomToGrow();
  }

  /**
   * A deposed coordinator may have opened a transaction in a partition, under a serial that it
   * never logged. The partition will abort that and refuse its name, so each term has serials of
   * its own.
   */
  long nextSerial(TransactionRow row) {
    return Math.max(row.getSerial(), (long) shard.epoch() << Integer.SIZE) + 1;
  }

  /** Adds participants. If no transaction is open, one begins with that serial. */
  TransactionRow.Builder enrol(TransactionRow row, long serial, Set<Long> missing) {
    var next = row.toBuilder();
    if (!isOpen(row)) {
      begin(next, serial);
    } else if (isUnknownToProducer(row)) {
      begin(next, row.getSerial());
    }
    return next.addAllPartitions(missing);
  }

  private void begin(TransactionRow.Builder row, long serial) {
    row.setSerial(serial)
        .clearOffsetsAnnounced()
        .clearFailedOpening()
        .setBeganMs(clock.nowMs())
        .setBeganWallMs(shard.broker().scheduler().wallClockMs());
  }

  static Transaction nameOf(String id, TransactionRowOrBuilder row) {
    return Transaction.newBuilder()
        .setId(id)
        .setProducerId(row.getProducer().getId())
        .setProducerEpoch(row.getProducer().getEpoch())
        .setSerial(row.getSerial())
        .build();
  }

  /** Who follows the row's producer, or null while this node has no producer id to give. */
  @Nullable Producer successor(@Nullable TransactionRow row) {
    if (row != null && row.getProducer().getEpoch() < MAX_EPOCH) {
      return producer(row.getProducer().getId(), row.getProducer().getEpoch() + 1);
    }
    OptionalLong id = shard.broker().nextProducerId();
    return id.isPresent() ? producer(id.getAsLong(), 0) : null;
  }

  /** Hands the row to the next producer, which may be the same. */
  private static void succeed(TransactionRow.Builder row, Producer next) {
    Producer producer = row.getProducer();
    if (row.hasProducer() && !producer.equals(next)) {
      row.setPrevious(producer).clearAbortedSerial();
      if (producer.getId() != next.getId()) {
        row.setFormerProducerId(producer.getId());
      }
    }
    row.setProducer(next);
  }

  /**
   * Aborts any open transaction, and logs the row with its next producer.
   *
   * @param resumes whether that is the same process as the last, which is fenced otherwise
   */
  void initialize(String id, TransactionRow.Builder row, Producer next, boolean resumes) {
    Owed owed = isOpen(row) ? close(id, row, /* commit= */ false, next) : null;
    succeed(row.clearBeganWallMs(), next);
    write(id, resumes ? row : row.clearPrevious(), owed);
  }

  /** Ends the open transaction, or else an empty one, and logs the row with its next producer. */
  void decide(String id, TransactionRow.Builder row, boolean commit, Producer next) {
    if (!isOpen(row)) {
      begin(row, 0);
    }
    Owed owed = close(id, row, commit, next);
    succeed(row, next);
    write(id, row, owed);
  }

  /** Returns what the row now owes for the transaction, if it has participants. */
  private @Nullable Owed close(
      String id, TransactionRow.Builder row, boolean commit, Producer next) {
    int epoch = row.getProducer().getEpoch();
    Marker marker =
        Marker.newBuilder()
            .setTransaction(nameOf(id, row))
            .setCommit(commit)
            .setNextEpoch(next.equals(row.getProducer()) ? epoch : epoch + 1)
            .setCoordinatorEpoch(shard.epoch())
            .build();
    row.setLast(marker);
    if (commit) {
      CommitRuns.add(row, marker.getTransaction());
    } else {
      row.setAbortedSerial(row.getSerial());
    }
    shard.count(commit ? Event.TRANSACTION_COMMITTED : Event.TRANSACTION_ABORTED);
    if (!isOpen(row)) {
      return null;
    }
    Owed owed =
        Owed.newBuilder().setMarker(marker).addAllPartitions(row.getPartitionsList()).build();
    row.addOwed(owed).clearPartitions();
    return owed;
  }

  private void write(String id, TransactionRow.Builder row, @Nullable Owed owed) {
    rows.put(id, row.build());
    if (owed != null) {
      log.afterWrites(null, () -> sendMarkers(owed));
    }
  }

  /**
   * Aborts without the producer's asking. Its epoch rises, or the rest of its transaction would
   * commit as one of its own. Returns false if that must wait for a new producer id.
   */
  boolean abort(String id, TransactionRow row) {
    Producer next = successor(row);
    if (next != null) {
      decide(id, row.toBuilder(), /* commit= */ false, next);
    }
    return next != null;
  }

  /** For how long the open or last transaction has been served. */
  long ageMs(TransactionRow row) {
    return clock.nowMs() - row.getBeganMs();
  }

  private void abortOverdue() {
    rows.busyRows()
        .forEach(
            (id, row) -> {
              if (isOpen(row) && ageMs(row) > row.getTimeoutMs() && timeOut(id, row)) {
                shard.count(Event.TRANSACTION_TIMED_OUT);
              }
            });
  }

  private boolean timeOut(String id, TransactionRow row) {
    if (!isUnknownToProducer(row)) {
      return abort(id, row);
    }
    decide(id, row.toBuilder(), /* commit= */ false, row.getProducer());
    return true;
  }

  static Request markerFor(PartitionId participant, Marker marker) {
    return participant.isData()
        ? Requests.marker(marker)
        : TransactionCalls.request(TransactionCall.newBuilder().setMarker(marker));
  }

  private void sendMarkers(Owed owed) {
    var gather = new Gather();
    var replies = new ArrayList<Reply>();
    for (long packed : owed.getPartitionsList()) {
      PartitionId participant = PartitionId.unpack(packed);
      calls.send(participant, markerFor(participant, owed.getMarker()), gather.part(replies::add));
    }
    gather.then(() -> onMarked(owed, replies.stream().allMatch(Reply::getEndedEmpty)));
  }

  private void onMarked(Owed owed, boolean wasEmpty) {
    String id = owed.getMarker().getTransaction().getId();
    TransactionRow row = requireNonNull(rows.get(id));
    TransactionRow next = row.toBuilder().removeOwed(row.getOwedList().indexOf(owed)).build();
    if (!isBeingWithdrawn(row) || isBeingWithdrawn(next)) {
      rows.putLazily(id, next);
    } else if (wasEmpty) {
      rows.put(id, next);
    } else if (!abort(id, next)) {
      shard.broker().scheduler().after(ID_RETRY_MS, () -> sendMarkers(owed));
    }
  }
}
