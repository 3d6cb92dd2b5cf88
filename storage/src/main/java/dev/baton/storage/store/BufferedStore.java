package dev.baton.storage.store;

import static java.util.Objects.requireNonNull;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.model.Hot;
import dev.baton.core.model.Invariants;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.PartitionMap;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.storage.host.Backlog;
import dev.baton.storage.host.JournalCopies;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.StoreState;
import dev.baton.storage.host.Workers;
import dev.baton.storage.run.BlockPart;
import dev.baton.storage.run.DamagedRecordsException;
import dev.baton.storage.run.Erasures;
import dev.baton.storage.run.RangeMap;
import dev.baton.storage.run.RangeMap.Range;
import dev.baton.storage.run.RecordFiles;
import dev.baton.storage.run.Run;
import dev.baton.storage.run.Unwritten.Journaled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The record store, over either format. It lives on the protocol loop, and does no I/O there. */
public final class BufferedStore implements RecordStore, StoreState {
  private static final Logger LOG = LoggerFactory.getLogger(BufferedStore.class);

  private interface FileQuery<T> {
    T run() throws IOException;
  }

  private final PartitionMap<BufferedPartition> partitions = new PartitionMap<>();
  private final AwaitedReads awaitedReads = new AwaitedReads();
  private final RecordFiles files;

  private final Workers workers;
  private final Buffer buffer;
  private final WriteBehind writeBehind;
  private final LayoutChecks layoutChecks;
  private Consumer<PartitionId> damageListener = _ -> {};
  private boolean started;
  private final int largeBytes;
  private @Nullable JournalCopies journal;

  /** Their files are read before the replay takes a batch of theirs for held. */
  private final Set<PartitionId> unchecked = new HashSet<>();

  // Where the batch that is being added goes.
  private ByteBuffer room = ByteBuffer.allocate(0);
  private int roomPosition;

  public BufferedStore(RecordFiles files, StorageSettings settings, Workers workers) {
    this.files = files;
    largeBytes = settings.references().batchBytes();

    this.workers = workers;
    buffer = new Buffer(settings);
    writeBehind = new WriteBehind(files, buffer, settings, workers, this::dropDamaged);
    layoutChecks = new LayoutChecks(files, workers, settings.flushGapMs() / 4, this::tidy);
    for (Range<Run> extent : files.held()) {
      stateOf(extent.value().partition()).held().put(extent.from(), extent.to(), true);
    }
  }

  /** A backup may be the last copy, so no bad block may hide the journal's copy of its records. */
  public void checkWhatIsReplayed() {
    unchecked.addAll(partitions());
  }

  /** Bounds memory before {@link #start}, by writing on the calling thread. */
  public void spillIfFull() throws IOException {
    writeBehind.spillIfFull();
  }

  /** Makes all that it holds durable, on the calling thread, in place of {@link #start}. */
  public void spillDurably() throws IOException {
    writeBehind.spill();
    files.sync(_ -> true);
  }

  /**
   * Starts writing in the background.
   *
   * @param onRoom told whenever the store may have come back within its budget
   */
  public void start(Runnable onRoom) {
    started = true;
    unchecked.clear();
    writeBehind.start(onRoom);
  }

  /** Looks again for space to free, as more is worth the work on a disk that has become short. */
  public void tidy() {
    writeBehind.tidy();
  }

  /** Whether the files may yet shrink by what has been removed. */
  public boolean isFreeing() {
    return writeBehind.isFreeing();
  }

  @Override
  public boolean isRefilling() {
    return writeBehind.isRefilling();
  }

  @Override
  public Backlog backlog() {
    return writeBehind.backlog();
  }

  @Override
  public long bytesWorthAFlush() {
    return files.bytesWorthAFlush(partitions.size());
  }

  /** See {@link RecordFiles#ruleOutEarlierBuilds}. */
  public void ruleOutEarlierBuilds(Workers.Task shutOut) {
    files.ruleOutEarlierBuilds(shutOut);
  }

  /** Lets the store keep the journal's copies of large batches. See {@link RecordFiles#refer}. */
  public void referTo(JournalCopies copies, Workers.Task shutOut) {
    journal = copies;
    writeBehind.referTo(copies, shutOut);
  }

  /** See {@link RecordFiles#keepHistoryApart}. */
  public void keepHistoryApart(Workers.Task shutOut) {
    files.keepHistoryApart(shutOut);
  }

  public boolean hasHistoryApart() {
    return files.hasHistoryApart();
  }

  public boolean hasReferences() {
    return files.hasReferences();
  }

  public long unwrittenBytes() {
    return writeBehind.unwrittenBytes();
  }

  /** Has {@link #checkLayout} run this too, for the files that lie beside the store. */
  public void alsoCheck(Workers.Task check) {
    layoutChecks.include(check);
  }

  /** The listener hears, on the protocol loop, whenever the files have grown or shrunk. */
  public void onWritten(Runnable listener) {
    writeBehind.onWritten(listener);
  }

  @Override
  public Appender appender(PartitionId partition) {
    return new Appender() {
      @Hot private @Nullable BufferedPartition state;

      @Override
      public int load() {
        BatchSpan tail = state == null ? null : state.tail();
        return tail == null ? 0 : tail.loadEnd();
      }

      @Override
      public void add(
          long offset,
          int count,
          int leaderEpoch,
          long maxTimestamp,
          int checksum,
          byte[] bytes,
          int from,
          int length) {
        if (state == null || state.forgotten) {
          state = stateOf(partition);
        }
        if (makeRoom(state, offset, count, length)) {
          BatchCursor.putHeader(
              room, roomPosition, count, leaderEpoch, maxTimestamp, checksum, length);
          room.put(roomPosition + BatchCursor.HEADER_BYTES, bytes, from, length);
          if (length >= largeBytes) {
            noteJournaled(state, offset, bytes, from, length);
          }
          added();
        }
      }
    };
  }

  /** It takes a batch that continues its partition's open span, and fits the present slab. */
  @Override
  public Appender concurrentAppender(PartitionId partition, Appender otherwise) {
    return (offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length) -> {
      BufferedPartition state = partitions.get(partition);
      BatchSpan span = state == null ? null : state.tail();
      long address =
          span == null
              ? -1
              : buffer.addConcurrently(span, offset, count, BatchCursor.HEADER_BYTES + length);
      if (span == null || address < 0) {
        otherwise.add(offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length);
        return;
      }
      ByteBuffer slab = span.arena.slab(address);
      int at = Arena.position(address);
      BatchCursor.putHeader(slab, at, count, leaderEpoch, maxTimestamp, checksum, length);
      slab.put(at + BatchCursor.HEADER_BYTES, bytes, from, length);
    };
  }

  @Override
  public void endConcurrentAdds() {
    if (buffer.endConcurrentAdds()) {
      added();
    }
  }

  @Override
  public void add(PartitionId partition, Batch batch) {
    if (makeRoom(
        stateOf(partition), batch.getBaseOffset(), batch.getCount(), batch.getPayload().size())) {
      BatchCursor.put(room, roomPosition, batch);
      added();
    }
  }

  /** A run of batches that fill a hole costs one look at the partition's maps, and not one each. */
  @Override
  public void addAll(BatchCursor batch) {
    while (batch.hasBatch()) {
      BufferedPartition state = stateOf(batch.partition());
      long from = batch.offset();
      if (!isNew(state, from, batch.endOffset())) {
        batch.next();
        continue;
      }
      long holeEnd = firstHeld(state.id, from);
      BatchSpan span = buffer.spanAt(state, from);
      span.isHistory = true;
      do {
        long address = span.add((int) (batch.endOffset() - batch.offset()), batch.bytes());
        batch.copyTo(span.arena.slab(address), Arena.position(address));
        batch.next();
      } while (batch.hasBatch()
          && batch.endOffset() <= holeEnd
          && span.continuesAt(batch.offset()));
      state.placed(span, from);
      added();
    }
  }

  @Override
  public boolean takesBlocks() {
    return files.takesBlocks();
  }

  /** A store that takes blocks expands only those that reach past an end of their hole. */
  @Override
  public void addCopied(PartitionId partition, PackedBatches copied, long from, long to) {
    if (!copied.holdsBlocks()) {
      addAll(copied.batches(partition, from, to));
      return;
    }
    for (BlockPart part : BlockPart.allIn(copied, partition, from, to)) {
      if (takesBlocks() && part.isWhole() && firstHeld(partition, part.from()) >= part.to()) {
        BufferedPartition state = stateOf(partition);
        BatchSpan span = buffer.blockSpanFor(state, part);
        span.addBlock(part);
        state.placed(span, part.from());
        added();
      } else if (firstMissing(partition, part.from()) < part.to()) {
        BatchCursor batch = part.batches();
        if (batch.offset() < from) {
          batch.next();
        }
        addAll(batch);
      }
    }
  }

  @Override
  public List<PartitionId> partitions() {
    return partitions.keys();
  }

  @Override
  public long firstMissing(PartitionId partition, long offset) {
    BufferedPartition state = partitions.get(partition);
    return state == null ? offset : state.firstMissing(offset);
  }

  @Override
  public long firstHeld(PartitionId partition, long offset) {
    BufferedPartition state = partitions.get(partition);
    Range<Boolean> next = state == null ? null : state.held().atOrAfter(offset);
    return next == null ? Long.MAX_VALUE : Math.max(offset, next.from());
  }

  @Override
  public void read(
      PartitionId partition,
      long offset,
      int maxBytes,
      ReadMemory memory,
      Consumer<List<Batch>> done) {
    var answer = new ReadAnswer.Listed(maxBytes, memory, /* checks= */ false);
    read(partition, offset, answer, /* mayGiveUp= */ false, () -> done.accept(answer.batches));
  }

  @Override
  public void readIntact(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Intact> done) {
    var answer = new ReadAnswer.Listed(maxBytes, memory, /* checks= */ true);
    read(
        partition,
        offset,
        answer,
        /* mayGiveUp= */ true,
        () -> done.accept(new Intact(answer.batches, answer.corruptOffset)));
  }

  @Override
  public void read(
      PartitionId partition, long offset, int maxBytes, PackedBatches answer, Runnable done) {
    read(partition, offset, new ReadAnswer.Packed(maxBytes, answer), /* mayGiveUp= */ true, done);
  }

  private void read(
      PartitionId partition, long offset, ReadAnswer answer, boolean mayGiveUp, Runnable done) {
    BufferedPartition state = partitions.get(partition);
    if (state != null) {
      visitMemory(state, offset, answer::offerFromMemory);
    }
    if (state == null || answer.wasOffered() || state.held().at(offset) == null) {
      done.run();
      return;
    }
    long end = state.endInFiles(offset);
    FileQuery<ReadAnswer> blocks =
        () -> {
          files.readBlocks(partition, offset, end, answer::offerUnlessGivenUp);
          return answer;
        };
    Runnable startAgain =
        () -> {
          answer.clear();
          read(partition, offset, answer, mayGiveUp, done);
        };
    if (mayGiveUp) {
      queryOrGiveUp(
          state,
          blocks,
          _ -> done.run(),
          startAgain,
          () -> {
            answer.giveUp();
            done.run();
          });
    } else {
      query(state, blocks, _ -> done.run(), startAgain);
    }
  }

  @Override
  public void skipOlder(PartitionId partition, long offset, long timestamp, LongConsumer done) {
    BufferedPartition state = partitions.get(partition);
    if (state == null) {
      done.accept(offset);
      return;
    }
    long from =
        Math.max(offset, visitMemory(state, offset, batch -> batch.maxTimestamp() < timestamp));
    long end = state.endInFiles(from);
    if (end <= from) {
      done.accept(from);
      return;
    }
    queryOrGiveUp(
        state,
        () -> files.skipOlder(partition, from, end, timestamp),
        reached -> {
          if (reached < end) {
            done.accept(reached);
          } else {
            skipOlder(partition, end, timestamp, done);
          }
        },
        () -> skipOlder(partition, from, timestamp, done),
        () -> done.accept(from));
  }

  @Override
  public void giveUpReads() {
    awaitedReads.giveUp();
  }

  @Override
  public void digest(PartitionId partition, long fromOffset, long toOffset, LongConsumer done) {
    BufferedPartition state =
        Objects.requireNonNullElse(partitions.get(partition), new BufferedPartition(partition));
    var written = new RangeMap<Boolean>();
    state.held().within(fromOffset, toOffset).forEach(it -> written.put(it.from(), it.to(), true));
    // The slabs may be used again before a reader gets to them, so these are summed here.
    var digest = new DigestSum();
    for (Range<BatchSpan> part : state.inMemory().within(fromOffset, toOffset)) {
      if (part.value().state != BatchSpan.State.WRITTEN) {
        written.remove(part.from(), part.to());
        visit(part.value().batches(part.from(), part.to()), digest::add);
      }
    }
    query(
        state,
        () -> {
          for (Range<Boolean> range : written.all()) {
            files.read(partition, range.from(), range.to(), digest::add);
          }
          return digest.sum;
        },
        done::accept,
        () -> digest(partition, fromOffset, toOffset, done));
  }

  @Override
  public boolean lacksRoomToRepair() {
    return files.lacksRoomToRepair();
  }

  @Override
  public void checkLayout(Runnable done) {
    layoutChecks.request(done);
  }

  @Override
  public void remove(PartitionId partition, long fromOffset, long toOffset) {
    BufferedPartition state = partitions.get(partition);
    if (state != null && partition.isScheduleLane() && state.mayBeInFiles(fromOffset, toOffset)) {
      writeBehind.deliveredFromFiles(partition.owner());
    }
    if (state == null || !state.remove(fromOffset, toOffset)) {
      return;
    }
    if (state.held().isEmpty()) {
      partitions.remove(partition);
      state.forgotten = true;
    }
    writeBehind.removed(partition, fromOffset, toOffset);
  }

  @Override
  public void erase(PartitionId partition, long fromOffset) {
    remove(partition, fromOffset, Long.MAX_VALUE);
    writeBehind.erased(new Erasures.Cut(partition, fromOffset));
  }

  @Override
  public void flush(Runnable done) {
    writeBehind.flushes().requestAll(done);
  }

  @Override
  public void flush(List<PartitionId> partitions, Runnable done) {
    writeBehind.flushes().request(partitions, done);
  }

  @Override
  public boolean isWriting() {
    return writeBehind.isWriting();
  }

  @Override
  public long paceTidying(long bytesPerSecond) {
    return writeBehind.tidyPace().set(bytesPerSecond);
  }

  @Override
  public void setSyncsLate(boolean late) {
    writeBehind.setSyncsLate(late);
  }

  @Override
  public void whenRoom(Runnable action) {
    writeBehind.whenRoom(action);
  }

  @Override
  public void onDamage(Consumer<PartitionId> listener) {
    damageListener = listener;
  }

  /** Unless the batch is held already, takes it as held and sets {@link #room} to its place. */
  private boolean makeRoom(BufferedPartition state, long offset, int count, int payloadBytes) {
    Invariants.check(offset >= 0 && count > 0, "a batch has offsets", state.id);
    BatchSpan span = state.tail();
    boolean atTail = span != null && span.endOffset == offset;
    if (span == null || !atTail) {
      if (!isNew(state, offset, offset + count)) {
        return false;
      }
      span = buffer.spanAt(state, offset);
    } else if (!span.continuesAt(offset)) {
      span = buffer.liveSpanAt(state, offset);
      state.followTail(span);
    }
    long address = span.add(count, BatchCursor.HEADER_BYTES + payloadBytes);
    if (!atTail) {
      state.placed(span, offset);
    }
    room = span.arena.slab(address);
    roomPosition = Arena.position(address);
    return true;
  }

  private void noteJournaled(
      BufferedPartition state, long offset, byte[] bytes, int from, int length) {
    long position =
        journal == null ? JournalCopies.NOWHERE : journal.positionOf(bytes, from, length);
    if (position != JournalCopies.NOWHERE) {
      requireNonNull(state.inMemory().at(offset))
          .value()
          .noteJournaled(
              new Journaled(
                  offset, position, room.slice(roomPosition + BatchCursor.HEADER_BYTES, length)));
    }
  }

  private void added() {
    buffer.added();
    writeBehind.added();
  }

  private boolean isNew(BufferedPartition state, long from, long to) {
    if (!started && unchecked.remove(state.id)) {
      dropDamagedFrom(state.id, from);
    }
    Range<Boolean> next = state.held().atOrAfter(from);
    if (next == null || next.from() >= to) {
      return true;
    }
    // A replay may bring batches that a recovery has overruled. Their erasure follows in the
    // journal.
    Invariants.check(
        !started || (next.from() <= from && to <= next.to()),
        "a batch is held whole or not at all",
        state.id);
    return false;
  }

  private BufferedPartition stateOf(PartitionId partition) {
    return partitions.computeIfAbsent(partition, BufferedPartition::new);
  }

  /** Visits consecutive batches in memory, and gives the offset at which it stopped. */
  private static long visitMemory(
      BufferedPartition state, long from, Predicate<BatchCursor> visitor) {
    BatchSpan tail = state.tail();
    if (tail != null && state.tailFrom() <= from && from < tail.endOffset) {
      return visit(tail.batches(from, tail.endOffset), visitor);
    }
    long offset = from;
    for (var part = state.inMemory().at(offset); part != null; part = state.inMemory().at(offset)) {
      offset = visit(part.value().batches(offset, part.to()), visitor);
      if (offset < part.to()) {
        break;
      }
    }
    return offset;
  }

  /** Offers batches in turn, and gives the offset after the last one taken. */
  private static long visit(BatchCursor batch, Predicate<BatchCursor> visitor) {
    while (batch.hasBatch() && visitor.test(batch)) {
      batch.next();
    }
    return batch.offset();
  }

  private <T> void queryOrGiveUp(
      BufferedPartition state,
      FileQuery<T> query,
      Consumer<T> done,
      Runnable startAgain,
      Runnable giveNothing) {
    if (awaitedReads.isFull()) {
      workers.onLoop(giveNothing);
      return;
    }
    AwaitedReads.Read read = awaitedReads.begin(giveNothing);
    query(state, query, result -> read.end(() -> done.accept(result)), () -> read.end(startAgain));
  }

  /** Asks the files on a reader's thread, and starts again after a removal or damage. */
  private <T> void query(
      BufferedPartition state, FileQuery<T> query, Consumer<T> done, Runnable startAgain) {
    long removals = state.removals;
    workers.onReader(
        () -> {
          Runnable outcome;
          try {
            T result = query.run();
            outcome = () -> done.accept(result);
          } catch (DamagedRecordsException damage) {
            outcome =
                () -> {
                  dropDamaged(damage);
                  startAgain.run();
                };
          }
          Runnable ifCurrent = outcome;
          workers.onLoop(
              () -> {
                writeBehind.reportLosses(); // The query may have missed records for one of them.
                (state.removals == removals ? ifCurrent : startAgain).run();
              });
        });
  }

  private void dropDamagedFrom(PartitionId partition, long offset) {
    try {
      for (DamagedRecordsException damage : files.findDamage(partition, offset)) {
        LOG.warn("Dropping records of the backup: {}", damage.getMessage());
        // The partition is not forgotten even if that leaves it empty, as a batch is being added.
        stateOf(partition).remove(damage.from(), damage.to());
        writeBehind.removed(partition, damage.from(), damage.to());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void dropDamaged(DamagedRecordsException damage) {
    LOG.warn("Dropping records, to be copied again from a peer: {}", damage.getMessage());
    remove(damage.partition(), damage.from(), damage.to());
    damageListener.accept(damage.partition());
  }

  private static final class DigestSum {
    long sum;

    boolean add(BatchCursor batch) {
      sum += batch.digest();
      return true;
    }
  }
}
