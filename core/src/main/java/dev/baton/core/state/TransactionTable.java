package dev.baton.core.state;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.ProducerPosition;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Stability;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Begin;
import dev.baton.core.proto.Marker;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Transaction;
import dev.baton.core.proto.TransactionsState;
import dev.baton.core.proto.TransactionsState.Ended;
import dev.baton.core.proto.TransactionsState.Ongoing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that are open in one partition, at most one for each producer, and those that
 * have ended there. Only a marker ends one: a timeout here could tear a commit during a cut.
 *
 * <p>Only the latest producers' ended transactions are kept. A late request of a forgotten one can
 * open it again, but only if its coordinator took it before the end. The leader then asks the
 * coordinator, which has it aborted.
 */
public final class TransactionTable {
  static final int MAX_OPEN = 10_000;
  static final int MAX_ENDED = 256;
  static final int MAX_ABORTS_ACROSS_CHUNKS = 100_000;

  private static final int BYTES_PER_OPEN = 450;
  private static final int BYTES_PER_ENDED = 130;

  public static final Reply AWAITS_MARKER =
      Replies.of(Status.AWAITS_MARKER, "the producer's previous transaction has yet to end here");

  // By producer id, oldest first.
  private final Map<Long, Ongoing.Builder> open = new LinkedHashMap<>();
  private final SequencedMap<Long, Ended> ended = new LinkedHashMap<>();

  /** Of the open transactions that have records. */
  private final NavigableSet<Long> firstOffsets = new TreeSet<>();

  private final Aborts aborts;
  private long openBytes;

  TransactionTable(TransactionsState state) {
    for (Ongoing stored : state.getOpenList()) {
      open.put(stored.getTransaction().getProducerId(), stored.toBuilder());
      openBytes += bytesOf(stored.getTransaction());
      if (stored.hasFirstOffset()) {
        firstOffsets.add(stored.getFirstOffset());
      }
    }
    state.getEndedList().forEach(it -> ended.put(it.getProducerId(), it));
    aborts = new Aborts(state);
  }

  /** What a batch says of its transaction. An old client's does not know the serial. */
  public static Transaction nameOf(String id, long producerId, int epoch) {
    return Transaction.newBuilder()
        .setId(id)
        .setProducerId(producerId)
        .setProducerEpoch(epoch)
        .build();
  }

  /** Oldest first. One that is known only from its batches' headers has no id. */
  public List<Transaction> open() {
    return open.values().stream().map(Ongoing.Builder::getTransaction).toList();
  }

  /** Those with a record before the offset. */
  public List<Transaction> openBefore(long offset) {
    return open.values().stream()
        .filter(it -> it.hasFirstOffset() && it.getFirstOffset() < offset)
        .map(Ongoing.Builder::getTransaction)
        .toList();
  }

  /** Whether any transaction has touched the partition. */
  public boolean isUsed() {
    return hasOpen() || !ended.isEmpty();
  }

  long heapBytes() {
    return firmBytes() + (long) ended.size() * BYTES_PER_ENDED + aborts.recentBytes();
  }

  /** The part of its heap that only markers and expiry give back. */
  public long firmBytes() {
    return openBytes + aborts.acrossChunksBytes();
  }

  boolean hasOpen() {
    return !open.isEmpty();
  }

  public @Nullable Transaction openOf(long producerId) {
    Ongoing.Builder ongoing = open.get(producerId);
    return ongoing == null ? null : ongoing.getTransaction();
  }

  /** Whether the producer's open transaction was so when the partition went on after a loss. */
  public boolean isFromBeforeLoss(long producerId) {
    Ongoing.Builder ongoing = open.get(producerId);
    return ongoing != null && ongoing.getBeforeLoss();
  }

  /** Whether the producer's open transaction has neither records nor scheduled messages. */
  public boolean isEmpty(long producerId) {
    Ongoing.Builder ongoing = open.get(producerId);
    return ongoing == null || (!ongoing.hasFirstOffset() && ongoing.getWithheldCount() == 0);
  }

  /** False once it has ended, as nothing then shows what it had written. */
  boolean hasWrittenNothing(Transaction name) {
    long id = name.getProducerId();
    return !hasEnded(name, ended.get(id)) && isEmpty(id);
  }

  boolean hasRecords(long producerId) {
    return requireNonNull(open.get(producerId)).hasFirstOffset();
  }

  /** Whether an earlier transaction of its producer keeps this one from opening. */
  public boolean awaitsMarker(Transaction next) {
    Transaction current = openOf(next.getProducerId());
    return current != null && compare(next, current.getProducerEpoch(), current.getSerial()) > 0;
  }

  public Aborts aborts() {
    return aborts;
  }

  ProducerPosition withTransaction(ProducerPosition producer) {
    Ongoing.Builder ongoing = open.get(producer.id());
    return ongoing == null || !ongoing.hasFirstOffset()
        ? producer
        : new ProducerPosition(
            producer.id(),
            producer.epoch(),
            producer.lastSequence(),
            ongoing.getTransaction(),
            ongoing.getFirstOffset());
  }

  Stability stability() {
    var stability =
        new Stability(
            firstOffsets.isEmpty() ? Long.MAX_VALUE : firstOffsets.first(), aborts.endOffset());
    return stability.equals(Stability.PLAIN) ? Stability.PLAIN : stability;
  }

  Reply begin(Begin begin) {
    Transaction name = begin.getTransaction();
    if (name.equals(openOf(name.getProducerId()))) {
      return Replies.OK;
    }
    Reply refusal = refusalToOpen(name, true);
    if (refusal != null) {
      return refusal;
    }
    join(name);
    if (begin.hasAppendTimeMs()) {
      ongoing(name.getProducerId())
          .setBeganMs(begin.getAppendTimeMs())
          .setAbortedSerial(begin.getAbortedSerial());
    }
    return Replies.OK;
  }

  /**
   * The answer for a batch that can neither join its transaction nor open it, or null. ACLs cover
   * only the transactional id, so the producer's id alone lets no batch in.
   */
  @Nullable Reply refusalOfBatch(Transaction name, boolean opens) {
    Transaction current = openOf(name.getProducerId());
    boolean joins =
        current != null
            && current.getProducerEpoch() == name.getProducerEpoch()
            && current.getId().equals(name.getId())
            // An old client's batch may belong to a later one, whose Begin has been lost.
            && !isFromBeforeLoss(name.getProducerId());
    return joins ? null : refusalToOpen(name, opens);
  }

  private @Nullable Reply refusalToOpen(Transaction name, boolean mayOpen) {
    Transaction current = openOf(name.getProducerId());
    Ended last = ended.get(name.getProducerId());
    int epoch =
        Math.max(
            current == null ? 0 : current.getProducerEpoch(),
            last == null ? 0 : last.getNextEpoch());
    if (name.getProducerEpoch() < epoch) {
      return Replies.of(Status.STALE_PRODUCER_EPOCH, "the producer is at epoch " + epoch);
    }
    if (!mayOpen || hasEnded(name, last) || (current != null && !awaitsMarker(name))) {
      return Replies.of(Status.NOT_IN_TRANSACTION, "the transaction is not open in this partition");
    }
    // The next transaction can overtake a commit's marker, so it must not abort what is open.
    if (current != null) {
      return AWAITS_MARKER;
    }
    if (open.size() >= MAX_OPEN) {
      return Replies.of(Status.OVERLOADED, "the partition has " + MAX_OPEN + " open transactions");
    }
    return aborts.countAcrossChunks() < MAX_ABORTS_ACROSS_CHUNKS
        ? null
        : Replies.of(
            Status.OVERLOADED,
            "the partition retains too many long aborted transactions: delete its oldest records");
  }

  /** Opens the transaction, unless its producer has one open. */
  void join(Transaction name) {
    if (!open.containsKey(name.getProducerId())) {
      open.put(name.getProducerId(), Ongoing.newBuilder().setTransaction(name));
      openBytes += bytesOf(name);
    }
  }

  /** What an open transaction takes of the heap, without its scheduled messages. */
  public static long bytesOf(Transaction name) {
    return BYTES_PER_OPEN + 2L * name.getId().length();
  }

  /** Notes a batch of an open transaction, and returns whether it is the first. */
  boolean addBatch(long producerId, long offset) {
    Ongoing.Builder ongoing = requireNonNull(open.get(producerId));
    if (ongoing.hasFirstOffset()) {
      return false;
    }
    ongoing.setFirstOffset(offset);
    return firstOffsets.add(offset);
  }

  /** The record of a producer's open transaction, in which the schedule lists its messages. */
  Ongoing.Builder ongoing(long producerId) {
    return requireNonNull(open.get(producerId));
  }

  /**
   * Gives the transaction that the marker ends, if that is open. A repeated marker must not end the
   * producer's next one.
   */
  @Nullable Ongoing end(Marker marker) {
    Transaction name = marker.getTransaction();
    noteEnded(name, marker.getNextEpoch());
    Transaction current = openOf(name.getProducerId());
    if (current == null || compare(name, current.getProducerEpoch(), current.getSerial()) != 0) {
      return null;
    }
    Ongoing ongoing = requireNonNull(open.remove(name.getProducerId())).build();
    openBytes -= bytesOf(current);
    if (ongoing.hasFirstOffset()) {
      firstOffsets.remove(ongoing.getFirstOffset());
    }
    return ongoing;
  }

  void addAborted(Ongoing ongoing, long markerOffset, long chunkFrom, boolean sketches) {
    aborts.add(
        AbortedTransaction.newBuilder()
            .setProducerId(ongoing.getTransaction().getProducerId())
            .setFirstOffset(ongoing.getFirstOffset())
            .setMarkerOffset(markerOffset)
            .build(),
        chunkFrom,
        sketches);
  }

  /** Both lists only save work: a question to a coordinator, and a search of the records. */
  void shrinkTo(long bytes) {
    while (heapBytes() > bytes && ended.size() > 1) {
      ended.pollFirstEntry();
    }
    aborts.shrinkBy(heapBytes() - bytes);
  }

  private void noteEnded(Transaction name, int nextEpoch) {
    Ended last = ended.get(name.getProducerId());
    Ended.Builder row =
        last == null ? Ended.newBuilder().setProducerId(name.getProducerId()) : last.toBuilder();
    if (!hasEnded(name, last)) {
      row.setEpoch(name.getProducerEpoch()).setSerial(name.getSerial());
    }
    row.setNextEpoch(Math.max(row.getNextEpoch(), Math.max(row.getEpoch(), nextEpoch)));
    ended.putLast(name.getProducerId(), row.build());
    if (ended.size() > MAX_ENDED) {
      ended.pollFirstEntry();
    }
  }

  TransactionsState state() {
    var state = TransactionsState.newBuilder().addAllEnded(ended.values());
    open.values().forEach(state::addOpen);
    aborts.writeTo(state);
    return state.build();
  }

  private static boolean hasEnded(Transaction name, @Nullable Ended last) {
    return last != null && compare(name, last.getEpoch(), last.getSerial()) <= 0;
  }

  private static int compare(Transaction name, int epoch, long serial) {
    return name.getProducerEpoch() == epoch
        ? Long.compare(name.getSerial(), serial)
        : Integer.compare(name.getProducerEpoch(), epoch);
  }
}
