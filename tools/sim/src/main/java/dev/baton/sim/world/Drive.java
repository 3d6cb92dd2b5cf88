package dev.baton.sim.world;

import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A machine's disk: what it holds, how slow it is, and what has been done to it. */
public final class Drive {
  private final Realm realm;
  private final Dice dice;
  private final Trace trace;
  private final String name;
  private final int leastMicros;
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private MemoryDisk contents;
  private int maxStallMs;
  private int delayMs;
  private int backgroundDelayMs;
  private int readDelayMs;
  private long microsPerTask;
  private boolean failing;
  private boolean corrupt;
  private boolean exhausted;
  private long totalBytes = Long.MAX_VALUE;
  private long capacityBytes = Long.MAX_VALUE;
  private @Nullable Predicate<PartitionId> garbleNext;
  private boolean garbled;

  Drive(Realm realm, Dice dice, int node) {
    this.realm = realm;
    this.dice = dice;
    trace = realm.trace();
    name = "n" + node + "'s disk";
    leastMicros = realm.layout().diskMicros();
    contents = new MemoryDisk(dice.nextLong());
  }

  /** Adds up to this much to each piece of work. */
  public void slowDown(int maxStallMs) {
    trace.headline("slow " + name + " by up to " + maxStallMs + " ms");
    this.maxStallMs = maxStallMs;
  }

  /** Adds this much to each piece of work. */
  public void slowDownEvenly(int delayMs) {
    trace.headline("slow " + name + " by " + delayMs + " ms");
    this.delayMs = delayMs;
  }

  /** Adds this much to the store's writes and other background work, but not to journal syncs. */
  public void slowDownBackground(int delayMs) {
    trace.headline("slow the background of " + name + " by " + delayMs + " ms");
    backgroundDelayMs = delayMs;
  }

  /** Adds this much to reads alone, as a bad sector's retries do. */
  public void slowDownReads(int delayMs) {
    trace.headline("slow the reads of " + name + " by " + delayMs + " ms");
    readDelayMs = delayMs;
  }

  /** Runs {@code done} once the disk has done a piece of the journal's work. */
  void work(Runnable done) {
    submit(0, done);
  }

  void read(Runnable done) {
    submit(readDelayMs, done);
  }

  void workInBackground(Runnable done) {
    submit(backgroundDelayMs, done);
  }

  /** The journal's and the store's pieces of work queue for a disk that does only so many. */
  public void limitTasks(int perSecond) {
    trace.headline("limit " + name + " to " + perSecond + " tasks a second");
    microsPerTask = 1_000_000 / perSecond;
  }

  /** Fails in the middle of some piece of work, such as between a write and its sync. */
  public void failAfter(int changes) {
    trace.headline("fail " + name + " after " + changes + " changes");
    failing = true;
    contents.failAfter(changes);
  }

  public void failNextSync() {
    trace.headline("fail the next sync of " + name);
    failing = true;
    contents.failNextSync();
  }

  /** Leaves only this much room, also for later processes, until the disk is healed. */
  public void fill(int freeBytes) {
    trace.headline("fill " + name + " but for " + freeBytes + " bytes");
    failing = true;
    exhausted = true;
    limit(freeBytes, contents.usedBytes() + freeBytes);
  }

  /**
   * Makes it a disk of this size, with this much room beside the node's reserve. The node must not
   * run out of space on it.
   */
  public void shrink(long totalBytes, long roomBytes) {
    trace.headline("shrink " + name + " to " + roomBytes + " bytes beside its reserve");
    limit(new DiskSpace(0, totalBytes).reserveBytes() + roomBytes, totalBytes);
  }

  public DiskSpace space() {
    return contents.space();
  }

  private void limit(long freeBytes, long totalBytes) {
    realm.witnesses().forEach(Witness::diskLimited);
    this.totalBytes = totalBytes;
    capacityBytes = contents.usedBytes() + freeBytes;
    contents.limitTo(capacityBytes, totalBytes);
  }

  /** Spoils the next batch to be stored under a matching key. See {@link Garbling}. */
  public void garbleNext(Predicate<PartitionId> key) {
    garbleNext = key;
    garbled = true;
  }

  /** Whether any contents may be wrong without the node knowing it yet. */
  public boolean mayHideDamage() {
    return corrupt || garbled;
  }

  /** Ends slowness and failures, and makes room. Lost contents stay lost. */
  public void heal() {
    exhausted = false;
    totalBytes = Long.MAX_VALUE;
    capacityBytes = Long.MAX_VALUE;
    contents.limitTo(capacityBytes);
    maxStallMs = 0;
    delayMs = 0;
    backgroundDelayMs = 0;
    readDelayMs = 0;
    microsPerTask = 0;
    contents.heal();
  }

  /** For a story that damages or inspects particular files. */
  public MemoryDisk contents() {
    return contents;
  }

  public MemoryDisk backup() {
    trace.headline("back up " + name);
    return contents.copy();
  }

  /** Whether a bit has ever been flipped here. It may lie undiscovered for good. */
  public boolean isCorrupt() {
    return corrupt;
  }

  public void flipBit() {
    flipBit(_ -> true);
  }

  /** Gives the path of the file that was hit, if any passed the filter. */
  public Optional<String> flipBit(Predicate<String> pathFilter) {
    corrupt = true;
    Optional<String> path = contents.flipBit(pathFilter);
    trace.headline("flip a bit of " + name + " in " + path.orElse("-"));
    return path;
  }

  /** The next start finds the journal damaged, and the store whole. */
  public void damageJournal() {
    contents.list().stream()
        .filter(folder -> folder.startsWith("journal-"))
        .forEach(folder -> flipBit((folder + "/manifest")::equals));
  }

  void wipe() {
    trace.headline("wipe " + name);
    contents = new MemoryDisk(dice.nextLong());
  }

  void restore(MemoryDisk backup) {
    trace.headline("restore " + name + " from a backup");
    contents = backup.copy();
  }

  /** The contents, for a process that starts now. Failures meant for its predecessor are over. */
  MemoryDisk mount() {
    failing = isFull();
    contents.heal();
    contents.limitTo(capacityBytes, totalBytes);
    return contents;
  }

  void losePower() {
    contents.crash();
  }

  boolean isFull() {
    return exhausted;
  }

  boolean garblesNow(PartitionId key) {
    if (garbleNext == null || !garbleNext.test(key)) {
      return false;
    }
    garbleNext = null;
    trace.headline("garble a batch of " + key + " on its way to " + name);
    return true;
  }

  boolean isFailing() {
    return failing;
  }

  private void submit(int extraMs, Runnable done) {
    long stallMicros = maxStallMs == 0 ? 0 : dice.spread(100, maxStallMs * 1000);
    long micros =
        dice.between(leastMicros, 2 * leastMicros) + stallMicros + (delayMs + extraMs) * 1000L;
    if (microsPerTask == 0 && queue.isEmpty()) {
      realm.timeline().afterMicros(micros, done);
    } else {
      queue.add(() -> realm.timeline().afterMicros(micros, done));
      if (queue.size() == 1) {
        serveNext();
      }
    }
  }

  /** A task takes its turn at the rate of that moment, so a disk that is healed has no backlog. */
  private void serveNext() {
    realm
        .timeline()
        .afterMicros(
            microsPerTask,
            () -> {
              queue.remove().run();
              if (!queue.isEmpty()) {
                serveNext();
              }
            });
  }
}
