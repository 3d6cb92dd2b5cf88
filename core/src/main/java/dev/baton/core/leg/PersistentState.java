package dev.baton.core.leg;

import static dev.baton.core.model.Invariants.check;
import static dev.baton.core.proto.JournalRecord.Entries.COMMIT_INDEX_FIELD_NUMBER;
import static dev.baton.core.proto.JournalRecord.Entries.FIRST_INDEX_FIELD_NUMBER;

import dev.baton.core.codec.AppendMessage;
import dev.baton.core.codec.EncodedEntry;
import dev.baton.core.codec.EntryPool;
import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.model.Ballot;
import dev.baton.core.model.Hot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.BatchSink;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Entry.BodyCase;
import dev.baton.core.proto.Gap;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.state.History;
import dev.baton.core.state.PartitionState;
import dev.baton.core.state.TermHistory;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a replica must remember: its state, the log beyond it, and its vote. Every change is written
 * to the journal, and replay takes the same steps as the live change did.
 */
final class PersistentState {
  /** Hears the outcome of each entry as it is folded in. */
  interface Outcomes {
    Outcomes IGNORE = (_, _) -> {};

    void accept(long index, Reply reply);
  }

  /** One serves for all appends, as the journal uses it only inside the call. */
  private final class EntriesRecord implements Consumer<ProtoWriter> {
    long firstIndex;
    long committedThrough;

    @Override
    public void accept(ProtoWriter out) {
      writeHead(out);
      int entries = out.begin(JournalRecord.ENTRIES_FIELD_NUMBER);
      out.number(FIRST_INDEX_FIELD_NUMBER, firstIndex);
      writeEntries(firstIndex, JournalRecord.Entries.ENTRIES_FIELD_NUMBER, out);
      out.number(COMMIT_INDEX_FIELD_NUMBER, committedThrough);
      if (storeThrough < committedThrough) {
        out.number(JournalRecord.Entries.UNSTORED_FROM_FIELD_NUMBER, storeThrough + 1);
      }
      out.end(entries);
    }
  }

  private static final int MAX_LOADED_ENTRIES = 16;

  private final PartitionId id;
  private final Host host;
  private final EntryPool pool;
  @Hot private final Log log;
  @Hot private final EntriesRecord entriesRecord = new EntriesRecord();
  private BatchSink toStore;
  private PartitionState state;
  private JournalRecord.Vote vote = JournalRecord.Vote.getDefaultInstance();

  /** Most replicas never need it. */
  @Hot private @Nullable UnsettledWrites unsettled;

  // Derived from the state and the vote. Every message reads them, so they lie close at hand.
  private long commitIndex;
  private Leg leg = Leg.getDefaultInstance();
  private long legNumber;
  private long term;
  private boolean isMember;

  /** The records of later entries are folded in without being stored. */
  private long storeThrough = Long.MAX_VALUE;

  private boolean compactionChanged;

  /** The last entry that only the loop by itself may send, fold in or forget. */
  private long lastLoopOnlyIndex;

  PersistentState(Host host, EntryPool pool, BatchSink store, Snapshot snapshot) {
    this.host = host;
    this.pool = pool;
    this.id = Routes.partition(snapshot.getRoute());
    this.state = new PartitionState(snapshot);
    this.log = new Log(pool, state.index(), state.ballot());
    this.toStore = store;
    derive();
  }

  PartitionState state() {
    return state;
  }

  /** Where the fold puts batches from now on. */
  void setStore(BatchSink store) {
    toStore = store;
  }

  Log log() {
    return log;
  }

  UnsettledWrites unsettled() {
    if (unsettled == null) {
      unsettled = new UnsettledWrites(host);
    }
    return unsettled;
  }

  boolean hasUnsettled() {
    return unsettled != null && !unsettled.isEmpty();
  }

  /** Committed entries are folded in at once, so this is also the state's index. */
  long commitIndex() {
    return commitIndex;
  }

  Leg leg() {
    return leg;
  }

  long legNumber() {
    return legNumber;
  }

  /** Whether the leg is in force, and names this node. */
  boolean isMember() {
    return isMember;
  }

  Ballot lastBallot() {
    return log.ballot(log.lastIndex());
  }

  /** The latest term of this leg that the replica knows of. */
  long term() {
    return term;
  }

  /** Votes are cast for an incarnation, since a restarted candidate may forget what it wrote. */
  boolean mayVoteFor(Member candidate) {
    boolean voted = vote.getLeg() == legNumber && vote.getTerm() == term;
    return !voted || !vote.hasCandidate() || vote.getCandidate().equals(candidate);
  }

  void enterTerm(long term, @Nullable Member candidate) {
    check(term >= term(), "terms only rise", id);
    var next = JournalRecord.Vote.newBuilder().setLeg(legNumber).setTerm(term);
    vote = (candidate == null ? next : next.setCandidate(candidate)).build();
    derive();
    write(JournalRecord.newBuilder().setVote(vote));
  }

  /** The folds of these change only their partition, and its end of the store. */
  static boolean mayBeUsedForked(BodyCase body, int entryBytes) {
    return (body == BodyCase.RECORDS || body == BodyCase.COMMIT)
        && entryBytes <= EntryPool.MAX_SMALL_BYTES;
  }

  /** Whether that holds for every entry in memory. */
  boolean mayBeUsedForked() {
    return lastLoopOnlyIndex <= log.baseIndex();
  }

  /** If so, no entry in memory need be read to learn that it is a batch or a commit. */
  boolean hasOnlyClientWrites() {
    return mayBeUsedForked();
  }

  /** Keeps forked code from this log until its present last entry is forgotten. */
  void keepOnLoop() {
    lastLoopOnlyIndex = log.lastIndex();
  }

  /** Loads the first entries that a fold up to an index will read. See {@link Prefetcher}. */
  int loadUnfolded(long through) {
    long last = Math.min(Math.min(through, log.lastIndex()), commitIndex + MAX_LOADED_ENTRIES);
    int loaded = 0;
    for (long index = commitIndex + 1; index <= last; index++) {
      loaded += pool.loadEnds(log.handle(index));
    }
    for (long index = commitIndex + 1; index <= last; index++) {
      loaded += pool.load(log.handle(index));
    }
    return loaded;
  }

  /** Whether the entries continue this log, and contradict nothing that has committed. */
  boolean continuesWith(AppendMessage append) {
    long previous = append.previousIndex;
    if (previous > log.lastIndex()
        || (previous >= log.baseIndex()
            && !log.matches(previous, append.previousLeg, append.previousTerm))) {
      return false;
    }
    // Two logs that agree at one index agree at all before it.
    long overlap = Math.min(previous + append.entries.size(), commitIndex());
    return overlap <= previous
        || overlap < log.baseIndex()
        || isInLog(overlap, append.entries.get((int) (overlap - previous - 1)));
  }

  /** Appends the leader's own entry, which it has put in the pool. */
  void append(long handle, long entryLeg, long entryTerm, BodyCase body) {
    check(entryLeg == legNumber && entryTerm == term, "only the latest term appends", id);
    addToLog(handle, entryLeg, entryTerm, body);
    writeEntriesFrom(log.lastIndex(), commitIndex());
  }

  /**
   * Copies those entries up to an index that continue this log, replacing a tail that differs.
   *
   * @param committedThrough how far a replay may commit once it has these entries
   */
  void add(long previousIndex, List<EncodedEntry> entries, long through, long committedThrough) {
    long first = previousIndex + 1;
    while (first <= through && holds(first, entries.get((int) (first - previousIndex - 1)))) {
      first++;
    }
    if (first > through) {
      return;
    }
    if (first <= log.lastIndex()) {
      host.observer().on(Observer.Event.TAIL_REPLACED, id);
    }
    cutAfter(first - 1);
    for (long index = first; index <= through; index++) {
      EncodedEntry entry = entries.get((int) (index - previousIndex - 1));
      addToLog(pool.copy(entry), entry.leg(), entry.term(), entry.body());
    }
    writeEntriesFrom(first, committedThrough);
  }

  /** The entries beyond the state, which may or may not have committed. */
  List<Entry> tail() {
    return log.parse(commitIndex(), log.lastIndex());
  }

  /** Folds in the entries up to an index. */
  void commit(long index, Outcomes outcomes) {
    check(index <= log.lastIndex(), "only entries that are held are committed", id);
    Route before = state.route();
    fold(index, outcomes);
    // A vote in a new leg must not outlive its seal. Other commit points wait for an entry.
    if (Routes.isOtherVersion(state.route(), before)) {
      writeCommitIndex();
    }
  }

  void writeCommitIndex() {
    write(
        JournalRecord.newBuilder()
            .setEntries(JournalRecord.Entries.newBuilder().setCommitIndex(commitIndex())));
  }

  /** Whether an entry has changed a compacted partition's chunks or pass since the last call. */
  boolean takeCompactionChange() {
    boolean changed = compactionChanged;
    compactionChanged = false;
    return changed;
  }

  /**
   * Runs a commit that leaves a hole in the store, in place of the records after an index. So does
   * a replay of the entries that it adds, or each start would take more of a full disk's reserve.
   */
  void withoutStoringAfter(long index, Runnable commit) {
    storeThrough = index;
    commit.run();
    storeThrough = Long.MAX_VALUE;
  }

  /** Skips ahead to a later state. The records in between become a hole in the store. */
  void install(Snapshot snapshot) {
    skipTo(snapshot);
    checkpoint();
  }

  void checkpoint() {
    Snapshot snapshot = state.snapshotToEncode();
    host.journal()
        .append(
            out -> {
              writeHead(out);
              int checkpoint = out.begin(JournalRecord.CHECKPOINT_FIELD_NUMBER);
              out.message(JournalRecord.Checkpoint.SNAPSHOT_FIELD_NUMBER, snapshot);
              writeEntries(commitIndex() + 1, JournalRecord.Checkpoint.TAIL_FIELD_NUMBER, out);
              out.message(JournalRecord.Checkpoint.VOTE_FIELD_NUMBER, vote);
              out.end(checkpoint);
            });
  }

  void replay(JournalRecord record) {
    host.directory().noteMinInSyncVersion(record.getMinInSyncVersion());
    switch (record.getKindCase()) {
      case VOTE -> vote = record.getVote();
      case ENTRIES -> {
        JournalRecord.Entries entries = record.getEntries();
        if (entries.getEntriesCount() > 0) {
          replaceAfter(entries.getFirstIndex() - 1, entries.getEntriesList());
        }
        withoutStoringAfter(
            entries.getUnstoredFrom() == 0 ? Long.MAX_VALUE : entries.getUnstoredFrom() - 1,
            () -> fold(entries.getCommitIndex(), Outcomes.IGNORE));
      }
      case CHECKPOINT -> {
        JournalRecord.Checkpoint checkpoint = record.getCheckpoint();
        skipTo(checkpoint.getSnapshot());
        replaceAfter(commitIndex(), checkpoint.getTailList());
        vote = checkpoint.getVote();
      }
      case TOMBSTONE, KIND_NOT_SET -> throw new IllegalStateException("cannot replay " + record);
    }
    derive();
    log.forgetThrough(commitIndex());
  }

  /**
   * Frees the space of records that have expired or were given up in a recovery, and of scheduled
   * messages that were delivered. A compacted partition's chunks are left to {@code Sweeper}.
   */
  void removeExpired() {
    for (History history : state.content().histories()) {
      if (history.key().isScheduleLane() || !state.data().cleaned().exists()) {
        host.store().remove(history.key(), 0, history.retainedFrom());
      }
      if (!history.key().isCleaned()) {
        history
            .gaps()
            .forEach(gap -> host.store().remove(history.key(), gap.getFrom(), gap.getTo()));
      }
    }
  }

  /**
   * This node may be one of only two that hold an acknowledged entry, without knowing that it
   * committed. So whatever of the tail the snapshot vouches for goes to the store first.
   */
  private void skipTo(Snapshot snapshot) {
    var committed = new TermHistory(snapshot);
    long vouched = Math.min(log.lastIndex(), snapshot.getIndex());
    while (vouched > commitIndex() && !log.ballot(vouched).equals(committed.at(vouched))) {
      vouched--;
    }
    fold(vouched, Outcomes.IGNORE);
    if (snapshot.getIndex() > commitIndex()) {
      Route before = state.route();
      state = new PartitionState(snapshot);
      derive();
      log.restartAfter(state.index(), state.ballot());
      eraseOverruled(before);
      removeExpired();
    }
  }

  /**
   * A recovery keeps the tail of the surviving log. If this disk was away then, and had heard from
   * a later leader, it may hold other records at those offsets.
   */
  private void eraseOverruled(Route before) {
    for (History history : state.content().histories()) {
      for (Gap gap : history.gaps()) {
        if (before.getLeg().getNumber() < gap.getLeg()
            && before.getLeaderEpoch() > gap.getLeaderEpoch()
            && gap.getUnconfirmedFrom() < gap.getFrom()) {
          host.store().erase(history.key(), gap.getUnconfirmedFrom());
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // IGNORE is one instance.
  private void fold(long through, Outcomes outcomes) {
    while (commitIndex() < Math.min(through, log.lastIndex())) {
      long index = ++commitIndex;
      EncodedEntry entry = log.entry(index);
      BodyCase body = entry.body();
      boolean answered = outcomes != Outcomes.IGNORE || hasUnsettled();
      long importedStart = body == BodyCase.UPSTREAM ? state.data().startOffset() : -1;
      Reply reply = state.apply(entry, answered, index <= storeThrough ? toStore : BatchSink.NONE);
      if (hasUnsettled()) {
        unsettled().onFolded(index, log.leg(index), log.term(index), reply);
      }
      // A leg or a term begins only with an entry of another kind.
      if (body != BodyCase.RECORDS && body != BodyCase.COMMIT) {
        derive();
      }
      host.observer().applied(id, index, entry);
      boolean drops =
          body == BodyCase.TRIM
              || body == BodyCase.WRITE_OFF
              || (importedStart >= 0 && importedStart < state.data().startOffset());
      if (drops
          || body == BodyCase.DELIVER
          || (body == BodyCase.MARKER && state.data().schedule().isUsed())) {
        removeExpired();
      }
      if (drops || body == BodyCase.COMPACT) {
        compactionChanged |= state.data().cleaned().exists();
      }
      // No-ops that helped to commit a seal give up their places to the next leg.
      if (body == BodyCase.SEAL
          && index < log.lastIndex()
          && log.entry(index + 1).body() == BodyCase.NO_OP) {
        log.truncateAfter(index);
      }
      outcomes.accept(index, reply);
    }
  }

  private void derive() {
    commitIndex = state.index();
    leg = state.route().getLeg();
    legNumber = leg().getNumber();
    long voted = vote.getLeg() == legNumber ? vote.getTerm() : Ballot.FIRST_TERM;
    term = state.ballot().leg() == legNumber ? Math.max(voted, state.ballot().term()) : voted;
    isMember = !state.route().getDeleted() && Routes.member(leg(), host.node()) != null;
  }

  boolean holds(long index, EncodedEntry entry) {
    return index <= commitIndex() || (index <= log.lastIndex() && isInLog(index, entry));
  }

  private boolean isInLog(long index, EncodedEntry entry) {
    return log.matches(index, entry.leg(), entry.term());
  }

  private void replaceAfter(long index, List<Entry> entries) {
    cutAfter(index);
    entries.forEach(
        entry ->
            addToLog(pool.encode(entry), entry.getLeg(), entry.getTerm(), entry.getBodyCase()));
  }

  private void addToLog(long handle, long entryLeg, long entryTerm, BodyCase body) {
    log.append(handle, entryLeg, entryTerm);
    if (!mayBeUsedForked(body, EntryPool.size(handle))) {
      keepOnLoop();
    }
  }

  private void cutAfter(long index) {
    check(index >= commitIndex(), "a committed entry is never replaced", id);
    check(index <= log.lastIndex(), "a log has no gaps", id);
    log.truncateAfter(index);
  }

  private void writeEntriesFrom(long firstIndex, long committedThrough) {
    entriesRecord.firstIndex = firstIndex;
    entriesRecord.committedThrough = committedThrough;
    host.journal().append(entriesRecord);
  }

  private void writeHead(ProtoWriter out) {
    out.number(JournalRecord.PARTITION_FIELD_NUMBER, id.packed());
    out.number(
        JournalRecord.MIN_IN_SYNC_VERSION_FIELD_NUMBER,
        host.directory().nodeState().getMinInSyncVersion());
  }

  private void writeEntries(long firstIndex, int field, ProtoWriter out) {
    for (long index = firstIndex; index <= log.lastIndex(); index++) {
      pool.writeTo(log.handle(index), field, out);
    }
  }

  private void write(JournalRecord.Builder record) {
    host.journal().append(record.setPartition(id.packed()).build());
  }
}
