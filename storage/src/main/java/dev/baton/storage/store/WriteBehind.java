package dev.baton.storage.store;

import dev.baton.core.model.Invariants;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.host.Backlog;
import dev.baton.storage.host.JournalCopies;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.Workers;
import dev.baton.storage.run.DamagedRecordsException;
import dev.baton.storage.run.Erasures.Cut;
import dev.baton.storage.run.RecordFiles;
import dev.baton.storage.run.Unwritten;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Brings the files up to date with the buffer, one pass at a time. A pass applies removals, and
 * then writes all if half the budget is waiting, or else what a flush asks for. Syncing and tidying
 * run beside later passes.
 */
final class WriteBehind {
  /**
   * Room is given back in steps as a write goes on. Given back at its end, it would hold up the
   * journal's answers for a whole write each time that a history copy fills the budget.
   */
  private static final int ROOM_STEPS = 32;

  /** A write gives way to a late journal after each such share of the budget: about a megabyte. */
  private static final int WAY_STEPS = 256;

  /** Only beyond this share of its limit does a backlog slow live writes. */
  private static final double SLOWING_BACKLOG = 0.5;

  private record Removal(PartitionId partition, long from, long to) {}

  private record Pass(List<Removal> removals, List<Cut> cuts, List<Unwritten> batches) {
    Pass only(Predicate<PartitionId> keys) {
      return new Pass(
          removals.stream().filter(it -> keys.test(it.partition())).toList(),
          cuts.stream().filter(it -> keys.test(it.partition())).toList(),
          batches.stream().filter(it -> keys.test(it.partition())).toList());
    }
  }

  private record Referring(JournalCopies journal, Workers.Task shutOut) {}

  private final RecordFiles files;
  private final Buffer buffer;
  private final long budgetBytes;
  private final long restingBytes;
  private final long gapMs;
  private final Backlog backlog = new Unflushed();
  private final Workers workers;
  private final Flushes flushes;
  private final TidyPace tidyPace;
  private final Consumer<DamagedRecordsException> onDamage;

  // The only fields that the writing threads use. The rest belong to the protocol loop.
  private final AtomicLong passesEnded = new AtomicLong();
  private volatile boolean hasBacklog;

  private long bytesLeftInPass;
  private final Queue<Runnable> awaitingRoom = new ArrayDeque<>();
  private Runnable onRoom = () -> {};
  private Runnable onWritten = () -> {};
  private List<Removal> removals = new ArrayList<>();
  private List<Cut> cuts = new ArrayList<>();

  /** The partitions for which the gathered removals free files of scheduled messages. */
  private Set<PartitionId> delivering = new HashSet<>();

  private @Nullable Referring referring;
  private boolean removalsDue;
  private boolean started;
  private boolean passing;

  /** Whether the last pass took over half of the time in which the buffer fills. */
  private boolean isBehind;

  /** The last write of everything was set off by its size, and not by a flush. */
  private boolean wroteWhenFull;

  private boolean syncsAreLate;
  private boolean tidying;
  private boolean changedSinceTidy = true;

  WriteBehind(
      RecordFiles files,
      Buffer buffer,
      StorageSettings settings,
      Workers workers,
      Consumer<DamagedRecordsException> onDamage) {
    this.files = files;
    this.buffer = buffer;
    this.workers = workers;
    this.onDamage = onDamage;
    tidyPace = new TidyPace(workers);
    budgetBytes = settings.unwrittenBytes();
    restingBytes = settings.restingBytes();
    gapMs = settings.flushGapMs();
    flushes = new Flushes(workers, settings.flushGapMs(), this::passIfDue);
  }

  void start(Runnable onRoom) {
    this.onRoom = onRoom;
    started = true;
    passIfDue();
    tidyIfDue();
  }

  /** Writes on the calling thread, for a replay, during which the protocol loop takes no turns. */
  void spillIfFull() throws IOException {
    if (isWriteDue()) {
      spill();
    }
  }

  void spill() throws IOException {
    Invariants.check(!started, "only a replay writes on the protocol loop");
    runHere(nextPass(takeAll()));
    finishWriting();
  }

  void referTo(JournalCopies journal, Workers.Task shutOut) {
    referring = new Referring(journal, shutOut);
  }

  void onWritten(Runnable listener) {
    onWritten = listener;
  }

  boolean isRefilling() {
    return wroteWhenFull && buffer.openBytes() < restingBytes * 3 / 4;
  }

  Backlog backlog() {
    return backlog;
  }

  private final class Unflushed implements Backlog {
    @Override
    public long bytes() {
      return unwrittenBytes();
    }

    @Override
    public long usualBytes() {
      return budgetBytes * 11 / 16;
    }

    @Override
    public long limitBytes() {
      return budgetBytes;
    }

    @Override
    public long overrunBytes() {
      return 2 * budgetBytes;
    }
  }

  void whenRoom(Runnable action) {
    awaitingRoom.add(action);
    workers.onLoop(this::shareRoom);
  }

  void added() {
    flushes.added();
    passIfDue();
  }

  void removed(PartitionId partition, long from, long to) {
    // Each delivery of a scheduled message is a removal, so they are gathered for a while.
    if (removals.isEmpty()) {
      workers.onLoopAfter(gapMs, this::endGathering);
    }
    removals.add(new Removal(partition, from, to));
  }

  /**
   * Has the next pass write the partition's records before it frees its lanes. A backup whose
   * journal is older than its store would otherwise have neither a message nor its delivery.
   */
  void deliveredFromFiles(PartitionId partition) {
    delivering.add(partition);
  }

  void erased(Cut cut) {
    cuts.add(cut);
    flushes.added();
  }

  /** For when something other than a pass has given the files more to do. */
  void tidy() {
    changedSinceTidy = true;
    tidyIfDue();
  }

  boolean isFreeing() {
    return !removals.isEmpty() || passing || tidying;
  }

  boolean isWriting() {
    return passing || flushes.isRunning();
  }

  void setSyncsLate(boolean late) {
    syncsAreLate = late;
  }

  TidyPace tidyPace() {
    return tidyPace;
  }

  Flushes flushes() {
    return flushes;
  }

  private void endGathering() {
    removalsDue = !removals.isEmpty();
    passIfDue();
  }

  long unwrittenBytes() {
    return buffer.openBytes() + bytesLeftInPass;
  }

  /**
   * The mark for bulk copies lies above the one that starts a write, so they never wait in vain. It
   * lies below the start of the backlog, so they yield before live writes are slowed.
   */
  private void shareRoom() {
    while (!awaitingRoom.isEmpty() && unwrittenBytes() <= budgetBytes * 9 / 16) {
      awaitingRoom.remove().run();
    }
  }

  /** The news of a step may come after that of its pass's end. */
  private void giveRoom(long inPass, long writtenBytes) {
    bytesLeftInPass -= inPass == passesEnded.get() ? writtenBytes : 0;
    madeRoom();
  }

  private void madeRoom() {
    hasBacklog = backlog().share() > 0;
    onRoom.run();
    shareRoom();
  }

  private boolean isWriteDue() {
    return buffer.openBytes() > restingBytes;
  }

  private void passIfDue() {
    boolean flushDue = flushes.isRoundDue();
    if (!started || passing || !(flushDue || isWriteDue() || removalsDue)) {
      return;
    }
    passing = true;
    boolean writesAll = isWriteDue() || (flushDue && flushes.isNextOfAll());
    Predicate<PartitionId> toSync = flushDue ? flushes.beginRound() : null;
    Set<PartitionId> first = delivering;
    delivering = new HashSet<>();
    Predicate<PartitionId> toWrite = toSync == null ? first::contains : toSync.or(first::contains);
    Pass pass =
        nextPass(
            writesAll
                ? takeAll()
                : toSync == null && first.isEmpty() ? List.of() : buffer.startWriting(toWrite));
    // More writers make smaller files, which then take more merging.
    // On a disk that is short they would only take the journal's share.
    int writers =
        isBehind && (!syncsAreLate || backlog().share() > SLOWING_BACKLOG) ? files.maxWriters() : 1;
    Referring to =
        pass.batches().stream().allMatch(it -> it.journaled().isEmpty()) ? null : referring;
    Workers.Task task =
        () -> {
          Pass rest = first.isEmpty() ? pass : writeAhead(pass, first);
          applyRemovals(rest);
          List<Unwritten> batches = Buffer.sorted(rest.batches());
          if (to != null) {
            batches = files.refer(batches, to.journal(), to.shutOut(), progress(writesAll));
          }
          write(Buffer.divided(batches, writers), writesAll, () -> passed(toSync));
        };
    if (to == null) {
      workers.inBackground(task);
    } else {
      // Others may have committed a batch before this journal has synced it.
      to.journal().whenDurable(() -> workers.inBackground(task));
    }
  }

  /** Does some partitions' share of a pass, and gives the rest. */
  private Pass writeAhead(Pass pass, Set<PartitionId> partitions) throws IOException {
    runHere(pass.only(partitions::contains));
    return pass.only(it -> !partitions.contains(it));
  }

  private void runHere(Pass pass) throws IOException {
    applyRemovals(pass);
    if (!pass.batches().isEmpty()) {
      files.write(Buffer.sorted(pass.batches()), _ -> {});
    }
  }

  /** Writes the first part on this thread and each other on its own, and then tells the loop. */
  private void write(List<List<Unwritten>> parts, boolean givesRoom, Runnable done)
      throws IOException {
    if (parts.isEmpty()) {
      workers.onLoop(done);
      return;
    }
    var partsLeft = new AtomicInteger(parts.size());
    Function<List<Unwritten>, Workers.Task> writing =
        part ->
            () -> {
              files.write(part, progress(givesRoom));
              if (partsLeft.decrementAndGet() == 0) {
                workers.onLoop(done);
              }
            };
    parts.stream().skip(1).map(writing).forEach(workers::inBackground);
    writing.apply(parts.getFirst()).run();
  }

  private IntConsumer progress(boolean givesRoom) {
    return givesRoom ? new Progress() : _ -> {};
  }

  private List<Unwritten> takeAll() {
    wroteWhenFull = isWriteDue();
    bytesLeftInPass = buffer.openBytes();
    return buffer.startWritingAll();
  }

  private Pass nextPass(List<Unwritten> batches) {
    var pass = new Pass(removals, cuts, batches);
    removals = new ArrayList<>();
    cuts = new ArrayList<>();
    removalsDue = false;
    return pass;
  }

  private void applyRemovals(Pass pass) throws IOException {
    pass.removals().forEach(it -> files.remove(it.partition(), it.from(), it.to()));
    if (!pass.cuts().isEmpty()) {
      files.erase(pass.cuts());
    }
  }

  private void sync(Predicate<PartitionId> partitions) throws IOException {
    files.sync(partitions);
    workers.onLoop(
        () -> {
          reportLosses();
          flushes.endRound();
          tidy();
        });
  }

  void reportLosses() {
    for (var loss = files.pollLoss(); loss != null; loss = files.pollLoss()) {
      onDamage.accept(loss);
    }
  }

  private void passed(@Nullable Predicate<PartitionId> toSync) {
    if (toSync != null) {
      workers.inBackground(() -> sync(toSync));
    }
    passing = false;
    isBehind = buffer.openBytes() > restingBytes / 2;
    changedSinceTidy = true;
    finishWriting();
    reportLosses();
    onWritten.run();
    passIfDue();
    tidyIfDue();
    madeRoom();
  }

  private void finishWriting() {
    bytesLeftInPass = 0;
    passesEnded.incrementAndGet();
    buffer.finishWriting();
  }

  private void tidyIfDue() {
    if (!started || tidying || !changedSinceTidy) {
      return;
    }
    tidying = true;
    changedSinceTidy = false;
    workers.inBackground(
        () -> {
          boolean more = files.tidy(tidyPace);
          workers.onLoop(() -> tidied(more));
        });
  }

  private void tidied(boolean more) {
    tidying = false;
    reportLosses();
    changedSinceTidy |= more;
    tidyIfDue();
  }

  /**
   * Gives room back, on a writing thread. With an equal share of a nearly full disk the journal
   * would fall behind during each write, so the store takes only what that leaves, while it can.
   */
  private final class Progress implements IntConsumer {
    private final long inPass = passesEnded.get();
    private long bytesInStep;
    private long bytesSinceGivingWay;

    @Override
    public void accept(int bytes) {
      bytesSinceGivingWay += bytes;
      if (bytesSinceGivingWay > budgetBytes / WAY_STEPS) {
        bytesSinceGivingWay = 0;
        workers.giveWayToJournal(() -> !hasBacklog);
      }
      bytesInStep += bytes;
      if (bytesInStep > budgetBytes / ROOM_STEPS) {
        long written = bytesInStep;
        bytesInStep = 0;
        workers.onLoop(() -> giveRoom(inPass, written));
      }
    }
  }
}
