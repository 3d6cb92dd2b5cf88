package dev.baton.core.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.codec.RecordsView;
import dev.baton.core.model.Hot;
import dev.baton.core.model.ProducerPosition;
import dev.baton.core.model.ProducerRanges;
import dev.baton.core.model.Replies;
import dev.baton.core.model.SplitBatches;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.ForgetProducers;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.Producer;
import dev.baton.core.proto.ProducerRange;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Refusal;
import dev.baton.core.proto.Refuse;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The idempotent producers of one partition.
 *
 * <p>To forget a producer that is still retrying would store its batch twice. So producers age by
 * the time that leaders have measured between batches, which no setting of a clock can change, and
 * a batch adds one week at most. A producer goes after 26 idle weeks, or when a leader needs room
 * and has it forgotten. From feature level 11 it is first kept among the {@link IdleProducers}.
 * After that its batches are refused, until it starts a new epoch.
 *
 * <p>Logs from below feature level 4 must replay as they were first folded. So until its first
 * entry of that level a table evicts by itself, and keeps no record of whom: see {@link
 * #hasUnrecordedLoss}.
 */
public final class ProducerTable {
  public static final Reply FORGOTTEN =
      Replies.of(
          Status.PRODUCER_FORGOTTEN,
          "the partition may have forgotten this idle producer, which must start a new epoch");

  private static final int MAX_RANGES = 1_024;
  private static final int LEGACY_MAX_PRODUCERS = 250_000;
  private static final int LEGACY_EVICTED_AT_ONCE = 5_000;

  private static final long WEEK_MS = 7 * 24 * 3_600_000L;
  private static final int SHRINK_AFTER_WEEKS = 2;
  private static final int FORGET_AFTER_WEEKS = 26;

  /** By producer id. See {@link Sequences}. */
  @Hot private final Long2ObjectHashMap<byte[]> rows = new Long2ObjectHashMap<>();

  /** They may also cover producers that never wrote here, which lose nothing by a new epoch. */
  private List<ProducerRange> forgotten;

  /** Those forgotten below feature level 4. Replicas differ in this, so no verdict rests on it. */
  private List<ProducerRange> unrecorded;

  /**
   * Those that have sent a batch in a transaction, by rising id. A new client has an epoch for
   * each, and a joined range with such an epoch would bar other producers for thousands of theirs.
   * So these are forgotten as of epoch zero, and {@link TransactionTable} keeps their late batches
   * out.
   */
  @Hot private final Set<Long> transactional;

  private final IdleProducers idle;
  @Hot private final Refusals refusals;
  @Hot private final RowOwners owners;
  private final LongPredicate isInTransaction;
  private boolean legacy;
  private boolean keepsIdle;
  private int week;
  private long weekStartMs;
  private long steadyMs;

  ProducerTable(DataState state) {
    this(state, _ -> false);
  }

  /**
   * A producer is never forgotten inside a transaction, whose retries could then be stored twice.
   */
  ProducerTable(DataState state, LongPredicate isInTransaction) {
    this.isInTransaction = isInTransaction;
    legacy = !state.hasProducerRows();
    week = state.getWeek();
    weekStartMs = state.getWeekStartMs();
    steadyMs = state.getSteadyMs();
    forgotten = state.getForgottenList();
    unrecorded = state.getEvictedList();
    transactional = new TreeSet<>(state.getTransactionalProducersList());
    idle = new IdleProducers(state);
    keepsIdle = state.getKeepsIdleProducers();
    refusals = new Refusals(state.getRefusalsList());
    owners = new RowOwners(this, rows, refusals, transactional);
    for (Producer stored : state.getProducersList()) {
      rows.put(stored.getId(), Sequences.of(stored).pack(Sequences.NO_ROW));
    }
    readRows(state.getProducerRows().toByteArray());
  }

  /** A producer counts once more while a refusal of its batches is kept. */
  public int size() {
    return rows.size() + refusals.size();
  }

  /** The room that is taken by the producers without a row. */
  public long idleBytes() {
    return idle.bytes();
  }

  /** See {@link IdleProducers}. */
  public boolean mayHaveDropped(long id, int epoch) {
    return idle.mayHaveDropped(id, epoch);
  }

  /** Whether taking this batch could add a producer to the table. */
  public boolean isNewcomer(long id, int epoch) {
    return !rows.containsKey(id) && !hasForgotten(id, epoch);
  }

  /** Whether this replica saw the producer go, and the fold would take it for a new one. */
  public boolean hasUnrecordedLoss(long id, int epoch) {
    return !unrecorded.isEmpty()
        && !rows.containsKey(id)
        && ProducerRanges.cover(unrecorded, id, epoch);
  }

  /** Every entry of feature level 4 that concerns the table calls this first. */
  void leaveLegacyRules() {
    legacy = false;
  }

  /**
   * Moves the table's time on to a batch's, and returns it.
   *
   * @param elapsedMs negative for an entry from below feature level 3, which has only the wall
   *     clock's time
   */
  long advance(long elapsedMs, long wallClockMs) {
    steadyMs += Math.max(elapsedMs, 0);
    return elapsedMs >= 0 || steadyMs > 0 ? steadyMs : wallClockMs;
  }

  /**
   * Returns the answer for a batch that must not be stored, or null after noting its offset.
   *
   * @param resumes whether an unknown producer may begin with this batch, whatever its sequence
   * @param node the one that received the batch
   */
  @Nullable Reply admit(
      long id,
      int epoch,
      int first,
      int count,
      int fingerprint,
      boolean resumes,
      int node,
      long offset,
      long nowMs) {
    return hasForgotten(id, epoch)
        ? FORGOTTEN
        : sequence(id, epoch, first, count, fingerprint, resumes, node, offset, nowMs);
  }

  /**
   * The same for a batch that its transaction takes. An old client numbers on across transactions,
   * and may never start an epoch, so once forgotten it resumes at any sequence.
   */
  @Nullable Reply admitInTransaction(RecordsView sent, boolean resumes, long offset, long nowMs) {
    long id = sent.producerId;
    boolean numbersOn = !requireNonNull(sent.transactional).getOpens() && hasForgotten(id, 0);
    Reply verdict =
        sequence(
            id,
            sent.producerEpoch,
            sent.firstSequence,
            sent.count,
            sent.fingerprint,
            resumes || numbersOn,
            sent.receivedBy,
            offset,
            nowMs);
    if (verdict == null) {
      transactional.add(id);
    }
    return verdict;
  }

  /**
   * A plain batch passes no coordinator, so anyone may give it any id and epoch. That epoch must
   * not fence a transactional producer, whether it comes after that one's first batch or before.
   *
   * @return the answer for a batch that must not be stored, or null
   */
  @Nullable Reply keepEpochForCoordinator(RecordsView sent) {
    if (sent.transactional == null && transactional.isEmpty()) {
      return null;
    }
    byte[] row = rows.get(sent.producerId);
    int epoch = row == null ? sent.producerEpoch : Sequences.epochOf(row);
    if (sent.transactional == null) {
      return sent.producerEpoch > epoch && transactional.contains(sent.producerId)
          ? Replies.refused("only a transaction can start an epoch of a transactional producer")
          : null;
    }
    if (sent.producerEpoch < epoch && !transactional.contains(sent.producerId)) {
      rows.remove(sent.producerId);
    }
    return null;
  }

  RowOwners owners() {
    return owners;
  }

  /** Whether the producer's next sequence in that epoch lies beyond this one. */
  public boolean hasPassed(long id, int epoch, int sequence) {
    byte[] row = rows.get(id);
    return row != null && Sequences.isBehind(row, epoch, sequence);
  }

  /** Sequences wrap. */
  public static boolean precedes(int sequence, int other) {
    return Sequences.precedes(sequence, other);
  }

  public boolean hasForgotten(long id, int epoch) {
    return !forgotten.isEmpty()
        && !rows.containsKey(id)
        && ProducerRanges.cover(forgotten, id, epoch)
        && !idle.has(id);
  }

  /** Every entry of feature level 11 that can remove a row calls this first. */
  void keepIdle() {
    keepsIdle = true;
  }

  /** Gives an idle producer its row back. Whatever may make a row calls this first. */
  public void recall(long id) {
    if (idle.isEmpty() || rows.containsKey(id)) {
      return;
    }
    IdleProducers.Idle found = idle.remove(id);
    if (found != null) {
      rows.put(id, Sequences.rowOf(found, week, (int) (steadyMs / 1000)));
      if (found.refusal() != null) {
        refusals.put(found.refusal());
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // The same array means that it was changed in place.
  private @Nullable Reply sequence(
      long id,
      int epoch,
      int first,
      int count,
      int fingerprint,
      boolean resumes,
      int node,
      long offset,
      long nowMs) {
    byte[] row = rows.get(id);
    Sequences known = row == null ? null : Sequences.of(row);
    Reply verdict = judge(id, known, epoch, first, count, fingerprint, resumes);
    if (verdict != null) {
      return verdict;
    }
    if (known == null || epoch > known.epoch()) {
      known = Sequences.startingAt(epoch, first);
    }
    boolean newWeek = Math.abs(nowMs - weekStartMs) >= WEEK_MS;
    known.add(offset, count, fingerprint, node, newWeek ? week + 1 : week, (int) (nowMs / 1000));
    byte[] packed = known.pack(row == null ? Sequences.NO_ROW : row);
    if (packed != row) {
      rows.put(id, packed);
    }
    refusals.onStored(id, epoch, known.next());
    if (newWeek) {
      startWeek(nowMs);
    }
    if (legacy && rows.size() > LEGACY_MAX_PRODUCERS) {
      forgetIdlest(LEGACY_EVICTED_AT_ONCE, Long.MAX_VALUE);
    }
    return null;
  }

  /** The answer for a batch that is not its producer's next, or null. */
  private @Nullable Reply judge(
      long id,
      @Nullable Sequences known,
      int epoch,
      int first,
      int count,
      int fingerprint,
      boolean resumes) {
    if (known != null && epoch < known.epoch()) {
      return Replies.of(Status.STALE_PRODUCER_EPOCH, "the producer is at epoch " + known.epoch())
          .toBuilder()
          .setWasForgotten(
              ProducerRanges.cover(forgotten, id, epoch)
                  || ProducerRanges.cover(unrecorded, id, epoch))
          .build();
    }
    if (known != null && epoch == known.epoch()) {
      return known.judge(first, count, fingerprint);
    }
    // Taking any other start would let a second batch in ahead of a first that was delayed.
    return first == 0 || (known == null && resumes && !legacy)
        ? null
        : Replies.of(Status.SEQUENCE_GAP, "expected sequence 0, not " + first);
  }

  /** What {@link #admit} would answer. It changes nothing. */
  @Nullable Reply verdictOn(Records sent) {
    long id = sent.getProducerId();
    if (hasForgotten(id, sent.getProducerEpoch())) {
      return FORGOTTEN;
    }
    byte[] row = rows.get(id);
    IdleProducers.Idle resting = row == null ? idle.find(id) : null;
    if (resting != null) {
      row = Sequences.rowOf(resting, week, 0);
    }
    return judge(
        id,
        row == null ? null : Sequences.of(row),
        sent.getProducerEpoch(),
        sent.getFirstSequence(),
        sent.getCount(),
        sent.getFingerprint(),
        sent.getPredecessor() == Records.Predecessor.NONE);
  }

  /**
   * Makes a batch that Apache Kafka has stored known to its retries. Kafka has judged it already,
   * and its cleaner leaves gaps in the sequences, so nothing is checked.
   */
  void noteImported(long id, int epoch, int first, int count, int fingerprint, long offset) {
    leaveLegacyRules();
    recall(id);
    byte[] row = rows.getOrDefault(id, Sequences.NO_ROW);
    Sequences known =
        row.length == 0 || Sequences.of(row).epoch() != epoch
            ? Sequences.startingAt(epoch, 0)
            : Sequences.of(row);
    known.skipStoredTo(first).add(offset, count, fingerprint, 0, week, (int) (steadyMs / 1000));
    rows.put(id, known.pack(row));
    refusals.onStored(id, epoch, known.next());
  }

  /** The same for a producer that Kafka remembers, though its batches have expired there. */
  void seed(long id, int epoch, int nextSequence) {
    recall(id);
    byte[] row = rows.get(id);
    if (row == null
        || Sequences.of(row).epoch() < epoch
        || (Sequences.of(row).epoch() == epoch
            && Sequences.precedes(Sequences.of(row).next(), nextSequence))) {
      noteImported(id, epoch, nextSequence, 0, 0, DataContent.NO_OFFSET);
    }
  }

  /** Drops all but these producers, and those with a batch from the offset on. They can resume. */
  void dropOthers(Set<Long> kept, long offset) {
    for (long id : ids()) {
      if (!kept.contains(id) && !hasBatchFrom(id, offset)) {
        rows.remove(id);
      }
    }
  }

  /** The header of each producer's last batch, if that had offsets in this range. */
  List<KafkaBatch.Builder> lastBatches(long from, long to) {
    var found = new ArrayList<KafkaBatch.Builder>();
    rows.forEachLong(
        (id, row) -> {
          KafkaBatch.Builder last = Sequences.of(row).lastBatchIn(from, to);
          if (last != null) {
            found.add(last.setProducerId(id));
          }
        });
    return found;
  }

  /** The fold of a refusal: REFUSED if it stands, and else what the batch's producer is told. */
  Reply refuse(Refuse batch, long index) {
    leaveLegacyRules();
    long nowMs = advance(batch.getElapsedMs(), 0);
    long id = batch.getProducerId();
    recall(id);
    int epoch = batch.getProducerEpoch();
    int first = batch.getFirstSequence();
    Reply stored =
        acknowledgement(
            id, batch.getOwner(), epoch, first, batch.getCount(), batch.getFingerprint());
    if (stored != null) {
      return stored;
    }
    if (owners().hasOtherOwner(id, batch.getOwner())) {
      // A refusal does not show that a coordinator has enrolled its batch, so it takes no id over.
      return batch.getTransactional() ? Replies.of(Status.REFUSED) : RowOwners.OTHER_OWNER;
    }
    if (batch.getForGap() && first == nextSequence(id, epoch)) {
      return Replies.of(Status.NOT_YET, "the gap before the batch has just closed");
    }
    byte[] row = rows.get(id);
    if (row == null
        ? !batch.getTransactional() && ProducerRanges.cover(forgotten, id, epoch)
        : epoch < Sequences.of(row).epoch()) {
      // No batch of that epoch is stored any more.
      return Replies.of(Status.REFUSED);
    }
    if (batch.getTransactional()) {
      transactional.add(id);
    }
    refusals.add(batch, index, Sequences.activeAt(week, (int) (nowMs / 1000)));
    return Reply.newBuilder().setStatus(Status.REFUSED).setRefusedAtIndex(index).build();
  }

  /** The answer for a batch that {@link #admit} could store though it was refused, or null. */
  @Nullable Reply bar(
      long id, int epoch, int first, int fingerprint, boolean resumes, long sentAfterIndex) {
    Reply barred = refusals.bar(id, epoch, first, fingerprint, sentAfterIndex);
    return barred != null && (resumes || first == nextSequence(id, epoch)) ? barred : null;
  }

  /**
   * The acknowledgement of a batch that is stored already, or null. It changes nothing. In another
   * owner's row the records must match, as after a producer has logged in under a new name.
   */
  @Nullable Reply acknowledgement(
      long id, int sender, int epoch, int first, int count, int fingerprint) {
    if (!hasPassed(id, epoch, first)) {
      return null;
    }
    Reply verdict = requireNonNull(Sequences.of(row(id)).judge(first, count, fingerprint));
    return Replies.isOk(verdict)
            && !(verdict.getPresumedRetry() && owners().hasOtherOwner(id, sender))
        ? verdict
        : null;
  }

  /** Zero for a producer that is not known in that epoch. */
  public int nextSequence(long id, int epoch) {
    byte[] row = rows.get(id);
    return row == null || Sequences.of(row).epoch() != epoch ? 0 : Sequences.of(row).next();
  }

  boolean hasBatchFrom(long id, long offset) {
    byte[] row = rows.get(id);
    return row != null && Sequences.of(row).hasBatchFrom(offset);
  }

  /** Drops a row that a producer has gone past with batches that were lost, so it can resume. */
  void dropIfOutrun(long id, int epoch, int first) {
    byte[] row = rows.get(id);
    if (row == null || legacy) {
      return;
    }
    Sequences known = Sequences.of(row);
    Reply verdict = epoch == known.epoch() ? known.judge(first, 1, 0) : null;
    if (epoch > known.epoch() || (verdict != null && verdict.getStatus() == Status.SEQUENCE_GAP)) {
      rows.remove(id);
    }
  }

  /** As {@link #dropIfOutrun}, but within an epoch its batches stay known to their retries. */
  void skipIfOutrun(long id, int epoch, int first) {
    byte[] row = rows.get(id);
    dropIfOutrun(id, epoch, first);
    if (row != null && !rows.containsKey(id) && Sequences.of(row).epoch() == epoch) {
      rows.put(id, Sequences.of(row).resumingAt(first).pack(row));
    }
  }

  /** Whether a recovery has kept a later batch of this producer, and not this one. */
  public boolean wasSkippedByRecovery(Records sent) {
    byte[] row = rows.get(sent.getProducerId());
    return row != null
        && Sequences.isBehind(row, sent.getProducerEpoch(), sent.getFirstSequence())
        && Sequences.of(row).wasSkippedByRecovery(sent.getFirstSequence(), sent.getCount());
  }

  Reply forget(ForgetProducers order) {
    leaveLegacyRules();
    keepsIdle = order.getKeepsIdle();
    long nowMs = advance(order.getElapsedMs(), 0);
    if (Math.abs(nowMs - weekStartMs) >= WEEK_MS) {
      startWeek(nowMs);
    }
    long idleBefore = idleBefore(nowMs, order.getIdleMs());
    int gone = forgetOnlyRefused(idleBefore) + forgetIdlest(order.getAtMost(), idleBefore);
    return gone > 0 ? Replies.OK : Replies.of(Status.NOT_YET, "no producer is idle");
  }

  /** By id, and without the stand-ins of {@link SplitBatches}. */
  public List<ProducerPosition> positions() {
    var positions = new ArrayList<ProducerPosition>();
    for (long id : ids()) {
      if (!SplitBatches.isStandIn(id)) {
        Sequences known = Sequences.of(row(id));
        positions.add(
            new ProducerPosition(id, known.epoch(), (known.next() - 1) & Integer.MAX_VALUE));
      }
    }
    return positions;
  }

  /** A few ranges that cover all who have written here, in any epoch. */
  List<ProducerRange> everyone() {
    int any = Short.MAX_VALUE;
    return ProducerRanges.union(
        Stream.concat(forgotten.stream(), idle.everyone().stream())
            .map(range -> range.toBuilder().setEpoch(any).build())
            .toList(),
        Arrays.stream(ids()).mapToObj(id -> ProducerRanges.only(id, any)).toList(),
        ProducerRanges.FEW);
  }

  void writeTo(DataState.Builder state) {
    state.setWeek(week).setWeekStartMs(weekStartMs).setSteadyMs(steadyMs);
    state.addAllForgotten(forgotten).addAllEvicted(unrecorded).addAllRefusals(refusals.all());
    state.addAllTransactionalProducers(transactional);
    idle.writeTo(state.setKeepsIdleProducers(keepsIdle));
    if (legacy) {
      for (long id : ids()) {
        state.addProducers(Sequences.of(row(id)).stored().setId(id));
      }
    } else {
      writeRows(state);
    }
  }

  private void writeRows(DataState.Builder state) {
    long[] ids = ids();
    byte[][] sorted = new byte[ids.length][];
    Arrays.setAll(sorted, i -> row(ids[i]));
    byte[] all =
        new byte[Arrays.stream(sorted).mapToInt(row -> Varints.MAX_BYTES + row.length).sum()];
    var out = new Varints().at(all, 0);
    for (int i = 0; i < ids.length; i++) {
      out.write(ids[i] - (i == 0 ? 0 : ids[i - 1]));
      int length = Sequences.rowLength(sorted[i], 0);
      System.arraycopy(sorted[i], 0, all, out.position(), length);
      out.at(all, out.position() + length);
    }
    state.setProducerRows(UnsafeByteOperations.unsafeWrap(all, 0, out.position()));
  }

  private void readRows(byte[] all) {
    var in = new Varints().at(all, 0);
    for (long id = 0; in.position() < all.length; ) {
      id += in.read();
      int end = in.position() + Sequences.rowLength(all, in.position());
      rows.put(id, Arrays.copyOfRange(all, in.position(), end));
      in.at(all, end);
    }
  }

  /** Sorted, as the map's own order depends on its past, which differs between replicas. */
  private long[] ids() {
    long[] ids = new long[rows.size()];
    var keys = rows.keySet().iterator();
    Arrays.setAll(ids, _ -> keys.nextLong());
    Arrays.sort(ids);
    return ids;
  }

  private byte[] row(long id) {
    return requireNonNull(rows.get(id));
  }

  private static long lastActive(byte[] row) {
    return Sequences.of(row).lastActive();
  }

  /** Whoever was last active before this has been idle for at least that long. */
  private long idleBefore(long nowMs, long idleMs) {
    long sinceMs = nowMs - idleMs;
    // The seconds of an earlier week may be a wall clock's, and then make a producer seem younger.
    return Sequences.activeAt(sinceMs >= weekStartMs ? week : week - 1, (int) (sinceMs / 1000));
  }

  /** Among equally idle ones, the lowest ids go. Returns how many went. */
  private int forgetIdlest(int atMost, long activeBefore) {
    long[] ids = ids();
    long[] times =
        Arrays.stream(ids)
            .map(id -> isInTransaction.test(id) ? Long.MAX_VALUE : lastActive(row(id)))
            .toArray();
    long[] going = Arrays.stream(times).filter(at -> at < activeBefore).sorted().toArray();
    int count = Math.min(atMost, going.length);
    if (count == 0) {
      return 0;
    }
    long latest = going[count - 1];
    long ties = Arrays.stream(going, 0, count).filter(at -> at == latest).count();
    List<Long> gone = new ArrayList<>();
    for (int i = 0; i < ids.length; i++) {
      if (times[i] < latest || (times[i] == latest && ties-- > 0)) {
        gone.add(ids[i]);
      }
    }
    removeAll(gone);
    return count;
  }

  /** Forgets the producers that have been refused and have stored nothing. Returns how many. */
  private int forgetOnlyRefused(long activeBefore) {
    List<Long> ids =
        refusals.all().stream()
            .filter(it -> it.getActiveAt() < activeBefore && !rows.containsKey(it.getProducerId()))
            .map(Refusal::getProducerId)
            .toList();
    record(ids.stream().map(id -> rangeOf(id, refusals.remove(id))).toList());
    return ids.size();
  }

  private void startWeek(long nowMs) {
    week++;
    weekStartMs = nowMs;
    forgetOnlyRefused(Sequences.activeAt(week - FORGET_AFTER_WEEKS, 0));
    List<Long> gone = new ArrayList<>();
    for (long id : ids()) {
      Sequences known = Sequences.of(row(id));
      if (week - known.week() > FORGET_AFTER_WEEKS && !isInTransaction.test(id)) {
        gone.add(id);
      } else if (week - known.week() > SHRINK_AFTER_WEEKS) {
        rows.put(id, known.shrunkToLastBatch().pack(row(id)));
      }
    }
    removeAll(gone);
  }

  private void removeAll(List<Long> ids) {
    int size = rows.size();
    var kept = new ArrayList<IdleProducers.Idle>();
    var gone = new ArrayList<ProducerRange>();
    for (long id : ids) {
      if (keepsIdle && !transactional.contains(id)) {
        kept.add(Sequences.idleOf(id, requireNonNull(rows.remove(id)), refusals.of(id)));
        refusals.remove(id);
      } else {
        gone.add(remove(id));
      }
    }
    gone.addAll(idle.add(kept, size));
    record(gone);
    // A map never shrinks by itself, and a node's bound counts producers.
    rows.compact();
  }

  /** The range takes the place of the producer's refusals too, as it bars all of their epochs. */
  private ProducerRange remove(long id) {
    int epoch = Sequences.of(requireNonNull(rows.remove(id))).epoch();
    return rangeOf(id, Math.max(epoch, refusals.remove(id)));
  }

  private ProducerRange rangeOf(long id, int epoch) {
    return ProducerRanges.only(id, transactional.remove(id) ? 0 : epoch);
  }

  private void record(List<ProducerRange> gone) {
    if (gone.isEmpty()) {
      return;
    }
    if (legacy) {
      unrecorded = ProducerRanges.union(unrecorded, gone, MAX_RANGES);
    } else {
      forgotten = ProducerRanges.union(forgotten, gone, MAX_RANGES);
    }
  }
}
